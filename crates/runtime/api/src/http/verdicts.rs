//! The routes with which `meridian verify` and `meridian backup check` say what they have found. Only
//! the command knows that, and an alert needs it.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::{Extension, Json};
use schemars::JsonSchema;
use serde::Deserialize;

use super::backup::Accepted;
use super::{Caller, ErrorResponse, SMALL_BYTES_MAX, Shared, request};
use crate::backend::Operator;
use crate::duties::{self, Verdicts};

type Response = Result<Json<Accepted>, ErrorResponse>;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct VerdictRequest {
    /// A random number, which a repeat keeps.
    run: u32,
    sound: bool,
    /// Whether a verification has left out records in object storage. Its `sound` then ends no alert that
    /// one which read them has raised.
    #[serde(default)]
    skipped_old_records: bool,
}

pub(super) async fn of_verification(
    State(shared): State<Arc<Shared>>,
    session: Caller,
    _: Extension<Operator>,
    request: Request,
) -> Response {
    note(&shared, session, request, duties::OF_VERIFY, "the cluster").await
}

pub(super) async fn of_backup(
    State(shared): State<Arc<Shared>>,
    session: Caller,
    _: Extension<Operator>,
    request: Request,
) -> Response {
    note(&shared, session, request, duties::OF_BACKUP, "the newest backup").await
}

async fn note(
    shared: &Shared,
    session: Caller,
    request: Request,
    kinds: Verdicts,
    subject: &str,
) -> Response {
    let body = request::body(request, SMALL_BYTES_MAX).await?;
    let VerdictRequest { run, sound, skipped_old_records } = request::object(&body)?;
    let scope = if skipped_old_records { duties::WITHOUT_OLD_RECORDS } else { "" };
    let (kind, found) = if sound { (kinds.sound, "sound") } else { (kinds.unsound, "NOT SOUND") };
    shared.note(&session, kind, run.into(), &format!("find {subject} {found}{scope}")).await?;
    Ok(Json(Accepted {}))
}
