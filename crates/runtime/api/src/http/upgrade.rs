//! The route that switches the ledger to later rules, for `meridian upgrade`.
//!
//! A node that does not know the rules stops at the entry that switches to them. The request is
//! therefore refused unless every machine is up, and has said in its handshake that it knows them.

use std::time::Duration;

use axum::extract::Request;
use axum::{Extension, Json};
use ledger::{Rules, Upgrade};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use service::RetryReason;
use tokio::time::{Instant, sleep};
use wire::{Class, Problem};

use super::{Caller, ErrorResponse, SMALL_BYTES_MAX, request, status};
use crate::backend::Operator;

const PATIENCE: Duration = Duration::from_secs(1);
const POLL_EVERY: Duration = Duration::from_millis(1);

#[derive(JsonSchema, Serialize)]
pub(super) struct Upgraded {
    /// The rules at this node when the request arrived.
    before: Option<u8>,
    /// How long this node waited for them.
    ms: u64,
    rules: u8,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct UpgradeRequest {
    rules: u8,
}

/// Answers once the rules are in force at this node.
pub(super) async fn upgrade(
    session: Caller,
    Extension(Operator { backend, .. }): Extension<Operator>,
    request: Request,
) -> Result<Json<Upgraded>, ErrorResponse> {
    let refused = |why| Problem::new(Class::Conflict, "upgrade_refused", why);
    let body = request::body(request, SMALL_BYTES_MAX).await?;
    let wanted = request::object::<UpgradeRequest>(&body)?.rules;
    let rules = Rules::try_from(wanted).map_err(|unknown| refused(unknown.to_string()))?;

    let (started, mut view) = (Instant::now(), status(session.clone()).await?);
    let before = view.rules;
    // An earlier `meridian upgrade` would report success, and the operator would take the upgrade for finished.
    if rules < Rules::NEWEST && before == Some(wanted) {
        let why = format!("it knows rules {}; run the command of its release", Rules::NEWEST);
        return Err(refused(why).into());
    }
    if before < Some(wanted) {
        view.obstacle_to_rules(wanted).map_or(Ok(()), |why| Err(refused(why)))?;
        backend.upgrade(Upgrade { rules, attribution: Some(session.attribution()) });
    }
    while view.rules < Some(wanted) {
        if started.elapsed() > PATIENCE {
            return Err(Problem::from(RetryReason::OutcomeUnknown).into());
        }
        sleep(POLL_EVERY).await;
        view = status(session.clone()).await?;
    }
    let ms = started.elapsed().as_millis() as u64;
    Ok(Json(Upgraded { before, ms, rules: view.rules.unwrap_or(wanted) }))
}
