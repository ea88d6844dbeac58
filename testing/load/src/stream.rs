//! Starts and stops the threads that send a stream of jobs and record what happens.
//!
//! The workers only send and receive. All bookkeeping is done on another thread, so that a growing
//! table cannot delay a request or distort the timing of its answer.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Barrier, Mutex, MutexGuard, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, panic};

use anyhow::{Context, Result};
use checker::{Answer, Attempt, Event, Lookup, Request, StepAttempt, StepLookup, Time};

use crate::confirmed::Payees;
use crate::connections::Endpoints;
use crate::run::{Clock, lock};
use crate::worker::Worker;
use crate::{Job, Load, Pace, Population, Timeline};

/// Enough to buffer several seconds of notes.
const NOTE_BATCHES_MAX: usize = 16_384;
/// A worker with nothing to do sleeps this long first, so that other threads need not wake it. The
/// sleep counts in every latency.
const IDLE_SLEEP: Duration = Duration::from_micros(50);
/// The stream's clock starts after this delay, so that every worker is awake before its first job
/// is due.
const START_DELAY: Duration = Duration::from_millis(20);
/// The latest transfers have no latency yet, so the live figures end this long before the present.
const LIVE_LAG: Duration = Duration::from_millis(200);

pub(crate) enum Note {
    /// A job has been drawn this long after it was due.
    Drawn(Duration),
    Attempt(Attempt),
    Lookup(Lookup),
    StepLookup(Box<StepLookup>),
    /// An attempt at a step, and the gist of its reply.
    Step(Box<StepAttempt>, Option<(Time, Answer)>),
    /// A job has its final answer, or has been given up.
    Ended(Job, Instant, Option<Answer>),
    /// A job has been refused in a surge, and this stream will not send it again.
    PutOff(Job),
}

pub(crate) type NoteSender = SyncSender<Vec<Note>>;

/// What the workers of one stream share.
pub(crate) struct Shared {
    pub population: Population,
    pub endpoints: Arc<Endpoints>,
    pub clock: Clock,
    pub pace: Pace,
    pub payees: Option<Payees>,
    start: OnceLock<Instant>,
    end_ns: AtomicU64,
}

/// A stream of jobs that is being sent.
pub struct Stream {
    shared: Arc<Shared>,
    timeline: Arc<Mutex<Timeline>>,
    workers: Vec<JoinHandle<io::Result<()>>>,
    recorder: JoinHandle<()>,
}

impl Load {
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
        let (population, endpoints) = (self.population.clone(), self.endpoints.clone());
        let (start, end_ns) = (OnceLock::new(), u64::MAX.into());
        let payees = pace.has_payees.then(|| Payees::new(population.clone(), pace.workers));
        let clock = self.clock;
        let shared = Arc::new(Shared { population, endpoints, clock, pace, payees, start, end_ns });
        if shared.payees.is_some() {
            *lock(&self.stream_of_payees) = Arc::downgrade(&shared);
        }
        let (notes, inbox) = mpsc::sync_channel(NOTE_BATCHES_MAX);
        let connected = Arc::new(Barrier::new(shared.pace.workers + 1));
        let mut workers = Vec::new();
        for index in 0..shared.pace.workers {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .on_thread_park(|| thread::sleep(IDLE_SLEEP))
                .build()?;
            let mut worker = Worker::new(shared.clone(), index, notes.clone());
            let (shared, connected, jobs) = (shared.clone(), connected.clone(), jobs.clone());
            workers.push(thread::Builder::new().name(format!("load-{index}")).spawn(
                move || {
                    runtime.block_on(worker.connect());
                    connected.wait();
                    runtime.block_on(worker.run(jobs, shared.start()))
                },
            )?);
        }
        connected.wait();
        let waited = wait().inspect_err(|_| shared.end_at(Duration::ZERO));
        shared.start.get_or_init(|| Instant::now() + START_DELAY);
        waited?;
        let timeline = Arc::new(Mutex::new(Timeline::new(self.placement)));
        let (load, noted, start) = (self.clone(), timeline.clone(), shared.start());
        let recorder = thread::Builder::new().name("load-notes".into());
        let recorder = recorder.spawn(move || take_notes(&inbox, &load, &noted, start))?;
        Ok(Stream { shared, timeline, workers, recorder })
    }
}

impl Shared {
    pub fn start(&self) -> Instant {
        *self.start.wait()
    }

    /// Returns the end of the stream. No job that is due at or after this time is sent.
    pub fn end(&self) -> Duration {
        Duration::from_nanos(self.end_ns.load(Relaxed))
    }

    fn end_at(&self, end: Duration) {
        self.end_ns.fetch_min(end.as_nanos() as u64, Relaxed);
    }

    pub fn stop(&self) {
        self.end_at(self.start().elapsed() + START_DELAY);
    }
}

impl Stream {
    pub fn start(&self) -> Instant {
        self.shared.start()
    }

    pub fn elapsed(&self) -> Duration {
        self.shared.start().elapsed()
    }

    /// Sets the end of the stream. The end can only be moved earlier.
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

    /// Returns a line of text with the rate and the latency of the last second.
    pub fn progress_line(&self) -> String {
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

    /// Locks the timeline so far. Recording waits while the lock is held, so do not hold it for
    /// long.
    pub fn timeline(&self) -> MutexGuard<'_, Timeline> {
        lock(&self.timeline)
    }

    /// Waits until every job has ended.
    pub fn finish(self) -> Result<Timeline> {
        for worker in self.workers {
            worker
                .join()
                .unwrap_or_else(|cause| panic::resume_unwind(cause))
                .context("a worker's timer has failed")?;
        }
        self.recorder.join().unwrap_or_else(|cause| panic::resume_unwind(cause));
        Ok(std::mem::take(&mut lock(&self.timeline)))
    }
}

fn take_notes(
    inbox: &Receiver<Vec<Note>>,
    load: &Load,
    timeline: &Mutex<Timeline>,
    start: Instant,
) {
    for notes in inbox {
        let (mut attempts, mut lookups, mut timeline) = (Vec::new(), Vec::new(), lock(timeline));
        let mut steps = Vec::new();
        for note in notes {
            match note {
                Note::Drawn(lateness) => timeline.lateness.push(lateness),
                Note::Attempt(attempt) => {
                    let moves_money = matches!(attempt.request, Request::Transfer(_));
                    timeline.note_attempt(moves_money, attempt.sent, attempt.answer);
                    attempts.push(attempt);
                }
                Note::Step(attempt, gist) => {
                    timeline.note_attempt(true, attempt.sent, gist);
                    steps.push(Event::Step(attempt));
                }
                Note::Lookup(lookup) => lookups.push(lookup),
                Note::StepLookup(lookup) => steps.push(Event::StepLookup(lookup)),
                Note::PutOff(job) => timeline.put_off.push(job),
                Note::Ended(job, at, answer) => timeline.note_end(&job, at - start, answer),
            }
        }
        drop(timeline);
        load.record(attempts);
        load.record_lookups(lookups);
        load.record_events(steps.into_iter());
    }
}
