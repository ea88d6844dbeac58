//! The part of a run's Bloom filter that is kept in memory.
//!
//! An ID sets one bit in each of a block's eight words, so the first few words of every block are a smaller
//! filter of the same IDs. One word takes two bits for each ID, and already rules out three new IDs in five. Each
//! further word takes as much memory again, and rules out three in five of the rest. So once whole filters no longer
//! fit, a few words of each spare far more reads than all the words of a few. A new ID that passes them reads the
//! whole block from the disk.
//!
//! Invariant: a bit that is unset here is unset in the stored filter, so "absent" is certain however much is kept.

use std::io;
use std::ops::Range;

use super::filter::{BLOCK_WORDS, PAGE_BLOCKS, Probe};
use super::pages::STEP_PAGES;
use super::run::Run;

/// The share of a word's bits that are set, and so of the new IDs that pass it.
const PASSING: f64 = 0.4;
/// The memory for one word of each block of one page.
const COLUMN_BYTES: u64 = PAGE_BLOCKS * size_of::<u64>() as u64;

/// What memory alone says of a hash.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Verdict {
    Absent,
    /// The words in memory let it pass, but those on the disk may not.
    AskTheDisk,
    /// The whole block lets it pass, so the run's entries must be searched.
    Likely,
}

/// A filter's strips in order. Nothing is kept of those beyond the last.
#[derive(Default)]
pub struct Resident(Vec<Strip>);

/// The first `width` words of each block in one step of a filter's pages.
///
/// A filter can have gigabytes. In strips it is read, and given up, a little at a time.
#[derive(Default)]
pub struct Strip {
    width: usize,
    words: Box<[u64]>,
}

/// How much of one filter belongs in memory.
#[derive(Clone, Copy)]
pub struct Share {
    pages: u64,
    /// The number of pages, times the mean number of words that is kept of their blocks.
    columns: u64,
}

impl Resident {
    /// Reads the first strips of a run's filter, at this width.
    pub fn read(run: &Run, width: usize, strips_max: usize) -> io::Result<Self> {
        let count = if width == 0 { 0 } else { strips_in(run.header.filter_pages()) };
        let strips = (0..count.min(strips_max)).map(|place| Strip::read(run, place, width));
        strips.collect::<io::Result<_>>().map(Self)
    }

    pub fn verdict(&self, probe: &Probe) -> Verdict {
        let Some(Strip { width, words }) = self.0.get((probe.page / STEP_PAGES) as usize) else {
            return Verdict::AskTheDisk;
        };
        let block = (probe.page % STEP_PAGES * PAGE_BLOCKS) as usize + probe.block;
        match probe.passes(&words[block * width..][..*width]) {
            false => Verdict::Absent,
            true if *width == BLOCK_WORDS => Verdict::Likely,
            true => Verdict::AskTheDisk,
        }
    }

    /// The width of the first strip, which is the widest.
    pub fn width(&self) -> usize {
        self.0.first().map_or(0, |strip| strip.width)
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|strip| size_of_val(&*strip.words) as u64).sum()
    }

    /// The first strip from this place on that is wider than the share allows, cut down to that.
    pub fn next_to_narrow(&self, share: Share, from: usize) -> Option<(usize, Strip)> {
        let place = (from..self.0.len()).find(|&it| self.0[it].width > share.width_of(it))?;
        let Strip { width, words } = &self.0[place];
        Some((place, Strip::of(words.chunks(*width), share.width_of(place))))
    }

    /// The first strip from this place on that is narrower than the share allows, and the width that it may have.
    pub fn next_to_widen(&self, share: Share, from: usize) -> Option<(usize, usize)> {
        let wanted = (from..strips_in(share.pages)).map(|place| (place, share.width_of(place)));
        wanted
            .take_while(|&(_, width)| width > 0)
            .find(|&(place, width)| self.0.get(place).is_none_or(|strip| strip.width < width))
    }

    /// Returns the strip that was there, so that the caller can free it after releasing its lock.
    pub fn replace(&mut self, place: usize, strip: Strip) -> Strip {
        if self.0.len() <= place {
            self.0.resize_with(place + 1, Strip::default);
        }
        std::mem::replace(&mut self.0[place], strip)
    }
}

impl Strip {
    pub fn read(run: &Run, place: usize, width: usize) -> io::Result<Self> {
        let pages = run.read_filter(pages_of(place, run.header.filter_pages()))?;
        let blocks = Vec::from_iter(pages.iter().flat_map(|it| it.chunks_exact(BLOCK_WORDS)));
        Ok(Self::of(blocks.into_iter(), width))
    }

    fn of<'a>(blocks: impl ExactSizeIterator<Item = &'a [u64]>, width: usize) -> Self {
        let mut words = Vec::with_capacity(blocks.len() * width);
        blocks.for_each(|block| words.extend_from_slice(&block[..width]));
        Self { width, words: words.into() }
    }

    /// How many of the filter's pages it stands for.
    pub fn pages(&self) -> u64 {
        self.words.len().checked_div(self.width).unwrap_or(0) as u64 / PAGE_BLOCKS
    }
}

impl Share {
    /// Divides memory among filters with these numbers of pages, so that a new ID needs the fewest reads.
    ///
    /// Every new ID is sought in every run. So a filter's first word spares as many reads in a small run as in a large
    /// one, for less memory. Words are handed out in the order of what they cost for each read that they spare.
    pub fn of_each(pages: &[u64], bytes_max: u64) -> Vec<Self> {
        let cost = |&(run, word): &(usize, usize)| pages[run] as f64 / PASSING.powi(word as i32);
        let all = (0..pages.len()).flat_map(|run| (0..BLOCK_WORDS).map(move |word| (run, word)));
        let mut words = Vec::from_iter(all);
        words.sort_by(|one, other| cost(one).total_cmp(&cost(other)));
        let mut shares = Vec::from_iter(pages.iter().map(|&pages| Self { pages, columns: 0 }));
        let mut columns_left = bytes_max / COLUMN_BYTES;
        for (run, _) in words {
            let given = pages[run].min(columns_left);
            shares[run].columns += given;
            columns_left -= given;
        }
        shares
    }

    /// What is left over from a width for all strips goes to the first ones.
    fn width_of(self, place: usize) -> usize {
        let is_wider = pages_of(place, self.pages).end <= self.columns % self.pages;
        (self.columns / self.pages) as usize + usize::from(is_wider)
    }
}

fn strips_in(pages: u64) -> usize {
    pages.div_ceil(STEP_PAGES) as usize
}

fn pages_of(place: usize, pages: u64) -> Range<u64> {
    let first = place as u64 * STEP_PAGES;
    first..pages.min(first + STEP_PAGES)
}
