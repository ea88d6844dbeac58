//! The open holds on a partition's accounts.
//!
//! Invariant: a hold is here exactly while its step 1 is undecided. So the payer's partition can let it
//! expire without a vote from its home, and it ends exactly once (P10).
//!
//! Invariant: an account's holds never exceed its balance plus its limit. Every debit and every change
//! of the account leaves them covered, so a post is never short of funds.

use std::collections::BTreeMap;
use std::mem;

use model::encoding::{Checksum, Sink, weighted_check};
use model::{AccountId, Amount, MemberId, OpenHold, Payment, Timestamp};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::books::checked_table::CheckedTable;
use crate::books::expiries::{Expiries, HoldKey};
use crate::books::shared_rows::{RowIndex, RowOwners, SharedRows};
use crate::positions::by_member::ByMember;
use crate::{Books, Divergence};

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Holds {
    #[serde(serialize_with = "store", deserialize_with = "load")]
    open: SharedRows<HoldKey, Hold>,
    members: MemberSums,
    slots: usize,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
struct Hold {
    payment: Payment,
    payer: MemberId,
    #[serde(with = "postcard::fixint::le")]
    check: u64,
}

impl Hold {
    fn is_intact(&self, key: HoldKey) -> bool {
        self.check == Self::check_of(key, &self.payment, self.payer)
    }

    #[inline]
    fn check_of(key: HoldKey, payment: &Payment, payer: MemberId) -> u64 {
        let id = [key.1.0 as u64, (key.1.0 >> 64) as u64];
        weighted_check([payment.check_value(), key.0.0, id[0], id[1], payer.get().into()])
    }

    /// Changes the check value into the one that checkpoints store, or back. That is the checksum of the three's
    /// derived encoding, which is slower. A hold that does not fit the one does not fit the other.
    fn with_other_check(self, key: HoldKey) -> Self {
        let mut stored = Checksum::default();
        stored.number(key.0.0);
        stored.id(key.1.0);
        self.payment.write(&mut stored);
        stored.number(self.payer.get().into());
        Self {
            check: self.check ^ stored.0 ^ Self::check_of(key, &self.payment, self.payer),
            ..self
        }
    }
}

fn store<S: Serializer>(holds: &SharedRows<HoldKey, Hold>, to: S) -> Result<S::Ok, S::Error> {
    to.collect_map(holds.sorted().map(|(key, hold)| (key, hold.with_other_check(key))))
}

fn load<'de, D: Deserializer<'de>>(from: D) -> Result<SharedRows<HoldKey, Hold>, D::Error> {
    let holds = Vec::<(HoldKey, Hold)>::deserialize(from)?.into_iter();
    Ok(holds.map(|(key, hold)| (key, hold.with_other_check(key))).collect())
}

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
struct MemberHolds {
    count: usize,
    held: i128,
}

/// A member's entry stays when its last hold ends. Only those with holds are stored, in their order.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(from = "SortedSums", into = "SortedSums")]
struct MemberSums(ByMember<MemberHolds>);

type SortedSums = BTreeMap<MemberId, MemberHolds>;

impl MemberSums {
    fn sorted(&self) -> SortedSums {
        let with_holds = self.0.iter().filter(|(_, sums)| **sums != MemberHolds::default());
        with_holds.map(|(&member, &sums)| (member, sums)).collect()
    }
}

impl From<MemberSums> for SortedSums {
    fn from(sums: MemberSums) -> Self {
        sums.sorted()
    }
}

impl From<SortedSums> for MemberSums {
    fn from(sorted: SortedSums) -> Self {
        let mut all = ByMember::default();
        sorted.into_iter().for_each(|(member, sums)| *all.of(member) = sums);
        Self(all)
    }
}

impl MemberHolds {
    fn add(&mut self, payment: &Payment) {
        self.count += 1;
        self.held += payment.legs.total().wide();
    }
}

impl Holds {
    pub fn new(slots: usize) -> Self {
        Self { slots, ..Self::default() }
    }

    /// A member may have only as many holds as there are free slots. Otherwise one could take them all,
    /// for a week.
    pub fn has_slot_for(&self, member: MemberId) -> bool {
        self.has_slot_after(0, member)
    }

    /// Whether that holds even after so many more holds, whoever's they are.
    pub fn has_slot_after(&self, more: usize, member: MemberId) -> bool {
        2 * more < self.free_slots_for(member)
    }

    /// A new hold takes two of these if it is the member's own, and otherwise one.
    pub fn free_slots_for(&self, member: MemberId) -> usize {
        let own = self.members.0.get(&member).map_or(0, |it| it.count);
        self.slots.saturating_sub(own + self.open.len())
    }

    /// How many holds the members' sums count, and their total.
    pub fn totals(&self) -> (usize, i128) {
        self.members
            .0
            .values()
            .fold((0, 0), |(count, held), sums| (count + sums.count, held + sums.held))
    }

    /// Replaces the holds, each given with its expiry and its payer, and leaves the members' sums as they are.
    pub fn replace_open(
        &mut self,
        holds: impl IntoIterator<Item = (Timestamp, Payment, MemberId)>,
    ) {
        let entry = |(expires, payment, payer): (_, Payment, _)| {
            let key = (expires, payment.id);
            (key, Hold { payment, payer, check: Hold::check_of(key, &payment, payer) })
        };
        self.open = holds.into_iter().map(entry).collect();
    }

    #[inline]
    pub fn prefetch_sums(&self, member: MemberId) {
        self.members.0.prefetch(member);
    }

    pub fn payers(&self) -> impl Iterator<Item = MemberId> {
        self.members.sorted().into_keys()
    }

    pub fn held_by(&self, member: MemberId) -> i128 {
        self.members.0.get(&member).map_or(0, |it| it.held)
    }

    /// It sorts the holds by their keys, so no pass may call it.
    pub fn iter(&self) -> impl Iterator<Item = (HoldKey, &Payment)> {
        self.open.sorted().map(|(key, hold)| (key, &hold.payment))
    }

    /// The sum of each account's holds.
    pub fn sums(&self) -> AccountSums {
        let holds = self.open.by_place().map(|(.., hold)| &hold.payment);
        holds.map(|payment| (payment.debit, payment.legs.total())).collect()
    }

    /// Takes the holds and their sums, and leaves the sums.
    pub fn take_open(&mut self) -> Self {
        Self { open: mem::take(&mut self.open), ..self.clone() }
    }

    /// Whether the holds match their check values and their members' sums. It visits them all.
    pub fn is_intact(&self) -> bool {
        let mut members = BTreeMap::<_, MemberHolds>::new();
        let are_intact = self.open.by_place().all(|(_, key, hold)| {
            members.entry(hold.payer).or_default().add(&hold.payment);
            hold.is_intact(key)
        });
        are_intact && members == self.members.sorted()
    }
}

/// One payer's open holds at one moment.
#[derive(Clone)]
pub(super) struct PayersHolds(SharedRows<HoldKey, Hold>);

impl PayersHolds {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Their order differs between replicas.
    pub fn iter(&self) -> impl Iterator<Item = OpenHold> {
        self.0.by_place().map(|(.., Hold { payment, .. })| OpenHold {
            transfer: payment.id,
            account: payment.debit,
            amount: payment.legs.total(),
        })
    }
}

/// What is derived from the [`Holds`], and is not stored.
#[derive(Debug)]
pub(crate) struct HoldIndex {
    rows: RowIndex,
    expiries: Expiries,
    payers: RowOwners,
    funds: AccountSums,
}

impl HoldIndex {
    pub fn of(holds: &Holds) -> Self {
        let (mut expiries, mut payers) = (Expiries::default(), RowOwners::default());
        for (place, key, hold) in holds.open.by_place() {
            expiries.insert(place, key);
            payers.set(place, Some(hold.payer));
        }
        Self { rows: RowIndex::of(&holds.open), expiries, payers, funds: holds.sums() }
    }

    pub fn is_corrupt(&self) -> bool {
        self.rows.is_corrupt() || self.funds.is_corrupt()
    }

    #[inline]
    pub fn held(&self, account: AccountId) -> i128 {
        self.funds.get(account)
    }
}

/// A sum of amounts for each account.
///
/// A flipped bit that changed a sum or hid it would let held funds be spent, and a client would be told before
/// another replica could object. So the table is a checked one.
///
/// A sum fits in 64 bits, because it fits between an account's limit and the largest balance.
#[derive(Debug, Default)]
pub(crate) struct AccountSums(CheckedTable);

impl AccountSums {
    #[inline]
    pub fn get(&self, account: AccountId) -> i128 {
        self.0.sum(account.non_zero()).into()
    }

    pub fn add(&mut self, account: AccountId, amount: Amount) {
        self.0.add(account.non_zero(), amount.signed());
    }

    pub fn subtract(&mut self, account: AccountId, amount: Amount) {
        self.0.add(account.non_zero(), -amount.signed());
    }

    #[inline]
    pub fn prefetch(&self, accounts: impl Iterator<Item = AccountId>) {
        if !self.0.is_empty() {
            accounts.for_each(|account| self.0.prefetch(account.non_zero()));
        }
    }

    pub fn is_corrupt(&self) -> bool {
        self.0.is_corrupt()
    }
}

impl FromIterator<(AccountId, Amount)> for AccountSums {
    fn from_iter<I: IntoIterator<Item = (AccountId, Amount)>>(amounts: I) -> Self {
        let mut sums = Self::default();
        amounts.into_iter().for_each(|(account, amount)| sums.add(account, amount));
        sums
    }
}

impl Books {
    /// The sum of the account's open holds, as fresh as [`Self::account`].
    pub fn held(&self, account: AccountId) -> i128 {
        self.hold_index.held(account)
    }

    pub fn hold_count(&self) -> usize {
        self.state.payments.holds.open.len()
    }

    /// When the first of this partition's holds expires. From that time on its leader should log
    /// [`Command::Expire`](crate::Command::Expire).
    pub fn next_expiry(&self) -> Option<Timestamp> {
        self.first_to_expire().map(|(expires, _)| expires)
    }

    pub(crate) fn first_to_expire(&self) -> Option<HoldKey> {
        self.hold_index.expiries.first()
    }

    pub(crate) fn hold(&self, key: HoldKey) -> Result<Option<&Payment>, Divergence> {
        match self.hold_index.rows.get(&self.state.payments.holds.open, key) {
            Some(hold) if !hold.is_intact(key) => Err(Divergence::CheckValue),
            hold => Ok(hold.map(|hold| &hold.payment)),
        }
    }

    pub(super) fn holds_paid_by(&self, member: MemberId) -> PayersHolds {
        PayersHolds(self.hold_index.payers.rows_of(member, &self.state.payments.holds.open))
    }

    /// The key must be free.
    pub(crate) fn open_hold(&mut self, key: HoldKey, payment: &Payment, payer: MemberId) {
        let Holds { open, members, .. } = &mut self.state.payments.holds;
        let HoldIndex { rows, expiries, payers, funds } = &mut self.hold_index;
        let hold = Hold { check: Hold::check_of(key, payment, payer), payment: *payment, payer };
        let place = rows.insert(open, key, hold);
        expiries.insert(place, key);
        payers.set(place, Some(payer));
        members.0.of(payer).add(payment);
        funds.add(payment.debit, payment.legs.total());
    }

    /// Releases a hold that is known to be open, and returns what it held.
    pub(crate) fn release_hold(&mut self, key: HoldKey) -> Result<&Payment, Divergence> {
        let Holds { open, members, .. } = &mut self.state.payments.holds;
        let HoldIndex { rows, expiries, funds, .. } = &mut self.hold_index;
        let removed = rows.remove(open, key).filter(|(_, hold)| hold.is_intact(key));
        let (place, Hold { payment, payer, .. }) = removed.ok_or(Divergence::CheckValue)?;
        let (sums, total) = (members.0.of(*payer), payment.legs.total());
        sums.count = sums.count.checked_sub(1).ok_or(Divergence::CheckValue)?;
        sums.held -= total.wide();
        expiries.remove(place);
        funds.subtract(payment.debit, total);
        Ok(payment)
    }

    pub(crate) fn prefetch_held(&self, accounts: impl Iterator<Item = AccountId>) {
        self.hold_index.funds.prefetch(accounts);
    }

    /// For a hold that will be opened or ended.
    pub(crate) fn prefetch_slot_of_hold(&self, key: HoldKey) {
        self.hold_index.rows.prefetch_slot(&key);
    }

    /// For a hold that will be ended, a while after its slot.
    pub(crate) fn prefetch_hold(&self, key: HoldKey) {
        let HoldIndex { rows, expiries, payers, .. } = &self.hold_index;
        if let Some(place) = rows.prefetch_row(&self.state.payments.holds.open, key) {
            expiries.prefetch(place);
            payers.prefetch(place);
        }
    }

    /// For this many holds that will be opened, besides those that take the place of one that has just ended.
    pub(crate) fn prefetch_room_for_holds(&self, count: usize) {
        let HoldIndex { rows, expiries, payers, .. } = &self.hold_index;
        for place in rows.next_places().take(count) {
            self.state.payments.holds.open.prefetch(place);
            expiries.prefetch(place);
            payers.prefetch(place);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Partition, PartitionId, PaymentStep, Placement, Transfer, TransferId};

    const KEY: HoldKey = (Timestamp(9), TransferId(1));

    fn payment(amount: u64) -> Payment {
        let (debit, credit) = (1.try_into().unwrap(), 2.try_into().unwrap());
        let transfer = Transfer::new(KEY.1, debit, credit, amount.try_into().unwrap());
        PaymentStep::from(transfer.unwrap()).payment
    }

    fn holding() -> Partition {
        let placement = Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
        let mut partition = Partition::new(PartitionId(0), placement);
        partition.books.open_hold(KEY, &payment(5), 1.try_into().unwrap());
        assert!(partition.held(payment(5).debit) == 5 && !partition.is_corrupt());
        partition.freeze().check_accounts().unwrap();
        partition
    }

    #[test]
    fn a_hold_has_the_check_value_that_earlier_releases_stored() {
        let (held, payer) = (payment(500), MemberId::try_from(300).unwrap());
        let mut holds = Holds::default();
        holds.replace_open([(KEY.0, held, payer)]);
        let check = Checksum::of(&(KEY, held, payer)).to_le_bytes();
        let stored = postcard::to_stdvec(&(vec![(KEY, held, payer, check)], [0_u8; 2])).unwrap();
        assert_eq!(postcard::to_stdvec(&holds).unwrap(), stored);
        let loaded: Holds = postcard::from_bytes(&stored).unwrap();
        assert!(loaded.open.sorted().map(|(key, hold)| hold.is_intact(key)).eq([true]));
    }

    #[test]
    fn a_sum_that_is_changed_is_found_when_it_is_read() {
        let mut partition = holding();
        partition.books.hold_index.funds.0.flip_value(payment(5).debit.non_zero());
        partition.held(payment(5).debit);
        assert!(partition.is_corrupt());
    }

    #[test]
    fn a_corrupt_hold_is_neither_posted_nor_released_nor_stored() {
        let mut partition = holding();
        partition.books.state.payments.holds.open.get_to_corrupt(0).1.payment = payment(7);
        assert_eq!(partition.hold(KEY), Err(Divergence::CheckValue));
        assert!(partition.freeze().write_to(&mut Vec::new()).is_err());
        assert_eq!(partition.books.release_hold(KEY), Err(Divergence::CheckValue));
        assert!(partition.freeze().write_to(&mut Vec::new()).is_err());
    }
}
