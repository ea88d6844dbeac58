//! The deduplication index, which finds a transfer ID's decision in the archive. It is a
//! log-structured merge (LSM) tree: new IDs go into a memtable, which is flushed to immutable
//! sorted `runs` that have Bloom filters.
//!
//! Each step of a payment counts as an ID of its own here.
//!
//! Invariant: every decision below `Memtable::through` is in the memtable or in a run, and an entry
//! leaves memory only after lookups can see it on disk. Otherwise a lookup could report a used ID
//! as absent, and the transfer could settle twice.
//!
//! Appending to the archive never waits for the index. If the memtable is full or the index is
//! being rebuilt, the batch is skipped. `through` then stays where it was, and the maintenance
//! thread reads the rest back from the segments.

mod copy;
mod entries;
mod filter;
mod marks;
mod merge;
mod pages;
mod plan;
mod resident;
mod run;
mod runs;
mod stamps;
#[cfg(test)]
mod tests;

use std::io;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashMapExt};
use ledger::{ArchiveBatch, ArchiveOffset, Record, StepKey, Timestamp};
use parking_lot::{Mutex, RwLock};

use crate::error::is_damage;
pub use copy::RunOffer;
use pages::DamagedRun;
pub use runs::{Runs, keyed_hash};
pub use stamps::of as stamp_of;

/// A flush is due at a count drawn at random from this range, so that replicas do not all flush at
/// the same moment.
const FLUSH_AT_IDS: std::ops::Range<usize> = 64_000..96_000;
/// A flush is also due after this many bytes of archive, which bounds what a start must read back.
const FLUSH_AT_BYTES: u64 = 64 << 20;
const MEMTABLE_IDS_MAX: usize = 200_000;
/// Adding a batch takes less. A lookup that gave up at once would join those that wait for the disk.
const MEMTABLE_WAIT_MAX: Duration = Duration::from_micros(20);

/// If the ID has a decision below `through`, it is at one of these offsets, or is listed in the table
/// of one of these segments.
pub struct Candidates {
    pub positions: Vec<ArchiveOffset>,
    pub tables: Range<u64>,
    /// Below this offset, it may also be among the records that a full table leaves out.
    pub unlisted_below: ArchiveOffset,
    pub through: ArchiveOffset,
}

type Positions = HashMap<StepKey, ArchiveOffset>;

struct Memtable {
    through: ArchiveOffset,
    flushed_through: ArchiveOffset,
    flush_at_ids: usize,
    filling: Positions,
    flushing: Arc<Positions>,
    /// How many IDs have come for which no merging has been done yet.
    unmerged: u64,
    /// The time of the last decision in `filling`.
    time: Timestamp,
}

impl Memtable {
    /// Room enough that the map does not grow. Every replica of every partition would do that in the
    /// same moment, while lookups wait for the lock.
    fn room() -> Positions {
        Positions::with_capacity(FLUSH_AT_IDS.end)
    }

    fn after(through: ArchiveOffset, filling: Positions) -> Self {
        let (flushing, unmerged, time) = Default::default();
        let flush_at_ids = rand::random_range(FLUSH_AT_IDS);
        Self { through, flushed_through: through, flush_at_ids, filling, flushing, unmerged, time }
    }

    fn get(&self, id: StepKey) -> Option<ArchiveOffset> {
        self.filling.get(&id).or_else(|| self.flushing.get(&id)).copied()
    }
}

pub struct Index {
    /// Locked for writing only to cut the index back.
    runs: RwLock<Runs>,
    /// Never held across I/O.
    memtable: Mutex<Memtable>,
    /// Where the first run begins that must be made again.
    damaged_from: Mutex<Option<ArchiveOffset>>,
}

impl Index {
    pub fn new(runs: Runs) -> Self {
        Self {
            memtable: Memtable::after(runs.through(), Memtable::room()).into(),
            runs: runs.into(),
            damaged_from: Mutex::default(),
        }
    }

    pub fn through(&self) -> ArchiveOffset {
        self.memtable.lock().through
    }

    /// How far the index reaches after a restart, unless a flush is under way.
    pub fn stored_through(&self) -> ArchiveOffset {
        self.memtable.lock().flushed_through
    }

    pub fn is_full(&self) -> bool {
        self.memtable.lock().filling.len() >= MEMTABLE_IDS_MAX
    }

    pub fn prefetch(&self, id: StepKey) {
        self.runs.try_read().inspect(|runs| runs.prefetch(id));
    }

    /// `None` if the index cannot say.
    pub fn find(&self, id: StepKey) -> Option<Candidates> {
        let runs = self.runs.try_read()?;
        let memtable = self.memtable.lock();
        let (position, through) = (memtable.get(id), memtable.through);
        drop(memtable);
        let found = position.map_or_else(|| runs.search(id), |it| Ok((vec![it], 0..0)));
        let (positions, tables) = found.inspect_err(|error| self.mark_corrupt(error)).ok()?;
        let unlisted_below =
            if tables.is_empty() { ArchiveOffset(0) } else { runs.unlisted_below() };
        Some(Candidates { positions, tables, unlisted_below, through })
    }

    /// Whether two IDs have the same hash, so that a search for one rightly leads to the other.
    pub fn collides(&self, one: StepKey, other: StepKey) -> bool {
        let runs = self.runs.read();
        entries::shortened(runs.hash(one)) == entries::shortened(runs.hash(other))
    }

    /// An offset below which the ID has no decision, if it is not in the memtable and
    /// `is_not_stored` rules out the runs.
    pub fn rule_out(
        &self,
        id: StepKey,
        is_not_stored: fn(&Runs, StepKey) -> bool,
    ) -> Option<ArchiveOffset> {
        let runs = self.runs.try_read()?;
        let through = self
            .memtable
            .try_lock_for(MEMTABLE_WAIT_MAX)
            .filter(|memtable| memtable.get(id).is_none())?
            .through;
        is_not_stored(&runs, id).then_some(through)
    }

    pub fn add(&self, batch: &ArchiveBatch) {
        let time = batch.decisions.last().and_then(|&(_, at)| {
            let bytes = batch.bytes.get((at.0 - batch.start.0) as usize..)?;
            Some(Record::decode(bytes, at).ok()?.0.decision()?.time)
        });
        let mut memtable = self.memtable.lock();
        let through = memtable.through;
        if (batch.start..batch.end()).contains(&through)
            && memtable.filling.len() < MEMTABLE_IDS_MAX
        {
            let new = &batch.decisions
                [batch.decisions.partition_point(|&(_, position)| position < through)..];
            memtable.filling.extend(new.iter().copied());
            memtable.unmerged += new.len() as u64;
            memtable.through = batch.end();
            memtable.time = time.unwrap_or(memtable.time);
        }
    }

    pub fn is_flush_due(&self) -> bool {
        let memtable = self.memtable.lock();
        memtable.filling.len() >= memtable.flush_at_ids
            || memtable.through.0 - memtable.flushed_through.0 >= FLUSH_AT_BYTES
    }

    /// Flushes the memtable to a new run, after `sync` has made the archive durable as far as the
    /// memtable reaches. If it fails, the IDs go back, or the next run would cover them and not list them.
    pub fn flush(&self, sync: impl FnOnce(ArchiveOffset) -> io::Result<()>) -> io::Result<()> {
        let filling = Memtable::room();
        let (flushing, Range { start, end: through }, time) = {
            let mut memtable = self.memtable.lock();
            let Memtable { unmerged, time, flushed_through, .. } = *memtable;
            let flushing = Arc::new(mem::take(&mut memtable.filling));
            *memtable = Memtable {
                flushing: flushing.clone(),
                unmerged,
                ..Memtable::after(memtable.through, filling)
            };
            (flushing, flushed_through..memtable.through, time)
        };
        let decisions = flushing.iter().map(|(&id, &position)| (id, position));
        let add = |()| self.runs.read().add(decisions.clone(), through, time);
        let flushed = sync(through).and_then(add);
        let mut memtable = self.memtable.lock();
        if flushed.is_err() {
            memtable.filling.extend(decisions);
            memtable.flushed_through = start;
        }
        memtable.flushing = Arc::default();
        flushed
    }

    /// An offset at or before this one at which the index knows that a record begins.
    pub fn start_before(&self, at: ArchiveOffset) -> ArchiveOffset {
        let runs = self.runs.read();
        let memtable = self.memtable.lock();
        if memtable.through <= at {
            return memtable.through;
        }
        let positions = memtable.filling.values().chain(memtable.flushing.values());
        let in_memory = positions.copied().filter(|&it| it <= at).max();
        drop(memtable);
        let stored = || runs.start_before(at).inspect_err(|error| self.mark_corrupt(error)).ok();
        in_memory.or_else(stored).unwrap_or_default()
    }

    /// Does the merging for up to `ids_max` new IDs, and returns whether more are waiting for theirs.
    pub fn merge(
        &self,
        ids_max: u64,
        watermark: ArchiveOffset,
        filter_bytes_max: u64,
    ) -> io::Result<bool> {
        let mut memtable = self.memtable.lock();
        let new_ids = memtable.unmerged.min(ids_max);
        memtable.unmerged -= new_ids;
        drop(memtable);
        self.runs.read().merge(new_ids, watermark, filter_bytes_max).map(|()| new_ids == ids_max)
    }

    /// The memory that the runs' filters take.
    pub fn filter_bytes(&self) -> u64 {
        self.runs.read().filter_bytes()
    }

    /// Asks the maintenance thread to rebuild the index: from the damaged run on, or else all of it.
    pub fn mark_corrupt(&self, error: &io::Error) {
        let run = error.get_ref().and_then(|it| it.downcast_ref::<DamagedRun>());
        let from = run.map(|it| it.covers_from).unwrap_or_default();
        let mut damaged_from = self.damaged_from.lock();
        if damaged_from.is_none_or(|marked| from < marked) {
            *damaged_from = Some(from);
            tracing::warn!(%error, byte = from.0, "the ID index is damaged; rebuilding it from the archive");
        }
    }

    /// The result of a flush or a merge, or `None` if that has met damage, which is then marked. What is left
    /// as an error is a failed write.
    pub fn unless_damaged<T>(&self, result: io::Result<T>) -> io::Result<Option<T>> {
        match result {
            Err(error) if is_damage(&error) => {
                self.mark_corrupt(&error);
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Cuts off what has been marked as corrupt.
    pub fn drop_damaged_runs(&self) -> io::Result<()> {
        let from = self.damaged_from.lock().take();
        from.map_or(Ok(()), |from| self.truncate(from))
    }

    /// Forgets every decision from this offset onwards, and perhaps earlier ones too.
    pub fn truncate(&self, to: ArchiveOffset) -> io::Result<()> {
        let mut runs = self.runs.write();
        let cut = runs.truncate(to);
        *self.memtable.lock() = Memtable::after(runs.through(), Memtable::room());
        cut
    }
}
