//! Everything that a store holds, and how a start finds it.
//!
//! The log, the checkpoints and the archives must agree. If one is damaged or missing, the node cannot
//! know what it has promised, so it starts as from an empty disk, which replication makes safe.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread::{self, ScopedJoinHandle};
use std::{io, iter};

use ledger::{ArchivePosition, PartitionId};
use node::disk::{Checkpoint, Stored};
use parking_lot::{Mutex, RwLock};
use replication::GroupId;
use replication::disk::StoredLog;

use crate::Peers;
use crate::archive::{Archive, Runs};
use crate::checkpoint::Checkpoints;
use crate::control::Control;
use crate::error::{damage, is_damage};
use crate::files::Reaper;
use crate::folder::Folder;
use crate::log::Log;

/// The memory for all of a node's ID filters, which is enough for 270 million IDs. Older ones are read.
const FILTER_BYTES_MAX: u64 = 512 << 20;
/// Filling fresh memory on more threads stalls whatever shares the machine, and saves about a second.
const LOADERS: usize = 2;
pub const LOG_FILE_LEN: u64 = 64 << 20;
/// The witness logs no payloads, and its folder should stay small.
pub const WITNESS_LOG_FILE_LEN: u64 = 256 << 10;

/// What is kept of one partition, beside its log.
pub struct Shelf {
    pub archive: Archive,
    pub checkpoints: Checkpoints,
}

pub struct Shelves {
    pub control: Arc<Control>,
    pub peers: Box<dyn Peers>,
    pub log: Log,
    by_partition: RwLock<BTreeMap<PartitionId, Arc<Shelf>>>,
    /// For each shelf.
    filter_bytes_max: u64,
    reaper: Reaper,
    /// Last, so that the folder is freed only after its files are closed.
    pub folder: Folder,
}

impl Shelves {
    /// Opens `expected`, and any other partition of which the folder has files.
    pub fn open(
        folder: Folder,
        expected: &[PartitionId],
        peers: Box<dyn Peers>,
        control: Arc<Control>,
    ) -> io::Result<(Self, Stored)> {
        let mut partitions = folder.partitions()?;
        partitions.extend(expected);
        let (filter_bytes_max, reaper) =
            (FILTER_BYTES_MAX / partitions.len().max(1) as u64, Reaper::start()?);
        let start = Start {
            folder: &folder,
            partitions,
            filter_bytes_max,
            control: &control,
            reaper: reaper.clone(),
        };
        let (log, by_partition, stored) = match start.load() {
            Err(error) if is_damage(&error) => {
                // The log goes first: checkpoints without a log are what a fetch leaves on an empty disk.
                let place = folder.set_aside(&[folder.up_to_date(), folder.log(), folder.checkpoints()])?;
                tracing::error!(
                    "the data folder is damaged ({error}). This node starts as from an empty disk, and will \
                     catch up from its peers. Its old files are in {}; delete them once it has caught up",
                    place.display()
                );
                start.load()?
            }
            loaded => loaded?,
        };
        control.check()?;
        log.remove_forgotten_files()?;
        let by_partition = by_partition.into();
        Ok((Self { control, peers, log, by_partition, filter_bytes_max, reaper, folder }, stored))
    }

    pub fn get(&self, partition: PartitionId) -> Option<Arc<Shelf>> {
        self.by_partition.read().get(&partition).cloned()
    }

    pub fn of(&self, partition: PartitionId) -> Arc<Shelf> {
        self.get(partition).expect("a job names only partitions that the node holds")
    }

    pub fn all(&self) -> Vec<Arc<Shelf>> {
        self.by_partition.read().values().cloned().collect()
    }

    /// Makes an empty shelf, unless the partition has one.
    pub fn hold(&self, partition: PartitionId) -> io::Result<()> {
        if self.get(partition).is_none() {
            let Self { folder, filter_bytes_max, control, reaper, .. } = self;
            let checkpoints = Checkpoints::open(&folder.checkpoints(), partition, reaper.clone())?;
            let (partitions, filter_bytes_max, reaper) = (BTreeSet::new(), *filter_bytes_max, reaper.clone());
            let start = Start { folder, partitions, filter_bytes_max, control, reaper };
            let (shelf, _) = start.load_shelf(partition, checkpoints)?;
            self.by_partition.write().insert(partition, shelf.into());
        }
        Ok(())
    }

    pub fn take(&self, partition: PartitionId) -> Option<Arc<Shelf>> {
        self.by_partition.write().remove(&partition)
    }
}

struct Start<'a> {
    folder: &'a Folder,
    partitions: BTreeSet<PartitionId>,
    filter_bytes_max: u64,
    control: &'a Arc<Control>,
    reaper: Reaper,
}

impl Start<'_> {
    /// Reads the log and the partitions side by side.
    fn load(&self) -> io::Result<(Log, BTreeMap<PartitionId, Arc<Shelf>>, Stored)> {
        let open = |&partition| {
            Ok((partition, Checkpoints::open(&self.folder.checkpoints(), partition, self.reaper.clone())?))
        };
        let checkpoints = self.partitions.iter().map(open).collect::<io::Result<BTreeMap<_, _>>>()?;
        let indexes = checkpoints.iter().map(|(partition, checkpoints)| {
            (GroupId(partition.0), checkpoints.newest().map(|newest| newest.header().applied.index))
        });
        let indexes = indexes.collect();
        let waiting = Mutex::new(checkpoints.into_iter());
        let load_shelves = || -> io::Result<Vec<_>> {
            let taken = iter::from_fn(|| waiting.lock().next());
            taken.map(|(partition, checkpoints)| self.load_shelf(partition, checkpoints)).collect()
        };
        thread::scope(|scope| {
            let log = scope.spawn(|| self.load_log(&indexes));
            let loaders: Vec<_> = (0..LOADERS).map(|_| scope.spawn(load_shelves)).collect();
            let shelves: Vec<_> = loaders.into_iter().map(join).collect();
            let (log, stored_log) = join(log)?;
            let (mut by_partition, mut checkpoints) = (BTreeMap::new(), Vec::new());
            let shelves = shelves.into_iter().collect::<io::Result<Vec<_>>>()?;
            for (shelf, checkpoint) in shelves.into_iter().flatten() {
                by_partition.insert(shelf.archive.partition, Arc::new(shelf));
                checkpoints.extend(checkpoint);
            }
            Ok((log, by_partition, Stored { log: stored_log, checkpoints }))
        })
    }

    fn load_log(&self, checkpoint_indexes: &BTreeMap<GroupId, Option<u64>>) -> io::Result<(Log, StoredLog)> {
        let file_len = if self.partitions.is_empty() { WITNESS_LOG_FILE_LEN } else { LOG_FILE_LEN };
        let log = Log::open(&self.folder.log(), file_len, self.control.clone(), self.reaper.clone())?;
        let stored = log.load(checkpoint_indexes)?;
        Ok((log, stored))
    }

    fn load_shelf(
        &self,
        partition: PartitionId,
        checkpoints: Checkpoints,
    ) -> io::Result<(Shelf, Option<Checkpoint>)> {
        let newest = checkpoints.newest();
        let checkpointed = newest.as_ref().map_or(ArchivePosition(0), |newest| newest.header().archive_end);
        let runs = Runs::open(self.folder.index(partition), self.filter_bytes_max, self.reaper.clone())?;
        let archive = Archive::open(self.folder, partition, checkpointed, runs)?;
        let checkpoint = newest.map(|newest| newest.load(partition)).transpose()?;
        Ok((Shelf { archive, checkpoints }, checkpoint))
    }
}

/// The log's engine answers some damage with a panic.
pub fn join<T>(thread: ScopedJoinHandle<io::Result<T>>) -> io::Result<T> {
    thread.join().unwrap_or_else(|_| Err(damage("a file cannot be parsed")))
}
