//! Measures how long this replica takes to execute an epoch, so that a leader can bound its queue of
//! epochs by time.
//!
//! Epochs execute one after another, and each may take two hops between machines, however little it
//! holds. If the machines are short of CPU, a dozen queued epochs outlast a call's deadline.

use crate::Time;

/// The average is over about this many epochs.
const SAMPLES: u32 = 8;
/// A longer epoch counts as this long, so that the one or two that a failover holds up do not make
/// the replica slow.
const SAMPLE_MAX: Time = Time::from_millis(100);
/// An average of this much is far above that of a healthy machine under any load.
const SLOW_FROM: Time = Time::from_millis(25);

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// The time since which the next epoch has been committed, and the one before it finished.
    began: Option<Time>,
    average: Time,
}

impl Pace {
    /// Notes that a committed epoch is waiting to be executed.
    pub fn note_work(&mut self, now: Time) {
        self.began.get_or_insert(now);
    }

    pub fn note_finished(&mut self, now: Time) {
        let sample = self.began.map_or(Time::ZERO, |began| now.saturating_sub(began));
        self.average = (self.average * (SAMPLES - 1) + sample.min(SAMPLE_MAX)) / SAMPLES;
        self.began = None;
    }

    /// Whether epochs are slow, and this many of them are likely to take `limit` or more.
    pub fn outlasts(&self, epochs: u64, limit: Time) -> bool {
        let total = self.average.saturating_mul(epochs.try_into().unwrap_or(u32::MAX));
        self.average >= SLOW_FROM && total >= limit
    }
}
