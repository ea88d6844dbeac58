//! Sends a call until it has a final answer, and chooses the node for each attempt.
//!
//! Every call is safe to repeat, so a wrong guess about a node can cost time and nothing else. A
//! node that fails a call is shunned for a while and not for good, which is how a client finds its
//! way home.

use std::sync::{Arc, PoisonError};
use std::time::Duration;

use config::{Cluster, Site};
use ledger::{AccountId, Transfer};
use service::{Call, Caller, RETRY_AFTER, Reply, RetryReason};
use tokio::sync::mpsc::{self, UnboundedReceiver};
use tokio::time::{Instant, timeout_at};
use uuid::Uuid;

use crate::broken::silent;
use crate::link::{News, Waiter};
use crate::routes::{AFTER_A_FAILURE, Route, Routes, WHEN_SERVED};
use crate::{BalanceAnswer, Broken, CallError, Endpoint, KnownLedger, NoAnswer, TransferAnswer};

const SHUNNING: Duration = Duration::from_secs(1);
const BACK_OFF_FIRST: Duration = Duration::from_millis(2);
const BACK_OFF_MAX: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The site to use whenever it serves. Without one, any node will do.
    pub site: Option<Site>,
    /// How long each call keeps trying.
    pub deadline: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self { site: None, deadline: Duration::from_secs(10) }
    }
}

/// Clones share their connections, and any number of calls may be under way at once.
#[derive(Clone)]
pub struct Client {
    routes: Arc<Routes>,
    /// How many of the routes it passes over before its first choice.
    rotation: usize,
    pub(crate) deadline: Duration,
    /// If set, its calls fail once this ledger is replaced, even if the new one has been accepted.
    pinned: Option<Uuid>,
}

impl Client {
    /// Connects to each node when it is first needed. Calls must run on one Tokio runtime.
    ///
    /// It begins with the ledger that the cluster file names.
    pub fn new(cluster: &Cluster, caller: Caller, options: Options) -> Result<Self, config::Error> {
        Self::with_ledger(cluster, caller, options, KnownLedger::new(cluster.id))
    }

    /// Begins with the ledger that the caller has stored. If the cluster file names a newer one,
    /// calls report that change, so that installing a new file cannot hide a recovery from the
    /// program.
    pub fn with_ledger(
        cluster: &Cluster,
        caller: Caller,
        options: Options,
        ledger: KnownLedger,
    ) -> Result<Self, config::Error> {
        let routes = Routes::new(cluster, caller, options.site, ledger)?.into();
        Ok(Self { routes, rotation: 0, deadline: options.deadline, pinned: None })
    }

    /// Tells which ledger it uses, and takes the caller's acceptance of a new one.
    pub fn ledger(&self) -> &KnownLedger {
        &self.routes.ledger
    }

    /// The same client, for work of many calls that must not be spread over two ledgers.
    pub(crate) fn pinned(&self) -> Self {
        Self { pinned: Some(self.ledger_of_calls()), ..self.clone() }
    }

    pub(crate) fn ledger_of_calls(&self) -> Uuid {
        self.pinned.unwrap_or_else(|| self.ledger().id())
    }

    pub async fn transfer(&self, transfer: Transfer) -> Result<TransferAnswer, CallError> {
        self.persist(Call::Transfer(transfer), TransferAnswer::of).await
    }

    pub async fn balance(&self, account: AccountId) -> Result<BalanceAnswer, CallError> {
        self.persist(Call::Balance(account), BalanceAnswer::of).await
    }

    /// Any call. The reply is never [`Reply::Retry`].
    pub async fn call(&self, call: Call) -> Result<Reply, CallError> {
        self.persist(call, Some).await
    }

    /// Of the nodes that it knows now. It learns of new ones as it goes.
    pub fn addresses(&self) -> Vec<String> {
        self.routes.all().iter().map(|route| route.endpoint().address.clone()).collect()
    }

    /// The same client, with a liking for another node. For spreading bulk work.
    pub(crate) fn rotated(&self, steps: usize) -> Self {
        Self { rotation: self.rotation + steps, ..self.clone() }
    }

    /// Tries until some reply is one that `accept` can read.
    pub(crate) async fn persist<T>(
        &self,
        call: Call,
        accept: impl Fn(Reply) -> Option<T>,
    ) -> Result<T, CallError> {
        let ledger = self.ledger_of_calls();
        let result = self.persist_in(ledger, call, accept).await;
        // Another call may have learnt of a newer ledger while this one's answer was waiting to be
        // read.
        self.ledger().check(ledger)?;
        result
    }

    async fn persist_in<T>(
        &self,
        ledger: Uuid,
        call: Call,
        accept: impl Fn(Reply) -> Option<T>,
    ) -> Result<T, CallError> {
        let deadline = Instant::now() + self.deadline;
        let (sender, mut news) = mpsc::unbounded_channel();
        let mut failed_at = None;
        let mut attempt = 0;
        loop {
            self.ledger().check(ledger)?;
            let route = self.choose(failed_at);
            route.link.send(call.clone(), Waiter { attempt, ledger, news: sender.clone() });
            let patience = deadline.min(Instant::now() + patience(&call));
            let failure = match listen(&mut news, Some(attempt), patience, &accept).await {
                Ok(answer) => return Ok(answer),
                Err(failure) => failure,
            };
            failed_at = self.shun(&route, &failure);
            let next = deadline.min(Instant::now() + failure.pause(attempt));
            match listen(&mut news, None, next, &accept).await {
                Ok(answer) => return Ok(answer),
                Err(_) if next == deadline => {
                    return Err(failure.at(&route.link.endpoint, self.deadline).into());
                }
                Err(_) => attempt += 1,
            }
        }
    }

    /// After a failure the other site comes first, since the trouble may be a whole site's.
    pub(crate) fn choose(&self, failed_at: Option<Site>) -> Arc<Route> {
        let (now, routes) = (Instant::now(), self.routes.all());
        let rank = |route: &&Arc<Route>| {
            let shunned_until = *route.shunned_until.lock().unwrap_or_else(PoisonError::into_inner);
            (
                route.link.is_down(),
                shunned_until.max(now),
                Some(route.link.endpoint.site) == failed_at,
            )
        };
        let (later, first) = routes.split_at(self.rotation % routes.len());
        let best = first.iter().chain(later).min_by_key(rank).expect("a cluster has nodes");
        let has_lost_some = routes.iter().any(|route| route.link.is_down());
        self.routes
            .survey(best.endpoint(), if has_lost_some { AFTER_A_FAILURE } else { WHEN_SERVED });
        best.clone()
    }

    /// Returns the site to blame, if any.
    pub(crate) fn shun(&self, failed: &Route, failure: &Failure) -> Option<Site> {
        // Being limited is no fault of the node's, and to try the next would only spread the flood.
        if matches!(failure, Failure::Retry(RetryReason::RateLimited)) {
            return None;
        }
        let now = Instant::now();
        let whole_site = matches!(failure, Failure::Retry(RetryReason::OtherSiteServes));
        let routes = self.routes.all();
        let site = routes
            .iter()
            .filter(|route| whole_site && route.link.endpoint.site == failed.link.endpoint.site);
        // The others' time is not extended, so they get their turn if every node is shunned.
        // Otherwise a node that is cut off, and wrongly says that its site does not serve, would be
        // asked for ever.
        for route in site {
            let mut until = route.shunned_until.lock().unwrap_or_else(PoisonError::into_inner);
            if *until <= now {
                *until = now + SHUNNING;
            }
        }
        *failed.shunned_until.lock().unwrap_or_else(PoisonError::into_inner) = now + SHUNNING;
        Some(failed.link.endpoint.site)
    }
}

pub(crate) enum Failure {
    Retry(RetryReason),
    Broken(Broken),
}

impl Failure {
    /// How long to wait before the next attempt.
    pub fn pause(&self, attempt: u32) -> Duration {
        let is_limited = matches!(self, Self::Retry(RetryReason::RateLimited));
        back_off(attempt) + if is_limited { RETRY_AFTER } else { Duration::ZERO }
    }

    pub fn at(self, Endpoint { name, address, .. }: &Endpoint, deadline: Duration) -> NoAnswer {
        let what = match &self {
            Self::Retry(reason) => reason.message(),
            Self::Broken(broken) => &broken.0,
        };
        NoAnswer { deadline, last: format!("{name} at {address}: {what}") }
    }
}

/// Waits for a final answer to any attempt, until `until` or until the `current` attempt fails.
async fn listen<T>(
    news: &mut UnboundedReceiver<News>,
    current: Option<u32>,
    until: Instant,
    accept: impl Fn(Reply) -> Option<T>,
) -> Result<T, Failure> {
    while let Ok(Some((attempt, news))) = timeout_at(until, news.recv()).await {
        let unfitting = || Failure::Broken(Broken("its reply does not fit the call".into()));
        let answer = match news {
            Ok(Reply::Retry(reason)) => Err(Failure::Retry(reason)),
            Ok(reply) => accept(reply).ok_or_else(unfitting),
            Err(broken) => Err(Failure::Broken(broken)),
        };
        if answer.is_ok() || Some(attempt) == current {
            return answer;
        }
    }
    Err(Failure::Broken(silent()))
}

/// How long to wait for a node that answers pings and not the call, as when its disk hangs.
fn patience(call: &Call) -> Duration {
    Duration::from_secs(if matches!(call, Call::OpenAccounts(..)) { 15 } else { 1 })
}

/// Random, so that clients which failed together do not return together.
fn back_off(attempt: u32) -> Duration {
    BACK_OFF_FIRST
        .saturating_mul(2_u32.saturating_pow(attempt))
        .min(BACK_OFF_MAX)
        .mul_f64(rand::random())
}
