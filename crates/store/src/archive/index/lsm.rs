//! The stored part of the ID index, in lsm-tree.
//!
//! The tree's own `get` takes a lock that is held across several syncs whenever a table is added or
//! merged. So lookups go to our own list of its tables, which is swapped when the tree has changed.
//! Filters and block indexes are read in small blocks through one cache, which bounds their memory.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ledger::{ArchivePosition, TransferId};
use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, DescriptorTable, SeqNo, SequenceNumberCounter, Table};
use parking_lot::RwLock;

use crate::error::{damage, is_damage};
use crate::files::create_dir;

/// A table is written with one sync and freed with one unlink, and the log may wait for either.
const TABLE_LEN: u64 = 2 << 20;
const UNLINK_GAP: Duration = Duration::from_millis(5);
const TABLES_BEFORE_MERGE: u8 = 8;
/// No ID is this short. Its value is written in the same table as the IDs that it vouches for.
const THROUGH: &[u8] = &[0];

/// The memory and file handles that all of a node's indexes share.
#[derive(Clone)]
pub struct Budget {
    cache: Arc<Cache>,
    open_files: Arc<DescriptorTable>,
}

impl Budget {
    pub fn of(bytes: u64) -> Self {
        Self { cache: Cache::with_capacity_bytes(bytes).into(), open_files: DescriptorTable::new(256).into() }
    }
}

pub struct Lsm {
    tree: AnyTree,
    /// Newest first. The tables of a run are in order and do not overlap.
    runs: RwLock<Vec<Vec<Table>>>,
}

impl Lsm {
    pub fn open(dir: &Path, budget: &Budget) -> io::Result<Self> {
        create_dir(dir)?;
        check_version_file(dir)?;
        let seqno = SequenceNumberCounter::default();
        let config = Config::new(dir, seqno.clone(), SequenceNumberCounter::default())
            .use_cache(budget.cache.clone())
            .use_descriptor_table(Some(budget.open_files.clone()))
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(true));
        let tree = guarded(|| config.open())?;
        seqno.set(tree.get_highest_seqno().map_or(0, |highest| highest + 1));
        let lsm = Self { tree, runs: RwLock::default() };
        lsm.publish();
        Ok(lsm)
    }

    /// Shows lookups the tree as it is now. A merged table is unlinked when it is dropped here.
    fn publish(&self) {
        let version = self.tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter()).map(|run| run.to_vec()).collect();
        let old = std::mem::replace(&mut *self.runs.write(), runs);
        for table in old.into_iter().flatten() {
            if table.is_deleted.load(std::sync::atomic::Ordering::Acquire) {
                std::thread::sleep(UNLINK_GAP);
            }
        }
    }

    fn read(&self, key: &[u8]) -> io::Result<Option<ArchivePosition>> {
        let hash = standard_bloom::Builder::get_hash(key);
        for run in self.runs.read().iter() {
            let place = run.partition_point(|table| **table.metadata.key_range.max() < *key);
            let Some(table) = run.get(place) else { continue };
            if let Some(item) = guarded(|| table.get(key, SeqNo::MAX, hash))? {
                return postcard::from_bytes(&item.value).map(Some).map_err(damage);
            }
        }
        Ok(None)
    }
}

impl Lsm {
    pub fn get(&self, id: TransferId) -> io::Result<Option<ArchivePosition>> {
        self.read(&id.0.to_be_bytes())
    }

    pub fn add(&self, sorted: &[(TransferId, ArchivePosition)], through: ArchivePosition) -> io::Result<()> {
        guarded(|| {
            let mut table = self.tree.ingestion()?;
            let mut write = |key: &[u8], position: &ArchivePosition| {
                let mut buffer = [0; 10];
                table.write(key, &*postcard::to_slice(position, &mut buffer).expect("any position fits"))
            };
            write(THROUGH, &through)?;
            sorted.iter().try_for_each(|(id, position)| write(&id.0.to_be_bytes(), position))?;
            table.finish()
        })?;
        self.publish();
        Ok(())
    }

    pub fn merge(&self) -> io::Result<bool> {
        let strategy =
            Leveled::default().with_table_target_size(TABLE_LEN).with_l0_threshold(TABLES_BEFORE_MERGE);
        let before = self.tree.current_version().id();
        guarded(|| self.tree.compact(Arc::new(strategy), SeqNo::MAX))?;
        self.publish();
        Ok(self.tree.current_version().id() != before)
    }
}

/// The tree stores a checksum of its list of tables and never checks it. One flipped bit there could
/// lose a table, and with it the knowledge that its IDs were used.
fn check_version_file(dir: &Path) -> io::Result<()> {
    if !dir.join("current").try_exists()? {
        let is_empty = fs_err::read_dir(dir)?.next().is_none();
        return if is_empty { Ok(()) } else { Err(damage("the list of tables is missing")) };
    }
    let current = fs_err::read(dir.join("current"))?;
    let (number, checksum) = current.split_first_chunk().ok_or_else(|| damage("`current` is cut short"))?;
    let version = fs_err::read(dir.join(format!("v{}", u64::from_le_bytes(*number))))?;
    let is_sound = checksum.starts_with(&xxhash_rust::xxh3::xxh3_128(&version).to_le_bytes());
    if is_sound { Ok(()) } else { Err(damage("the list of tables is damaged")) }
}

/// The tree answers some damage with a panic, and some with a seek to nowhere.
fn guarded<T>(call: impl FnOnce() -> lsm_tree::Result<T>) -> io::Result<T> {
    match catch_unwind(AssertUnwindSafe(call)) {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(lsm_tree::Error::Io(error)))
            if !is_damage(&error) && error.kind() != io::ErrorKind::InvalidInput =>
        {
            Err(error)
        }
        Ok(Err(error)) => Err(damage(error)),
        Err(_) => Err(damage("a table cannot be parsed")),
    }
}
