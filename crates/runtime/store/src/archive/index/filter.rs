//! A blocked Bloom filter, which shows for nearly every new ID that a run does not hold it.
//!
//! A hash sets one bit in each word of one block, and the blocks are in the order of the hashes. A
//! filter can therefore be written sequentially during a merge, and one that is not in memory can
//! answer by reading a single page.

use super::pages::{PAGE_WORDS, Page, spread};

const BLOCK_WORDS: usize = 8;
const PAGE_BLOCKS: u64 = (PAGE_WORDS / BLOCK_WORDS) as u64;
/// Enough for about one false "perhaps" in a thousand.
pub const BYTES_PER_ID: u64 = 2;
const PAGE_IDS: u64 = PAGE_BLOCKS * size_of::<[u64; BLOCK_WORDS]>() as u64 / BYTES_PER_ID;

pub fn pages_for(ids: u64) -> u64 {
    ids / PAGE_IDS + 1
}

/// Where one hash is in a filter.
pub struct Probe {
    pub page: u64,
    first_word: usize,
    bits: u64,
}

impl Probe {
    pub fn new(hash: u64, pages: u64) -> Self {
        let block = spread(hash, pages * PAGE_BLOCKS);
        let first_word = (block % PAGE_BLOCKS) as usize * BLOCK_WORDS;
        // A block's hashes share their high bits, so the low ones are stirred into those.
        Self {
            page: block / PAGE_BLOCKS,
            first_word,
            bits: hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16,
        }
    }

    pub fn set(&self, page: &mut Page) {
        self.masks().for_each(|(word, mask)| page[word] |= mask);
    }

    /// A branch for each word would be mispredicted, and the next filter's cache miss could not overlap this one's.
    pub fn is_set(&self, page: &Page) -> bool {
        self.masks().fold(0, |unset, (word, mask)| unset | mask & !page[word]) == 0
    }

    fn masks(&self) -> impl Iterator<Item = (usize, u64)> {
        (0..BLOCK_WORDS).map(|word| (self.first_word + word, 1 << (self.bits >> (6 * word) & 63)))
    }
}
