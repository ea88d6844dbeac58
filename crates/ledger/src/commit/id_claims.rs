//! An ID's home: the one place that decides whether the ID is still free (P2).
//!
//! Invariant: an ID is granted at most once, ever. It is refused while its claim is open, while its
//! decision is among the recent ones held here, and after that by what the archive said of it. The last
//! two overlap, or else the claim is ignored and comes again with a newer word from the archive.

use serde::{Deserialize, Serialize};

use crate::commit::coordinator::ClaimVote;
use crate::commit::dedup_window::DedupWindow;
use crate::{ArchivePosition, Decision, Map, Outcome, Prior, Request, Ruling, Transfer, TransferId};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct IdClaims {
    claims: Map<TransferId, Request>,
    dedup_window: DedupWindow,
}

/// What a home knows of an ID without asking its archive.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum IdState {
    /// This transfer holds the ID, and is sure to be decided.
    Claimed(Transfer),
    Ruled(Ruling),
    NotRecent,
}

impl IdClaims {
    /// Remembers at least the last `recall` decisions.
    pub fn new(window_len: usize) -> Self {
        Self { claims: Map::default(), dedup_window: DedupWindow::new(window_len) }
    }

    /// The same claims, with every decision left to the archive, which reaches `end`.
    pub fn without_decisions(&self, end: ArchivePosition) -> Self {
        Self { claims: self.claims.clone(), dedup_window: self.dedup_window.emptied_at(end) }
    }

    pub fn forget_claims(&mut self) {
        self.claims.clear();
    }

    pub fn open_claims(&self) -> usize {
        self.claims.len()
    }

    pub fn dedup_window_start(&self) -> ArchivePosition {
        self.dedup_window.since()
    }

    pub fn state(&self, id: TransferId) -> IdState {
        if let Some(claim) = self.claims.get(&id) {
            return IdState::Claimed(claim.transfer);
        }
        self.dedup_window.get(id).map_or(IdState::NotRecent, IdState::Ruled)
    }

    /// There is no vote for a repeat of the open claim, nor when the archive's word is too old.
    pub fn claim(&mut self, request: Request, prior: Prior) -> Option<ClaimVote> {
        let id = request.transfer.id;
        match (self.state(id), prior) {
            (IdState::Claimed(holder), _) if holder == request.transfer => None,
            (IdState::NotRecent, Prior::AbsentBelow(searched)) if searched < self.dedup_window.since() => {
                None
            }
            (IdState::NotRecent, Prior::AbsentBelow(_)) => {
                self.claims.insert(id, request);
                Some(ClaimVote::Granted)
            }
            _ => Some(ClaimVote::Denied),
        }
    }

    /// Ends a claim. The caller writes the decision to the archive at `position`.
    pub fn decide(&mut self, id: TransferId, outcome: Outcome, position: ArchivePosition) -> Ruling {
        let Request { transfer, origin } =
            self.claims.swap_remove(&id).expect("only a granted claim is ended");
        let ruling = Ruling { decision: Decision { transfer, outcome }, origin: Some(origin) };
        self.dedup_window.push(ruling, position);
        ruling
    }
}
