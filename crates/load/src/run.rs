//! Starts and stops the threads that send a stream of jobs and take note of what happens.
//!
//! Lanes only send and listen. All bookkeeping is done on another thread, so that no growing table
//! can hold up a request or the timing of its answer.

use std::fs::File;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Barrier, Mutex, MutexGuard, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, panic};

use anyhow::{Context, Result};
use cluster::Cluster;
use history::{Answer, Attempt, Event, Fault, OfficeAttempt, Time, Verdict};
use ledger::Placement;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::book::Book;
use crate::lane::Lane;
use crate::lines::Directory;
use crate::{Job, Latencies, Population, Share, Timeline};

/// Several seconds' worth.
const NOTE_BATCHES_MAX: usize = 16_384;
/// Leaves a lane idle most of the time.
const TRANSFERS_PER_LANE: u64 = 10_000;
/// A lane that runs out of work rests this long where nobody need wake it. That counts in every latency.
const NAP: Duration = Duration::from_micros(50);
/// Lets every lane wake before its first job is due.
const RUN_UP: Duration = Duration::from_millis(20);
pub(crate) const OUTAGE_PATIENCE: Duration = Duration::from_secs(180);
/// The latest transfers have no latency yet, so live figures look this far back.
const LIVE_LAG: Duration = Duration::from_millis(200);

pub(crate) enum Note {
    /// A job has been drawn this long after it was due.
    Drawn(Duration),
    Attempt(Attempt),
    /// A job has its final answer, or has been given up.
    Ended(Job, Instant, Option<Answer>),
    /// A job has been refused in a surge, and this stream will not send it again.
    PutOff(Job),
}

pub(crate) type NoteSender = SyncSender<Vec<Note>>;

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

#[derive(Clone, Debug)]
pub struct Pace {
    pub(crate) lanes: usize,
    /// The most jobs that one lane has in hand.
    pub(crate) window: usize,
    /// With no job ending for this long, the cluster is taken to be down for good.
    pub(crate) patience: Duration,
    /// A job that is due in this span, and is refused for want of room, is put off.
    pub(crate) surge: Range<Duration>,
}

impl Pace {
    /// Keeps to the schedule through a stall as long as a client's timeout.
    pub fn open_loop(rate: u64) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let lanes = (rate.div_ceil(TRANSFERS_PER_LANE) as usize).min(cores / 4).max(1);
        let window = (4 * rate as usize / lanes).clamp(1 << 12, 1 << 17);
        Self { lanes, window, patience: OUTAGE_PATIENCE, surge: Range::default() }
    }

    pub fn with_surge(self, surge: Range<Duration>) -> Self {
        Self { surge, ..self }
    }

    /// The same, where no node needs the cores.
    pub fn on_own_machine(rate: u64) -> Self {
        let (usual, cores) = (Self::open_loop(rate), thread::available_parallelism().map_or(1, usize::from));
        let lanes = (rate.div_ceil(TRANSFERS_PER_LANE) as usize).min(cores * 5 / 8).max(usual.lanes);
        Self { lanes, ..usual }
    }

    /// Outlasts any outage.
    pub fn for_ever(self) -> Self {
        Self { patience: Duration::MAX, ..self }
    }

    /// As fast as the cluster answers, without flooding it.
    pub fn closed_loop() -> Self {
        Self { window: 1 << 10, ..Self::open_loop(8 * TRANSFERS_PER_LANE) }
    }
}

pub enum Recording {
    /// For load that runs for ever.
    Off,
    /// For the checker, and for this file if there is one.
    On(Option<File>),
    /// For the first generator's checker.
    ToHandIn,
}

/// The clients of one population, and all that they have seen.
#[derive(Clone)]
pub struct Load {
    pub(crate) population: Population,
    pub(crate) directory: Arc<Directory>,
    placement: Option<Placement>,
    pub(crate) clock: Clock,
    book: Arc<Mutex<Option<Book>>>,
    to_hand_in: Option<Arc<Mutex<Vec<Attempt>>>>,
}

/// What the lanes of one stream have in common.
pub(crate) struct Shared {
    pub population: Population,
    pub directory: Arc<Directory>,
    pub clock: Clock,
    pub pace: Pace,
    start: OnceLock<Instant>,
    end_ns: AtomicU64,
}

/// Jobs being sent.
pub struct Stream {
    shared: Arc<Shared>,
    timeline: Arc<Mutex<Timeline>>,
    lanes: Vec<JoinHandle<io::Result<()>>>,
    recorder: JoinHandle<()>,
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
        let to_hand_in = matches!(recording, Recording::ToHandIn).then(Arc::default);
        let book = match recording {
            Recording::Off | Recording::ToHandIn => None,
            Recording::On(file) => Some(Book::new(population.clone(), file)),
        };
        Ok(Self {
            directory: Arc::new(Directory::new(cluster, share)?),
            population,
            placement: cluster.placement().ok(),
            clock: Clock(Instant::now()),
            book: Arc::new(Mutex::new(book)),
            to_hand_in,
        })
    }

    /// Connects, and returns as the stream's clock starts.
    pub fn offer(
        &self,
        jobs: impl Iterator<Item = Job> + Clone + Send + 'static,
        pace: Pace,
    ) -> Result<Stream> {
        self.offer_after(jobs, pace, || Ok(()))
    }

    /// Connects, and starts the clock once `wait` has returned.
    pub(crate) fn offer_after(
        &self,
        jobs: impl Iterator<Item = Job> + Clone + Send + 'static,
        pace: Pace,
        wait: impl FnOnce() -> Result<()>,
    ) -> Result<Stream> {
        let (population, directory) = (self.population.clone(), self.directory.clone());
        let (start, end_ns) = (OnceLock::new(), u64::MAX.into());
        let shared = Arc::new(Shared { population, directory, clock: self.clock, pace, start, end_ns });
        let (notes, inbox) = mpsc::sync_channel(NOTE_BATCHES_MAX);
        let connected = Arc::new(Barrier::new(shared.pace.lanes + 1));
        let mut lanes = Vec::new();
        for index in 0..shared.pace.lanes {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .on_thread_park(|| thread::sleep(NAP))
                .build()?;
            let mut lane = Lane::new(shared.clone(), index, notes.clone());
            let (shared, connected, jobs) = (shared.clone(), connected.clone(), jobs.clone());
            lanes.push(thread::Builder::new().name(format!("lane-{index}")).spawn(move || {
                runtime.block_on(lane.connect());
                connected.wait();
                runtime.block_on(lane.run(jobs, shared.start()))
            })?);
        }
        connected.wait();
        let waited = wait().inspect_err(|_| shared.end_at(Duration::ZERO));
        shared.start.get_or_init(|| Instant::now() + RUN_UP);
        waited?;
        let timeline = Arc::new(Mutex::new(Timeline::new(self.placement)));
        let (load, noted, start) = (self.clone(), timeline.clone(), shared.start());
        let recorder = thread::spawn(move || take_notes(&inbox, &load, &noted, start));
        Ok(Stream { shared, timeline, lanes, recorder })
    }

    pub(crate) fn record(&self, attempts: Vec<Attempt>) {
        if let Some(kept) = &self.to_hand_in {
            lock(kept).extend(attempts);
        } else if let Some(book) = &mut *lock(&self.book) {
            attempts.into_iter().for_each(|attempt| book.record_attempt(attempt));
        }
    }

    pub(crate) fn record_events(&self, events: impl Iterator<Item = Event>) {
        if let Some(book) = &mut *lock(&self.book) {
            events.for_each(|event| book.record(&event));
        }
    }

    /// For a sample of the credits of the last `span`: the time from their acknowledgement to their feed.
    pub fn feed_lags(&self, span: Duration) -> Latencies {
        let since = Time::from(self.clock.0.elapsed().saturating_sub(span));
        lock(&self.book).as_ref().map(|book| book.feed_lags(since)).unwrap_or_default()
    }

    pub(crate) fn take_attempts(&self) -> Vec<Attempt> {
        self.to_hand_in.as_ref().map_or_else(Vec::new, |kept| std::mem::take(&mut lock(kept)))
    }

    pub(crate) fn record_office(&self, attempt: OfficeAttempt) {
        if let Some(book) = &mut *lock(&self.book) {
            book.record_office(attempt);
        }
    }

    pub(crate) fn note_whole_ledger(&self) {
        lock(&self.book).iter_mut().for_each(|book| book.record(&Event::WholeLedger));
    }

    pub fn note(&self, fault: Fault) {
        let event = Event::Fault(self.clock.now(), fault);
        lock(&self.book).iter_mut().for_each(|book| book.record(&event));
    }

    /// Asks again for a sample of the outcomes, and reads every account that was touched. Call it
    /// once every stream has finished. Also returns how many jobs that is.
    pub fn audit(&self) -> Result<(Stream, u64)> {
        let (jobs, len) = lock(&self.book).as_ref().context("nothing was recorded")?.audit();
        Ok((self.offer(jobs, Pace::closed_loop())?, len))
    }

    pub fn verdict(self) -> Result<Verdict> {
        lock(&self.book).take().context("nothing was recorded")?.close()
    }
}

impl Shared {
    fn start(&self) -> Instant {
        *self.start.wait()
    }

    /// No job that is due from here on is sent.
    pub fn end(&self) -> Duration {
        Duration::from_nanos(self.end_ns.load(Relaxed))
    }

    fn end_at(&self, end: Duration) {
        self.end_ns.fetch_min(end.as_nanos() as u64, Relaxed);
    }

    pub fn stop(&self) {
        self.end_at(self.start().elapsed() + RUN_UP);
    }
}

impl Stream {
    pub fn start(&self) -> Instant {
        self.shared.start()
    }

    pub fn elapsed(&self) -> Duration {
        self.shared.start().elapsed()
    }

    /// The end can be brought forward, never put back.
    pub fn end_at(&self, end: Duration) {
        self.shared.end_at(end);
    }

    pub fn stop(&self) {
        self.shared.stop();
    }

    pub fn end(&self) -> Duration {
        self.shared.end()
    }

    /// Whether every job has ended.
    pub fn is_finished(&self) -> bool {
        self.recorder.is_finished()
    }

    /// The last second in a line, for people.
    pub fn pulse(&self) -> String {
        let end = self.elapsed().saturating_sub(LIVE_LAG);
        let span = end.saturating_sub(Duration::from_secs(1))..end;
        let rate = self.timeline().final_rate(span.clone());
        let mut latencies = self.timeline().transfers(span);
        let [p50, p99] = [0.5, 0.99].map(|share| {
            latencies
                .quantile(share)
                .map_or("-".to_owned(), |time| format!("{:.1}", time.as_secs_f64() * 1e3))
        });
        format!("{rate:>6.0} transfers/s   p50 {p50:>5} ms   p99 {p99:>5} ms")
    }

    /// As it stands. Do not hold it for long.
    pub fn timeline(&self) -> MutexGuard<'_, Timeline> {
        lock(&self.timeline)
    }

    /// Waits until every job has ended.
    pub fn finish(self) -> Result<Timeline> {
        for lane in self.lanes {
            lane.join().unwrap_or_else(|cause| panic::resume_unwind(cause)).context("a lane has no timer")?;
        }
        self.recorder.join().unwrap_or_else(|cause| panic::resume_unwind(cause));
        Ok(std::mem::take(&mut lock(&self.timeline)))
    }
}

fn take_notes(inbox: &Receiver<Vec<Note>>, load: &Load, timeline: &Mutex<Timeline>, start: Instant) {
    for notes in inbox {
        let (mut attempts, mut timeline) = (Vec::new(), lock(timeline));
        for note in notes {
            match note {
                Note::Drawn(lateness) => timeline.lateness.push(lateness),
                Note::Attempt(attempt) => {
                    timeline.note_attempt(&attempt);
                    attempts.push(attempt);
                }
                Note::PutOff(job) => timeline.put_off.push(job),
                Note::Ended(job, at, answer) => timeline.note_end(&job, at - start, answer),
            }
        }
        load.record(attempts);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a thread of the load has panicked")
}
