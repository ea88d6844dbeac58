//! The live feed, which is nothing but one page after another.
//!
//! So it has the paged feed's guarantees, and the node keeps nothing for a follower. All of a
//! node's followers ask on the same beat, and so share its wake-ups and its reads of the archive. A
//! follower that stops reading is not polled, and so asks for nothing.

use std::sync::LazyLock;
use std::time::Duration;

use futures_util::{Stream, stream};
use ledger::CutoffNumber;
use service::{Call, FeedQuery, Reply, RetryReason};
use tokio::time::{Instant, sleep_until};
use wire::SIGN_OF_LIFE;

use crate::backend::Session;

const BEAT: Duration = Duration::from_millis(20);

struct Follower {
    session: Session,
    query: FeedQuery,
    has_more: bool,
    told_cutoff: CutoffNumber,
    tell_by: Instant,
}

/// It ends with the first reply that is not a page.
pub(crate) fn follow(session: Session, query: FeedQuery) -> impl Stream<Item = Reply> {
    let follower = Follower {
        session,
        query,
        has_more: true,
        told_cutoff: CutoffNumber(0),
        tell_by: Instant::now(),
    };
    stream::unfold(Some(follower), async |follower| {
        let mut follower = follower?;
        let reply = follower.news().await;
        let goes_on = matches!(reply, Reply::Feed(_));
        Some((reply, goes_on.then_some(follower)))
    })
}

impl Follower {
    async fn news(&mut self) -> Reply {
        loop {
            if !self.has_more {
                sleep_until(next_beat()).await;
            }
            let reply = self.session.call(Call::Feed(self.query.clone())).await;
            // A follower over its member's limit is slowed, and is ended only if it is starved.
            if reply == Reply::Retry(RetryReason::RateLimited)
                && Instant::now() < self.tell_by + SIGN_OF_LIFE
            {
                self.has_more = false;
                continue;
            }
            let Reply::Feed(page) = &reply else { return reply };
            (self.query.after, self.has_more) = (page.next.clone(), page.more);
            let now = Instant::now();
            if !page.postings.is_empty()
                || page.complete_through > self.told_cutoff
                || now >= self.tell_by
            {
                self.told_cutoff = self.told_cutoff.max(page.complete_through);
                self.tell_by = now + SIGN_OF_LIFE;
                return reply;
            }
        }
    }
}

fn next_beat() -> Instant {
    static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
    let beats = FIRST.elapsed().as_nanos() / BEAT.as_nanos() + 1;
    *FIRST + Duration::from_nanos_u128(beats * BEAT.as_nanos())
}
