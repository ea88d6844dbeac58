//! The final answers that a client can get, and the lack of one.

use std::time::Duration;

use config::LedgerChanged;
use ledger::{Account, DeclineReason, Outcome};
use service::Reply;

/// `replayed` says that an earlier attempt had brought the outcome about, perhaps one of this very
/// call.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
#[must_use = "a transfer that was answered has not always settled"]
pub enum TransferAnswer {
    /// Money moved.
    Settled { replayed: bool },
    /// Money did not move, and never will under this ID.
    Declined { reason: DeclineReason, replayed: bool },
    /// The ID was used with other content. Nothing moved for this call.
    Conflict,
    /// The debit account is not the caller's. The ID is not used up.
    Forbidden,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum BalanceAnswer {
    Account(Account),
    UnknownAccount,
    Forbidden,
}

/// Why a call has no final answer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    #[error(transparent)]
    NoAnswer(#[from] NoAnswer),
    /// Every call fails so until the new ledger is accepted. An earlier attempt of this call may
    /// have taken effect in the old ledger, and the new one may have kept it.
    #[error(transparent)]
    LedgerChanged(#[from] LedgerChanged),
}

impl CallError {
    /// For the error types that have a variant for each of these.
    pub(crate) fn widen<E: From<NoAnswer> + From<LedgerChanged>>(self) -> E {
        match self {
            Self::NoAnswer(no_answer) => no_answer.into(),
            Self::LedgerChanged(change) => change.into(),
        }
    }
}

/// The deadline passed. This is not a refusal: a transfer may have settled, or may settle yet.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "no final answer within {deadline:?}, so the outcome is unknown; it is safe to send the same again ({last})"
)]
pub struct NoAnswer {
    pub deadline: Duration,
    /// What the last attempt met with, and at which node.
    pub last: String,
}

impl TransferAnswer {
    pub(crate) fn of(reply: Reply) -> Option<Self> {
        match reply {
            Reply::Decided { outcome: Outcome::Settled, replayed } => {
                Some(Self::Settled { replayed })
            }
            Reply::Decided { outcome: Outcome::Declined(reason), replayed } => {
                Some(Self::Declined { reason, replayed })
            }
            Reply::Conflict => Some(Self::Conflict),
            Reply::Forbidden => Some(Self::Forbidden),
            _ => None,
        }
    }
}

impl BalanceAnswer {
    pub(crate) fn of(reply: Reply) -> Option<Self> {
        match reply {
            Reply::Account(account) => Some(Self::Account(account)),
            Reply::UnknownAccount => Some(Self::UnknownAccount),
            Reply::Forbidden => Some(Self::Forbidden),
            _ => None,
        }
    }
}
