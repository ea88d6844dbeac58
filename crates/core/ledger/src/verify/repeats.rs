//! Looks for a step of a transfer that has been decided twice, which is how money would move twice.
//!
//! It keeps the keys of an archive's decisions, and sorts them. If they outgrow its memory they go into a
//! Bloom filter instead. A key that seems to be there already is a suspect, and the next reading counts it.
//! A long archive would fill the filter too, so each reading takes one share of the keys, chosen by their hash.

use std::mem;

use model::{ArchiveOffset, Discrepancy, Placement, StepKey};

/// These take 200 MB.
const KEYS_MAX: usize = 1 << 23;
/// The filter has this many words for each of those, which is 130 MB.
const FILTER_WORDS_PER_KEY: usize = 2;
/// This much archive has about 90 million keys, of which under 1% become suspects.
const BYTES_PER_SHARE: u64 = 16 << 30;

#[derive(Debug)]
pub(super) struct Repeats {
    room: usize,
    key: Placement,
    shares: u64,
    /// Counts from 0. Each reading gathers the share with its number.
    reading: u64,
    /// While the filter is empty, `gathered` has all of that share's keys, and afterwards the suspects.
    filter: Vec<u64>,
    gathered: Vec<StepKey>,
    /// The last reading's suspects in their order, each with whether this one has met it.
    sought: Vec<(StepKey, bool)>,
    first: Option<StepKey>,
}

impl Repeats {
    pub fn new(key: Placement, archive_end: ArchiveOffset) -> Self {
        let (reading, filter, gathered, sought, first) = Default::default();
        let shares = archive_end.0.div_ceil(BYTES_PER_SHARE).max(1);
        Self { room: KEYS_MAX, key, shares, reading, filter, gathered, sought, first }
    }

    pub fn take(&mut self, step: StepKey) {
        let share = if self.shares == 1 { 0 } else { self.key.hash_encoded(&step) % self.shares };
        if share == self.reading {
            self.gather(step);
        } else if share + 1 == self.reading
            && let Ok(place) = self.sought.binary_search_by_key(&step, |it| it.0)
            && mem::replace(&mut self.sought[place].1, true)
        {
            self.first.get_or_insert(step);
        }
    }

    fn gather(&mut self, step: StepKey) {
        if self.filter.is_empty() && self.gathered.len() == self.room {
            self.filter = vec![0; self.room * FILTER_WORDS_PER_KEY];
            mem::take(&mut self.gathered).into_iter().for_each(|it| self.gather(it));
        }
        if self.filter.is_empty() || !self.add_to_filter(step) {
            self.gathered.push(step);
        }
    }

    /// Returns whether the key is surely new.
    fn add_to_filter(&mut self, step: StepKey) -> bool {
        let hash = self.key.hash_encoded(&(self.reading, step));
        let bits = (0..4).fold(0, |bits, it| bits | 1 << (hash >> (6 * it) & 63));
        let place = (hash >> 32) as usize % self.filter.len();
        let is_new = self.filter[place] & bits != bits;
        self.filter[place] |= bits;
        is_new
    }

    /// Ends a reading of the archive. Returns whether another is needed.
    pub fn end_reading(&mut self) -> bool {
        let (mut gathered, filter) = (mem::take(&mut self.gathered), mem::take(&mut self.filter));
        gathered.sort_unstable();
        let repeated = gathered.windows(2).find(|pair| pair[0] == pair[1]);
        self.first = self.first.or(repeated.map(|pair| pair[0]));
        let suspects = gathered.into_iter().filter(|_| !filter.is_empty());
        (self.sought, self.reading) = (suspects.map(|it| (it, false)).collect(), self.reading + 1);
        self.first.is_none() && (self.reading < self.shares || !self.sought.is_empty())
    }

    pub fn discrepancy(&self) -> Option<Discrepancy> {
        self.first.map(|it| Discrepancy::DecidedTwice(it.id.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TransferId;

    /// The archive has the IDs below 300, and then `last`. Also returns how often it was read.
    fn judge(room: usize, shares: u64, last: u128) -> (Option<Discrepancy>, u64) {
        let key = Placement { key: [7; 16], partitions: 1.try_into().unwrap() };
        let end = ArchiveOffset(shares * BYTES_PER_SHARE);
        let (mut repeats, mut readings) = (Repeats { room, ..Repeats::new(key, end) }, 0);
        while readings == 0 || repeats.end_reading() {
            (0..300).chain([last]).for_each(|id| repeats.take(StepKey::first(TransferId(id))));
            assert!(repeats.gathered.len() <= room);
            readings += 1;
        }
        (repeats.discrepancy(), readings)
    }

    #[test]
    fn one_proof_finds_any_repeat_among_more_keys_than_fit_and_blames_no_other_key() {
        for (room, shares, readings) in [(301, 1, 1), (20, 1, 2), (8, 4, 5), (100, 5, 5)] {
            let (found, needed) = judge(room, shares, 300);
            assert!(found.is_none() && needed <= readings, "{found:?} after {needed} readings");
            for id in 0..300 {
                assert_eq!(judge(room, shares, id).0, Some(Discrepancy::DecidedTwice(id)));
            }
        }
    }
}
