//! What goes into a partition's log, what partitions tell each other, and what comes out.

use serde::{Deserialize, Serialize};

use crate::admin::AdminMessage;
use crate::commit::coordinator::{ClaimVote, DebitVote};
use crate::verify::Round;
use crate::{
    AccountId, ArchivePosition, CutTag, Decision, Delivery, EndedDebit, InspectionId, Opening, OpeningResult,
    Order, OrderId, Outcome, PartitionId, Signature, Transfer, TransferId,
};

/// Names the call that started some work, so that the answer finds its way back. The ledger only
/// carries it: two requests with the same transfer are the same request.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Origin(#[serde(with = "postcard::fixint::le")] pub u64);

/// A transfer whose caller is known to have the right to make it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Request {
    pub transfer: Transfer,
    pub origin: Origin,
}

/// Any command may be lost, delayed or repeated on its way into the log.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Command {
    /// For the ID's home.
    Claim(Request, Prior),
    /// For the debit account's partition.
    Reserve(Request),
    Deliver(Delivery),
    Open(Origin, Vec<Opening>, Signature),
    /// For the partition that keeps the register.
    Order(Origin, Box<Order>),
    /// A new leader's first command: see [`crate::Foresight`].
    Fence,
    /// For the credit account's partition: see [`crate::Expected`].
    Expect(AccountId),
    AgeExpected,
    /// For the partition that keeps the register: see [`crate::Sample`].
    Inspect(InspectionId),
    /// For the partition that keeps the register: see [`crate::Snapshot`].
    Cut(CutTag),
}

/// What the home's archive said of an ID. It is looked up before the claim is logged, since applying
/// must never wait for a disk.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Prior {
    Decided,
    AbsentBelow(ArchivePosition),
}

/// Travels over a channel, and so is applied exactly once.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum Message {
    ClaimVote(Request, ClaimVote),
    DebitVote(Request, DebitVote),
    FinishClaim(TransferId, Outcome),
    FinishDebit {
        transfer: Transfer,
        settled: bool,
    },
    /// The sender's fence of this number, to be echoed.
    BarrierRequest(PartitionId, u64),
    BarrierAck(u64),
    Admin(AdminMessage),
    /// The sender has entered this round of inspection.
    VerifyMarker(PartitionId, Round),
    /// Says nothing. Its delivery brings the number of a new cut to a partition that is idle.
    Blank,
}

/// A decision, and the call that brought it about. For any other call it is a replay.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Ruling {
    pub decision: Decision,
    /// The archive does not keep this.
    pub origin: Option<Origin>,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Event {
    /// This partition has made or learnt of a ruling, and the call `tell` is waiting for it.
    Ruled {
        ruling: Ruling,
        tell: Option<Origin>,
    },
    /// This call's claim came while another held the ID, whose ruling is still to come.
    Late(Request),
    /// A vote waits for its partner. If that lasts, send the `missing_half`.
    Lone(Transfer),
    DebitEnded(EndedDebit),
    Opened(Origin, Vec<OpeningResult>),
    /// The register has the outcome of the order with this ID, and the call `tell` is waiting for it.
    Registered {
        id: OrderId,
        tell: Origin,
    },
}
