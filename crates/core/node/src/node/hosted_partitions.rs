//! Starts and drops replicas as the topology moves partitions to and from this node.
//!
//! Invariant: a replica is dropped only once no lookup, scan, checkpoint or state transfer
//! is in flight for it. Otherwise the result would arrive for a replica that no longer exists.

use ledger::{Partition, PartitionId};
use replication::{Address, Change, Site};
use service::{MachineChange, Reply, RetryReason};

use super::Node;
use crate::disk::Job;
use crate::replica::Replica;
use crate::{Effect, group};

impl Node {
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
            self.outbox.disk(Job::Release(partition));
        }
    }

    /// Starts an empty replica, now that the disk has storage for it, if the topology still assigns
    /// it to this node.
    pub(super) fn start_replica(&mut self, partition: PartitionId) {
        if self.replicator.held(group(partition)) {
            let ledger = Partition::with_dedup_window(
                partition,
                self.config.placement,
                self.config.tuning.dedup_window,
            );
            let replica = Replica::new(ledger, self.config.tuning.bounds, self.config.me);
            self.replicas.insert(partition, replica);
        }
    }

    /// Handles a request to add, replace or remove a machine.
    ///
    /// Only the leader of partition 0 can propose the change, and the request is not forwarded. The
    /// reply is `retry` until this node sees that the change is made, so the caller tries one node
    /// after another.
    pub(super) fn change_machines(&mut self, change: MachineChange) -> Reply {
        let change = match change {
            MachineChange::Replace { name, since, api, peer } => {
                Change::Replace { name, since, address: Address { api, peer } }
            }
            MachineChange::Add { name, site, api, peer } => {
                let Some(site) = Site::BOTH.into_iter().find(|it| it.to_string() == site) else {
                    return Reply::MachinesRefused("the new machine's site must be a or b".into());
                };
                Change::Add { name, site, address: Address { api, peer } }
            }
            MachineChange::Remove { name, since } => Change::Remove { name, since },
        };
        if change.is_made(self.replicator.topology()) {
            return Reply::MachinesChanged(self.status().into());
        }
        match self.replicator.change_machines(&change) {
            Ok(()) => Reply::Retry(RetryReason::OutcomeUnknown),
            Err(refusal) => Reply::MachinesRefused(refusal.to_string().into()),
        }
    }
}
