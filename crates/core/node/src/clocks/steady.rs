//! A node's wall clock without its jumps.
//!
//! One bad time server can step every clock at once, and no comparison between them would show it. Each
//! node therefore carries the time on from its start with its monotonic clock, and follows its wall clock
//! only slowly, and only while no other clocks speak against that.
//!
//! A small step that the other clocks have taken too may have set them right or wrong, and nothing will ever
//! show which. It is followed, but the time without it stays possible.
//!
//! After a step forward, that lasts until the clocks have kept the new time for [`STEP_STANDS_AFTER`]. If it lasted
//! for ever, right clocks would end every hold late. After a step back, it lasts until the step is undone or the node
//! is restarted, because a late payment would otherwise settle. A leap second is the exception: it is known by its
//! size and its hour, and must need no operator.

use ledger::Timestamp;

use super::{JUMP_MIN, SKEW_MAX_MS};
use crate::Time;

/// A wall clock that is further than this from its steady clock is not followed. A leap second is.
pub(super) const STEP_MAX_MS: u64 = 2_000;
/// The steady clock gains or loses at most one part in this many. A sound clock drifts far less.
const SLEW: i128 = 1_000;
/// A step forward counts for good once it has been followed to its end, and nobody has undone it for this long.
const STEP_STANDS_AFTER: Time = Time::from_secs(600);
/// The clocks repeat a leap second at midnight UTC. A node sees within this long that another has done so too.
const LEAP_SECOND_SEEN_WITHIN_MS: u64 = 10_000;
const DAY_MS: u64 = 86_400_000;
const NS_PER_MS: i128 = 1_000_000;

pub(super) struct SteadyClock {
    unix_ns: i128,
    /// The two clocks at the last reading.
    last: (Timestamp, Time),
    /// Whether it has yet to catch up with a step that another clock took too, and what it has gained or lost since
    /// the first such step that does not stand yet. A step that undoes another leaves nothing.
    follows_a_step: bool,
    followed_ns: i128,
    /// Until when it counts what it gains or loses.
    counts_until: Time,
    /// Whether the step that it is catching up with was a leap second, which leaves no doubt.
    follows_a_leap_second: bool,
}

impl SteadyClock {
    pub fn new(wall_clock: Timestamp, now: Time) -> Self {
        let (unix_ns, last) = (ns(wall_clock), (wall_clock, now));
        Self {
            unix_ns,
            last,
            follows_a_step: false,
            followed_ns: 0,
            counts_until: Time::ZERO,
            follows_a_leap_second: false,
        }
    }

    pub fn time(&self) -> Timestamp {
        timestamp(self.unix_ns)
    }

    /// The true time if the steps that it has followed were wrong, once that makes a difference.
    pub fn time_without_steps(&self) -> Option<Timestamp> {
        (self.followed_ns.abs() > i128::from(SKEW_MAX_MS) * NS_PER_MS)
            .then(|| timestamp(self.unix_ns - self.followed_ns))
    }

    /// Notes that the wall clock has jumped, and that another node's has too.
    pub fn note_shared_step(&mut self) {
        if !self.follows_a_step {
            let (time, wall_clock) = (self.time().0, self.last.0.0);
            self.follows_a_leap_second = time.saturating_sub(wall_clock).abs_diff(1_000)
                <= SKEW_MAX_MS
                && time.saturating_add(SKEW_MAX_MS) % DAY_MS <= LEAP_SECOND_SEEN_WITHIN_MS;
        }
        self.follows_a_step = true;
    }

    /// Takes a time that other clocks have confirmed.
    pub fn set(&mut self, time: Timestamp) {
        *self = Self { last: self.last, ..Self::new(time, Time::ZERO) };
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
        // A further step back must not pass for a part of the leap second.
        self.follows_a_leap_second &= gained >= 0;
        if may_follow && wall_clock.0.abs_diff(self.time().0) <= STEP_MAX_MS {
            let gain = (ns(wall_clock) - self.unix_ns).clamp(-elapsed_ns / SLEW, elapsed_ns / SLEW);
            self.unix_ns += gain;
            if self.follows_a_step && !self.follows_a_leap_second {
                self.counts_until = now + STEP_STANDS_AFTER;
            }
            if now < self.counts_until {
                self.followed_ns += gain;
            }
        }
        if now >= self.counts_until {
            self.followed_ns = self.followed_ns.min(0);
        }
        self.follows_a_step &= wall_clock.0.abs_diff(self.time().0) > 1;
    }
}

fn timestamp(unix_ns: i128) -> Timestamp {
    Timestamp((unix_ns / NS_PER_MS).try_into().unwrap_or(u64::MAX))
}

fn ns(time: Timestamp) -> i128 {
    i128::from(time.0) * NS_PER_MS
}
