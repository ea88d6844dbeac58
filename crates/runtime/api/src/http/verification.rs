//! The route with which an operator asks this node to verify its replicas. `meridian verify`
//! compares the results of all nodes.

use axum::extract::Request;
use axum::{Extension, Json};
use service::{OtherVerification, Verification};
use wire::{Class, Problem};

use super::{ErrorResponse, SMALL_BYTES_MAX, request};
use crate::backend::Operator;

pub(super) async fn verify(
    Extension(Operator { backend, .. }): Extension<Operator>,
    request: Request,
) -> Result<Json<Verification>, ErrorResponse> {
    let body = request::body(request, SMALL_BYTES_MAX).await?;
    backend.verify(request::object(&body)?).map(Json).map_err(|OtherVerification| {
        let message =
            "another verification is under way; let it finish, or stop it and wait five seconds";
        Problem::new(Class::Conflict, "verification_under_way", message).into()
    })
}
