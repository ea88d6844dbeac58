//! Lets a busy thread work at a steady beat, and not at every arrival.
//!
//! A wake-up costs both threads more than a transfer does, and a write to a socket costs about the same
//! whatever it holds. So after each round a thread rests out the beat where nobody need wake it, and then
//! finds all that came meanwhile. A thread that has been quiet for a beat still starts at once.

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
