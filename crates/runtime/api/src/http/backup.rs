//! What `meridian backup take` asks of a node: a cut, its replicas' snapshots, and their records.
//!
//! Invariant: however many backups run, a node does one step for them at a time, off the network's
//! threads, and no faster than it would serve a peer's copy.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Request};
use axum::http::Uri;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use ledger::{ArchiveOffset, CutTag, PartitionId};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};
use wire::{Class, Problem};

use super::pages::parameters;
use super::{Caller, ErrorResponse, SMALL_BYTES_MAX, request};
use crate::Backend;

const BYTES_PER_SECOND: f64 = 64e6;

/// When the next step may begin.
type Turn = Extension<Arc<Mutex<Instant>>>;
type Partition = Result<Path<u16>, PathRejection>;

pub(super) fn routes() -> Router {
    Router::new()
        .route("/v1/backup/cuts", post(begin_cut))
        .route("/v1/backup/partitions/{partition}/snapshot", get(snapshot))
        .route("/v1/backup/partitions/{partition}/records", get(records))
        .layer(Extension(Arc::new(Mutex::new(Instant::now()))))
}

async fn begin_cut(session: Caller, request: Request) -> Result<Json<Value>, ErrorResponse> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Order {
        tag: String,
    }
    let body = request::body(request, SMALL_BYTES_MAX).await;
    let backend = session.operators_backend().ok_or_else(Problem::forbidden)?;
    let tag = request::object::<Order>(&body?)?.tag.parse();
    backend.begin_cut(CutTag(
        tag.map_err(|_| Problem::invalid("invalid_tag", "a tag is a 64-bit number"))?,
    ));
    Ok(Json(json!({})))
}

async fn snapshot(
    session: Caller,
    turn: Turn,
    partition: Partition,
) -> Result<Vec<u8>, ErrorResponse> {
    let read = |backend: &dyn Backend, partition| Some(backend.snapshot(partition)?.to_bytes());
    step(session, turn, partition, "snapshot", read).await
}

async fn records(
    session: Caller,
    turn: Turn,
    partition: Partition,
    uri: Uri,
) -> Result<Vec<u8>, ErrorResponse> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Parameters {
        from: ArchiveOffset,
        to: ArchiveOffset,
    }
    let Parameters { from, to } = parameters(&uri)?;
    step(session, turn, partition, "such records", move |backend, it| backend.records(it, from..to))
        .await
}

async fn step(
    Extension(session): Caller,
    Extension(turn): Turn,
    partition: Partition,
    what: &str,
    read: impl FnOnce(&dyn Backend, PartitionId) -> Option<Vec<u8>> + Send + 'static,
) -> Result<Vec<u8>, ErrorResponse> {
    session.operator().ok_or_else(Problem::forbidden)?;
    let Path(partition) =
        partition.map_err(|_| Problem::invalid("invalid_partition", "a partition is a number"))?;
    let mut turn = turn.lock_owned().await;
    sleep_until(*turn).await;
    let read = move || {
        let (began, bytes) =
            (Instant::now(), read(session.operators_backend()?, PartitionId(partition))?);
        *turn = began + Duration::from_secs_f64(bytes.len() as f64 / BYTES_PER_SECOND);
        Some(bytes)
    };
    let missing = || {
        Problem::new(
            Class::Retry,
            "not_here",
            format!("it has no {what} of partition {partition} now"),
        )
    };
    Ok(tokio::task::spawn_blocking(read).await.ok().flatten().ok_or_else(missing)?)
}
