//! Holds a state transfer back until the replica has replayed its own log.
//!
//! Invariant: the disk has every stable record of that log before it is told to fetch. Those records may be all
//! that shows the log to be of a lost history, and the peer's checkpoint would replace the log unnoticed.

use std::mem;

use ledger::PartitionId;
use replication::NodeId;

use super::ExecutionStage;
use crate::disk::{Job, Replayed};

/// A [`Job::Fetch`] that replication has asked for.
pub(super) struct WantedFetch {
    pub partition: PartitionId,
    pub from: NodeId,
    pub may_defer_history: bool,
}

impl ExecutionStage {
    pub(super) fn start_fetches(&mut self) {
        for wanted in mem::take(&mut self.wanted_fetches) {
            let WantedFetch { partition, from, may_defer_history } = wanted;
            let replayed = match self.replicas.get_mut(&partition) {
                Some(replica) if replica.is_replaying(&self.replicator) => {
                    self.wanted_fetches.push(wanted);
                    continue;
                }
                Some(replica) => replica.store_replayed(&mut self.outbox),
                None => Replayed::default(),
            };
            self.outbox.disk(Job::Fetch { partition, from, may_defer_history, replayed });
        }
    }
}

#[cfg(test)]
mod tests;
