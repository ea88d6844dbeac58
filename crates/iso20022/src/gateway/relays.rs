//! Stores a message at every relay that serves, and fetches it from whichever has it.
//!
//! Each call to a relay is a task that runs to its end. A slow relay therefore still gets its copy.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use model::MemberId;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use wire::Problem;

use crate::http::retry;
use crate::relay::Link;

/// How long a payment waits for the other relays, once one has its message.
const STRAGGLERS_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a relay may take to give a message, before the next is asked too.
const HEAD_START: Duration = Duration::from_millis(25);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(100);
/// How long a payment waits for a relay that does not answer, if no other has its message.
pub const PATIENCE: Duration = Duration::from_secs(1);

pub struct Relays(pub Vec<Link>);

/// Why there is no message. The greatest of the relays' answers counts.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Unavailable {
    Missing,
    /// A relay has other bytes under the key.
    Wrong,
    /// A relay that did not answer may have it, and may answer soon.
    NoAnswer,
}

impl Relays {
    /// Succeeds once at least one relay has these bytes on its disk.
    pub async fn store(&self, key: &str, to: MemberId, message: &Bytes) -> Result<(), Problem> {
        let put = |link: &Link| {
            let (link, key, message) = (link.clone(), key.to_owned(), message.clone());
            tokio::spawn(async move {
                link.put(&key, to, message)
                    .await
                    .map_err(|why| format!("{}: {why:#}", link.address))
            })
        };
        let mut puts = FuturesUnordered::from_iter(self.0.iter().map(put));
        let (mut failures, mut has_other_bytes) = (Vec::new(), false);
        while let Some(result) = puts.next().await {
            match result.expect("a call does not panic") {
                Ok(true) => {
                    let _ = timeout_at(Instant::now() + STRAGGLERS_TIMEOUT, puts.count()).await;
                    return Ok(());
                }
                Ok(false) => has_other_bytes = true,
                Err(why) => failures.push(why),
            }
        }
        if has_other_bytes {
            return Err(Problem::conflict());
        }
        let failures = failures.join("; ");
        Err(retry(
            "no_relay",
            format!("no relay takes the message; send the same bytes again ({failures})"),
        ))
    }

    /// An inbox that waits for one message holds up all later payments, and each page could wait anew. So
    /// it stops waiting once it is `behind` by half of their `timeout`, unless no relay could give theirs.
    pub fn patience_of_inbox(&self, behind: Duration, timeout: Duration) -> Duration {
        if self.0.iter().any(Link::is_up) {
            PATIENCE.min((timeout / 2).saturating_sub(behind))
        } else {
            PATIENCE
        }
    }

    /// Asks again for up to `patience`, while a relay that may have the message does not answer.
    pub async fn fetch(
        &self,
        (sender, key): (MemberId, &str),
        patience: Duration,
        is_right: impl Fn(&[u8]) -> bool,
    ) -> Result<Bytes, Unavailable> {
        let until = Instant::now() + patience;
        loop {
            match self.ask_each(sender, key, &is_right).await {
                Err(Unavailable::NoAnswer) if Instant::now() < until => {
                    sleep(PAUSE_BETWEEN_ROUNDS).await
                }
                result => return result,
            }
        }
    }

    async fn ask_each(
        &self,
        sender: MemberId,
        key: &str,
        is_right: impl Fn(&[u8]) -> bool,
    ) -> Result<Bytes, Unavailable> {
        let (mut links, mut asked, mut why) =
            (self.0.iter(), FuturesUnordered::new(), Unavailable::Missing);
        loop {
            if let Some(link) = links.next() {
                let (link, key) = (link.clone(), key.to_owned());
                asked.push(tokio::spawn(async move {
                    link.get(sender, &key).await.map_err(|_| link.is_worth_waiting_for())
                }));
            }
            let patience = if links.len() > 0 { HEAD_START } else { Duration::MAX };
            let Ok(answer) = timeout(patience, asked.next()).await else { continue };
            why = why.max(match answer.ok_or(why)?.expect("a call does not panic") {
                Ok(Some(message)) if is_right(&message) => return Ok(message),
                Ok(Some(_)) => Unavailable::Wrong,
                Ok(None) | Err(false) => Unavailable::Missing,
                Err(true) => Unavailable::NoAnswer,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use axum::Router;
    use axum::http::StatusCode;

    use super::*;

    /// How often each page of a backlog asks a relay that lacks its message, while the other is down.
    async fn rounds_of_pages(timeout: Duration) -> [usize; 4] {
        let asked = Arc::new(AtomicUsize::new(0));
        let counter = asked.clone();
        let lacking = Router::new().fallback(async move || {
            counter.fetch_add(1, Relaxed);
            StatusCode::NOT_FOUND
        });
        let relays = Relays(vec![Link::down_from_now(), Link::to_routes(lacking).await]);
        let (held_at, mut rounds) = (Instant::now(), [0; 4]);
        for count in &mut rounds {
            let patience = relays.patience_of_inbox(held_at.elapsed(), timeout);
            assert!(
                relays.fetch((7.try_into().unwrap(), "key"), patience, |_| true).await.is_err()
            );
            *count = asked.swap(0, Relaxed);
        }
        rounds
    }

    #[tokio::test(start_paused = true)]
    async fn an_inbox_waits_for_a_relay_only_while_later_payments_can_afford_it() {
        assert_eq!(rounds_of_pages(Duration::from_secs(3)).await, [11, 6, 1, 1]);
        assert_eq!(rounds_of_pages(Duration::from_secs(20)).await, [11; 4]);
    }

    #[test]
    fn while_no_relay_serves_an_inbox_waits_however_far_behind_it_is() {
        let relays = Relays(vec![Link::down_from_now()]);
        assert_eq!(relays.patience_of_inbox(Duration::MAX, Duration::from_secs(20)), PATIENCE);
    }
}
