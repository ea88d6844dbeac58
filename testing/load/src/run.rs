//! One run of load: its clients, its clock, and the history of everything that they see. A run can
//! have any number of streams.

use std::fs::File;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use checker::{AdminAttempt, Attempt, Event, Fault, Lookup, Time, Verdict};
use client::{Client, KnownLedger, Options};
use config::Cluster;
use model::Placement;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use service::Caller;
use uuid::Uuid;

use crate::connections::Endpoints;
use crate::history::History;
use crate::pace::OUTAGE_TIMEOUT;
use crate::stream::Shared;
use crate::{Latencies, Pace, Population, Protocol, Share, Stream};

/// The clock on which all the times in a history are measured.
#[derive(Clone, Copy)]
pub(crate) struct Clock(Instant);

impl Clock {
    pub fn time(self, at: Instant) -> Time {
        (at - self.0).into()
    }

    pub fn now(self) -> Time {
        self.time(Instant::now())
    }

    pub fn ago(self, span: Duration) -> Time {
        self.0.elapsed().saturating_sub(span).into()
    }
}

pub enum Recording {
    /// Nothing is recorded, which suits a load that runs for ever.
    Off,
    /// The history is given to the checker, and is written to this file if there is one.
    On(Option<File>),
    /// The attempts and the lookups are kept, to be sent to the first generator.
    ForFirstGenerator,
}

/// The clients of one population, and all that they have seen.
#[derive(Clone)]
pub struct Load {
    pub(crate) population: Population,
    pub(crate) endpoints: Arc<Endpoints>,
    pub(crate) placement: Option<Placement>,
    pub(crate) clock: Clock,
    /// The stream whose workers send the payees' answers.
    pub(crate) stream_of_payees: Arc<Mutex<Weak<Shared>>>,
    history: Arc<Mutex<Option<History>>>,
    for_first_generator: Option<Arc<Mutex<Kept>>>,
}

/// What a generator keeps for the first one.
#[derive(Default)]
pub(crate) struct Kept {
    pub attempts: Vec<Attempt>,
    pub lookups: Vec<Lookup>,
}

impl Load {
    /// The population's accounts must be open, and used by nobody else.
    pub fn new(
        cluster: &Cluster,
        population: Population,
        protocol: Protocol,
        recording: Recording,
    ) -> Result<Self> {
        Self::of_share(cluster, population, protocol, recording, Share::WHOLE)
    }

    pub(crate) fn of_share(
        cluster: &Cluster,
        population: Population,
        protocol: Protocol,
        recording: Recording,
        share: Share,
    ) -> Result<Self> {
        // Hundreds of connections are more than the usual soft limit allows.
        let maximum = getrlimit(Resource::Nofile).maximum;
        let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        // This grows the table of files. Later, that would stop a worker for 10 ms or more.
        let last_file = maximum.unwrap_or(u64::MAX).min(1 << 15) as i32 - 1;
        drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), last_file));
        let for_first_generator =
            matches!(recording, Recording::ForFirstGenerator).then(Arc::default);
        let history = match recording {
            Recording::Off | Recording::ForFirstGenerator => None,
            Recording::On(file) => Some(History::new(population.clone(), file)),
        };
        Ok(Self {
            endpoints: Arc::new(Endpoints::new(cluster, protocol, share)?),
            population,
            placement: cluster.placement().ok(),
            clock: Clock(Instant::now()),
            stream_of_payees: Arc::default(),
            history: Arc::new(Mutex::new(history)),
            for_first_generator,
        })
    }

    /// Calls these nodes from now on, as the members do once a standby has been promoted.
    pub fn move_to(&self, cluster: &Cluster) -> Result<()> {
        self.endpoints.lead_to(cluster)
    }

    /// Continues in the ledger that a disaster recovery or a restore has created.
    ///
    /// From now on no answer is accepted from an older ledger, even on a connection that is already
    /// open, and every job without a final answer is sent to the new one. Without this call, the
    /// load stops accepting answers as soon as it meets a newer ledger. The caller is responsible
    /// for sending again the transfers that may have been lost.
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
            lock(kept).attempts.extend(attempts);
        } else if let Some(history) = &mut *lock(&self.history) {
            attempts.into_iter().for_each(|attempt| history.record_attempt(attempt));
        }
    }

    pub(crate) fn record_lookups(&self, lookups: Vec<Lookup>) {
        match &self.for_first_generator {
            Some(kept) => lock(kept).lookups.extend(lookups),
            None => self.record_events(lookups.into_iter().map(Event::Lookup)),
        }
    }

    pub(crate) fn record_events(&self, events: impl Iterator<Item = Event>) {
        if let Some(history) = &mut *lock(&self.history) {
            events.for_each(|event| history.record(&event));
        }
    }

    /// Returns the time from acknowledgement to feed, for a sample of the credits in the last
    /// `span`.
    pub fn feed_lags(&self, span: Duration) -> Latencies {
        let since = self.clock.ago(span);
        lock(&self.history).as_ref().map(|history| history.feed_lags(since)).unwrap_or_default()
    }

    pub(crate) fn with_history<T>(&self, read: impl FnOnce(&mut History) -> T) -> Option<T> {
        lock(&self.history).as_mut().map(read)
    }

    pub(crate) fn take_kept(&self) -> Kept {
        self.for_first_generator
            .as_ref()
            .map_or_else(Kept::default, |kept| std::mem::take(&mut lock(kept)))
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

    /// Submits a sample of the transfers again, and reads every account that was used. Call it once
    /// every stream has finished. Returns the stream that does this, and its number of jobs.
    pub fn final_check(&self) -> Result<(Stream, u64)> {
        let (jobs, len) =
            lock(&self.history).as_ref().context("nothing was recorded")?.final_check();
        Ok((self.offer(jobs, Pace::closed_loop())?, len))
    }

    pub fn verdict(self) -> Result<Verdict> {
        lock(&self.history).take().context("nothing was recorded")?.close()
    }
}

/// Waits until [`Load::accept_ledger`] has accepted the ledger that a client has met. Fails after a
/// timeout, which means that the run did not expect the change.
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
