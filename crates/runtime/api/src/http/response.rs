//! The JSON responses, which the HTTP API and the command line share.

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::response::{IntoResponse, Response};
use ledger::{AccountReport, AccountStatus, DeclineReason, OpeningResult, StepOutcome, Timestamp};
use serde::Serialize;
use serde_json::{Value, json};
use service::{PaymentReply, Reply, RetryReason, StepResult};
use wire::{Class, Problem};

use crate::admin_json;
use crate::served_ledger::{LEDGER_CHANGED, Mismatch, with_loss};

/// A transfer's outcome, or the reason why it has none.
#[derive(Clone, Debug, Serialize)]
pub struct TransferResult {
    #[serde(skip)]
    status: StatusCode,
    pub id: Option<String>,
    pub outcome: &'static str,
    pub reason: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
    /// What an operator must propose, if the reason is `approval_required`.
    #[serde(skip_serializing_if = "Option::is_none")]
    act: Option<Box<str>>,
    /// The settlement time of a stored outcome.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time: Option<String>,
    pub replayed: bool,
    /// A plain transfer has none.
    #[serde(flatten)]
    pub step: Option<StepJson>,
}

/// What a step's result has besides the fields of a plain transfer's.
#[derive(Clone, Debug, Serialize)]
pub struct StepJson {
    pub step: u8,
    pub amount: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires: Option<String>,
}

impl From<StepResult> for StepJson {
    fn from(StepResult { number, amount, expires, .. }: StepResult) -> Self {
        let expires = expires.map(|time| admin_json::time(time.0));
        Self { step: number, amount: amount.get().to_string(), expires }
    }
}

impl TransferResult {
    pub fn new(id: Option<String>, reply: Reply) -> Self {
        match reply {
            Reply::Decided { outcome, time, replayed } => {
                Self::decided(id, outcome.into(), time, replayed)
            }
            Reply::Payment(reply) if let PaymentReply::Decided { result, replayed } = *reply => {
                let decided = Self::decided(id, result.outcome, result.time, replayed);
                Self { step: Some(result.into()), ..decided }
            }
            other => Self::refused(id, refusal(other)),
        }
    }

    pub(crate) fn is_success(&self) -> bool {
        self.status.is_success()
    }

    fn decided(id: Option<String>, outcome: StepOutcome, time: Timestamp, replayed: bool) -> Self {
        let ((outcome, reason), time) =
            (outcome_and_reason(outcome), Some(admin_json::time(time.0)));
        Self {
            status: StatusCode::OK,
            id,
            outcome,
            reason,
            message: None,
            act: None,
            time,
            replayed,
            step: None,
        }
    }

    pub(super) fn refused(id: Option<String>, problem: Problem) -> Self {
        let (act, Problem { class, reason, message }) = (problem.act().map(Into::into), problem);
        let outcome = match class {
            Class::Invalid => "invalid",
            Class::Forbidden => "forbidden",
            Class::Conflict => "conflict",
            Class::RateLimited | Class::Revoked => "retry",
            // A transfer can get `NotFound` or `WrongMethod` only through a bug, and `retry` is
            // always a safe answer.
            Class::Retry | Class::NotFound | Class::WrongMethod => "retry",
        };
        Self {
            status: status_of(class),
            id,
            outcome,
            reason: Some(reason),
            message: Some(message),
            act,
            time: None,
            replayed: false,
            step: None,
        }
    }
}

/// The stable names of an outcome, and of the reason for a decline.
pub fn outcome_and_reason(outcome: StepOutcome) -> (&'static str, Option<&'static str>) {
    match outcome {
        StepOutcome::Settled => ("settled", None),
        StepOutcome::Declined(reason) => ("declined", Some(decline_reason(reason))),
        StepOutcome::Held => ("held", None),
        StepOutcome::Voided => ("voided", None),
        StepOutcome::Expired => ("expired", None),
    }
}

pub(super) fn decline_reason(reason: DeclineReason) -> &'static str {
    match reason {
        DeclineReason::InsufficientFunds => "insufficient_funds",
        DeclineReason::UnknownAccount => "unknown_account",
        DeclineReason::AccountBlocked => "account_blocked",
        DeclineReason::AccountClosed => "account_closed",
        DeclineReason::Overflow => "overflow",
        DeclineReason::DeadlinePassed => "deadline_passed",
        DeclineReason::TooManyHolds => "too_many_holds",
    }
}

#[derive(Serialize)]
pub(super) struct BatchResults {
    /// Set if the batch achieved nothing.
    #[serde(flatten)]
    pub refusal: Option<TransferResult>,
    pub results: Vec<TransferResult>,
}

#[derive(Clone, Debug, Serialize)]
pub struct AccountJson {
    account: String,
    member: u16,
    balance: String,
    overdraft_limit: String,
    status: AccountStatus,
    held: String,
    available: String,
    block_revision: u32,
}

impl From<AccountReport> for AccountJson {
    fn from(account: AccountReport) -> Self {
        Self {
            account: account.id.to_string(),
            member: account.member.get(),
            balance: account.balance.0.to_string(),
            overdraft_limit: account.limit.get().to_string(),
            status: account.status,
            held: account.held.to_string(),
            available: account.available().to_string(),
            block_revision: account.block_revision,
        }
    }
}

pub(super) fn opened(results: Vec<OpeningResult>) -> Value {
    let name = |result| match result {
        OpeningResult::Opened => "opened",
        OpeningResult::AlreadyOpen => "already_open",
        OpeningResult::Conflict => "conflict",
        OpeningResult::MemberSuspended => "member_suspended",
        OpeningResult::TooManyMembers => "too_many_members",
    };
    json!({ "results": results.into_iter().map(name).collect::<Vec<_>>() })
}

/// Converts a reply that is not a success into the problem to report.
pub(super) fn refusal(reply: Reply) -> Problem {
    match reply {
        Reply::Conflict => Problem::conflict(),
        Reply::Forbidden => Problem::forbidden(),
        Reply::LacksRole(role) => Problem::lacks_role(role),
        Reply::NeedsApproval(act) => Problem::approval_required(&act),
        Reply::BatchStopped => Problem::batch_stopped(),
        Reply::UnknownAccount => Problem::unknown_account(),
        Reply::Retry(reason) => reason.into(),
        Reply::UnknownTransfer => Problem::unknown_transfer(),
        Reply::BadCursor(why) => why.into(),
        Reply::UnknownCutoff => Problem::unknown_cutoff(),
        Reply::MachinesRefused(why) => Problem::machines_refused(why),
        Reply::NotEnabled => Problem::not_enabled(),
        Reply::Payment(reply) if let PaymentReply::Invalid(why) = *reply => why.into(),
        // A reply that belongs to another kind of call.
        _ => RetryReason::OutcomeUnknown.into(),
    }
}

fn status_of(class: Class) -> StatusCode {
    match class {
        Class::Invalid => StatusCode::BAD_REQUEST,
        Class::Revoked => StatusCode::UNAUTHORIZED,
        Class::Forbidden => StatusCode::FORBIDDEN,
        Class::NotFound => StatusCode::NOT_FOUND,
        Class::WrongMethod => StatusCode::METHOD_NOT_ALLOWED,
        Class::Conflict => StatusCode::CONFLICT,
        Class::Retry => StatusCode::SERVICE_UNAVAILABLE,
        Class::RateLimited => StatusCode::TOO_MANY_REQUESTS,
    }
}

/// A [`Problem`] as an HTTP response: its class is the status, and the rest is the JSON body.
pub(crate) struct ErrorResponse(pub Problem);

impl<P: Into<Problem>> From<P> for ErrorResponse {
    fn from(problem: P) -> Self {
        Self(problem.into())
    }
}

impl IntoResponse for ErrorResponse {
    fn into_response(self) -> Response {
        let Self(problem @ Problem { class, reason, message }) = &self;
        match problem.act() {
            Some(act) => respond(
                status_of(*class),
                json!({ "reason": reason, "message": message, "act": act }),
            ),
            None => respond(status_of(*class), problem),
        }
    }
}

impl IntoResponse for TransferResult {
    fn into_response(self) -> Response {
        respond(self.status, self)
    }
}

impl IntoResponse for BatchResults {
    fn into_response(self) -> Response {
        respond(self.refusal.as_ref().map_or(StatusCode::OK, |refusal| refusal.status), self)
    }
}

fn respond(status: StatusCode, body: impl Serialize) -> Response {
    let mut response = (status, Json(body)).into_response();
    if status == StatusCode::TOO_MANY_REQUESTS {
        let seconds = service::RETRY_AFTER.as_millis().div_ceil(1_000) as u64;
        response.headers_mut().insert(RETRY_AFTER, seconds.into());
    }
    response
}

impl IntoResponse for Mismatch {
    fn into_response(self) -> Response {
        match self {
            Self::Malformed(problem) => ErrorResponse(problem).into_response(),
            Self::Other { ledger, loss, message } => {
                let mut body =
                    json!({ "reason": LEDGER_CHANGED, "message": message, "ledger": ledger });
                if let Some(loss) = loss {
                    body["loss"] = loss.name().into();
                    body["resend_since"] = loss.resend_since().into();
                }
                with_loss((StatusCode::PRECONDITION_FAILED, Json(body)).into_response(), loss)
            }
        }
    }
}
