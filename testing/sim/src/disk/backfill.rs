//! Fills the gaps in a disk's archives from its peers, as the real store does: first the index, and then
//! the records from the oldest on.

use ledger::{ArchiveOffset, PartitionId};
use node::Input;
use node::disk::Done;
use replication::NodeId;

use super::{Contents, Disk, Task};
use crate::clock::ms;
use crate::coverage::Seen;
use crate::rng::Purpose;
use crate::world::World;

impl Contents {
    pub fn lacks_history(&self) -> bool {
        self.partitions.values().any(|files| files.archive.missing() > 0)
    }
}

impl Disk {
    /// Takes the next task to finish, if that is a step of the backfill.
    pub fn take_backfill(&mut self) -> bool {
        let is_next = matches!(self.tasks.first(), Some((_, Task::Backfill)));
        if is_next {
            self.tasks.remove(0);
        }
        is_next
    }
}

impl World<'_> {
    pub fn plan_backfill(&mut self, node: NodeId) {
        let disk = &self.machine(node).disk;
        if disk.contents.lacks_history() && !disk.any(|task| matches!(task, Task::Backfill)) {
            let ends = self.now + ms(1) + self.streams.of(Purpose::Backfill(node)).up_to(ms(60));
            self.machine_mut(node).disk.begin(ends, Task::Backfill);
        }
    }

    pub fn report_missing_history(&mut self, node: NodeId, partition: PartitionId) {
        let bytes = self.machine(node).disk.contents.partitions[&partition].archive.missing();
        self.give(node, Input::Disk(Done::MissingHistory(partition, bytes)));
    }

    pub fn backfill(&mut self, node: NodeId) {
        let is_stalled = self.machine(node).disk.backfill_stalled_until > self.now;
        for partition in self.partitions().filter(|_| !is_stalled) {
            let is_last = self.streams.of(Purpose::Backfill(node)).percent(30);
            let archive_of = |node| {
                self.machine(node).disk.contents.partitions.get(&partition).map(|it| &it.archive)
            };
            let Some(own) = archive_of(node).filter(|it| it.missing() > 0) else { continue };
            let mut gap = own.gap.clone().expect("something is missing");
            let left = if is_last { 0 } else { own.missing() / 2 };
            let step = gap.bytes.start..ArchiveOffset(gap.bytes.end.0 - left);
            let is_source = |peer| {
                self.serves_copies(peer, node)
                    && archive_of(peer).is_some_and(|it| it.has(step.clone()))
            };
            if !self.setup.nodes.iter().any(is_source) {
                continue;
            }
            if std::mem::replace(&mut gap.is_indexed, true) {
                gap.bytes.start = step.end;
            }
            self.trace.coverage.note_if(gap.bytes.is_empty(), Seen::HistoryBackfilled);
            let own = &mut self.machine_mut(node).disk.contents.files(partition).archive;
            own.gap = Some(gap).filter(|gap| !gap.bytes.is_empty());
            self.report_missing_history(node, partition);
        }
        self.plan_backfill(node);
    }
}
