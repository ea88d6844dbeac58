//! Keeps a stream to one node open, and notices when the node goes quiet.
//!
//! A paused or cut-off node breaks no connection, so silence is the only sign. A slow node still
//! answers pings, and is left to finish. Calls on a silent node are told to try elsewhere, but stay
//! registered: if the alarm was false, the late reply counts.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use service::{Call, Reply};
use tokio::sync::mpsc::{self, Receiver, Sender, UnboundedSender};
use tokio::time::{MissedTickBehavior, interval, timeout};
use uuid::Uuid;

use crate::broken::silent;
use crate::{Broken, Endpoint, NotSent};

/// Silence is counted in ticks, so that a stall of our own is not blamed on the node.
const TICK: Duration = Duration::from_millis(25);
const PING_TICKS: u32 = 3;
const SILENT_TICKS: u32 = 9;
const HANG_UP_TICKS: u32 = 200;
const RECONNECT_PAUSE: Duration = Duration::from_millis(200);
const QUEUE_MAX: usize = 65_536;

/// What became of an attempt, with its number. Trouble may still be followed by a reply.
pub(crate) type News = (u32, Result<Reply, Broken>);

/// Whoever waits for an attempt.
pub(crate) struct Waiter {
    pub attempt: u32,
    /// The only ledger that the call may be sent to.
    pub ledger: Uuid,
    pub news: UnboundedSender<News>,
}

impl Waiter {
    fn tell(&self, news: Result<Reply, Broken>) {
        // It may have had its answer from another node.
        let _ = self.news.send((self.attempt, news));
    }
}

pub(crate) struct Link {
    pub endpoint: Endpoint,
    down: Arc<AtomicBool>,
    /// To the task that holds the stream. It starts with the first call, and ends with the link.
    queue: OnceLock<Sender<(Call, Waiter)>>,
}

impl Link {
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, down: Arc::default(), queue: OnceLock::new() }
    }

    /// True from a break or a silence until the node is heard again.
    pub fn is_down(&self) -> bool {
        self.down.load(Ordering::Relaxed)
    }

    pub fn send(&self, call: Call, waiter: Waiter) {
        let queue = self.queue.get_or_init(|| {
            let (sender, queue) = mpsc::channel(QUEUE_MAX);
            tokio::spawn(
                Keeper { endpoint: self.endpoint.clone(), down: self.down.clone(), queue }.run(),
            );
            sender
        });
        if let Err(refused) = queue.try_send((call, waiter)) {
            refused.into_inner().1.tell(Err(NotSent::Full.into()));
        }
    }
}

struct Keeper {
    endpoint: Endpoint,
    down: Arc<AtomicBool>,
    queue: Receiver<(Call, Waiter)>,
}

impl Keeper {
    async fn run(mut self) {
        let mut waiting = BTreeMap::new();
        while let Err(broken) = self.converse(&mut waiting).await {
            self.give_up(&waiting, &broken);
            waiting.clear();
            let refuse = async {
                while let Some((_, waiter)) = self.queue.recv().await {
                    waiter.tell(Err(broken.clone()));
                }
            };
            if timeout(RECONNECT_PAUSE, refuse).await.is_ok() {
                return;
            }
        }
    }

    /// The life of one stream. `Ok` means that the client is gone.
    async fn converse(&mut self, waiting: &mut BTreeMap<u64, Waiter>) -> Result<(), Broken> {
        let (calls, mut replies) = self.endpoint.open();
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut tag, mut quiet_ticks) = (0, 0);
        loop {
            tokio::select! {
                queued = self.queue.recv() => {
                    let Some((call, waiter)) = queued else { return Ok(()) };
                    // The ledger has changed since the call was begun, or since the stream was
                    // opened.
                    if waiter.ledger != replies.ledger() {
                        waiter.tell(Err(Broken("the ledger has changed".into())));
                        replies.check_ledger()?;
                        continue;
                    }
                    tag += 1;
                    match calls.send(tag, call) {
                        Ok(()) => drop(waiting.insert(tag, waiter)),
                        Err(refusal) => waiter.tell(Err(refusal.into())),
                    }
                }
                heard = replies.next() => {
                    let heard = heard?;
                    quiet_ticks = 0;
                    self.down.store(false, Ordering::Relaxed);
                    for (tag, reply) in heard {
                        waiting.remove(&tag).inspect(|waiter| waiter.tell(Ok(reply)));
                    }
                }
                _ = ticks.tick(), if !waiting.is_empty() || self.down.load(Ordering::Relaxed) => {
                    quiet_ticks += 1;
                    match quiet_ticks {
                        PING_TICKS => calls.ping(),
                        HANG_UP_TICKS => return Err(silent()),
                        _ if quiet_ticks % SILENT_TICKS == 0 => self.give_up(waiting, &silent()),
                        _ => {}
                    }
                }
            }
        }
    }

    fn give_up(&self, waiting: &BTreeMap<u64, Waiter>, why: &Broken) {
        self.down.store(true, Ordering::Relaxed);
        waiting.values().for_each(|waiter| waiter.tell(Err(why.clone())));
    }
}

impl From<NotSent> for Broken {
    fn from(refusal: NotSent) -> Self {
        Self(refusal.to_string())
    }
}
