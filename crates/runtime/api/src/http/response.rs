//! The JSON responses, which the HTTP API and the command line share.

use axum::http::header::{CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use ledger::{AccountReport, AccountStatus, DeclineReason, OpeningResult, StepOutcome, Timestamp};
use schemars::JsonSchema;
use serde::Serialize;
use service::{PaymentReply, Reply, StepResult};
pub(super) use wire::refusal;
use wire::{Class, Problem};

use crate::admin_json;
use crate::json::{
    AccountNumber, Act, Amount, Balance, LedgerId, Member, OverdraftLimit, SettlementTime, Sum,
    Time, sorted,
};
use crate::served_ledger::{LEDGER_CHANGED, Mismatch, with_loss};

/// A transfer's outcome, or the reason why it has none.
#[derive(Clone, Debug, JsonSchema, Serialize)]
pub struct TransferResult {
    #[serde(skip)]
    status: StatusCode,
    /// The ID as it was sent, or null if it could not be parsed.
    pub id: Option<String>,
    #[schemars(extend("enum" = [
        "settled", "declined", "held", "voided", "expired", "conflict", "invalid", "forbidden",
        "retry",
    ]))]
    pub outcome: &'static str,
    /// Null if settled, held, voided or expired. Declined: insufficient_funds, unknown_account,
    /// account_blocked, account_closed, overflow, deadline_passed, too_many_holds, debits_stopped, cap_exceeded. Conflict:
    /// id_already_used. Forbidden: forbidden, debit_not_open, batch_stopped, approval_required. Retry:
    /// overloaded, other_site_serves, no_quorum, outcome_unknown, witness, draining, rate_limited,
    /// body_too_slow, wrong_checksum, not_started, disk_full, clocks_in_doubt, debit_paused, credit_paused. Invalid: invalid_ledger, invalid_parameter,
    /// malformed_json, missing_field, not_a_string, invalid_id, invalid_account, invalid_amount,
    /// same_account, batch_too_large, body_too_large, incomplete_body, wrong_content_type,
    /// bad_reference, bad_legs, bad_time, bad_code, unknown_transfer, not_held,
    /// not_settled, exceeds_hold, exceeds_original, too_many_returns.
    pub reason: Option<&'static str>,
    /// An explanation for people. It is absent with a stored outcome.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
    /// What an operator must propose, if the reason is `approval_required`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Act")]
    act: Option<Box<str>>,
    /// It is present only with a stored outcome, which has status 200.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "SettlementTime")]
    pub time: Option<String>,
    /// True if an earlier request had already decided this ID, and this is the stored outcome.
    pub replayed: bool,
    /// A plain transfer has none.
    #[serde(flatten)]
    pub step: Option<StepJson>,
}

/// What a step's result has besides the fields of a plain transfer's.
#[derive(Clone, Debug, JsonSchema, Serialize)]
pub struct StepJson {
    /// 0 pays or holds, 1 ends a hold, and 2 to 65 are returns. A plain transfer has neither this
    /// nor `amount`.
    pub step: u8,
    /// What the step moved, held or released on the first leg, or would have.
    #[schemars(with = "Amount")]
    pub amount: String,
    /// From this time on, a hold cannot be posted.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Time")]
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
        DeclineReason::DebitsStopped => "debits_stopped",
        DeclineReason::CapExceeded => "cap_exceeded",
        DeclineReason::Other => "other",
    }
}

#[derive(JsonSchema, Serialize)]
pub(super) struct BatchResults {
    /// Set if the batch achieved nothing.
    #[serde(flatten)]
    #[schemars(skip)]
    pub refusal: Option<TransferResult>,
    /// One result for each transfer, in order.
    pub results: Vec<TransferResult>,
}

#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(rename = "Account")]
pub struct AccountJson {
    account: AccountNumber,
    member: Member,
    balance: Balance,
    overdraft_limit: OverdraftLimit,
    status: AccountStatus,
    /// The sum of its open holds. That money is still part of `balance`.
    held: Sum,
    /// `balance` + `overdraft_limit` - `held`.
    available: Sum,
    /// How often its member has blocked or unblocked it. It is odd while the member's block holds.
    block_revision: u32,
}

impl From<AccountReport> for AccountJson {
    fn from(account: AccountReport) -> Self {
        Self {
            account: account.id.into(),
            member: account.member.into(),
            balance: account.balance.into(),
            overdraft_limit: account.limit.into(),
            status: account.status,
            held: Sum::of(account.held),
            available: Sum::of(account.available()),
            block_revision: account.block_revision,
        }
    }
}

#[derive(JsonSchema, Serialize)]
pub(super) struct OpeningResults {
    results: Vec<OpeningOutcome>,
}

#[derive(JsonSchema, Serialize)]
#[serde(rename_all = "snake_case")]
enum OpeningOutcome {
    Opened,
    AlreadyOpen,
    Conflict,
    MemberSuspended,
    TooManyMembers,
}

impl OpeningResults {
    pub fn of(results: Vec<OpeningResult>) -> Self {
        let outcome = |result| match result {
            OpeningResult::Opened => OpeningOutcome::Opened,
            OpeningResult::AlreadyOpen => OpeningOutcome::AlreadyOpen,
            OpeningResult::Conflict => OpeningOutcome::Conflict,
            OpeningResult::MemberSuspended => OpeningOutcome::MemberSuspended,
            OpeningResult::TooManyMembers => OpeningOutcome::TooManyMembers,
            OpeningResult::Other => unreachable!("only a client has it"),
        };
        Self { results: results.into_iter().map(outcome).collect() }
    }
}

fn status_of(class: Class) -> StatusCode {
    StatusCode::from_u16(class.http_status()).expect("it is a status")
}

#[derive(JsonSchema, Serialize)]
#[schemars(rename = "Problem")]
pub(super) struct ProblemJson {
    /// A stable code for programs.
    reason: &'static str,
    /// An explanation for people. Its wording may change.
    message: String,
    /// What an operator must propose, if the reason is `approval_required`.
    #[serde(skip_serializing_if = "Option::is_none")]
    act: Option<Act>,
}

#[derive(JsonSchema, Serialize)]
pub(super) struct LedgerChanged {
    #[schemars(extend("const" = LEDGER_CHANGED))]
    reason: &'static str,
    message: String,
    /// The ledger that this node serves.
    #[schemars(with = "LedgerId")]
    ledger: uuid::Uuid,
    #[serde(flatten)]
    loss: Option<LossJson>,
}

#[derive(JsonSchema, Serialize)]
struct LossJson {
    /// Which of the transfers acknowledged by the ledger that the request named may be missing. It
    /// is `unknown` unless that ledger is the direct predecessor, and it is absent if this node's
    /// ledger is the older one.
    #[schemars(extend("enum" = ["nothing", "since", "unknown"]))]
    loss: &'static str,
    /// If `loss` is `since`: resend every transfer that was acknowledged at or after this time.
    #[schemars(with = "Option<Time>", extend("nullable" = true))]
    resend_since: Option<String>,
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
        let act = self.0.act().map(|it| Act(it.into()));
        let Self(Problem { class, reason, message }) = self;
        let (status, body) = (status_of(class), ProblemJson { reason, message, act });
        if body.act.is_some() { respond(status, sorted(body)) } else { respond(status, body) }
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

/// `axum::Json` makes a call for every few bytes that it writes, which a batch or a page would notice.
pub(super) fn respond(status: StatusCode, body: impl Serialize) -> Response {
    let json = serde_json::to_vec(&body).expect("an answer is plain data");
    let mut response = Response::new(json.into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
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
                let body = sorted(LedgerChanged {
                    reason: LEDGER_CHANGED,
                    message,
                    ledger,
                    loss: loss
                        .map(|it| LossJson { loss: it.name(), resend_since: it.resend_since() }),
                });
                with_loss(respond(StatusCode::PRECONDITION_FAILED, body), loss)
            }
        }
    }
}
