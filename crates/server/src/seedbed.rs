//! The data folder of one of a restored cluster's nodes, while it is filled.

use anyhow::Result;
use cluster::Cluster;
use ledger::{ArchiveBatch, Partition, PartitionId};
use node::Config;
use replication::{Applied, GroupId};

use crate::setup;

pub struct Seedbed {
    config: Config,
    folder: store::Seedbed,
}

impl Seedbed {
    pub fn new(cluster: &Cluster, node: &cluster::Node) -> Result<Self> {
        let folder = store::Seedbed::new(&node.data, &setup::identity(cluster, node)?)?;
        Ok(Self { config: setup::config(cluster, node)?, folder })
    }

    pub fn holds(&self, partition: PartitionId) -> bool {
        self.config.partitions_held().any(|held| held == partition)
    }

    /// `batches` are the whole of the ledger's archive.
    pub fn plant(
        &self,
        ledger: &Partition,
        batches: impl Iterator<Item = Result<ArchiveBatch>>,
    ) -> Result<()> {
        let applied = Applied::restored(&self.config.topology, GroupId(ledger.id().0));
        self.folder.plant(applied, ledger.image(), batches)
    }
}
