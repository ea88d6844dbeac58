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
    let view = telemetry::recent(status(session.clone()).await?, since);
    if !operator.may_watch() {
        return Ok(Json(ConsoleViews { views: vec![sorted(view.without_accounts())] }));
    }
    let mut view = sorted(view);
    view["duties"] = sorted(shared.duties.latest(&session).filter(|it| it.is_complete()));
    Ok(Json(ConsoleViews { views: vec![view] }))
}
