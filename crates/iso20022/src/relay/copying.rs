//! Copies the messages that another relay has and this one lacks, as after a stop or with a new disk.
//!
//! Relays need no consensus, because a message never changes. Each only has to end up with all of them.
//!
//! Invariant: the stored position passes a message only once this relay has it durably, or it has expired.

use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::link::Link;
use super::protocol::{Envelope, Listing, Position};
use super::store::Store;
use super::{LISTED_MAX, Retention};

const INTERVAL: Duration = Duration::from_millis(250);
const COPIES_AT_ONCE: usize = 128;

pub async fn copy_from(peer: Link, store: Store, retention: Retention) {
    let mut is_failing = false;
    loop {
        let result = catch_up(&peer, &store, retention).await;
        if let Err(error) = &result
            && !is_failing
            && peer.is_up()
        {
            tracing::warn!("cannot copy from the relay at {}: {error:#}", peer.address);
        }
        is_failing = result.is_err();
        tokio::time::sleep(INTERVAL).await;
    }
}

async fn catch_up(peer: &Link, store: &Store, retention: Retention) -> Result<()> {
    let mut position: Position = store.copied_through(peer.address.to_string()).await?;
    let mut is_far_behind = false;
    loop {
        let Listing { mut messages, next } = peer.list("messages", position).await?;
        let is_full = messages.len() == usize::from(LISTED_MAX);
        messages.retain(|it| it.stored_at >= retention.oldest_kept());
        let copies = stream::iter(store.missing(messages).await?).map(|it| copy(peer, store, it));
        copies.buffer_unordered(COPIES_AT_ONCE).try_collect::<()>().await?;
        if std::mem::replace(&mut position, next) != next {
            store.set_copied_through(peer.address.to_string(), next).await?;
        }
        is_far_behind |= is_full;
        if !is_full {
            break;
        }
    }
    if is_far_behind {
        tracing::info!(event = "caught_up", "this relay has every message of {}", peer.address);
    }
    Ok(())
}

/// The sender was told that its message is stored, so its quota no longer matters.
async fn copy(peer: &Link, store: &Store, envelope: Envelope) -> Result<()> {
    let Some(body) = peer.get(envelope.sender, &envelope.key).await? else { return Ok(()) };
    store.put(envelope, body, u64::MAX).await.map(drop)
}
