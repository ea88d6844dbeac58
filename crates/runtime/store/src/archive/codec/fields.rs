//! Says, for each kind of record, which column takes each field, and which fields the block implies.
//!
//! One function describes a record for both directions, so the two cannot disagree. It knows the records as
//! bytes and not as the ledger's types, because stored blocks must stay readable whatever becomes of those. A
//! record of any other kind is stored whole.
//!
//! Packing takes all that is implied on trust, because its caller unpacks the block and compares every byte.
//!
//! Invariant: nothing here ever changes, and neither does the order of the columns. A better model needs a new
//! format byte.

use std::hint::select_unpredictable;

use super::letters::{other_than_digits, restore, shorten, shortened_len};
use super::model::{Account, Clock, Model, NONE, Payment, Place};
use super::words::{Room, lowest, word_at};

/// `First` has the numbers from which later ones are counted, and `Rare` those of rare records.
#[derive(Clone, Copy)]
#[rustfmt::skip]
pub enum Column {
    First, Rare, PaymentSeen, Stamp, AccountSeen, NewAccount, Member, Amount, Balance, Tick, Previous, SkipLink,
    KnownChildren, Child, Action, Deadline, Seconds, Outcome, Expiry, TextForm,
}
use Column::*;

pub const COLUMNS: usize = TextForm as usize + 1;

/// What a record says with one bit each. The lowest seven take a byte, and the others a second if any is set.
pub type Flags = u16;
/// Two bits of the record's kind are in each byte.
const KIND: Flags = 3 | 3 << 7;
const PAYMENT_SEEN: Flags = 1 << 2;
const PARTY_SEEN: [Flags; 2] = [1 << 3, 1 << 4];
/// A posting or a notice is the payer's, or a step is a hold.
const IS_FIRST: Flags = 1 << 5;
const NEW_TIME: Flags = 1 << 6;
const NEW_CUTOFF: Flags = 1 << 9;
/// The ID is time-ordered and the last was not, or the other way round.
const OTHER_FORM_OF_ID: Flags = 1 << 10;
const TEXT_SEEN: Flags = 1 << 11;
/// Each kind has up to three fields that nearly always have the same value.
const UNUSUAL: [Flags; 3] = [1 << 12, 1 << 13, 1 << 14];

/// Stands for every kind that is stored whole.
const OTHER_KIND: u64 = 15;
const FAN_OUT: usize = 16;
const MARK_LEN: usize = 4;
/// A step with more is no record of the ledger's.
const LEGS_MAX: u64 = 8;
/// How much of a reference can be taken from the last one.
const SHARED_LEN_MAX: usize = 15;

/// One direction: from a record into the columns, or from the columns into a record.
///
/// A field is first *taken* from the record, then *swapped* with a column, and then *given* to the record. In
/// each direction, one of taking and giving does nothing, and what is taken is then zero. A word is up to eight
/// bytes, and may have anything above them.
pub trait Side {
    const PACKS: bool;

    /// The block as far as it is known, and the place of the next byte to be taken or given.
    fn block(&self) -> (&Room, usize);

    fn take_number(&mut self) -> u64;
    fn take_word(&mut self, len: usize) -> u64;

    /// Stores this number, or ignores it and returns the stored one.
    fn swap(&mut self, column: Column, number: u64) -> u64;
    /// The same for the record's flags within this mask, which are far quicker than a column.
    fn swap_flags(&mut self, mask: Flags, flags: Flags) -> Flags;
    /// The same for bytes that no code would shorten.
    fn swap_word(&mut self, word: u64, len: usize) -> u64;

    fn give_number(&mut self, number: u64);
    fn give_word(&mut self, word: u64, len: usize);

    /// A slot of a hash table, which only packing has. It may hold anything at first. Two keys that share one
    /// merely cost some bytes.
    fn slot(&mut self, table: Table, key: u64) -> Option<&mut Place>;
}

#[derive(Clone, Copy)]
pub enum Table {
    Payments,
    Accounts,
}

/// What all the records of a transfer or a payment repeat.
#[derive(Clone, Copy)]
struct Terms {
    id: [u64; 2],
    /// The debit's account, and the credit's.
    parties: [u64; 2],
    amount: u64,
}

/// Moves the fields of one record. It fails only if the columns are not those of any block.
pub struct Walk<'a, S> {
    pub side: S,
    pub model: &'a mut Model,
    /// The record's place in the block.
    pub place: Place,
}

impl<S: Side> Walk<'_, S> {
    #[inline(always)]
    pub fn record(&mut self) -> Option<()> {
        let kind = self.peek() & 0xff;
        let kind = (if kind <= 8 && kind != 4 { kind } else { OTHER_KIND }) as Flags;
        let flags = self.side.swap_flags(KIND, (kind | kind << 5) & KIND);
        let kind = u64::from(flags & 3 | flags >> 5);
        if kind == OTHER_KIND {
            return self.rest(0);
        }
        self.constant(kind);
        match kind {
            1 | 6 => {
                let payment = self.posting()?;
                if kind == 1 { Some(()) } else { self.posting_detail(payment) }
            }
            2 => self.decision(),
            3 => self.index(),
            5 => self.step(),
            7 => self.notice(),
            8 => self.decline(),
            _ => self.opening(),
        }
    }

    #[inline(always)]
    fn opening(&mut self) -> Option<()> {
        let number = self.side.take_number();
        let (place, number) = self.account(PARTY_SEEN[0], number)?;
        self.side.give_number(number);
        let (member, balance) = (self.plain(Member) as u32, signed(self.plain(Balance)));
        self.model.accounts[usize::from(place)] =
            Account { number, balance, member, last: self.place };
        self.plain(Amount);
        Some(())
    }

    /// Returns the place of its payment.
    #[inline(always)]
    fn posting(&mut self) -> Option<usize> {
        self.constant(16);
        let (id, account) = (self.take_id(), self.side.take_number());
        let (member, change) = (self.side.take_number(), self.side.take_number());
        let balance = self.side.take_number();
        let (cutoff, time) = (self.take_clock(NEW_CUTOFF), self.take_clock(NEW_TIME));
        let is_funding = self.side.take_word(1) as u8 == 0;
        let is_funding = self.flag(UNUSUAL[0], is_funding);
        let other = if is_funding { account } else { self.side.take_number() };
        let previous = self.side.take_number();

        let is_debit = self.flag(IS_FIRST, change & 1 == 1);
        let own_first = |[debit, credit]: [u64; 2]| match is_debit {
            true => [debit, credit],
            false => [credit, debit],
        };
        let (parties, amount) = (own_first([account, other]), change.div_ceil(2));
        let (payment, Terms { id, parties, amount }) = self.terms(Terms { id, parties, amount })?;
        let change = (if is_debit { amount.wrapping_neg() } else { amount }) as i64;
        let Model { start, payments, accounts, .. } = &mut *self.model;
        let own =
            accounts.get_mut(usize::from(payments[payment].parties[usize::from(!is_debit)]))?;
        let previous = if own.last == NONE {
            own.member = self.side.swap(Member, member) as u32;
            own.balance = signed(self.side.swap(Balance, balance));
            let at = start.wrapping_add(self.place.into());
            at.wrapping_sub(self.side.swap(Previous, at.wrapping_sub(previous)))
        } else {
            own.balance = own.balance.wrapping_add(change);
            start.wrapping_add(own.last.into())
        };
        own.last = self.place;

        let (Account { member, balance, .. }, [account, other]) = (*own, own_first(parties));
        self.give_id(id);
        self.side.give_number(account);
        self.side.give_number(member.into());
        self.side.give_number(unsigned(change));
        self.side.give_number(unsigned(balance));
        self.give_clock(cutoff);
        self.give_clock(time);
        self.side.give_word((!is_funding).into(), 1);
        if !is_funding {
            self.side.give_number(other);
        }
        self.side.give_number(previous);
        self.small(UNUSUAL[1], 0, SkipLink);
        if !self.model.add_item(member << 1, self.place) {
            self.stored_mark();
        } else if S::PACKS {
            self.side.take_word(MARK_LEN);
        } else {
            let mark =
                self.model.next_mark([id[0], id[1], balance as u64, cutoff.value, time.value]);
            self.side.give_word(mark.into(), MARK_LEN);
        }
        Some(payment)
    }

    /// The first two bytes are the cause, and for a payment or a post its leg.
    #[inline(always)]
    fn posting_detail(&mut self, payment: usize) -> Option<()> {
        let cause = lowest(self.side.take_word(2), 2);
        let cause = self.usually(UNUSUAL[2], 1, Action, cause);
        self.side.give_word(cause, 2);
        if cause as u8 > 1 { self.rest(0) } else { self.text(payment) }
    }

    #[inline(always)]
    fn decision(&mut self) -> Option<()> {
        self.constant(16);
        let id = self.take_id();
        let (_, terms) = self.take_terms(id)?;
        self.give_id(terms.id);
        self.give_terms(terms);
        self.outcome_and_time(0);
        Some(())
    }

    #[inline(always)]
    fn step(&mut self) -> Option<()> {
        let (id, debit) = (self.take_id(), self.side.take_number());
        let legs = self.side.take_word(1) & 0xff;
        let legs = self.usually(UNUSUAL[0], 1, Rare, legs).min(LEGS_MAX);
        let (parties, amount) = ([debit, self.side.take_number()], self.side.take_number());
        let (payment, Terms { id, parties, amount }) = self.terms(Terms { id, parties, amount })?;
        self.give_id(id);
        self.side.give_number(parties[0]);
        self.side.give_word(legs, 1);
        self.side.give_number(parties[1]);
        self.side.give_number(amount);
        for _ in 1..legs {
            self.plain(NewAccount);
            self.plain(Amount);
        }
        self.text(payment)?;
        let is_hold = self.flag(IS_FIRST, self.peek() as u8 == 1);
        match self.small(UNUSUAL[1], if is_hold { 1 } else { 2 }, Action) {
            0 => _ = self.plain(Deadline),
            1 => _ = (self.plain(Deadline), self.plain(Seconds)),
            2 | 4 => {}
            _ => return self.rest(0),
        }
        self.outcome_and_time(if is_hold { 2 } else { 0 });
        Some(())
    }

    #[inline(always)]
    fn notice(&mut self) -> Option<()> {
        let (member, account) = (self.plain(Member) as u32, self.side.take_number());
        self.side.take_word(1);
        let id = self.take_id();
        let (payment, terms) = self.take_terms(id)?;
        let is_payers = self.flag(IS_FIRST, account == terms.parties[0]);
        let party = select_unpredictable(is_payers, terms.parties[0], terms.parties[1]);
        let account = self.usually(UNUSUAL[0], party, NewAccount, account);
        self.side.give_number(account);
        self.side.give_word(16, 1);
        self.give_id(terms.id);
        self.give_terms(terms);
        self.total_and_text(payment, terms.amount)?;
        if self.small(UNUSUAL[2], 0, Rare) == 0 {
            let expires = self.side.take_number();
            let (time, cutoff) = (self.take_clock(NEW_TIME), self.take_clock(NEW_CUTOFF));
            let lifetime = self.side.swap(Expiry, expires.wrapping_sub(time.value));
            self.side.give_number(time.value.wrapping_add(lifetime));
            self.give_clock(time);
            self.give_clock(cutoff);
        } else {
            self.rest(MARK_LEN)?;
        }
        self.model.add_item(member << 1, self.place);
        self.stored_mark();
        Some(())
    }

    #[inline(always)]
    fn decline(&mut self) -> Option<()> {
        let member = self.plain(Member) as u32;
        self.constant(16);
        let (id, number) = (self.take_id(), self.side.take_word(1) & 0xff);
        let number = self.usually(UNUSUAL[0], 0, Rare, number);
        let (payment, terms) = self.take_terms(id)?;
        self.give_id(terms.id);
        self.side.give_word(number, 1);
        self.give_terms(terms);
        self.total_and_text(payment, terms.amount)?;
        self.plain(Outcome);
        self.time();
        self.model.add_item(member << 1 | 1, self.place);
        Some(())
    }

    /// The newest children are usually the last list's roots in this block.
    #[inline(always)]
    fn index(&mut self) -> Option<()> {
        let (mut distances, mut taken) = ([0; FAN_OUT], [0; FAN_OUT]);
        let roots = self.model.replace_roots(self.place, &mut distances);
        taken.iter_mut().for_each(|it| *it = self.side.take_number());
        let pairs = taken.iter().zip(&distances).rev().take(roots);
        let known = pairs.take_while(|(taken, guess)| taken == guess).count();
        let unknown = FAN_OUT.checked_sub(self.side.swap(KnownChildren, known as u64) as usize)?;
        for place in 0..unknown {
            distances[place] = match place.checked_sub(1).map(|it| distances[it]) {
                Some(last) => {
                    last.wrapping_sub(self.side.swap(Child, last.wrapping_sub(taken[place])))
                }
                None => self.side.swap(Child, taken[place]),
            };
        }
        distances.iter().for_each(|&it| self.side.give_number(it));
        Some(())
    }

    #[inline(always)]
    fn take_id(&mut self) -> [u64; 2] {
        [self.side.take_word(8), self.side.take_word(8)]
    }

    #[inline(always)]
    fn give_id(&mut self, [low, high]: [u64; 2]) {
        self.side.give_word(low, 8);
        self.side.give_word(high, 8);
    }

    #[inline(always)]
    fn take_terms(&mut self, id: [u64; 2]) -> Option<(usize, Terms)> {
        let parties = [self.side.take_number(), self.side.take_number()];
        let amount = self.side.take_number();
        self.terms(Terms { id, parties, amount })
    }

    /// All but the ID.
    #[inline(always)]
    fn give_terms(&mut self, Terms { parties, amount, .. }: Terms) {
        self.side.give_number(parties[0]);
        self.side.give_number(parties[1]);
        self.side.give_number(amount);
    }

    /// Also returns their place among the block's payments. Each leg of a payment counts as one.
    #[inline(always)]
    fn terms(&mut self, Terms { id, parties, amount }: Terms) -> Option<(usize, Terms)> {
        let Model { payments, accounts, .. } = &*self.model;
        let terms_at = |place: usize| {
            let Payment { id, amount, parties: [debit, credit], .. } = *payments.get(place)?;
            let number = |place: Place| Some(accounts.get(usize::from(place))?.number);
            Some(Terms { id, parties: [number(debit)?, number(credit)?], amount })
        };
        let (count, key) = (payments.len(), id[0] ^ id[1]);
        let place = self.side.slot(Table::Payments, key).map_or(count, |it| usize::from(*it));
        // An account that has lost its slot may have a later place, which alone has its balance.
        let is_seen = payments.get(place.min(count.wrapping_sub(1))).is_some_and(|it| {
            let mut is_latest = |party: usize| {
                self.side.slot(Table::Accounts, parties[party]).copied() == Some(it.parties[party])
            };
            S::PACKS && it.id == id && is_latest(0) && is_latest(1)
        }) && terms_at(place)
            .is_some_and(|it| (it.parties, it.amount) == (parties, amount));
        if flag(&mut self.side, PAYMENT_SEEN, is_seen) {
            let back = self.side.swap(PaymentSeen, count.wrapping_sub(place) as u64);
            let place = count.wrapping_sub(back as usize);
            return Some((place, terms_at(place)?));
        }
        if let Some(slot) = self.side.slot(Table::Payments, key) {
            *slot = count as Place;
        }
        let id = self.new_id(id);
        let debit = self.account(PARTY_SEEN[0], parties[0])?;
        let credit = self.account(PARTY_SEEN[1], parties[1])?;
        let amount = self.side.swap(Amount, amount);
        self.model.payments.push(Payment { id, amount, parties: [debit.0, credit.0], text: NONE });
        Some((count, Terms { id, parties: [debit.1, credit.1], amount }))
    }

    /// A time-ordered ID's stamp, which is its highest six bytes, is counted from the last time.
    #[inline(always)]
    fn new_id(&mut self, [low, high]: [u64; 2]) -> [u64; 2] {
        let (low, time) = (self.side.swap_word(low, 8), self.model.time.value);
        let age = time.wrapping_sub(high >> 16);
        let is_stamped = age.wrapping_add(1 << 24) < 1 << 25;
        self.model.has_stamps ^= self.flag(OTHER_FORM_OF_ID, is_stamped != self.model.has_stamps);
        if !self.model.has_stamps {
            return [low, self.side.swap_word(high, 8)];
        }
        let stamp = time.wrapping_sub(self.side.swap(Stamp, age));
        [low, lowest(self.side.swap_word(high, 2), 2) | stamp << 16]
    }

    /// Returns its place among the block's accounts, and its number. About half have been seen, so it does not
    /// branch on that.
    #[inline(always)]
    fn account(&mut self, seen: Flags, number: u64) -> Option<(Place, u64)> {
        let (accounts, count) = (&mut self.model.accounts, self.model.account_count);
        let mut place = count;
        if let Some(slot) = self.side.slot(Table::Accounts, number) {
            let guess = count.min(*slot);
            let is_right = accounts.get(usize::from(guess))?.number == number;
            place = select_unpredictable(is_right, guess, count);
            *slot = place;
        }
        let is_seen = flag(&mut self.side, seen, place < count);
        let column = select_unpredictable(is_seen, AccountSeen, NewAccount);
        let stored = self.side.swap(column, select_unpredictable(is_seen, place.into(), number));
        let place = select_unpredictable(is_seen, stored as Place, count);
        self.model.add_account(stored, !is_seen);
        let number =
            if S::PACKS { number } else { self.model.accounts.get(usize::from(place))?.number };
        Some((place, number))
    }

    #[inline(always)]
    fn total_and_text(&mut self, payment: usize, amount: u64) -> Option<()> {
        let total = self.side.take_number();
        let total = self.usually(UNUSUAL[1], amount, Amount, total);
        self.side.give_number(total);
        self.text(payment)
    }

    /// A payment's reference, after its length. It is the one that the payment had before, or else begins as the
    /// last new one did.
    #[inline(always)]
    fn text(&mut self, payment: usize) -> Option<()> {
        let (block, start) = self.side.block();
        let len_at = |start: usize| usize::from(word_at(block, start) as u8);
        let own = &mut self.model.payments.get_mut(payment)?.text;
        let (len, seen) = (len_at(start), usize::from(std::mem::replace(own, start as Place)));
        let is_seen = S::PACKS && seen < start && shared_len(block, [seen, start], 1 + len) > len;
        let seen_len = len_at(seen);
        if flag(&mut self.side, TEXT_SEEN, is_seen) {
            self.repeat(seen, 1 + seen_len);
            return Some(());
        }

        let (block, last) = (self.side.block().0, self.model.last_text.replace(start));
        let (mut form, last_letters) = (0, last.unwrap_or(0).wrapping_add(1));
        if S::PACKS {
            let last_len = last.map_or(0, |it| usize::from(word_at(block, it) as u8));
            let shared =
                shared_len(block, [last_letters, start + 1], len.min(last_len).min(SHARED_LEN_MAX));
            let are_digits = words(len - shared).all(|(place, len)| {
                lowest(other_than_digits(word_at(block, start + 1 + shared + place)), len) == 0
            });
            form = (len - shared) << 1 | usize::from(are_digits) | shared << 7;
        }
        let form = self.side.swap(TextForm, form as u64) as usize;
        let (shared, len, are_digits) = (form >> 7 & SHARED_LEN_MAX, form >> 1 & 63, form & 1 == 1);
        self.constant((shared + len) as u64);
        self.repeat(last_letters, shared);
        for (_, len) in words(len) {
            let bits = shorten(self.side.take_word(len), are_digits);
            let bits = self.side.swap_word(bits, shortened_len(len, are_digits));
            self.side.give_word(restore(bits, are_digits), len);
        }
        Some(())
    }

    /// Bytes that the block has had at this place.
    #[inline(always)]
    fn repeat(&mut self, from: usize, len: usize) {
        for (place, len) in words(len) {
            self.side.take_word(len);
            let word = word_at(self.side.block().0, from.wrapping_add(place));
            self.side.give_word(word, len);
        }
    }

    /// What is left of the record, but for this many bytes.
    #[inline(always)]
    fn rest(&mut self, but: usize) -> Option<()> {
        let (block, next) = self.side.block();
        let end =
            usize::from(self.place) + 1 + usize::from(word_at(block, self.place.into()) as u8);
        let len = self.side.swap(Rare, end.saturating_sub(next).saturating_sub(but) as u64);
        for (_, len) in words(u8::try_from(len).ok()?.into()) {
            self.bytes(len);
        }
        Some(())
    }

    /// The checksum of the last list.
    #[inline(always)]
    fn stored_mark(&mut self) {
        let mark = self.bytes(MARK_LEN);
        self.model.set_mark(mark as u32);
    }

    #[inline(always)]
    fn bytes(&mut self, len: usize) -> u64 {
        let taken = self.side.take_word(len);
        let word = self.side.swap_word(taken, len);
        self.side.give_word(word, len);
        word
    }

    /// A decline has a reason.
    #[inline(always)]
    fn outcome_and_time(&mut self, usual: u8) {
        if self.small(UNUSUAL[2], usual, Outcome) == 1 {
            self.plain(Outcome);
        }
        self.time();
    }

    #[inline(always)]
    fn time(&mut self) {
        let time = self.take_clock(NEW_TIME);
        self.give_clock(time);
    }

    /// The time or the cut-off, by the flag that says that it has changed.
    #[inline(always)]
    fn take_clock(&mut self, changed: Flags) -> Clock {
        let next = self.peek();
        let Model { time, cutoff, .. } = &mut *self.model;
        let clock = if changed == NEW_TIME { time } else { cutoff };
        if flag(&mut self.side, changed, lowest(next, clock.len) != clock.word) {
            let column = if clock.value == 0 { First } else { Tick };
            let step = self.side.take_number().wrapping_sub(clock.value);
            clock.advance(self.side.swap(column, step));
        } else {
            self.side.take_word(clock.len);
        }
        *clock
    }

    #[inline(always)]
    fn give_clock(&mut self, clock: Clock) {
        self.side.give_word(clock.word, clock.len);
    }

    #[inline(always)]
    fn plain(&mut self, column: Column) -> u64 {
        let taken = self.side.take_number();
        let number = self.side.swap(column, taken);
        self.side.give_number(number);
        number
    }

    /// A byte that the block implies.
    #[inline(always)]
    fn constant(&mut self, byte: u64) {
        self.side.take_word(1);
        self.side.give_word(byte, 1);
    }

    /// A number that usually has this value, which takes one byte.
    #[inline(always)]
    fn small(&mut self, unusual: Flags, usual: u8, otherwise: Column) -> u64 {
        if self.flag(unusual, self.peek() as u8 != usual) {
            return self.plain(otherwise);
        }
        self.constant(usual.into());
        usual.into()
    }

    #[inline(always)]
    fn usually(&mut self, unusual: Flags, usual: u64, otherwise: Column, taken: u64) -> u64 {
        if self.flag(unusual, taken != usual) { self.side.swap(otherwise, taken) } else { usual }
    }

    #[inline(always)]
    fn flag(&mut self, which: Flags, is_set: bool) -> bool {
        flag(&mut self.side, which, is_set)
    }

    /// The next word to be taken.
    #[inline(always)]
    fn peek(&self) -> u64 {
        let (block, next) = self.side.block();
        if S::PACKS { word_at(block, next) } else { 0 }
    }
}

#[inline(always)]
fn flag(side: &mut impl Side, which: Flags, is_set: bool) -> bool {
    side.swap_flags(which, which.wrapping_mul(is_set.into())) != 0
}

/// The place and the length of each word of so many bytes.
#[inline(always)]
fn words(len: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..len.div_ceil(8)).map(move |it| it << 3).map(move |it| (it, len.wrapping_sub(it).min(8)))
}

/// How many of the bytes at these two places are the same, up to `len_max`.
#[inline(always)]
fn shared_len(block: &Room, [one, other]: [usize; 2], len_max: usize) -> usize {
    let first_difference = words(len_max).find_map(|(place, _)| {
        let changed = word_at(block, one + place) ^ word_at(block, other + place);
        (changed != 0).then(|| place + changed.trailing_zeros() as usize / 8)
    });
    first_difference.map_or(len_max, |it| it.min(len_max))
}

#[inline(always)]
fn signed(number: u64) -> i64 {
    (number >> 1) as i64 ^ ((number & 1) as i64).wrapping_neg()
}

#[inline(always)]
fn unsigned(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}
