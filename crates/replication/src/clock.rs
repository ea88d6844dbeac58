//! A clock that runs only while this process does.
//!
//! Silence means something only to one who was listening. Every timer in this crate reads this clock,
//! so a process that was paused or starved does not wake up believing that its peers are dead.

use std::time::Duration;

/// Monotonic time since an arbitrary instant before this boot. Only speed may depend on it.
pub type Time = Duration;

/// How often timers are looked at, and how long lazy work may be put off.
pub const TICK: Duration = Duration::from_millis(10);
const STEP_MAX: Duration = Duration::from_millis(30);

pub struct Clock {
    outside: Time,
    awake: Time,
}

impl Clock {
    pub fn start(outside: Time) -> Self {
        Self { outside, awake: Time::ZERO }
    }

    /// Returns how long this process has been awake.
    pub fn advance(&mut self, outside: Time) -> Time {
        self.awake += outside.saturating_sub(self.outside).min(STEP_MAX);
        self.outside = outside;
        self.awake
    }

    /// The caller's time at which this clock will read `awake`.
    pub fn outside(&self, awake: Time) -> Time {
        self.outside + awake.saturating_sub(self.awake)
    }
}
