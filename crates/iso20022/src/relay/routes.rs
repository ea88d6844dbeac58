//! The relay's HTTP API, and who may read what.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::{get, put};
use axum::{Extension, Json, Router};
use config::Certificate;
use serde::Deserialize;
use serde_json::{Value, json};
use service::Caller;
use wire::{Class, Problem, text};

use super::copying::Peer;
use super::protocol::{CATCHING_UP, Envelope, Listing, Position};
use super::revocations::Revocations;
use super::store::{Put, Store};
use super::{LISTED_MAX, unix_seconds};
use crate::http::{Failure, Segments, message_in, query_of, retry};
use crate::shares::Shares;

const KEY_LEN_MAX: usize = 64;
/// A gateway fetches and checks each, for one page of its inbox.
const RECALLS_LISTED_MAX: u16 = 100;

/// A further write gets 429. That leaves room for others in the store's queue.
const WRITES_PER_HOLDER_MAX: usize = 1_024;
/// A further read waits. That leaves reading threads for others.
const READS_PER_HOLDER_MAX: usize = 4;

pub struct Relay {
    store: Store,
    revocations: Revocations,
    peers: Vec<Arc<Peer>>,
    quota: u64,
    writes: Shares,
    reads: Shares,
}

impl Relay {
    pub fn new(store: Store, revocations: Revocations, peers: Vec<Arc<Peer>>, quota: u64) -> Self {
        let (writes, reads) =
            (Shares::new(WRITES_PER_HOLDER_MAX), Shares::new(READS_PER_HOLDER_MAX));
        Self { store, revocations, peers, quota, writes, reads }
    }
}

pub fn routes(relay: Arc<Relay>) -> Router {
    Router::new()
        .route("/v1/messages/{key}", put(store))
        .route("/v1/messages/{sender}/{key}", get(fetch))
        .route("/v1/messages", get(list_all))
        .route("/v1/recalls", get(list_recalls))
        .route("/v1/status", get(status))
        .route("/livez", get(async || "ok\n"))
        .layer(from_fn_with_state(relay.clone(), admit))
        .with_state(relay)
}

/// A connection can outlast its certificate, so every request is checked.
async fn admit(
    State(relay): State<Arc<Relay>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let certificate: &Certificate =
        request.extensions().get().ok_or_else(|| forbidden("a member or an operator"))?;
    relay.revocations.admit(certificate)?;
    let caller =
        certificate.identity.caller().ok_or_else(|| forbidden("a member or an operator"))?;
    let _place = if request.method() == Method::PUT {
        let busy = |_| {
            Problem::new(
                Class::RateLimited,
                "rate_limited",
                "too many of your messages wait for the disk",
            )
        };
        Some(relay.writes.of(&certificate.identity).try_acquire_owned().map_err(busy)?)
    } else if request.uri().path() != "/livez" {
        relay.reads.of(&certificate.identity).acquire_owned().await.ok()
    } else {
        None
    };
    request.extensions_mut().insert(caller);
    Ok(next.run(request).await)
}

#[derive(Deserialize)]
struct To {
    to: String,
}

#[derive(Deserialize)]
struct After {
    #[serde(default)]
    after: Position,
}

async fn store(
    State(relay): State<Arc<Relay>>,
    Extension(caller): Extension<Caller>,
    Segments(key): Segments<String>,
    request: Request,
) -> Result<StatusCode, Failure> {
    let sender = caller.member().ok_or_else(|| forbidden("a member"))?;
    let to = text::member(&query_of::<To>(request.uri())?.to)?;
    let is_plain = key.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if !is_plain || key.len() > KEY_LEN_MAX {
        let message =
            format!("a key is up to {KEY_LEN_MAX} letters, digits, hyphens, underscores and dots");
        return Err(Problem::invalid("invalid_key", message).into());
    }
    let body = message_in(request.into_body()).await?;
    let envelope = Envelope { sender, key, to, stored_at: unix_seconds() };
    match relay.store.put(envelope, body, relay.quota).await.map_err(unavailable)? {
        Put::Stored => Ok(StatusCode::CREATED),
        Put::Repeated => Ok(StatusCode::OK),
        Put::Conflict => Err(Problem::conflict().into()),
        Put::OverQuota => {
            let message =
                format!("your messages fill your quota of {} bytes; ask the operator", relay.quota);
            Err(Problem::new(Class::RateLimited, "quota_exceeded", message).into())
        }
    }
}

/// Others are not even told whether the message exists.
async fn fetch(
    State(relay): State<Arc<Relay>>,
    Extension(caller): Extension<Caller>,
    Segments((sender, key)): Segments<(String, String)>,
) -> Result<Vec<u8>, Failure> {
    let sender = text::member(&sender)?;
    // Until then, this relay's disk may be empty or old.
    let has_caught_up = Peer::have_been_copied(&relay.peers);
    match relay.store.get(sender, key).await.map_err(unavailable)? {
        Some((to, body)) if caller.acts_for(sender) || caller.acts_for(to) => Ok(body),
        _ if !has_caught_up => {
            Err(retry(CATCHING_UP, "this relay may not have copied the message yet; ask another")
                .into())
        }
        _ => Err(Problem::new(
            Class::NotFound,
            "unknown_message",
            "this relay has no such message for you",
        )
        .into()),
    }
}

async fn list_recalls(
    State(relay): State<Arc<Relay>>,
    Extension(caller): Extension<Caller>,
    uri: Uri,
) -> Result<Json<Listing>, Failure> {
    let member = caller.member().ok_or_else(|| forbidden("a member"))?;
    let listing =
        relay.store.list(Some(member), query_of::<After>(&uri)?.after, RECALLS_LISTED_MAX);
    Ok(Json(listing.await.map_err(unavailable)?))
}

async fn list_all(
    State(relay): State<Arc<Relay>>,
    Extension(caller): Extension<Caller>,
    uri: Uri,
) -> Result<Json<Listing>, Failure> {
    if caller != Caller::Operator {
        return Err(forbidden("an operator").into());
    }
    let listing = relay.store.list(None, query_of::<After>(&uri)?.after, LISTED_MAX);
    Ok(Json(listing.await.map_err(unavailable)?))
}

/// A member is shown only its own usage.
async fn status(
    State(relay): State<Arc<Relay>>,
    Extension(caller): Extension<Caller>,
) -> Result<Json<Value>, Failure> {
    let mut used = relay.store.usage().await.map_err(unavailable)?;
    used.retain(|&member, _| caller.acts_for(member));
    let peers = Vec::from_iter(relay.peers.iter().map(|peer| {
        let behind_ms = peer.behind_by().map(|time| time.as_millis() as u64);
        json!({ "address": *peer.link.address, "up": peer.link.is_up(), "behind_ms": behind_ms })
    }));
    Ok(Json(json!({ "peers": peers, "quota_bytes": relay.quota, "used_bytes": used })))
}

fn forbidden(whose: &str) -> Problem {
    Problem::new(Class::Forbidden, "forbidden", format!("this needs the certificate of {whose}"))
}

fn unavailable(error: anyhow::Error) -> Problem {
    retry("storage_failed", format!("the relay's storage failed: {error:#}"))
}
