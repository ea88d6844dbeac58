//! The route for this node's view in the console. Only operators may use it, because the view names
//! the busiest accounts.

use std::sync::Arc;

use axum::extract::State;
use axum::http::Uri;
use axum::{Extension, Json};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::Value;

use super::{Caller, ErrorResponse, Shared, status};
use crate::backend::Operator;
use crate::json::sorted;

#[derive(JsonSchema, Serialize)]
pub(super) struct ConsoleViews {
    #[schemars(extend("items" = { "type": "object" }))]
    views: Vec<Value>,
}

/// Returns this node's view as a list of one, which is the format in which the console's proxy
/// returns all nodes' views.
pub(super) async fn views(
    State(shared): State<Arc<Shared>>,
    session: Caller,
    operator: Extension<Operator>,
    uri: Uri,
) -> Result<Json<ConsoleViews>, ErrorResponse> {
    let since =
        uri.query().and_then(|query| query.strip_prefix("since=")?.parse().ok()).unwrap_or(0);
    let mut status = status(session.clone()).await?;
    let certificate = operator.backend.certificate();
    status.warnings.extend(certificate.and_then(|it| it.expiry_warning(&status.seen_by)));
    if !operator.may_watch() {
        let view = telemetry::recent(status, since).without_accounts();
        return Ok(Json(ConsoleViews { views: vec![sorted(view)] }));
    }
    let duties = shared.duties.latest(&session);
    status.warnings.extend(duties.iter().flat_map(|it| it.warnings()));
    let mut view = sorted(telemetry::recent(status, since));
    view["duties"] = sorted(duties.filter(|it| it.is_complete()));
    Ok(Json(ConsoleViews { views: vec![view] }))
}
