//! The members' net debit caps.
//!
//! A partition's *slice* of a member's headroom is an equal share of the cap, plus its *loan* from the other
//! partitions, less the net debit of the member's accounts there. `passes::caps` says how slices are used.
//!
//! Invariant: every partition has the same caps, because they change only between two epochs.
//!
//! Invariant: the loans of a member add up to zero over all partitions. Its slices therefore add up to its headroom,
//! whatever the cap is changed to.

use model::{Cap, Legs, MemberId, PartitionId};
use serde::{Deserialize, Serialize};

use crate::{Books, Map};

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Caps {
    /// Each with this partition's loan, which is negative if it has lent.
    by_member: Map<MemberId, (Cap, i128)>,
    /// The only members whose slices here may be below zero, if that is known. It saves visiting them all in each
    /// epoch. A payment never takes a slice below zero unless its member is pooled.
    #[serde(skip)]
    watched: Option<Vec<MemberId>>,
}

impl Caps {
    pub fn is_empty(&self) -> bool {
        self.by_member.is_empty()
    }

    pub fn len(&self) -> usize {
        self.by_member.len()
    }

    pub fn of(&self, member: MemberId) -> Option<Cap> {
        self.by_member.get(&member).map(|&(cap, _)| cap)
    }

    pub fn members(&self) -> impl Iterator<Item = MemberId> {
        self.by_member.keys().copied()
    }

    pub fn set(&mut self, member: MemberId, cap: Cap) {
        self.by_member.entry(member).or_insert((cap, 0)).0 = cap;
    }

    pub fn clear(&mut self, member: MemberId) {
        self.by_member.swap_remove(&member);
    }

    pub fn watch_only(&mut self, pooled: &[MemberId]) {
        self.watched = Some(pooled.to_vec());
    }

    /// It must follow each of an operator's changes.
    pub fn watch_all(&mut self) {
        self.watched = None;
    }

    pub fn watched(&self) -> Vec<MemberId> {
        self.watched.clone().unwrap_or_else(|| self.by_member.keys().copied().collect())
    }

    pub fn borrow(&mut self, member: MemberId, amount: i128) {
        if let Some((_, loan)) = self.by_member.get_mut(&member) {
            *loan = loan.wrapping_add(amount);
        }
    }

    pub fn loans(&self) -> impl Iterator<Item = (MemberId, i128)> {
        self.by_member.iter().map(|(&member, &(_, loan))| (member, loan))
    }
}

/// Whether the partitions' loans of each member add up to zero.
pub(crate) fn loans_cancel_out<'a>(all: impl Iterator<Item = &'a Caps>) -> bool {
    let mut sums = Legs::default();
    sums.add_loans(all.flat_map(Caps::loans));
    sums.loans.is_empty()
}

/// One partition's share of a sum. The shares add up to it, and none has the other sign.
pub(crate) fn share(sum: i128, partition: PartitionId, partitions: usize) -> i128 {
    // Rounding up for the first few partitions. A division of 128 bits is slow, and seldom needed.
    let sum = sum.wrapping_add((partitions - 1 - partition.index()) as i128);
    match u64::try_from(sum) {
        Ok(sum) => (sum / partitions as u64).into(),
        Err(_) => sum.div_euclid(partitions as i128),
    }
}

impl Books {
    /// This partition's slice of the member's headroom, if it has a cap.
    pub(crate) fn slice(&self, member: MemberId) -> Option<i128> {
        let (cap, loan) = self.state.caps.by_member.get(&member)?;
        let sums = self.state.positions.members.get(&member).copied().unwrap_or_default();
        let held = self.state.payments.holds.held_by(member);
        let partitions = self.placement().partitions.get().into();
        let net_debit = sums.opening_balance + held - sums.balance;
        Some(share(cap.limit.wide(), self.id(), partitions) + loan - net_debit)
    }
}
