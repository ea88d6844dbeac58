//! Measures for how long a connection has had something to send, and its client has not taken it.
//!
//! A live feed tells by this whether it waits for its reader or for the ledger.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

/// The sum over the life of one connection, in microseconds.
#[derive(Debug, Default)]
pub(crate) struct BlockedTime(AtomicU64);

impl BlockedTime {
    pub fn total(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }

    pub fn add(&self, time: Duration) {
        self.0.fetch_add(time.as_micros() as u64, Relaxed);
    }
}

/// The connection's end of a [`BlockedTime`].
#[derive(Default)]
pub(super) struct Blockage {
    time: Arc<BlockedTime>,
    since: Option<Instant>,
}

impl Blockage {
    pub fn new(time: Arc<BlockedTime>) -> Self {
        Self { time, since: None }
    }

    pub fn begin(&mut self) {
        self.since = Some(Instant::now());
    }

    pub fn end(&mut self, now: Instant) {
        if let Some(since) = self.since.take() {
            self.time.add(now.saturating_duration_since(since));
        }
    }
}
