//! The liveness, readiness and metrics routes, for supervisors, load balancers and Prometheus. Any
//! caller may use them, but only an operator's metrics say anything about individual members.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use schemars::JsonSchema;
use serde::Serialize;
use service::{Call, CallKind, DrainState, Reply, RetryReason};
use telemetry::Business;
use tokio::time::timeout;
use wire::{Class, Problem};

use super::{Caller, ErrorResponse, Shared, status};
use crate::duties::Duties;

/// How long a scrape waits for the members' headroom. The other metrics matter most when the ledger does not answer.
const HEADROOM_WAIT: Duration = Duration::from_secs(1);

#[derive(JsonSchema, Serialize)]
pub(super) struct Liveness {
    live: bool,
}

#[derive(JsonSchema, Serialize)]
pub(super) struct Readiness {
    ready: bool,
}

/// The liveness probe. It fails only when a restart would help, so a node that is busy, behind or
/// cut off is still live.
pub(super) async fn live(session: Caller) -> Result<Json<Liveness>, ErrorResponse> {
    if session.call(Call::Status).await == Reply::Retry(RetryReason::OutcomeUnknown) {
        return Err(Problem::new(
            Class::Retry,
            "not_live",
            "the node's event loop is not responding",
        )
        .into());
    }
    Ok(Json(Liveness { live: true }))
}

/// The readiness probe, which says whether a load balancer should send transfers to this node.
pub(super) async fn ready(session: Caller) -> Result<Json<Readiness>, ErrorResponse> {
    let status = status(session).await?;
    if status.is_ready() {
        return Ok(Json(Readiness { ready: true }));
    }
    let own = status.nodes.iter().find(|node| node.name == status.seen_by);
    let state = match own.map(|node| node.drain_state) {
        Some(DrainState::Drained) => "is drained",
        Some(DrainState::Stopping | DrainState::Stopped) => "is stopping",
        Some(DrainState::Serving | DrainState::Other) | None => "is not ready",
    };
    let why = [vec![format!("{} {state}", status.seen_by)], status.waiting_for].concat();
    Err(Problem::new(Class::Retry, "not_ready", why.join("; ")).into())
}

/// Returns the Prometheus metrics. A node that is too busy to report its status still returns its
/// counters, which are most useful at such a time. A member that is over its own limit gets none.
pub(super) async fn metrics(
    State(shared): State<Arc<Shared>>,
    session: Caller,
) -> Result<impl IntoResponse, ErrorResponse> {
    // The status is also given beyond the limit on reads, so a scrape is charged here.
    let charged =
        session.prepay(CallKind::Read, 1).ok_or(Problem::from(RetryReason::RateLimited))?;
    let status = match status(axum::Extension(charged)).await {
        Err(refusal) if refusal.class == Class::RateLimited => return Err(refusal.into()),
        status => status.ok(),
    };
    let may_watch = session.operator().is_some_and(|it| it.may_watch());
    // The question is logged, so a ledger without caps is spared it.
    let members = if may_watch
        && status.as_ref().is_some_and(|it| it.has_caps && it.is_ready())
        && let Ok(Reply::Members(list)) =
            timeout(HEADROOM_WAIT, session.call(Call::ListMembers)).await
    {
        *list
    } else {
        Default::default()
    };
    let business = may_watch.then(|| {
        let duties = shared.duties.latest(&session);
        Business {
            duties: duties.into_iter().flat_map(Duties::known_times).collect(),
            failures: duties.into_iter().flat_map(Duties::failures).collect(),
            expiries: shared.callers.expiries(),
            members,
        }
    });
    // Writing thousands of series here would hold up the transfers that share this thread.
    let write = move || telemetry::metrics(status.as_deref(), business.as_ref());
    let text = session.lanes.metrics.run(write).await;
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text))
}
