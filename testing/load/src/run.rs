//! One run of load: its clients, its clock, and the record of all that they see, over any number of
//! streams.

use std::fs::File;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use checker::{AdminAttempt, Attempt, Event, Fault, Time, Verdict};
use client::{Client, KnownLedger, Options};
use config::Cluster;
use ledger::Placement;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use service::Caller;
use uuid::Uuid;

use crate::connections::Endpoints;
use crate::history::History;
use crate::pace::OUTAGE_TIMEOUT;
use crate::{Latencies, Pace, Population, Share, Stream};

/// The one clock of a history.
#[derive(Clone, Copy)]
pub(crate) struct Clock(Instant);

impl Clock {
    pub fn time(self, at: Instant) -> Time {
        (at - self.0).into()
    }

    pub fn now(self) -> Time {
        self.time(Instant::now())
    }
}

pub enum Recording {
    /// For load that runs for ever.
    Off,
    /// For the checker, and for this file if there is one.
    On(Option<File>),
    /// For the first generator's checker.
    ForFirstGenerator,
}

/// The clients of one population, and all that they have seen.
#[derive(Clone)]
pub struct Load {
    pub(crate) population: Population,
    pub(crate) endpoints: Arc<Endpoints>,
    pub(crate) placement: Option<Placement>,
    pub(crate) clock: Clock,
    history: Arc<Mutex<Option<History>>>,
    for_first_generator: Option<Arc<Mutex<Vec<Attempt>>>>,
}

impl Load {
    /// The population's accounts must be open, and used by nobody else.
    pub fn new(cluster: &Cluster, population: Population, recording: Recording) -> Result<Self> {
        Self::of_share(cluster, population, recording, Share::WHOLE)
    }

    pub(crate) fn of_share(
        cluster: &Cluster,
        population: Population,
        recording: Recording,
        share: Share,
    ) -> Result<Self> {
        // Hundreds of connections are more than the usual soft limit allows.
        let maximum = getrlimit(Resource::Nofile).maximum;
        let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let for_first_generator =
            matches!(recording, Recording::ForFirstGenerator).then(Arc::default);
        let history = match recording {
            Recording::Off | Recording::ForFirstGenerator => None,
            Recording::On(file) => Some(History::new(population.clone(), file)),
        };
        Ok(Self {
            endpoints: Arc::new(Endpoints::new(cluster, share)?),
            population,
            placement: cluster.placement().ok(),
            clock: Clock(Instant::now()),
            history: Arc::new(Mutex::new(history)),
            for_first_generator,
        })
    }

    /// Goes on in the ledger that a recovery or a restore has made.
    ///
    /// From now on no answer is taken from an older ledger, even on a connection that is open, and
    /// whatever has no final answer is sent to the new one. Without this call, the load stops
    /// taking answers as soon as it meets a newer ledger. It is for the caller to send again the
    /// transfers that may have been lost.
    pub fn accept_ledger(&self, id: Uuid) {
        self.endpoints.ledger.accept(id);
    }

    pub(crate) fn client(
        &self,
        cluster: &Cluster,
        caller: Caller,
        options: Options,
    ) -> Result<Client> {
        Ok(Client::with_ledger(cluster, caller, options, self.endpoints.ledger.clone())?)
    }

    pub(crate) fn record(&self, attempts: Vec<Attempt>) {
        if let Some(kept) = &self.for_first_generator {
            lock(kept).extend(attempts);
        } else if let Some(history) = &mut *lock(&self.history) {
            attempts.into_iter().for_each(|attempt| history.record_attempt(attempt));
        }
    }

    pub(crate) fn record_events(&self, events: impl Iterator<Item = Event>) {
        if let Some(history) = &mut *lock(&self.history) {
            events.for_each(|event| history.record(&event));
        }
    }

    /// For a sample of the credits of the last `span`: the time from their acknowledgement to their
    /// feed.
    pub fn feed_lags(&self, span: Duration) -> Latencies {
        let since = Time::from(self.clock.0.elapsed().saturating_sub(span));
        lock(&self.history).as_ref().map(|history| history.feed_lags(since)).unwrap_or_default()
    }

    pub(crate) fn with_history<T>(&self, read: impl FnOnce(&mut History) -> T) -> Option<T> {
        lock(&self.history).as_mut().map(read)
    }

    pub(crate) fn take_attempts(&self) -> Vec<Attempt> {
        self.for_first_generator
            .as_ref()
            .map_or_else(Vec::new, |kept| std::mem::take(&mut lock(kept)))
    }

    pub(crate) fn record_admin(&self, attempt: AdminAttempt) {
        if let Some(history) = &mut *lock(&self.history) {
            history.record_admin(attempt);
        }
    }

    pub(crate) fn note_whole_ledger(&self) {
        lock(&self.history).iter_mut().for_each(|history| history.record(&Event::WholeLedger));
    }

    pub fn note(&self, fault: Fault) {
        let event = Event::Fault(self.clock.now(), fault);
        lock(&self.history).iter_mut().for_each(|history| history.record(&event));
    }

    /// Asks again for a sample of the outcomes, and reads every account that was touched. Call it
    /// once every stream has finished. Also returns how many jobs that is.
    pub fn final_check(&self) -> Result<(Stream, u64)> {
        let (jobs, len) =
            lock(&self.history).as_ref().context("nothing was recorded")?.final_check();
        Ok((self.offer(jobs, Pace::closed_loop())?, len))
    }

    pub fn verdict(self) -> Result<Verdict> {
        lock(&self.history).take().context("nothing was recorded")?.close()
    }
}

/// Waits for [`Load::accept_ledger`], and fails if the change is not one that the run was going to
/// make.
pub(crate) async fn await_acceptance(ledger: &KnownLedger) -> Result<()> {
    let deadline = Instant::now() + OUTAGE_TIMEOUT;
    while let Some(change) = ledger.change() {
        ensure!(Instant::now() < deadline, change);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a thread of the load has panicked")
}
