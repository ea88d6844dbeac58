//! The live feed, which is implemented by polling the paged feed.
//!
//! It therefore has the same guarantees as the paged feed, and the node keeps no state for a
//! subscriber. All of a node's subscribers poll at the same instants, so they share its wakeups and
//! its reads of the archive. A subscriber that stops reading is not polled, and so makes no more
//! calls.

use std::sync::LazyLock;
use std::time::Duration;

use futures_util::{Stream, stream};
use ledger::CutoffNumber;
use service::{Call, FeedQuery, Reply, RetryReason};
use tokio::time::{Instant, sleep_until};
use wire::KEEPALIVE_INTERVAL;

use crate::backend::Session;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A payer waits for its payee to see a hold. So a feed is polled this often, for a while after each notice.
const POLL_INTERVAL_FOR_HOLDS: Duration = Duration::from_millis(10);
const HOLDS_EXPECTED_FOR: Duration = Duration::from_secs(10);

struct Subscriber {
    session: Session,
    query: FeedQuery,
    has_more: bool,
    polled_at: Instant,
    sent_cutoff: CutoffNumber,
    keepalive_at: Instant,
    expects_holds_until: Instant,
}

/// Returns a stream of feed pages. The stream ends after the first reply that is not a page.
pub(crate) fn follow(session: Session, query: FeedQuery) -> impl Stream<Item = Reply> {
    let subscriber = Subscriber {
        session,
        query,
        has_more: true,
        polled_at: Instant::now(),
        sent_cutoff: CutoffNumber(0),
        keepalive_at: Instant::now(),
        expects_holds_until: Instant::now(),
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
            if !self.has_more {
                sleep_until(self.next_poll()).await;
            }
            self.polled_at = Instant::now();
            let reply = self.session.call(Call::LiveFeed(self.query.clone())).await;
            // A subscriber that is over its member's rate limit is slowed down. Its stream ends
            // only if it has had no page for two keepalive intervals.
            if reply == Reply::Retry(RetryReason::RateLimited)
                && Instant::now() < self.keepalive_at + KEEPALIVE_INTERVAL
            {
                self.has_more = false;
                continue;
            }
            let Reply::Feed(page) = &reply else { return reply };
            (self.query.after, self.has_more) = (page.next.clone(), page.more);
            let now = Instant::now();
            if !page.notices.is_empty() {
                self.expects_holds_until = now + HOLDS_EXPECTED_FOR;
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

    /// It has passed already if the last poll was slow, as when a lone site waits for the witness.
    fn next_poll(&self) -> Instant {
        static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
        let interval = if self.polled_at < self.expects_holds_until {
            POLL_INTERVAL_FOR_HOLDS
        } else {
            POLL_INTERVAL
        };
        let intervals = (self.polled_at - *FIRST).as_nanos() / interval.as_nanos() + 1;
        *FIRST + Duration::from_nanos_u128(intervals * interval.as_nanos())
    }
}
