//! Whether a peer's log is the same log as this one, which terms and indexes alone do not prove.
//!
//! `lost_commits` finds the peers of another history, and `forks` those on another branch of one
//! term. The hashes and fingerprints that they compare are kept by `log`.

mod forks;
mod lost_commits;

use crate::topology::voters::NodeSet;

/// The results of the last comparisons, which this replica reports in its status.
#[derive(Default)]
pub struct LogIdentity {
    /// The peers whose statuses contradict this log.
    diverged: NodeSet,
    /// See `ReplicaStatus::vouches_for`.
    vouches_for: NodeSet,
    /// See `ReplicaStatus::forked`.
    forked: NodeSet,
}

impl LogIdentity {
    pub fn diverged(&self) -> NodeSet {
        self.diverged
    }

    pub fn vouches_for(&self) -> NodeSet {
        self.vouches_for
    }

    pub fn forked(&self) -> NodeSet {
        self.forked
    }
}
