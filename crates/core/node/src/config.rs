//! The settings that a node is given when it starts.

use ledger::{PartitionId, Placement, Rules};
use replication::{NodeId, Topology};

use crate::{Tuning, group};

#[derive(Clone, Debug)]
pub struct Config {
    pub me: NodeId,
    /// The ledger ID, which changes with each disaster recovery or restore.
    pub ledger_id: u128,
    /// Maps accounts and transfer IDs to partitions. The witness does not use its hash key.
    pub placement: Placement,
    /// The rules that this node gives a new ledger, if it logs that ledger's first entry.
    pub first_rules: Rules,
    /// Whether that entry turns the two-person rule on. It is `None` if the ledger may have begun before
    /// [`Rules::OVERSIGHT`].
    pub begins_with_two_person: Option<bool>,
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
