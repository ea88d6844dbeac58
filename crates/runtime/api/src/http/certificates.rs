//! The route with which operators learn which certificates are in use at this node.
//!
//! A node that is out of touch answers too. The answer shows nothing of the ledger, and the nodes' new
//! certificates, which may be what the cluster is waiting for, are issued from it.

use std::sync::Arc;

use axum::Json;
use axum::routing::{MethodRouter, get};
use config::{PolicyFile, Sightings};
use wire::Problem;

use super::{Caller, ErrorResponse};
use crate::callers::Callers;

pub(super) fn route(policy: Arc<PolicyFile>, callers: Arc<Callers>) -> MethodRouter {
    get(async move |session: Caller| {
        let backend = session.operators_backend().ok_or_else(Problem::forbidden)?;
        Ok::<_, ErrorResponse>(Json(Sightings {
            in_touch: backend.is_in_touch(),
            own: backend.certificate(),
            callers: callers.sightings(),
            ranges: policy.current().ranges().collect(),
        }))
    })
}
