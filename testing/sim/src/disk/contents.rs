//! The durable contents of a disk. They survive a crash, and they are what a snapshot of the disk
//! copies.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::rc::Rc;

use ledger::{ArchiveOffset, CheckpointImage, Epoch, Partition, PartitionId, Watermark};
use node::disk::{Checkpoint, Stored};
use node::fallbacks::{FallbackId, Retention};
use replication::disk::{
    Entry, GroupWrite, LogRead, LogWrite, Remnants, StoredGroup, StoredLog, UNKNOWN_END,
};
use replication::offline::clearing;
use replication::simulation::{Grant, stored_grant};
use replication::{Applied, GroupId, LogId};

use super::archive::Archive;
use crate::failure::check;
use crate::recovery::Metadata;
use crate::rng::SimRng;

#[derive(Clone, Default)]
pub struct Contents {
    pub bootstrap: bool,
    pub metadata: Metadata,
    pub node_state: Option<Vec<u8>>,
    pub logs: BTreeMap<GroupId, Log>,
    pub lost_ends: BTreeMap<GroupId, LogId>,
    /// What is intact in the logs that have been set aside, before their last damage. Nobody deletes it.
    pub remnants: BTreeMap<GroupId, Remnants>,
    pub partitions: BTreeMap<PartitionId, PartitionFiles>,
    pub last_write: Rc<LastWrite>,
}

/// What it takes to undo the log's last write.
#[derive(Default)]
pub struct LastWrite {
    lost_ends: BTreeMap<GroupId, LogId>,
    groups: Vec<(GroupId, Undo)>,
}

struct Undo {
    state: Vec<u8>,
    replaced: Vec<Entry>,
    appended: usize,
    compacted: Vec<Entry>,
}

#[derive(Clone, Default)]
pub struct Log {
    pub state: Vec<u8>,
    pub entries: VecDeque<Entry>,
    /// The entries that it had, if its last write cleared it.
    pub cleared: Vec<LogId>,
}

/// A partition's files.
#[derive(Clone, Default)]
pub struct PartitionFiles {
    pub checkpoint: Option<Rc<CheckpointFile>>,
    /// Only the part below the checkpoint's `archive_end` is certain to survive a crash.
    pub archive: Archive,
    /// The records below it count as deleted.
    pub watermark: Watermark,
    pub fallbacks: BTreeMap<FallbackId, Rc<Fallback>>,
}

/// An older checkpoint and the log after it. See [`node::fallbacks`].
#[derive(Clone)]
pub struct Fallback {
    pub checkpoint: Option<Rc<CheckpointFile>>,
    pub log: StoredGroup,
    pub node_state: Option<Vec<u8>>,
}

pub struct CheckpointFile {
    pub applied: Applied,
    pub epoch: Epoch,
    pub archive_end: ArchiveOffset,
    pub image: Vec<u8>,
}

impl Contents {
    /// Returns what a process reads from this disk when it starts.
    pub fn load(&self) -> Stored {
        Stored {
            log: StoredLog {
                bootstrap: self.bootstrap,
                node_state: self.node_state.clone(),
                groups: self.logs.keys().map(|&group| self.load_group(group)).collect(),
                lost_ends: self.lost_ends.clone(),
                remnants: self.remnants.clone(),
            },
            checkpoints: self
                .partitions
                .values()
                .filter_map(|it| Some(it.checkpoint.as_ref()?.load()))
                .collect(),
            missing_history: (self.partitions.iter())
                .map(|(&partition, files)| (partition, files.archive.missing()))
                .filter(|&(_, bytes)| bytes > 0)
                .collect(),
        }
    }

    fn load_group(&self, group: GroupId) -> StoredGroup {
        let (log, from) = (self.logs.get(&group), self.checkpoint_index(group));
        let entries = log.iter().flat_map(|log| &log.entries).filter(|entry| entry.index >= from);
        let state = log.map_or_else(|| clearing(group).state, |log| log.state.clone());
        StoredGroup { group, state, entries: entries.cloned().collect() }
    }

    /// Stores a checkpoint. If the stored one is later, keeps that one and returns false.
    pub fn store(
        &mut self,
        partition: PartitionId,
        file: Rc<CheckpointFile>,
        wanted: &Retention,
    ) -> bool {
        let group = GroupId(partition.0);
        self.files(partition).archive.publish(file.archive_end);
        if self.checkpoint_index(group) > file.applied.index {
            return false;
        }
        let old_epoch = self.checkpoint(partition).map(|it| it.epoch).unwrap_or_default();
        let fallbacks = &mut self.files(partition).fallbacks;
        let stored: Vec<_> = fallbacks.keys().copied().collect();
        let changes = wanted.before_replacing(&stored, (old_epoch, file.epoch));
        fallbacks.retain(|id, _| !changes.delete.contains(id));
        if let Some(id) = changes.make.filter(|_| !self.has_gap_in(group)) {
            let fallback = Fallback {
                checkpoint: self.checkpoint(partition).cloned(),
                log: self.load_group(group),
                node_state: self.node_state.clone(),
            };
            self.files(partition).fallbacks.insert(id, fallback.into());
        }
        self.files(partition).checkpoint = Some(file);
        true
    }

    /// Replaces a partition's checkpoint and log with its fallback of this number, or with nothing if it
    /// has none. The later fallbacks are deleted.
    pub fn revert(&mut self, group: GroupId, number: u64, lacks_topology: bool) {
        let files = self.files(PartitionId(group.0));
        files.fallbacks.retain(|id, _| id.number <= number);
        let fallback = files.fallbacks.iter().find(|(id, _)| id.number == number);
        let fallback = fallback.map(|(_, it)| it.clone());
        files.checkpoint = fallback.as_ref().and_then(|it| it.checkpoint.clone());
        let node_state = fallback.as_ref().and_then(|it| it.node_state.clone());
        let write = fallback.map_or_else(|| clearing(group), |it| it.log.clone().into_write());
        self.write(LogWrite {
            node_state: node_state.filter(|_| lacks_topology),
            groups: vec![write],
        });
        self.reopen();
    }

    /// Forgets which archive bytes the last process had confirmed, since that is not stored.
    pub fn reopen(&mut self) {
        self.partitions.values_mut().for_each(|files| files.reopen(files.archive.end()));
    }

    /// Returns what the real store keeps when it cannot read the log: the
    /// archives, and no logs or checkpoints.
    pub fn archives_alone(&self) -> Self {
        let mut partitions = self.partitions.clone();
        partitions.values_mut().for_each(|files| files.checkpoint = None);
        let metadata = Metadata { up_to_date: None, ..self.metadata.clone() };
        Self { partitions, metadata, ..Self::default() }
    }

    /// Returns what the real store keeps when it finds one checkpoint corrupt.
    pub fn without_checkpoint(&self, partition: PartitionId) -> Self {
        let mut contents = self.clone();
        if contents.partitions.get_mut(&partition).and_then(|it| it.checkpoint.take()).is_some() {
            (contents.bootstrap, contents.metadata.up_to_date) = (false, None);
        }
        contents
    }

    /// Returns what the real store loads when an entry between the checkpoint and the last is corrupt.
    pub fn after_a_damaged_entry(&self, group: GroupId, rng: &mut SimRng) -> Self {
        let between = self.checkpoint_index(group).max(1) + 1..self.last_index(group);
        if between.is_empty() {
            self.clone()
        } else {
            self.after_damage_at(group, rng.within(between))
        }
    }

    pub fn after_damage_at(&self, group: GroupId, damaged: u64) -> Self {
        let mut contents = Self { last_write: Rc::default(), ..self.clone() };
        let log = contents.logs.get_mut(&group).expect("the entry is in a log");
        let before = log.entries.iter().filter(|entry| entry.index < damaged);
        let remnants = contents.remnants.entry(group).or_default();
        remnants.extend(before.map(|entry| (entry.index, entry.clone())));
        log.entries.retain(|entry| entry.index > damaged);
        (contents.bootstrap, contents.metadata.up_to_date) = (false, None);
        contents
    }

    /// Returns what the real store loads when the entries from `index` to the last are corrupt.
    pub fn after_a_damaged_end(&self, group: GroupId, index: u64) -> Self {
        if self.is_last_write_from(group, index) {
            return self.without_last_write();
        }
        let mut contents = self.clone();
        let entries = contents.logs.get_mut(&group).map(|log| &mut log.entries);
        if let Some(entries) = entries.filter(|it| it.back().is_some_and(|it| it.index >= index)) {
            let last = entries.back().map(|it| LogId { term: it.term, index: it.index });
            entries.retain(|entry| entry.index < index);
            let lost_end = last.max(self.lost_ends.get(&group).copied());
            contents.lost_ends.extend(lost_end.map(|end| (group, end)));
            contents.last_write = Rc::default();
            (contents.bootstrap, contents.metadata.up_to_date) = (false, None);
        }
        contents
    }

    /// Whether the very last write stored all the entries from `index` on.
    fn is_last_write_from(&self, group: GroupId, index: u64) -> bool {
        let writes = self.last_write.groups.iter().filter(|(of, _)| *of == group);
        let appended = writes.map(|(_, undo)| undo.appended as u64).sum();
        (1..=appended).contains(&(self.last_index(group) + 1).saturating_sub(index))
    }

    /// The real store drops that write for every group, and knows only that something is lost.
    fn without_last_write(&self) -> Self {
        let mut contents = Self { last_write: Rc::default(), ..self.clone() };
        for (group, undo) in self.last_write.groups.iter().rev() {
            contents.logs.get_mut(group).expect("it was written").undo(undo);
        }
        contents.logs.retain(|_, log| !log.state.is_empty());
        contents.lost_ends = self.last_write.lost_ends.clone();
        contents.note_truncation();
        contents
    }

    /// Returns what the real store loads when its log has been truncated to what it was in `earlier`.
    /// The second copy of the node's state shows that something is lost.
    pub fn after_truncation_to(&self, earlier: &Self) -> Self {
        let (logs, last_write) = (earlier.logs.clone(), Rc::default());
        let mut contents = Self { logs, last_write, ..self.clone() };
        contents.note_truncation();
        contents
    }

    fn note_truncation(&mut self) {
        (self.bootstrap, self.metadata.up_to_date) = (false, None);
        self.lost_ends.extend(self.logs.keys().map(|&group| (group, UNKNOWN_END)));
    }

    /// Whether some log begins beyond its checkpoint. A disaster recovery refuses such a disk.
    pub fn has_gap(&self) -> bool {
        self.logs.keys().any(|&group| self.has_gap_in(group))
    }

    /// The real store looks for a gap only in a partition that has a directory.
    pub fn has_gap_beside_files(&self) -> bool {
        self.partitions.keys().any(|partition| self.has_gap_in(GroupId(partition.0)))
    }

    fn has_gap_in(&self, group: GroupId) -> bool {
        let first = self.logs.get(&group).and_then(|log| log.entries.front());
        first.is_some_and(|first| first.index > self.checkpoint_index(group).max(1) + 1)
    }

    pub fn write(&mut self, write: LogWrite) {
        let lost_ends = self.lost_ends.clone();
        self.node_state = write.node_state.or(self.node_state.take());
        let mut groups = Vec::new();
        for write in write.groups {
            let (group, log) = (write.group, self.logs.entry(write.group).or_default());
            let [before, last] = [log.entries.back(), write.entries.last()]
                .map(|entry| entry.map(|it| LogId { term: it.term, index: it.index }));
            let stays = |end| if end == UNKNOWN_END { last <= before } else { Some(end) > last };
            self.lost_ends.retain(|&of, end| of != group || stays(*end) && !write.forgets_loss);
            groups.push((group, log.write(write)));
        }
        self.last_write = LastWrite { lost_ends, groups }.into();
    }

    pub fn read(&self, LogRead { group, from, to, bytes_max }: LogRead) -> Vec<Entry> {
        let mut bytes = 0;
        let stored = (from..to).map_while(|index| self.entry(group, index));
        let fitting = stored.take_while(|entry| {
            bytes += entry.data.len();
            entry.index == from || bytes <= bytes_max
        });
        fitting.cloned().collect()
    }

    pub fn files(&mut self, partition: PartitionId) -> &mut PartitionFiles {
        self.partitions.entry(partition).or_default()
    }

    pub fn checkpoint(&self, partition: PartitionId) -> Option<&Rc<CheckpointFile>> {
        self.partitions.get(&partition)?.checkpoint.as_ref()
    }

    /// Whether a committed entry is here, in the log or as part of a checkpoint.
    pub fn holds(&self, group: GroupId, index: u64, term: u64) -> bool {
        self.checkpoint_index(group) >= index
            || self.entry(group, index).is_some_and(|entry| entry.term == term)
    }

    /// Whether the entry was in the log when that was cleared, and nothing has been written to it since.
    pub fn held_until_cleared(&self, group: GroupId, index: u64, term: u64) -> bool {
        self.logs.get(&group).is_some_and(|log| log.cleared.contains(&LogId { index, term }))
    }

    pub fn entry(&self, group: GroupId, index: u64) -> Option<&Entry> {
        let entries = &self.logs.get(&group)?.entries;
        entries.get(index.checked_sub(entries.front()?.index)? as usize)
    }

    pub fn grant(&self) -> Grant {
        self.node_state.as_deref().map(stored_grant).unwrap_or_default()
    }

    pub fn last_index(&self, group: GroupId) -> u64 {
        let last = self.logs.get(&group).and_then(|log| log.entries.back());
        last.map_or(self.checkpoint_index(group), |entry| entry.index)
    }

    /// The size of the log through its last command, and the size of the entries after that.
    pub fn log_bytes(&self, group: GroupId) -> (u64, u64) {
        let entries = self.logs.get(&group).into_iter().flat_map(|log| &log.entries);
        let stored = StoredLog { node_state: self.node_state.clone(), ..StoredLog::default() };
        let cuts = stored.topology().map(|it| it.log_cuts().to_vec()).unwrap_or_default();
        entries.fold((0, 0), |(used, idle), Entry { data, term, .. }| {
            let idle = idle + data.len() as u64;
            let commands = || node::entry::decode(data, *term, &cuts).commands;
            let has_commands = !data.is_empty() && !commands().is_empty();
            if has_commands { (used + idle, 0) } else { (used, idle) }
        })
    }

    pub fn checkpoint_index(&self, group: GroupId) -> u64 {
        self.checkpoint(PartitionId(group.0)).map_or(0, |file| file.applied.index)
    }
}

impl Log {
    fn write(&mut self, write: GroupWrite) -> Undo {
        let first = if write.clear { Some(0) } else { write.entries.first().map(|it| it.index) };
        let kept = self.entries.partition_point(|it| first.is_none_or(|first| it.index < first));
        let (replaced, appended) =
            (Vec::from_iter(self.entries.drain(kept..)), write.entries.len());
        let id = |entry: &Entry| LogId { index: entry.index, term: entry.term };
        self.cleared = replaced.iter().filter(|_| write.clear).map(id).collect();
        for entry in write.entries {
            let follows = self.entries.back().is_none_or(|last| last.index + 1 == entry.index);
            check!(follows, "entry {} leaves a hole in the log of {:?}", entry.index, write.group);
            self.entries.push_back(entry);
        }
        let dropped = self.entries.partition_point(|it| Some(it.index) < write.compact_below);
        let compacted = self.entries.drain(..dropped).collect();
        Undo { state: mem::replace(&mut self.state, write.state), replaced, appended, compacted }
    }

    fn undo(&mut self, undo: &Undo) {
        undo.compacted.iter().rev().for_each(|entry| self.entries.push_front(entry.clone()));
        self.entries.truncate(self.entries.len() - undo.appended);
        self.entries.extend(undo.replaced.iter().cloned());
        self.state = undo.state.clone();
    }
}

impl PartitionFiles {
    /// Like the real store, a start sets aside an archive that begins after its checkpoint.
    pub fn reopen(&mut self, kept: ArchiveOffset) {
        if self.watermark.offset() > self.synced_end() {
            check!(
                self.checkpoint.is_none(),
                "a disk has gone back to a checkpoint below its watermark"
            );
            (self.archive, self.watermark) = Default::default();
        }
        self.archive.reopen(self.synced_end(), kept);
    }

    pub fn synced_end(&self) -> ArchiveOffset {
        self.checkpoint.as_ref().map_or_else(Default::default, |file| file.archive_end)
    }
}

impl CheckpointFile {
    pub fn new(applied: Applied, image: CheckpointImage) -> Self {
        Self {
            applied,
            epoch: image.epoch(),
            archive_end: image.archive_end(),
            image: bytes_of(image),
        }
    }

    pub fn load(&self) -> Checkpoint {
        let ledger = Partition::read_from(&mut self.image.as_slice()).expect("an image reads back");
        Checkpoint { applied: self.applied.clone(), ledger }
    }
}

pub fn bytes_of(image: CheckpointImage) -> Vec<u8> {
    let mut bytes = Vec::new();
    image.write_to(&mut bytes).expect("a vector takes any image");
    bytes
}
