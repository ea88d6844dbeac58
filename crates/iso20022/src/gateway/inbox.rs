//! Pages the member's feed and its recalls into an inbox.
//!
//! Invariant: the cursor alone says what has been delivered, so any gateway can serve the next page. It never
//! passes a message that was out of reach: the request gets 503 instead.

use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use client::Client;
use model::MemberId;
use serde::{Deserialize, Serialize};
use service::{BadCursor, Cursor};
use tokio::time::Instant;
use wire::Problem;

use super::Gateway;
use super::errands::{Errand, Errands};
use super::feed::{Feed, PAGE_LEN};
use super::items::Item;
use super::recalls::{Collected, Positions};
use crate::http::Failure;

/// How often a request that waits asks the relays for recalls.
const RECALLS_INTERVAL: Duration = Duration::from_millis(250);
/// How long after its start a round waits for recalls, unless it is the last round of an empty page.
const RECALLS_AWAITED_FOR: Duration = Duration::from_millis(25);
/// How long past its `wait` a request that has no message so far goes on, for a backlog or for recalls.
const OVERTIME: Duration = Duration::from_secs(1);
const CURSOR_LEN_MAX: usize = 16 * 1024;

/// The work for the inbox that outlives a request. All of it can be done again from a cursor.
pub struct Inbox {
    pub feed: Feed,
    /// By their cursor, and by whether they come from the live feed.
    batches: Errands<(Cursor, bool), Result<Batch, Failure>>,
    recalls: Errands<Positions, Collected>,
}

impl Inbox {
    pub fn new(client: Client, member: MemberId) -> Self {
        Self {
            feed: Feed::new(client, member),
            batches: Errands::default(),
            recalls: Errands::default(),
        }
    }
}

/// One page of the feed, with its messages.
struct Batch {
    items: Vec<Item>,
    next: Cursor,
    has_more: bool,
}

#[derive(Serialize)]
pub struct Page {
    messages: Vec<Item>,
    next: String,
}

#[derive(Default, Deserialize, Serialize)]
struct InboxCursor {
    feed: String,
    recalls: Positions,
}

impl InboxCursor {
    fn parse(text: &str) -> Result<Self, Problem> {
        if text.is_empty() {
            return Ok(Self::default());
        }
        let json = URL_SAFE_NO_PAD.decode(text).ok().filter(|_| text.len() <= CURSOR_LEN_MAX);
        json.and_then(|it| serde_json::from_slice(&it).ok()).ok_or(BadCursor::Invalid.into())
    }

    fn text(&self) -> String {
        URL_SAFE_NO_PAD.encode(serde_json::to_vec(self).expect("it is plain data"))
    }
}

impl Gateway {
    /// Returns as soon as there is a message, and otherwise after `wait`.
    pub(super) async fn inbox(
        self: &Arc<Self>,
        after: &str,
        wait: Duration,
    ) -> Result<Page, Failure> {
        let (InboxCursor { feed, mut recalls }, until) =
            (InboxCursor::parse(after)?, Instant::now() + wait);
        let (mut feed, is_live) = (wire::cursor(feed)?, !wait.is_zero());
        loop {
            let began = Instant::now();
            let collecting = self.inbox.recalls.start_or_resume(&recalls, || {
                let (gateway, positions) = (self.clone(), recalls.clone());
                async move { gateway.recalls_after(positions).await }
            });
            let Batch { items: mut messages, next, has_more } =
                self.batch_after(&feed, is_live).result().await?;
            feed = next;
            if has_more {
                // The next page is fetched while the hub works on this one, so that a backlog shrinks faster.
                drop(self.batch_after(&feed, is_live));
            }
            // A page may have only the member's own holds, so an empty answer would look like the end.
            let is_over =
                Instant::now() >= until + if has_more { OVERTIME } else { Duration::ZERO };
            let is_empty_handed = is_over && messages.is_empty();
            // Payments expire, and recalls do not. So a slow relay or lookup leaves those for a later round.
            let give_up_at =
                if is_empty_handed { until + OVERTIME } else { began + RECALLS_AWAITED_FOR };
            match collecting.result_by(give_up_at).await {
                Some(Ok((found, reached))) => {
                    messages.extend(found);
                    recalls = reached;
                }
                Some(Err(failure)) if is_empty_handed => return Err(failure),
                Some(Err(_)) | None => {}
            }
            if is_over || !messages.is_empty() {
                return Ok(Page { messages, next: InboxCursor { feed: feed.0, recalls }.text() });
            }
        }
    }

    /// It is an errand, so that a page which takes longer than the hub waits is not begun anew at each request.
    fn batch_after(
        self: &Arc<Self>,
        after: &Cursor,
        is_live: bool,
    ) -> Errand<'_, (Cursor, bool), Result<Batch, Failure>> {
        self.inbox.batches.start_or_resume(&(after.clone(), is_live), || {
            let (gateway, after) = (self.clone(), after.clone());
            async move {
                let page = match is_live {
                    true => gateway.inbox.feed.live_page(&after, RECALLS_INTERVAL).await?,
                    false => Some(gateway.inbox.feed.page(&after).await?),
                };
                let Some(page) = page else {
                    return Ok(Batch { items: Vec::new(), next: after, has_more: false });
                };
                let is_full = page.notices.len() + page.postings.len() >= PAGE_LEN.into();
                let items = gateway.items_of(&page).await?;
                Ok(Batch { items, next: page.next, has_more: page.more || is_full })
            }
        })
    }
}
