//! A clock that advances only while this process runs.
//!
//! Every timer in this crate reads this clock. A process that was paused or starved of CPU has
//! missed its peers' heartbeats, and with an ordinary clock it would wake up and declare them all
//! dead.

use std::time::Duration;

use crate::health::gauge::LATE_FROM;

/// Monotonic time since an arbitrary instant before this process started. Safety must never depend
/// on it.
pub type Time = Duration;

/// How often timers are checked, and how long work that is not urgent may be put off.
pub const TICK: Duration = Duration::from_millis(10);
/// The most that one call of `Clock::advance` adds. A longer gap is taken to be a pause of this
/// process.
const STEP_MAX: Duration = Duration::from_millis(30);
/// A process that has lost more than this begins again: see `lost_time`.
pub const LOST_TIME_MAX: Duration = Duration::from_secs(1);

pub struct Clock {
    outside: Time,
    awake: Time,
    ran_for: Duration,
    jump: Option<Duration>,
    /// See `take_stalls`.
    stalls: (Duration, Duration),
}

impl Clock {
    pub fn start(outside: Time) -> Self {
        Self {
            outside,
            awake: Time::ZERO,
            ran_for: Duration::ZERO,
            jump: None,
            stalls: Default::default(),
        }
    }

    /// How long this process has been running, without its pauses.
    pub fn now(&self) -> Time {
        self.awake
    }

    /// Like `now`, but only the pauses of over [`LOST_TIME_MAX`] are left out. The short stalls of an
    /// overloaded machine must not add up to lost time.
    pub fn ran_for(&self) -> Duration {
        self.ran_for
    }

    /// The length of such a pause, if there has been one since the last call.
    pub fn take_jump(&mut self) -> Option<Duration> {
        self.jump.take()
    }

    /// The longest stall since the last call, and the length of them all. Every tick advances the clock,
    /// so a longer gap means that the process did not run. One over [`LOST_TIME_MAX`] counts as a crash.
    pub fn take_stalls(&mut self) -> (Duration, Duration) {
        std::mem::take(&mut self.stalls)
    }

    pub fn advance(&mut self, outside: Time) {
        let gap = outside.saturating_sub(self.outside);
        if gap > LOST_TIME_MAX {
            self.jump = Some(gap);
        } else {
            self.ran_for += gap;
        }
        if (LATE_FROM..=LOST_TIME_MAX).contains(&gap) {
            self.stalls = (self.stalls.0.max(gap), self.stalls.1 + gap);
        }
        self.awake += gap.min(STEP_MAX);
        self.outside = outside;
    }

    /// The caller's time at which this clock will read `awake`.
    pub fn outside(&self, awake: Time) -> Time {
        self.outside + awake.saturating_sub(self.awake)
    }
}
