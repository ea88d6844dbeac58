//! The routes of a standby in a far region. Only the operator `standby` may use them.
//!
//! A standby copies all day, so the audit log gets one entry for each of its certificates, and not one an
//! hour as for a backup. No data leaves before it has that entry.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::Uri;
use axum::{Extension, Json};
use config::{Policy, Stamp, Standby, Succession};
use ledger::Epoch;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use service::{Operation, StandbyReport, Standing};
use uuid::Uuid;
use wire::{Class, Problem};

use super::backup::{Partition, not_here, paced, partition_of, range};
use super::closure::check_standing;
use super::pages::parameters;
use super::{BATCH_BYTES_MAX, Caller, ErrorResponse, SMALL_BYTES_MAX, Shared, request};
use crate::StandbyLink;
use crate::backend::Operator;
use crate::standby::PolicyToSave;

/// One answer has the records of about a second of the busiest partition, so that a round needs few round trips.
const RECORDS_LEN: usize = 2 << 20;

#[derive(Deserialize, JsonSchema, Serialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CutEpoch {
    #[schemars(with = "u64")]
    epoch: Epoch,
}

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
    for name in report.neighbours.iter().chain([&report.machine]) {
        config::check_name(name).map_err(|why| Problem::invalid("invalid_machine", why))?;
    }
    let id = report.standby;
    if policy.has_given_up(id) {
        let message = format!("the ledger has given up the standby {id}, or has a later one");
        return Err(Problem::new(Class::Conflict, "standby_given_up", message).into());
    }
    if policy.standby_of(link.ledger) != Some(id) {
        let mut verdict = Ok(());
        shared.policy.enforce(|policy| {
            verdict = admit(policy, link.ledger, &report, session.stamp());
        });
        verdict?;
    }
    operator.backend.standby_reported(&report);
    Ok(Json(link.hear(report, operator.may_watch().then_some(&shared.policy))))
}

/// Takes the first reports of a new standby. A closed ledger takes none, because it could then move a
/// second time, and both standbys would go on with the same money.
fn admit(
    policy: &mut Policy,
    ledger: Uuid,
    report: &StandbyReport,
    set: Stamp,
) -> Result<(), Problem> {
    let standing = policy.standing_of(ledger);
    if standing == Standing::Moved {
        let message = "the ledger has moved to another standby";
        return Err(Problem::new(Class::Conflict, "standby_given_up", message));
    }
    check_standing(standing, Operation::ChangeStandby)?;
    // Nothing is gained by waiting for a standby that has no cut yet.
    let standby = Standby { id: report.standby, is_given_up: false, of: ledger, set };
    policy.merge_standby(report.position.is_some().then_some(standby));
    Ok(())
}

pub(super) async fn succession(
    Extension(operator): Extension<Operator>,
) -> Result<Json<Succession>, ErrorResponse> {
    link_of(&operator)?;
    Ok(Json(Succession { word: operator.backend.sign_succession() }))
}

pub(super) async fn hear_succession(
    session: Caller,
    Extension(operator): Extension<Operator>,
    request: Request,
) -> Result<Json<Succession>, ErrorResponse> {
    let body = request::body(request, SMALL_BYTES_MAX).await?;
    link_of(&operator)?;
    if let Succession { word: Some(word) } = request::object(&body)? {
        session.lanes.policy.run(move || operator.backend.hear_succession(&word)).await;
    }
    Ok(Json(Succession::default()))
}

pub(super) async fn make_cut(
    Extension(operator): Extension<Operator>,
    request: Request,
) -> Result<Json<CutEpoch>, ErrorResponse> {
    request::body(request, BATCH_BYTES_MAX).await?;
    let epoch = link_of(&operator)?.new_cut(&operator.backend).await;
    let late = || Problem::new(Class::Retry, "no_cut", "the ledger has made no cut in time");
    Ok(Json(CutEpoch { epoch: epoch.ok_or_else(late)? }))
}

pub(super) async fn snapshot(
    State(shared): State<Arc<Shared>>,
    session: Caller,
    Extension(operator): Extension<Operator>,
    partition: Partition,
    uri: Uri,
) -> Result<Vec<u8>, ErrorResponse> {
    let (link, partition) = (link_of(&operator)?, partition_of(partition)?);
    let CutEpoch { epoch } = parameters(&uri)?;
    audit(&shared, &session).await?;
    let part = link.part(partition, epoch).await;
    let encode = move || Some(with_len(part?.state.to_bytes()));
    Ok(paced(&shared, &session, encode).await.ok_or_else(|| not_here("such cut", partition))?)
}

pub(super) async fn records(
    State(shared): State<Arc<Shared>>,
    session: Caller,
    Extension(operator): Extension<Operator>,
    partition: Partition,
    uri: Uri,
) -> Result<Vec<u8>, ErrorResponse> {
    link_of(&operator)?;
    let (partition, mut wanted) = (partition_of(partition)?, range(&uri)?);
    audit(&shared, &session).await?;
    let read = move || {
        let mut records = operator.backend.records(partition, wanted.clone())?;
        let mut last_len = records.len();
        while last_len > 0 && records.len() < RECORDS_LEN {
            wanted.start.0 += last_len as u64;
            let more = operator.backend.records(partition, wanted.clone()).unwrap_or_default();
            last_len = more.len();
            records.extend(more);
        }
        Some(with_len(records))
    };
    Ok(paced(&shared, &session, read).await.ok_or_else(|| not_here("such records", partition))?)
}

fn with_len(bytes: Vec<u8>) -> (Vec<u8>, usize) {
    let len = bytes.len();
    (bytes, len)
}

async fn audit(shared: &Shared, session: &Caller) -> Result<(), Problem> {
    let what = format!("copy the ledger for a standby, with the certificate {}", session.serial());
    let note = config::note("follow", session.serial(), session.stamp(), what);
    shared.audited(shared.keep_note(note).await?).await
}
