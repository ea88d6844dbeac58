//! A cache of the blocks that one round of scans has read from the archives.

use foldhash::HashMap;
use ledger::{ArchiveOffset, PartitionId, Record};

use super::Archive;

const BLOCK_LEN: u64 = 8 << 10;
const BLOCKS_MAX: usize = 512;

/// The cached blocks. Each overlaps the next a little, so that it holds the whole of every record
/// that begins in it.
#[derive(Default)]
pub struct Blocks(HashMap<(PartitionId, u64), Vec<u8>>);

impl Blocks {
    pub fn record(&mut self, archive: &Archive, at: ArchiveOffset) -> Option<Record> {
        let end = Some(archive.confirmed()).filter(|&end| at < end)?.0;
        if self.0.len() == BLOCKS_MAX {
            self.0.clear();
        }
        let start = at.0 - at.0 % BLOCK_LEN;
        let range = start..end.min(start + BLOCK_LEN + Record::LEN_MAX as u64);
        let read = || archive.segments.read(range).unwrap_or_default();
        let block = self.0.entry((archive.partition, start)).or_insert_with(read);
        let decoded = Record::decode(block.get((at.0 - start) as usize..).unwrap_or_default(), at);
        decoded.inspect_err(|_| archive.note_damage(at)).ok().map(|(record, _)| record)
    }
}
