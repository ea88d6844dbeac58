//! Says, for each kind of record, which column takes each field, and which fields the block implies.
//!
//! One function describes a record for both directions, so the two cannot disagree. It knows the records as
//! bytes and not as the ledger's types, because stored blocks must stay readable whatever becomes of those. A
//! record of any other kind is stored whole.
//!
//! Invariant: nothing here ever changes, and neither does the order of the columns. A better model needs a new
//! format byte.

/// `First` has the numbers from which later ones are counted, and `Rare` those of rare records.
#[derive(Clone, Copy)]
#[rustfmt::skip]
pub enum Column {
    First, Rare, Kind, IdSeen, Stamp, AccountSeen, Account, Member, Amount, Balance, Cutoff, Time, Previous,
    SkipLink, KnownChildren, Child, Action, Deadline, Seconds, Outcome, Expiry, TextLen, TextShared,
}
use Column::*;

pub const COLUMNS: usize = TextShared as usize + 1;
/// How many members' lists are followed at once. Two that share a place merely cost some bytes.
const LISTS: usize = 512;
const FAN_OUT: usize = 16;
/// The bytes of a time-ordered ID below its stamp.
const UNSTAMPED_LEN: usize = 10;
/// A step with more could make too many choices. The ledger writes none.
const LEGS_MAX: u64 = 8;

/// A place in one of the model's tables. No block has this many records.
pub type Place = u16;
const NONE: Place = Place::MAX;

/// One direction: from a record into the columns, or from the columns into a record.
///
/// A field is first *taken* from the record, then *swapped* with a column, and then *given* to the record. In
/// each direction, one of taking and giving does nothing.
pub trait Side {
    const PACKS: bool;

    fn take_number(&mut self) -> Option<u64>;
    fn take_bytes(&mut self, bytes: &mut [u8]) -> Option<()>;
    /// The bytes that are yet to be taken.
    fn untaken(&self) -> &[u8];

    /// Stores this number, or ignores it and returns the stored one.
    fn swap(&mut self, column: Column, number: u64) -> u64;
    /// The same for one bit. A record makes at most 56 such *choices*, which are far quicker than a column.
    fn choose(&mut self, choice: bool) -> bool;
    /// The same for bytes that no code would shorten.
    fn swap_bytes(&mut self, bytes: &mut [u8]) -> Option<()>;
    /// The same for text, which takes as few bits as the block's alphabet needs.
    fn swap_letters(&mut self, letters: &mut [u8]);

    fn give_number(&mut self, number: u64);
    fn give_bytes(&mut self, bytes: &[u8]);
    /// How long the record is so far, while it is being given.
    fn given_len(&self) -> usize;

    /// A slot of a hash table, which only packing has. It may hold anything at first.
    fn slot(&mut self, table: Table, key: u64) -> Option<&mut Place>;
}

#[derive(Clone, Copy)]
pub enum Table {
    Ids,
    Accounts,
}

/// What the block has said so far.
pub struct Model {
    ids: Vec<SeenId>,
    accounts: Vec<SeenAccount>,
    lists: [List; LISTS],
    /// The offset of each item or index record, and its list's root before it.
    roots: Vec<(u64, Place)>,
    /// Only unpacking has these.
    pub marks: Vec<Mark>,
    texts: Vec<u8>,
    last_text: Text,
    last_list: usize,
    time: Option<u64>,
    cutoff: Option<u64>,
}

#[derive(Clone, Copy)]
struct SeenId {
    id: u128,
    amount: u64,
    /// The debit's, and the credit's.
    accounts: [Place; 2],
    text: Text,
}

#[derive(Clone, Copy, Default)]
struct Text {
    start: u16,
    len: u8,
}

#[derive(Clone, Copy)]
struct SeenAccount {
    number: u64,
    /// Its member, its balance, and the offset of its last record.
    last: Option<(u64, i64, u64)>,
}

/// A member's feed, or its list of declines.
#[derive(Clone, Copy)]
struct List {
    key: u32,
    root: Place,
    mark: Place,
}

/// A feed's checksum at one of its items. Most follow from the one before, and are computed only if a reader
/// wants their record.
#[derive(Clone, Copy)]
pub struct Mark {
    /// The offset of its four bytes.
    pub at: u64,
    value: Option<u32>,
    previous: Place,
    words: [u64; 5],
}

impl Default for Model {
    fn default() -> Self {
        Self {
            ids: Vec::with_capacity(512),
            accounts: Vec::with_capacity(512),
            lists: [List { key: 0, root: NONE, mark: NONE }; LISTS],
            roots: Vec::with_capacity(512),
            marks: Vec::with_capacity(256),
            texts: Vec::new(),
            last_text: Text::default(),
            last_list: 0,
            time: None,
            cutoff: None,
        }
    }
}

impl Model {
    pub fn mark(&mut self, place: usize) -> u32 {
        let Mark { value, previous, words, .. } = self.marks[place];
        value.unwrap_or_else(|| {
            let mut hasher = crc32fast::Hasher::new_with_initial(self.mark(previous.into()));
            hasher.update(words.map(u64::to_le_bytes).as_flattened());
            *self.marks[place].value.insert(hasher.finalize())
        })
    }
}

/// Moves the fields of the record at one offset. It fails if they break the ledger's own arithmetic.
pub struct Walk<'a, S> {
    pub side: S,
    pub model: &'a mut Model,
    pub at: u64,
}

impl<S: Side> Walk<'_, S> {
    #[inline(always)]
    pub fn record(&mut self) -> Option<()> {
        let kind = self.side.take_number()?;
        let kind = match self.side.choose(kind == 1 || kind == 2) {
            true => 1 + u64::from(self.side.choose(kind == 2)),
            false => self.side.swap(Kind, kind),
        };
        self.side.give_number(kind);
        match kind {
            0 => self.opening(),
            kind @ (1 | 6) => {
                let id = self.posting()?;
                if kind == 1 { Some(()) } else { self.posting_detail(id) }
            }
            2 => {
                let id = self.id(true)?;
                self.party(id, 0)?;
                self.leg(id)?;
                let outcome = self.usually(0, Outcome)?;
                self.reason_and_time(outcome)
            }
            3 => self.index(),
            5 => self.step(),
            7 => self.notice(),
            8 => self.decline(),
            _ => self.rest(),
        }
    }

    #[inline(always)]
    fn opening(&mut self) -> Option<()> {
        let account = self.account([NONE; 2])?;
        let (member, balance) = (self.plain(Member)?, signed(self.plain(Balance)?));
        self.model.accounts[account].last = Some((member, balance, self.at));
        self.plain(Amount).map(drop)
    }

    #[inline(always)]
    fn posting(&mut self) -> Option<usize> {
        let id = self.id(true)?;
        let seen = self.model.ids[id];
        let account = self.account(seen.accounts)?;
        let last = self.model.accounts[account].last;
        let member = match last {
            Some((member, ..)) => self.implied(member)?,
            None => self.plain(Member)?,
        };
        let change = self.change(seen.amount)?;
        let balance = signed(match last {
            Some((_, balance, _)) => self.implied(unsigned(balance.wrapping_add(change)))?,
            None => self.plain(Balance)?,
        });
        let (cutoff, time) = (self.cutoff()?, self.time()?);
        if self.usually(1, Rare)? == 1 {
            let other = self.account(seen.accounts)? as Place;
            let accounts = &mut self.model.ids[id].accounts;
            accounts[usize::from(change >= 0)] = account as Place;
            accounts[usize::from(change < 0)] = other;
        }
        match last {
            Some((.., at)) => self.implied(at)?,
            None => self.below(Previous, self.at)?,
        };
        self.usually(0, SkipLink)?;
        self.model.ids[id].amount = change.unsigned_abs();
        self.model.accounts[account].last = Some((member, balance, self.at));
        let words = [seen.id as u64, (seen.id >> 64) as u64, balance as u64, cutoff, time];
        self.list(member << 1);
        self.mark(Some(words)).map(|()| id)
    }

    #[inline(always)]
    fn posting_detail(&mut self, id: usize) -> Option<()> {
        if self.usually(1, Action)? > 1 {
            return self.rest();
        }
        self.usually(0, Rare)?;
        self.text(id)
    }

    #[inline(always)]
    fn step(&mut self) -> Option<()> {
        let id = self.id(false)?;
        self.party(id, 0)?;
        for _ in 0..self.usually(1, Rare).filter(|&it| it <= LEGS_MAX)? {
            self.leg(id)?;
        }
        self.text(id)?;
        match self.plain(Action)? {
            0 => _ = self.plain(Deadline)?,
            1 => _ = (self.plain(Deadline)?, self.plain(Seconds)?),
            2 | 4 => {}
            _ => return self.rest(),
        }
        let outcome = self.plain(Outcome)?;
        self.reason_and_time(outcome)
    }

    #[inline(always)]
    fn notice(&mut self) -> Option<()> {
        let (member, account) = (self.plain(Member)?, self.account([NONE; 2])?);
        self.list(member << 1);
        let id = self.id(true)?;
        if self.model.ids[id].accounts[0] == NONE {
            self.model.ids[id].accounts = [account as Place; 2];
        }
        self.terms(id)?;
        if self.usually(0, Rare)? != 0 {
            self.model.lists[self.model.last_list].mark = NONE;
            return self.rest();
        }
        match self.model.time {
            Some(time) => self.near(Expiry, time)?,
            None => self.plain(First)?,
        };
        self.time()?;
        self.cutoff()?;
        self.mark(None)
    }

    #[inline(always)]
    fn decline(&mut self) -> Option<()> {
        let (member, id) = (self.plain(Member)?, self.id(true)?);
        self.list(member << 1 | 1);
        self.usually(0, Rare)?;
        self.terms(id)?;
        self.plain(Outcome)?;
        self.time().map(drop)
    }

    /// The newest children are usually the list's roots in this block.
    #[inline(always)]
    fn index(&mut self) -> Option<()> {
        let Model { lists, roots, last_list, .. } = &mut *self.model;
        let (list, mut distances, mut known) = (&mut lists[*last_list], [0; FAN_OUT], 0);
        while known < FAN_OUT && list.root != NONE {
            let at;
            (at, list.root) = roots[usize::from(list.root)];
            known += 1;
            distances[FAN_OUT - known] = self.at - at;
        }
        if S::PACKS {
            let mut body = ledger::encoding::Decoder(self.side.untaken());
            let actual: [_; FAN_OUT] = std::array::from_fn(|_| body.wide_number());
            let pairs = actual.into_iter().zip(distances).rev().take(known);
            known = pairs.take_while(|&(actual, guess)| actual == Some(guess)).count();
        }
        let unknown = FAN_OUT.checked_sub(self.side.swap(KnownChildren, known as u64) as usize)?;
        let mut last = None;
        for (place, distance) in distances.into_iter().enumerate() {
            last = Some(match last {
                _ if place >= unknown => self.implied(distance)?,
                Some(last) => self.below(Child, last)?,
                None => self.plain(Child)?,
            });
        }
        self.add_root();
        Some(())
    }

    /// Makes the record an item of this list.
    #[inline(always)]
    fn list(&mut self, key: u64) {
        self.model.last_list = key as usize % LISTS;
        let list = &mut self.model.lists[self.model.last_list];
        if list.key != key as u32 {
            *list = List { key: key as u32, root: NONE, mark: NONE };
        }
        self.add_root();
    }

    #[inline(always)]
    fn add_root(&mut self) {
        let Model { lists, roots, last_list, .. } = &mut *self.model;
        let list = &mut lists[*last_list];
        roots.push((self.at, list.root));
        list.root = (roots.len() - 1) as Place;
    }

    /// The checksum of the last list. With `words`, it follows from the one before, if the block has that.
    /// Packing takes that on trust, because its caller unpacks the block and compares every byte.
    #[inline(always)]
    fn mark(&mut self, words: Option<[u64; 5]>) -> Option<()> {
        let (mut bytes, Model { lists, marks, last_list, .. }) = ([0; 4], &mut *self.model);
        let previous = std::mem::replace(&mut lists[*last_list].mark, marks.len() as Place);
        let is_stored = previous == NONE || words.is_none();
        self.side.take_bytes(&mut bytes)?;
        if is_stored {
            self.side.swap_bytes(&mut bytes)?;
        }
        if !S::PACKS {
            let at = self.at + self.side.given_len() as u64;
            let value = is_stored.then_some(u32::from_le_bytes(bytes));
            marks.push(Mark { at, value, previous, words: words.unwrap_or_default() });
        }
        self.side.give_bytes(&bytes);
        Some(())
    }

    /// A payment's debit, first leg, total and reference.
    #[inline(always)]
    fn terms(&mut self, id: usize) -> Option<()> {
        self.party(id, 0)?;
        self.leg(id)?;
        self.usually(self.model.ids[id].amount, Amount)?;
        self.text(id)
    }

    #[inline(always)]
    fn leg(&mut self, id: usize) -> Option<()> {
        self.party(id, 1)?;
        self.model.ids[id].amount = match self.model.ids[id].amount {
            0 => self.plain(Amount)?,
            amount => self.usually(amount, Amount)?,
        };
        Some(())
    }

    /// A posting's change, whose amount the block may have had before.
    #[inline(always)]
    fn change(&mut self, known: u64) -> Option<i64> {
        let change = signed(self.side.take_number()?);
        let amount = match known != 0 && self.side.choose(change.unsigned_abs() == known) {
            true => known as i64,
            false => self.side.swap(Amount, change.unsigned_abs()) as i64,
        };
        let change = if self.side.choose(change < 0) { amount.wrapping_neg() } else { amount };
        self.side.give_number(unsigned(change));
        Some(change)
    }

    #[inline(always)]
    fn party(&mut self, id: usize, side: usize) -> Option<()> {
        self.model.ids[id].accounts[side] = self.account(self.model.ids[id].accounts)? as Place;
        Some(())
    }

    #[inline(always)]
    fn reason_and_time(&mut self, outcome: u64) -> Option<()> {
        if outcome == 1 {
            self.plain(Outcome)?;
        }
        self.time().map(drop)
    }

    #[inline(always)]
    fn time(&mut self) -> Option<u64> {
        self.model.time = Some(self.after(Time, self.model.time)?);
        self.model.time
    }

    #[inline(always)]
    fn cutoff(&mut self) -> Option<u64> {
        self.model.cutoff = Some(self.after(Cutoff, self.model.cutoff)?);
        self.model.cutoff
    }

    /// Returns its place among the block's IDs.
    #[inline(always)]
    fn id(&mut self, has_len: bool) -> Option<usize> {
        if has_len {
            self.implied(16)?;
        }
        let (mut bytes, count) = ([0; 16], self.model.ids.len());
        self.side.take_bytes(&mut bytes)?;
        let (id, ids) = (u128::from_le_bytes(bytes), &self.model.ids);
        let slot = self.side.slot(Table::Ids, id as u64 ^ (id >> 64) as u64);
        let mut place = place_in(slot, count, |it| ids[it].id == id);
        if self.side.choose(place == count) {
            let (id, text) = (self.new_id(id)?, Text::default());
            self.model.ids.push(SeenId { id, amount: 0, accounts: [NONE; 2], text });
            self.side.give_bytes(&id.to_le_bytes());
            return Some(count);
        }
        place = count.wrapping_sub(self.side.swap(IdSeen, (count - place) as u64) as usize);
        self.side.give_bytes(&self.model.ids.get(place)?.id.to_le_bytes());
        Some(place)
    }

    /// A time-ordered ID's stamp is counted from the last time.
    #[inline(always)]
    fn new_id(&mut self, id: u128) -> Option<u128> {
        let (time, stamp) = (self.model.time.unwrap_or(0), (id >> (8 * UNSTAMPED_LEN)) as u64);
        let mut bytes = id.to_le_bytes();
        if !self.side.choose(stamp.abs_diff(time) < 1 << 24) {
            return self.side.swap_bytes(&mut bytes).map(|()| u128::from_le_bytes(bytes));
        }
        self.side.swap_bytes(&mut bytes[..UNSTAMPED_LEN])?;
        let age = self.side.swap(Stamp, unsigned(time.wrapping_sub(stamp) as i64));
        let stamp = u128::from(time.wrapping_sub(signed(age) as u64));
        Some(u128::from_le_bytes(bytes) | stamp << (8 * UNSTAMPED_LEN))
    }

    /// Returns its place among the block's accounts.
    #[inline(always)]
    fn account(&mut self, likely: [Place; 2]) -> Option<usize> {
        let (number, accounts) = (self.side.take_number()?, &mut self.model.accounts);
        let (count, slot) = (accounts.len(), self.side.slot(Table::Accounts, number));
        let mut place = place_in(slot, count, |it| accounts[it].number == number);
        if self.side.choose(place == count) {
            let number = self.side.swap(Account, number);
            accounts.push(SeenAccount { number, last: None });
            self.side.give_number(number);
            return Some(count);
        }
        place = match likely[0] != NONE && self.side.choose(likely.contains(&(place as Place))) {
            true => likely[usize::from(self.side.choose(place as Place == likely[1]))].into(),
            false => self.side.swap(AccountSeen, place as u64) as usize,
        };
        self.side.give_number(accounts.get(place)?.number);
        Some(place)
    }

    /// A payment's reference. It is the one that the ID had before, or else begins as the last new one did.
    /// The first is stored as it is, so that a prefix which all share adds no letters to the alphabet.
    #[inline(always)]
    fn text(&mut self, id: usize) -> Option<()> {
        let len = u8::try_from(self.usually(self.model.last_text.len.into(), TextLen)?).ok()?;
        if len == 0 {
            return Some(());
        }
        let (text, Model { ids, texts, last_text, .. }) =
            (&mut [0; 256][..len.into()], &mut *self.model);
        self.side.take_bytes(text)?;
        let [own, last] = [ids[id].text, *last_text]
            .map(|Text { start, len }| &texts[start.into()..][..len.into()]);
        if self.side.choose(S::PACKS && text == own) {
            self.side.give_bytes(own);
            return Some(());
        }
        let shared = text.iter().zip(last).take_while(|(one, other)| one == other).count();
        let shared = self.side.swap(TextShared, shared as u64);
        let (start, rest) = text.split_at_mut_checked(shared as usize)?;
        start.copy_from_slice(last.get(..start.len())?);
        if last.is_empty() {
            self.side.swap_bytes(rest)?;
        } else {
            self.side.swap_letters(rest);
        }
        *last_text = Text { start: texts.len().try_into().ok()?, len };
        ids[id].text = *last_text;
        texts.extend_from_slice(text);
        self.side.give_bytes(text);
        Some(())
    }

    #[inline(always)]
    fn rest(&mut self) -> Option<()> {
        let len = self.side.swap(Rare, self.side.untaken().len() as u64);
        let bytes = &mut [0; 256][..u8::try_from(len).ok()?.into()];
        self.side.take_bytes(bytes)?;
        self.side.swap_bytes(bytes)?;
        self.side.give_bytes(bytes);
        Some(())
    }

    #[inline(always)]
    fn plain(&mut self, column: Column) -> Option<u64> {
        self.field(column, |it| it, |it| it)
    }

    #[inline(always)]
    fn near(&mut self, column: Column, guess: u64) -> Option<u64> {
        let step = |number: u64| unsigned(number.wrapping_sub(guess) as i64);
        self.field(column, step, |step| guess.wrapping_add(signed(step) as u64))
    }

    #[inline(always)]
    fn below(&mut self, column: Column, bound: u64) -> Option<u64> {
        self.field(column, |it| bound.wrapping_sub(it), |it| bound.wrapping_sub(it))
    }

    /// A number that changes little from one record to the next.
    #[inline(always)]
    fn after(&mut self, column: Column, last: Option<u64>) -> Option<u64> {
        let taken = self.side.take_number()?;
        let number = match last {
            Some(last) if self.side.choose(taken == last) => last,
            Some(last) => {
                let step = self.side.swap(column, unsigned(taken.wrapping_sub(last) as i64));
                last.wrapping_add(signed(step) as u64)
            }
            None => self.side.swap(First, taken),
        };
        self.side.give_number(number);
        Some(number)
    }

    #[inline(always)]
    fn usually(&mut self, usual: u64, otherwise: Column) -> Option<u64> {
        let taken = self.side.take_number()?;
        if self.side.choose(taken == usual) {
            self.side.give_number(usual);
            return Some(usual);
        }
        let number = self.side.swap(otherwise, taken);
        self.side.give_number(number);
        Some(number)
    }

    #[inline(always)]
    fn field(
        &mut self,
        column: Column,
        to_stored: impl Fn(u64) -> u64,
        from_stored: impl Fn(u64) -> u64,
    ) -> Option<u64> {
        let taken = self.side.take_number()?;
        let number = from_stored(self.side.swap(column, to_stored(taken)));
        self.side.give_number(number);
        Some(number)
    }

    #[inline(always)]
    fn implied(&mut self, number: u64) -> Option<u64> {
        let taken = self.side.take_number()?;
        self.side.give_number(number);
        (!S::PACKS || taken == number).then_some(number)
    }
}

/// The place that the slot holds, if that `is_right`. Otherwise it is `count`, which the slot then holds. Two
/// keys that share a slot merely cost some bytes.
#[inline(always)]
fn place_in(slot: Option<&mut Place>, count: usize, is_right: impl Fn(usize) -> bool) -> usize {
    slot.map_or(count, |slot| {
        if usize::from(*slot) >= count || !is_right(usize::from(*slot)) {
            *slot = count as Place;
        }
        usize::from(*slot)
    })
}

#[inline(always)]
fn signed(number: u64) -> i64 {
    (number >> 1) as i64 ^ ((number & 1) as i64).wrapping_neg()
}

#[inline(always)]
fn unsigned(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}
