//! Brings a proof's clues with the same hash together, in bounded memory: an external radix sort.
//!
//! Clues are dealt into piles by the first bits of their hashes. A full pile goes into a temporary file, which has
//! no name, so no crash leaves it behind. A pile that is too large for memory is dealt again, by the next bits.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;

use ledger::{Clue, Leads};

const PILE_BITS: u32 = 8;
const PILES: usize = 1 << PILE_BITS;
/// A chunk is 256 KiB, so the piles take 64 MiB. Four million decisions need no file.
const CHUNK_CLUES: usize = 32 << 10;
/// The last bits of a clue are not of its hash.
const DEALS_MAX: u32 = u64::BITS / PILE_BITS - 1;

pub(crate) struct ClueSorter {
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
    pub fn new() -> Self {
        Self::after(0, CHUNK_CLUES)
    }

    fn after(deals: u32, chunk_clues: usize) -> Self {
        Self { chunk_clues, deals, piles: vec![Pile::default(); PILES], file: None }
    }

    pub fn add(&mut self, clues: &[Clue]) -> io::Result<()> {
        for &clue in clues {
            let place = clue.0 << (self.deals * PILE_BITS) >> (u64::BITS - PILE_BITS);
            let pile = &mut self.piles[place as usize];
            pile.rest.push(clue);
            if pile.rest.len() == self.chunk_clues {
                let file = match &mut self.file {
                    Some(file) => file,
                    none => none.insert(tempfile::tempfile()?),
                };
                let bytes = Vec::from_iter(pile.rest.drain(..).map(|it| it.0.to_le_bytes()));
                pile.chunks.push(file.stream_position()?);
                file.write_all(&crc32fast::hash(bytes.as_flattened()).to_le_bytes())?;
                file.write_all(bytes.as_flattened())?;
            }
        }
        Ok(())
    }

    pub fn find_leads(mut self, leads: &mut Leads) -> io::Result<()> {
        for Pile { chunks, rest: mut clues } in std::mem::take(&mut self.piles) {
            if chunks.len() >= PILES && self.deals + 1 < DEALS_MAX {
                let mut finer = Self::after(self.deals + 1, self.chunk_clues);
                finer.add(&clues)?;
                chunks.into_iter().try_for_each(|chunk| finer.add(&self.read(chunk)?))?;
                finer.find_leads(leads)?;
                continue;
            }
            for chunk in chunks {
                clues.extend(self.read(chunk)?);
            }
            leads.add_among(&mut clues);
        }
        Ok(())
    }

    /// A flipped bit could hide a repeated step.
    fn read(&self, chunk: u64) -> io::Result<Vec<Clue>> {
        let mut bytes = vec![0; 4 + self.chunk_clues * size_of::<Clue>()];
        self.file.as_ref().expect("it has written a chunk").read_exact_at(&mut bytes, chunk)?;
        let (checksum, clues) = bytes.split_at(4);
        if checksum != crc32fast::hash(clues).to_le_bytes() {
            return Err(io::Error::other("a temporary file is damaged"));
        }
        Ok(clues.as_chunks().0.iter().map(|&it| Clue(u64::from_le_bytes(it))).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Clues of the first kind are keys. With chunks of one clue, these are dealt twice.
    #[test]
    fn one_repeated_key_is_found_among_more_than_fit_in_memory_and_no_other() {
        let key = |number: u64| Clue(number.wrapping_mul(0x9e37_79b9_7f4a_7c15) << 2);
        for (chunk_clues, repeated) in [1, 7, CHUNK_CLUES].into_iter().zip([0, 77_777, 99_999]) {
            for last in [repeated, 100_000] {
                let (mut sorter, mut leads) = (ClueSorter::after(0, chunk_clues), Leads::default());
                sorter.add(&Vec::from_iter((0..100_000).chain([last]).map(key))).unwrap();
                assert_eq!(sorter.file.is_some(), chunk_clues < CHUNK_CLUES);
                sorter.find_leads(&mut leads).unwrap();
                assert_eq!(leads.is_empty(), last != repeated);
            }
        }
    }

    #[test]
    fn a_damaged_file_is_an_error() {
        let mut sorter = ClueSorter::after(0, 2);
        sorter.add(&[Clue(4), Clue(4)]).unwrap();
        sorter.file.as_ref().unwrap().write_all_at(&[8], 4).unwrap();
        assert!(sorter.find_leads(&mut Leads::default()).is_err());
    }
}
