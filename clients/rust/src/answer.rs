//! The final answers to a transfer and a balance read, and the errors for a call that has none.

use std::fmt;
use std::time::Duration;

use config::LedgerChanged;
use model::{AccountReport, DeclineReason, Outcome, Timestamp};
use service::{Reply, RetryReason};

pub(crate) const NEWER_REASON: &str =
    "the ledger refused it for a reason that is newer than this program";

/// The final answer to a transfer.
///
/// `replayed` is true if the ID had already been decided and this is the stored outcome. That can
/// also happen within one call, when the client retries after a lost reply.
///
/// `time` is the settlement time. A replay, a lookup and both postings show the same one.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
#[must_use = "an answered transfer has not necessarily settled"]
pub enum TransferAnswer {
    /// The money has moved.
    Settled { time: Timestamp, replayed: bool },
    /// The money has not moved, and never will under this ID.
    Declined { reason: DeclineReason, time: Timestamp, replayed: bool },
    /// The ID has already been used for a different transfer. This call moved no money.
    Conflict,
    /// The debit account is another member's. This call did not use up the ID. If an earlier attempt by
    /// this client could still settle, the result is [`NoAnswer`] instead, as for each answer below. Keep
    /// the ID when you correct the transfer.
    Forbidden,
    /// The debit account is not open. That is not final: an attempt from before a restart can settle once
    /// it is, so keep the ID.
    DebitNotOpen,
    /// This call did not start the transfer, because an earlier one of its ordered batch was refused for
    /// a cause that can pass. Keep the ID.
    BatchStopped,
    /// The caller is an operator, and a second one must approve the transfer. It used nothing up.
    NeedsApproval,
    /// This call was refused for a reason that is newer than this client. It used nothing up, and the cause
    /// may pass, so keep the ID.
    Other,
}

/// The final answer to a balance read.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum BalanceAnswer {
    /// The account, with its current balance and what is held of it.
    Account(AccountReport),
    /// The account does not exist.
    UnknownAccount,
    /// The caller may not read this account.
    Forbidden,
}

/// The reason why a call has no final answer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    /// The deadline passed, so the outcome is unknown.
    #[error(transparent)]
    NoAnswer(#[from] NoAnswer),
    /// The ledger has been recovered or restored. Every call fails with this error until the new
    /// ledger is accepted with [`KnownLedger::accept`](crate::KnownLedger::accept). An earlier
    /// attempt of this call may have taken effect in the old ledger, and the new ledger may have
    /// kept it.
    #[error(transparent)]
    LedgerChanged(#[from] LedgerChanged),
}

impl CallError {
    /// Converts this into another error type that has a variant for each of the two cases.
    pub(crate) fn convert<E: From<NoAnswer> + From<LedgerChanged>>(self) -> E {
        match self {
            Self::NoAnswer(no_answer) => no_answer.into(),
            Self::LedgerChanged(change) => change.into(),
        }
    }
}

/// The error for a call that had no final answer before its deadline. This is not a refusal: a
/// transfer may have settled, or may still settle.
#[derive(Clone, Debug)]
pub struct NoAnswer {
    /// How long the client kept trying.
    pub deadline: Duration,
    /// Which node the last attempt was sent to, and why it failed.
    pub last: String,
    /// Whether the payment is paused after a loss. The client then stops trying at once, because that lasts
    /// until people have acted, and waiting for it would hold up the caller's other payments.
    pub is_paused: bool,
}

impl NoAnswer {
    pub(crate) fn paused(reason: RetryReason) -> Self {
        let last = format!("{}: {}", wire::Problem::from(reason).reason, reason.message());
        Self { deadline: Duration::ZERO, last, is_paused: true }
    }
}

impl fmt::Display for NoAnswer {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { deadline, last, is_paused } = self;
        let within = if *is_paused { "yet".into() } else { format!("within {deadline:?}") };
        write!(
            out,
            "no final answer {within}, so the outcome is unknown; it is safe to send the same request again ({last})"
        )
    }
}

impl std::error::Error for NoAnswer {}

impl TransferAnswer {
    pub(crate) fn of(reply: Reply) -> Option<Self> {
        match reply {
            Reply::Decided { outcome: Outcome::Settled, time, replayed } => {
                Some(Self::Settled { time, replayed })
            }
            Reply::Decided { outcome: Outcome::Declined(reason), time, replayed } => {
                Some(Self::Declined { reason, time, replayed })
            }
            Reply::Conflict => Some(Self::Conflict),
            Reply::DebitNotOpen => Some(Self::DebitNotOpen),
            Reply::BatchStopped => Some(Self::BatchStopped),
            Reply::Forbidden => Some(Self::Forbidden),
            Reply::NeedsApproval(_) => Some(Self::NeedsApproval),
            Reply::Other(_) => Some(Self::Other),
            _ => None,
        }
    }
}

impl From<TransferAnswer> for Reply {
    fn from(answer: TransferAnswer) -> Self {
        match answer {
            TransferAnswer::Settled { time, replayed } => {
                Self::Decided { outcome: Outcome::Settled, time, replayed }
            }
            TransferAnswer::Declined { reason, time, replayed } => {
                Self::Decided { outcome: Outcome::Declined(reason), time, replayed }
            }
            TransferAnswer::Conflict => Self::Conflict,
            TransferAnswer::Forbidden => Self::Forbidden,
            TransferAnswer::NeedsApproval => Self::NeedsApproval(Box::default()),
            TransferAnswer::DebitNotOpen => Self::DebitNotOpen,
            TransferAnswer::BatchStopped => Self::BatchStopped,
            TransferAnswer::Other => Self::Other(NEWER_REASON.into()),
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
