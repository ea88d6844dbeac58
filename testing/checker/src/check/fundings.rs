//! A funding and a transfer cannot share an ID, so each explains the other's conflict.

use std::collections::BTreeMap;

use model::{AdminOpId, Transfer};
use service::Caller;

use super::ids::{Submission, Told};
use crate::{AdminAttempt, AdminRequest, Time};

/// For each ID that was sent with a funding, when that first happened, and when it was first sent with
/// a transfer.
pub(super) struct FundingIds(BTreeMap<AdminOpId, (Time, Time)>);

impl FundingIds {
    pub fn new<'a>(
        attempts: &[AdminAttempt],
        transfers: impl Iterator<Item = &'a Submission>,
    ) -> Self {
        let mut ids = BTreeMap::new();
        for attempt in attempts.iter().filter(|it| it.caller == Caller::Operator) {
            if let AdminRequest::Operation(id, action) = attempt.request
                && action.is_funding()
            {
                let (first, _) = ids.entry(id).or_insert((Time::NEVER, Time::NEVER));
                *first = attempt.sent.min(*first);
            }
        }
        for submission in transfers {
            if let Some((_, first)) = ids.get_mut(&submission.transfer.id) {
                *first = submission.sent.min(*first);
            }
        }
        Self(ids)
    }

    pub fn transfer_may_hold(&self, id: AdminOpId, at: Time) -> bool {
        self.0.get(&id).is_some_and(|&(_, sent)| sent <= at)
    }

    /// Removes every attempt at a transfer whose conflict a funding explains, since it had no effect.
    /// The submissions are sorted by ID.
    pub fn drop_refused(&self, submissions: &mut Vec<Submission>) {
        let mut refused: Vec<Transfer> = Vec::new();
        for same_id in submissions.chunk_by(|one, next| one.transfer.id == next.transfer.id) {
            if let Some(&(sent, _)) = self.0.get(&same_id[0].transfer.id)
                && same_id.iter().all(|it| it.outcome().is_none())
            {
                let conflicts = same_id.iter().filter(|it| it.told == Told::Conflict);
                refused.extend(conflicts.filter(|it| sent <= it.answered).map(|it| it.transfer));
            }
        }
        refused.sort_unstable();
        submissions.retain(|it| refused.binary_search(&it.transfer).is_err());
    }
}
