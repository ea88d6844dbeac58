//! The errors that the API returns, which are the same over gRPC and HTTP.
//!
//! Programs depend on `reason`, so a reason must never be renamed.

use model::{BadStep, Invalid};
use serde::Serialize;
use service::{BadCursor, OwnRefusal, PaymentReply, Reply, RetryReason, Role};

/// An error with a stable `reason` for programs, and a `message` for people.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    #[serde(skip)]
    pub class: Class,
    pub reason: &'static str,
    pub message: String,
}

/// The category of a [`Problem`], which determines its HTTP status.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Class {
    Invalid,
    Revoked,
    Forbidden,
    NotFound,
    WrongMethod,
    Conflict,
    Retry,
    RateLimited,
}

impl Class {
    pub fn http_status(self) -> u16 {
        match self {
            Self::Invalid => 400,
            Self::Revoked => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::WrongMethod => 405,
            Self::Conflict => 409,
            Self::RateLimited => 429,
            Self::Retry => 503,
        }
    }
}

impl Problem {
    pub fn new(class: Class, reason: &'static str, message: impl Into<String>) -> Self {
        Self { class, reason, message: message.into() }
    }

    pub fn invalid(reason: &'static str, message: impl Into<String>) -> Self {
        Self::new(Class::Invalid, reason, message)
    }

    pub fn too_many(what: &str, most: usize) -> Self {
        Self::invalid("batch_too_large", format!("a batch holds at most {most} {what}"))
    }

    pub fn conflict() -> Self {
        let message =
            "this ID was already used for a different request; nothing was done for this request";
        Self::new(Class::Conflict, "id_already_used", message)
    }

    pub fn forbidden() -> Self {
        let message = "a member may only debit and read its own accounts, and may only post, void or \
            return a payment to it that was not declined";
        Self::new(Class::Forbidden, "forbidden", message)
    }

    pub fn debit_not_open() -> Self {
        let message = "the debit account is not open. This is not final: an earlier attempt that had no \
            answer can still settle once it is. Keep the ID, also if you correct the transfer";
        Self::new(Class::Forbidden, "debit_not_open", message)
    }

    pub fn lacks_role(role: Role) -> Self {
        let message = format!("this needs an operator's certificate with the role {}", role.name());
        Self::new(Class::Forbidden, "forbidden", message)
    }

    /// The act may be empty, if it is not known.
    pub fn approval_required(act: &str) -> Self {
        let message = "nothing was done, because a second operator must approve this; propose it \
            (--propose, or POST /v1/proposals), and send it again once it is approved";
        let act = if act.is_empty() { String::new() } else { format!("{BEFORE_ACT}{act}") };
        Self::new(Class::Forbidden, APPROVAL_REQUIRED, format!("{message}{act}"))
    }

    /// What to propose, if an approval is required.
    pub fn act(&self) -> Option<&str> {
        (self.reason == APPROVAL_REQUIRED).then(|| act_in(&self.message))?
    }

    pub fn batch_stopped() -> Self {
        let message = "this transfer was not started, because an earlier one in its ordered batch \
            was refused for a cause that can pass, such as a debit account that is not open; see to \
            that one, and send the batch again with the same IDs";
        Self::new(Class::Forbidden, "batch_stopped", message)
    }

    pub fn unknown_account() -> Self {
        Self::new(Class::NotFound, "unknown_account", "there is no such account")
    }

    pub fn unknown_transfer() -> Self {
        Self::new(Class::NotFound, "unknown_transfer", "no transfer has used this ID so far")
    }

    pub fn funding_id() -> Self {
        Self::new(Class::NotFound, "funding_id", "a funding has this ID, so no transfer can use it")
    }

    pub fn unknown_cutoff() -> Self {
        Self::new(Class::NotFound, "unknown_cutoff", "no such cut-off has been taken")
    }

    pub fn ledger_required() -> Self {
        let message = "nothing was done: this request may lift a restriction, so it needs the header \
            Meridian-Ledger. Give the ID of the ledger in which you decided on it, also when you repeat it";
        Self::invalid("ledger_required", message)
    }

    pub fn machines_refused(why: Box<str>) -> Self {
        Self::new(Class::Conflict, "machines_refused", why)
    }

    /// See [`Reply::Other`].
    pub fn other(why: Box<str>) -> Self {
        Self::new(Class::Forbidden, "other", why)
    }

    /// Prefixes the message with the part of the request that it is about.
    pub fn within(self, part: impl std::fmt::Display) -> Self {
        Self { message: format!("{part}: {}", self.message), ..self }
    }
}

/// The problem to report for a reply that is not a success.
pub fn refusal(reply: Reply) -> Problem {
    match reply {
        Reply::Conflict => Problem::conflict(),
        Reply::Forbidden => Problem::forbidden(),
        Reply::DebitNotOpen => Problem::debit_not_open(),
        Reply::LacksRole(role) => Problem::lacks_role(role),
        Reply::NeedsApproval(act) => Problem::approval_required(&act),
        Reply::BatchStopped => Problem::batch_stopped(),
        Reply::UnknownAccount => Problem::unknown_account(),
        Reply::Retry(reason) => reason.into(),
        Reply::UnknownTransfer => Problem::unknown_transfer(),
        Reply::FundingId => Problem::funding_id(),
        Reply::BadCursor(why) => why.into(),
        Reply::UnknownCutoff => Problem::unknown_cutoff(),
        Reply::MachinesRefused(why) => Problem::machines_refused(why),
        Reply::Other(why) => Problem::other(why),
        Reply::LedgerRequired => Problem::ledger_required(),
        Reply::Payment(reply) if let PaymentReply::Invalid(why) = *reply => why.into(),
        // A reply that belongs to another kind of call.
        _ => RetryReason::OutcomeUnknown.into(),
    }
}

pub(crate) const APPROVAL_REQUIRED: &str = "approval_required";
const BEFORE_ACT: &str = ". The act is: ";

pub(crate) fn act_in(message: &str) -> Option<&str> {
    message.split_once(BEFORE_ACT).map(|(_, act)| act)
}

impl From<Invalid> for Problem {
    fn from(invalid: Invalid) -> Self {
        let reason = match invalid {
            Invalid::Account => "invalid_account",
            Invalid::Amount | Invalid::Cap => "invalid_amount",
            Invalid::Limit => "invalid_overdraft_limit",
            Invalid::Member => "invalid_member",
            Invalid::OpeningPastLimit => "opening_past_limit",
            Invalid::SameAccount => "same_account",
        };
        Self::invalid(reason, invalid.to_string())
    }
}

const BAD_STEPS: [(BadStep, &str); 10] = [
    (BadStep::Reference, "bad_reference"),
    (BadStep::Code, "bad_code"),
    (BadStep::Legs, "bad_legs"),
    (BadStep::Time, "bad_time"),
    (BadStep::UnknownTransfer, "unknown_transfer"),
    (BadStep::NotHeld, "not_held"),
    (BadStep::NotSettled, "not_settled"),
    (BadStep::ExceedsHold, "exceeds_hold"),
    (BadStep::ExceedsOriginal, "exceeds_original"),
    (BadStep::TooManyReturns, "too_many_returns"),
];

impl From<BadStep> for Problem {
    fn from(why: BadStep) -> Self {
        let (_, reason) = BAD_STEPS.iter().find(|it| it.0 == why).expect("each has a reason");
        Self::invalid(reason, why.to_string())
    }
}

pub(crate) fn bad_step(reason: &str) -> Option<BadStep> {
    BAD_STEPS.iter().find(|it| it.1 == reason).map(|it| it.0)
}

const OWN_REFUSALS: [(OwnRefusal, &str, &str); 7] = [
    (
        OwnRefusal::OpeningsPaused,
        "openings_paused",
        "a restore or a recovery may have lost accounts; ask an operator to open yours again, and to set your quota",
    ),
    (OwnRefusal::AccountTaken, "account_taken", "another member has this account number"),
    (OwnRefusal::MemberSuspended, "member_suspended", "a suspended member cannot open accounts"),
    (
        OwnRefusal::OverQuota,
        "over_quota",
        "the member's quota of accounts is used up, or was never set; ask an operator",
    ),
    (
        OwnRefusal::PartitionFull,
        "partition_full",
        "the account's partition has no room for this change; ask an operator to make it",
    ),
    (OwnRefusal::AccountClosed, "account_closed", "the account is closed, for good"),
    (
        OwnRefusal::StaleRevision,
        "stale_revision",
        "the account has another block_revision; read it again, and decide anew",
    ),
];

impl From<OwnRefusal> for Problem {
    fn from(why: OwnRefusal) -> Self {
        let row = OWN_REFUSALS.iter().find(|it| it.0 == why);
        let &(_, reason, message) = row.expect("each has a reason");
        Self::new(Class::Conflict, reason, message)
    }
}

pub(crate) fn own_refusal(reason: &str) -> Option<OwnRefusal> {
    OWN_REFUSALS.iter().find(|it| it.1 == reason).map(|it| it.0)
}

impl From<BadCursor> for Problem {
    fn from(why: BadCursor) -> Self {
        match why {
            BadCursor::Invalid => Self::invalid(
                "invalid_cursor",
                "this cursor was not issued for this query; pass an earlier page's `next` \
                 unchanged",
            ),
            BadCursor::Lost => {
                let message = "a recovery or a restore has lost a posting or a cut-off that came \
                    before this cursor; go back to an earlier cursor, and reconcile";
                Self::new(Class::Conflict, "cursor_lost", message)
            }
        }
    }
}

impl From<RetryReason> for Problem {
    fn from(retry: RetryReason) -> Self {
        let reason = match retry {
            RetryReason::Overloaded => "overloaded",
            RetryReason::OtherSiteServes => "other_site_serves",
            RetryReason::NoQuorum => "no_quorum",
            RetryReason::OutcomeUnknown => "outcome_unknown",
            RetryReason::Witness => "witness",
            RetryReason::Draining => "draining",
            RetryReason::RateLimited => "rate_limited",
            RetryReason::NotStarted => "not_started",
            RetryReason::DebitPaused => "debit_paused",
            RetryReason::CreditPaused => "credit_paused",
            RetryReason::DiskFull => "disk_full",
            RetryReason::ClocksInDoubt => "clocks_in_doubt",
        };
        let class =
            if retry == RetryReason::RateLimited { Class::RateLimited } else { Class::Retry };
        Self::new(class, reason, retry.message())
    }
}
