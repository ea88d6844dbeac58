//! An HTTP request that has a [checksum], and its response, which then gets one too.

use axum::body::to_bytes;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use framing::Fields;
use futures_util::{FutureExt, TryFutureExt};
use wire::{Class, Problem, checksum};

use super::routed::Handler;
use crate::http::ErrorResponse;

/// Runs the handler if the request fits the checksum that it has `stated`.
pub(super) fn handler(
    head: &Fields,
    stated: &[u8],
    body: Vec<u8>,
    handler: impl FnOnce(Vec<u8>) -> Handler,
) -> Handler {
    let found = checksum::of_http(head.get(":path").unwrap_or_default(), &body);
    if stated.eq_ignore_ascii_case(found.as_bytes()) {
        handler(body)
    } else {
        let problem = Problem::new(Class::Retry, "wrong_checksum", checksum::MISMATCH);
        std::future::ready(Ok(ErrorResponse(problem).into_response())).boxed()
    }
}

/// Gives the response a checksum if its request has one. That includes refusals which never reach a route, because a
/// client that checks its answers would take them for damage.
pub(super) fn answering(head: Option<&Fields>, handler: Handler) -> Handler {
    if head.is_none_or(|head| head.get(checksum::HEADER).is_none()) {
        return handler;
    }
    handler.and_then(|response| with_checksum(response).map(Ok)).boxed()
}

/// Only a JSON document gets one. A live feed has no end, and a backup's parts have checksums of their own.
async fn with_checksum(response: Response) -> Response {
    if response.headers().get(CONTENT_TYPE).is_none_or(|name| name != "application/json") {
        return response;
    }
    let (head, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.expect("a JSON document is in memory");
    let checksum = checksum::of_http(head.status.as_str().as_bytes(), &body);
    (head, [(checksum::HEADER, checksum)], body).into_response()
}
