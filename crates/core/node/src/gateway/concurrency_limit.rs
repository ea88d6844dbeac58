//! Backpressure: limits how many calls a gateway has in the cluster at a time.
//!
//! No one number will do. A fast cluster needs thousands to be kept busy, and on a slow one that
//! many would each take so long as to look lost. So the window is as many as the gateway has lately
//! finished, and a call then spends about that long inside, however many are offered.

/// "Lately", in sweeps.
const SWEEPS: usize = 5;

#[derive(Default)]
pub(super) struct ConcurrencyLimit {
    /// Calls that ran to their answer at the first try. Each sweep forgets a share of them.
    finished: usize,
}

impl ConcurrencyLimit {
    pub fn len(&self, least: usize) -> usize {
        self.finished.max(least)
    }

    pub fn note_finished(&mut self) {
        self.finished += 1;
    }

    pub fn sweep(&mut self) {
        self.finished -= self.finished.div_ceil(SWEEPS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn len_after_sweeps_of(window: &mut ConcurrencyLimit, finished: usize) -> usize {
        for _ in 0..10 * SWEEPS {
            window.sweep();
            (0..finished).for_each(|_| window.note_finished());
        }
        window.len(100)
    }

    #[test]
    fn the_window_follows_the_pace_of_the_cluster_up_and_down() {
        let mut window = ConcurrencyLimit::default();
        assert!((4_900..=5_000).contains(&len_after_sweeps_of(&mut window, 1_000)));
        assert_eq!(len_after_sweeps_of(&mut window, 10), 100);
    }
}
