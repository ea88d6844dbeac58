//! The route with which an operator states that machines have their newest disks, for `meridian vouch`.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::{Extension, Json};
use config::{VouchRequest, Vouched};
use service::{RetryReason, Status};
use wire::{Class, Problem};

use super::policy::not_saved;
use super::{Caller, ErrorResponse, SMALL_BYTES_MAX, Shared, request, status};
use crate::backend::Operator;

/// Answers once the word is in this node's policy, and on its disk. The node spreads it to its peers.
pub(super) async fn vouch(
    State(shared): State<Arc<Shared>>,
    session: Caller,
    Extension(Operator { backend, .. }): Extension<Operator>,
    request: Request,
) -> Result<Json<Vouched>, ErrorResponse> {
    let asked: VouchRequest = request::object(&request::body(request, SMALL_BYTES_MAX).await?)?;
    if asked.starts.is_empty() {
        return Err(Problem::invalid("no_machines", "`starts` must name a machine").into());
    }
    let refusal = match backend.is_witness() {
        true => Some("no data node believes the witness; send this to a data node".to_owned()),
        false => mismatch(&asked, &*status(session.clone()).await?),
    };
    if let Some(message) = refusal {
        return Err(Problem::new(Class::Conflict, "order_refused", message).into());
    }
    let (file, turn) = (shared.policy.clone(), session.lanes.policy.turn().await);
    if !file.has_room_for_notes() {
        return Err(Problem::from(RetryReason::Overloaded).into());
    }
    let (stamp, certificate) = (session.stamp(), session.serial());
    let save = move || {
        let policy = file.change(|policy| policy.vouch(&asked, stamp, certificate));
        policy.map(|policy| policy.vouched(&asked))
    };
    Ok(Json(turn.run(save).await.map_err(not_saved)?))
}

/// Why the request is not about the processes that run now. The operator has then looked at other disks.
fn mismatch(asked: &VouchRequest, status: &Status) -> Option<String> {
    asked.starts.iter().find_map(|(name, start)| {
        let Some(node) = status.nodes.iter().find(|node| node.name == *name) else {
            return Some("`starts` names a machine that the cluster does not have".to_owned());
        };
        match &node.start {
            None => Some(format!("{name} is down, or out of the reach of {}", status.seen_by)),
            Some(present) if present != start => Some(format!(
                "{name} has started again since; check its disk again, and vouch for its present start"
            )),
            Some(_) => None,
        }
    })
}
