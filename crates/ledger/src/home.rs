//! An ID's home: the one place that decides whether the ID is still free (P2).
//!
//! Invariant: an ID is granted at most once, ever. It is refused while its claim is open, while its
//! decision is among the recent ones held here, and after that by what the archive said of it. The last
//! two overlap, or else the claim is ignored and comes again with a newer word from the archive.

use std::mem;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::join::HomeVote;
use crate::{ArchivePosition, Decision, Map, Outcome, Prior, Request, Ruling, Transfer, TransferId};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Home {
    claims: Map<TransferId, Request>,
    newer: Generation,
    /// Shared, so that a checkpoint need not copy it.
    older: Arc<Generation>,
    generation_len: usize,
}

/// Every decision from a position in the archive up to the next generation's.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
struct Generation {
    since: ArchivePosition,
    rulings: Map<TransferId, Ruling>,
}

/// What a home knows of an ID without asking its archive.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum IdState {
    /// This transfer holds the ID, and is sure to be decided.
    Claimed(Transfer),
    Ruled(Ruling),
    NotRecent,
}

impl Home {
    /// Remembers at least the last `recall` decisions.
    pub fn new(recall: usize) -> Self {
        Self {
            claims: Map::default(),
            newer: Generation::default(),
            older: Arc::default(),
            generation_len: recall,
        }
    }

    /// The same claims, with every decision left to the archive, which reaches `end`.
    pub fn without_rulings(&self, end: ArchivePosition) -> Self {
        let empty = Generation { since: end, rulings: Map::default() };
        Self { claims: self.claims.clone(), newer: empty.clone(), older: empty.into(), ..*self }
    }

    pub fn open_claims(&self) -> usize {
        self.claims.len()
    }

    pub fn recalls_since(&self) -> ArchivePosition {
        self.older.since
    }

    pub fn has_just_begun_a_generation(&self) -> bool {
        self.newer.rulings.len() < self.generation_len / 8
    }

    pub fn state(&self, id: TransferId) -> IdState {
        if let Some(claim) = self.claims.get(&id) {
            return IdState::Claimed(claim.transfer);
        }
        let ruling = self.newer.rulings.get(&id).or_else(|| self.older.rulings.get(&id));
        ruling.map_or(IdState::NotRecent, |&ruling| IdState::Ruled(ruling))
    }

    /// There is no vote for a repeat of the open claim, nor when the archive's word is too old.
    pub fn claim(&mut self, request: Request, prior: Prior) -> Option<HomeVote> {
        let id = request.transfer.id;
        match (self.state(id), prior) {
            (IdState::Claimed(holder), _) if holder == request.transfer => None,
            (IdState::NotRecent, Prior::AbsentBelow(searched)) if searched < self.older.since => None,
            (IdState::NotRecent, Prior::AbsentBelow(_)) => {
                self.claims.insert(id, request);
                Some(HomeVote::Granted)
            }
            _ => Some(HomeVote::Denied),
        }
    }

    /// Ends a claim. The caller writes the decision to the archive at `position`.
    pub fn decide(&mut self, id: TransferId, outcome: Outcome, position: ArchivePosition) -> Ruling {
        let Request { transfer, origin } =
            self.claims.swap_remove(&id).expect("only a granted claim is ended");
        if self.newer.rulings.len() >= self.generation_len {
            // The oldest generation's room is used again: fresh memory is slow to come by.
            let oldest = mem::replace(&mut self.older, Arc::new(mem::take(&mut self.newer)));
            self.newer = Generation { since: position, ..Arc::into_inner(oldest).unwrap_or_default() };
            self.newer.rulings.clear();
        }
        let ruling = Ruling { decision: Decision { transfer, outcome }, origin: Some(origin) };
        self.newer.rulings.insert(id, ruling);
        ruling
    }
}
