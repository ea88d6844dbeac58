//! Deduplication of transfer IDs, which is what makes a transfer idempotent (promise P2).
//!
//! Each ID hashes to one partition, and only that partition decides whether the ID is still free.
//! Claiming the ID is its prepare step in two-phase commit.
//!
//! Invariant: an ID is granted at most once, ever. If it were granted twice, a client's retry could
//! move the money a second time. Three things refuse a used ID in turn: its open claim, then its
//! decision in the dedup window, and after that the lookup in the archive that comes with every
//! claim.

use serde::{Deserialize, Serialize};

use crate::commit::coordinator::ClaimVote;
use crate::commit::dedup_window::DedupWindow;
use crate::{
    ArchiveLookup, ArchiveOffset, Decision, DecisionNotice, Map, Outcome, Request, Transfer,
    TransferId,
};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct IdClaims {
    claims: Map<TransferId, Request>,
    dedup_window: DedupWindow,
}

/// What the ID's partition knows of an ID without looking in its archive.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum IdState {
    /// This transfer holds the ID, and is sure to be decided.
    Claimed(Transfer),
    Decided(DecisionNotice),
    /// The ID is either free, or was decided before the dedup window begins.
    NotRecent,
}

impl IdClaims {
    /// Remembers at least the last `recall` decisions.
    pub fn new(window_len: usize) -> Self {
        Self { claims: Map::default(), dedup_window: DedupWindow::new(window_len) }
    }

    /// A copy with the same claims and an empty dedup window that begins at `end`, the end of the
    /// archive.
    pub fn without_decisions(&self, end: ArchiveOffset) -> Self {
        Self { claims: self.claims.clone(), dedup_window: self.dedup_window.emptied_at(end) }
    }

    pub fn forget_claims(&mut self) {
        self.claims.clear();
    }

    pub fn open_claims(&self) -> usize {
        self.claims.len()
    }

    pub fn dedup_window_start(&self) -> ArchiveOffset {
        self.dedup_window.since()
    }

    pub fn state(&self, id: TransferId) -> IdState {
        if let Some(claim) = self.claims.get(&id) {
            return IdState::Claimed(claim.transfer);
        }
        self.dedup_window.get(id).map_or(IdState::NotRecent, IdState::Decided)
    }

    /// Claims the ID for this request if it is free, and returns the vote to send, if any.
    pub fn claim(&mut self, request: Request, prior: ArchiveLookup) -> Option<ClaimVote> {
        let id = request.transfer.id;
        match (self.state(id), prior) {
            // This is a repeat of the open claim, which has voted already. The coordinator relies
            // on getting only one vote for an open claim.
            (IdState::Claimed(holder), _) if holder == request.transfer => None,
            // The lookup is stale. The ID could have been decided in the gap between what was
            // searched and the start of the dedup window, so a grant might be its second. The claim
            // is ignored, and is resent with a newer lookup.
            (IdState::NotRecent, ArchiveLookup::AbsentBelow(searched))
                if searched < self.dedup_window.since() =>
            {
                None
            }
            (IdState::NotRecent, ArchiveLookup::AbsentBelow(_)) => {
                self.claims.insert(id, request);
                Some(ClaimVote::Granted)
            }
            _ => Some(ClaimVote::Denied),
        }
    }

    /// Ends a claim, and puts its decision in the dedup window. The caller must write the decision
    /// to the archive at `position`.
    pub fn decide(
        &mut self,
        id: TransferId,
        outcome: Outcome,
        position: ArchiveOffset,
    ) -> DecisionNotice {
        let Request { transfer, origin } =
            self.claims.swap_remove(&id).expect("only a granted claim is ended");
        let ruling =
            DecisionNotice { decision: Decision { transfer, outcome }, origin: Some(origin) };
        self.dedup_window.push(ruling, position);
        ruling
    }
}
