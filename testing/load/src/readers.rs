//! Banks that read during the load. Each follows its live feed, and some look transfers up.
//!
//! They use the real Rust client, so its failover between nodes and sites is tested too. Only the payees
//! of confirmed payments over HTTP/2 read Server-Sent Events instead. The
//! lookups are aimed at transfers that are just being decided, which is when a false "unknown" is
//! most likely.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use checker::{Event, Found, Lookup, StepLookup};
use client::{Client, Follower, Options, ReadError};
use config::{Cluster, Site};
use model::{MemberId, Notice, Transfer};
use service::{Call, Caller, Cursor, FeedPage, FeedQuery, PAGE_MAX};
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

use crate::http::EventFeed;
use crate::run::{Clock, await_acceptance, lock};
use crate::stream::Shared;
use crate::{Job, Load, Population, Request, Stream};

const LOOKUP_GAP: Duration = Duration::from_millis(5);
/// How long after a transfer is due it is looked up. Most delays fall while it is being decided,
/// and the longest when only the archive still has it.
const LOOKUP_DELAYS_MS: [u64; 10] = [0, 1, 2, 3, 4, 6, 8, 12, 100, 10_000];
const LOOKUPS_IN_FLIGHT_MAX: usize = 1024;
const EVENTS_MAX: usize = 1 << 16;
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Readers {
    runtime: Runtime,
    state: ReaderState,
    followers: JoinSet<Result<()>>,
    recorder: std::thread::JoinHandle<()>,
}

#[derive(Clone)]
struct ReaderState {
    /// One for each bank, in the population's order.
    clients: Arc<[(Caller, Client)]>,
    population: Population,
    clock: Clock,
    events: mpsc::Sender<Event>,
    at_rest: Arc<AtomicBool>,
    stream_of_payees: Arc<Mutex<Weak<Shared>>>,
}

enum Feed {
    Library { client: Client, follower: Box<Follower>, query: FeedQuery },
    Events(Box<EventFeed>),
}

impl Feed {
    fn of_library(client: Client, member: MemberId) -> Self {
        let query = FeedQuery { member, after: Cursor::default(), limit: PAGE_MAX };
        Self::Library { follower: client.follow(query.clone()).into(), client, query }
    }

    async fn next(&mut self) -> Result<FeedPage> {
        let (client, follower, query) = match self {
            Self::Library { client, follower, query } => (client, follower, query),
            Self::Events(feed) => return feed.next().await,
        };
        loop {
            match follower.next().await {
                Ok(page) => {
                    query.after.clone_from(&page.next);
                    return Ok(page);
                }
                Err(ReadError::NoAnswer(_)) => {}
                Err(ReadError::LedgerChanged(_)) => {
                    await_acceptance(client.ledger()).await?;
                    **follower = client.follow(query.clone());
                }
                Err(refusal) => bail!("member {} was refused its feed: {refusal}", query.member),
            }
        }
    }
}

impl Readers {
    /// Returns once every bank has read whatever its feed held already.
    pub fn connect(cluster: &Cluster, load: &Load) -> Result<Self> {
        let client = |(bank, &caller): (usize, _)| {
            let options =
                Options { site: Some([Site::A, Site::B][bank % 2]), ..Options::default() };
            Ok((caller, load.client(cluster, caller, options)?))
        };
        let clients =
            load.endpoints.callers.iter().enumerate().map(client).collect::<Result<_>>()?;
        let (events, mut to_record) = mpsc::channel(EVENTS_MAX);
        let (population, clock, load) = (load.population.clone(), load.clock, load.clone());
        let endpoints = load.endpoints.clone();
        let (at_rest, stream_of_payees) = (Arc::default(), load.stream_of_payees.clone());
        let state = ReaderState { clients, population, clock, events, at_rest, stream_of_payees };
        let recorder = std::thread::Builder::new().name("load-pages".into()).spawn(move || {
            let mut events = Vec::new();
            // It sleeps between batches, so that the readers do not have to wake it for every page.
            while to_record.blocking_recv_many(&mut events, EVENTS_MAX) > 0 {
                load.record_events(events.drain(..));
                std::thread::sleep(Duration::from_millis(20));
            }
        })?;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads((cores / 8).max(2))
            .thread_name("load-feeds")
            .enable_all()
            .build()?;
        let (mut followers, (behind, mut caught_up)) = (JoinSet::new(), mpsc::channel(1));
        for (bank, member) in Population::members().enumerate() {
            let events = endpoints.event_feed(bank, member, bank % 2);
            let feed = match events.filter(|_| state.population.shape.confirmed) {
                Some(events) => Feed::Events(events.into()),
                None => Feed::of_library(state.clients[bank].1.clone(), member),
            };
            followers.spawn_on(
                state.clone().follow(member, feed, Some(behind.clone())),
                runtime.handle(),
            );
        }
        drop(behind);
        runtime
            .block_on(async { timeout(TIMEOUT, caught_up.recv()).await })
            .with_context(|| format!("the banks' feeds have not caught up in {TIMEOUT:?}"))?;
        Ok(Self { runtime, state, followers, recorder })
    }

    /// Starts looking up some of the `jobs`, which must be those that the stream sends.
    pub fn look_up(&self, jobs: impl Iterator<Item = Job> + Send + 'static, stream: &Stream) {
        self.runtime.spawn(self.state.clone().look_up_some(jobs, stream.start()));
    }

    /// Reads every feed to its end. Call it once no transfer is in flight.
    pub fn finish(self) -> Result<()> {
        let Self { runtime, state, followers, recorder } = self;
        state.at_rest.store(true, Relaxed);
        let ended = runtime.block_on(async { timeout(TIMEOUT, followers.join_all()).await });
        drop((runtime, state));
        recorder.join().expect("recording does not panic");
        ended.context("some feed could not be read to its end")?.into_iter().collect()
    }
}

impl ReaderState {
    /// Follows one member's feed. It drops `behind` once it has caught up, which is what `connect`
    /// waits for.
    async fn follow(
        self,
        member: MemberId,
        mut feed: Feed,
        mut behind: Option<mpsc::Sender<()>>,
    ) -> Result<()> {
        let mut quiet_pages = 0;
        for number in 0.. {
            let was_at_rest = self.at_rest.load(Relaxed);
            let mut page = feed.next().await?;
            behind.take_if(|_| !page.more);
            // A node sends an empty page after a second without postings. The first such second may
            // have begun while transfers were still in flight, so wait for two.
            let is_quiet = page.postings.is_empty() && page.notices.is_empty();
            quiet_pages = if was_at_rest && is_quiet { quiet_pages + 1 } else { 0 };
            page.postings.retain(|posting| self.population.has(posting.account));
            page.notices.retain(|notice| self.population.has(notice.account));
            self.show_to_payee(&page.notices);
            let is_last = quiet_pages == 2;
            self.events.send(Event::page(member, number, self.clock.now(), &page, is_last)).await?;
            if is_last {
                break;
            }
        }
        Ok(())
    }

    fn show_to_payee(&self, notices: &[Notice]) {
        let stream = lock(&self.stream_of_payees).upgrade().filter(|_| !notices.is_empty());
        if let Some(stream) = stream
            && let Some(payees) = &stream.payees
        {
            payees.read(notices, stream.start().elapsed());
        }
    }

    async fn look_up_some(self, jobs: impl Iterator<Item = Job>, start: Instant) {
        let (in_flight, mut next) =
            (Arc::new(Semaphore::new(LOOKUPS_IN_FLIGHT_MAX)), Duration::ZERO);
        for job in jobs {
            let (Request::Transfer(transfer) | Request::Step(transfer, _), true) =
                (job.request, job.due >= next)
            else {
                continue;
            };
            next = job.due + LOOKUP_GAP;
            sleep_until((start + job.due).into()).await;
            let Ok(place) = in_flight.clone().try_acquire_owned() else { continue };
            let (state, delay) =
                (self.clone(), LOOKUP_DELAYS_MS[rand::random_range(0..LOOKUP_DELAYS_MS.len())]);
            tokio::spawn(async move {
                sleep_until((start + job.due + Duration::from_millis(delay)).into()).await;
                state.look_up(transfer).await;
                drop(place);
            });
        }
    }

    /// Looks a transfer up as its payer, its payee, or a random caller.
    async fn look_up(&self, Transfer { id, debit, credit, .. }: Transfer) {
        let [payer, payee] = [debit, credit].map(|account| self.population.bank_of(account));
        let banks = [payer, payee, rand::random_range(0..self.clients.len())];
        let (caller, client) = &self.clients[banks[rand::random_range(0..banks.len())]];
        let sent = self.clock.now();
        let Ok(reply) = client.call(Call::Lookup(id)).await else { return };
        let (caller, answered) = (*caller, self.clock.now());
        let event = match Found::of(&reply) {
            Some(found) => Event::Lookup(Lookup { caller, id, sent, answered, found }),
            None if let Some(it) = StepLookup::of(caller, id, sent..answered, &reply) => {
                Event::StepLookup(it.into())
            }
            None => return,
        };
        let _ = self.events.send(event).await;
    }
}
