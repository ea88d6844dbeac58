//! Pieces the entries before a [stranded](super::stranded) log together, if no replica has them in a whole log.
//!
//! Damage in the middle of a log leaves intact entries before it too. These *remnants* are in no log, and their
//! replica has promised nothing with them. But if every copy is damaged somewhere, they may be the only copies.
//!
//! ```text
//! a1: checkpoint | remnants       X remnants   X stranded |
//! a2: checkpoint | remnants X remnants      X    stranded |
//! ```
//!
//! So the replica works backwards from its first stranded entry. It takes its own remnants as far as they go, and
//! pulls each hole from one peer after another. A peer answers from its log, its remnants or its stranded entries.
//! Once the chain reaches the checkpoint, it closes the gap as in [`gap`](super::gap).
//!
//! Invariant: an entry is taken only if the running hash of the one after it follows from its own. So it is the
//! entry that this log had there, whatever old or foreign log it comes from.

use std::cmp::Ordering::{Equal, Greater, Less};

use super::Replica;
use super::gap::deadline;
use super::replicate::batch;
use super::stranded::Stranded;
use crate::cluster_view::ClusterView;
use crate::disk::Entry;
use crate::liveness::clock::Time;
use crate::log::entry_id::EntryId;
use crate::log_id::LogId;
use crate::packet::{Append, Message};
use crate::topology::NodeId;

#[derive(Default)]
pub struct Piecing {
    /// The entries that are known to come just before the stranded ones, newest first.
    chain: Vec<Entry>,
    source: Option<NodeId>,
    ask_next_at: Option<Time>,
    /// How many sources have been of no use since the chain last grew, or since the last pause.
    misses: usize,
    /// The source was last asked for the entries after this index.
    asked_after: u64,
    /// The consecutive entries that it has sent for the hole before the chain.
    pulled: Vec<Entry>,
}

impl Stranded {
    fn first_of_chain(&self) -> &Entry {
        self.piecing.chain.last().unwrap_or(&self.entries[0])
    }

    /// Lengthens the chain with the pulled entries and the remnants, down to the checkpoint's index `base`.
    /// Returns whether it has grown.
    fn link(&mut self, base: u64) -> bool {
        let had = self.piecing.chain.len();
        while let next = self.first_of_chain()
            && next.index > base + 1
        {
            let (index, pulled) = (next.index - 1, &self.piecing.pulled);
            let place = pulled.first().and_then(|first| index.checked_sub(first.index));
            let candidates =
                [place.and_then(|it| pulled.get(it as usize)), self.remnants.get(&index)];
            let found = candidates.into_iter().flatten().find(|it| EntryId::of(it).precedes(next));
            let Some(entry) = found.cloned() else { break };
            self.piecing.chain.push(entry);
        }
        self.piecing.chain.len() > had
    }
}

impl Replica {
    /// Turns to the next peer, if the last has been silent, or if none was of use a while ago.
    pub(super) fn ask_for_remnants(&mut self, cluster: &mut ClusterView) {
        let is_busy = self.is_fetching() || self.is_closing_gap();
        let Some(stranded) = self.storage.stranded.as_mut().filter(|_| !is_busy) else { return };
        if cluster.now() >= *stranded.piecing.ask_next_at.get_or_insert(deadline(cluster)) {
            stranded.piecing.misses = 0;
            self.turn_to_next_source(cluster);
        }
    }

    /// It stops once every peer has been of no use.
    fn turn_to_next_source(&mut self, cluster: &mut ClusterView) {
        let piecing = &mut self.storage.stranded.as_mut().expect("its log is stranded").piecing;
        let peers = || cluster.data_statuses(self.group).map(|it| it.0).filter(|&it| it != self.me);
        if piecing.misses < peers().count().max(1) {
            piecing.source = peers().min_by_key(|&node| (Some(node) <= piecing.source, node));
            self.go_to_next_hole(cluster);
        }
    }

    /// Closes the gap if the chain reaches the checkpoint, and otherwise asks for the hole before the chain.
    fn go_to_next_hole(&mut self, cluster: &mut ClusterView) {
        let base = self.log().entry_id(self.log().base().index).expect("a log has its base");
        let stranded = self.storage.stranded.as_mut().expect("its log is stranded");
        stranded.piecing.ask_next_at = Some(deadline(cluster));
        stranded.link(base.position.index);
        stranded.piecing.pulled.clear();
        let first = stranded.first_of_chain();
        if base.precedes(first) {
            let entries = stranded.piecing.chain.iter().rev().cloned().collect();
            return self.fill_gap_with(cluster, entries);
        }
        if first.index > base.position.index + 1 {
            let before = stranded.remnants.range(..first.index - 1).next_back();
            let after = before.map_or(0, |(&index, _)| index).max(base.position.index);
            self.pull_remnants(cluster, after);
        }
    }

    fn pull_remnants(&mut self, cluster: &mut ClusterView, after: u64) {
        let piecing = &mut self.storage.stranded.as_mut().expect("its log is stranded").piecing;
        (piecing.asked_after, piecing.ask_next_at) = (after, Some(deadline(cluster)));
        if let Some(source) = piecing.source {
            cluster.send(source, self.group, 0, Message::Pull { after });
        }
    }

    /// Takes an answer from a peer's log, which may also be to a pull of [`gap`](super::gap).
    pub(super) fn take_for_hole(
        &mut self,
        cluster: &mut ClusterView,
        from: NodeId,
        append: Append,
    ) {
        let (base, begins_at) = (self.log().base().index, append.previous.position.index);
        let Some(stranded) = self.storage.stranded.as_mut() else { return };
        // The peer has the hole's last entry only in its checkpoint.
        if append.oldest && begins_at + 1 >= stranded.first_of_chain().index && begins_at > base {
            stranded.gap.source_begins_at = Some(begins_at);
        }
        let is_answer = match begins_at.cmp(&stranded.piecing.asked_after) {
            Less => append.entries.is_empty(),
            Equal => true,
            Greater => append.oldest,
        };
        // A stranded peer's log is empty, and its remnants follow.
        if is_answer && cluster.status(from, self.group).is_some_and(|it| it.stranded.is_none()) {
            self.take_answer(cluster, from, append.into_entries());
        }
    }

    pub(super) fn take_remnants(
        &mut self,
        cluster: &mut ClusterView,
        from: NodeId,
        append: Append,
    ) {
        let begins_at = append.previous.position.index;
        if self.storage.stranded.as_ref().is_some_and(|it| it.piecing.asked_after <= begins_at) {
            self.take_answer(cluster, from, append.into_entries());
        }
    }

    fn take_answer(&mut self, cluster: &mut ClusterView, from: NodeId, mut entries: Vec<Entry>) {
        let (base, is_busy) =
            (self.log().base().index, self.is_fetching() || self.is_closing_gap());
        let stranded = self.storage.stranded.as_mut().expect("its log is stranded");
        let (end, piecing) = (stranded.first_of_chain().index, &mut stranded.piecing);
        if is_busy || piecing.source != Some(from) {
            return;
        }
        entries.retain(|it| it.index < end);
        if entries.first().is_some_and(|first| first.index != piecing.asked_after + 1) {
            piecing.pulled.clear();
        }
        let last = entries.last().map(|it| it.index);
        piecing.pulled.extend(entries);
        if let Some(last) = last.filter(|last| last + 1 < end) {
            self.pull_remnants(cluster, last);
        } else if stranded.link(base) {
            stranded.piecing.misses = 0;
            self.go_to_next_hole(cluster);
        } else {
            stranded.piecing.misses += 1;
            self.turn_to_next_source(cluster);
        }
    }

    /// Sends the first consecutive entries after this index that are on the disk and not in the log.
    pub(super) fn send_remnants(&self, cluster: &mut ClusterView, to: NodeId, after: u64) {
        let Some(Stranded { remnants, entries, .. }) = &self.storage.stranded else { return };
        let remnants = remnants.range(after.saturating_add(1)..).map(|(_, entry)| entry);
        let stranded = &entries[entries.partition_point(|it| it.index <= after)..];
        let mut held =
            remnants.take_while(|it| it.index < entries[0].index).chain(stranded).peekable();
        let first = held.peek().map_or(after.saturating_add(1), |it| it.index);
        let run =
            held.zip(first..=u64::MAX).map_while(|(it, index)| (it.index == index).then_some(it));
        let append = Append {
            previous: EntryId {
                position: LogId { term: 0, index: first - 1 },
                ..EntryId::default()
            },
            oldest: false,
            entries: batch(run, cluster.tuning().append_bytes_max).0,
            committed: 0,
        };
        cluster.send(to, self.group, 0, Message::Remnants(append));
    }
}
