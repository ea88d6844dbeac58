//! A partition's inputs and outputs: the commands in its log, the messages that partitions send
//! each other, and the events that it gives to the node.

use serde::{Deserialize, Serialize};

use crate::admin::AdminMessage;
use crate::commit::coordinator::{ClaimVote, DebitVote};
use crate::verify::Round;
use crate::{
    AccountId, AdminOp, AdminOpId, ArchiveOffset, Attribution, CutTag, Decision, Delivery,
    EndedDebit, Opening, OpeningResult, Outcome, PartitionId, Transfer, TransferId, VerifyId,
};

/// Identifies the client call that started some work, so that the answer can be routed back to it.
/// The ledger only carries it along. It plays no part in deduplication.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct CallRef(#[serde(with = "postcard::fixint::le")] pub u64);

/// A transfer whose caller has already been authorized to make it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Request {
    pub transfer: Transfer,
    pub origin: CallRef,
}

/// What a partition's log holds. A command may be lost, delayed or duplicated on its way into the
/// log.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Command {
    /// Asks the ID's partition to claim the transfer's ID.
    Claim(Request, ArchiveLookup),
    /// Asks the debit account's partition to reserve the amount.
    Reserve(Request),
    /// Brings messages from another partition's channel.
    Deliver(Delivery),
    /// Opens accounts that belong to this partition.
    Open(CallRef, Vec<Opening>, Attribution),
    /// Submits an admin operation to the admin partition.
    AdminOp(CallRef, Box<AdminOp>),
    /// Opens a barrier. It is a new leader's first command: see [`crate::Foresight`].
    Barrier,
    /// Tells the credit account's partition to expect a credit: see [`crate::Expected`].
    Expect(AccountId),
    /// Ages the list of expected credits, and drops its oldest accounts.
    AgeExpected,
    /// Asks the admin partition to start a verification: see [`crate::VerifyImage`].
    Verify(VerifyId),
    /// Asks the admin partition to start a backup cut: see [`crate::BackupCut`].
    Cut(CutTag),
}

/// The result of looking a transfer ID up in the archive. The lookup is made before the claim is
/// logged, because applying a command must never wait for a disk.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum ArchiveLookup {
    Decided,
    /// No decision for the ID lies below this offset.
    AbsentBelow(ArchiveOffset),
}

/// A message between partitions. It travels over a channel, and so is applied exactly once.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum Message {
    ClaimVote(Request, ClaimVote),
    DebitVote(Request, DebitVote),
    /// Gives the ID's partition the outcome to store.
    FinishClaim(TransferId, Outcome),
    /// Tells the debit partition to post the reservation, or to release it.
    FinishDebit {
        transfer: Transfer,
        settled: bool,
    },
    /// The sender has opened the barrier with this number, and asks for an acknowledgement.
    BarrierRequest(PartitionId, u64),
    BarrierAck(u64),
    Admin(AdminMessage),
    /// The sender has entered this round of verification.
    VerifyMarker(PartitionId, Round),
    /// Has no effect. It exists so that there is a delivery to carry a new backup cut's number to
    /// an idle partition.
    Blank,
}

/// A decision, and the call that caused it. Any other call with that ID gets it as a replay.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct DecisionNotice {
    pub decision: Decision,
    /// This is `None` if the decision was read from the archive, which does not keep the call.
    pub origin: Option<CallRef>,
}

/// Something that applying a command caused, and that the node may have to act on.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Event {
    /// This partition has made or learnt of a decision. `tell` is the call to answer, if any.
    Decided {
        notice: DecisionNotice,
        tell: Option<CallRef>,
    },
    /// This call found its ID claimed by a transfer that has not been decided yet.
    Late(Request),
    /// One of the transfer's votes has arrived without the other. If that lasts, the node resends
    /// the request that [`crate::Partition::missing_half`] returns.
    Lone(Transfer),
    DebitEnded(EndedDebit),
    Opened(CallRef, Vec<OpeningResult>),
    /// The admin operation with this ID has finished, and `tell` is the call to answer.
    AdminOpFinished {
        id: AdminOpId,
        tell: CallRef,
    },
}
