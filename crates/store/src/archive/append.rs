//! How an archive grows, by the node's batches and by a peer's, and how it is cut back.
//!
//! The node's own batches are the cluster's history, and confirm what they cover. A peer's are
//! confirmed only by the checkpoint that follows them: until then the peer may be lost, and a recovery
//! may give up its history. So unconfirmed bytes give way to whatever differs from them.
//! Invariant: a confirmed byte never changes, and the index knows nothing of bytes that were cut off.

use std::io;
use std::sync::atomic::Ordering;

use ledger::{ArchiveBatch, ArchivePosition, Record};

use super::{Archive, sound_records};

/// Counts the times that an archive was cut back. Within one edition it only grows.
#[derive(Clone, Copy, Default, Eq, PartialEq)]
pub struct Generation(u64);

impl Archive {
    pub fn generation(&self) -> Generation {
        *self.appending.lock()
    }

    /// Takes a batch of the node's own.
    pub fn append(&self, batch: &ArchiveBatch) -> io::Result<()> {
        let mut generation = self.appending.lock();
        if self.contradicts_confirmed(batch) {
            return Err(self.other_history());
        }
        self.extend(batch, &mut generation)?;
        self.confirmed.fetch_max(batch.end().0, Ordering::SeqCst);
        Ok(())
    }

    /// Takes a batch from a peer that agrees with all before it in this edition. Returns the edition
    /// that holds the batch, or nothing if the node has meanwhile shown the peer to be wrong.
    pub fn append_copy(&self, batch: &ArchiveBatch, compared: Generation) -> io::Result<Option<Generation>> {
        let mut generation = self.appending.lock();
        if *generation != compared || self.contradicts_confirmed(batch) {
            return Ok(None);
        }
        self.extend(batch, &mut generation).map(|()| Some(*generation))
    }

    /// Confirms a copy, unless the archive has been cut since it was made.
    pub fn confirm_copy(&self, through: ArchivePosition, compared: Generation) -> bool {
        let generation = self.appending.lock();
        let is_whole = *generation == compared;
        if is_whole {
            self.confirmed.fetch_max(through.0, Ordering::SeqCst);
        }
        is_whole
    }

    /// Bytes that are here already are not written again.
    fn extend(&self, batch: &ArchiveBatch, generation: &mut Generation) -> io::Result<()> {
        assert!(batch.start <= self.end(), "a batch leaves a gap in the archive");
        let unconfirmed = batch.start.max(self.confirmed())..batch.end().min(self.end());
        if !unconfirmed.is_empty() {
            let held = self.segments.read(unconfirmed.start.0..unconfirmed.end.0);
            if !held.is_ok_and(|held| bytes_from(batch, unconfirmed.start).starts_with(&held)) {
                generation.0 += 1;
                self.truncate(unconfirmed.start)?;
            }
        }
        let end = self.end();
        if batch.end() > end {
            self.segments.write(end.0, bytes_from(batch, end))?;
            self.index.add(batch);
            self.end.store(batch.end().0, Ordering::SeqCst);
        }
        Ok(())
    }

    /// The index goes first, so that no crash leaves it speaking for bytes that have been replaced.
    fn truncate(&self, to: ArchivePosition) -> io::Result<()> {
        let (partition, bytes) = (self.partition.0, self.end().0 - to.0);
        tracing::warn!(partition, bytes, "cutting off an end of the archive that the cluster does not have");
        let _maintenance = self.index_maintenance.lock();
        self.index.truncate(to)?;
        self.end.store(to.0, Ordering::SeqCst);
        self.synced.fetch_min(to.0, Ordering::SeqCst);
        self.damage.lock().retain(|&at| at < to);
        self.segments.truncate(to.0)
    }

    /// Confirmed records that are merely damaged contradict nothing, and are noted for repair.
    fn contradicts_confirmed(&self, batch: &ArchiveBatch) -> bool {
        let end = self.confirmed().min(batch.end());
        if end <= batch.start {
            return false;
        }
        let held = self.segments.read(batch.start.0..self.confirmed().0.min(end.0 + Record::LEN_MAX as u64));
        let sound = sound_records(batch.start, held.unwrap_or_default());
        let agrees = sound.bytes.starts_with(&batch.bytes) || batch.bytes.starts_with(&sound.bytes);
        if agrees && sound.end() < end {
            self.note_damage(sound.end());
        }
        !agrees
    }

    /// Whether the batch would change a sound record that is confirmed, even one that follows some damage.
    pub fn changes_a_valid_record(&self, batch: &ArchiveBatch) -> bool {
        let end = self.confirmed().0.min(batch.end().0 + Record::LEN_MAX as u64);
        let held = self.segments.read_what_exists(batch.start.0..end).unwrap_or_default();
        let mut offset = 0;
        while offset < held.len().min(batch.bytes.len()) {
            match Record::decode(&held[offset..], ArchivePosition(batch.start.0 + offset as u64)) {
                Ok((_, len)) if batch.bytes[offset..].starts_with(&held[offset..offset + len]) => {
                    offset += len
                }
                Ok(_) => return true,
                Err(_) => offset += 1,
            }
        }
        false
    }

    /// A hash of some bytes, by which two archives are compared without copying them.
    pub fn fingerprint(&self, range: std::ops::Range<ArchivePosition>) -> Option<u128> {
        let bytes = self.segments.read(range.start.0..range.end.0).ok()?;
        Some(xxhash_rust::xxh3::xxh3_128(&bytes))
    }

    pub fn other_history(&self) -> io::Error {
        let partition = self.partition.0;
        io::Error::other(format!(
            "the archive of partition {partition} is not of the cluster's history; empty this node's data folder"
        ))
    }
}

fn bytes_from(batch: &ArchiveBatch, position: ArchivePosition) -> &[u8] {
    &batch.bytes[(position.0 - batch.start.0) as usize..]
}
