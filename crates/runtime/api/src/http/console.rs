//! The routes for the console's page and for this node's view. Only operators may use them, because
//! the view names the busiest accounts.

use axum::extract::Request;
use axum::http::Uri;
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use wire::{Class, Problem};

use super::{Caller, ErrorResponse, status};

pub(super) fn routes() -> Router {
    console::page()
        .route("/console/views", get(views))
        .route_layer(middleware::from_fn(operators_only))
}

async fn operators_only(
    session: Caller,
    request: Request,
    next: Next,
) -> Result<Response, ErrorResponse> {
    let refusal = || {
        Problem::new(Class::Forbidden, "forbidden", "the console needs an operator's certificate")
    };
    session.operator().ok_or_else(refusal)?;
    Ok(next.run(request).await)
}

/// Returns this node's view as a list of one, which is the format in which the console's proxy
/// returns all nodes' views.
async fn views(session: Caller, uri: Uri) -> Result<Json<Value>, ErrorResponse> {
    let since =
        uri.query().and_then(|query| query.strip_prefix("since=")?.parse().ok()).unwrap_or(0);
    let is_in_touch = session.operators_backend().is_some_and(|it| it.is_in_touch());
    let view = telemetry::recent(status(session).await?, since);
    // A node that is out of touch may have missed the revocation of the caller's certificate.
    Ok(Json(json!({ "views": [if is_in_touch { view } else { view.without_accounts() }] })))
}
