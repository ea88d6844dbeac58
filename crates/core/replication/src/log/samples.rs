//! Short hashes of some of a log's payloads, which a checkpoint keeps for the entries that it replaces.
//!
//! A leader that is reverted with its memory writes two histories in one term, so only their payloads
//! differ. No bounded record can keep them all, so the samples thin out with age. Level 0 has the latest
//! entries, level 1 the latest whose index is a multiple of 4, level 2 of 16, and so on.
//!
//! Invariant: a log that has gone on by `n` entries still has a sample among any `n / 255 + 1` in a row
//! before them.
//!
//! See "Two histories" in docs/design/replication.md.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// With these, the samples take at most 32 KiB of a checkpoint's header, and reach back 2^40 entries.
const LEVELS: usize = 16;
const KEPT: usize = 1024;

/// It is all zeros if the payload is not known, and the hash of a known one never is.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Sample([u8; 2]);

impl Sample {
    pub(super) fn of(hash: u64) -> Self {
        Self((hash as u16).max(1).to_le_bytes())
    }

    fn differs_from(self, other: Self) -> bool {
        self != other && ![self, other].contains(&Self::default())
    }
}

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Samples([VecDeque<Sample>; LEVELS]);

impl Samples {
    /// Notes the entry at `index`, which must follow the last that was noted.
    pub(super) fn push(&mut self, index: u64, sample: Sample) {
        for level in &mut self.0[..=top_level(index)] {
            if level.len() == KEPT {
                level.pop_front();
            }
            level.push_back(sample);
        }
    }

    /// `end` is the last index that was noted, and `index` must not be beyond it.
    pub(crate) fn get(&self, end: u64, index: u64) -> Sample {
        let level = top_level(index);
        let age = (end >> (2 * level)) - (index >> (2 * level));
        self.0[level].iter().nth_back(age as usize).copied().unwrap_or_default()
    }

    #[cfg(feature = "simulation")]
    pub(crate) fn corrupt(&mut self, end: u64, index: u64) {
        let level = top_level(index);
        let age = (end >> (2 * level)) - (index >> (2 * level));
        self.0[level].iter_mut().nth_back(age as usize).expect("it is still kept").0[1] ^= 1;
    }
}

/// The highest level that takes this index, which is the one that keeps it longest.
fn top_level(index: u64) -> usize {
    (index.trailing_zeros() as usize / 2).min(LEVELS - 1)
}

/// The last sample of each level up to some index. A longer log has the same at those that it has kept.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct LastSamples([Sample; LEVELS]);

impl LastSamples {
    pub(crate) fn through(index: u64, sample: impl Fn(u64) -> Sample) -> Self {
        // Most levels end at the same index as the one below, which is then not looked up again.
        let mut below = (index, sample(index));
        Self(std::array::from_fn(|level| {
            let last = index >> (2 * level) << (2 * level);
            if last != below.0 {
                below = (last, sample(last));
            }
            below.1
        }))
    }

    pub fn differ_from(&self, other: &Self) -> bool {
        self.0.iter().zip(other.0).any(|(own, theirs)| own.differs_from(theirs))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_log_tells_a_short_one_of_its_own_history_from_one_that_has_parted_from_it() {
        let (mut samples, end) = (Samples::default(), 1_000_003);
        (2..=end).for_each(|index| samples.push(index, Sample::of(index)));
        assert!(crate::codec::encode(&samples).len() <= LEVELS * (2 * KEPT + 2));
        for last in (5_000..=end).rev().step_by(97) {
            let kept = LastSamples::through(last, |index| samples.get(end, index));
            let parted_after = |fork| {
                LastSamples::through(last, |index| Sample::of(index + u64::from(index > fork) * 2))
            };
            assert!(!kept.differ_from(&parted_after(last)), "a false alarm at {last}");
            assert!(kept.differ_from(&parted_after(last - (end - last) / 255 - 1)), "at {last}");
        }
    }
}
