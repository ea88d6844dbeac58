//! How much of its time the execution stage works. An overload makes the leader late first, and only
//! this shows that the others would be no faster in its place.

use crate::Time;

/// The time constant of the average.
const MEMORY: Time = Time::from_millis(100);

/// What a tick finds.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    /// Whether the stage has lately worked for over half of the time.
    pub is_busy: bool,
    /// The longest turn since the last tick. Whatever arrived meanwhile has waited unseen.
    pub longest_turn: Time,
}

#[derive(Default)]
pub(crate) struct Utilisation {
    /// The time spent working in about the last `MEMORY`, as of `faded_at`.
    spent: Time,
    faded_at: Time,
    longest_turn: Time,
}

impl Utilisation {
    pub fn note_turn(&mut self, took: Time) {
        self.spent += took;
        self.longest_turn = self.longest_turn.max(took);
    }

    /// Call it on every tick.
    pub fn take_load(&mut self, now: Time) -> Load {
        let span = now.saturating_sub(std::mem::replace(&mut self.faded_at, now));
        self.spent = self.spent.div_f64(1.0 + span.div_duration_f64(MEMORY));
        Load {
            is_busy: 2 * self.spent > MEMORY,
            longest_turn: std::mem::take(&mut self.longest_turn),
        }
    }
}
