//! The open holds on a partition's accounts.
//!
//! Invariant: a hold is here exactly while its step 1 is undecided. So the payer's partition can let it
//! expire without a vote from its home, and it ends exactly once (P10).
//!
//! Invariant: an account's holds never exceed its balance plus its limit. Every debit and every change
//! of the account leaves them covered, so a post is never short of funds.

use std::collections::BTreeMap;

use model::encoding::{Checksum, Sink};
use model::{AccountId, MemberId, Payment, Timestamp, TransferId};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use crate::books::account_table::Alarm;
use crate::{Books, Divergence, Map};

/// When a hold expires, and its ID.
pub(crate) type HoldKey = (Timestamp, TransferId);

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Holds {
    /// A persistent map, which a checkpoint shares instead of copying.
    open: RedBlackTreeMapSync<HoldKey, Hold>,
    /// The sums of the members that have holds.
    members: BTreeMap<MemberId, MemberHolds>,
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

    /// The checksum of the three's derived encoding, which checkpoints store.
    fn check_of((expires, id): HoldKey, payment: &Payment, payer: MemberId) -> u64 {
        let mut checksum = Checksum::default();
        checksum.number(expires.0);
        checksum.id(id.0);
        payment.write(&mut checksum);
        checksum.number(payer.get().into());
        checksum.0
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
struct MemberHolds {
    count: usize,
    held: i128,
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
        self.members.get(&member).map_or(0, |it| it.count) + self.open.size() < self.slots
    }

    /// How many holds the members' sums count, and their total.
    pub fn totals(&self) -> (usize, i128) {
        self.members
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

    pub fn payers(&self) -> impl Iterator<Item = MemberId> {
        self.members.keys().copied()
    }

    pub fn held_by(&self, member: MemberId) -> i128 {
        self.members.get(&member).map_or(0, |it| it.held)
    }

    pub fn get(&self, key: HoldKey) -> Result<Option<&Payment>, Divergence> {
        match self.open.get(&key) {
            Some(hold) if !hold.is_intact(key) => Err(Divergence::CheckValue),
            hold => Ok(hold.map(|hold| &hold.payment)),
        }
    }

    pub fn earliest(&self) -> Option<HoldKey> {
        self.open.first().map(|(&key, _)| key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (HoldKey, &Payment)> {
        self.open.iter().map(|(&key, hold)| (key, &hold.payment))
    }

    /// Whether the holds match their check values and their members' sums. It visits them all.
    pub fn is_intact(&self) -> bool {
        let mut members = BTreeMap::<_, MemberHolds>::new();
        self.open.values().for_each(|it| members.entry(it.payer).or_default().add(&it.payment));
        members == self.members && self.open.iter().all(|(&key, hold)| hold.is_intact(key))
    }
}

/// The sum of each account's holds. It is derived from them, and is not stored.
///
/// There are two copies, and each read compares them. A flipped bit that changed a sum or hid it would
/// otherwise let held funds be spent, and a client would be told before another replica could object.
#[derive(Debug, Default)]
pub(crate) struct HeldFunds {
    copies: [Map<AccountId, i128>; 2],
    alarm: Alarm,
}

impl HeldFunds {
    pub fn of(holds: &Holds) -> Self {
        let mut funds = Self::default();
        holds.iter().for_each(|(_, it)| funds.change(it.debit, it.legs.total().wide()));
        funds
    }

    pub fn get(&self, account: AccountId) -> i128 {
        let [one, other] = &self.copies;
        if one.is_empty() && other.is_empty() {
            return 0;
        }
        let held = one.get(&account);
        self.alarm.raise_unless(held == other.get(&account));
        held.copied().unwrap_or(0)
    }

    pub fn is_corrupt(&self) -> bool {
        self.alarm.is_raised()
    }

    pub fn change(&mut self, account: AccountId, by: i128) {
        for sums in &mut self.copies {
            let held = sums.entry(account).or_default();
            *held += by;
            if *held == 0 {
                sums.swap_remove(&account);
            }
        }
    }
}

impl Books {
    /// The sum of the account's open holds, as fresh as [`Self::account`].
    pub fn held(&self, account: AccountId) -> i128 {
        self.held_funds.get(account)
    }

    pub fn hold_count(&self) -> usize {
        self.state.payments.holds.open.size()
    }

    /// When the first of this partition's holds expires. From that time on its leader should log
    /// [`Command::Expire`](crate::Command::Expire).
    pub fn next_expiry(&self) -> Option<Timestamp> {
        self.state.payments.holds.earliest().map(|(expires, _)| expires)
    }

    /// The key must be free.
    pub(crate) fn open_hold(&mut self, key: HoldKey, payment: Payment, payer: MemberId) {
        let Holds { open, members, .. } = &mut self.state.payments.holds;
        open.insert_mut(key, Hold { payment, payer, check: Hold::check_of(key, &payment, payer) });
        members.entry(payer).or_default().add(&payment);
        self.held_funds.change(payment.debit, payment.legs.total().wide());
    }

    /// Releases a hold that is known to be open, and returns what it held.
    pub(crate) fn release_hold(&mut self, key: HoldKey) -> Result<Payment, Divergence> {
        let Holds { open, members, .. } = &mut self.state.payments.holds;
        let hold = open.get(&key).filter(|hold| hold.is_intact(key));
        let &Hold { payment, payer, .. } = hold.ok_or(Divergence::CheckValue)?;
        let (sums, total) = (members.get_mut(&payer), payment.legs.total().wide());
        let sums = sums.ok_or(Divergence::CheckValue)?;
        *sums = MemberHolds { count: sums.count - 1, held: sums.held - total };
        if sums.count == 0 {
            members.remove(&payer);
        }
        open.remove_mut(&key);
        self.held_funds.change(payment.debit, -total);
        Ok(payment)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Partition, PartitionId, PaymentStep, Placement, Transfer};

    const KEY: HoldKey = (Timestamp(9), TransferId(1));

    fn payment(amount: u64) -> Payment {
        let (debit, credit) = (1.try_into().unwrap(), 2.try_into().unwrap());
        let transfer = Transfer::new(KEY.1, debit, credit, amount.try_into().unwrap());
        PaymentStep::from(transfer.unwrap()).payment
    }

    fn holding() -> Partition {
        let placement = Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
        let mut partition = Partition::new(PartitionId(0), placement);
        partition.books.open_hold(KEY, payment(5), 1.try_into().unwrap());
        assert!(partition.held(payment(5).debit) == 5 && !partition.is_corrupt());
        partition.freeze().check_accounts().unwrap();
        partition
    }

    #[test]
    fn a_hold_has_the_check_value_that_earlier_releases_stored() {
        let (held, payer) = (payment(500), 300.try_into().unwrap());
        assert_eq!(Hold::check_of(KEY, &held, payer), Checksum::of(&(KEY, held, payer)));
    }

    #[test]
    fn a_sum_that_is_changed_or_lost_is_found_when_it_is_read() {
        for copy in 0..2 {
            let (mut changed, mut lost) = (holding(), holding());
            changed.books.held_funds.copies[copy][0] ^= 4;
            lost.books.held_funds.copies[copy].clear();
            for partition in [changed, lost] {
                partition.held(payment(5).debit);
                assert!(partition.is_corrupt());
            }
        }
    }

    #[test]
    fn a_corrupt_hold_is_neither_posted_nor_released_nor_stored() {
        let mut partition = holding();
        partition.books.state.payments.holds.open.get_mut(&KEY).unwrap().payment = payment(7);
        assert_eq!(partition.state.payments.holds.get(KEY), Err(Divergence::CheckValue));
        assert_eq!(partition.books.release_hold(KEY), Err(Divergence::CheckValue));
        assert!(partition.freeze().write_to(&mut Vec::new()).is_err());
    }
}
