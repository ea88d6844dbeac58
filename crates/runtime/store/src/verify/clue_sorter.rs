//! Brings a proof's clues with the same hash together, in bounded memory: an external radix sort.
//!
//! Clues are dealt into piles by the first bits of their hashes. A full pile goes into a temporary file, which has
//! no name, so no crash leaves it behind. A pile that is too large for memory is dealt again, by the next bits.

use std::io::{self, Seek, Write};
use std::path::PathBuf;

use fs_err::File;
use ledger::{Clue, Leads, Proof};

use crate::files::{Reaper, read_at};

const PILE_BITS: u32 = 8;
const PILES: usize = 1 << PILE_BITS;
/// A chunk is 256 KiB, so the piles take 64 MiB. Four million decisions need no file.
const CHUNK_CLUES: usize = 32 << 10;
/// The last bits of a clue are not of its hash.
const DEALS_MAX: u32 = u64::BITS / PILE_BITS - 1;

/// A node's clues leave this much of its disk free, or a quarter if that is less. The disk's reserve fits in it.
const SPARED_BYTES: u64 = 32 << 30;

/// Where the clues go that do not fit in memory.
#[derive(Clone)]
pub enum Scratch {
    /// The system's temporary directory.
    Temporary,
    /// A running node's data directory, whose log must neither wait for a burst nor run out of room.
    BesideLog(PathBuf),
}

/// Called between the steps of a long sort, which ends if it fails.
type GoesOn<'a> = dyn FnMut() -> io::Result<()> + 'a;

/// Finds the leads of a proof that gives clues, and has it follow them.
pub struct ClueSearch(Option<io::Result<ClueSorter>>);

impl ClueSearch {
    pub fn new(scratch: Scratch) -> Self {
        Self(Some(Ok(ClueSorter::after(0, CHUNK_CLUES, scratch))))
    }

    /// Call it after each [`Proof::read`]. An error says why the clues are lost. The proof is valid all the same, but
    /// goes on to read the archive as often as it needs: neither it nor a restore may fail for want of space.
    pub fn take_from(&mut self, proof: &mut Proof, goes_on: &mut GoesOn) -> io::Result<()> {
        let (clues, mut leads) = (proof.take_clues(), Leads::default());
        let Some(sorter) = self.0.take() else { return Ok(()) };
        let sorter = sorter.and_then(|mut it| it.add(&clues).map(|()| it));
        if proof.wanted().is_some() {
            self.0 = Some(sorter);
            return Ok(());
        }
        let found = sorter.and_then(|it| it.find_leads(&mut leads, goes_on));
        proof.follow(found.is_ok().then_some(leads));
        found
    }
}

struct ClueSorter {
    scratch: Scratch,
    chunk_clues: usize,
    /// How often these clues have been dealt before.
    deals: u32,
    piles: Vec<Pile>,
    file: Option<File>,
}

#[derive(Clone, Default)]
struct Pile {
    /// Where its full chunks are in the file.
    chunks: Vec<u64>,
    rest: Vec<Clue>,
}

impl ClueSorter {
    fn after(deals: u32, chunk_clues: usize, scratch: Scratch) -> Self {
        Self { scratch, chunk_clues, deals, piles: vec![Pile::default(); PILES], file: None }
    }

    fn add(&mut self, clues: &[Clue]) -> io::Result<()> {
        for &clue in clues {
            let place = clue.0 << (self.deals * PILE_BITS) >> (u64::BITS - PILE_BITS);
            let pile = &mut self.piles[place as usize];
            pile.rest.push(clue);
            if pile.rest.len() == self.chunk_clues {
                let file = match &mut self.file {
                    Some(file) => file,
                    none => none.insert(self.scratch.create()?),
                };
                let bytes = Vec::from_iter(pile.rest.drain(..).map(|it| it.0.to_le_bytes()));
                pile.chunks.push(file.stream_position()?);
                file.write_all(&crc32fast::hash(bytes.as_flattened()).to_le_bytes())?;
                file.write_all(bytes.as_flattened())?;
                self.scratch.settle(file)?;
            }
        }
        Ok(())
    }

    fn find_leads(mut self, leads: &mut Leads, goes_on: &mut GoesOn) -> io::Result<()> {
        for Pile { chunks, rest: mut clues } in std::mem::take(&mut self.piles) {
            if chunks.len() >= PILES && self.deals + 1 < DEALS_MAX {
                let mut finer = Self::after(self.deals + 1, self.chunk_clues, self.scratch.clone());
                finer.add(&clues)?;
                for chunk in chunks {
                    goes_on().and_then(|()| finer.add(&self.read(chunk)?))?;
                }
                finer.find_leads(leads, goes_on)?;
                continue;
            }
            for chunk in chunks {
                clues.extend(goes_on().and_then(|()| self.read(chunk))?);
            }
            leads.add_among(&mut clues);
        }
        Ok(())
    }

    /// A flipped bit could hide a repeated step.
    fn read(&self, chunk: u64) -> io::Result<Vec<Clue>> {
        let mut bytes = vec![0; 4 + self.chunk_clues * size_of::<Clue>()];
        read_at(self.file.as_ref().expect("it has written a chunk"), &mut bytes, chunk)?;
        let (checksum, clues) = bytes.split_at(4);
        if checksum != crc32fast::hash(clues).to_le_bytes() {
            return Err(io::Error::other("a temporary file is damaged"));
        }
        Ok(clues.as_chunks().0.iter().map(|&it| Clue(u64::from_le_bytes(it))).collect())
    }
}

impl Drop for ClueSorter {
    fn drop(&mut self) {
        if let (Scratch::BesideLog(_), Some(file)) = (&self.scratch, &self.file) {
            // After an error, closing the file frees it all at once.
            drop(Reaper::shrink(file));
        }
    }
}

impl Scratch {
    fn create(&self) -> io::Result<File> {
        let dir = match self {
            Self::Temporary => std::env::temp_dir(),
            Self::BesideLog(dir) => dir.clone(),
        };
        Ok(File::from_parts(tempfile::tempfile_in(&dir)?, dir))
    }

    /// Follows the writing of each chunk.
    fn settle(&self, file: &File) -> io::Result<()> {
        let Self::BesideLog(dir) = self else { return Ok(()) };
        // This goes through the C library, where a lab can answer for a disk that is not really full.
        let disk = fs2::statvfs(dir)?;
        if disk.available_space() < SPARED_BYTES.min(disk.total_space() / 4) {
            return Err(io::Error::other("the disk has too little room"));
        }
        file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use fs_err::os::unix::fs::FileExt;

    use super::*;

    /// Clues of the first kind are keys. With chunks of one clue, these are dealt twice.
    #[test]
    fn one_repeated_key_is_found_among_more_than_fit_in_memory_and_no_other() {
        let key = |number: u64| Clue(number.wrapping_mul(0x9e37_79b9_7f4a_7c15) << 2);
        for (chunk_clues, repeated) in [1, 7, CHUNK_CLUES].into_iter().zip([0, 77_777, 99_999]) {
            for last in [repeated, 100_000] {
                let (mut sorter, mut leads) =
                    (ClueSorter::after(0, chunk_clues, Scratch::Temporary), Leads::default());
                sorter.add(&Vec::from_iter((0..100_000).chain([last]).map(key))).unwrap();
                assert_eq!(sorter.file.is_some(), chunk_clues < CHUNK_CLUES);
                sorter.find_leads(&mut leads, &mut || Ok(())).unwrap();
                assert_eq!(leads.is_empty(), last != repeated);
            }
        }
    }

    #[test]
    fn a_damaged_file_is_an_error() {
        let mut sorter = ClueSorter::after(0, 2, Scratch::Temporary);
        sorter.add(&[Clue(4), Clue(4)]).unwrap();
        sorter.file.as_ref().unwrap().write_all_at(&[8], 4).unwrap();
        assert!(sorter.find_leads(&mut Leads::default(), &mut || Ok(())).is_err());
    }
}
