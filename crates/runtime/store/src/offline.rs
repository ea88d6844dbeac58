//! Reads, seals and converts a data directory for a disaster recovery.
//!
//! A recovery reads no archive but what a standby lacks, so the time does not grow with the history. A conversion puts back
//! the fallbacks that the plan names, adds one write to the log, deletes the checkpoints that the
//! plan gives up, and then changes the directory's identity.

mod delivery;
mod gap;
mod replay;

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use ledger::{ArchiveDigest, ArchiveOffset, Epoch, PartitionId, Watermark};
use node::fallbacks::StoredFallback;
use replication::disk::{Entry, LogRead, LogWrite, StoredLog};
use replication::offline::{UpToDate, clearing};
use replication::{Applied, GroupId};

pub use self::delivery::Incoming;
pub use self::gap::{OpenGap, Unfilled};
pub use self::replay::AppendRecords;
use crate::archive::{Archive, Segments, sound_records};
use crate::checkpoint::{self, Stack};
use crate::data_dir::DataDir;
use crate::error::{damage, is_damage};
use crate::fallback;
use crate::files::{STEP_LEN, checked, replace, sync_dir, with_checksum};
use crate::frame::{FrameReader, FrameWriter, read_value, write_value};
use crate::log::{Log, Reader, SEGMENT_LEN_MAX};
use crate::owner::Owner;
use crate::{Error, Identity};

/// A running node may replace a checkpoint and compact its log between our reading of the one and
/// the other.
const READINGS_MAX: usize = 5;

/// What a start would find, apart from the accounts and the archives.
#[derive(Debug, Default)]
pub struct Contents {
    /// `None` if the directory is missing or empty.
    pub identity: Option<Identity>,
    /// The stored version, likewise.
    pub version: Option<ledger::Rules>,
    pub sealed: bool,
    pub in_use: bool,
    /// What [`Claim::store_plan`] was last given.
    pub plan: Option<Vec<u8>>,
    /// Whether `plan` is `None` only because its file is damaged. In a sealed directory that is an error
    /// instead, because the plan may be half carried out.
    pub has_damaged_plan: bool,
    pub up_to_date: Option<UpToDate>,
    pub log: StoredLog,
    pub checkpoints: Vec<(GroupId, Applied, Epoch)>,
    /// The archives that have a gap, each with the index of a checkpoint that reaches the gap's end.
    pub archive_gaps: BTreeMap<GroupId, u64>,
    /// For each checkpoint, where its archive begins on this disk, and how far the checkpoint reaches.
    pub archives: BTreeMap<GroupId, (Watermark, ArchiveOffset)>,
}

/// Changes nothing, and works while a node is using the directory.
pub fn read(dir: &Path) -> Result<Contents, Error> {
    let data_dir = DataDir::unlocked(dir);
    let in_use = data_dir.is_in_use();
    retry_if(in_use, || read_folder(&data_dir)).map(|contents| Contents { in_use, ..contents })
}

/// Reads some of the witness's entries, which [`read`] leaves on the disk. Each answer ends before any damage.
pub fn read_entries(dir: &Path, reads: &[LogRead]) -> Result<Vec<Vec<Entry>>, Error> {
    let data_dir = DataDir::unlocked(dir);
    let read_all = || -> io::Result<_> {
        let read = Reader::open(&data_dir.log())?.into_reads();
        // One read may end early, at a segment that has yet to be searched.
        let read_through = |&wanted: &LogRead| {
            let (mut entries, mut rest) = (Vec::new(), wanted);
            while rest.from < rest.to && (entries.is_empty() || rest.bytes_max > 0) {
                let more = read(rest)?;
                let Some(last) = more.last() else { break };
                let bytes = more.iter().map(|entry| entry.data.len()).sum();
                (rest.from, rest.bytes_max) =
                    (last.index + 1, rest.bytes_max.saturating_sub(bytes));
                entries.extend(more);
            }
            Ok(entries)
        };
        reads.iter().map(read_through).collect()
    };
    read_all().map_err(|cause| reading_error(&data_dir, cause))
}

/// Finds corruption in the body of a checkpoint, or a gap in the archive below it, either of which
/// would make a start set that checkpoint aside. Like [`read`], it changes nothing, and works while a
/// node is using the directory.
pub fn verify_checkpoints(dir: &Path) -> Result<(), Error> {
    let data_dir = DataDir::unlocked(dir);
    let in_use = data_dir.is_in_use();
    let verify = |partition| {
        let Some(stack) = Stack::open(&data_dir.checkpoints(), partition, None)? else {
            return Ok(());
        };
        Archive::verify_len(&data_dir, partition, stack.header().archive_end)?;
        stack.files().iter().try_for_each(|file| file.verify_checksums())
    };
    let verified = std::thread::scope(|scope| {
        let spawn = |partition| scope.spawn(move || retry_if(in_use, || verify(partition)));
        let threads: Vec<_> = data_dir.partitions()?.into_iter().map(spawn).collect();
        threads.into_iter().try_for_each(crate::partitions::join)
    });
    verified.map_err(|cause| reading_error(&data_dir, cause))
}

/// Returns the fallbacks that are whole. A damaged one is passed over, since the recovery may not
/// need it. Like [`read`], it changes nothing, and works while a node is using the directory.
pub fn read_fallbacks(dir: &Path) -> Result<Vec<StoredFallback>, Error> {
    let data_dir = DataDir::unlocked(dir);
    let (in_use, mut whole) = (data_dir.is_in_use(), Vec::new());
    for partition in data_dir.partitions().map_err(|cause| Error::disk(dir, cause))? {
        let listed = retry_if(in_use, || fallback::list(&data_dir, partition));
        for (id, _) in listed.map_err(|cause| Error::disk(dir, cause))? {
            match retry_if(in_use, || fallback::read(&data_dir, partition, id.number)) {
                Ok(fallback) => whole.extend(fallback),
                Err(error) if is_damage(&error) => {
                    tracing::warn!(partition = partition.0, %error, "a fallback is damaged")
                }
                Err(cause) => return Err(Error::disk(dir, cause)),
            }
        }
    }
    Ok(whole)
}

/// Whether the checkpoint's archive continues one that had this end and digest after `epoch`. It is `None` if the
/// checkpoint is earlier, or if the records in between cannot be read from this disk. Like [`read`], it changes nothing,
/// and works while a node is using the directory.
pub fn continues(
    dir: &Path,
    partition: PartitionId,
    epoch: Epoch,
    earlier: (ArchiveOffset, ArchiveDigest),
) -> Result<Option<bool>, Error> {
    let data_dir = DataDir::unlocked(dir);
    let compare = || -> io::Result<_> {
        let stack = Stack::open(&data_dir.checkpoints(), partition, None)?;
        let Some(stack) = stack.filter(|it| it.header().epoch >= epoch) else { return Ok(None) };
        let (segments, own_end) =
            (Segments::open(data_dir.archive(partition))?, stack.header().archive_end);
        let (mut end, mut digest) = earlier;
        while end < own_end {
            let bytes = segments.read(end.0..own_end.0.min(end.0 + STEP_LEN as u64));
            let batch = sound_records(end, bytes.unwrap_or_default());
            if batch.end() == end {
                return Ok(None);
            }
            (end, digest) = (batch.end(), digest.after(&batch.bytes));
        }
        Ok(Some((end, digest) == (own_end, stack.image()?.archive_digest())))
    };
    retry_if(data_dir.is_in_use(), compare).map_err(|cause| reading_error(&data_dir, cause))
}

fn retry_if<T, E>(in_use: bool, read: impl Fn() -> Result<T, E>) -> Result<T, E> {
    let early = std::iter::repeat_with(&read)
        .take(if in_use { READINGS_MAX - 1 } else { 0 })
        .find(Result::is_ok);
    early.unwrap_or_else(read)
}

fn read_folder(data_dir: &DataDir) -> Result<Contents, Error> {
    let Some((identity, sealed)) = data_dir.identity()? else { return Ok(Contents::default()) };
    let version = Some(data_dir.read_version()?);
    let read = || {
        // This comes before the log, so that it never speaks for entries that the reading lacks.
        let up_to_date = read_note(data_dir)?;
        let (mut indexes, mut checkpoints) = (BTreeMap::new(), Vec::new());
        let (mut archive_gaps, mut archives) = (BTreeMap::new(), BTreeMap::new());
        for partition in data_dir.partitions()? {
            let stack = Stack::open(&data_dir.checkpoints(), partition, None)?;
            let (group, header) = (GroupId(partition.0), stack.as_ref().map(Stack::header));
            indexes.insert(group, header.map(|header| header.applied.index));
            checkpoints.extend(header.map(|header| (group, header.applied.clone(), header.epoch)));
            let segments = match Segments::open(data_dir.archive(partition)) {
                Err(error) if is_damage(&error) && stack.is_none() => continue,
                segments => segments?,
            };
            archive_gaps.extend(segments.gap().and_then(|gap| Some((group, gap.checkpoint?))));
            archives.extend(header.map(|it| (group, (segments.watermark(), it.archive_end))));
        }
        if data_dir.salvaged_log().try_exists()? {
            return Err(damage("a start has not finished the salvage of its log"));
        }
        let log = Reader::open(&data_dir.log())?;
        let up_to_date = up_to_date.filter(|_| !log.was_truncated && !log.is_unwritten());
        let (log, gaps) = log.contents.load(&indexes)?;
        let (plan, has_damaged_plan) = match read_checked(&data_dir.recovery()) {
            Err(error) if is_damage(&error) && !sealed => (None, true),
            read => (read?, false),
        };
        if let Some(GroupId(partition)) = gaps.first() {
            return Err(damage(format!(
                "partition {partition} has a gap between its checkpoint and its log"
            )));
        }
        Ok(Contents {
            identity: Some(identity),
            version,
            sealed,
            in_use: false,
            plan,
            has_damaged_plan,
            up_to_date,
            log,
            checkpoints,
            archive_gaps,
            archives,
        })
    };
    read().map_err(|cause| reading_error(data_dir, cause))
}

fn reading_error(data_dir: &DataDir, cause: io::Error) -> Error {
    match is_damage(&cause) {
        true => {
            let is_sealed = matches!(data_dir.identity(), Ok(Some((_, true))));
            Error::Damaged { dir: data_dir.dir.clone(), is_sealed, cause }
        }
        false => Error::disk(&data_dir.dir, cause),
    }
}

/// The right to change a directory. No node can start on it while this lives.
///
/// Invariant: every change goes through [`Self::as_owner`].
pub struct Claim {
    data_dir: DataDir,
    owner: Option<Owner>,
}

impl Claim {
    /// Fails if a node is using the directory. A missing directory is created.
    pub fn new(dir: &Path) -> Result<Self, Error> {
        let data_dir = DataDir::claim_for_recovery(dir)?;
        let owner = Owner::to_become_for(dir).map_err(|cause| Error::disk(dir, cause))?;
        Ok(Self { data_dir, owner })
    }

    pub fn read(&self) -> Result<Contents, Error> {
        read_folder(&self.data_dir)
    }

    /// Ensures that the log that is read next is on the disk, even if an earlier run saw its fsync fail.
    pub fn make_log_durable(&self) -> Result<(), Error> {
        self.change(|data_dir| Log::make_durable(&data_dir.log()))
    }

    /// From now on no node starts on this directory, until [`Self::unseal_as`].
    pub fn seal(&self, identity: &Identity) -> Result<(), Error> {
        self.change(|data_dir| data_dir.set_identity(identity, true))
    }

    /// Deletes a damaged plan that the recovery has found it can do without.
    pub fn remove_plan(&self) -> Result<(), Error> {
        self.change(|it| fs_err::remove_file(it.recovery()).and_then(|()| sync_dir(&it.dir)))
    }

    pub fn store_plan(&self, plan: &[u8]) -> Result<(), Error> {
        self.change(|data_dir| replace(&data_dir.recovery(), &with_checksum(plan)))
    }

    pub fn write_log(&self, write: LogWrite) -> Result<(), Error> {
        self.change(|data_dir| {
            let log = Log::open(&data_dir.log(), SEGMENT_LEN_MAX)?;
            if log.was_truncated || log.was_unwritten {
                data_dir.remove_up_to_date()?;
            }
            log.write(write).map(drop)
        })
    }

    /// Deletes a partition's checkpoint, if it has one. Its log must have been cleared first, since a
    /// log without its checkpoint counts as damage.
    pub fn remove_checkpoint(&self, partition: PartitionId) -> Result<(), Error> {
        self.change(|data_dir| checkpoint::remove_files(&data_dir.checkpoints(), partition, 0))
    }

    /// Replaces a partition's checkpoint and log with its fallback of this number, or with nothing if
    /// that has been deleted. Each step leaves a directory that can be read, and the whole can be done
    /// again.
    ///
    /// The later fallbacks go first, because the part of the archive that they need may be overwritten.
    ///
    /// A directory that `lacks_topology` gets the fallback's, because no log can be read without one.
    pub fn revert(
        &self,
        partition: PartitionId,
        number: u64,
        lacks_topology: bool,
    ) -> Result<(), Error> {
        let write =
            |node_state, group| self.write_log(LogWrite { node_state, groups: vec![group] });
        let fallback = self.change(|data_dir| fallback::read(data_dir, partition, number))?;
        self.remove_fallbacks(partition, number + 1)?;
        write(None, clearing(GroupId(partition.0)))?;
        self.remove_checkpoint(partition)?;
        self.change(|data_dir| fallback::link_back(data_dir, partition, number))?;
        let Some(StoredFallback { log, node_state, .. }) = fallback else { return Ok(()) };
        write(node_state.filter(|_| lacks_topology), log.into_write())
    }

    /// Deletes a partition's fallback with this number, and all later ones.
    pub fn remove_fallbacks(&self, partition: PartitionId, number: u64) -> Result<(), Error> {
        self.change(|data_dir| fallback::remove(data_dir, partition, number))
    }

    /// Gives the fallbacks the topology that the log has now. If the node then lost its log, nothing else would
    /// tell it which of their entries this recovery has cut off.
    pub fn update_fallbacks(&self) -> Result<(), Error> {
        let Some(node_state) = self.read()?.log.node_state else { return Ok(()) };
        self.change(|data_dir| fallback::replace_node_state(data_dir, &node_state))
    }

    /// Gives the directory to another ledger and removes the seal, in one atomic step.
    pub fn unseal_as(&self, identity: &Identity) -> Result<(), Error> {
        self.change(|data_dir| data_dir.set_identity(identity, false))
    }

    /// Does the work on a thread of its own, with no more rights than the directory's owner has. So no
    /// link leads it to another user's file, and the node can use the files that it makes.
    pub fn as_owner<T: Send>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send,
    ) -> Result<T, Error> {
        let work = || {
            self.owner.map(Owner::become_on_this_thread).transpose()?;
            work()
        };
        let done = std::thread::scope(|scope| crate::partitions::join(scope.spawn(work)));
        done.map_err(|cause| match self.owner {
            Some(Owner { user, .. }) if cause.kind() == io::ErrorKind::PermissionDenied => {
                Error::NotTheOwners { dir: self.data_dir.dir.clone(), user, cause }
            }
            _ => Error::disk(&self.data_dir.dir, cause),
        })
    }

    pub(crate) fn change<T: Send>(
        &self,
        work: impl FnOnce(&DataDir) -> io::Result<T> + Send,
    ) -> Result<T, Error> {
        self.as_owner(|| work(&self.data_dir))
    }
}

/// What [`set_superseded`] was last given.
pub fn superseded(dir: &Path) -> io::Result<Option<Vec<u8>>> {
    read_checked(&DataDir::unlocked(dir).superseded())
}

/// Durably stores or removes the news that another ledger has replaced this directory's.
pub fn set_superseded(dir: &Path, news: Option<&[u8]>) -> io::Result<()> {
    let file = DataDir::unlocked(dir).superseded();
    match news {
        Some(news) => replace(&file, &with_checksum(news)),
        None => fs_err::remove_file(&file).and_then(|()| sync_dir(dir)),
    }
}

/// The note is synced, because a recovery often follows a power loss, and without the note it may
/// count the disk as lost. A torn note fails its checksum, and so only overstates the loss too.
pub(crate) fn note_up_to_date(data_dir: &DataDir, note: &UpToDate) -> io::Result<()> {
    let mut frames = FrameWriter::new(Vec::new())?;
    write_value(&mut frames, note)?;
    let file =
        File::options().write(true).create(true).truncate(false).open(data_dir.up_to_date())?;
    let is_new = file.metadata()?.len() == 0;
    file.write_all_at(&frames.finish()?, 0)?;
    file.sync_data()?;
    if is_new { sync_dir(&data_dir.dir) } else { Ok(()) }
}

fn read_note(data_dir: &DataDir) -> io::Result<Option<UpToDate>> {
    Ok(read_if_present(&data_dir.up_to_date())?.and_then(|bytes| parse_note(&bytes).ok()))
}

/// The end of an earlier, longer note may follow.
fn parse_note(bytes: &[u8]) -> io::Result<UpToDate> {
    read_value(&mut FrameReader::new(bytes)?)
}

pub(crate) fn read_checked(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let damaged = || damage(format!("{} does not match its checksum", path.display()));
    let check = |file: Vec<u8>| checked(&file).map(Vec::from).ok_or_else(damaged);
    read_if_present(path)?.map(check).transpose()
}

pub(crate) fn read_if_present(path: &Path) -> io::Result<Option<Vec<u8>>> {
    path.try_exists()?.then(|| fs_err::read(path)).transpose()
}
