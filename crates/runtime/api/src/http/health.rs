//! What supervisors, load balancers and Prometheus ask. Any caller may: none of it names a member.

use axum::Json;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde_json::{Value, json};
use service::{Call, DrainState, Reply, RetryReason};
use wire::{Class, Problem};

use super::{Caller, ErrorResponse, status};

/// False only where a restart would help. A node that is busy, behind or cut off is live.
pub(super) async fn live(session: Caller) -> Result<Json<Value>, ErrorResponse> {
    if session.call(Call::Status).await == Reply::Retry(RetryReason::OutcomeUnknown) {
        return Err(Problem::new(
            Class::Retry,
            "not_live",
            "the node's deciding thread does not answer",
        )
        .into());
    }
    Ok(Json(json!({ "live": true })))
}

/// Whether a load balancer should send transfers here.
pub(super) async fn ready(session: Caller) -> Result<Json<Value>, ErrorResponse> {
    let status = status(session).await?;
    if status.is_ready() {
        return Ok(Json(json!({ "ready": true })));
    }
    let own = status.nodes.iter().find(|node| node.name == status.seen_by);
    let state = match own.map(|node| node.drain_state) {
        Some(DrainState::Drained) => "is drained",
        Some(DrainState::Stopping | DrainState::Stopped) => "is stopping",
        Some(DrainState::Serving) | None => "is not ready",
    };
    let why = [vec![format!("{} {state}", status.seen_by)], status.waiting_for].concat();
    Err(Problem::new(Class::Retry, "not_ready", why.join("; ")).into())
}

/// A node that is too busy to give its status still gives its counts, which then matter most.
pub(super) async fn metrics(session: Caller) -> impl IntoResponse {
    let status = status(session).await.ok();
    (
        [(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")],
        telemetry::metrics(status.as_deref()),
    )
}
