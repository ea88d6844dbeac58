//! Keeps a relay level with its peers. Relays need no consensus, because a message never changes.
//!
//! Two tasks read each peer's list of keys and digests, and fetch what differs. One follows its end from a stored
//! position, so that a restart costs little. The other walks the whole list again and again, and so mends any
//! loss that nobody has noticed.
//!
//! Invariant: a relay reports itself level only after a whole walk since its start and since its last loss.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use super::link::{Answer, Lane, Link};
use super::protocol::{Envelope, Listing, Position, RECALL_PREFIX};
use super::store::{Lookup, Put, Source, Store};
use super::{LISTED_MAX, Retention, rest_after, unix_seconds};
use crate::ids;

const INTERVAL: Duration = Duration::from_millis(250);
/// The least time between two walks, unless there is a loss.
const WALK_INTERVAL: Duration = Duration::from_secs(60);
const COPIES_AT_ONCE: usize = 128;

pub struct Copier {
    store: Arc<Store>,
    retention: Retention,
    /// Whether the peers can change a text that this relay has. A backup takes no such change.
    takes_corrections: bool,
    pub peers: Vec<Peer>,
    /// The peers list the same messages, so only one at a time is asked for them.
    fetching: tokio::sync::Mutex<()>,
    /// The store's count of losses at which it was found to be complete: see [`Store::is_complete`].
    complete_at: Mutex<Option<u64>>,
}

pub struct Peer {
    pub link: Link,
    progress: Mutex<Progress>,
}

/// Each part names the store's count of losses, and is void once that has risen.
#[derive(Clone, Copy, Default)]
struct Progress {
    /// This relay has copied all that the peer had at this time.
    followed: Option<(u64, Instant)>,
    walked: Option<u64>,
}

impl Peer {
    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Copier {
    /// Starts copying, in tasks.
    pub fn start(
        store: Arc<Store>,
        links: Vec<Link>,
        retention: Retention,
        takes_corrections: bool,
    ) -> Arc<Self> {
        let peers =
            links.into_iter().map(|link| Peer { link, progress: Mutex::default() }).collect();
        let copier = Arc::new(Self {
            store,
            retention,
            takes_corrections,
            peers,
            fetching: Default::default(),
            complete_at: Mutex::default(),
        });
        for place in 0..copier.peers.len() {
            let (follower, walker) = (copier.clone(), copier.clone());
            tokio::spawn(async move { follower.follow(&follower.peers[place]).await });
            tokio::spawn(async move { walker.walk(&walker.peers[place]).await });
        }
        copier
    }

    /// How long ago this relay had, undamaged, all that the peer had.
    pub fn behind(&self, peer: &Peer) -> Option<Duration> {
        let is_checked =
            self.store.is_sound() && peer.progress().walked == Some(self.store.losses());
        self.followed_until(peer).filter(|_| is_checked).map(|time| time.elapsed())
    }

    pub fn is_level(&self) -> bool {
        self.peers.iter().all(|peer| self.behind(peer).is_some())
    }

    /// Whether this relay may say that a message does not exist. A new disk must first have copied from every
    /// peer. One that has done so before need not wait for dead peers, or a restart during a site's outage would
    /// hold up inboxes until its end. But it may have been set back, so it must hear those that run.
    pub fn has_caught_up(&self) -> bool {
        let (followed, others): (Vec<_>, Vec<_>) =
            self.peers.iter().partition(|peer| self.followed_until(peer).is_some());
        let was_complete = *self.complete_at() == Some(self.store.losses());
        let are_others_dead = !followed.is_empty() && others.iter().all(|peer| !peer.link.is_up());
        !self.store.is_damaged() && (others.is_empty() || was_complete && are_others_dead)
    }

    fn complete_at(&self) -> MutexGuard<'_, Option<u64>> {
        self.complete_at.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Call this when `peer` has just been copied.
    async fn note_if_complete(&self, peer: &Peer, losses: u64) -> Result<()> {
        let is_copied =
            |other: &Peer| std::ptr::eq(other, peer) || self.followed_until(other).is_some();
        if *self.complete_at() == Some(losses) {
            return Ok(());
        } else if self.peers.iter().all(is_copied) {
            self.store.note_complete(losses).await?;
        }
        if self.store.is_complete().await? {
            *self.complete_at() = Some(losses);
        }
        Ok(())
    }

    fn followed_until(&self, peer: &Peer) -> Option<Instant> {
        let (losses, time) = peer.progress().followed?;
        (losses == self.store.losses()).then_some(time)
    }

    async fn follow(&self, peer: &Peer) {
        let (address, mut is_failing) = (&peer.link.address, false);
        loop {
            let (losses, was_behind) = (self.store.losses(), self.followed_until(peer).is_none());
            let result = self.catch_up(&peer.link, losses).await;
            if result.is_ok() {
                // If this fails, it is tried again after the next page.
                let _ = self.note_if_complete(peer, losses).await;
            }
            match &result {
                Ok(as_of) => {
                    peer.progress().followed = Some((losses, *as_of));
                    if was_behind || is_failing {
                        tracing::info!(
                            event = "caught_up",
                            "this relay has copied the messages of {address}"
                        );
                    }
                }
                Err(error) if !is_failing && peer.link.is_up() => {
                    tracing::warn!("cannot copy from the relay at {address}: {error:#}");
                }
                Err(_) => {}
            }
            is_failing = result.is_err() && peer.link.is_up();
            sleep(INTERVAL).await;
        }
    }

    /// Returns when it asked for the last page.
    async fn catch_up(&self, peer: &Link, losses: u64) -> Result<Instant> {
        let mut position = self.store.copied_through(peer.address.to_string()).await?;
        loop {
            let asked_at = Instant::now();
            let (next, is_last) = self.copy_page(peer, position).await?;
            if std::mem::replace(&mut position, next) != next {
                self.store.set_copied_through(peer.address.to_string(), next, losses).await?;
            }
            if is_last {
                return Ok(asked_at);
            }
        }
    }

    async fn walk(&self, peer: &Peer) {
        loop {
            let (losses, mut position) = (self.store.losses(), Position(0));
            while losses == self.store.losses() {
                let began = Instant::now();
                match self.copy_page(&peer.link, position).await {
                    Ok((_, true)) => break,
                    Ok((next, false)) => position = next,
                    // Whatever lasts stops the follower too, or shows as a relay that never becomes level.
                    Err(_) => {
                        sleep(INTERVAL).await;
                        continue;
                    }
                }
                let is_urgent = peer.progress().walked != Some(losses);
                rest_after(began, is_urgent).await;
            }
            peer.progress().walked = Some(losses);
            let until = Instant::now() + WALK_INTERVAL;
            while losses == self.store.losses() && Instant::now() < until {
                sleep(INTERVAL).await;
            }
        }
    }

    /// Returns the position after the page, and whether the list ends there.
    async fn copy_page(&self, peer: &Link, after: Position) -> Result<(Position, bool)> {
        let Listing { mut messages, next } = peer.list("messages", after).await?;
        let (is_last, oldest_kept) =
            (messages.len() < usize::from(LISTED_MAX), self.retention.oldest_kept());
        messages.retain(|it| it.stored_at >= oldest_kept);
        let differing = self.store.differing(messages).await?;
        if !differing.is_empty() {
            let _turn = self.fetching.lock().await;
            let copies =
                stream::iter(self.store.differing(differing).await?).map(|it| self.copy(peer, it));
            copies.buffer_unordered(COPIES_AT_ONCE).try_collect::<()>().await?;
        }
        Ok((next, is_last))
    }

    async fn copy(&self, peer: &Link, mut envelope: Envelope) -> Result<()> {
        // A peer that has lost it since will list it again when it has it back.
        let Answer::Has(body) = peer.get(envelope.sender, &envelope.key, Lane::Payments).await?
        else {
            return Ok(());
        };
        // A peer's clock that was ahead must not keep a message here for longer.
        envelope.stored_at = envelope.stored_at.min(unix_seconds());
        let mut put = self.store.put(envelope.clone(), body.clone(), Source::Copy).await?;
        if put == Put::Conflict {
            if self.is_correction(&envelope, &body).await? {
                put = self.store.put(envelope.clone(), body, Source::Correction).await?;
            }
            let (Envelope { sender, key, .. }, address) = (envelope, &peer.address);
            let kept = if put == Put::Stored { "takes that" } else { "keeps its own" };
            tracing::warn!(
                event = "texts_differ",
                "{address} has member {sender}'s {key} in another form; this relay {kept}"
            );
        }
        ensure!(put != Put::Full, "this relay's disk is full");
        Ok(())
    }

    /// Whether the peer's text must replace this relay's: because only it has the digest that its key names, or
    /// because a majority has it. Only a majority's text can have been acknowledged while both sites served.
    async fn is_correction(&self, envelope: &Envelope, theirs: &Bytes) -> Result<bool> {
        let Envelope { sender, key, .. } = envelope;
        let Lookup::Found(_, own) = self.store.get(*sender, key.clone()).await? else {
            return Ok(false);
        };
        let fits_its_key =
            |text: &[u8]| key.strip_prefix(RECALL_PREFIX).unwrap_or(key) == ids::key_of(text);
        if own == theirs || fits_its_key(&own) {
            return Ok(false);
        }
        let answers =
            join_all(self.peers.iter().map(|it| it.link.get(*sender, key, Lane::Background))).await;
        let votes = answers
            .iter()
            .filter(|it| matches!(it, Ok(Answer::Has(text)) if text == theirs))
            .count();
        Ok(fits_its_key(theirs) || self.takes_corrections && 2 * votes > self.peers.len() + 1)
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use axum::{Json, Router};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_relay_copies_back_what_it_has_lost_unnoticed_or_erased_too_early() {
        let (sender, stored_at) = (7.try_into().unwrap(), unix_seconds());
        let envelope = Envelope { sender, key: "key".into(), to: sender, stored_at, digest: None };
        let list = async move |uri: axum::http::Uri| {
            let messages = Vec::from_iter((uri.query() == Some("after=0")).then_some(envelope));
            Json(Listing { messages, next: Position(1) })
        };
        let peer = Router::new().route("/v1/messages", get(list)).fallback(async || "text");
        let directory = tempfile::tempdir().unwrap();
        let (store, links) =
            (Store::open(directory.path()).unwrap(), vec![Link::to_routes(peer, None).await]);
        store.scrub(Position(0)).await.unwrap();
        let copier = Copier::start(store.clone(), links, Retention { days: 1 }, true);
        let has_it = async || store.get(sender, "key".into()).await.unwrap() != Lookup::Missing;
        let until_level = async || {
            while !copier.is_level() {
                sleep(INTERVAL).await;
            }
        };
        until_level().await;
        assert!(has_it().await);

        // Nothing tells the relay of this loss, and its stored position has passed the message.
        store.expire(i64::MAX).await.unwrap();
        let copied_back = async {
            while !has_it().await {
                sleep(WALK_INTERVAL).await;
            }
        };
        // The paused clock races ahead while a thread waits for the disk, so this is generous.
        tokio::time::timeout(10_000 * WALK_INTERVAL, copied_back).await.unwrap();

        store.expire(i64::MAX).await.unwrap();
        store.note_loss().await.unwrap();
        until_level().await;
        assert!(has_it().await);
    }
}
