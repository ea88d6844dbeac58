//! The data directory of one of a restored cluster's nodes, while it is being filled from a backup.

use anyhow::Result;
use config::Cluster;
use ledger::{ArchiveBatch, Partition, PartitionId, Uploaded};
use replication::{Applied, GroupId, Topology};

use crate::setup::{self, ClusterIdentity};

/// What the identity of a node's data directory must say.
pub fn identity_of(cluster: &Cluster, node: &config::Node) -> Result<store::Identity> {
    Ok(ClusterIdentity::new(cluster, node)?.identity(node))
}

/// Where the partition's log begins in a cluster that is made from a cut.
pub fn restored_log(cluster: &Cluster, partition: PartitionId) -> Result<Applied> {
    Ok(Applied::restored(&setup::initial_topology(cluster)?, GroupId(partition.0)))
}

pub struct RestoreTarget {
    topology: Topology,
    name: String,
    folder: store::RestoreTarget,
}

impl RestoreTarget {
    pub fn new(cluster: &Cluster, node: &config::Node) -> Result<Self> {
        let folder = store::RestoreTarget::new(&node.data, &identity_of(cluster, node)?)?;
        Ok(Self { topology: setup::initial_topology(cluster)?, name: node.name.clone(), folder })
    }

    pub fn holds(&self, partition: PartitionId) -> bool {
        setup::holds(&self.topology, &self.name, partition)
    }

    /// `batches` are the whole of the ledger's archive.
    pub fn plant(
        &self,
        ledger: &Partition,
        uploads: &[Uploaded],
        batches: impl Iterator<Item = Result<ArchiveBatch>>,
    ) -> Result<()> {
        let applied = Applied::restored(&self.topology, GroupId(ledger.id().0));
        self.folder.plant(applied, ledger.image(), uploads, batches)
    }
}
