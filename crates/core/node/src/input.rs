//! What the program that runs a node gives to it.

use ledger::{CutTag, Upgrade, VerifyId};
use replication::{Maintenance, NodeId, Topology, Vouches};
use service::{Call, Caller, DiskSpace, StandbyReport};

use crate::disk::Done;
use crate::{CallId, CheckValue, Message};

#[derive(Debug)]
pub enum Input {
    /// A call, with the check value that its transfers had when the API submitted it.
    Call(CallId, Caller, Call, CheckValue),
    /// Answers these calls with `retry`, so that they are not sent to a leader again.
    Abandon(Vec<CallId>),
    Message(NodeId, Message),
    /// This peer's address has refused a connection. See [`replication::Replicator::connection_refused`].
    ConnectionRefused(NodeId),
    /// Earlier messages to this peer may have been lost: its connection is new, or was full.
    Reconnected(NodeId),
    /// The topology that a data node showed as it connected. See [`replication::Replicator::learn_topology`].
    Topology(std::sync::Arc<Topology>),
    Disk(Done),
    /// The space on this node's disk. Send it a few times a second.
    DiskSpace(DiskSpace),
    /// Asks for a backup cut. The request may be lost, so check whether the admin partition has
    /// recorded a cut with this tag.
    Cut(CutTag),
    /// Asks every replica in the cluster to produce an [`crate::Effect::StandbyCut`]. The request may be lost.
    StandbyCut(CutTag),
    /// All the drains and the eviction that are in force. The node does not store them, so send
    /// them after each start and after each change.
    Maintenance(Maintenance),
    /// All the starts that two operators have vouched for. Send them after each change.
    Vouches(Vouches),
    /// What a machine of this ledger's standby has.
    StandbyReport(Box<StandbyReport>),
    /// Begins a graceful shutdown. See [`crate::ReplicationStage::has_stopped`].
    Stop,
    /// Asks every replica in the cluster to produce an [`crate::Effect::VerifyImage`]. The request may be
    /// lost, and is idempotent.
    Verify(VerifyId),
    /// Asks for a switch to later rules, which every machine must know. The request may be lost, and
    /// is idempotent.
    Upgrade(Box<Upgrade>),
}

impl Input {
    /// Whether to give it to the [`crate::GatewayStage`]. `Stop` and `Maintenance` are for replication, but decide
    /// whether the calls that follow them are taken. They go by way of the gateway, to keep their place among those.
    pub fn is_for_the_gateway(&self) -> bool {
        matches!(self, Self::Call(..) | Self::Abandon(_) | Self::Stop | Self::Maintenance(_))
    }

    /// Whether to give it to the [`crate::ExecutionStage`]. Replication takes those that are for neither.
    pub fn is_for_execution(&self) -> bool {
        use Done::{ArchiveRead, Archived, LookedUp, Offloaded};
        use Input::{Cut, Disk, StandbyCut, StandbyReport, Upgrade, Verify};
        matches!(self, Cut(_) | StandbyCut(_) | StandbyReport(_) | Verify(_) | Upgrade(_))
            || matches!(self, Disk(Archived(..) | LookedUp(_) | ArchiveRead(_) | Offloaded(_)))
    }
}

// A call is moved in an input many times. The compiler moves a larger value by calling `memcpy`.
const _: () = assert!(size_of::<Input>() <= 128);
