//! The part of an archive that is below its watermark, and so in object storage.
//!
//! Invariant: only a function that is given a [`Remote`] can wait for a store. The threads that new
//! transfers depend on never pass one.
//!
//! Invariant: a store's failure is neither damage nor a failing disk. Damage would have a peer's copy
//! written where the segment used to be, and a failing disk stops the node.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use ledger::{ArchiveBatch, ArchiveOffset, PartitionId, Watermark};
use objects::{Name, Stores};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::segments::{LastRead, parts};
use super::{Archive, Segments, object_name, sound_records};
use crate::files::{Reaper, STEP_LEN};

/// Whoever reads the old records in order gets this much in one request, because each takes about 30 ms.
const CHUNK_LEN: u64 = 8 << 20;
const CHUNKS_CACHED_MAX: usize = 16;
const PIECES_CACHED_BYTES_MAX: u64 = 64 << 20;

type Part = (Name, Range<u64>);

/// A node's object stores, if it has any, and what it has lately read from them. A read also joins the
/// same one that is under way, as that of a call which has been sent again does.
pub struct Remote {
    stores: Option<Arc<Stores>>,
    pieces: Cache<Part, Arc<[u8]>, ByLength>,
    chunks: Cache<Part, Arc<[u8]>>,
}

#[derive(Clone)]
struct ByLength;

impl Weighter<Part, Arc<[u8]>> for ByLength {
    fn weight(&self, _: &Part, bytes: &Arc<[u8]>) -> u64 {
        (size_of::<Part>() + bytes.len()) as u64
    }
}

/// How the reader goes through the archive.
#[derive(Clone, Copy)]
pub enum Access {
    Scattered,
    InOrder,
}

impl Remote {
    pub fn new(stores: Option<Arc<Stores>>) -> Self {
        let pieces = Cache::with_weighter(256, PIECES_CACHED_BYTES_MAX, ByLength);
        Self { stores, pieces, chunks: Cache::new(CHUNKS_CACHED_MAX) }
    }

    /// The same stores, with nothing that has been read from them so far.
    pub fn without_cache(&self) -> Self {
        Self::new(self.stores.clone())
    }

    pub fn stores(&self) -> io::Result<&Stores> {
        self.stores.as_deref().ok_or_else(|| {
            io::Error::other(
                "old records are in object storage, and need a cluster file that names the stores",
            )
        })
    }

    pub(super) fn read_object(
        &self,
        name: Name,
        range: Range<u64>,
        access: Access,
    ) -> io::Result<Vec<u8>> {
        let stores = self.stores()?;
        let read = |range: &Range<u64>| {
            stores.read(name, range.clone()).map(Arc::from).map_err(io::Error::other)
        };
        if let Access::Scattered = access {
            let piece = self.pieces.get_or_insert_with(&(name, range.clone()), || read(&range));
            return Ok(piece?.to_vec());
        }
        let (mut bytes, first) = (Vec::new(), range.start / CHUNK_LEN);
        let chunk = |number: u64| (name, number * CHUNK_LEN..(number + 1) * CHUNK_LEN);
        for part in (first..range.end.div_ceil(CHUNK_LEN)).map(chunk) {
            let (held, Range { start, end }) =
                (self.chunks.get_or_insert_with(&part, || read(&part.1))?, part.1.clone());
            let wanted =
                (range.start.max(start) - start) as usize..(range.end.min(end) - start) as usize;
            bytes.extend_from_slice(&held[wanted]);
        }
        // What the reader has passed would only take memory, and hide the stores from the next check.
        self.chunks.retain(|(of, held), _| {
            of.series.partition != name.series.partition
                || of.segment * objects::SEGMENT_LEN + held.end
                    != name.segment * objects::SEGMENT_LEN + first * CHUNK_LEN
        });
        Ok(bytes)
    }

    /// Reads a range that begins below the watermark. Its end may lie in a segment that is only local.
    pub fn read(
        &self,
        partition: PartitionId,
        segments: &Segments,
        range: Range<u64>,
        access: Access,
    ) -> io::Result<Vec<u8>> {
        let (watermark, mut bytes) = (segments.watermark(), Vec::new());
        for (segment, offset, part) in parts(range.clone()) {
            let (start, len) = (range.start + part.start as u64, part.len() as u64);
            bytes.extend(match object_name(&watermark, partition, segment) {
                Some(name) => self.read_object(name, offset..offset + len, access)?,
                None => segments.read(start..start + len).map_err(io::Error::other)?,
            });
        }
        Ok(bytes)
    }
}

impl Archive {
    pub fn watermark(&self) -> Watermark {
        self.segments.watermark()
    }

    pub fn is_remote(&self, at: ArchiveOffset) -> bool {
        self.segments.is_remote(at.0)
    }

    /// Reads bytes from wherever they are. Without a `remote`, old ones cannot be read.
    pub fn read_bytes(&self, range: Range<u64>, remote: Option<&Remote>) -> io::Result<Vec<u8>> {
        self.read_through(&mut LastRead::default(), range, remote)
    }

    /// The same with a file that may be open already.
    pub(super) fn read_through(
        &self,
        last: &mut LastRead,
        range: Range<u64>,
        remote: Option<&Remote>,
    ) -> io::Result<Vec<u8>> {
        // The watermark is looked at after the read, because it may rise meanwhile.
        match (self.segments.read_through(last, range.clone()), remote) {
            (Err(_), Some(remote)) if self.segments.is_remote(range.start) => {
                remote.read(self.partition, &self.segments, range, Access::Scattered)
            }
            (read, _) => read,
        }
    }

    /// Like `read_valid`, also below the watermark. An error there says nothing about this disk.
    pub fn read_anywhere(
        &self,
        from: ArchiveOffset,
        end: ArchiveOffset,
        remote: &Remote,
    ) -> io::Result<ArchiveBatch> {
        let local = self.read_valid(from, end);
        if !self.is_remote(from) {
            return local;
        }
        let end = end.min(self.watermark().offset()).0.clamp(from.0, from.0 + STEP_LEN as u64);
        let bytes = remote.read(self.partition, &self.segments, from.0..end, Access::InOrder)?;
        Ok(sound_records(from, bytes))
    }

    /// Adds one step of old records to an index that is being rebuilt. Returns whether it did.
    pub fn index_from_remote(&self, remote: &Remote) -> io::Result<bool> {
        let from = self.index.through();
        if !self.is_remote(from) || self.index.is_flush_due() {
            return Ok(false);
        }
        let batch = self.read_anywhere(from, self.confirmed(), remote)?;
        if batch.bytes.is_empty() {
            let what = format!("this release cannot read the old record at byte {}", from.0);
            return Err(io::Error::other(what));
        }
        self.index.add(&batch);
        Ok(self.index.through() > from)
    }

    /// How much of the old records the index has yet to be given.
    pub fn unindexed_old_len(&self) -> u64 {
        self.watermark().offset().0.saturating_sub(self.index.through().0)
    }

    /// Makes the stored index reach this offset if it can, and returns whether it does.
    pub fn store_index_through(&self, offset: ArchiveOffset) -> io::Result<bool> {
        let _maintenance = self.index_maintenance.lock();
        self.index.drop_damaged_runs()?;
        if self.index.stored_through() < offset && offset <= self.index.through() {
            self.index.unless_damaged(self.index.flush(|through| self.sync(through)))?;
        }
        Ok(offset <= self.index.stored_through())
    }

    /// Deletes the segments that lie wholly below a watermark.
    pub fn offload(&self, watermark: &Watermark, reaper: &Reaper) -> io::Result<()> {
        assert!(watermark.offset() <= self.confirmed(), "unconfirmed records may yet be replaced");
        let _deleting = self.old_segments.lock();
        self.segments.raise_watermark(watermark)?;
        self.damage.lock().retain(|at| at.offset() >= watermark.offset());
        self.segments.remove_remote(|file| reaper.close(file))
    }
}
