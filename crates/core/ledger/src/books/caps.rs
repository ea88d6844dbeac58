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
}

impl Caps {
    pub fn is_empty(&self) -> bool {
        self.by_member.is_empty()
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
    let partitions = partitions as i128;
    sum.div_euclid(partitions) + i128::from(i128::from(partition.0) < sum.rem_euclid(partitions))
}

impl Books {
    /// This partition's slice of each capped member's headroom.
    pub(crate) fn slices(&self) -> impl Iterator<Item = (MemberId, i128)> {
        self.state.caps.by_member.iter().map(|(&member, it)| (member, self.slice_under(member, it)))
    }

    /// The member must have a cap.
    pub(crate) fn slice(&self, member: MemberId) -> i128 {
        self.state.caps.by_member.get(&member).map_or(0, |it| self.slice_under(member, it))
    }

    fn slice_under(&self, member: MemberId, (cap, loan): &(Cap, i128)) -> i128 {
        let sums = self.state.positions.members.get(&member).copied().unwrap_or_default();
        let held = self.state.payments.holds.held_by(member);
        let partitions = self.placement().partitions.get().into();
        share(cap.limit.wide(), self.id(), partitions) + loan
            - (sums.opening_balance + held - sums.balance)
    }
}
