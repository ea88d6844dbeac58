//! Stores what a disaster recovery has replayed on a sealed directory: the records, a checkpoint, and a shorter log.
//!
//! It writes them in the order in which a running node does, so a kill leaves a directory that a start could find too.

use std::collections::BTreeMap;
use std::io;

use ledger::{ArchiveBatch, CheckpointImage, PartitionId, Rules};
use node::disk::Checkpoint;
use node::fallbacks::Retention;
use replication::disk::{LogWrite, StoredGroup};
use replication::{Applied, GroupId};

use super::Claim;
use crate::Error;
use crate::archive::{Archive, Runs, Syncing};
use crate::checkpoint::Checkpoints;
use crate::control::{Control, Pacer};
use crate::data_dir::DataDir;
use crate::fallback::{self, Keeper, Maker};
use crate::files::Reaper;
use crate::log::{Log, SEGMENT_LEN_MAX};

/// The ID index chooses its merges by its memory. With none, it would rewrite its runs far more often.
const FILTER_BYTES: u64 = 86 << 20;

/// Takes a batch of records, and the rules under which they were made.
pub type AppendRecords<'a> = &'a mut dyn FnMut(&ArchiveBatch, Rules) -> io::Result<()>;
/// A new checkpoint, and the write that drops the entries which it covers.
type Replayed = (Applied, CheckpointImage, LogWrite);

impl Claim {
    /// Gives `replay` each partition's log and checkpoint in turn, so that only one's accounts are in memory, and
    /// stores what it returns.
    pub fn replay(
        &self,
        retention: Retention,
        replay: impl Fn(StoredGroup, Option<Checkpoint>, AppendRecords) -> io::Result<Option<Replayed>>
        + Send,
    ) -> Result<(), Error> {
        self.change(move |data_dir| {
            let (reaper, fallbacks) = (Reaper::start()?, Keeper::default());
            let control = Control::new(data_dir.dir.clone(), drop, drop);
            *fallbacks.wanted.lock() = retention;
            let log = Log::open(&data_dir.log(), SEGMENT_LEN_MAX)?;
            let parts = Maker {
                data_dir,
                log: &log,
                fallbacks: &fallbacks,
                control: &control,
                reaper: &reaper,
            };
            for stored in load_logs(data_dir, &log)? {
                replay_partition(parts, stored, &replay)?;
            }
            log.keep_up(&control, &reaper)
        })
    }
}

/// The entries after the checkpoints, of the partitions that have files here.
fn load_logs(data_dir: &DataDir, log: &Log) -> io::Result<Vec<StoredGroup>> {
    let mut indexes = BTreeMap::new();
    for partition in data_dir.partitions()? {
        let stack = crate::checkpoint::Stack::open(&data_dir.checkpoints(), partition, None)?;
        indexes.insert(GroupId(partition.0), stack.map(|it| it.header().applied.index));
    }
    let mut groups = log.load(&indexes)?.0.groups;
    groups.retain(|stored| indexes.contains_key(&stored.group));
    Ok(groups)
}

fn replay_partition(
    parts @ Maker { data_dir, log, control, reaper, .. }: Maker,
    stored: StoredGroup,
    replay: impl Fn(StoredGroup, Option<Checkpoint>, AppendRecords) -> io::Result<Option<Replayed>>,
) -> io::Result<()> {
    let partition = PartitionId(stored.group.0);
    let checkpoints = Checkpoints::open(&data_dir.checkpoints(), partition, reaper.clone())?;
    let newest = checkpoints.newest();
    let checkpointed = newest.as_ref().map(|it| it.header().archive_end).unwrap_or_default();
    let runs = Runs::open(data_dir.index(partition), reaper.clone())?;
    let archive = Archive::open(data_dir, partition, checkpointed, runs)?;
    let mut append = |records: &ArchiveBatch, rules| {
        data_dir.raise_version(rules)?;
        archive.append_syncing(records, Syncing::Seldom)?;
        while archive.is_index_flush_due() && archive.maintain_index(FILTER_BYTES)? {}
        Ok(())
    };
    let checkpoint = newest.map(|it| it.load(partition)).transpose()?;
    let Some((applied, image, compaction)) = replay(stored, checkpoint, &mut append)? else {
        return Ok(());
    };
    while archive.maintain_index(FILTER_BYTES)? {}
    data_dir.raise_version(image.rules())?;
    let (new, unpaced) = ((applied.index, image.epoch()), Pacer::new(control, u64::MAX));
    checkpoints.write(applied, image, &archive, unpaced, |old| {
        fallback::keep(parts, partition, old, new)
    })?;
    log.write(compaction).map(drop)
}
