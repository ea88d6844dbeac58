//! The *gap*: a range of old records that a state transfer has left out, because the object stores have them.
//! Release 9 also left out others, so that an empty replica could vote sooner.
//! `state_transfer::backfill` closes it from its start, and the watermark takes away what is below it.
//!
//! Invariant: the gap is stored before any byte beyond it is written, and shrinks only over records that are
//! durable. Its bytes read as zeros, which are no record, and it is never noted as damage.
//!
//! Invariant: the index grows only by records or by a peer's runs that join it. It therefore vouches for no
//! ID beyond the gap's start until it knows every ID in the gap.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use fs_err::File;
use ledger::{ArchiveOffset, Record, Watermark};
use serde::{Deserialize, Serialize};

use super::{Archive, Generation, ReceivedBatch};
use crate::{files, frame};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Gap {
    /// A record begins at each end.
    pub bytes: Range<ArchiveOffset>,
    /// The log index of a checkpoint that reaches its end, unless the object stores have all of it. A
    /// disaster recovery needs a whole archive with such a checkpoint.
    pub checkpoint: Option<u64>,
    /// The one on which the source had acted. It names the objects, even if a recovery cuts their uploads
    /// off the log.
    pub watermark: Watermark,
}

impl Gap {
    pub fn overlaps(&self, bytes: &Range<u64>) -> bool {
        bytes.start.max(self.bytes.start.0) < bytes.end.min(self.bytes.end.0)
    }

    fn path(archive: &Path) -> PathBuf {
        archive.join("gap")
    }

    pub(super) fn read(archive: &Path) -> io::Result<Option<Self>> {
        match File::open(Self::path(archive)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => frame::read_value(&mut file?).map(Some),
        }
    }

    pub(super) fn write(gap: Option<&Self>, archive: &Path) -> io::Result<()> {
        let Some(gap) = gap else {
            files::existing([Self::path(archive)])?
                .into_iter()
                .try_for_each(fs_err::remove_file)?;
            return files::sync_dir(archive);
        };
        let mut bytes = Vec::new();
        frame::write_value(&mut bytes, gap)?;
        files::replace(&Self::path(archive), &bytes)
    }
}

impl Archive {
    /// The gap, once a checkpoint beyond it has confirmed that those records exist.
    pub fn gap(&self) -> Option<Range<ArchiveOffset>> {
        self.segments.gap().map(|gap| gap.bytes).filter(|gap| gap.end <= self.confirmed())
    }

    /// The watermark on which the gap's source had acted.
    pub fn watermark_of_gap(&self) -> Option<Watermark> {
        self.segments.gap().map(|gap| gap.watermark)
    }

    /// That watermark, if it would take the whole gap away.
    pub fn watermark_above_gap(&self) -> Option<Watermark> {
        let end = self.gap()?.end;
        self.watermark_of_gap().filter(|it| end <= it.offset())
    }

    pub fn missing_len(&self) -> u64 {
        self.gap().map_or(0, |gap| gap.end.0 - gap.start.0)
    }

    pub fn meets_gap(&self, bytes: Range<u64>) -> bool {
        self.segments.gap().is_some_and(|gap| gap.overlaps(&bytes))
    }

    pub fn is_in_gap(&self, at: ArchiveOffset) -> bool {
        self.segments.gap().is_some_and(|gap| gap.bytes.contains(&at))
    }

    /// The bytes by which two archives that reach this far are compared. It leaves the gap out.
    pub fn last_bytes_before(&self, end: ArchiveOffset) -> Range<ArchiveOffset> {
        let start = ArchiveOffset(end.0.saturating_sub(Record::LEN_MAX as u64));
        let gap = self.segments.gap().filter(|gap| gap.bytes.start < end);
        gap.map_or(start, |gap| gap.bytes.end.clamp(start, end))..end
    }

    /// Whether the index ends before records that are not on this disk.
    pub fn needs_peers_runs(&self) -> bool {
        self.is_index_held_up_by_gap() || self.is_remote(self.index.through())
    }

    pub(super) fn is_index_held_up_by_gap(&self) -> bool {
        self.segments.gap().is_some_and(|gap| self.index.through() < gap.bytes.end)
    }

    /// Like [`Self::append_copy`], for a gap. Whatever the archive has beyond the gap's start is cut off.
    pub fn append_gap(&self, gap: Gap, compared: Generation) -> io::Result<Option<Generation>> {
        let (mut generation, Range { start, end }) = (self.appending.lock(), gap.bytes.clone());
        if *generation != compared || start < self.confirmed() || self.gap().is_some() {
            return Ok(None);
        }
        if start < self.end() {
            self.truncate(start, &mut generation)?;
        }
        self.sync(start)?;
        self.segments.set_gap(Some(gap))?;
        self.segments.truncate(end.0)?;
        // The last file has no bytes yet, but its length must be durable.
        self.synced.store(
            end.0 - u64::from(!end.0.is_multiple_of(objects::SEGMENT_LEN)),
            Ordering::SeqCst,
        );
        self.sync(end)?;
        self.end.store(end.0, Ordering::SeqCst);
        Ok(Some(*generation))
    }

    /// Writes a peer's records into the gap. No reader sees them before [`Self::close_gap`].
    pub fn write_in_gap(
        &self,
        ReceivedBatch { records: batch, blocks }: &ReceivedBatch,
    ) -> io::Result<()> {
        let _filling = self.old_segments.lock();
        let Some(gap) = self.gap().filter(|gap| gap.start < batch.end()) else { return Ok(()) };
        let [from, to] = [gap.start, gap.end].map(|it| it.clamp(batch.start, batch.end()));
        let within = (from.0 - batch.start.0) as usize..(to.0 - batch.start.0) as usize;
        self.segments.write(from.0, &batch.bytes[within], blocks)
    }

    /// Takes the records below this offset out of the gap. All of them must have been written.
    pub fn close_gap(&self, below: ArchiveOffset) -> io::Result<()> {
        let _filling = self.old_segments.lock();
        let Some(mut gap) = self.segments.gap().filter(|gap| gap.bytes.start < below) else {
            return Ok(());
        };
        self.segments.sync(gap.bytes.start.0..below.min(gap.bytes.end).0)?;
        gap.bytes.start = below;
        self.segments.set_gap(Some(gap).filter(|gap| !gap.bytes.is_empty()))
    }
}
