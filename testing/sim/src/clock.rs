//! A machine's monotonic clock. It never runs backwards, and that is all a node may count on.

use std::time::Duration;

use node::Time;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

pub struct Clock {
    /// The world's time and this clock's reading, when it was last set.
    set: (Time, Time),
    rate_percent: u32,
}

impl Clock {
    pub fn new(now: Time, reading: Time) -> Self {
        Self { set: (now, reading), rate_percent: 100 }
    }

    pub fn read(&self, now: Time) -> Time {
        self.set.1 + scale(now - self.set.0, self.rate_percent, 100)
    }

    /// The world's time at which the clock will have reached `reading`.
    pub fn when(&self, reading: Time) -> Time {
        self.set.0 + scale(reading.saturating_sub(self.set.1), 100, self.rate_percent)
    }

    pub fn jump(&mut self, now: Time, ahead: Duration) {
        self.set = (now, self.read(now) + ahead);
    }

    pub fn set_rate(&mut self, now: Time, rate_percent: u32) {
        *self = Self { set: (now, self.read(now)), rate_percent };
    }
}

/// Rounds up, so that a node woken for a timer finds it due.
fn scale(span: Duration, times: u32, over: u32) -> Duration {
    Duration::from_nanos((span.as_nanos() as u64 * u64::from(times)).div_ceil(over.into()))
}
