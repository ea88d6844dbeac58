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
    if asked.begin {
        shared.note(&session, duties::VERIFY, asked.id.0, "begin a verification").await?;
    }
    backend.verify(asked).map(Json).map_err(|refusal| {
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
        Problem::new(Class::Conflict, reason, message).into()
    })
}
