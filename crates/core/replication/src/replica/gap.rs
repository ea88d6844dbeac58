//! Closes the gap before a [stranded](super::stranded) log with a peer's entries, if no peer has a
//! checkpoint that does.
//!
//! This is the last resort, for when the stranded entries are the only copies, so that no leader can be
//! elected without them. The replica pulls the missing entries from one peer after another, even from
//! one in restart recovery. It stores them in one write with its own, and then starts again.
//!
//! Invariant: the entries that close a gap are those that this log had there. Either the peer also has
//! the first stranded entry, so that Raft's log matching applies, or both logs had committed the entry
//! before it. The stored marks must fit too, which rules out another history.
//!
//! Invariant: the replica reports its log as stranded until that write is fsynced. It could otherwise
//! pass for an old disk, or for one that has what a crash would take away again.

use super::Replica;
use super::storage::{self, GroupState};
use crate::cluster_view::ClusterView;
use crate::codec::encode;
use crate::disk::{Entry, GroupWrite, StoredGroup};
use crate::liveness::clock::Time;
use crate::log::entry_id::EntryId;
use crate::packet::{Append, Message};
use crate::topology::NodeId;

/// How many failure timeouts a replica waits before it asks, and then for each peer's answer.
const PATIENCE: u32 = 4;

#[derive(Default)]
pub struct Gap {
    /// The entries after the checkpoint that have been pulled so far. All are before the stranded ones.
    pulled: Vec<Entry>,
    source: Option<NodeId>,
    ask_next_at: Option<Time>,
    /// Where a source's log begins, if that is within the gap. Its checkpoint is then fetched first.
    pub source_begins_at: Option<u64>,
    stage: Stage,
}

#[derive(Default, Eq, PartialEq)]
enum Stage {
    #[default]
    Open,
    Filled,
    BeingWritten,
}

impl Replica {
    /// Whether the missing entries have all arrived, and are on their way to the disk.
    pub(super) fn is_closing_gap(&self) -> bool {
        self.storage.stranded.as_ref().is_some_and(|it| it.gap.stage != Stage::Open)
    }

    /// Turns to the next peer whose log reaches far enough, if the last has stopped being of use.
    pub(super) fn ask_for_gap(&mut self, cluster: &mut ClusterView) {
        let is_busy = self.is_fetching() || self.is_closing_gap();
        let Some(stranded) = self.storage.stranded.as_mut().filter(|_| !is_busy) else { return };
        let (needs, gap) = (stranded.needs(), &mut stranded.gap);
        if cluster.now() < *gap.ask_next_at.get_or_insert(deadline(cluster)) {
            return;
        }
        let peers = cluster.data_statuses(self.group).filter(|(_, it)| it.durable.index >= needs);
        let peers = peers.map(|(node, _)| node).filter(|&node| node != self.me);
        gap.source = peers.min_by_key(|&node| (Some(node) <= gap.source, node));
        self.pull_for_gap(cluster);
    }

    fn pull_for_gap(&mut self, cluster: &mut ClusterView) {
        let base = self.log().base();
        let gap = &mut self.storage.stranded.as_mut().expect("its log is stranded").gap;
        if let Some(source) = gap.source {
            gap.ask_next_at = Some(deadline(cluster));
            // The term is 0, so that the request disturbs no leader.
            let after = gap.pulled.last().map_or(base.index, |entry| entry.index);
            cluster.send(source, self.group, 0, Message::Pull { after });
        }
    }

    pub(super) fn take_for_gap(&mut self, cluster: &mut ClusterView, from: NodeId, append: Append) {
        let base = self.log().entry_id(self.log().base().index).expect("a log has its base");
        let is_busy = self.is_fetching() || self.is_closing_gap();
        let Some(stranded) = self.storage.stranded.as_mut().filter(|_| !is_busy) else { return };
        let (needs, first_entry) = (stranded.needs(), EntryId::of(&stranded.entries[0]));
        let gap = &mut stranded.gap;
        let end = gap.pulled.last().map_or(base, EntryId::of);
        let Append { previous, oldest, committed, .. } = append;
        if gap.source != Some(from) {
            return;
        }
        let is_next = previous == end;
        let [base, first, previous, end] = [base, first_entry, previous, end].map(|it| it.position);
        if !is_next {
            if previous.index == end.index && !gap.pulled.is_empty() {
                // An earlier source had entries that were never committed. It may be asked next, so
                // this one must be asked again first.
                gap.pulled.clear();
                self.pull_for_gap(cluster);
            } else if oldest && previous.index > end.index {
                gap.source_begins_at = Some(previous.index);
            }
            return;
        }
        let (mut entries, had) = (append.into_entries().into_iter().peekable(), gap.pulled.len());
        gap.pulled.extend(std::iter::from_fn(|| entries.next_if(|it| it.index < first.index)));
        let is_full = base.index + gap.pulled.len() as u64 + 1 == first.index;
        let fits = entries.peek().map(EntryId::of) == Some(first_entry)
            || needs < first.index
                && needs <= committed
                && gap.pulled.last().is_none_or(|last| last.term <= first.term);
        let has_advanced = gap.pulled.len() > had;
        if is_full && fits {
            self.fill_gap(cluster);
        } else if has_advanced {
            self.pull_for_gap(cluster);
        }
    }

    /// For entries that have been pieced together otherwise. They must reach from the checkpoint to the stranded ones.
    pub(super) fn fill_gap_with(&mut self, cluster: &ClusterView, entries: Vec<Entry>) {
        self.storage.stranded.as_mut().expect("its log is stranded").gap.pulled = entries;
        self.fill_gap(cluster);
    }

    /// Accepts the pulled entries if a start would find a whole log of one history.
    fn fill_gap(&mut self, cluster: &ClusterView) {
        let (whole, recovered_in) = (self.whole_log(), cluster.topology().recovered_in());
        let (log, ..) = storage::recover(self.handed_out(), Some(whole), recovered_in);
        let stranded = self.storage.stranded.as_mut().expect("its log is stranded");
        if log.last() == stranded.last() {
            stranded.gap.stage = Stage::Filled;
        } else {
            stranded.gap.pulled.clear();
        }
    }

    /// The log as it is with the pulled entries. It is known to continue the checkpoint, which a start
    /// can tell only by the commit index.
    fn whole_log(&self) -> StoredGroup {
        let stranded = self.storage.stranded.as_ref().expect("its log is stranded");
        let committed = stranded.committed.max(self.log().base().index);
        StoredGroup {
            group: self.group,
            state: encode(&GroupState { committed, ..self.group_state() }),
            entries: stranded.gap.pulled.iter().chain(&stranded.entries).cloned().collect(),
        }
    }

    pub(super) fn write_filled_gap(&mut self) -> Option<GroupWrite> {
        let gap = &mut self.storage.stranded.as_mut()?.gap;
        (gap.stage == Stage::Filled).then(|| gap.stage = Stage::BeingWritten)?;
        Some(self.whole_log().into_write())
    }

    /// Call it when a write has been fsynced.
    pub(super) fn finish_closing_gap(&mut self, cluster: &mut ClusterView) {
        let base = self.log().base().index;
        let stranded = self.storage.stranded.as_mut();
        let Some(stranded) = stranded.filter(|it| it.gap.stage == Stage::BeingWritten) else {
            return;
        };
        tracing::warn!(group = self.group.0, "a peer's entries have closed the gap before the log");
        stranded.entries.splice(..0, stranded.gap.pulled.drain(..));
        stranded.committed = stranded.committed.max(base);
        self.start_again(cluster, self.handed_out());
    }
}

pub(super) fn deadline(cluster: &ClusterView) -> Time {
    cluster.now() + PATIENCE * cluster.tuning().failure_timeout
}
