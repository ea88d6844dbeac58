//! What a node is told when it starts, and what follows from that alone.

use ledger::{PartitionId, Placement};
use replication::{NodeId, Topology};

use crate::{Tuning, group};

#[derive(Clone, Debug)]
pub struct Config {
    pub me: NodeId,
    /// It changes with each recovery or restore.
    pub ledger_id: u128,
    /// The witness makes no use of the key.
    pub placement: Placement,
    pub tuning: Tuning,
}

impl Config {
    /// The partitions of which this node has a replica.
    pub fn partitions_held(&self, topology: &Topology) -> impl Iterator<Item = PartitionId> {
        self.placement
            .all()
            .filter(|&partition| topology.replicas(group(partition)).contains(&self.me))
    }
}
