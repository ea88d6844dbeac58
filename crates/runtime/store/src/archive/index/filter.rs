//! A blocked Bloom filter, which shows for nearly every new ID that a run does not hold it.
//!
//! A hash sets one bit in each word of one block, and the blocks are in the order of the hashes. A
//! filter can therefore be written sequentially during a merge, and one that is not in memory can
//! answer by reading a single page.

use super::pages::{PAGE_WORDS, Page, spread};

pub const BLOCK_WORDS: usize = 8;
pub const PAGE_BLOCKS: u64 = (PAGE_WORDS / BLOCK_WORDS) as u64;
/// Enough for about one false "perhaps" in a thousand.
pub const BYTES_PER_ID: u64 = 2;
const PAGE_IDS: u64 = PAGE_BLOCKS * size_of::<[u64; BLOCK_WORDS]>() as u64 / BYTES_PER_ID;

pub fn pages_for(ids: u64) -> u64 {
    ids / PAGE_IDS + 1
}

/// Where one hash is in a filter.
pub struct Probe {
    pub page: u64,
    /// Its block, counted within that page.
    pub block: usize,
    bits: u64,
}

impl Probe {
    pub fn new(hash: u64, pages: u64) -> Self {
        let block = spread(hash, pages * PAGE_BLOCKS);
        // A block's hashes share their high bits, so the low ones are stirred into those.
        Self {
            page: block / PAGE_BLOCKS,
            block: (block % PAGE_BLOCKS) as usize,
            bits: hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16,
        }
    }

    pub fn set(&self, page: &mut Page) {
        let block = &mut page[self.block * BLOCK_WORDS..];
        block.iter_mut().zip(self.masks()).for_each(|(word, mask)| *word |= mask);
    }

    pub fn is_set(&self, page: &Page) -> bool {
        self.passes(&page[self.block * BLOCK_WORDS..])
    }

    /// Whether its bits are set in these words, which are the first of its block.
    ///
    /// A branch for each word would be mispredicted, and the next filter's cache miss could not overlap this one's.
    pub fn passes(&self, words: &[u64]) -> bool {
        words.iter().zip(self.masks()).fold(0, |unset, (word, mask)| unset | mask & !word) == 0
    }

    fn masks(&self) -> impl Iterator<Item = u64> {
        (0..BLOCK_WORDS).map(|word| 1 << (self.bits >> (6 * word) & 63))
    }
}
