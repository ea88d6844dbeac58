//! What nodes tell each other. Any message may be lost, delayed, repeated or reordered.

use ledger::{
    Account, AccountId, ArchivePosition, CutTag, Delivery, FeedRequest, InspectionId, MemberId, Opening,
    OpeningResult, Order, Origin, PartitionId, Prior, Request, Ruling, Signature, Transfer, TransferId,
};
use replication::{Cause, NodeId, Packet};
use serde::{Deserialize, Serialize};
use service::CatchUp;

use crate::desk::{Fact, Matter};
use crate::office::{Inquiry, Report};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Message {
    Replication(Packet),
    /// For any replica of the partition.
    Ask(PartitionId, Origin, Question),
    /// For the partition's leader.
    Work(PartitionId, Work),
    /// For the gateway that the origin names.
    Answer(Origin, Answer),
    /// How far the sender has come in copying checkpoints, for `status`.
    Copying(CatchUp),
}

/// A question whose positive answer never changes, so that a stale replica may give it.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum Question {
    Owner(AccountId),
    Decision(TransferId),
    Feed(FeedRequest),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Work {
    Claim(Request, Prior),
    Reserve(Request),
    /// If it is lost, the transfer takes two rounds.
    Expect(AccountId),
    /// The leader looks the ID up itself. Unlike new work, this is taken however busy the partition is.
    ClaimAgain(Request),
    /// Likewise, and it is never dropped as a repeat.
    ReserveAgain(Request),
    Deliver(Delivery, Cause),
    Open(Origin, Vec<Opening>, Signature),
    Order(Origin, Box<Order>),
    Inquire(Origin, Inquiry),
    Read(Origin, AccountId),
    Consult(Origin, Matter),
    Cut(CutTag),
    Inspect(InspectionId),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Answer {
    /// `None` proves nothing: the replica may be behind.
    Owner(Option<MemberId>),
    /// The replica found no decision. Its archive says so up to this position, if it could be read.
    Undecided(Option<ArchivePosition>),
    /// This transfer holds the ID, and is sure to be decided.
    Claimed(Transfer),
    Ruled(Ruling),
    /// As of some instant since the read was sent.
    Account(Option<Account>),
    Opened(PartitionId, Vec<OpeningResult>),
    Office(Report),
    Fact(Box<Fact>),
}

/// An origin is the gateway's node in the top byte, and the call's number below that.
pub(crate) fn origin(gateway: NodeId, number: u64) -> Origin {
    Origin(u64::from(gateway.0) << 56 | number)
}

pub(crate) fn gateway_of(origin: Origin) -> NodeId {
    NodeId((origin.0 >> 56) as u8)
}
