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
        let block = self.0.entry((archive.partition, start)).or_default();
        // The archive may have grown since the block was cached. A scan that has joined the round since
        // then would take the missing bytes for damage.
        if start + (block.len() as u64) < range.end.min(at.0 + Record::LEN_MAX as u64) {
            *block = archive.segments.read(range).unwrap_or_default();
        }
        let decoded = Record::decode(block.get((at.0 - start) as usize..).unwrap_or_default(), at);
        decoded.inspect_err(|_| archive.note_damage(at)).ok().map(|(record, _)| record)
    }
}

#[cfg(test)]
mod tests {
    use ledger::ArchiveBatch;

    use super::*;
    use crate::archive::Runs;
    use crate::data_dir::DataDir;
    use crate::files::Reaper;

    /// A scan can join a round that has begun, and may need records that are newer than the round.
    #[test]
    fn a_record_that_was_appended_after_its_block_was_cached_is_not_taken_for_damage() {
        let dir = tempfile::tempdir().unwrap();
        let (data_dir, partition) = (DataDir::unlocked(dir.path()), PartitionId(0));
        let runs = Runs::open(data_dir.index(partition), 0, Reaper::start().unwrap()).unwrap();
        let archive = Archive::open(&data_dir, partition, ArchiveOffset(0), runs).unwrap();
        let mut blocks = Blocks::default();
        for number in 0..1_000 {
            let (mut batch, record) = (ArchiveBatch::at(archive.end()), Record::Index([number; _]));
            let at = batch.push(&record);
            archive.append(&batch).unwrap();
            assert_eq!(blocks.record(&archive, at), Some(record));
        }
        assert!(!archive.has_noted_damage());
    }
}
