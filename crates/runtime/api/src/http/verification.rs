//! The route with which an operator asks this node to verify its replicas. `meridian verify`
//! compares the results of all nodes.

use axum::Json;
use axum::extract::Request;
use service::{OtherVerification, Verification};
use wire::{Class, Problem};

use super::{Caller, ErrorResponse, SMALL_BYTES_MAX, request};

pub(super) async fn verify(
    session: Caller,
    request: Request,
) -> Result<Json<Verification>, ErrorResponse> {
    let body = request::body(request, SMALL_BYTES_MAX).await;
    let backend = session.operators_backend().ok_or_else(Problem::forbidden)?;
    backend.verify(request::object(&body?)?).map(Json).map_err(|OtherVerification| {
        let message =
            "another verification is under way; let it finish, or stop it and wait five seconds";
        Problem::new(Class::Conflict, "verification_under_way", message).into()
    })
}
