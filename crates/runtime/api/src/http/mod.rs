//! The HTTP routes. `proto/openapi.json` describes them.
//!
//! Invariant: every error is JSON with a `reason` and a `message`. No handler uses an extractor
//! that would reject a request with axum's own plain-text error.

mod admin;
mod backup;
mod certificates;
mod closure;
mod console;
mod health;
mod holds;
mod low_limits;
pub(crate) mod members;
#[cfg(test)]
mod openapi;
mod pages;
mod payments;
mod policy;
pub(crate) mod postings;
mod proposals;
mod request;
mod response;
mod routes;
mod second_operator;
mod standby;
mod unparsed;
mod upgrade;
mod verdicts;
mod verification;
mod vouch;

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Request};
use axum::http::Uri;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, Router};
use config::PolicyFile;
use framing::Fields;
use ledger::{AdminOpId, Invalid};
use service::{Call, PaymentCall, Reply, RetryReason, Status};
use tokio::sync::Mutex;
use tokio::time::Instant;
use wire::{Class, Problem, machine_change, text};

pub(crate) use self::pages::decision_json;
pub(crate) use self::payments::{read_post, read_void};
use self::request::{Batch, ParsedTransfer};
pub(crate) use self::request::{CutShort, transfer as parse_transfer};
pub(crate) use self::response::ErrorResponse;
pub use self::response::{AccountJson, TransferResult, outcome_and_reason};
use self::response::{BatchResults, OpeningResults, refusal};
pub(crate) use self::unparsed::{refuse_unreadable, tls_required};
use crate::backend::Session;
use crate::callers::Callers;
use crate::duties::DutyReader;
use crate::lanes::{Lane, Lanes};
use crate::served_ledger::Mismatch;
use crate::{batch, owners, recorder};

const OPENAPI: &str = include_str!("../../../../../proto/openapi.json");

pub(crate) const SMALL_BYTES_MAX: usize = 16 * 1024;
const BATCH_BYTES_MAX: usize = 512 * 1024;
const OPENINGS_BYTES_MAX: usize = 2 * 1024 * 1024;
/// The most that any route takes.
pub(crate) const BODY_BYTES_MAX: usize = OPENINGS_BYTES_MAX;

type Caller = Extension<Session>;

/// What the handlers of all connections share.
struct Shared {
    policy: Arc<PolicyFile>,
    callers: Arc<Callers>,
    duties: DutyReader,
    /// An amendment that would shut a node out holds this from its check until it has taken effect.
    /// Two could otherwise each pass the check, and stop the ledger between them.
    amendment_turn: Mutex<()>,
    unconfirmed: second_operator::Unconfirmed,
    limit_requests: low_limits::LimitRequests,
    /// The earliest time at which a backup's next read may begin. Its lock makes the reads run one at
    /// a time.
    next_backup_read: Arc<Mutex<Instant>>,
    /// The hour of the clock, and the IDs of the notes that have been made in it.
    noted: Mutex<(u64, BTreeSet<AdminOpId>)>,
    /// Writes those notes.
    notes: Lane,
}

impl Shared {
    /// Saves a note of an act that takes many requests. Those with one key make one entry in each hour
    /// of the clock, so reusing a key hides nothing for longer.
    async fn note(
        &self,
        session: &Session,
        kind: &str,
        key: u64,
        what: &str,
    ) -> Result<AdminOpId, Problem> {
        let stamp = session.stamp();
        let hour = stamp.at_ms / 3_600_000;
        let note = config::note(kind, format!("{} {hour} {key}", stamp.by), stamp, what.into());
        self.keep_note(note).await
    }

    /// Saves the note, unless that has been done in this hour. The audit log takes each ID once.
    async fn keep_note(&self, note: ledger::Note) -> Result<AdminOpId, Problem> {
        let hour = note.attribution.at_unix_ms / 3_600_000;
        let (id, mut noted) = (note.id, self.noted.lock().await);
        if noted.0 != hour {
            *noted = (hour, BTreeSet::new());
        }
        if !noted.1.contains(&note.id) {
            if !self.policy.has_room_for_notes() {
                return Err(RetryReason::Overloaded.into());
            }
            noted.1.insert(note.id);
            self.policy.add_note(note);
            recorder::save(self.policy.clone(), &self.notes).await;
        }
        Ok(id)
    }

    async fn audited(&self, note: AdminOpId) -> Result<(), Problem> {
        let why = "the audit log has yet to record this act; try again, or see `meridian status`";
        let is_recorded = recorder::is_soon_recorded(&self.policy, note).await;
        is_recorded.then_some(()).ok_or_else(|| Problem::new(Class::Retry, "not_audited", why))
    }
}

/// Each request must carry its connection's [`Session`].
pub(crate) fn router(policy: Arc<PolicyFile>, callers: Arc<Callers>) -> Router {
    let no_path =
        Problem::new(Class::NotFound, "not_found", "there is no such path; see /openapi.json");
    let no_method = "this path does not take that method; see /openapi.json";
    let no_method = Problem::new(Class::WrongMethod, "method_not_allowed", no_method);
    let shared = Shared {
        policy,
        callers,
        duties: DutyReader::new(),
        amendment_turn: Mutex::default(),
        unconfirmed: Default::default(),
        limit_requests: Default::default(),
        noted: Mutex::default(),
        notes: Lanes::default().policy,
        next_backup_read: Arc::new(Mutex::new(Instant::now())),
    };
    routes::guarded(&shared.policy)
        .method_not_allowed_fallback(|request| refuse(request, ErrorResponse(no_method)))
        .fallback(|request| refuse(request, ErrorResponse(no_path)))
        .with_state(Arc::new(shared))
}

/// Reads and discards the request's body before refusing it, because an HTTP/1.1 connection cannot
/// be reused otherwise.
async fn refuse<T>(request: Request, refusal: T) -> T {
    let _ = request::body(request, 0).await;
    refusal
}

/// Refuses a request whose ledger header is malformed or names another ledger. A 400 response to a
/// transfer or a batch always has an `outcome`, so this one gets one too.
pub(crate) fn refuse_mismatch(head: &Fields, mismatch: Mismatch) -> Response {
    let uri = head.get(":path").and_then(|path| Uri::try_from(path).ok()).unwrap_or_default();
    let is_transfer =
        head.get(":method") == Some(b"POST") && uri.path().starts_with("/v1/transfers");
    match mismatch {
        Mismatch::Malformed(problem) if is_transfer => {
            TransferResult::refused(None, problem).into_response()
        }
        mismatch => mismatch.into_response(),
    }
}

async fn transfer(session: Caller, request: Request) -> TransferResult {
    let ParsedTransfer { id, transfer } = match request::body(request, SMALL_BYTES_MAX).await {
        Ok(body) => request::transfer(&body),
        Err(problem) => ParsedTransfer::unreadable(problem),
    };
    match transfer {
        Ok(transfer) => {
            TransferResult::new(id, session.call(PaymentCall::Begin(transfer).into()).await)
        }
        Err(problem) => TransferResult::refused(id, problem),
    }
}

/// A batch fails as a whole if it is malformed, or if every well-formed transfer got `retry`. Callers
/// and proxies go by the status when they decide to wait, or to try another node.
async fn transfers(session: Caller, request: Request) -> Result<BatchResults, TransferResult> {
    let refused = |problem| TransferResult::refused(None, problem);
    let body = request::body(request, BATCH_BYTES_MAX).await.map_err(refused)?;
    let Batch { transfers, ordered } = request::batch(&body).map_err(refused)?;
    let mut ids = Vec::with_capacity(transfers.len());
    let items = (0..transfers.len()).map(|place| {
        let ParsedTransfer { id, transfer } = request::transfer(transfers[place].get().as_bytes());
        ids.push(id);
        transfer
    });
    let results = batch::run(&session, items, ordered, batch::START_WITHIN).await;

    let refusal = match batch::common_refusal(results.iter().flatten()) {
        Some(limited @ RetryReason::RateLimited) => {
            return Err(TransferResult::new(None, Reply::Retry(limited)));
        }
        other => other.map(|reason| TransferResult::new(None, Reply::Retry(reason))),
    };
    let result = |(id, result)| match result {
        Ok(reply) => TransferResult::new(id, reply),
        Err(problem) => TransferResult::refused(id, problem),
    };
    Ok(BatchResults { refusal, results: ids.into_iter().zip(results).map(result).collect() })
}

async fn account(
    session: Caller,
    path: Result<Path<String>, PathRejection>,
    uri: Uri,
) -> Result<impl IntoResponse, ErrorResponse> {
    request::no_parameters(&uri)?;
    let account = text::account(&path.map_err(|_| Invalid::Account)?)?;
    account_json(session.call(Call::Balance(account)).await).map(Json)
}

pub(crate) fn account_json(reply: Reply) -> Result<AccountJson, ErrorResponse> {
    match reply {
        Reply::Account(account) => Ok(account.into()),
        other => Err(refusal(other).into()),
    }
}

async fn open_accounts(
    session: Caller,
    request: Request,
) -> Result<Json<OpeningResults>, ErrorResponse> {
    let (call, new_members) =
        request::openings(&request::body(request, OPENINGS_BYTES_MAX).await?)?;
    let reply = if new_members {
        session.call(call).await
    } else {
        owners::call_if_known(&session, call).await?
    };
    match reply {
        Reply::Opened(results) => Ok(Json(OpeningResults::of(results))),
        other => Err(refusal(other).into()),
    }
}

async fn change_machines(
    session: Caller,
    request: Request,
) -> Result<Json<Box<Status>>, ErrorResponse> {
    match session.call(machine_change(&request::body(request, SMALL_BYTES_MAX).await?)?).await {
        Reply::MachinesChanged(status) => Ok(Json(status)),
        other => Err(refusal(other).into()),
    }
}

async fn show_status(session: Caller) -> Result<Json<Box<Status>>, ErrorResponse> {
    Ok(Json(status(session).await?))
}

async fn status(session: Caller) -> Result<Box<Status>, Problem> {
    match session.call(Call::Status).await {
        Reply::Status(status) => Ok(status),
        other => Err(refusal(other)),
    }
}
