//! The settings that a node is given when it starts.

use ledger::{MemberId, PartitionId, Placement};
use replication::{NodeId, Topology};

use crate::{Tuning, group};

#[derive(Clone, Debug)]
pub struct Config {
    pub me: NodeId,
    /// The ledger ID, which changes with each disaster recovery or restore.
    pub ledger_id: u128,
    /// The ledger before this one, if members are told that this one has all its transfers.
    pub continues: Option<u128>,
    /// Maps accounts and transfer IDs to partitions. The witness does not use its hash key.
    pub placement: Placement,
    /// Whether a new ledger has the two-person rule, if this node logs its first entry.
    pub begins_with_two_person: bool,
    /// The members whose followers the ledger waits for after a full stop: see `resumption`.
    pub awaited_followers: Vec<MemberId>,
    pub tuning: Tuning,
}

impl Config {
    /// Returns the partitions of which this node has a replica.
    pub fn partitions_held(&self, topology: &Topology) -> impl Iterator<Item = PartitionId> {
        self.placement
            .all()
            .filter(|&partition| topology.replicas(group(partition)).contains(&self.me))
    }
}
