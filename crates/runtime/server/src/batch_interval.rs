//! Batching: makes a busy thread work at a fixed interval, instead of waking for every arrival.
//!
//! Waking a thread costs both threads more than a transfer does, and a write to a socket costs
//! about the same whatever it holds. After each round, a thread therefore sleeps for the rest of
//! the interval, during which nobody wakes it, and then handles everything that arrived meanwhile.
//! That sleep is one more wake-up if nothing arrives in it, so a thread whose rounds are far apart
//! does without it.

use std::thread;
use std::time::{Duration, Instant};

pub(crate) struct BatchInterval {
    len: Duration,
    began: Instant,
    /// Whether the last round began soon after the interval of the one before had ended, or sooner.
    is_busy: bool,
}

impl BatchInterval {
    pub fn new(len: Duration) -> Self {
        Self { len, began: Instant::now(), is_busy: false }
    }

    pub fn begin(&mut self) {
        let last = std::mem::replace(&mut self.began, Instant::now());
        self.is_busy = self.began - last < 2 * self.len;
    }

    pub fn sleep_until_next(&self) {
        if self.is_busy {
            thread::sleep(self.len.saturating_sub(self.began.elapsed()));
        }
    }
}
