//! Follows the topology: takes on the partitions that come to this node, and lets go of those that
//! leave.
//!
//! Invariant: a replica is dropped only once the disk and the replayers have nothing more to tell
//! it.

use std::mem;

use ledger::{Partition, PartitionId};
use replication::{Address, Change, Site};
use service::{MachineChange, Reply, RetryReason};

use super::{Effect, Node};
use crate::disk::Job;
use crate::group;
use crate::replica::Replica;

impl Node {
    pub(super) fn follow_topology(&mut self) {
        let version = self.replicator.topology().version();
        if mem::replace(&mut self.topology_followed, version) != version {
            self.find_nearest();
        }
        let is_done = |partition: &mut PartitionId| {
            let is_idle = self.replicas.get(partition).is_none_or(Replica::is_idle);
            is_idle && !self.copies.is_copying(*partition) && self.checkpointing != Some(*partition)
        };
        for partition in self.leaving.extract_if(.., is_done).collect::<Vec<_>>() {
            let ledger = self.replicas.remove(&partition).and_then(Replica::into_ledger);
            self.mail.effects.extend(ledger.map(Effect::Discard));
            self.mail.disk(Job::Release(partition));
        }
    }

    pub(super) fn take_on(&mut self, partition: PartitionId) {
        if self.replicator.held(group(partition)) {
            let ledger = Partition::with_dedup_window(
                partition,
                self.config.placement,
                self.config.tuning.dedup_window,
            );
            self.replicas.insert(partition, Replica::new(ledger, self.config.tuning.bounds));
        }
    }

    /// The caller goes from node to node, until one has logged the change and one knows that it is
    /// made.
    pub(super) fn change_machines(&mut self, change: MachineChange) -> Reply {
        let change = match change {
            MachineChange::Replace { name, since, api, peer } => {
                Change::Replace { name, since, address: Address { api, peer } }
            }
            MachineChange::Add { name, site, api, peer } => {
                let Some(site) = Site::BOTH.into_iter().find(|it| it.to_string() == site) else {
                    return Reply::MachinesRefused("a machine is added to site a or site b".into());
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
