//! Keeps a stream to one node open, and detects when the node stops responding.
//!
//! A node that is paused or cut off does not close its connections, so silence is the only sign of
//! the failure. A node that is merely slow still answers pings, and is not treated as down. Calls
//! that wait on a silent node are told to try another, but they stay registered here, so that a
//! late reply is still used if the node was alive after all.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use service::{Call, Reply};
use tokio::runtime::{self, Handle};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::mpsc::{self, Receiver, Sender, UnboundedSender};
use tokio::sync::oneshot;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use uuid::Uuid;

use crate::attempt_error::silent;
use crate::copies::{OPENINGS_PATIENCE, is_bulk_opening};
use crate::{AttemptError, Endpoint, NotSent};

/// Silence is measured in ticks instead of elapsed time, so that a pause of this process is not
/// mistaken for a failure of the node.
const TICK: Duration = Duration::from_millis(25);
const PING_TICKS: u32 = 2;
const SILENT_TICKS: u32 = 5;
const DISCONNECT_TICKS: u32 = 200;
/// A batch of an import may need longer than that to cross a slow line.
const DISCONNECT_TICKS_FOR_OPENINGS: u32 =
    (OPENINGS_PATIENCE.as_millis() / TICK.as_millis()) as u32;
const RECONNECT_PAUSE: Duration = Duration::from_millis(200);
/// A link that runs confirms more often than this that its node is down. One that has not was not running,
/// and knows nothing of the node.
const CONFIRMED_WITHIN: Duration = Duration::from_millis(450);
const QUEUE_MAX: usize = 65_536;

/// An attempt's number and its result. An error may still be followed by a reply to the same
/// attempt.
pub(crate) type AttemptResult = (u32, Result<Reply, AttemptError>);

/// The caller that is waiting for an attempt's result.
pub(crate) struct Waiter {
    pub attempt: u32,
    /// The only ledger that the call may be sent to.
    pub ledger: Uuid,
    pub results: UnboundedSender<AttemptResult>,
}

impl Waiter {
    fn notify(&self, result: Result<Reply, AttemptError>) {
        // The receiver is gone if the call has already been answered by another node.
        let _ = self.results.send((self.attempt, result));
    }
}

enum Job {
    Call(Call, Waiter),
    /// The sender is dropped once the node has answered or a new stream has failed.
    Probe(oneshot::Sender<()>),
}

/// If the node is down, when that was last confirmed.
#[derive(Default)]
struct Down(Mutex<Option<Instant>>);

impl Down {
    fn at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn is_confirmed(&self) -> bool {
        self.at().is_some_and(|at| at.elapsed() < CONFIRMED_WITHIN)
    }
}

pub(crate) struct Link {
    pub endpoint: Endpoint,
    down: Arc<Down>,
    /// The queues to the tasks that own a stream. Each runtime has its own, since another's may be idle.
    /// A task starts with its first job, and ends when the link or its runtime is dropped.
    queues: Mutex<HashMap<runtime::Id, Sender<Job>>>,
}

impl Link {
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, down: Arc::default(), queues: Mutex::default() }
    }

    /// Returns true if the stream has broken or gone silent, and nothing has been received from the
    /// node since.
    pub fn is_down(&self) -> bool {
        self.down.at().is_some()
    }

    pub fn send(&self, call: Call, waiter: Waiter) {
        self.enqueue(Job::Call(call, waiter));
    }

    /// Pings the node, to learn whether it serves a newer ledger. The result ends once the node has
    /// answered or a new stream has failed. There is none for a node that is confirmed to be down,
    /// because the link keeps trying to reach that anyway.
    pub fn probe(&self) -> Option<oneshot::Receiver<()>> {
        let (sender, end) = oneshot::channel();
        (!self.down.is_confirmed() && self.enqueue(Job::Probe(sender))).then_some(end)
    }

    fn enqueue(&self, job: Job) -> bool {
        let mut queues = self.queues.lock().unwrap_or_else(PoisonError::into_inner);
        queues.retain(|_, sender| !sender.is_closed());
        let sender = queues.entry(Handle::current().id()).or_insert_with(|| {
            let (sender, queue) = mpsc::channel(QUEUE_MAX);
            let (endpoint, down) = (self.endpoint.clone(), self.down.clone());
            let task = LinkTask { endpoint, down, queue, probes: Vec::new(), has_answered: false };
            tokio::spawn(task.run());
            sender
        });
        let refuse = |refused: TrySendError<Job>| refused.into_inner().fail(NotSent::Full.into());
        sender.try_send(job).map_err(refuse).is_ok()
    }
}

impl Job {
    fn fail(self, why: AttemptError) {
        if let Self::Call(_, waiter) = self {
            waiter.notify(Err(why));
        }
    }
}

struct LinkTask {
    endpoint: Endpoint,
    down: Arc<Down>,
    queue: Receiver<Job>,
    probes: Vec<oneshot::Sender<()>>,
    /// Whether the node has answered on the current stream.
    has_answered: bool,
}

impl Drop for LinkTask {
    /// A link that is down gets no probe, and so would never get a new task.
    fn drop(&mut self) {
        *self.down.at() = None;
    }
}

impl LinkTask {
    async fn run(mut self) {
        let mut waiting = BTreeMap::new();
        while let (began, Err(broken)) = (Instant::now(), self.run_stream(&mut waiting).await) {
            // A connection may have been refused long before this task ran again.
            self.mark_down(
                &waiting,
                &broken,
                if self.has_answered { Instant::now() } else { began },
            );
            waiting.clear();
            // A recovery restarts the node, and the old stream may show that only when it is used.
            // Only a new stream can then answer the probe.
            let has_answered = std::mem::take(&mut self.has_answered);
            if has_answered && !self.probes.is_empty() || !self.down.is_confirmed() {
                continue;
            }
            self.probes.clear();
            let refuse = async {
                while let Some(job) = self.queue.recv().await {
                    match job {
                        Job::Probe(probe) if !self.down.is_confirmed() => self.probes.push(probe),
                        job => job.fail(broken.clone()),
                    }
                }
            };
            if timeout(RECONNECT_PAUSE, refuse).await.is_ok() {
                return;
            }
        }
    }

    /// Runs one stream until it fails. Returns `Ok` if the client has been dropped.
    async fn run_stream(
        &mut self,
        waiting: &mut BTreeMap<u64, Waiter>,
    ) -> Result<(), AttemptError> {
        let (calls, mut replies) = self.endpoint.open();
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut tag, mut quiet_ticks, mut disconnect_ticks) = (0, 0, DISCONNECT_TICKS);
        if !self.probes.is_empty() {
            calls.ping();
        }
        loop {
            tokio::select! {
                queued = self.queue.recv() => {
                    let (call, waiter) = match queued {
                        Some(Job::Call(call, waiter)) => (call, waiter),
                        Some(Job::Probe(probe)) => {
                            self.probes.push(probe);
                            calls.ping();
                            continue;
                        }
                        None => return Ok(()),
                    };
                    // The ledger has changed since the call began, or since the stream was opened.
                    if waiter.ledger != replies.ledger() {
                        waiter.notify(Err(AttemptError("the ledger has changed".into())));
                        replies.check_ledger()?;
                        continue;
                    }
                    tag += 1;
                    if is_bulk_opening(&call) {
                        disconnect_ticks = DISCONNECT_TICKS_FOR_OPENINGS;
                    }
                    match calls.send(tag, call) {
                        Ok(()) => drop(waiting.insert(tag, waiter)),
                        Err(refusal) => waiter.notify(Err(refusal.into())),
                    }
                }
                received = replies.next_results() => {
                    let received = received?;
                    quiet_ticks = 0;
                    self.has_answered = true;
                    self.probes.clear();
                    *self.down.at() = None;
                    for (tag, reply) in received {
                        waiting.remove(&tag).inspect(|waiter| waiter.notify(reply));
                    }
                }
                _ = ticks.tick(), if !waiting.is_empty() || !self.probes.is_empty()
                    || self.down.at().is_some() => {
                    quiet_ticks += 1;
                    match quiet_ticks {
                        PING_TICKS => calls.ping(),
                        _ if quiet_ticks >= disconnect_ticks => return Err(silent()),
                        _ if quiet_ticks % SILENT_TICKS == 0 => {
                            self.mark_down(waiting, &silent(), Instant::now());
                        }
                        _ => {}
                    }
                }
            }
        }
    }

    fn mark_down(&self, waiting: &BTreeMap<u64, Waiter>, why: &AttemptError, at: Instant) {
        let latest = Some(at).max(*self.down.at());
        *self.down.at() = latest;
        waiting.values().for_each(|waiter| waiter.notify(Err(why.clone())));
    }
}

impl From<NotSent> for AttemptError {
    fn from(refusal: NotSent) -> Self {
        Self(refusal.to_string())
    }
}
