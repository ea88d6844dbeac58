//! The route with which an operator asks this node to verify its replicas. `meridian verify`
//! compares the results of all nodes.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::{Extension, Json};
use service::{Verification, VerifyRefusal, VerifyRequest};
use wire::{Class, Problem};

use super::{Caller, ErrorResponse, SMALL_BYTES_MAX, Shared, request};
use crate::backend::Operator;
use crate::duties;

pub(super) async fn verify(
    State(shared): State<Arc<Shared>>,
    session: Caller,
    Extension(Operator { backend, .. }): Extension<Operator>,
    request: Request,
) -> Result<Json<Verification>, ErrorResponse> {
    let body = request::body(request, SMALL_BYTES_MAX).await?;
    let asked: VerifyRequest = request::object(&body)?;
    let (id, mut note) = (asked.id, None);
    if asked.begin {
        note = Some(shared.note(&session, duties::VERIFY, id.0, "begin a verification").await?);
    }
    let progress = backend.verify(asked).map_err(|refusal| {
        let (reason, message) = match refusal {
            VerifyRefusal::Busy => (
                "verification_under_way",
                "another verification is under way; let it finish, or stop it and wait five seconds",
            ),
            VerifyRefusal::Interrupted => (
                "verification_interrupted",
                "this node has restarted or lost touch since the verification began; run it again",
            ),
        };
        Problem::new(Class::Conflict, reason, message)
    })?;
    // The caller repeats its request for as long as a partition is awaited.
    if let Some(note) = note.filter(|_| !progress.awaited.is_empty())
        && shared.audited(note).await.is_ok()
    {
        backend.begin_verification(id);
    }
    Ok(Json(progress))
}
