//! A disk that does a node's jobs in memory. It keeps the promises of [`node::disk`] and no others:
//! jobs finish in any order, lookups lag, and a crash keeps or loses whatever was under way.

mod contents;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use ledger::{ArchivePosition, PartitionId, Reading, Record};
use node::Time;
use node::disk::{ArchiveRead, Done, Finding, Lookup};
use replication::disk::{LogRead, LogWrite};
use replication::{GroupId, NodeId};

pub use self::contents::{CheckpointFile, Contents, bytes_of};
use crate::dice::{Dice, ms};
use crate::failure::check;

/// Work in flight.
pub enum Task {
    /// With how long it takes.
    WriteLog(LogWrite, Time),
    ReadLog(LogRead),
    Archive(PartitionId, ArchivePosition),
    Checkpoint(PartitionId, Rc<CheckpointFile>),
    /// The checkpoint is the one that the peer had when the copy began.
    Fetch {
        partition: PartitionId,
        from: NodeId,
        file: Rc<CheckpointFile>,
    },
    Release(PartitionId),
    /// News that changes nothing on the disk.
    Report(Done),
}

pub struct Disk {
    pub contents: Contents,
    /// How long a sync takes. Other work takes a multiple of it.
    pub sync: Duration,
    pub hung_until: Time,
    pub unreadable_percent: u32,
    /// In order of when they finish.
    tasks: Vec<(Time, Task)>,
    /// How far each archive will reach once its batches in flight are written.
    accepted: BTreeMap<PartitionId, ArchivePosition>,
}

impl Disk {
    pub fn new(contents: Contents, sync: Duration) -> Self {
        let (tasks, accepted) = Default::default();
        Self { contents, sync, hung_until: Time::ZERO, unreadable_percent: 0, tasks, accepted }
    }

    pub fn write_log(&mut self, now: Time, write: LogWrite, dice: &mut Dice) {
        check!(!self.any(|task| matches!(task, Task::WriteLog(..))), "two log writes are in flight");
        let takes = self.sync / 2 + dice.up_to(self.sync);
        self.begin(now + takes, Task::WriteLog(write, takes));
    }

    pub fn read_log(&mut self, now: Time, read: LogRead, dice: &mut Dice) {
        let damaged = dice.percent(self.unreadable_percent);
        let task = if damaged { Task::Report(Done::LogRead(read, Vec::new())) } else { Task::ReadLog(read) };
        self.begin(now + dice.up_to(4 * self.sync), task);
    }

    pub fn archive(
        &mut self,
        now: Time,
        partition: PartitionId,
        span: [ArchivePosition; 2],
        dice: &mut Dice,
    ) {
        let accepted = self.accepted.entry(partition).or_default();
        let held = self.contents.shelf(partition).archive_end.max(*accepted);
        check!(span[0] <= held, "a batch at {:?} leaves a gap in an archive that ends at {held:?}", span[0]);
        *accepted = held.max(span[1]);
        self.begin(now + dice.up_to(self.sync + ms(10)), Task::Archive(partition, span[1]));
    }

    /// `find` searches the true archive up to a position. The findings are made now and told later, when
    /// they may be out of date.
    pub fn look_up(
        &mut self,
        now: Time,
        lookups: Vec<Lookup>,
        dice: &mut Dice,
        find: impl Fn(Lookup, ArchivePosition) -> Finding,
    ) {
        let mut findings = Vec::new();
        for lookup in lookups {
            let end = self.contents.shelf(lookup.partition).archive_end;
            let unreadable = dice.percent(self.unreadable_percent);
            findings.push((lookup, if unreadable { Finding::Unreadable } else { find(lookup, end) }));
        }
        while !findings.is_empty() {
            let some = findings.split_off(dice.within(0..findings.len()));
            let longest = if dice.percent(2) { ms(50) } else { self.sync / 4 };
            self.begin(now + dice.up_to(longest), Task::Report(Done::LookedUp(some)));
        }
    }

    /// `record_at` reads the true archive, of which this disk has only what it has been given.
    pub fn read_archive(
        &mut self,
        now: Time,
        readings: Vec<(ArchiveRead, Reading)>,
        dice: &mut Dice,
        record_at: impl Fn(PartitionId, ArchivePosition) -> Record,
    ) {
        for (read @ ArchiveRead { partition, .. }, reading) in readings {
            let accepted = self.accepted.get(&partition).copied().unwrap_or_default();
            let held = self.contents.shelf(partition).archive_end.max(accepted);
            let excerpt = reading.run(&mut |at| (at < held).then(|| record_at(partition, at)));
            check!(excerpt.is_some(), "p{}: a reading strays from its records", partition.0);
            let excerpt = excerpt.filter(|_| !dice.percent(self.unreadable_percent));
            let takes = dice.up_to(self.sync + ms(10));
            self.begin(now + takes, Task::Report(Done::ArchiveRead(vec![(read, excerpt)])));
        }
    }

    pub fn checkpoint(&mut self, now: Time, partition: PartitionId, file: CheckpointFile, dice: &mut Dice) {
        check!(!self.any(|task| matches!(task, Task::Checkpoint(..))), "two checkpoints are in flight");
        self.begin(now + self.sync + dice.up_to(ms(40)), Task::Checkpoint(partition, Rc::new(file)));
    }

    /// `file` is what the peer has to offer, if it answers.
    pub fn fetch(
        &mut self,
        now: Time,
        (partition, from): (PartitionId, NodeId),
        file: Option<Rc<CheckpointFile>>,
        dice: &mut Dice,
    ) {
        let takes = self.sync + dice.millis(2..=80);
        let Some(file) = file else {
            return self.begin(now + takes, Task::Report(Done::FetchFailed(partition)));
        };
        let bytes_total = file.image.len() as u64;
        let halfway = Done::Fetching { partition, bytes_done: bytes_total / 2, bytes_total };
        self.begin(now + takes / 2, Task::Report(halfway));
        self.begin(now + takes, Task::Fetch { partition, from, file });
    }

    pub fn hold(&mut self, now: Time, partition: PartitionId, dice: &mut Dice) {
        self.begin(now + dice.up_to(4 * self.sync), Task::Report(Done::Held(partition)));
    }

    pub fn release(&mut self, now: Time, partition: PartitionId, dice: &mut Dice) {
        let log = self.contents.logs.get(&GroupId(partition.0));
        check!(log.is_none_or(|log| log.entries.is_empty()), "p{} is released before its log", partition.0);
        let is_in_use = |task: &Task| match task {
            Task::Checkpoint(of, _) | Task::Fetch { partition: of, .. } => *of == partition,
            _ => false,
        };
        check!(!self.any(is_in_use), "p{} is released while the disk is at work on it", partition.0);
        self.tasks.retain(|(_, task)| !matches!(task, Task::Archive(of, _) if *of == partition));
        self.accepted.remove(&partition);
        self.begin(now + self.sync + dice.up_to(ms(40)), Task::Release(partition));
    }

    pub fn due(&self) -> Time {
        self.tasks.first().map_or(Time::MAX, |&(at, _)| at.max(self.hung_until))
    }

    /// The peer that the task which is due copies from, if it is a fetch.
    pub fn copying_from(&self) -> Option<NodeId> {
        if let (_, Task::Fetch { from, .. }) = self.tasks.first()? { Some(*from) } else { None }
    }

    /// Finishes the task that is due. A fetch fails unless its source is still there.
    pub fn finish(&mut self, dice: &mut Dice, source_serves: bool) -> Option<Done> {
        match self.tasks.remove(0).1 {
            Task::Fetch { partition, file, .. } if !source_serves => {
                self.cut_short(partition, &file, dice);
                Some(Done::FetchFailed(partition))
            }
            // One report may stand for many batches.
            task @ Task::Archive(..) => Some(self.land(task)).filter(|_| dice.percent(10)),
            task => Some(self.land(task)),
        }
    }

    /// Each task in flight lands or does not, and each archive loses some or all of its unsynced tail.
    pub fn crash(&mut self, dice: &mut Dice) {
        for (_, task) in std::mem::take(&mut self.tasks) {
            if dice.percent(50) {
                self.land(task);
            } else if let Task::Fetch { partition, file, .. } = task {
                self.cut_short(partition, &file, dice);
            }
        }
        self.accepted.clear();
        for shelf in self.contents.shelves.values_mut() {
            let (synced, written) = (shelf.synced_end().0, shelf.archive_end.0);
            let between = dice.within(synced..=written);
            shelf.archive_end.0 = dice.pick(&[synced, between, written]);
            shelf.confirmed.0 = synced;
        }
    }

    /// An override has ended a partition's history at `end`, so a copy that goes further is cut back.
    /// The real store does that at its next comparison, and shows those bytes to nobody meanwhile.
    pub fn give_up_beyond(&mut self, partition: PartitionId, end: ArchivePosition) {
        for (_, task) in &mut self.tasks {
            if matches!(task, Task::Fetch { partition: of, file, .. } if *of == partition && file.archive_end > end)
            {
                *task = Task::Report(Done::FetchFailed(partition));
            }
        }
        let shelf = self.contents.shelf(partition);
        check!(shelf.confirmed <= end, "a survivor has confirmed an archive that is given up");
        if shelf.archive_end > end {
            shelf.archive_end = shelf.confirmed;
        }
    }

    pub fn any(&self, test: impl Fn(&Task) -> bool) -> bool {
        self.tasks.iter().any(|(_, task)| test(task))
    }

    fn begin(&mut self, ends: Time, task: Task) {
        self.tasks.insert(self.tasks.partition_point(|&(at, _)| at <= ends), (ends, task));
    }

    fn land(&mut self, task: Task) -> Done {
        match task {
            Task::WriteLog(write, took) => {
                self.contents.write(write);
                Done::LogWritten(took)
            }
            Task::ReadLog(read) => Done::LogRead(read, self.contents.read(read)),
            Task::Archive(partition, end) => {
                self.contents.shelf(partition).archive(end);
                Done::Archived(partition, end)
            }
            Task::Checkpoint(partition, file) => {
                let index = file.applied.index;
                self.contents.shelf(partition).store(file);
                Done::Checkpointed { partition, index }
            }
            Task::Fetch { partition, file, .. } => match self.contents.shelf(partition).store(file.clone()) {
                true => Done::Fetched(Box::new(file.load())),
                false => Done::FetchFailed(partition),
            },
            Task::Release(partition) => {
                self.contents.shelves.remove(&partition);
                Done::Released(partition)
            }
            Task::Report(done) => done,
        }
    }

    /// A copy that stops leaves some of the archive behind, and no checkpoint.
    fn cut_short(&mut self, partition: PartitionId, file: &CheckpointFile, dice: &mut Dice) {
        let end = &mut self.contents.shelf(partition).archive_end;
        end.0 = end.0.max(dice.within(0..=file.archive_end.0));
    }
}
