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
    /// Whether it is for replication, and decides whether the calls that follow it are taken. It goes
    /// by way of execution, to keep its place among them.
    pub(crate) fn affects_later_calls(&self) -> bool {
        matches!(self, Self::Stop | Self::Maintenance(_))
    }

    /// Whether to give it to the [`crate::ExecutionStage`]. Either stage takes any input, but may only pass
    /// it on.
    pub fn is_for_execution(&self) -> bool {
        use Done::{ArchiveRead, Archived, LookedUp, Offloaded};
        use Input::{Abandon, Call, Cut, Disk, StandbyCut, Upgrade, Verify};
        matches!(self, Call(..) | Abandon(_) | Cut(_) | StandbyCut(_) | Verify(_) | Upgrade(_))
            || matches!(self, Self::StandbyReport(_))
            || self.affects_later_calls()
            || matches!(self, Disk(Archived(..) | LookedUp(_) | ArchiveRead(_) | Offloaded(_)))
    }
}

// A call is moved in an input many times. The compiler moves a larger value by calling `memcpy`.
const _: () = assert!(size_of::<Input>() <= 128);
