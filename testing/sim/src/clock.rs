//! A machine's two clocks. The monotonic one may jump ahead or run at the wrong rate, and a node may
//! rely only on its never running backwards. The wall clock may show anything.

use std::time::Duration;

use ledger::Timestamp;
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

/// The true wall time at the start of a simulation.
const START_UNIX_MS: i64 = 1_800_000_000_000;

/// Unlike the monotonic clock, a wall clock keeps its error when its machine restarts.
pub struct WallClock {
    /// The simulation's time when the clock was last set, and how far ahead it was then.
    set: (Time, i64),
    /// At a negative rate the clock runs backwards.
    rate_percent: i64,
    /// The furthest ahead that it has been when it was read, or 0.
    pub lead_max_ms: i64,
}

impl WallClock {
    pub const ERROR_MAX_MS: i64 = 20;

    /// A clock that is within [`Self::ERROR_MAX_MS`] of the true time. The machines' clocks differ.
    pub fn synchronized(machine: u8) -> Self {
        let lead_ms = i64::from(machine) * 17 % 41 - Self::ERROR_MAX_MS;
        Self { set: (Time::ZERO, lead_ms), rate_percent: 100, lead_max_ms: 0 }
    }

    pub fn set(&mut self, now: Time, lead_ms: i64, rate_percent: i64) {
        (self.set, self.rate_percent) = ((now, lead_ms), rate_percent);
    }

    pub fn read(&mut self, now: Time) -> Timestamp {
        self.lead_max_ms = self.lead_max_ms.max(self.lead_at(now));
        self.shows(now)
    }

    /// A reading that no node sees, and that therefore excuses no settlement time.
    pub fn shows(&self, now: Time) -> Timestamp {
        Timestamp((START_UNIX_MS + now.as_millis() as i64 + self.lead_at(now)).max(0) as u64)
    }

    fn lead_at(&self, now: Time) -> i64 {
        self.set.1 + (now - self.set.0).as_millis() as i64 * (self.rate_percent - 100) / 100
    }

    /// The simulation's time at which a true clock shows this Unix time, in seconds.
    pub fn when(unix_seconds: u64) -> Time {
        Time::from_secs(unix_seconds).saturating_sub(ms(START_UNIX_MS as u64))
    }

    /// How far `time` is ahead of the true time at the simulation's time `now`.
    pub fn lead_ms(time: Timestamp, now: Time) -> i64 {
        time.0 as i64 - START_UNIX_MS - now.as_millis() as i64
    }
}

/// Rounds up, so that a node woken for a timer finds it due.
fn scale(span: Duration, times: u32, over: u32) -> Duration {
    Duration::from_nanos((span.as_nanos() as u64 * u64::from(times)).div_ceil(over.into()))
}
