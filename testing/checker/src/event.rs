//! The events that make up a history.
//!
//! The order of the fields and variants is part of the file format. Add new ones at the end, or
//! raise the version in `file`.

use std::fmt;
use std::time::Duration;

use model::{Account, AccountId, Opening, Outcome, Timestamp, Transfer};
use serde::{Deserialize, Serialize};
use service::{Call, Caller, Reply, RetryReason};
use uuid::Uuid;

use crate::{AdminAttempt, Lookup, Page, StepAttempt, StepLookup, StepPage};

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Event {
    /// An account's state before the first attempt. Recording it more than once is harmless.
    Opening(Opening),
    Attempt(Attempt),
    Fault(Time, Fault),
    Admin(Box<AdminAttempt>),
    /// States that the history records every movement of money in this ledger. Only then can the
    /// positions in a cut-off be checked.
    WholeLedger,
    Lookup(Lookup),
    Page(Page),
    Step(Box<StepAttempt>),
    StepPage(Box<StepPage>),
    StepLookup(Box<StepLookup>),
}

/// Nanoseconds on the recorder's clock, from any origin. Events with equal times count as
/// concurrent.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Time(pub u64);

impl Time {
    pub(crate) const NEVER: Self = Self(u64::MAX);
}

impl From<Duration> for Time {
    fn from(since_origin: Duration) -> Self {
        Self(since_origin.as_nanos().try_into().unwrap_or(u64::MAX))
    }
}

impl fmt::Display for Time {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{:06} s", self.0 / 1_000_000_000, self.0 / 1_000 % 1_000_000)
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Site {
    A,
    B,
}

/// One sending of one request to one node. A retry is another attempt.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Attempt {
    pub caller: Caller,
    /// The site of the node that was called.
    pub site: Site,
    pub request: Request,
    pub sent: Time,
    /// `None` after a timeout or a broken connection.
    pub answer: Option<(Time, Answer)>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Request {
    Transfer(Transfer),
    Balance(AccountId),
}

impl fmt::Display for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Transfer(Transfer { id, debit, credit, amount, .. }) => {
                write!(
                    formatter,
                    "transfer {} ({} from {debit} to {credit})",
                    Uuid::from_u128(id.0),
                    amount.get()
                )
            }
            Self::Balance(account) => write!(formatter, "a read of account {account}"),
        }
    }
}

pub(crate) fn name(caller: Caller) -> impl fmt::Display {
    fmt::from_fn(move |formatter| match caller {
        Caller::Member(member) => write!(formatter, "member {member}"),
        Caller::Operator => write!(formatter, "the operator"),
    })
}

impl From<Request> for Call {
    fn from(request: Request) -> Self {
        match request {
            Request::Transfer(transfer) => Self::Transfer(transfer),
            Request::Balance(account) => Self::Balance(account),
        }
    }
}

/// The part of a [`Reply`] to a transfer or a balance read that the checker needs.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Answer {
    Decided {
        outcome: Outcome,
        time: Timestamp,
        replayed: bool,
    },
    Conflict,
    Account(Account),
    UnknownAccount,
    Forbidden,
    /// A `retry` promises nothing, whatever its reason. The transfer may still take effect.
    Retry(RetryReason),
    /// A reply to some other kind of call.
    Unrelated,
    NeedsApproval,
}

impl From<&Reply> for Answer {
    fn from(reply: &Reply) -> Self {
        match *reply {
            Reply::Decided { outcome, time, replayed } => Self::Decided { outcome, time, replayed },
            Reply::Conflict => Self::Conflict,
            Reply::Account(account) => Self::Account(account.account),
            Reply::UnknownAccount => Self::UnknownAccount,
            Reply::Forbidden | Reply::DebitNotOpen => Self::Forbidden,
            Reply::NeedsApproval(_) => Self::NeedsApproval,
            Reply::Retry(reason) => Self::Retry(reason),
            _ => Self::Unrelated,
        }
    }
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Fault {
    /// From now on nothing passes between the sites in either direction. Record it only after the
    /// cut has taken effect.
    LinkCut,
    /// Record it before any part of the cut is lifted.
    LinkHealed,
    /// A note for people, such as "killed a1". The checker ignores it, because no fault excuses a
    /// wrong answer.
    Other(String),
}
