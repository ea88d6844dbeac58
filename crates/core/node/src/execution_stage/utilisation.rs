//! How much of its time the execution stage works. An overload makes the leader late first, and only
//! this shows that the others would be no faster in its place.

use crate::Time;

/// The time constant of the average.
const MEMORY: Time = Time::from_millis(100);

#[derive(Default)]
pub(super) struct Utilisation {
    /// The time spent working in about the last `MEMORY`, as of `faded_at`.
    spent: Time,
    faded_at: Time,
}

impl Utilisation {
    pub fn note_turn(&mut self, took: Time) {
        self.spent += took;
    }

    /// Whether the stage has lately worked for over half of the time. Call it on every tick.
    pub fn is_busy(&mut self, now: Time) -> bool {
        let span = now.saturating_sub(std::mem::replace(&mut self.faded_at, now));
        self.spent = self.spent.div_f64(1.0 + span.div_duration_f64(MEMORY));
        2 * self.spent > MEMORY
    }
}
