//! Finds an archive's corrupt records, and overwrites them with a peer's.
//!
//! Members choose 16 bytes of each record, and a record's checksum has no secret. So a transfer ID can hold what
//! looks like a whole record, and then like damage or like another release's record.
//!
//! Invariant: damage is noted, and a format is judged, only at a [`RecordStart`]. A forged record could
//! otherwise stop every replica, or have them ask each other for a repair for ever.

use std::io;
use std::ops::Range;
use std::time::Instant;

use ledger::{ArchiveBatch, ArchiveOffset, CHECKSUM_LEN, Record};

use super::codec::{BLOCK_LEN, Unpacker};
use super::packed_file::block_of;
use super::segments::LastRead;
use super::{Archive, sound_records};
use crate::control::{Control, Pacer};
use crate::error::is_bad_copy;
use crate::files::STEP_LEN;

/// The most corrupt places that are remembered. Others are found again once some have been repaired.
const NOTED_MAX: usize = 64;
/// A length, the longest body that it can name, and a checksum. Another release may write such a record.
const FRAME_LEN_MAX: u64 = 1 + u8::MAX as u64 + 4;
/// A disk loses whole sectors. The edge of a packed block is that of a sector too.
const SECTOR_LEN: u64 = 512;
/// A check that would have to walk further than this is left to the scrub.
const WALK_LEN_MAX: u64 = 1 << 30;
const WALK_BYTES_PER_SECOND: u64 = 64_000_000;

/// An offset at which a record is known to begin, or the archive to end. That bytes decode at an offset does
/// not make it one, and neither does a peer's or a caller's word.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub struct RecordStart(ArchiveOffset);

impl RecordStart {
    /// For an offset that the ledger itself has written down: in a batch, a checkpoint, a watermark, the ID
    /// index or a record's link. Code outside the archive has only [`Archive::start_before`].
    pub(super) fn known(at: ArchiveOffset) -> Self {
        Self(at)
    }

    pub fn offset(self) -> ArchiveOffset {
        self.0
    }
}

impl Archive {
    /// A known start at or before this offset, or the watermark if that is later. It may read the index.
    pub fn start_before(&self, at: ArchiveOffset) -> RecordStart {
        let at = at.min(self.confirmed());
        let after_gap = self.gap().map(|gap| gap.end).filter(|&end| end <= at).unwrap_or_default();
        self.on_this_disk(RecordStart(self.index.start_before(at).max(after_gap)))
    }

    /// That start, or the watermark if it is later.
    pub fn on_this_disk(&self, start: RecordStart) -> RecordStart {
        start.max(RecordStart(self.watermark().offset()))
    }

    /// Walks through the confirmed records that hold these bytes, and returns whether those on this disk are
    /// intact. The first damage on the way is noted for repair. Anybody may have chosen the range.
    pub fn check(&self, bytes: Range<ArchiveOffset>, control: &Control) -> bool {
        let (mut at, end) = (self.start_before(bytes.start), bytes.end.min(self.confirmed()));
        let mut pacer = Pacer::new(control, WALK_BYTES_PER_SECOND);
        while at.0 < end {
            let next = self.scrub(at);
            let len = if self.is_in_gap(at.0) { 0 } else { next.0.0 - at.0.0 };
            if next == at || end.0 - at.0.0 > WALK_LEN_MAX || pacer.spend(len as usize).is_err() {
                return false;
            }
            at = next;
        }
        true
    }

    /// Checks one step of the confirmed records, and returns where the next begins.
    pub fn scrub(&self, from: RecordStart) -> RecordStart {
        match self.gap().filter(|gap| gap.contains(&from.0)) {
            Some(gap) => RecordStart(gap.end),
            None => RecordStart(self.read(from, self.confirmed()).end()),
        }
    }

    /// Like [`Self::scrub`], but it does not unpack a block that is intact, which is nearly all of that work.
    pub fn skim(&self, from: RecordStart) -> RecordStart {
        let step_end = block_of(from.0.0.saturating_add(STEP_LEN as u64)).end;
        let end = self.confirmed().min(ArchiveOffset(step_end));
        if self.has_noted_damage() || self.is_in_gap(from.0) {
            return self.scrub(from);
        }
        // A step that is read ends with a block's last whole record, from where the next can be skimmed.
        RecordStart(
            self.end_of_intact_blocks(from.0, end).unwrap_or_else(|| {
                self.read(from, end.min(ArchiveOffset(step_end - BLOCK_LEN))).end()
            }),
        )
    }

    /// Goes from the end of one block's whole records to that of a later one's, and checks each record that lies
    /// across two. Returns `None` unless it gets anywhere.
    fn end_of_intact_blocks(
        &self,
        from: ArchiveOffset,
        end: ArchiveOffset,
    ) -> Option<ArchiveOffset> {
        let (mut last, mut reached) = (LastRead::default(), None);
        let starts = (block_of(from.0.checked_sub(1)?).start..).step_by(BLOCK_LEN as usize);
        let mut blocks = starts.take_while(|&it| block_of(it).end <= end.0).map_while(|start| {
            let block = Unpacker::new(start, &self.segments.read_packed(&mut last, start)?)?;
            let (head, records, tail) =
                block.parts().filter(|_| block.range() == block_of(start))?;
            Some((head.to_vec(), ArchiveOffset(records.end), tail.to_vec()))
        });
        let (_, mut at, mut across) = blocks.next().filter(|it| it.1 == from)?;
        for (head, next, tail) in blocks {
            across.extend(head);
            if sound_records(at, across.clone()).bytes != across {
                break;
            }
            (at, across, reached) = (next, tail, Some(next));
        }
        reached
    }

    /// Reads up to one step of whole, valid records. The batch is empty at `end`, below the watermark, in the
    /// gap, and at a record that is corrupt or unreadable, which is noted for repair. No error stops the node.
    pub(super) fn read(&self, from: RecordStart, end: ArchiveOffset) -> ArchiveBatch {
        let none = ArchiveBatch::at(from.0);
        // This comes first, because the gap may close during the read.
        if self.is_in_gap(from.0) {
            return none;
        }
        let batch = match self.read_valid(from.0, end) {
            Ok(batch) => batch,
            Err(error) if is_bad_copy(&error) => none,
            // A file that cannot be opened could not be repaired either, so it is only tried again.
            Err(error) => {
                tracing::warn!(partition = self.partition.0, %error, "cannot open the archive");
                return none;
            }
        };
        if batch.bytes.is_empty() && from.0 < end {
            self.note_damage(from);
        }
        self.damage.lock().retain(|at| !(from.0..batch.end()).contains(&at.0));
        batch
    }

    /// A record below the watermark or in the gap is not on this disk, so it needs no repair here.
    pub(super) fn note_damage(&self, start @ RecordStart(at): RecordStart) {
        let mut damage = self.damage.lock();
        let is_local = !self.is_remote(at) && !self.is_in_gap(at);
        if is_local && damage.len() < NOTED_MAX && damage.insert(start) {
            tracing::warn!(
                partition = self.partition.0,
                byte = at.0,
                "the archive is damaged; it will be repaired from a peer"
            );
        }
    }

    pub fn has_noted_damage(&self) -> bool {
        !self.damage.lock().is_empty()
    }

    /// Damage that is not confirmed needs no repair: the next comparison cuts it off.
    pub fn damage_to_repair(&self) -> Vec<RecordStart> {
        self.damage.lock().range(..RecordStart(self.confirmed())).copied().collect()
    }

    /// Whether a repair there may be tried now.
    pub fn is_repair_due(&self, at: RecordStart) -> bool {
        self.failed_repairs.lock().is_due(at.0, Instant::now())
    }

    /// Fails if what a reader has taken for damage is an intact record in an unknown format.
    pub fn check_noted_damage(&self) -> io::Result<()> {
        self.damage_to_repair().into_iter().try_for_each(|at| self.check_format(at))
    }

    pub(super) fn check_format(&self, RecordStart(at): RecordStart) -> io::Result<()> {
        let end = self.end().0.clamp(at.0, at.0 + FRAME_LEN_MAX);
        [at.0, end].into_iter().try_for_each(|at| self.segments.segment_at(at).check_format(at))?;
        Ok(Record::check_format(&self.segments.read_what_it_can(at.0..end), at)?)
    }

    /// Whether a peer's batch would change a valid, confirmed record, even one that follows some corruption.
    ///
    /// This has to search for records, so it believes none of them: all that it can do is refuse a repair. An ID
    /// that is cut off by a lost sector can look like a record, so one counts only if another follows it.
    pub fn changes_a_valid_record(&self, batch: &ArchiveBatch) -> bool {
        let end = self.confirmed().0.min(batch.end().0 + 2 * Record::LEN_MAX as u64);
        let held = self.segments.read_what_it_can(batch.start.0..end.max(batch.start.0));
        let end_of_record = |offset: usize| {
            let at = ArchiveOffset(batch.start.0 + offset as u64);
            Record::decode(&held[offset..], at).ok().map(|(_, len)| offset + len)
        };
        let mut offset = 0;
        while offset < held.len().min(batch.bytes.len()) {
            let Some(end) = end_of_record(offset) else {
                offset += 1;
                continue;
            };
            let differs = held[offset..end].iter().zip(&batch.bytes[offset..]).any(|(a, b)| a != b);
            if differs && (end == held.len() || end_of_record(end).is_some()) {
                return true;
            }
            offset = end;
        }
        false
    }

    /// The confirmed bytes that a record from this offset would have, with zeros for those that cannot be read.
    /// Nothing has checked them.
    pub fn remains_of_record(&self, at: ArchiveOffset) -> Vec<u8> {
        let end = self.confirmed().0.min(at.0.saturating_add(Record::LEN_MAX as u64));
        if at.0 < end { self.segments.read_what_it_can(at.0..end) } else { Vec::new() }
    }

    /// Joins a record that lies across the edge of a sector from our remains and a peer's, if its checksum then holds.
    pub fn join_record(&self, RecordStart(at): RecordStart, theirs: &[u8]) -> Option<ArchiveBatch> {
        // A peer that has all of it must send it the usual way, in which its later records are compared with ours.
        if Record::decode(theirs, at).is_ok() {
            return None;
        }
        let (ours, edge) = (self.remains_of_record(at), (SECTOR_LEN - at.0 % SECTOR_LEN) as usize);
        [(&ours[..], theirs), (theirs, &ours[..])].into_iter().find_map(|(first, second)| {
            let joined = sound_records(at, [first.get(..edge)?, second.get(edge..)?].concat());
            (joined.bytes.len() > edge).then_some(joined)
        })
    }

    /// Overwrites the records from this start on with a peer's. Those that were valid get the same bytes again,
    /// so concurrent readers are not affected.
    pub fn repair(
        &self,
        start: RecordStart,
        batch: &ArchiveBatch,
        control: &Control,
    ) -> io::Result<()> {
        assert_eq!(start.0, batch.start, "the batch was asked for from that start");
        let repairing = self.old_segments.lock();
        if self.is_remote(batch.start) {
            return Ok(());
        }
        let range = batch.start..batch.end().min(self.confirmed());
        let bytes = &batch.bytes[..(range.end.0 - range.start.0) as usize];
        self.segments.write(range.start.0, bytes, &[])?;
        self.segments.sync(range.start.0..range.end.0)?;
        self.damage.lock().retain(|at| !range.contains(&at.0));
        drop(repairing);
        let has_helped = !self.read(start, range.end).bytes.is_empty();
        self.failed_repairs.lock().note(start.0, has_helped, Instant::now());
        if !has_helped {
            tracing::error!(
                partition = self.partition.0,
                byte = start.0.0,
                "the archive cannot be read although it has just been repaired; check this disk"
            );
            return Ok(());
        }
        // The damage may go on, and that of a packed block has also taken its earlier records.
        self.scrub(RecordStart(range.end));
        let earlier = block_of(range.start.0).start..range.start.0;
        if self.segments.read(earlier.clone()).is_ok_and(|it| it.ends_with(&[0; CHECKSUM_LEN])) {
            self.check(ArchiveOffset(earlier.start)..range.start, control);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use ledger::PartitionId;

    use super::*;
    use crate::archive::Runs;
    use crate::archive::codec::tests::Writer;
    use crate::data_dir::DataDir;
    use crate::files::Reaper;

    /// A record that was damaged before it was packed lies in an intact block, or across two.
    #[test]
    fn skimming_stops_where_reading_every_record_does() {
        let (batch, edge) = (Writer::batch(1, ArchiveOffset(0), 80 * BLOCK_LEN), 50 * BLOCK_LEN);
        for flipped in [None, Some(edge - 1), Some(edge), Some(edge + 5_000)] {
            let dir = tempfile::tempdir().unwrap();
            let (data_dir, partition) = (DataDir::unlocked(dir.path()), PartitionId(0));
            let runs = Runs::open(data_dir.index(partition), Reaper::start().unwrap()).unwrap();
            let archive = Archive::open(&data_dir, partition, ArchiveOffset(0), runs).unwrap();
            let mut batch = batch.clone();
            flipped.into_iter().for_each(|at| batch.bytes[at as usize] ^= 1);
            archive.append(&batch).unwrap();
            let [skimmed, read] = [Archive::skim, Archive::scrub].map(|step| {
                let next = |&at: &_| Some(step(&archive, at)).filter(|&it| it != at);
                let steps =
                    Vec::from_iter(std::iter::successors(Some(RecordStart::default()), next));
                (steps, std::mem::take(&mut *archive.damage.lock()))
            });
            assert_eq!((skimmed.0.last(), &skimmed.1), (read.0.last(), &read.1));
            assert_eq!(skimmed.1.len(), usize::from(flipped.is_some()));
            assert!(archive.end_of_intact_blocks(skimmed.0[1].0, batch.end()).is_some());
        }
    }
}
