//! A machine's monotonic clock. It may jump ahead or run at the wrong rate. A node may rely only on
//! its never running backwards.

use std::time::Duration;

use node::Time;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

pub struct Clock {
    /// The simulation's time and this clock's reading, at the moment when the clock was last
    /// changed.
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

    /// Returns the simulation's time at which this clock will show `reading`.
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
