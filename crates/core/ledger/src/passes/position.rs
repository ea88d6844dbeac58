//! A member's live position.
//!
//! Reading the partitions one by one could count a transfer between two of the member's accounts twice, or
//! not at all. So the question is logged, in any partition. All partitions vote their sums from the state
//! in which that epoch began, when no transfer is half done. It takes one trip, as a barrier would.
//!
//! No partition knows every member, so the list of all positions travels as a cut-off does, and takes two epochs.

use std::collections::BTreeMap;

use model::{LivePosition, MemberId, MemberList, MemberStatus, MemberSums};

use crate::messages::admin::{Report, Shares};
use crate::messages::{Requests, Votes};
use crate::{Books, CallRef, Divergence, Event};

pub(crate) fn route(member: MemberId, messages: &mut [Requests]) {
    messages.iter_mut().for_each(|it| it.steps.get_or_insert_default().positions.push(member));
}

impl Books {
    fn share_of(&self, member: MemberId) -> MemberSums {
        let sums = self.state.positions.members.get(&member).copied().unwrap_or_default();
        MemberSums {
            balance: sums.balance,
            opening_balance: sums.opening_balance,
            held: self.state.payments.holds.held_by(member),
            overdraft_limit: self.directory.limits(member),
        }
    }

    /// Every partition has the same restrictions, and they change only as an epoch ends.
    fn position_of(&self, member: MemberId, sums: MemberSums) -> LivePosition {
        let status = if self.state.suspended.contains(&member) {
            MemberStatus::Suspended
        } else if self.state.stopped.contains(&member) {
            MemberStatus::DebitsStopped
        } else {
            MemberStatus::Active
        };
        LivePosition { sums, status, cap: self.state.caps.of(member) }
    }

    pub(crate) fn vote_positions(&self, members: &[MemberId]) -> Vec<MemberSums> {
        members.iter().map(|&member| self.share_of(member)).collect()
    }

    /// Answers the question that has this place among those of the entry.
    pub(crate) fn sum_position(
        &self,
        (origin, member): (CallRef, MemberId),
        place: usize,
        votes: &[&Votes],
    ) -> Result<Event, Divergence> {
        let add = |sum: MemberSums, votes: &&Votes| {
            Some(sum.plus(*votes.steps.as_ref()?.positions.get(place)?))
        };
        let sums = votes.iter().try_fold(MemberSums::default(), add).ok_or(Divergence::Message)?;
        Ok(Event::Position(origin, self.position_of(member, sums).into(), self.time()))
    }

    /// This partition's part of the list, as an epoch ends. All the epoch's calls share it.
    pub(crate) fn report_shares(&self, origins: Vec<CallRef>) -> Report {
        let members = self.state.positions.members.keys().map(|&it| (it, self.share_of(it)));
        Report::Shares(Shares { origins, time: self.time(), members: members.collect() }.into())
    }

    /// The admin partition answers in the next epoch, before that changes any restriction.
    pub(crate) fn list_members(&self, votes: &[&Votes], events: &mut Vec<Event>) {
        let mut shares = (votes.iter().flat_map(|it| &it.reports))
            .filter_map(|it| if let Report::Shares(shares) = it { Some(&**shares) } else { None })
            .peekable();
        let Some(&&Shares { ref origins, time, .. }) = shares.peek() else { return };
        let restricted = self.state.suspended.iter().chain(&self.state.stopped).copied();
        let restricted = restricted.chain(self.state.caps.members());
        let mut sums = BTreeMap::from_iter(restricted.map(|it| (it, MemberSums::default())));
        for &(member, share) in shares.flat_map(|it| &it.members) {
            let sum = sums.entry(member).or_default();
            *sum = sum.plus(share);
        }
        let members = sums.into_iter().map(|(member, it)| (member, self.position_of(member, it)));
        let list = MemberList { members: members.collect(), time };
        events.extend(origins.iter().map(|&origin| Event::Members(origin, list.clone().into())));
    }
}
