//! Reads the member's feed for the inbox.
//!
//! A hub asks for one page after another. So the live feed that served a request is kept for a while under
//! the cursor that it has reached, and the next request need not open another.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use client::{Client, Follower, ReadError};
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt};
use model::MemberId;
use service::{Cursor, FeedPage, FeedQuery};
use tokio::time::{Instant, timeout};

/// A page of the inbox has fewer than twice this many postings and notices.
pub const PAGE_LEN: u16 = 500;
const KEPT_MAX: usize = 16;
pub const KEPT_FOR: Duration = Duration::from_secs(15);

/// Unlike a [`Follower`], it goes on with an attempt to reconnect when a wait is cut short. Otherwise a node
/// that hangs would never use up its time, and no other would be tried.
type Pages = BoxStream<'static, Result<FeedPage, ReadError>>;

pub struct Feed {
    client: Client,
    member: MemberId,
    kept: Mutex<VecDeque<(Cursor, Pages, Instant)>>,
}

impl Feed {
    pub fn new(client: Client, member: MemberId) -> Self {
        Self { client, member, kept: Mutex::default() }
    }

    /// Returns what there is now.
    pub async fn page(&self, after: &Cursor) -> Result<FeedPage, ReadError> {
        self.client.feed(self.query(after)).await
    }

    /// Waits for the live feed, and returns `None` if it has sent nothing within this time.
    pub async fn live_page(
        &self,
        after: &Cursor,
        within: Duration,
    ) -> Result<Option<FeedPage>, ReadError> {
        let (mut pages, within) = match self.take(after) {
            Some(pages) => (pages, within),
            // A new feed answers at once, so if it does not, the hub must be told of the outage.
            None => (self.follow(after), Duration::MAX),
        };
        let Ok(first) = timeout(within, pages.next()).await else {
            self.keep(after.clone(), pages);
            return Ok(None);
        };
        let mut page = first.expect("a feed never ends")?;
        // Pages have queued up if the hub is slower than the feed. It could never catch up one at a time.
        while page.notices.len() + page.postings.len() < PAGE_LEN.into()
            && let Some(Some(Ok(mut later))) = pages.next().now_or_never()
        {
            page.notices.append(&mut later.notices);
            page.postings.append(&mut later.postings);
            page = FeedPage { notices: page.notices, postings: page.postings, ..later };
        }
        self.keep(page.next.clone(), pages);
        Ok(Some(page))
    }

    fn follow(&self, after: &Cursor) -> Pages {
        let next = async |mut follower: Follower| Some((follower.next().await, follower));
        stream::unfold(self.client.follow(self.query(after)), next).boxed()
    }

    pub fn close_idle(&self) {
        self.kept().retain(|(_, _, since)| since.elapsed() < KEPT_FOR);
    }

    fn query(&self, after: &Cursor) -> FeedQuery {
        FeedQuery { member: self.member, after: after.clone(), limit: PAGE_LEN }
    }

    fn take(&self, after: &Cursor) -> Option<Pages> {
        let mut kept = self.kept();
        let place = kept.iter().position(|(cursor, ..)| cursor == after)?;
        kept.remove(place).map(|(_, pages, _)| pages)
    }

    fn keep(&self, reached: Cursor, pages: Pages) {
        let mut kept = self.kept();
        kept.truncate(KEPT_MAX - 1);
        kept.push_front((reached, pages, Instant::now()));
    }

    fn kept(&self) -> MutexGuard<'_, VecDeque<(Cursor, Pages, Instant)>> {
        self.kept.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
