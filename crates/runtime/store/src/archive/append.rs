//! Appending to an archive, from this node's own batches or from a peer's, and truncating it.
//!
//! The node's own batches come from the committed log, so they *confirm* the bytes that they cover.
//! A peer's batches are confirmed only by the checkpoint that follows them. Until then the peer may
//! be lost, and a disaster recovery may discard its history. Unconfirmed bytes are therefore
//! replaced by any batch that differs from them.
//!
//! Invariant: a confirmed byte never changes, and the ID index knows nothing of bytes that were
//! truncated. Otherwise a lookup could return a decision that the ledger never made, or miss one
//! that it did.

use std::io;
use std::sync::atomic::Ordering;

use ledger::{ArchiveBatch, ArchiveOffset, Record};

use super::packed_file::PackedBlock;
use super::{Archive, ReceivedBatch, RecordStart, Remote, Syncing, sound_records};

/// Counts how often an archive has been truncated. Within one generation the archive only grows, so
/// a comparison made in that generation still holds.
#[derive(Clone, Copy, Default, Eq, PartialEq)]
pub struct Generation(u64);

impl Archive {
    pub fn generation(&self) -> Generation {
        *self.appending.lock()
    }

    /// Appends a batch that this node produced by applying its log.
    pub fn append(&self, batch: &ArchiveBatch) -> io::Result<()> {
        self.append_syncing(batch, Syncing::Often)
    }

    pub fn append_syncing(&self, batch: &ArchiveBatch, syncing: Syncing) -> io::Result<()> {
        let mut generation = self.appending.lock();
        if self.contradicts_confirmed(batch) {
            return Err(self.other_history());
        }
        self.extend(batch, &[], syncing, &mut generation)?;
        self.confirmed.fetch_max(batch.end().0, Ordering::SeqCst);
        Ok(())
    }

    /// Appends a batch from a peer. The archive before it must have matched the peer's in the
    /// generation `compared`. Returns the generation that holds the batch, or `None` if the archive
    /// has since been truncated or the batch contradicts confirmed records.
    pub fn append_copy(
        &self,
        ReceivedBatch { records: batch, blocks }: &ReceivedBatch,
        compared: Generation,
    ) -> io::Result<Option<Generation>> {
        let mut generation = self.appending.lock();
        if *generation != compared || self.contradicts_confirmed(batch) {
            return Ok(None);
        }
        self.extend(batch, blocks, Syncing::Seldom, &mut generation).map(|()| Some(*generation))
    }

    /// Confirms what was copied from a peer, unless the archive has been truncated since.
    pub fn confirm_copy(&self, through: ArchiveOffset, compared: Generation) -> bool {
        let generation = self.appending.lock();
        let is_whole = *generation == compared;
        if is_whole {
            self.confirmed.fetch_max(through.0, Ordering::SeqCst);
        }
        is_whole
    }

    /// Bytes that are here already are not written again.
    fn extend(
        &self,
        batch: &ArchiveBatch,
        packed: &[PackedBlock],
        syncing: Syncing,
        generation: &mut Generation,
    ) -> io::Result<()> {
        assert!(batch.start <= self.end(), "a batch leaves a gap in the archive");
        let unconfirmed = batch.start.max(self.confirmed())..batch.end().min(self.end());
        if !unconfirmed.is_empty() {
            let held = self.segments.read(unconfirmed.start.0..unconfirmed.end.0);
            if !held.is_ok_and(|held| bytes_from(batch, unconfirmed.start).starts_with(&held))
                || self.meets_gap(unconfirmed.start.0..unconfirmed.end.0)
            {
                self.truncate(unconfirmed.start, generation)?;
            }
        }
        let end = self.end();
        if batch.end() > end {
            self.segments.append(end.0, bytes_from(batch, end), packed, syncing)?;
            self.index.add(batch);
            self.end.store(batch.end().0, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Truncates the index first, so that a crash cannot leave it describing bytes that have been
    /// replaced.
    pub(super) fn truncate(
        &self,
        to: ArchiveOffset,
        generation: &mut Generation,
    ) -> io::Result<()> {
        generation.0 += 1;
        let (partition, bytes) = (self.partition.0, self.end().0 - to.0);
        tracing::warn!(
            partition,
            bytes,
            "truncating unconfirmed archive records that differ from the cluster's"
        );
        let _maintenance = self.index_maintenance.lock();
        self.index.truncate(to)?;
        self.end.store(to.0, Ordering::SeqCst);
        self.synced.fetch_min(to.0, Ordering::SeqCst);
        self.damage.lock().retain(|at| at.offset() < to);
        self.segments.truncate(to.0)
    }

    /// Whether the batch differs from confirmed records. Records that are merely corrupt contradict
    /// nothing, and are noted for repair.
    fn contradicts_confirmed(&self, batch: &ArchiveBatch) -> bool {
        let end = self.confirmed().min(batch.end());
        if end <= batch.start {
            return false;
        }
        let held = self
            .segments
            .read(batch.start.0..self.confirmed().0.min(end.0 + Record::LEN_MAX as u64));
        let sound = sound_records(batch.start, held.unwrap_or_default());
        let agrees = sound.bytes.starts_with(&batch.bytes) || batch.bytes.starts_with(&sound.bytes);
        if agrees && sound.end() < end {
            self.note_damage(RecordStart::known(sound.end()));
        }
        !agrees
    }

    /// A hash of some bytes, by which two archives are compared without copying them.
    pub fn fingerprint(
        &self,
        range: std::ops::Range<ArchiveOffset>,
        remote: &Remote,
    ) -> Option<u128> {
        if self.meets_gap(range.start.0..range.end.0) {
            return None;
        }
        let bytes = self.read_bytes(range.start.0..range.end.0, Some(remote)).ok()?;
        Some(xxhash_rust::xxh3::xxh3_128(&bytes))
    }

    fn other_history(&self) -> io::Error {
        let partition = self.partition.0;
        io::Error::other(format!(
            "the archive of partition {partition} is not of the cluster's history; it may hold lost transfers, so keep a copy of this node's data directory before you empty it"
        ))
    }
}

fn bytes_from(batch: &ArchiveBatch, position: ArchiveOffset) -> &[u8] {
    &batch.bytes[(position.0 - batch.start.0) as usize..]
}
