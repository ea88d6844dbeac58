//! A page of a run's entries, in about eight bytes each.
//!
//! ```text
//! the count, the width of a step, whether the page is full | the first hash | for each entry: a step, a position
//! ```
//!
//! An entry's hash is a *step* up from the one before, and its position is counted from the run's start. A run with
//! twice the IDs has steps of one bit less and positions of one bit more, so an entry is as long in every run.

use std::ops::Range;

use ledger::ArchiveOffset;

use super::pages::{PAGE_WORDS, Page};
use super::run::{Entry, TIMELY};

/// A run keeps the other 56 bits of a hash. With 25 billion IDs in six partitions, one new ID in 17 million then has the
/// hash of an old one, and costs a read of that one's record.
const DROPPED_BITS: u32 = 8;
const FIRST_BIT: usize = 2 * u64::BITS as usize;
const ROOM: u64 = (PAGE_WORDS * u64::BITS as usize - FIRST_BIT) as u64;
/// The longest of a page's steps is seldom over this many times the mean.
const STEP_SPREAD: u64 = 8;
/// About one entry in a hundred then lies beyond its home page.
const PERCENT_FULL: u64 = 97;

pub fn shortened(hash: u64) -> u64 {
    hash >> DROPPED_BITS << DROPPED_BITS
}

/// How one run's entries are stored.
#[derive(Clone, Copy)]
pub struct Packing {
    start: u64,
    /// The lowest says whether the ID is timely.
    position_bits: u32,
}

impl Packing {
    pub fn of(span: &Range<ArchiveOffset>) -> Self {
        Self { start: span.start.0, position_bits: bits_in(span.end.0 - span.start.0) + 1 }
    }

    /// How many home pages so many entries should have.
    pub fn pages_for(self, ids: u64) -> u64 {
        let step_bits = bits_in((u64::MAX >> DROPPED_BITS) / ids.max(1) * STEP_SPREAD);
        ids / (ROOM / u64::from(step_bits + self.position_bits) * PERCENT_FULL / 100) + 1
    }

    /// The page's entries in order, and whether it is *full*: whether the next one had no room in it.
    pub fn read(self, page: &Page) -> (impl Iterator<Item = Entry>, bool) {
        let [count, step_bits, is_full] = [0, 16, 32].map(|shift| (page[0] >> shift) as u16);
        let (mut hash, step_bits) = (page[1], u32::from(step_bits));
        let starts = (FIRST_BIT..).step_by((step_bits + self.position_bits) as usize);
        let entries = starts.take(count.into()).map(move |bit| {
            hash = hash.wrapping_add(get(page, bit, step_bits) << DROPPED_BITS);
            let position = get(page, bit + step_bits as usize, self.position_bits);
            [hash, position.rotate_right(1).wrapping_add(self.start)]
        });
        (entries, is_full == 1)
    }
}

/// The entries of the page that is being filled.
pub struct OpenPage {
    packing: Packing,
    entries: Vec<Entry>,
    step_bits: u32,
}

impl OpenPage {
    pub fn new(packing: Packing) -> Self {
        Self { packing, entries: Vec::new(), step_bits: 0 }
    }

    /// Adds an entry whose hash is [`shortened`], and returns whether it had room.
    #[inline]
    pub fn push(&mut self, [hash, position]: Entry) -> bool {
        const { assert!(TIMELY.rotate_left(1) == 1) };
        let Packing { start, position_bits } = self.packing;
        let position = position.wrapping_sub(start).rotate_left(1);
        assert!(bits_in(position) <= position_bits, "a decision lies outside its run");
        let step = self.entries.last().map_or(0, |last| hash - last[0]) >> DROPPED_BITS;
        let step_bits = self.step_bits.max(bits_in(step));
        let fits = (self.entries.len() as u64 + 1) * u64::from(step_bits + position_bits) <= ROOM;
        if fits {
            self.step_bits = step_bits;
            self.entries.push([hash, position]);
        }
        fits
    }

    /// Moves its entries into a page of zeros.
    pub fn close(&mut self, is_full: bool, page: &mut Page) {
        let (step_bits, position_bits) =
            (std::mem::take(&mut self.step_bits), self.packing.position_bits);
        page[0] = self.entries.len() as u64 | u64::from(step_bits) << 16 | u64::from(is_full) << 32;
        page[1] = self.entries.first().map_or(0, |it| it[0]);
        let (mut last, starts) =
            (page[1], (FIRST_BIT..).step_by((step_bits + position_bits) as usize));
        for ([hash, position], bit) in self.entries.drain(..).zip(starts) {
            put(page, bit, (hash - std::mem::replace(&mut last, hash)) >> DROPPED_BITS);
            put(page, bit + step_bits as usize, position);
        }
    }
}

#[inline(always)]
fn get(page: &Page, bit: usize, len: u32) -> u64 {
    let word = |place: usize| u128::from(page.get(place).copied().unwrap_or(0));
    let bits = (word(bit / 64) | word(bit / 64 + 1) << 64) >> (bit % 64);
    bits as u64 & !u64::MAX.unbounded_shl(len)
}

#[inline(always)]
fn put(page: &mut Page, bit: usize, number: u64) {
    let bits = u128::from(number) << (bit % 64);
    page[bit / 64] |= bits as u64;
    page.get_mut(bit / 64 + 1).into_iter().for_each(|word| *word |= (bits >> 64) as u64);
}

fn bits_in(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}
