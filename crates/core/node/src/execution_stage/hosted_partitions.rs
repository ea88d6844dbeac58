//! Starts and drops replicas as the topology moves partitions to and from this node.
//!
//! Invariant: a replica is dropped only once no lookup, scan, checkpoint or state transfer
//! is in flight for it. Otherwise the result would arrive for a replica that no longer exists.

use ledger::{Partition, PartitionId};
use replication::LogId;

use super::ExecutionStage;
use crate::disk::Job;
use crate::replica::Replica;
use crate::{Config, Effect, group};

impl ExecutionStage {
    pub(super) fn follow_topology(&mut self) {
        let is_done = |partition: &mut PartitionId| {
            let is_idle = self.replicas.get_mut(partition).is_none_or(|replica| {
                replica.drop_waiting_scans(&mut self.outbox);
                replica.is_idle()
            });
            is_idle && !self.state_transfers.is_copying(*partition)
        };
        for partition in self.leaving.extract_if(.., is_done).collect::<Vec<_>>() {
            let executor = self.replicas.remove(&partition).map(Replica::into_executor);
            self.outbox.effects.extend(executor.map(Effect::Discard));
            self.replicator.restart_at(group(partition), LogId::ORIGIN);
            self.outbox.disk(Job::Release(partition));
        }
    }

    /// Starts an empty replica, now that the disk has storage for it.
    pub(super) fn start_replica(&mut self, partition: PartitionId) {
        let Config { placement, tuning, me, .. } = &self.config;
        let ledger = Partition::with_dedup_window(partition, *placement, tuning.dedup_window);
        self.replicas.insert(partition, Replica::new(ledger, tuning.bounds, *me));
    }
}
