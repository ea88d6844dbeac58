//! Stores a message at a quorum of the relays, and fetches it from whichever has it.
//!
//! The house runs as many relays in one site as in the other, so a majority of them spans both sites. While one
//! site serves alone, its own relays are a quorum too, provided that they are at least two.
//!
//! Invariant: a message counts as stored only when a quorum has it, and as absent only when a quorum has said
//! that it lacks it. A relay that is slow or down has said nothing.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use client::Client;
use config::Site;
use futures_util::future::{BoxFuture, join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use model::MemberId;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use wire::Problem;

use crate::http::retry;
use crate::relay::{Answer, Lane, Lanes, Link, STALLED_AFTER, is_digest};

/// How long the ledger's word on which site serves alone is used, before it is asked again.
const GRANT_TRUSTED_FOR: Duration = Duration::from_millis(250);
/// If no node that serves answers in this time, no site counts as serving alone.
const GRANT_AWAITED_FOR: Duration = Duration::from_secs(1);

/// The outcome of looking for a message.
#[must_use]
#[derive(Debug, Eq, PartialEq)]
pub enum Fetched<T> {
    Found(T),
    /// It was never stored, or has been erased.
    Absent,
    /// Too few relays have answered. Nothing may be concluded, so the caller must try again later.
    Unknown(Problem),
}

impl<T> Fetched<T> {
    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Fetched<U> {
        match self {
            Self::Found(found) => Fetched::Found(change(found)),
            Self::Absent => Fetched::Absent,
            Self::Unknown(problem) => Fetched::Unknown(problem),
        }
    }

    /// `None` means that the message is absent. The error is a 503.
    pub fn known(self) -> Result<Option<T>, Problem> {
        match self {
            Self::Found(found) => Ok(Some(found)),
            Self::Absent => Ok(None),
            Self::Unknown(problem) => Err(problem),
        }
    }
}

pub struct Relays {
    member: MemberId,
    /// The nearest comes first.
    pub links: Vec<Link>,
    /// Fetches queue here, and choose a relay only when their turn has come. In one relay's queue they would all
    /// wait for that relay, however slow it had turned out to be.
    lanes: Lanes,
    /// How many milliseconds the latest answer to a fetch took, from whichever relay.
    last_answer_ms: AtomicU64,
    /// Asks the ledger which site serves alone.
    ask_for_grant: Box<dyn Fn() -> BoxFuture<'static, Option<Site>> + Send + Sync>,
    last_grant: Mutex<Option<(Option<Site>, Instant)>>,
}

impl Relays {
    /// Returns once each relay has been reached, or has been found to be down.
    pub async fn new(member: MemberId, links: Vec<Link>, client: Client) -> anyhow::Result<Self> {
        let distinct = BTreeSet::from_iter(links.iter().map(|link| &link.address)).len();
        ensure!(distinct == links.len(), "a relay is named twice");
        ensure!(
            links.len().is_multiple_of(2),
            "a message must reach both sites, so give --relay for each relay of both, and as many for one as for the other"
        );
        if links.len() == 2 {
            tracing::warn!(
                event = "two_relays",
                "with only two relays, no payment can be sent while either is down; the house should run two in each site"
            );
        }
        join_all(links.iter().map(Link::first_attempt)).await;
        let ask_for_grant = Box::new(move || {
            let client = client.clone();
            async move {
                let status =
                    timeout(GRANT_AWAITED_FOR, client.current_status()).await.ok()?.ok()?;
                status.grant?.parse().ok()
            }
            .boxed()
        });
        Ok(Self {
            member,
            links,
            lanes: Lanes::default(),
            last_answer_ms: 0.into(),
            ask_for_grant,
            last_grant: Mutex::default(),
        })
    }

    /// Succeeds once a quorum has these bytes on its disks. The other relays still get their copies.
    pub async fn store(&self, key: &str, to: MemberId, message: &Bytes) -> Result<(), Problem> {
        // A return's key is no digest, so a second text could otherwise reach a relay that missed the first.
        if !is_digest(key)
            && let Fetched::Found(first) =
                self.fetch((self.member, key), Lane::Payments, |_| true).await
            && first != message
        {
            return Err(Problem::conflict());
        }
        let put = async |link: &Link| {
            link.put(key, to, message.clone()).await.map(|it| (it, link.site())).map_err(at(link))
        };
        let mut puts = FuturesUnordered::from_iter(self.links.iter().map(put));
        let (mut copies, mut conflicts, mut failures) = (Vec::new(), 0, Vec::new());
        while !puts.is_empty() {
            let answer = timeout(STALLED_AFTER, puts.next()).await.ok().flatten();
            let are_others_out = answer.is_none() || puts.is_empty();
            match answer {
                Some(Ok((true, site))) => copies.push(site),
                Some(Ok((false, _))) => conflicts += 1,
                Some(Err(why)) => failures.push(why),
                None => {}
            }
            if self.is_majority(copies.len()) || are_others_out && self.is_quorum(&copies).await {
                return Ok(());
            }
        }
        if 2 * conflicts >= self.links.len() {
            return Err(Problem::conflict());
        }
        Err(no_relay("too few relays take the message; send the same bytes again", &failures))
    }

    /// Asks one relay after another, and goes on to the next as soon as one lacks the message or stalls.
    /// Those that have lately been slow come last. Bytes that are not right count as none.
    pub async fn fetch(
        &self,
        (sender, key): (MemberId, &str),
        lane: Lane,
        is_right: impl Fn(&[u8]) -> bool,
    ) -> Fetched<Bytes> {
        // A minority can have another text of a return, from an attempt that was never acknowledged.
        let enough = if is_digest(key) { 1 } else { self.links.len() / 2 };
        let get = async |link: &Link| {
            let asked_at = Instant::now();
            let answer = link.get(sender, key, lane).await.map_err(at(link))?;
            self.last_answer_ms.store(asked_at.elapsed().as_millis() as u64, Relaxed);
            Ok((answer, link.site()))
        };
        let _turn = self.lanes.of(lane).acquire().await;
        let mut links = Vec::from_iter(&self.links);
        links.sort_by_cached_key(|link| link.was_slow_at());
        let (mut unasked, mut asked) = (links.into_iter(), FuturesUnordered::new());
        let mut votes = BTreeMap::<Bytes, usize>::new();
        let (mut sure, mut failures) = (Vec::new(), Vec::new());
        loop {
            let link = unasked.next();
            asked.extend(link.map(get));
            let answer = tokio::select! {
                biased;
                answer = asked.next() => answer,
                () = self.stall_of(link) => None,
            };
            let are_others_out = unasked.len() == 0 && (answer.is_none() || asked.is_empty());
            match answer {
                Some(Ok((Answer::Has(text), site))) if is_right(&text) => {
                    let count = votes.entry(text.clone()).or_default();
                    *count += 1;
                    if *count >= enough {
                        return Fetched::Found(text);
                    }
                    sure.push(site);
                }
                Some(Ok((Answer::Has(_) | Answer::Lacks, site))) => sure.push(site),
                // Its neighbour cannot answer for it, because that may be the one relay which a write left out.
                Some(Ok((Answer::LacksSoFar, _))) => failures.push("one is catching up".into()),
                Some(Err(why)) => failures.push(why),
                None => {}
            }
            if !are_others_out {
                continue;
            }
            if self.is_quorum(&sure).await {
                let commonest = votes.into_iter().max_by_key(|(_, count)| *count);
                return commonest.map_or(Fetched::Absent, |(text, _)| Fetched::Found(text));
            }
            if asked.is_empty() {
                let message = "too few relays say whether they have a message; try again";
                return Fetched::Unknown(no_relay(message, &failures));
            }
        }
    }

    /// Says which relays take messages, unless they are too few for a payment.
    pub async fn readiness(&self) -> Result<BTreeMap<&str, bool>, Problem> {
        let takes = join_all(self.links.iter().map(Link::takes_messages)).await;
        let sites = self.links.iter().zip(&takes).filter(|it| *it.1).map(|it| it.0.site());
        let sites = Vec::from_iter(sites);
        let relays = BTreeMap::from_iter(self.links.iter().map(|link| &*link.address).zip(takes));
        let out =
            Vec::from_iter(relays.iter().filter(|it| !it.1).map(|it| format!("not {}", it.0)));
        if !self.is_quorum(&sites).await {
            return Err(no_relay("too few relays take messages", &out));
        }
        Ok(relays)
    }

    /// Returns once it is time to look beyond a relay that has just been asked. Without a link, every relay has been
    /// asked, and those that have yet to answer get a little more time.
    async fn stall_of(&self, link: Option<&Link>) {
        let Some(link) = link else { return sleep(STALLED_AFTER).await };
        let asked_at = Instant::now();
        loop {
            link.stall().await;
            // If the other relays are as slow, the cause is this bank's own line, and a second call would only load it.
            let usual = 2 * Duration::from_millis(self.last_answer_ms.load(Relaxed));
            if asked_at.elapsed() >= usual {
                return;
            }
            sleep(STALLED_AFTER).await;
        }
    }

    fn is_majority(&self, count: usize) -> bool {
        2 * count > self.links.len()
    }

    /// Takes the site of each relay that agrees. The other site's half must not count: it has none of what the lone
    /// site has taken, and its disks may be about to be lost.
    async fn is_quorum(&self, sites: &[Option<Site>]) -> bool {
        let is_half = 2 * sites.len() == self.links.len() && sites.len() >= 2;
        let of_all = sites
            .first()
            .copied()
            .flatten()
            .filter(|&it| sites.iter().all(|&other| other == Some(it)));
        self.is_majority(sites.len())
            || is_half && of_all.is_some() && of_all == self.lone_site().await
    }

    async fn lone_site(&self) -> Option<Site> {
        let mut last = self.last_grant.lock().await;
        match *last {
            Some((site, at)) if at.elapsed() < GRANT_TRUSTED_FOR => site,
            _ => last.insert(((self.ask_for_grant)().await, Instant::now())).0,
        }
    }
}

fn at(link: &Link) -> impl Fn(anyhow::Error) -> String {
    move |why| format!("{}: {why:#}", link.address)
}

pub fn no_relay(message: &str, failures: &[String]) -> Problem {
    retry("no_relay", format!("{message} ({})", failures.join("; ")))
}
