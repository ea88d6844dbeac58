//! A member's live position.
//!
//! Reading the partitions one by one could count a transfer between two of the member's accounts twice, or
//! not at all. So the question is logged, in any partition. All partitions vote their sums from the state
//! in which that epoch began, when no transfer is half done. It takes one trip, as a barrier would.

use model::{LivePosition, MemberId};

use crate::messages::{Requests, Votes};
use crate::{Books, CallRef, Divergence, Event};

pub(crate) fn route(member: MemberId, messages: &mut [Requests]) {
    messages.iter_mut().for_each(|it| it.steps.get_or_insert_default().positions.push(member));
}

impl Books {
    pub(crate) fn vote_positions(&self, members: &[MemberId]) -> Vec<LivePosition> {
        let share = |&member: &MemberId| {
            let sums = self.state.positions.members.get(&member).copied().unwrap_or_default();
            LivePosition {
                balance: sums.balance,
                opening_balance: sums.opening_balance,
                held: self.state.payments.holds.held_by(member),
                overdraft_limit: self.directory.limits(member),
            }
        };
        members.iter().map(share).collect()
    }

    /// Answers the question that has this place among those of the entry.
    pub(crate) fn sum_position(
        &self,
        origin: CallRef,
        place: usize,
        votes: &[&Votes],
    ) -> Result<Event, Divergence> {
        let add = |sum: LivePosition, votes: &&Votes| {
            Some(sum.plus(*votes.steps.as_ref()?.positions.get(place)?))
        };
        let sum = votes.iter().try_fold(LivePosition::default(), add).ok_or(Divergence::Message)?;
        Ok(Event::Position(origin, sum.into(), self.time()))
    }
}
