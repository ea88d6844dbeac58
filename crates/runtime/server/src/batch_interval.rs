//! Batching: makes a busy thread work at a fixed interval, instead of waking for every arrival.
//!
//! Waking a thread costs both threads more than a transfer does, and a write to a socket costs
//! about the same whatever it holds. After each round, a thread therefore sleeps for the rest of
//! the interval, during which nobody wakes it, and then handles everything that arrived meanwhile.
//! A thread that has been idle for a whole interval still starts at once.

use std::thread;
use std::time::{Duration, Instant};

pub(crate) struct BatchInterval {
    len: Duration,
    began: Instant,
}

impl BatchInterval {
    pub fn new(len: Duration) -> Self {
        Self { len, began: Instant::now() }
    }

    /// Returns how long ago the last round began.
    pub fn begin(&mut self) -> Duration {
        let last = std::mem::replace(&mut self.began, Instant::now());
        self.began - last
    }

    pub fn sleep_until_next(&self) {
        thread::sleep(self.len.saturating_sub(self.began.elapsed()));
    }
}
