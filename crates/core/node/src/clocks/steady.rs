//! A node's wall clock without its jumps.
//!
//! One bad time server can step every clock at once, and no comparison between them would show it. Each
//! node therefore carries the time on from its start with its monotonic clock, and follows its wall clock
//! only slowly, and only while no other clocks speak against that.

use ledger::Timestamp;

use super::JUMP_MIN;
use crate::Time;

/// A wall clock that is further than this from its steady clock is not followed. A leap second is.
pub(super) const STEP_MAX_MS: u64 = 2_000;
/// The steady clock gains or loses at most one part in this many. A sound clock drifts far less.
const SLEW: i128 = 1_000;
const NS_PER_MS: i128 = 1_000_000;

pub(super) struct SteadyClock {
    unix_ns: i128,
    /// The two clocks at the last reading.
    last: (Timestamp, Time),
}

impl SteadyClock {
    pub fn new(wall_clock: Timestamp, now: Time) -> Self {
        Self { unix_ns: ns(wall_clock), last: (wall_clock, now) }
    }

    pub fn time(&self) -> Timestamp {
        Timestamp((self.unix_ns / NS_PER_MS).try_into().unwrap_or(u64::MAX))
    }

    pub fn set(&mut self, time: Timestamp) {
        self.unix_ns = ns(time);
    }

    pub fn advance(&mut self, wall_clock: Timestamp, now: Time, may_follow: bool) {
        let (last_wall_clock, then) = std::mem::replace(&mut self.last, (wall_clock, now));
        let (elapsed, gained) = (now.saturating_sub(then), ns(wall_clock) - ns(last_wall_clock));
        let mut elapsed_ns = elapsed.as_nanos() as i128;
        // It is the monotonic clock that has jumped, if it alone shows a long gap.
        if elapsed > JUMP_MIN && gained >= 0 {
            elapsed_ns = elapsed_ns.min(gained);
        }
        self.unix_ns += elapsed_ns;
        if may_follow && wall_clock.0.abs_diff(self.time().0) <= STEP_MAX_MS {
            self.unix_ns +=
                (ns(wall_clock) - self.unix_ns).clamp(-elapsed_ns / SLEW, elapsed_ns / SLEW);
        }
    }
}

fn ns(time: Timestamp) -> i128 {
    i128::from(time.0) * NS_PER_MS
}
