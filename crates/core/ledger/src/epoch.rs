//! The numbering of the messages within epochs.

use model::Epoch;
use serde::{Deserialize, Serialize};

/// The three messages that a partition sends to each partition in an epoch, in their order.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Phase {
    Requests,
    Votes,
    Verdicts,
}

impl Phase {
    pub const ALL: [Self; 3] = [Self::Requests, Self::Votes, Self::Verdicts];
}

/// The sequence number of a message from one partition to another. It is the same on every replica,
/// so a receiver can take each message from whichever replica has it first.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Step(pub u64);

impl Step {
    pub(crate) fn of(epoch: Epoch, phase: Phase) -> Self {
        Self(3 * epoch.0 + phase as u64)
    }

    pub fn epoch(self) -> Epoch {
        Epoch(self.0 / 3)
    }

    pub(crate) fn phase(self) -> Phase {
        Phase::ALL[(self.0 % 3) as usize]
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}
