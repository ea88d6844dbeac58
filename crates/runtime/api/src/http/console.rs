//! The route for this node's view in the console. Only operators may use it, because the view names
//! the busiest accounts.

use axum::http::Uri;
use axum::{Extension, Json};
use serde_json::{Value, json};

use super::{Caller, ErrorResponse, status};
use crate::backend::Operator;

/// Returns this node's view as a list of one, which is the format in which the console's proxy
/// returns all nodes' views.
pub(super) async fn views(
    session: Caller,
    operator: Extension<Operator>,
    uri: Uri,
) -> Result<Json<Value>, ErrorResponse> {
    let since =
        uri.query().and_then(|query| query.strip_prefix("since=")?.parse().ok()).unwrap_or(0);
    let is_in_touch = operator.backend.is_in_touch();
    let view = telemetry::recent(status(session).await?, since);
    // A node that is out of touch may have missed the revocation of the caller's certificate.
    Ok(Json(json!({ "views": [if is_in_touch { view } else { view.without_accounts() }] })))
}
