//! The live feed: one page after another, each as soon as the node says that there is one.
//!
//! Each page is a call, so it has the same guarantees as the paged feed, and the node keeps nothing for a subscriber.
//! One that stops reading makes no more calls. When it reads again it catches up from the archive.

use std::collections::hash_map::Entry;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::{Stream, stream};
use ledger::{CutoffNumber, MemberId};
use service::{Call, FeedQuery, Reply, RetryReason};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};
use wire::KEEPALIVE_INTERVAL;

use crate::backend::Session;

/// A busy feed gets one page in this time, as a write to a socket costs as much as twenty postings. It also counts as
/// one read in this time, however many pages it gets.
const PAGE_INTERVAL: Duration = Duration::from_millis(20);
/// A payer waits for its payee to see a hold. So for this long after a notice, no page waits for that interval.
const HOLDS_EXPECTED_FOR: Duration = Duration::from_secs(10);
/// A quiet feed asks this often, to learn in time that its node no longer serves.
const QUIET_INTERVAL: Duration = Duration::from_millis(100);

/// Wakes the followers of each member's feed.
#[derive(Debug, Default)]
pub struct FeedBells(Mutex<foldhash::HashMap<MemberId, watch::Sender<()>>>);

impl FeedBells {
    pub fn ring(&self, members: &[MemberId]) {
        let bells = self.lock();
        members.iter().filter_map(|it| bells.get(it)).for_each(|bell| bell.send_replace(()));
    }

    fn lock(&self) -> MutexGuard<'_, foldhash::HashMap<MemberId, watch::Sender<()>>> {
        self.0.lock().expect("a panic ends the process")
    }
}

struct Subscriber {
    session: Session,
    /// The same, for the calls that do not count against the rate limit.
    prepaid: Session,
    bells: Arc<FeedBells>,
    bell: watch::Receiver<()>,
    query: FeedQuery,
    has_more: bool,
    called_at: Instant,
    /// The next call waits for this, unless there is more.
    rests_until: Instant,
    paid_until: Instant,
    sent_cutoff: CutoffNumber,
    keepalive_at: Instant,
    expects_holds_until: Instant,
}

/// Returns a stream of feed pages. The stream ends after the first reply that is not a page.
pub(crate) fn follow(session: Session, query: FeedQuery) -> impl Stream<Item = Reply> {
    let (bells, now) = (session.feed_bells(), Instant::now());
    let bell = bells.lock().entry(query.member).or_default().subscribe();
    let subscriber = Subscriber {
        prepaid: session.with_allowance(session.allowance.prepaid()),
        session,
        bells,
        bell,
        query,
        has_more: true,
        called_at: now,
        rests_until: now,
        paid_until: now,
        sent_cutoff: CutoffNumber(0),
        keepalive_at: now,
        expects_holds_until: now,
    };
    stream::unfold(Some(subscriber), async |subscriber| {
        let mut subscriber = subscriber?;
        let reply = subscriber.next_reply().await;
        let continues = matches!(reply, Reply::Feed(_));
        Some((reply, continues.then_some(subscriber)))
    })
}

impl Subscriber {
    async fn next_reply(&mut self) -> Reply {
        loop {
            let is_woken = self.has_more || self.wait().await;
            // What becomes stable from now on rings again.
            self.bell.mark_unchanged();
            self.called_at = Instant::now();
            let interval_end = end_of_interval(self.called_at);
            let pays = self.has_more || self.called_at >= self.paid_until;
            let session = if pays { &self.session } else { &self.prepaid };
            let reply = session.call(Call::LiveFeed(self.query.clone())).await;
            let now = Instant::now();
            // A subscriber that is over its member's rate limit is slowed down. Its stream ends
            // only if it has had no page for two keepalive intervals.
            if reply == Reply::Retry(RetryReason::RateLimited)
                && now < self.keepalive_at + KEEPALIVE_INTERVAL
            {
                (self.has_more, self.rests_until) = (false, interval_end);
                self.bell.mark_changed();
                continue;
            }
            let Reply::Feed(page) = &reply else { return reply };
            (self.query.after, self.has_more) = (page.next.clone(), page.more);
            self.paid_until = interval_end;
            if !page.notices.is_empty() {
                self.expects_holds_until = now + HOLDS_EXPECTED_FOR;
            }
            if is_woken && now >= self.expects_holds_until {
                self.rests_until = interval_end;
            }
            if !page.postings.is_empty()
                || !page.notices.is_empty()
                || page.complete_through > self.sent_cutoff
                || now >= self.keepalive_at
            {
                self.sent_cutoff = self.sent_cutoff.max(page.complete_through);
                self.keepalive_at = now + KEEPALIVE_INTERVAL;
                return reply;
            }
        }
    }

    /// Returns whether the bell has rung.
    async fn wait(&mut self) -> bool {
        if self.rests_until > self.called_at {
            sleep_until(self.rests_until).await;
        }
        timeout_at(self.called_at + QUIET_INTERVAL, self.bell.changed()).await.is_ok()
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        let mut bells = self.bells.lock();
        // Under the lock, so that two subscribers that leave together do not each count the other.
        self.bell = watch::channel(()).1;
        if let Entry::Occupied(bell) = bells.entry(self.query.member)
            && bell.get().is_closed()
        {
            bell.remove();
        }
    }
}

/// All subscribers have the same intervals, so they share the thread's wakeups.
fn end_of_interval(time: Instant) -> Instant {
    static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
    let intervals = (time - *FIRST).as_nanos() / PAGE_INTERVAL.as_nanos() + 1;
    *FIRST + Duration::from_nanos_u128(intervals * PAGE_INTERVAL.as_nanos())
}

#[cfg(test)]
mod tests;
