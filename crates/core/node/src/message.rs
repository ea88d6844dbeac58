//! What nodes tell each other. Any message may be lost, delayed, repeated or reordered.

use ledger::{
    Account, AccountId, AdminOp, ArchiveLookup, ArchiveOffset, Attribution, CallRef, CutTag,
    DecisionNotice, Delivery, FeedRequest, MemberId, Opening, OpeningResult, PartitionId, Request,
    Transfer, TransferId, VerifyId,
};
use replication::{CommitDependency, NodeId, Packet};
use serde::{Deserialize, Serialize};
use service::CatchUp;

use crate::admin::{AdminQuery, Report};
use crate::query_handler::{LeaderQuery, QueryResult};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Message {
    Replication(Packet),
    /// For any replica of the partition.
    ReplicaRequest(PartitionId, CallRef, ReplicaRequest),
    /// For the partition's leader.
    LeaderRequest(PartitionId, LeaderRequest),
    /// For the gateway that the origin names.
    Response(CallRef, Response),
    /// How far the sender has come in copying checkpoints, for `status`.
    Copying(CatchUp),
}

/// A question whose positive answer never changes, so that a stale replica may give it.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum ReplicaRequest {
    Owner(AccountId),
    Decision(TransferId),
    Feed(FeedRequest),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum LeaderRequest {
    Claim(Request, ArchiveLookup),
    Reserve(Request),
    /// If it is lost, the transfer takes two rounds.
    Expect(AccountId),
    /// The leader looks the ID up itself. Unlike new work, this is taken however busy the partition
    /// is.
    ClaimAgain(Request),
    /// Likewise, and it is never dropped as a repeat.
    ReserveAgain(Request),
    Deliver(Delivery, CommitDependency),
    Open(CallRef, Vec<Opening>, Attribution),
    AdminOp(CallRef, Box<AdminOp>),
    AdminQuery(CallRef, AdminQuery),
    Read(CallRef, AccountId),
    Query(CallRef, LeaderQuery),
    Cut(CutTag),
    Verify(VerifyId),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Response {
    /// `None` proves nothing: the replica may be behind.
    Owner(Option<MemberId>),
    /// The replica found no decision. Its archive says so up to this position, if it could be read.
    Undecided(Option<ArchiveOffset>),
    /// This transfer holds the ID, and is sure to be decided.
    Claimed(Transfer),
    Decided(DecisionNotice),
    /// As of some instant since the read was sent.
    Account(Option<Account>),
    Opened(PartitionId, Vec<OpeningResult>),
    Office(Report),
    Fact(Box<QueryResult>),
}

/// An origin is the gateway's node in the top byte, and the call's number below that.
pub(crate) fn origin(gateway: NodeId, number: u64) -> CallRef {
    CallRef(u64::from(gateway.0) << 56 | number)
}

pub(crate) fn gateway_of(origin: CallRef) -> NodeId {
    NodeId((origin.0 >> 56) as u8)
}
