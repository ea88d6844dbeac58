//! Copies the messages that another relay has and this one lacks, as after a stop or with a new disk.
//!
//! Relays need no consensus, because a message never changes. Each only has to end up with all of them.
//!
//! Invariant: the stored position passes a message only once this relay has it durably, or it has expired.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::link::{Answer, Lane, Link};
use super::protocol::{Envelope, Listing, Position};
use super::store::Store;
use super::{LISTED_MAX, Retention};

const INTERVAL: Duration = Duration::from_millis(250);
const COPIES_AT_ONCE: usize = 128;

pub struct Peer {
    pub link: Link,
    /// This relay has all that the peer had at this time. It is `None` until the first catching up since
    /// this process started.
    copied_as_of: Mutex<Option<Instant>>,
}

impl Peer {
    /// Starts copying, in a task.
    pub fn follow(link: Link, store: Store, retention: Retention) -> Arc<Self> {
        let peer = Arc::new(Self { link, copied_as_of: Mutex::default() });
        tokio::spawn(peer.clone().copy_for_ever(store, retention));
        peer
    }

    /// Whether this relay may say that a message does not exist. A dead peer must not prevent that for good.
    pub fn have_been_copied(peers: &[Arc<Self>]) -> bool {
        let is_copied = |peer: &&Arc<Self>| peer.behind_by().is_some();
        peers.iter().all(|peer| is_copied(&peer) || !peer.link.is_up())
            && 2 * peers.iter().filter(is_copied).count() >= peers.len()
    }

    pub fn behind_by(&self) -> Option<Duration> {
        self.copied_as_of().map(|time| time.elapsed())
    }

    fn copied_as_of(&self) -> MutexGuard<'_, Option<Instant>> {
        self.copied_as_of.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn copy_for_ever(self: Arc<Self>, store: Store, retention: Retention) {
        let (address, mut is_failing) = (&self.link.address, false);
        loop {
            match catch_up(&self.link, &store, retention).await {
                Ok(as_of) => {
                    if self.copied_as_of().replace(as_of).is_none()
                        | std::mem::take(&mut is_failing)
                    {
                        tracing::info!(
                            event = "caught_up",
                            "this relay has every message of {address}"
                        );
                    }
                }
                Err(error) => {
                    if !std::mem::replace(&mut is_failing, true) && self.link.is_up() {
                        tracing::warn!("cannot copy from the relay at {address}: {error:#}");
                    }
                }
            }
            tokio::time::sleep(INTERVAL).await;
        }
    }
}

/// Returns when it asked for the last page.
async fn catch_up(peer: &Link, store: &Store, retention: Retention) -> Result<Instant> {
    let mut position: Position = store.copied_through(peer.address.to_string()).await?;
    loop {
        let asked_at = Instant::now();
        let Listing { mut messages, next } = peer.list("messages", position).await?;
        let is_last = messages.len() < usize::from(LISTED_MAX);
        messages.retain(|it| it.stored_at >= retention.oldest_kept());
        let copies = stream::iter(store.missing(messages).await?).map(|it| copy(peer, store, it));
        copies.buffer_unordered(COPIES_AT_ONCE).try_collect::<()>().await?;
        if std::mem::replace(&mut position, next) != next {
            store.set_copied_through(peer.address.to_string(), next).await?;
        }
        if is_last {
            return Ok(asked_at);
        }
    }
}

/// The sender was told that its message is stored, so its quota no longer matters.
async fn copy(peer: &Link, store: &Store, envelope: Envelope) -> Result<()> {
    let Answer::Has(body) = peer.get(envelope.sender, &envelope.key, Lane::Payments).await? else {
        return Ok(());
    };
    store.put(envelope, body, u64::MAX).await.map(drop)
}
