//! Short hashes of some of a log's payloads, which a checkpoint keeps for the entries that it replaces.
//!
//! A leader that is reverted with its memory writes two histories in one term, so only their payloads
//! differ. No bounded record can keep them all, so the samples thin out with age. Level 0 has the latest
//! entries, level 1 the latest whose index is a multiple of 4, level 2 of 16, and so on.
//!
//! Invariant: a log that has gone on by `n` entries still has a sample among any `n / 255 + 1` in a row
//! before them.
//!
//! A replica that is away will return with a log that ends soon after its last report, however long the others
//! go on. So that place gets a [`Pin`], whose samples thin out with the distance from there, and never with age.
//!
//! See "Two histories" in docs/design/replication.md.

use std::array::from_fn;
use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// With these, the samples take at most 32 KiB of a checkpoint's header, and reach back 2^40 entries.
const LEVELS: usize = 16;
const KEPT: usize = 1024;
/// With these, the pins take at most 3 KiB more. There is room for one at each peer, and a spare.
const PINNED: usize = 15;
const PINS_MAX: usize = 6;
/// A peer must be this many entries behind to get a pin, or every restart would displace the spare.
const PIN_AFTER: u64 = 128;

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

/// A sample in memory, which it may not leave for years. A flipped bit would make a healthy peer look like
/// another history, so it is held twice, and is unknown once the two differ.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
struct Checked([Sample; 2]);

impl Checked {
    fn of(sample: Sample) -> Self {
        Self([sample; 2])
    }

    fn get(&self) -> Sample {
        if self.0[0] == self.0[1] { self.0[0] } else { Sample::default() }
    }
}

/// The first samples of each level, beginning with its last up to the index `at`.
#[derive(Clone, Debug, Eq, PartialEq)]
struct Pin {
    at: u64,
    levels: [[Checked; PINNED]; LEVELS],
}

impl Pin {
    /// Its length in [`Stored`], where the index takes the room of four samples.
    const LEN: usize = 4 + PINNED * LEVELS;

    fn place(&self, level: usize, index: u64) -> Option<usize> {
        let place = (index >> (2 * level)).checked_sub(self.at >> (2 * level))?;
        (place < PINNED as u64).then_some(place as usize)
    }

    fn stored(&self) -> Vec<Sample> {
        let at = self.at.to_le_bytes();
        let at = at.as_chunks().0.iter().copied().map(Sample);
        at.chain(self.levels.as_flattened().iter().map(Checked::get)).collect()
    }

    fn load(stored: &[Sample]) -> Self {
        let at = u64::from_le_bytes(from_fn(|byte| stored[byte / 2].0[byte % 2]));
        let level = |level| from_fn(|place| Checked::of(stored[4 + level * PINNED + place]));
        Self { at, levels: from_fn(level) }
    }
}

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Samples {
    levels: [VecDeque<Checked>; LEVELS],
    /// Oldest first.
    pins: Vec<Pin>,
}

/// Data format 20 has only the levels. Any pins come before level 0, which is then filled up to its full length.
type Stored = [Vec<Sample>; LEVELS];

impl From<Samples> for Stored {
    fn from(Samples { levels, pins }: Samples) -> Self {
        let mut stored: Self = levels.map(|level| level.iter().map(Checked::get).collect());
        stored[0].splice(..0, pins.iter().flat_map(Pin::stored));
        stored
    }
}

impl From<Stored> for Samples {
    fn from(mut stored: Stored) -> Self {
        let extra = stored[0].len().saturating_sub(KEPT);
        let pins = stored[0][..extra].chunks_exact(Pin::LEN).map(Pin::load).collect();
        stored[0].drain(..extra);
        Self { levels: stored.map(|level| level.into_iter().map(Checked::of).collect()), pins }
    }
}

impl Samples {
    /// Notes the entry at `index`, which must follow the last that was noted.
    pub(super) fn push(&mut self, index: u64, sample: Sample) {
        for (level, kept) in self.levels[..=top_level(index)].iter_mut().enumerate() {
            if kept.len() == KEPT {
                kept.pop_front();
            }
            kept.push_back(Checked::of(sample));
            for pin in &mut self.pins {
                if let Some(place) = pin.place(level, index) {
                    pin.levels[level][place] = Checked::of(sample);
                }
            }
        }
    }

    /// `end` is the last index that was noted, and `index` must not be beyond it.
    pub(crate) fn get(&self, end: u64, index: u64) -> Sample {
        let level = top_level(index);
        let age = (end >> (2 * level)) - (index >> (2 * level));
        let pinned =
            self.pins.iter().filter_map(|it| Some(&it.levels[level][it.place(level, index)?]));
        let kept = self.levels[level].iter().nth_back(age as usize).into_iter().chain(pinned);
        kept.map(Checked::get).find(|&it| it != Sample::default()).unwrap_or_default()
    }

    /// Pins the index `at`, in the place of the oldest pin that is no longer needed if there is no room.
    pub(super) fn pin(&mut self, end: u64, at: u64, is_needed: impl Fn(u64) -> bool) {
        if at.saturating_add(PIN_AFTER) > end || self.pins.iter().any(|it| it.at == at) {
            return;
        }
        let sample = |level: usize, place: usize| {
            let index = ((at >> (2 * level)) + place as u64) << (2 * level);
            Checked::of(if index <= end { self.get(end, index) } else { Sample::default() })
        };
        let levels = from_fn(|level| from_fn(|place| sample(level, place)));
        if self.pins.len() >= PINS_MAX {
            self.pins.remove(self.pins.iter().position(|it| !is_needed(it.at)).unwrap_or(0));
        }
        self.pins.push(Pin { at, levels });
        while self.levels[0].len() < KEPT {
            self.levels[0].push_front(Checked::default());
        }
    }

    pub(crate) fn pinned(&self) -> Vec<u64> {
        self.pins.iter().map(|pin| pin.at).collect()
    }

    #[cfg(feature = "simulation")]
    pub(crate) fn unpin(&mut self) {
        self.pins.clear();
    }

    #[cfg(feature = "simulation")]
    pub(crate) fn corrupt(&mut self, end: u64, index: u64) {
        let level = top_level(index);
        let age = (end >> (2 * level)) - (index >> (2 * level));
        self.levels[level].iter_mut().nth_back(age as usize).expect("it is still kept").0[0].0
            [1] ^= 1;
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
    use crate::codec::{decode_exact, encode};

    #[test]
    fn pins_outlast_any_number_of_entries_and_a_checkpoint_and_fit_its_header() {
        let (mut samples, end) = (Samples::default(), 1_000_003);
        let pins = [3, 7_001, 9_000, 20_002, 30_003, 40_000, 50_001];
        for index in 2..=end {
            samples.push(index, Sample::of(index));
            if let Some(&at) = pins.iter().find(|&&at| at + PIN_AFTER == index) {
                samples.pin(index, at, |it| it != 9_000);
                assert_eq!(decode_exact::<Samples>(&encode(&samples)), samples);
            }
        }
        assert_eq!(samples.pinned(), [3, 7_001, 20_002, 30_003, 40_000, 50_001]);
        const { assert!(2 * PINS_MAX * Pin::LEN <= 3 << 10) };
        for (at, beyond) in
            samples.pinned().into_iter().flat_map(|at| (0..5_000).map(move |it| (at, it)))
        {
            let last = at + beyond;
            let kept = LastSamples::through(last, |index| samples.get(end, index));
            let parted_after = |fork| {
                LastSamples::through(last, |index| Sample::of(index + u64::from(index > fork) * 2))
            };
            assert!(!kept.differ_from(&parted_after(last)), "a false alarm at {last}");
            assert!(kept.differ_from(&parted_after(last - beyond / 3 - 1)), "at {last}");
        }
    }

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
