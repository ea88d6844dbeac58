//! Looks for a step of a transfer that has been decided twice, which is how money would move twice.
//!
//! It keeps the keys of an archive's decisions, and sorts them. If they outgrow its memory it keeps half of
//! them, chosen by their hash, and then half again. Both decisions of one key are always in the same half,
//! and each verification chooses other halves.

use crate::{Discrepancy, Placement, StepKey};

/// These take 200 MB.
const KEYS_MAX: usize = 1 << 23;

#[derive(Debug)]
pub(super) struct Repeats {
    room: usize,
    key: Placement,
    round: u64,
    /// A key is kept if its hash ends with this many zeros.
    halvings: u32,
    kept: Vec<StepKey>,
    first: Option<StepKey>,
}

impl Repeats {
    pub fn new(key: Placement, round: u64) -> Self {
        Self { room: KEYS_MAX, key, round, halvings: 0, kept: Vec::new(), first: None }
    }

    pub fn take(&mut self, step: StepKey) {
        if self.kept.len() == self.room {
            self.compare();
            self.halvings += 1;
            let mut kept = std::mem::take(&mut self.kept);
            kept.retain(|&it| self.keeps(it));
            self.kept = kept;
        }
        if self.keeps(step) {
            self.kept.push(step);
        }
    }

    /// Also returns of how many keys it has compared one with all the others.
    pub fn finish(mut self) -> (Option<Discrepancy>, u64) {
        self.compare();
        (self.first.map(|it| Discrepancy::DecidedTwice(it.id.0)), 1 << self.halvings)
    }

    fn keeps(&self, step: StepKey) -> bool {
        self.halvings == 0
            || self.key.hash_encoded(&(self.round, step)).trailing_zeros() >= self.halvings
    }

    fn compare(&mut self) {
        self.kept.sort_unstable();
        let repeated = self.kept.windows(2).find(|pair| pair[0] == pair[1]);
        self.first = self.first.or(repeated.map(|pair| pair[0]));
        self.kept.dedup();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TransferId;

    #[test]
    fn keys_that_outgrow_the_memory_are_compared_in_part_and_some_round_finds_each_repeat() {
        let key = Placement { key: [7; 16], partitions: 1.try_into().unwrap() };
        let judge = |round, last| {
            let mut repeats = Repeats { room: 100, ..Repeats::new(key, round) };
            (0..300).chain([last]).for_each(|id| repeats.take(StepKey::first(TransferId(id))));
            assert!(repeats.kept.len() <= 100);
            repeats.finish()
        };
        assert!((0..64).all(|round| matches!(judge(round, 300), (None, 4 | 8))));
        for repeated in [0, 150, 299] {
            assert!((0..64).any(|round| judge(round, repeated).0.is_some()));
        }
    }

    mod known_issues {
        use super::*;

        #[test]
        #[should_panic(expected = "a repeat went unnoticed")]
        fn one_reading_finds_any_repeat_among_more_keys_than_fit() {
            let key = Placement { key: [7; 16], partitions: 1.try_into().unwrap() };
            for repeated in 0..300 {
                let mut repeats = Repeats { room: 100, ..Repeats::new(key, 1) };
                (0..300)
                    .chain([repeated])
                    .for_each(|it| repeats.take(StepKey::first(TransferId(it))));
                assert!(repeats.finish().0.is_some(), "a repeat went unnoticed");
            }
        }
    }
}
