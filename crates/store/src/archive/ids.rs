//! Finds where in the archive an ID was decided: recent IDs in memory, and older ones on disk.
//!
//! Invariant: every decision below `Recent::through` is in `Recent` or in the stored index, and an
//! entry leaves memory only after lookups can see it on disk. That is what makes "absent" true.
//!
//! A batch is passed over when memory is full or the index is being rebuilt. `through` then stays
//! where it was, and the indexer reads the rest back from the segments. So appending never waits.

use std::io;
use std::mem;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use foldhash::{HashMap, HashMapExt};
use ledger::{ArchiveBatch, ArchivePosition, TransferId};
use parking_lot::{Mutex, RwLock};

use super::lsm::{Budget, Lsm};
use crate::error::is_damage;

/// A flush is due at a count drawn from here, so that replicas do not all flush at the same moment.
const FLUSH_AT_IDS: std::ops::Range<usize> = 64_000..96_000;
/// It is due after this much archive too, which bounds what a start must read back.
const FLUSH_AT_BYTES: u64 = 64 << 20;
const RECENT_IDS_MAX: usize = 200_000;

/// The part of the index that is on disk. One thread changes it, and `get` never waits for that thread.
pub trait StoredIds: Send + Sync {
    /// Every decision below this position is stored.
    fn through(&self) -> io::Result<ArchivePosition>;
    fn get(&self, id: TransferId) -> io::Result<Option<ArchivePosition>>;
    /// Atomic and durable.
    fn add(&self, sorted: &[(TransferId, ArchivePosition)], through: ArchivePosition) -> io::Result<()>;
    /// Does one step of tidying, and returns whether there was one to do.
    fn merge(&self) -> io::Result<bool>;
}

pub enum Place {
    At(ArchivePosition),
    NotBelow(ArchivePosition),
    Unknown,
}

type Positions = HashMap<TransferId, ArchivePosition>;

struct Recent {
    through: ArchivePosition,
    flushed_through: ArchivePosition,
    flush_at_ids: usize,
    filling: Positions,
    flushing: Arc<Positions>,
}

impl Recent {
    fn after(through: ArchivePosition) -> Self {
        let (filling, flushing) = Default::default();
        Self {
            through,
            flushed_through: through,
            flush_at_ids: rand::random_range(FLUSH_AT_IDS),
            filling,
            flushing,
        }
    }
}

pub struct Ids {
    dir: PathBuf,
    budget: Budget,
    /// Locked for writing only to throw the index away.
    stored: RwLock<Box<dyn StoredIds>>,
    /// Never held across I/O.
    recent: Mutex<Recent>,
    damaged: AtomicBool,
}

impl Ids {
    /// An index that is damaged opens as an empty one.
    pub fn open(dir: PathBuf, budget: Budget) -> io::Result<Self> {
        let open = || Lsm::open(&dir, &budget).and_then(|stored| Ok((stored.through()?, stored)));
        let (through, stored) = match open() {
            Err(error) if is_damage(&error) => {
                tracing::warn!(%error, index = %dir.display(), "rebuilding a damaged index");
                fs_err::remove_dir_all(&dir)?;
                open()?
            }
            opened => opened?,
        };
        let recent = Recent::after(through).into();
        Ok(Self { dir, budget, stored: RwLock::new(Box::new(stored)), recent, damaged: false.into() })
    }

    pub fn through(&self) -> ArchivePosition {
        self.recent.lock().through
    }

    pub fn is_full(&self) -> bool {
        self.recent.lock().filling.len() >= RECENT_IDS_MAX
    }

    pub fn find(&self, id: TransferId) -> Place {
        let Some(stored) = self.stored.try_read() else { return Place::Unknown };
        let through = {
            let recent = self.recent.lock();
            if let Some(&position) = recent.filling.get(&id).or_else(|| recent.flushing.get(&id)) {
                return Place::At(position);
            }
            recent.through
        };
        match stored.get(id) {
            Ok(found) => found.map_or(Place::NotBelow(through), Place::At),
            Err(error) => {
                self.condemn(&error);
                Place::Unknown
            }
        }
    }

    pub fn add(&self, batch: &ArchiveBatch) {
        let mut recent = self.recent.lock();
        let through = recent.through;
        if (batch.start..batch.end()).contains(&through) && recent.filling.len() < RECENT_IDS_MAX {
            recent
                .filling
                .extend(batch.decisions.iter().copied().filter(|&(_, position)| position >= through));
            recent.through = batch.end();
        }
    }

    pub fn is_flush_due(&self) -> bool {
        let recent = self.recent.lock();
        recent.filling.len() >= recent.flush_at_ids
            || recent.through.0 - recent.flushed_through.0 >= FLUSH_AT_BYTES
    }

    /// Moves the recent IDs to disk, after `sync` has made the archive durable as far as they reach.
    pub fn flush(&self, sync: impl FnOnce(ArchivePosition) -> io::Result<()>) -> io::Result<()> {
        // Room enough that the map does not grow while lookups wait for the lock.
        let filling = Positions::with_capacity(FLUSH_AT_IDS.end);
        let (flushing, through) = {
            let mut recent = self.recent.lock();
            let flushing = Arc::new(mem::take(&mut recent.filling));
            *recent = Recent { filling, flushing: flushing.clone(), ..Recent::after(recent.through) };
            (flushing, recent.through)
        };
        let mut sorted: Vec<_> = flushing.iter().map(|(&id, &position)| (id, position)).collect();
        sorted.sort_unstable();
        sync(through)?;
        self.stored.read().add(&sorted, through)?;
        self.recent.lock().flushing = Arc::default();
        Ok(())
    }

    pub fn merge(&self) -> io::Result<bool> {
        self.stored.read().merge()
    }

    /// Asks the indexer to throw the index away. An error that is not damage will recur there, and
    /// stop the node.
    pub fn condemn(&self, error: &io::Error) {
        if !self.damaged.swap(true, Ordering::SeqCst) {
            tracing::warn!(%error, index = %self.dir.display(), "rebuilding a damaged index");
        }
    }

    pub fn is_condemned(&self) -> bool {
        self.damaged.load(Ordering::SeqCst)
    }

    pub fn clear(&self) -> io::Result<()> {
        let mut stored = self.stored.write();
        *self.recent.lock() = Recent::after(ArchivePosition(0));
        if self.dir.try_exists()? {
            fs_err::remove_dir_all(&self.dir)?;
        }
        *stored = Box::new(Lsm::open(&self.dir, &self.budget)?);
        self.damaged.store(false, Ordering::SeqCst);
        Ok(())
    }
}
