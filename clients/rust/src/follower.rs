//! Follows a member's feed live, at whichever node can serve it.
//!
//! Invariant: the cursor moves only with a page that is handed to the caller. So a stream that
//! breaks, or a wait that is cancelled, loses nothing and repeats nothing.

use std::sync::Arc;

use service::{FeedPage, FeedQuery, Reply};
use tokio::time::{Instant, sleep, timeout};
use tonic::Streaming;
use wire::{SIGN_OF_LIFE, proto};

use crate::broken::silent;
use crate::client::Failure;
use crate::past::refusal;
use crate::routes::Route;
use crate::{Broken, Client, ReadError};

/// So many signs of life may be missed before a node is given up.
const SILENCES_MAX: u32 = 3;

pub struct Follower {
    client: Client,
    query: FeedQuery,
    stream: Option<(Arc<Route>, Streaming<proto::Reply>)>,
}

impl Client {
    /// Connects when the first page is asked for.
    ///
    /// A follower ends with the ledger in which it was begun. Once a new ledger is accepted, begin
    /// another from the stored cursor. That way the code that reads the feed always hears of the
    /// change itself.
    pub fn follow(&self, query: FeedQuery) -> Follower {
        Follower { client: self.pinned(), query, stream: None }
    }
}

impl Follower {
    /// The next page, which is empty if a second passes without a posting. After
    /// [`ReadError::NoAnswer`], it may be called again.
    pub async fn next(&mut self) -> Result<FeedPage, ReadError> {
        let deadline = Instant::now() + self.client.deadline;
        let (ledger, mut failed_at) = (self.client.ledger_of_calls(), None);
        for attempt in 0.. {
            self.client.ledger().check(ledger)?;
            let route = self
                .stream
                .as_ref()
                .map_or_else(|| self.client.choose(failed_at), |it| it.0.clone());
            let heard = timeout(SILENCES_MAX * SIGN_OF_LIFE, self.hear(&route)).await;
            let heard = heard.unwrap_or_else(|_| Err(silent()));
            self.client.ledger().check(ledger)?;
            if let Ok(Reply::Feed(page)) = heard {
                self.query.after = page.next.clone();
                return Ok(*page);
            }
            self.stream = None;
            let failure = match heard {
                Ok(Reply::Retry(reason)) => Failure::Retry(reason),
                Ok(other) => refusal(&other).map_or(Ok(Failure::Broken(unreadable())), Err)?,
                Err(broken) => Failure::Broken(broken),
            };
            failed_at = self.client.shun(&route, &failure);
            if Instant::now() >= deadline {
                return Err(failure.at(route.endpoint(), self.client.deadline).into());
            }
            sleep(failure.pause(attempt)).await;
        }
        unreachable!("the deadline ends the attempts")
    }

    async fn hear(&mut self, route: &Arc<Route>) -> Result<Reply, Broken> {
        let (_, pages) = match &mut self.stream {
            Some(open) => open,
            closed => {
                let pages =
                    route.endpoint().follow(self.client.ledger_of_calls(), &self.query).await?;
                closed.insert((route.clone(), pages))
            }
        };
        let reply = pages.message().await.map_err(Broken::because)?.ok_or_else(silent)?;
        wire::decode_reply(reply.kind).ok_or_else(unreadable)
    }
}

fn unreadable() -> Broken {
    Broken("its reply is no page of a feed".into())
}
