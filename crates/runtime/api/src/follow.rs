//! The live feed: one page after another, each as soon as the node says that there is one.
//!
//! Each page comes from a call, so it has the same guarantees as the paged feed. A subscriber that stops reading makes
//! no more calls. When it reads again it catches up from the archive.
//!
//! On a busy node a call takes as long as a large bank needs to fill a page. So a subscriber that is behind asks for
//! many pages in one call, and makes its next call while it sends those: see `read_ahead`.

mod read_ahead;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::{Stream, stream};
use ledger::{CutoffNumber, MemberId};
use service::{Call, FeedPage, FeedQuery, ReaderPace, Reply, RetryReason};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};
use wire::KEEPALIVE_INTERVAL;

use self::read_ahead::ReadAhead;
use crate::backend::{Session, StartedCall};
use crate::memory::Charge;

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
    /// Its cursor, like `has_more`, is that of the last page that the node has given.
    query: FeedQuery,
    has_more: bool,
    /// The pages that the reader has yet to take, and the call for those after them.
    pages: VecDeque<(Box<FeedPage>, Charge)>,
    next_call: Option<StartedCall>,
    read_ahead: ReadAhead,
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
        read_ahead: ReadAhead::new(query.limit, session.blocked.total(), now),
        session,
        bells,
        bell,
        query,
        has_more: true,
        pages: VecDeque::new(),
        next_call: None,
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
            let Some((page, _charge)) = self.pages.pop_front() else {
                match self.get_pages().await {
                    Ok(()) => continue,
                    Err(refusal) => return refusal,
                }
            };
            let now = Instant::now();
            if !page.postings.is_empty()
                || !page.notices.is_empty()
                || page.complete_through > self.sent_cutoff
                || now >= self.keepalive_at
            {
                self.sent_cutoff = self.sent_cutoff.max(page.complete_through);
                self.keepalive_at = now + KEEPALIVE_INTERVAL;
                return Reply::Feed(page);
            }
        }
    }

    /// Waits for the reply to the next call, and keeps its pages. An error ends the stream.
    async fn get_pages(&mut self) -> Result<(), Reply> {
        let is_woken = self.has_more || self.wait().await;
        let call = self.next_call.take().unwrap_or_else(|| self.begin_call());
        let has_waited = !call.has_reply();
        let reply = call.reply().await;
        let (now, interval_end) = (Instant::now(), end_of_interval(self.called_at));
        let replies = match reply {
            // A subscriber that is over its member's rate limit is slowed down. Its stream ends
            // only if it has had no page for two keepalive intervals.
            Reply::Retry(RetryReason::RateLimited)
                if now < self.keepalive_at + KEEPALIVE_INTERVAL =>
            {
                (self.has_more, self.rests_until) = (false, interval_end);
                self.bell.mark_changed();
                return Ok(());
            }
            Reply::Batch(replies) => replies,
            reply => vec![reply],
        };
        for reply in replies {
            let charge = self.session.memory.charge_for_reply(&reply);
            let Reply::Feed(page) = reply else { return Err(reply) };
            (self.query.after, self.has_more) = (page.next.clone(), page.more);
            if !page.notices.is_empty() {
                self.expects_holds_until = now + HOLDS_EXPECTED_FOR;
            }
            self.pages.push_back((page, charge));
        }
        self.paid_until = interval_end;
        if is_woken && now >= self.expects_holds_until {
            self.rests_until = interval_end;
        }
        let may_read_ahead = self.has_more && self.session.memory.has_plenty();
        self.read_ahead.adapt(may_read_ahead, has_waited);
        if may_read_ahead && self.pages.len() > 1 {
            self.next_call = Some(self.begin_call());
        }
        Ok(())
    }

    fn begin_call(&mut self) -> StartedCall {
        // What becomes stable from now on rings again.
        self.bell.mark_unchanged();
        self.called_at = Instant::now();
        let pace = self.read_ahead.pace(self.session.blocked.total(), self.called_at);
        let pays = self.has_more || self.called_at >= self.paid_until;
        let pages = if pays { self.session.allowance.pay_for_pages(pace.pages) } else { 1 };
        // If not even one page could be paid for, admission refuses the call in the usual way.
        let session = if pages == 0 { &self.session } else { &self.prepaid };
        // A feed that its member's rate limit holds back does not wait for the ledger.
        let is_prompt = pace.is_prompt && pages >= pace.pages;
        session.begin(Call::LiveFeed(
            self.query.clone(),
            ReaderPace { pages: pages.max(1), is_prompt },
        ))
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
