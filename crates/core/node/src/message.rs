//! The messages between nodes. Any message may be lost, delayed, repeated or reordered.
//!
//! A request carries a [`CallRef`], usually named `origin`, which identifies the gateway and the
//! client's call that it belongs to. The response is sent there.

use ledger::{
    Account, AccountId, AdminOp, ArchiveLookup, ArchiveOffset, Attribution, CallRef, CutTag,
    DecisionNotice, Delivery, FeedRequest, MemberId, Opening, OpeningResult, PartitionId, Request,
    Transfer, TransferId, VerifyId,
};
use replication::{CommitDependency, NodeId, Packet};
use serde::{Deserialize, Serialize};
use service::CatchUp;

use crate::query::{AdminQuery, AdminResult, LeaderQuery, QueryResult};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Message {
    Replication(Packet),
    /// A request that any replica of the partition may answer.
    ReplicaRequest(PartitionId, CallRef, ReplicaRequest),
    /// A request that only the partition's leader may act on.
    LeaderRequest(PartitionId, LeaderRequest),
    /// A response, for the gateway and the call that the [`CallRef`] names.
    Response(CallRef, Response),
    /// The progress of the sender's state transfers. Only `status` uses it.
    Copying(CatchUp),
}

/// A request that a stale replica may answer, because a positive answer to it never changes.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum ReplicaRequest {
    /// Asks which member owns the account.
    Owner(AccountId),
    /// Asks whether the transfer ID has been claimed or decided.
    Decision(TransferId),
    /// Asks for the next postings of a member's feed in this partition.
    Feed(FeedRequest),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum LeaderRequest {
    /// Claims the transfer's ID. The lookup says what a replica found in the archive for that ID.
    Claim(Request, ArchiveLookup),
    /// Reserves the amount on the debit account.
    Reserve(Request),
    /// Announces a credit to this account, so that it can be acknowledged early. If this message is
    /// lost, the transfer may take two Raft rounds instead of one.
    Expect(AccountId),
    /// A claim for which the leader searches the archive itself. The limits on new work do not
    /// apply to it, since it may be needed to finish a transfer that has begun.
    ClaimAgain(Request),
    /// A reservation to which the limits on new work do not apply, and which the leader does not
    /// drop as a duplicate.
    ReserveAgain(Request),
    /// Carries messages on the channel from another partition.
    Deliver(Delivery, CommitDependency),
    /// Opens accounts.
    Open(CallRef, Vec<Opening>, Attribution),
    AdminOp(CallRef, Box<AdminOp>),
    AdminQuery(CallRef, AdminQuery),
    /// A linearizable read of an account.
    Read(CallRef, AccountId),
    Query(CallRef, LeaderQuery),
    /// Starts a backup cut.
    Cut(CutTag),
    /// Starts a verification.
    Verify(VerifyId),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Response {
    /// The account's owner. `None` does not prove that there is no such account, because the
    /// replica may be behind.
    Owner(Option<MemberId>),
    /// The replica found no decision for the ID in its archive below this offset. The offset is
    /// `None` if the archive could not be read.
    Undecided(Option<ArchiveOffset>),
    /// This transfer has claimed the ID, and is certain to be decided.
    Claimed(Transfer),
    Decided(DecisionNotice),
    /// The account as it was at some instant after the read was sent, or `None` if it did not
    /// exist.
    Account(Option<Account>),
    Opened(PartitionId, Vec<OpeningResult>),
    Admin(AdminResult),
    Query(Box<QueryResult>),
}

/// Builds a [`CallRef`] from the gateway's node, in the top byte, and the call's number.
pub(crate) fn origin(gateway: NodeId, number: u64) -> CallRef {
    assert!(number < 1 << 56, "the call's number would overwrite the gateway's node");
    CallRef(u64::from(gateway.0) << 56 | number)
}

pub(crate) fn gateway_of(origin: CallRef) -> NodeId {
    NodeId((origin.0 >> 56) as u8)
}
