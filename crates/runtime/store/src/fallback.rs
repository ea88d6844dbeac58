//! The older copies of a partition that a replica keeps while its site catches up.
//! [`node::fallbacks`] says why, and which.
//!
//! ```text
//! fallback/GRANT/NAME/PARTITION[.N]   hard links to the files of the old checkpoint, if any
//! fallback/GRANT/NAME/node-state      the topology and the grant, in case the node loses its log
//! fallback/GRANT/NAME/history/        hard links to the archive and its index, if a start has set those aside
//! fallback/GRANT/NAME/log             the group's state and its entries
//! ```
//!
//! `NAME` is `PARTITION-NUMBER-EPOCH-EPOCH`, from the [`FallbackId`]. Data format 16 made one fallback
//! under each grant, and named it `PARTITION`.
//!
//! A checkpoint's file never changes, and the reaper spares one that still has a name. The log's
//! files are shared and reused, so the entries are copied. The archive needs no copy, because it only
//! grows.
//!
//! Invariant: `log` is written last and deleted first, so a fallback that has it is whole.

use std::collections::BTreeMap;
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Weak;

use fs_err::File;
use ledger::{Epoch, PartitionId};
use node::fallbacks::{Changes, FallbackId, Retention, StoredFallback};
use parking_lot::Mutex;
use replication::GroupId;
use replication::disk::{Entry, EntryType, StoredGroup};
use replication::offline::UpToDate;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::archive::{Archive, Segments};
use crate::checkpoint::{self, CheckpointFile, Stack};
use crate::control::{Control, Pacer};
use crate::data_dir::DataDir;
use crate::error::{damage, is_damage};
use crate::files::{
    Reaper, ThrottledWriter, checked, create_dir, replace, sync_dir, with_checksum,
};
use crate::frame::{FrameReader, FrameWriter};
use crate::log::Log;
use crate::offline::read_if_present;
use crate::partitions::Storage;

const LOG: &str = "log";
const NODE_STATE: &str = "node-state";
const HISTORY: &str = "history";
/// The checkpoint waits for this copy, so its pace is brisk.
const BYTES_PER_SECOND: u64 = 128_000_000;

/// The start of the file `log`. The entries follow it.
#[derive(Deserialize, Serialize)]
struct Header {
    checkpoint_index: Option<u64>,
    /// Nothing reads this.
    reserved: Option<UpToDate>,
    state: Vec<u8>,
    entries: usize,
}

/// An entry's index, its term, whether it changes the membership, its context and its data.
type EntryItem = (u64, u64, bool, Vec<u8>, Vec<u8>);

/// A running store's part in keeping fallbacks.
#[derive(Default)]
pub struct Keeper {
    pub wanted: Mutex<Retention>,
    /// Held while one is made or deleted.
    changing: Mutex<KeptCheckpoints>,
}

/// The checkpoint of each fallback that this process has made, by its directory. This keeps no file open,
/// because nothing bounds the number of fallbacks.
#[derive(Default)]
struct KeptCheckpoints(BTreeMap<PathBuf, (PartitionId, Vec<Weak<CheckpointFile>>)>);

impl KeptCheckpoints {
    /// Deletes a fallback while its large files are open, so that the reaper frees them gradually.
    fn remove_dir(&mut self, dir: &Path, reaper: &Reaper) -> io::Result<()> {
        let (mut unused, mut in_use) = (vec![dir.join(LOG)], Vec::new());
        if let Some((partition, files)) = self.0.remove(dir) {
            for (place, file) in files.iter().enumerate() {
                // A second handle would let the reaper truncate a file that a peer is still being sent.
                match file.upgrade() {
                    Some(file) => in_use.push(file),
                    None => unused.push(checkpoint::path(dir, partition, place)),
                }
            }
        }
        let unused =
            Vec::from_iter(unused.iter().flat_map(|it| File::options().write(true).open(it)));
        remove_dir(dir)?;
        sync_dir(dir.parent().expect("it is in its grant's directory"))?;
        unused.into_iter().for_each(|file| reaper.close(file));
        drop(in_use);
        Ok(())
    }
}

/// The parts of a store that make a fallback. A disaster recovery has them without a running store.
#[derive(Clone, Copy)]
pub struct Maker<'a> {
    pub data_dir: &'a DataDir,
    pub log: &'a Log,
    pub fallbacks: &'a Keeper,
    pub control: &'a Control,
    pub reaper: &'a Reaper,
}

impl<'a> From<&'a Storage> for Maker<'a> {
    fn from(Storage { data_dir, log, fallbacks, control, reaper, .. }: &'a Storage) -> Self {
        Self { data_dir, log, fallbacks, control, reaper }
    }
}

/// Makes a fallback of a checkpoint that is about to be replaced, if one is needed, and deletes the
/// partition's needless ones. The caller keeps the checkpoint from changing meanwhile, and so the log
/// from being compacted beyond it.
pub fn keep<'a>(
    storage: impl Into<Maker<'a>>,
    partition: PartitionId,
    old: Option<&Stack>,
    (new_index, new_epoch): (u64, Epoch),
) -> io::Result<()> {
    let storage: Maker = storage.into();
    let (data_dir, mut kept) = (storage.data_dir, storage.fallbacks.changing.lock());
    let wanted = storage.fallbacks.wanted.lock().clone();
    let mut stored = Vec::new();
    for (id, dir) in list(data_dir, partition)? {
        if is_finished(&dir)? {
            // A killed process may have renamed its log into place, and not yet made that durable.
            sync_dir(&dir)?;
            stored.push(id);
        } else {
            kept.remove_dir(&dir, storage.reaper)?;
        }
    }
    let old_epoch = old.map(|stack| stack.header().epoch).unwrap_or_default();
    let Changes { make: new, delete } = wanted.before_replacing(&stored, (old_epoch, new_epoch));
    delete
        .into_iter()
        .try_for_each(|id| kept.remove_dir(&dir_of(data_dir, partition, id), storage.reaper))?;
    let Some(id) = new else { return Ok(()) };
    make(storage, partition, id, old, new_index)?;
    let dir = dir_of(data_dir, partition, id);
    if let Some(old) = old
        && is_finished(&dir)?
    {
        kept.0.insert(dir, (partition, old.downgrade()));
    }
    Ok(())
}

fn make(
    storage: Maker,
    partition: PartitionId,
    id: FallbackId,
    old: Option<&Stack>,
    new_index: u64,
) -> io::Result<()> {
    let data_dir = storage.data_dir;
    let checkpoint_index = old.map(|stack| stack.header().applied.index);
    // A log that follows a gap is of use only with the checkpoint that is about to close it. A fallback
    // without its entries would keep that one from being made. But if the new checkpoint is beyond the
    // whole log, the old one is all that can be kept.
    let copy = storage.log.copy(GroupId(partition.0), checkpoint_index, new_index)?;
    let Some(StoredGroup { state, entries, .. }) = copy else { return Ok(()) };

    let dir = dir_of(data_dir, partition, id);
    create_dir(&dir)?;
    link(&data_dir.checkpoints(), &dir, partition, old)?;
    // This is read after the entries, so that its topology has every machine that they name.
    if let Some(node_state) = storage.log.node_state() {
        replace(&dir.join(NODE_STATE), &with_checksum(&node_state))?;
    }
    let header = Header { checkpoint_index, reserved: None, state, entries: entries.len() };
    write_log(&dir, &header, Pacer::new(storage.control, BYTES_PER_SECOND), |frames| {
        for Entry { index, term, entry_type, context, data, .. } in &entries {
            let is_conf_change = *entry_type != Default::default();
            write_item(frames, &(index, term, is_conf_change, &context[..], &data[..]))?;
        }
        Ok(())
    })?;
    tracing::info!(partition = partition.0, "keeping a fallback until this site has caught up");
    Ok(())
}

/// Makes the file `log`, atomically and durably.
fn write_log(
    dir: &Path,
    header: &Header,
    pacer: Pacer,
    write_entries: impl FnOnce(&mut FrameWriter<ThrottledWriter>) -> io::Result<()>,
) -> io::Result<()> {
    let draft = dir.join(LOG).with_extension("draft");
    let write = || {
        let mut frames = FrameWriter::new(ThrottledWriter::new(File::create(&draft)?, pacer))?;
        write_item(&mut frames, header)?;
        write_entries(&mut frames)?;
        frames.finish()?.file.sync_all()
    };
    // The draft may be what has filled the disk.
    write().inspect_err(|_| drop(fs_err::remove_file(&draft)))?;
    fs_err::rename(draft, dir.join(LOG))?;
    sync_dir(dir)
}

/// Deletes the fallbacks of the outages that have ended.
pub fn remove_outdated(storage: &Storage) -> io::Result<()> {
    let mut kept = storage.fallbacks.changing.lock();
    let present = storage.fallbacks.wanted.lock().fallbacks.outage;
    for grant in grants(&storage.data_dir)?.into_iter().filter(|&grant| grant < present) {
        let dir = dir_of_grant(&storage.data_dir, grant);
        fs_err::read_dir(&dir)?
            .try_for_each(|entry| kept.remove_dir(&entry?.path(), &storage.reaper))?;
        fs_err::remove_dir(dir)?;
    }
    Ok(())
}

/// Deletes the fallbacks of a partition that is leaving a running node.
pub fn release(storage: &Storage, partition: PartitionId) -> io::Result<()> {
    let _changing = storage.fallbacks.changing.lock();
    remove(&storage.data_dir, partition, 0)
}

/// Deletes a partition's fallback with the number `first`, and all later ones.
pub fn remove(data_dir: &DataDir, partition: PartitionId, first: u64) -> io::Result<()> {
    let mut later = list(data_dir, partition)?.into_iter().filter(|(id, _)| id.number >= first);
    later.try_for_each(|(_, dir)| remove_dir(&dir))
}

/// Reads a partition's fallback with this number, and checks all that a start would need of it.
pub fn read(
    data_dir: &DataDir,
    partition: PartitionId,
    number: u64,
) -> io::Result<Option<StoredFallback>> {
    let Some((id, dir)) = finished(data_dir, partition, number)? else { return Ok(None) };
    let mut frames = FrameReader::new(BufReader::new(File::open(dir.join(LOG))?))?;
    let Header { checkpoint_index, state, entries, .. } = read_item(&mut frames)?;
    let read_entry = |_| {
        let (index, term, is_conf_change, context, data): EntryItem = read_item(&mut frames)?;
        let entry_type =
            if is_conf_change { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
        let (context, data) = (context.into(), data.into());
        Ok(Entry { index, term, entry_type, context, data, ..Entry::default() })
    };
    let entries = (0..entries).map(read_entry).collect::<io::Result<_>>()?;
    frames.finish()?;

    let stack = Stack::open(&dir, partition, None)?;
    let header = stack.as_ref().map(Stack::header);
    if header.map(|header| header.applied.index) != checkpoint_index {
        return Err(damage(format!("{} lacks a file of its checkpoint", dir.display())));
    }
    if let Some(stack) = &stack {
        own_history(data_dir, &dir, partition, stack)?;
        stack.files().iter().try_for_each(|file| file.verify_checksums())?;
    }
    // The rest is of use without this file, as long as the node has its log.
    let node_state = read_if_present(&dir.join(NODE_STATE))?;
    Ok(Some(StoredFallback {
        id,
        node_state: node_state.as_deref().and_then(checked).map(Vec::from),
        log: StoredGroup { group: GroupId(partition.0), state, entries },
        checkpoint: header.map(|header| (header.applied.clone(), header.epoch)),
    }))
}

/// Whether the partition's first fallback has neither a checkpoint nor an entry. The disk then has nothing from
/// before the outage.
pub fn begin_with_an_empty_disk(data_dir: &DataDir, partition: PartitionId) -> io::Result<bool> {
    let Some((_, dir)) = list(data_dir, partition)?.into_iter().next() else { return Ok(false) };
    let mut frames = FrameReader::new(BufReader::new(File::open(dir.join(LOG))?))?;
    let Header { checkpoint_index, entries, .. } = read_item(&mut frames)?;
    Ok(checkpoint_index.is_none() && entries == 0)
}

/// Makes the fallback's checkpoint the partition's own again. The partition must have none.
pub fn link_back(data_dir: &DataDir, partition: PartitionId, number: u64) -> io::Result<()> {
    let Some((_, dir)) = finished(data_dir, partition, number)? else { return Ok(()) };
    // A start that cannot read the log sets this whole directory aside.
    create_dir(&data_dir.checkpoints())?;
    let stack = Stack::open(&dir, partition, None)?;
    if let Some(stack) = &stack
        && let Some(own) = own_history(data_dir, &dir, partition, stack)?
    {
        link_history(&own, data_dir, partition)?;
    }
    link(&dir, &data_dir.checkpoints(), partition, stack.as_ref())
}

/// Gives the partition's archive and index to each fallback that relies on them, because a start is about
/// to set them aside. The watermark names the objects, and only the index knows their IDs.
pub fn inherit_history(data_dir: &DataDir, partition: PartitionId) -> io::Result<()> {
    for (_, dir) in list(data_dir, partition)? {
        let relies = Stack::open(&dir, partition, None).and_then(|stack| match stack {
            Some(stack) => Ok(own_history(data_dir, &dir, partition, &stack)?.is_none()),
            None => Ok(false),
        });
        if relies.or_else(|error| if is_damage(&error) { Ok(false) } else { Err(error) })? {
            let (draft, history) = (dir.join(HISTORY).with_extension("draft"), dir.join(HISTORY));
            link_history(data_dir, &DataDir::unlocked(&draft), partition)?;
            remove_dir(&history)?;
            fs_err::rename(draft, history)?;
            sync_dir(&dir)?;
        }
    }
    Ok(())
}

/// What the fallback in `dir` has inherited, or `None` if it relies on the partition's archive. Fails as damaged if
/// neither reaches its checkpoint. An inherited archive with a gap below that does not count, because no plan knows of that gap.
fn own_history(
    data_dir: &DataDir,
    dir: &Path,
    partition: PartitionId,
    stack: &Stack,
) -> io::Result<Option<DataDir>> {
    let (own, end) = (DataDir::unlocked(&dir.join(HISTORY)), stack.header().archive_end);
    if own.dir.try_exists()? {
        match Archive::verify_len(&own, partition, end)
            .and_then(|()| Segments::open(own.archive(partition)))
        {
            Ok(segments) if segments.gap().is_none_or(|gap| end <= gap.bytes.start) => {
                return Ok(Some(own));
            }
            Err(error) if !is_damage(&error) => return Err(error),
            _ => {}
        }
    }
    Archive::verify_len(data_dir, partition, end).map(|()| None)
}

/// Replaces the archive and the index in `to`. If it is interrupted, it must be done again.
fn link_history(from: &DataDir, to: &DataDir, partition: PartitionId) -> io::Result<()> {
    for place in [DataDir::index, DataDir::archive] {
        let (from, to) = (place(from, partition), place(to, partition));
        remove_dir(&to)?;
        create_dir(&to)?;
        if from.try_exists()? {
            for entry in fs_err::read_dir(from)? {
                let entry = entry?;
                fs_err::hard_link(entry.path(), to.join(entry.file_name()))?;
            }
        }
        sync_dir(&to)?;
    }
    Ok(())
}

/// Replaces the node's state in each fallback that has one.
pub fn replace_node_state(data_dir: &DataDir, node_state: &[u8]) -> io::Result<()> {
    for partition in data_dir.partitions()? {
        for (_, dir) in list(data_dir, partition)? {
            if dir.join(NODE_STATE).try_exists()? {
                replace(&dir.join(NODE_STATE), &with_checksum(node_state))?;
            }
        }
    }
    Ok(())
}

/// Gives the log's topology to each fallback that has none, as those of data format 16.
pub fn add_node_state(storage: &Storage) -> io::Result<()> {
    let Some(node_state) = storage.log.node_state() else { return Ok(()) };
    for partition in storage.data_dir.partitions()? {
        for (_, dir) in list(&storage.data_dir, partition)? {
            if is_finished(&dir)? && !dir.join(NODE_STATE).try_exists()? {
                replace(&dir.join(NODE_STATE), &with_checksum(&node_state))?;
            }
        }
    }
    Ok(())
}

fn link(from: &Path, to: &Path, partition: PartitionId, stack: Option<&Stack>) -> io::Result<()> {
    for place in 0..stack.map_or(0, |stack| stack.files().len()) {
        let [old, new] = [from, to].map(|dir| checkpoint::path(dir, partition, place));
        fs_err::hard_link(old, new)?;
    }
    sync_dir(to)
}

/// A partition's fallback with this number and its directory, if there is a whole one.
fn finished(
    data_dir: &DataDir,
    partition: PartitionId,
    number: u64,
) -> io::Result<Option<(FallbackId, PathBuf)>> {
    for (id, dir) in list(data_dir, partition)? {
        if id.number == number && is_finished(&dir)? {
            return Ok(Some((id, dir)));
        }
    }
    Ok(None)
}

fn is_finished(dir: &Path) -> io::Result<bool> {
    dir.join(LOG).try_exists()
}

/// A partition's fallbacks and their directories, oldest first, with the unfinished ones.
pub fn list(data_dir: &DataDir, partition: PartitionId) -> io::Result<Vec<(FallbackId, PathBuf)>> {
    let mut found = Vec::new();
    for grant in grants(data_dir)? {
        for entry in fs_err::read_dir(dir_of_grant(data_dir, grant))? {
            let entry = entry?;
            let id = parse_name(&entry.file_name().to_string_lossy(), partition, grant);
            found.extend(id.map(|id| (id, entry.path())));
        }
    }
    found.sort();
    Ok(found)
}

fn parse_name(name: &str, partition: PartitionId, grant: u64) -> Option<FallbackId> {
    let numbers: Vec<u64> = name.split('-').map(|it| it.parse().ok()).collect::<Option<_>>()?;
    match *numbers.strip_prefix(&[partition.0.into()])? {
        [] => Some(FallbackId { number: grant, grant, epochs: None }),
        [number, own, next] => {
            Some(FallbackId { number, grant, epochs: Some((Epoch(own), Epoch(next))) })
        }
        _ => None,
    }
}

fn dir_of(data_dir: &DataDir, PartitionId(partition): PartitionId, id: FallbackId) -> PathBuf {
    dir_of_grant(data_dir, id.grant).join(match id.epochs {
        Some((own, next)) => format!("{partition}-{}-{own}-{next}", id.number),
        None => partition.to_string(),
    })
}

fn dir_of_grant(data_dir: &DataDir, grant: u64) -> PathBuf {
    data_dir.fallbacks().join(grant.to_string())
}

/// The numbers of the grants under which fallbacks were made, oldest first.
fn grants(data_dir: &DataDir) -> io::Result<Vec<u64>> {
    let mut grants = Vec::new();
    if data_dir.fallbacks().try_exists()? {
        for entry in fs_err::read_dir(data_dir.fallbacks())? {
            grants.extend(entry?.file_name().to_string_lossy().parse::<u64>().ok());
        }
    }
    grants.sort();
    Ok(grants)
}

fn remove_dir(dir: &Path) -> io::Result<()> {
    if dir.join(LOG).try_exists()? {
        fs_err::remove_file(dir.join(LOG))?;
        sync_dir(dir)?;
    }
    if dir.try_exists()? { fs_err::remove_dir_all(dir) } else { Ok(()) }
}

/// Unlike `frame::write_value`, this has no limit on the length.
fn write_item(sink: &mut impl Write, item: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(item).map_err(io::Error::other)?;
    sink.write_all(&(bytes.len() as u64).to_le_bytes())?;
    sink.write_all(&bytes)
}

fn read_item<T: DeserializeOwned>(source: &mut impl Read) -> io::Result<T> {
    let (mut len, mut bytes) = ([0; 8], Vec::new());
    source.read_exact(&mut len)?;
    source.take(u64::from_le_bytes(len)).read_to_end(&mut bytes)?;
    Ok(ledger::decode_exact(&bytes)?)
}
