//! The routes of a standby in a far region. Only the operator `standby` may use them.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::{Extension, Json};
use config::Standby;
use service::StandbyReport;
use wire::{Class, Problem};

use super::{BATCH_BYTES_MAX, Caller, ErrorResponse, Shared, request};
use crate::StandbyLink;
use crate::backend::Operator;
use crate::standby::PolicyToSave;

fn link_of(operator: &Operator) -> Result<&StandbyLink, Problem> {
    let refusal = |why| Problem::new(Class::Forbidden, "forbidden", why);
    if operator.name != service::standby_operator() {
        return Err(refusal("only the operator `standby` may make this call"));
    }
    operator.backend.standby().ok_or_else(|| refusal("a standby calls only the data nodes"))
}

pub(super) async fn report(
    State(shared): State<Arc<Shared>>,
    session: Caller,
    Extension(operator): Extension<Operator>,
    request: Request,
) -> Result<Json<PolicyToSave>, ErrorResponse> {
    let body = request::body(request, BATCH_BYTES_MAX).await?;
    let (link, policy) = (link_of(&operator)?, shared.policy.current());
    let report: StandbyReport = request::object(&body)?;
    config::check_name(&report.machine).map_err(|why| Problem::invalid("invalid_machine", why))?;
    let id = report.standby;
    if policy.has_given_up(id) {
        let message = format!("the ledger has given up the standby {id}, or has a later one");
        return Err(Problem::new(Class::Conflict, "standby_given_up", message).into());
    }
    // Nothing is gained by waiting for a standby that has no cut yet.
    if report.position.is_some() && policy.standby_of(link.ledger) != Some(id) {
        let standby = Standby { id, is_given_up: false, of: link.ledger, set: session.stamp() };
        shared.policy.enforce(|policy| policy.merge_standby(Some(standby)));
    }
    operator.backend.standby_reported(&report);
    Ok(Json(link.hear(report, operator.may_watch().then_some(&shared.policy))))
}
