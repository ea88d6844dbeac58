//! The relay's HTTP API, and who may read what.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::{get, put};
use axum::{Extension, Json, Router};
use bytes::Bytes;
use config::{Certificate, Identity, Site};
use serde::Deserialize;
use serde_json::{Value, json};
use service::Caller;
use wire::{Class, Problem, text};

use super::copying::Copier;
use super::protocol::{CATCHING_UP, Envelope, Listing, Position};
use super::readers::Readers;
use super::revocations::Revocations;
use super::store::{Lookup, Put, Source, Store};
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
    store: Arc<Store>,
    copier: Arc<Copier>,
    revocations: Revocations,
    readers: Readers,
    /// A backup has none, because it takes no message from a member.
    quota: Option<u64>,
    writes: Shares,
    reads: Shares,
}

impl Relay {
    pub fn new(
        store: Arc<Store>,
        copier: Arc<Copier>,
        revocations: Revocations,
        readers: Readers,
        quota: Option<u64>,
    ) -> Self {
        let (writes, reads) =
            (Shares::new(WRITES_PER_HOLDER_MAX), Shares::new(READS_PER_HOLDER_MAX));
        Self { store, copier, revocations, readers, quota, writes, reads }
    }
}

pub fn routes(relay: Arc<Relay>, site: Option<Site>) -> Router {
    let site = Json(json!({ "site": site.map(|it| it.to_string()) }));
    Router::new()
        .route("/v1/messages/{key}", put(store))
        .route("/v1/messages/{sender}/{key}", get(fetch))
        .route("/v1/messages", get(list_all))
        .route("/v1/recalls", get(list_recalls))
        .route("/v1/status", get(status))
        .route("/v1/site", get(async move || site))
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
    } else if !["/livez", "/v1/site"].contains(&request.uri().path()) {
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
    let quota = relay.quota.ok_or_else(|| {
        Problem::new(
            Class::Forbidden,
            "forbidden",
            "this relay is a backup, and only copies from others",
        )
    })?;
    let to = text::member(&query_of::<To>(request.uri())?.to)?;
    let is_plain = key.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if !is_plain || key.len() > KEY_LEN_MAX {
        let message =
            format!("a key is up to {KEY_LEN_MAX} letters, digits, hyphens, underscores and dots");
        return Err(Problem::invalid("invalid_key", message).into());
    }
    let body = message_in(request.into_body()).await?;
    let envelope = Envelope { sender, key, to, stored_at: unix_seconds(), digest: None };
    match relay.store.put(envelope, body, Source::Sender { quota }).await.map_err(unavailable)? {
        Put::Stored => Ok(StatusCode::CREATED),
        Put::Repeated => Ok(StatusCode::OK),
        Put::Conflict => Err(Problem::conflict().into()),
        Put::Full => {
            Err(retry("disk_full", "only the reserve of this relay's disk is left").into())
        }
        Put::OverQuota => {
            let message =
                format!("your messages fill your quota of {quota} bytes; ask the operator");
            Err(Problem::new(Class::RateLimited, "quota_exceeded", message).into())
        }
    }
}

/// Others are not even told whether the message exists.
async fn fetch(
    State(relay): State<Arc<Relay>>,
    Extension(caller): Extension<Caller>,
    Extension(certificate): Extension<Certificate>,
    Segments((sender, key)): Segments<(String, String)>,
) -> Result<Bytes, Failure> {
    let sender = text::member(&sender)?;
    if let Identity::Operator(name) = certificate.identity {
        relay.readers.admit(name, sender, &key)?;
    }
    // It is asked before the message is looked for, or a copy that arrived in between would be denied.
    let had_caught_up = relay.copier.has_caught_up();
    match relay.store.get(sender, key).await.map_err(unavailable)? {
        Lookup::Found(to, body) if caller.acts_for(sender) || caller.acts_for(to) => Ok(body),
        lookup if lookup == Lookup::Damaged || !had_caught_up || !relay.copier.has_caught_up() => {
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
    let peers = Vec::from_iter(relay.copier.peers.iter().map(|peer| {
        let behind_ms = relay.copier.behind(peer).map(|time| time.as_millis() as u64);
        json!({ "address": *peer.link.address, "up": peer.link.is_up(), "behind_ms": behind_ms })
    }));
    let takes_messages = relay.quota.is_some() && relay.store.takes_messages().await;
    Ok(Json(json!({
        "peers": peers, "quota_bytes": relay.quota.unwrap_or(0), "used_bytes": used,
        "takes_messages": takes_messages, "damaged": relay.store.is_damaged(),
    })))
}

fn forbidden(whose: &str) -> Problem {
    Problem::new(Class::Forbidden, "forbidden", format!("this needs the certificate of {whose}"))
}

fn unavailable(error: anyhow::Error) -> Problem {
    retry("storage_failed", format!("the relay's storage failed: {error:#}"))
}
