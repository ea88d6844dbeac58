//! The route with which operators learn which certificates are in use at this node.
//!
//! A node that is out of touch answers too. The answer shows nothing of the ledger, and the nodes' new
//! certificates, which may be what the cluster is waiting for, are issued from it.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use config::Sightings;

use super::Shared;
use crate::backend::Operator;

pub(super) async fn sightings(
    State(shared): State<Arc<Shared>>,
    Extension(Operator { backend, .. }): Extension<Operator>,
) -> Json<Sightings> {
    Json(Sightings {
        in_touch: backend.is_in_touch(),
        roots: backend.trust().map(|trust| trust.roots().names()).unwrap_or_default(),
        own: backend.certificate(),
        callers: shared.callers.sightings(),
        ranges: shared.policy.current().ranges().collect(),
    })
}
