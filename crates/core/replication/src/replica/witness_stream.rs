//! How the leader of a site that holds the grant sends its entries to the witness.
//!
//! Each is sealed and sent as it is appended, beside the local write, so a commit costs one round trip and one
//! fsync there. That takes the witness's position ahead of this site's disks, which is harmless because a candidate
//! can pull the entries back. The witness gate still decides when the acknowledgement counts.
//!
//! Invariant: while the witness has room, it is told of no position without the entries, unless it already lacks
//! some that have been answered. So a site that is protected stays protected.
//!
//! See "The witness keeps a lone site's entries" in docs/design/replication.md.

use std::collections::VecDeque;

use raft::eraftpb::Entry;

use super::Replica;
use crate::cluster_view::ClusterView;
use crate::disk::LogRead;
use crate::effect::Effect;
use crate::liveness::clock::Time;
use crate::log::weight;
use crate::packet::{Message, SealedAppend};
use crate::replica_status::WitnessReport;
use crate::sealed_entry::SealedEntry;

/// If the witness lacks more committed entries than this, as after the loss of its disk, the site does not stop
/// serving while it sends them. It is a few seconds of a busy log.
const AWAITED_MAX: u64 = 4096;

#[derive(Default)]
pub struct WitnessStream {
    /// It is `None` until the leader has worked out, from the witness's report, where to go on.
    cursor: Option<Cursor>,
    /// Whether the witness is being told of positions too, because it lacks entries that have been answered.
    is_behind: bool,
}

struct Cursor {
    next: u64,
    begins_run: bool,
    /// The first batch is sent even if it is empty, so that the witness says where it is.
    has_sent: bool,
    /// The first batch must reach this index, because it replaces entries that may be committed.
    replaces_through: u64,
    placed_at: Time,
    /// The end of what the witness has reported, and since when it has owed more.
    stored: Option<u64>,
    waiting_since: Time,
    /// The last index and the size of each batch that the witness has yet to store.
    in_flight: VecDeque<(u64, u64)>,
    /// Entries from `next` on that came from the disk, and when more were last asked for.
    read: VecDeque<Entry>,
    asked_disk_at: Option<Time>,
}

impl WitnessStream {
    /// The witness has missed a batch. All the later ones are refused too, and only the first needs action.
    pub fn note_gap(&mut self, cluster: &ClusterView) {
        let patience = cluster.answer_time(cluster.witness());
        self.cursor.take_if(|cursor| cluster.now() >= cursor.placed_at + patience);
    }

    /// Takes entries that were read from the disk, and returns whether it was waiting for them.
    pub fn log_read(&mut self, read: LogRead, entries: &[Entry]) -> bool {
        let waits = |cursor: &&mut Cursor| cursor.next == read.from && cursor.read.is_empty();
        let cursor = self.cursor.as_mut().filter(waits);
        cursor.map(|cursor| cursor.read.extend(entries.iter().cloned())).is_some()
    }
}

impl Replica {
    /// Sends the witness the entries that are due. Returns whether they also keep its position up to date.
    pub(super) fn send_entries_to_witness(&mut self, cluster: &mut ClusterView) -> bool {
        let report = cluster.witness_report(self.group);
        let Some(mut stream) =
            self.leader.as_mut().map(|it| std::mem::take(&mut it.witness_stream))
        else {
            return false;
        };
        self.review_cursor(cluster, &mut stream, report);
        let is_current = stream.cursor.as_mut().is_some_and(|cursor| {
            let lacking = self.raft.raft_log.committed.saturating_sub(cursor.next);
            stream.is_behind |= lacking > AWAITED_MAX;
            self.send_batches(cluster, cursor, stream.is_behind);
            !stream.is_behind || cursor.next > self.log().last().index
        });
        stream.is_behind = !is_current;
        self.leader.iter_mut().for_each(|it| it.witness_stream = std::mem::take(&mut stream));
        is_current
    }

    /// Follows the witness's report, and goes back to it if a batch seems to be lost.
    fn review_cursor(
        &self,
        cluster: &ClusterView,
        stream: &mut WitnessStream,
        report: WitnessReport,
    ) {
        let (log, now) = (self.log(), cluster.now());
        if report.is_damaged {
            stream.note_gap(cluster);
        }
        // A report does not count towards a commit, so a lost acknowledgement must be asked for again.
        let gate = self.leader.as_ref().filter(|_| !stream.is_behind).map(|leader| &leader.gate);
        let acknowledged = gate.map_or(u64::MAX, |gate| gate.stored);
        let is_lost = |cursor: &mut Cursor| {
            let reported = report.kept.map(|kept| kept.end).filter(|&end| log.has(end));
            let stored =
                reported.map(|end| end.position.index.min(acknowledged)).max(cursor.stored);
            if stored > cursor.stored || stored >= Some(cursor.next - 1) {
                (cursor.stored, cursor.waiting_since) = (stored, now);
            }
            cursor.next <= log.base().index
                || now >= cursor.waiting_since + 2 * cluster.answer_time(cluster.witness())
        };
        stream.cursor.take_if(is_lost);
        if report.is_full {
            stream.cursor = None;
        } else if stream.cursor.is_none() {
            stream.cursor = self.place_cursor(cluster, report);
        }
    }

    /// Continues the witness's run if that is of any use, and otherwise begins a new one. That is at the last
    /// commit of both sites, or at the present one if the other site needs a checkpoint anyway.
    fn place_cursor(&self, cluster: &ClusterView, report: WitnessReport) -> Option<Cursor> {
        let (log, shared) = (self.log(), self.shared_index());
        let intact = report.kept.filter(|_| !report.is_damaged);
        let end = intact.map_or(0, |kept| kept.end.position.index);
        let needed = intact.filter(|_| end > shared);
        let continued =
            needed.and_then(|kept| [kept.end, kept.committed].into_iter().find(|&it| log.has(it)));
        let (after, begins_run) = match continued {
            Some(entry) => (entry.position.index, false),
            None => {
                // In a cut, only the witness has heard how far the other site has got.
                let dropped = report.kept.map(|kept| kept.after).filter(|&after| log.has(after));
                let shared = dropped.map_or(shared, |after| after.position.index.max(shared));
                let starts = [shared, self.raft.raft_log.committed].into_iter();
                (starts.filter(|&index| index >= end.max(log.base().index)).min()?, true)
            }
        };
        Some(Cursor {
            next: after + 1,
            begins_run,
            replaces_through: if begins_run { 0 } else { end },
            placed_at: cluster.now(),
            stored: None,
            has_sent: false,
            waiting_since: cluster.now(),
            in_flight: VecDeque::new(),
            read: VecDeque::new(),
            asked_disk_at: None,
        })
    }

    /// The index through which two replicas of the other site are known to have committed.
    fn shared_index(&self) -> u64 {
        let recorded = |node| self.storage.peer_commits.of(&self.group_config, node);
        let mut commits = self.group_config.ranked(self.site.other()).map(recorded);
        commits.sort_unstable();
        commits[1].map_or(0, |commit| commit.index).min(self.raft.raft_log.committed)
    }

    fn send_batches(&self, cluster: &mut ClusterView, cursor: &mut Cursor, is_behind: bool) {
        let (log, committed) = (self.log(), self.raft.raft_log.committed);
        let (batch_max, in_flight_max) =
            (cluster.tuning().append_bytes_max, cluster.tuning().in_flight_bytes_max);
        // An acknowledgement comes sooner than a report, but while the stream is behind it is of a bare position.
        let acknowledged =
            self.leader.as_ref().filter(|_| !is_behind).map_or(0, |it| it.gate.stored);
        cursor.in_flight.retain(|&(last, _)| Some(last) > cursor.stored.max(Some(acknowledged)));
        let mut in_flight: u64 = cursor.in_flight.iter().map(|&(_, bytes)| bytes).sum();
        while (cursor.next <= log.last().index || !cursor.has_sent) && in_flight < in_flight_max {
            if cursor.next < log.window_start() && cursor.read.is_empty() {
                return self.read_for_witness(cluster, cursor);
            }
            let previous = log.entry_id(cursor.next - 1).expect("the cursor stays within the log");
            let resident = cursor.next + cursor.read.len() as u64;
            let resident = (resident >= log.window_start()).then(|| log.entries_from(resident));
            let (mut entries, mut bytes) = (Vec::<SealedEntry>::new(), 0);
            for entry in cursor.read.iter().chain(resident.into_iter().flatten()) {
                let is_owed = entry.index <= cursor.replaces_through && bytes < in_flight_max;
                if bytes >= batch_max && !is_owed {
                    break;
                }
                let before = entries.last().map_or(previous, |it| it.id);
                entries.push(SealedEntry::seal(
                    &cluster.sealer,
                    self.group,
                    before,
                    entry,
                    committed,
                ));
                bytes += weight(entry);
            }
            cursor.read.drain(..entries.len().min(cursor.read.len()));
            (cursor.next, cursor.asked_disk_at) = (cursor.next + entries.len() as u64, None);
            cursor.in_flight.push_back((cursor.next - 1, bytes));
            in_flight += bytes;
            let (begins_run, shared) = (cursor.begins_run && !cursor.has_sent, self.shared_index());
            cursor.has_sent = true;
            let append = SealedAppend { previous, begins_run, committed, shared, entries };
            let message = Message::WitnessEntries { under: cluster.grant().number, append };
            cluster.send(self.group_config.witness, self.group, self.raft.term, message);
        }
    }

    fn read_for_witness(&self, cluster: &mut ClusterView, cursor: &mut Cursor) {
        let patience = cluster.answer_time(self.me);
        if cursor.asked_disk_at.is_none_or(|at| cluster.now() >= at + patience) {
            cursor.asked_disk_at = Some(cluster.now());
            let (from, to) = (cursor.next, self.log().applied().index + 1);
            let bytes_max = cluster.tuning().in_flight_bytes_max as usize;
            cluster.emit(Effect::ReadLog(LogRead { group: self.group, from, to, bytes_max }));
        }
    }
}
