//! Backpressure: an adaptive limit on how many calls a gateway runs at a time.
//!
//! A fixed limit would not work. A fast cluster needs thousands of calls to keep it busy, and on a
//! slow cluster that many would each take so long that they looked lost. The limit is therefore
//! about the number of calls that finished in the last few ticks. By Little's law a call then runs
//! for about that long, however many are offered, unless the limit is at its lower bound.

/// The number of ticks over which finished calls are averaged.
const TICKS: usize = 5;

#[derive(Default)]
pub(super) struct ConcurrencyLimit {
    /// A decaying count of the calls that finished without being overdue. Each tick forgets a fixed
    /// share of it.
    finished: usize,
}

impl ConcurrencyLimit {
    /// Returns the limit, which is never below `least`.
    pub fn len(&self, least: usize) -> usize {
        self.finished.max(least)
    }

    pub fn note_finished(&mut self, weight: usize) {
        self.finished += weight;
    }

    pub fn tick(&mut self) {
        self.finished -= self.finished.div_ceil(TICKS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit_after_ticks_of(limit: &mut ConcurrencyLimit, finished: usize) -> usize {
        for _ in 0..10 * TICKS {
            limit.tick();
            limit.note_finished(finished);
        }
        limit.len(100)
    }

    #[test]
    fn the_limit_follows_the_pace_of_the_cluster_up_and_down() {
        let mut limit = ConcurrencyLimit::default();
        assert!((4_900..=5_000).contains(&limit_after_ticks_of(&mut limit, 1_000)));
        assert_eq!(limit_after_ticks_of(&mut limit, 10), 100);
    }
}
