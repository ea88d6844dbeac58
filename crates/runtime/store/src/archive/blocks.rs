//! A cache of the blocks that one round of scans has read from the archives.
//!
//! It serves plain files and objects. A packed block is kept by its open segment, as far as it has been unpacked.

use foldhash::HashMap;
use ledger::{ArchiveOffset, PartitionId, Record};

use super::packed_file::block_of;
use super::segments::LastRead;
use super::{Archive, RecordStart, Remote};

const BLOCK_LEN: u64 = 8 << 10;
const HELD_BYTES_MAX: u64 = 4 << 20;

/// The cached blocks. Each overlaps the next a little, so that it holds the whole of every record
/// that begins in it.
pub struct Blocks {
    block_len: u64,
    held: HashMap<(PartitionId, u64), Vec<u8>>,
    files: HashMap<PartitionId, LastRead>,
}

impl Default for Blocks {
    fn default() -> Self {
        Self::of_len(BLOCK_LEN)
    }
}

impl Blocks {
    pub fn of_len(block_len: u64) -> Self {
        Self { block_len, held: HashMap::default(), files: HashMap::default() }
    }

    pub fn record(
        &mut self,
        archive: &Archive,
        at: ArchiveOffset,
        remote: Option<&Remote>,
    ) -> Option<Record> {
        if at >= archive.confirmed()
            && let Some(record) = archive.queued.record_at(at)
        {
            return Some(record);
        }
        let end = Some(archive.confirmed()).filter(|&end| at < end)?.0;
        if let Some(record) = archive.recent.record_at(at) {
            return Some(record);
        }
        let note_damage = |_: &_| archive.note_damage(RecordStart::known(at));
        let decode =
            |bytes: &[u8]| Some(Record::decode(bytes, at).inspect_err(note_damage).ok()?.0);
        let file = self.files.entry(archive.partition).or_default();
        if !self.held.contains_key(&(archive.partition, at.0 - at.0 % self.block_len))
            && archive.segments.is_packed(file, at.0)
        {
            // A block is kept only if all of it is confirmed, because the rest may yet be replaced.
            let range = at.0..end.min(at.0 + Record::LEN_MAX as u64);
            let unkept = &mut LastRead::default();
            let file = if block_of(range.end).end <= end { file } else { unkept };
            let local = archive.segments.read_through(file, range.clone());
            return decode(
                &local.or_else(|_| archive.read_bytes(range, remote)).unwrap_or_default(),
            );
        }
        if self.held.len() as u64 * self.block_len >= HELD_BYTES_MAX {
            self.held.clear();
        }
        // A record that is local must not need a store because its block begins below the watermark.
        let mut start = at.0 - at.0 % self.block_len;
        if archive.is_remote(ArchiveOffset(start)) && !archive.is_remote(at) {
            start = archive.watermark().offset().min(at).0;
        }
        let range = start..end.min(start + self.block_len + Record::LEN_MAX as u64);
        let block = self.held.entry((archive.partition, start)).or_default();
        // The archive may have grown since the block was cached. A scan that has joined the round since
        // then would take the missing bytes for damage.
        if start + (block.len() as u64) < range.end.min(at.0 + Record::LEN_MAX as u64) {
            let local = archive.segments.read_through(file, range.clone());
            *block = local.or_else(|_| archive.read_bytes(range, remote)).unwrap_or_default();
        }
        decode(block.get((at.0 - start) as usize..).unwrap_or_default())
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
        let runs = Runs::open(data_dir.index(partition), Reaper::start().unwrap()).unwrap();
        let archive = Archive::open(&data_dir, partition, ArchiveOffset(0), runs).unwrap();
        let mut blocks = Blocks::default();
        for number in 0..1_000 {
            let (mut batch, record) = (ArchiveBatch::at(archive.end()), Record::Index([number; _]));
            let at = batch.push(&record);
            archive.queued.push(batch.clone().into());
            assert_eq!(blocks.record(&archive, at, None), Some(record), "while it is queued");
            archive.append(&batch).unwrap();
            archive.queued.note_appended(batch.end());
            assert_eq!(blocks.record(&archive, at, None), Some(record));
        }
        assert!(!archive.has_noted_damage());
    }
}
