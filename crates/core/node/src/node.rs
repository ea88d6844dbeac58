//! [`Node`], which is its three stages.
//!
//! The witness is a node too. It has no replicas of the ledger, and does not use its gateway.

use ledger::{Executor, PartitionId};
use replication::{Replicator, Signer, SitesKey, Start, Topology};
use service::Status;

use crate::disk::Stored;
use crate::{Config, ExecutionStage, GatewayStage, ReplicationStage, RunSideBySide, Time, group};

/// The stages may run on one thread or on several, at any pace.
pub struct Node {
    pub replication: ReplicationStage,
    pub execution: ExecutionStage,
    pub gateway: GatewayStage,
}

impl Node {
    /// Starts a node from what its disk holds.
    ///
    /// If a topology is stored, it is used instead of `topology`, unless `topology` is newer.
    pub fn start(
        config: Config,
        topology: Topology,
        start: Start,
        stored: Stored,
        run_side_by_side: RunSideBySide,
        now: Time,
    ) -> Self {
        let incarnation = start.incarnation;
        let applied = stored
            .checkpoints
            .iter()
            .map(|it| (group(it.ledger.id()), it.applied.clone()))
            .collect();
        let tuning = config.tuning.replication.clone();
        let mut replicator =
            Replicator::start(config.me, topology, tuning, start, stored.log, applied, now);
        for (partition, bytes) in stored.missing_history {
            replicator.set_missing_history(group(partition), bytes);
        }
        let key = SitesKey(config.placement.sites_key());
        replicator.sign_with(Signer { key, ledger: config.ledger_id });
        let (replication, view) = ReplicationStage::new(replicator, config.tuning.clone(), now);
        let mut execution = ExecutionStage::new(
            config.clone(),
            incarnation,
            stored.checkpoints,
            view,
            run_side_by_side,
            now,
        );
        let gateway = GatewayStage::new(config, incarnation, execution.link_gateway(), now);
        Self { replication, execution, gateway }
    }

    pub fn status(&self) -> Status {
        self.execution.status(self.replicator().overview(), self.replicator().topology())
    }

    pub fn replicator(&self) -> &Replicator {
        self.replication.replicator()
    }

    /// This node's replica of the partition, if it has one.
    pub fn executor(&self, partition: PartitionId) -> Option<&Executor> {
        self.execution.executor(partition)
    }
}
