//! A file of equal-sized pages, each with its own checksum, so that one read both fetches and
//! verifies.
//!
//! The checksum also covers the page's number and the file's random salt, so that an intact page in
//! the wrong place or the wrong file is detected too.
//!
//! Invariant: no byte is returned unchecked. A flipped bit could otherwise hide a used ID.
//!
//! Invariant: a read fails only with [`DamagedRun`]. The index is a cache, so no read of it may stop the node.

use std::io;
use std::os::fd::AsRawFd;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use ledger::ArchiveOffset;
use nix::fcntl::PosixFadviseAdvice::POSIX_FADV_RANDOM;
use nix::fcntl::posix_fadvise;

use crate::files::{STEP_LEN, prefetch, read_at};

const PAGE_LEN: usize = 4096;
const WORD_LEN: usize = size_of::<u64>();
/// The page's last word is its checksum.
pub const PAGE_WORDS: usize = PAGE_LEN / WORD_LEN - 1;
pub const STEP_PAGES: u64 = (STEP_LEN / PAGE_LEN) as u64;

pub type Page = [u64; PAGE_WORDS];

pub struct PageFile {
    pub file: File,
    pub salt: u64,
    /// Where the part of the archive begins that its run covers.
    pub covers_from: ArchiveOffset,
}

/// A page that is corrupt, missing or unreadable. The runs before its own are still of use.
#[derive(Debug, thiserror::Error)]
#[error("{what}")]
pub struct DamagedRun {
    pub covers_from: ArchiveOffset,
    what: String,
}

impl PageFile {
    /// Otherwise a merge would read megabytes at a time, and the log's sync would queue behind
    /// them.
    pub fn forbid_reading_ahead(&self) {
        let _ = posix_fadvise(self.file.as_raw_fd(), 0, 0, POSIX_FADV_RANDOM);
    }

    pub fn prefetch(&self, number: u64) {
        prefetch(&self.file, number * PAGE_LEN as u64, PAGE_LEN);
    }

    pub fn read(&self, number: u64) -> io::Result<Page> {
        let mut bytes = [0; PAGE_LEN];
        self.fill(&mut bytes, number)?;
        self.decode(&bytes, number)
    }

    /// Reads up to one step of these pages.
    pub fn read_step(&self, numbers: std::ops::Range<u64>) -> io::Result<Vec<Page>> {
        let mut pages = vec![[0; PAGE_LEN]; (numbers.end - numbers.start).min(STEP_PAGES) as usize];
        self.fill(pages.as_flattened_mut(), numbers.start)?;
        pages.iter().zip(numbers).map(|(bytes, number)| self.decode(bytes, number)).collect()
    }

    /// One step of the file as it is stored, from the page with this byte on.
    pub fn read_encoded(&self, from: u64) -> io::Result<Vec<u8>> {
        let first = from / PAGE_LEN as u64;
        let left = (self.len()? / PAGE_LEN as u64).saturating_sub(first);
        let mut pages = vec![[0; PAGE_LEN]; left.min(STEP_PAGES) as usize];
        self.fill(pages.as_flattened_mut(), first)?;
        let mut numbered = pages.iter().zip(first..);
        numbered.try_for_each(|(bytes, number)| self.decode(bytes, number).map(drop))?;
        Ok(pages.into_flattened())
    }

    pub fn len(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(|error| self.damage(error))?.len())
    }

    fn fill(&self, bytes: &mut [u8], first: u64) -> io::Result<()> {
        read_at(&self.file, bytes, first * PAGE_LEN as u64).map_err(|error| self.damage(error))
    }

    fn damage(&self, what: impl ToString) -> io::Error {
        let run = DamagedRun { covers_from: self.covers_from, what: what.to_string() };
        io::Error::new(io::ErrorKind::InvalidData, run)
    }

    pub fn write(&self, first: u64, pages: &[Page]) -> io::Result<()> {
        let encoded: Vec<_> =
            pages.iter().zip(first..).map(|(page, number)| self.encode(page, number)).collect();
        self.file.write_all_at(encoded.as_flattened(), first * PAGE_LEN as u64)
    }

    fn encode(&self, page: &Page, number: u64) -> [u8; PAGE_LEN] {
        let mut bytes = [0; PAGE_LEN];
        let (body, checksum) = bytes.split_at_mut(PAGE_LEN - WORD_LEN);
        body.as_chunks_mut()
            .0
            .iter_mut()
            .zip(page)
            .for_each(|(bytes, word)| *bytes = word.to_le_bytes());
        checksum.copy_from_slice(&self.checksum(body, number));
        bytes
    }

    fn decode(&self, bytes: &[u8; PAGE_LEN], number: u64) -> io::Result<Page> {
        let (body, checksum) = bytes.split_at(PAGE_LEN - WORD_LEN);
        if checksum != self.checksum(body, number) {
            return Err(
                self.damage(format!("page {number} of {} is damaged", self.file.path().display()))
            );
        }
        let words = body.as_chunks().0;
        Ok(std::array::from_fn(|place| u64::from_le_bytes(words[place])))
    }

    /// The first page has no salt, because it holds the salt.
    fn checksum(&self, body: &[u8], number: u64) -> [u8; WORD_LEN] {
        let salt = if number == 0 { 0 } else { self.salt };
        (u64::from(crc32fast::hash(body)) ^ salt.wrapping_add(number)).to_le_bytes()
    }
}

/// Writes one stretch of a file's pages in order, and pushes them out a step at a time.
pub struct PageWriter {
    first_unwritten: u64,
    unwritten: Vec<Page>,
}

impl PageWriter {
    pub fn at(first: u64) -> Self {
        Self { first_unwritten: first, unwritten: Vec::new() }
    }

    /// The number of the page that comes next.
    pub fn next(&self) -> u64 {
        self.first_unwritten + self.unwritten.len() as u64
    }

    pub fn push(&mut self, page: &Page, to: &PageFile) -> io::Result<()> {
        self.unwritten.push(*page);
        if self.unwritten.len() as u64 == STEP_PAGES {
            self.flush(to)?;
            to.file.sync_data()?;
        }
        Ok(())
    }

    pub fn flush(&mut self, to: &PageFile) -> io::Result<()> {
        to.write(self.first_unwritten, &self.unwritten)?;
        self.first_unwritten = self.next();
        self.unwritten.clear();
        Ok(())
    }
}

/// Spreads hashes evenly over `count` places, and keeps their order.
pub fn spread(hash: u64, count: u64) -> u64 {
    ((u128::from(hash) * u128::from(count)) >> u64::BITS) as u64
}
