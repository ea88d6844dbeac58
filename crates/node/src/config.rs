//! What a node is told when it starts, and what follows from that alone.

use ledger::{PartitionId, Placement};
use replication::{NodeId, Topology};

use crate::{Tuning, group};

#[derive(Clone, Debug)]
pub struct Config {
    pub me: NodeId,
    pub topology: Topology,
    /// The witness makes no use of the key.
    pub placement: Placement,
    pub tuning: Tuning,
}

impl Config {
    /// The partitions of which this node has a replica.
    pub fn partitions_held(&self) -> impl Iterator<Item = PartitionId> {
        self.placement.all().filter(|&partition| self.topology.replicas(group(partition)).contains(&self.me))
    }

    /// A partition's replicas: this node, then those of its site, then the rest.
    pub fn replicas_by_distance(&self, partition: PartitionId) -> Vec<NodeId> {
        let mut replicas = self.topology.replicas(group(partition));
        let here = self.topology.location(self.me);
        replicas.sort_by_key(|&node| self.topology.location(node) != here);
        // Spreads a site's gateways over its replicas, which matters where a hot account lives.
        let in_a_site = replicas.len() / 2;
        replicas[..in_a_site].rotate_left(usize::from(self.me.0) % in_a_site);
        replicas.sort_by_key(|&node| node != self.me);
        replicas
    }
}
