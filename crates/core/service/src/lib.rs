//! What a caller may ask of a node, and what comes back.
//!
//! The front, the client, the gateway and the history all speak these types. Their wire forms live
//! in `wire` and `api`, so that either can change without the other.

mod machines;
mod pages;
mod status;
mod verification;
mod versions;

use std::time::Duration;

use ledger::{
    Account, AccountId, AdminOp, Attribution, AuditEntry, Cutoff, CutoffNumber, Decision, MemberId,
    Opening, OpeningResult, Outcome, Refusal, Transfer, TransferId,
};
use serde::{Deserialize, Serialize};

pub use machines::MachineChange;
pub use pages::{BadCursor, Cursor, FeedPage, FeedQuery, PAGE_MAX, StatementPage, StatementQuery};
pub use status::{CatchUp, DrainState, MachineStatus, Mode, NodeStatus, PartitionStatus, Status};
pub use verification::{
    Damage, OtherVerification, ReplicaCheck, StoredPart, Verification, VerifyRequest,
};
pub use versions::{RELEASE, Versions};

/// The most accounts that one call may open.
pub const OPENINGS_MAX: usize = 10_000;
/// The most entries in one page of the audit log.
pub const AUDIT_PAGE_MAX: u32 = 1_000;

/// How long to wait after [`RetryReason::RateLimited`]. HTTP rounds it up to a second.
pub const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Who is calling, as proved by a certificate.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Caller {
    Member(MemberId),
    Operator,
}

impl Caller {
    /// Whether the caller may debit and read the accounts of `owner`.
    pub fn acts_for(self, owner: MemberId) -> bool {
        self == Self::Operator || self == Self::Member(owner)
    }
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Call {
    Transfer(Transfer),
    Balance(AccountId),
    /// For the members of the transfer's two accounts. It never executes anything.
    Lookup(TransferId),
    Feed(FeedQuery),
    Statement(Box<StatementQuery>),
    /// For operators. Safe to repeat.
    OpenAccounts(Vec<Opening>, Attribution),
    Status,
    /// For operators. Safe to repeat.
    ChangeMachines(Box<MachineChange>),
    /// For operators: a cut-off or a change. Safe to repeat.
    AdminOp(Box<AdminOp>),
    /// A cut-off that was taken earlier; with no number, the latest.
    Cutoff(Option<CutoffNumber>),
    /// For operators: the audit log's entries after this number.
    Audit {
        after: u64,
        limit: u32,
    },
}

impl Call {
    pub fn open_accounts(openings: Vec<Opening>) -> Self {
        Self::OpenAccounts(openings, Attribution::default())
    }

    /// Where the front writes who made the call, if it goes in the audit log. Clients send no
    /// attribution.
    pub fn attribution_mut(&mut self) -> Option<&mut Attribution> {
        match self {
            Self::OpenAccounts(_, attribution) => Some(attribution),
            Self::AdminOp(order) => Some(&mut order.attribution),
            _ => None,
        }
    }
}

/// Every call gets exactly one reply, within a bounded time.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Reply {
    /// The transfer's final outcome. `replayed` says that an earlier call had brought it about.
    Decided {
        outcome: Outcome,
        replayed: bool,
    },
    /// The ID of the transfer or the order was used with other content. Nothing moved for this
    /// call.
    Conflict,
    /// The account, as of some instant during the call.
    Account(Account),
    /// The account that was read does not exist.
    UnknownAccount,
    /// What the ID that was looked up was used for.
    Decision(Box<Decision>),
    /// No transfer held the ID, at some instant during the call.
    UnknownTransfer,
    Feed(Box<FeedPage>),
    Statement(Box<StatementPage>),
    BadCursor(BadCursor),
    /// One result for each opening, in order.
    Opened(Vec<OpeningResult>),
    Status(Box<Status>),
    /// The change is made, and this status shows it.
    MachinesChanged(Box<Status>),
    /// Why not, and what to do.
    MachinesRefused(Box<str>),
    /// A change's final outcome: it was made, unless there is a refusal.
    Changed {
        refusal: Option<Refusal>,
        replayed: bool,
    },
    /// As much of it as the caller may see.
    Cutoff(Box<Cutoff>),
    UnknownCutoff,
    /// Oldest first.
    Audit(Vec<AuditEntry>),
    /// Not the caller's account, or not a call for members. A transfer's ID is not used up.
    Forbidden,
    /// Not final: the call was refused, or its outcome is not known here. Send it again, at either
    /// site.
    Retry(RetryReason),
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RetryReason {
    /// A bounded queue is full, or too slow.
    Overloaded,
    /// The sites have lost contact, and the witness has granted service to the other one.
    OtherSiteServes,
    /// This node cannot reach enough of the cluster, or has only just started.
    NoQuorum,
    /// The call was started and has not finished in time. It may yet take effect.
    OutcomeUnknown,
    /// The witness holds no accounts.
    Witness,
    /// The caller is over its limit, or over its share of a busy node. The call was not started.
    RateLimited,
    /// The node is starting, stopping or drained, or its site is evicted. The call was not started.
    Draining,
}

impl RetryReason {
    pub fn message(self) -> &'static str {
        match self {
            Self::Overloaded => {
                "this node has too much work in hand; send the same request again shortly"
            }
            Self::OtherSiteServes => {
                "the sites have lost contact and the witness has chosen the other one; send the same request there"
            }
            Self::NoQuorum => {
                "this node cannot reach enough of the cluster; send the same request again, at either site"
            }
            Self::OutcomeUnknown => {
                "the outcome is not known here yet; send the same request again, at either site"
            }
            Self::RateLimited => {
                "you are over your rate limit, or your share of a busy node; wait, and send the same request again"
            }
            Self::Draining => {
                "this node is starting, stopping or out of service; send the same request to another"
            }
            Self::Witness => {
                "the witness holds no accounts; send the request to a node of either site"
            }
        }
    }
}
