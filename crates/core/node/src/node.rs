//! [`Node`], which is its two stages, and the inputs that they take.
//!
//! The witness is a node too. It has no replicas of the ledger, and does not use its gateway.

use ledger::{CutTag, Executor, PartitionId, Upgrade, VerifyId};
use replication::{Maintenance, NodeId, Replicator, Signer, SitesKey, Start, Topology};
use service::{Call, Caller, DiskSpace, Status};

use crate::disk::{Done, Stored};
use crate::{CallId, CheckValue, Config, ExecutionStage, Message, ReplicationStage, Time, group};

#[derive(Debug)]
pub enum Input {
    /// A call, with the check value that its transfers had when the API submitted it.
    Call(CallId, Caller, Call, CheckValue),
    /// Answers these calls with `retry`, so that they are not sent to a leader again.
    Abandon(Vec<CallId>),
    Message(NodeId, Message),
    /// This peer's address has refused a connection. See [`Replicator::connection_refused`].
    ConnectionRefused(NodeId),
    /// Earlier messages to this peer may have been lost: its connection is new, or was full.
    Reconnected(NodeId),
    /// The topology that a data node showed as it connected. See [`Replicator::learn_topology`].
    Topology(std::sync::Arc<Topology>),
    Disk(Done),
    /// The space on this node's disk. Send it a few times a second.
    DiskSpace(DiskSpace),
    /// Asks for a backup cut. The request may be lost, so check whether the admin partition has
    /// recorded a cut with this tag.
    Cut(CutTag),
    /// All the drains and the eviction that are in force. The node does not store them, so send
    /// them after each start and after each change.
    Maintenance(Maintenance),
    /// Begins a graceful shutdown. See [`ReplicationStage::has_stopped`].
    Stop,
    /// Asks every replica in the cluster to produce an [`crate::Effect::VerifyImage`]. The request may be
    /// lost, and is idempotent.
    Verify(VerifyId),
    /// Asks for a switch to later rules, which every machine must know. The request may be lost, and
    /// is idempotent.
    Upgrade(Box<Upgrade>),
}

impl Input {
    /// Whether it is for replication, and decides whether the calls that follow it are taken. It goes
    /// by way of execution, to keep its place among them.
    pub(crate) fn affects_later_calls(&self) -> bool {
        matches!(self, Self::Stop | Self::Maintenance(_))
    }

    /// Whether to give it to the [`ExecutionStage`]. Either stage takes any input, but may only pass
    /// it on.
    pub fn is_for_execution(&self) -> bool {
        use Done::{ArchiveRead, Archived, LookedUp, Offloaded};
        use Input::{Abandon, Call, Cut, Disk, Upgrade, Verify};
        matches!(self, Call(..) | Abandon(_) | Cut(_) | Verify(_) | Upgrade(_))
            || self.affects_later_calls()
            || matches!(self, Disk(Archived(..) | LookedUp(_) | ArchiveRead(_) | Offloaded(_)))
    }
}

/// The stages may run on one thread or on two, at any pace.
pub struct Node {
    pub replication: ReplicationStage,
    pub execution: ExecutionStage,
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
        let execution = ExecutionStage::new(config, incarnation, stored.checkpoints, view, now);
        Self { replication, execution }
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
