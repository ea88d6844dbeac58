//! How the leader of a site that holds the grant sends its entries to the witness.
//!
//! Each is sealed and sent as it is appended, beside the local write, so a commit costs one round trip and one
//! fsync there. That takes the witness's position ahead of this site's disks, which is harmless because a candidate
//! can pull the entries back. The witness gate still decides when the acknowledgement counts.
//!
//! Invariant: unless the operators have waived protection, the witness is told of no entry that only this site has,
//! except by being sent it. So while the witness cannot store entries, nothing commits that the other site lacks.
//!
//! See "The witness keeps a lone site's entries" in docs/design/replication.md.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use raft::eraftpb::Entry;

use super::Replica;
use crate::cluster_view::ClusterView;
use crate::disk::LogRead;
use crate::effect::Effect;
use crate::failover::other_site::{self, Footing, NO_COPY, NO_NEWS};
use crate::failover::restart_recovery::recorded_commit;
use crate::liveness::clock::Time;
use crate::log::weight;
use crate::log_id::LogId;
use crate::packet::{Message, SealedAppend};
use crate::replica_status::{KeptEntries, WitnessReport};
use crate::sealed_entry::SealedEntry;

/// How long the leader waits before it sends entries again that a full witness has not stored.
const RETRY_WHEN_FULL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct WitnessStream {
    state: State,
    /// Whether the leader must log no request, because the witness could not protect it.
    pub holds_requests: bool,
}

#[derive(Default)]
enum State {
    /// The leader has yet to work out, from the witness's report, where to go on.
    #[default]
    Unplaced,
    /// The operators have chosen that the witness stores only positions.
    Waived,
    Sending(Cursor),
    /// The log no longer reaches back to what the witness needs. A new run would be of no use, and would discard
    /// entries that a recovery could still use. Only the other site's return ends this.
    OutOfReach,
}

struct Cursor {
    first: u64,
    next: u64,
    begins_run: bool,
    /// Whether that run begins beyond what the other site is known to have. The witness may know better.
    may_leave_gap: bool,
    /// How far the other site is known to have the log, for the batch that begins a run.
    known: u64,
    /// The first batch is sent even if it is empty, so that the witness says where it is.
    has_sent: bool,
    /// The first batch must reach this index, because it replaces entries that may be committed.
    replaces_through: u64,
    placed_at: Time,
    acknowledged_before: u64,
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
    pub fn note_gap(&mut self, cluster: &ClusterView, report: WitnessReport) {
        if let State::Sending(cursor) = &self.state
            && cluster.now() >= cursor.placed_at + patience(cluster, report)
        {
            self.state = State::Unplaced;
        }
    }

    /// Takes entries that were read from the disk, and returns whether it was waiting for them.
    pub fn log_read(&mut self, read: LogRead, entries: &[Entry]) -> bool {
        let State::Sending(cursor) = &mut self.state else { return false };
        let waits = cursor.next == read.from && cursor.read.is_empty();
        cursor.read.extend(entries.iter().filter(|_| waits).cloned());
        waits
    }
}

fn patience(cluster: &ClusterView, report: WitnessReport) -> Duration {
    let usual = cluster.answer_time(cluster.witness());
    if report.is_full { usual.max(RETRY_WHEN_FULL) } else { usual }
}

impl Replica {
    /// Sends the witness the entries that are due. Returns whether they also keep its position up to date.
    pub(super) fn send_entries_to_witness(&mut self, cluster: &mut ClusterView) -> bool {
        let report = cluster.witness_report(self.group);
        let Some(mut stream) = self.leader.as_mut().map(|it| take(&mut it.witness_stream)) else {
            return false;
        };
        self.review_stream(cluster, &mut stream, report);
        let mut is_current = false;
        if let State::Sending(cursor) = &mut stream.state {
            self.send_batches(cluster, cursor, report);
            is_current = !report.is_full && cursor.next > self.raft.raft_log.committed;
        }
        stream.holds_requests = match &stream.state {
            State::Waived => false,
            State::OutOfReach => true,
            State::Sending(Cursor { may_leave_gap: true, stored: None, .. }) => true,
            State::Unplaced | State::Sending(_) => {
                let has_gap = |kept: KeptEntries| {
                    kept.footing() == Footing::Gap
                        && self.news_of_other_site(cluster, kept) < kept.after.position.index
                };
                report.is_full || report.kept.is_some_and(has_gap)
            }
        };
        self.leader.iter_mut().for_each(|it| it.witness_stream = take(&mut stream));
        is_current
    }

    /// Follows the witness's report, and goes back to it if a batch seems to be lost.
    fn review_stream(
        &self,
        cluster: &ClusterView,
        stream: &mut WitnessStream,
        report: WitnessReport,
    ) {
        if report.is_waived() {
            stream.state = State::Waived;
            return;
        }
        if report.is_damaged {
            stream.note_gap(cluster, report);
        }
        let (log, now) = (self.log(), cluster.now());
        if let State::Sending(cursor) = &mut stream.state {
            // A report does not count towards a commit, so a lost acknowledgement must be asked for again.
            let acknowledged = self.leader.as_ref().map_or(0, |leader| leader.gate.stored);
            let is_of_cursor = |kept: &KeptEntries| {
                log.has(kept.end)
                    && (!cursor.begins_run || kept.end.position.index >= cursor.first - 1)
            };
            let reported = report.kept.filter(is_of_cursor).map(|kept| kept.end.position.index);
            let stored = reported.map(|end| end.min(acknowledged)).max(cursor.stored);
            if stored > cursor.stored || stored >= Some(cursor.next - 1) {
                (cursor.stored, cursor.waiting_since) = (stored, now);
            }
            if cursor.next > log.base().index
                && now < cursor.waiting_since + 2 * patience(cluster, report)
            {
                return;
            }
        }
        stream.state = self.place_cursor(cluster, report);
    }

    /// Continues the witness's run if that is of any use. Otherwise it begins a new one, at the last commit of both
    /// sites, or as near to that as the log still reaches.
    fn place_cursor(&self, cluster: &ClusterView, report: WitnessReport) -> State {
        let (log, [known, shared]) = (self.log(), self.commits_of_other_site(cluster));
        let intact = report.kept.filter(|_| !report.is_damaged);
        let end = intact.map_or(0, |kept| kept.end.position.index);
        let continued = intact.filter(|_| end > shared).and_then(|kept| {
            let base = log.entry_id(log.base().index).filter(|base| {
                base.position.term == kept.term
                    && kept.term < self.raft.term
                    && (kept.committed.position.index..end).contains(&base.position.index)
            });
            [kept.end, kept.committed].into_iter().find(|&it| log.has(it)).or(base)
        });
        let (after, may_leave_gap) = match continued {
            Some(entry) => (entry.position.index, false),
            None => {
                // In a cut, only the witness has heard how far the other site has got.
                let joined = report.kept.filter(|kept| kept.footing() == Footing::Joined);
                let dropped = joined.map(|kept| kept.after).filter(|&after| log.has(after));
                let dropped = dropped.map_or(0, |after| after.position.index);
                // After a recovery the other site has nothing to build on, and old entries would only fill the witness.
                let has_copy =
                    known.max(dropped) > NO_COPY || report.fit_heirs[self.site.other() as usize];
                let oldest = if has_copy { log.base().index } else { self.raft.raft_log.committed };
                let after = shared.max(dropped).max(end).max(oldest);
                let is_of_use = joined.is_some_and(|kept| kept.end != kept.after);
                let may_leave_gap = after > known.max(dropped);
                if may_leave_gap && is_of_use {
                    return State::OutOfReach;
                } else if after > self.raft.raft_log.committed {
                    return State::Unplaced;
                }
                (after, may_leave_gap)
            }
        };
        State::Sending(Cursor {
            first: after + 1,
            next: after + 1,
            begins_run: continued.is_none(),
            may_leave_gap,
            known: if may_leave_gap { known } else { after },
            replaces_through: if continued.is_some() { end } else { 0 },
            placed_at: cluster.now(),
            acknowledged_before: self.leader.as_ref().map_or(0, |leader| leader.gate.stored),
            stored: None,
            has_sent: false,
            waiting_since: cluster.now(),
            in_flight: VecDeque::new(),
            read: VecDeque::new(),
            asked_disk_at: None,
        })
    }

    /// The index through which the other site is known to have the log, and the one through which two of its replicas
    /// have said that they have committed it. The first is higher only as an outage begins.
    fn commits_of_other_site(&self, cluster: &ClusterView) -> [u64; 2] {
        let commit_of = |node| {
            // A replica that has got a new disk during the outage has no record of its own.
            let own = self.storage.peer_commits.of(&self.group_config, node).unwrap_or_default();
            let recorded = own.max(recorded_commit(cluster, self.group, node));
            let left = cluster.status(node, self.group).map_or(u64::MAX, |it| it.durable.index);
            recorded.index.min(left).min(self.raft.raft_log.committed)
        };
        let mut commits = self.group_config.ranked(self.site.other()).map(commit_of);
        commits.sort_unstable();
        let committed = self.raft.raft_log.committed;
        // Replicas that have come back empty are at the origin, and are not waited for.
        let said = if commits[1] > LogId::ORIGIN.index { commits[1] } else { NO_COPY };
        [if self.is_commit_in_both_sites(cluster) { committed } else { said }, said]
    }

    /// Whether nothing has committed under the grant yet. The other site then has every commit, although its last
    /// heartbeats may be older, unless it has lost its disks.
    fn is_commit_in_both_sites(&self, cluster: &ClusterView) -> bool {
        let (grant, other_site) = (cluster.grant(), self.group_config.site(self.site.other()));
        let statuses = || other_site.iter().filter_map(|node| cluster.status(node, self.group));
        grant.first == grant.number
            && self.opening(cluster).is_some_and(|at| self.raft.raft_log.committed < at)
            && !self.group_config.leaves_a_site_out(self.log_config.voters)
            && statuses().any(|status| status.reaches_floor)
    }

    /// A leader that is cut off from the other site has nothing to say, because the witness may have heard it since.
    fn news_of_other_site(&self, cluster: &ClusterView, kept: KeptEntries) -> u64 {
        let site = self.site.other();
        if cluster.live_statuses(self.group_config.site(site), self.group).next().is_none() {
            return NO_NEWS;
        }
        other_site::news_of(cluster, (self.group, site), kept, |_| false)
    }

    fn send_batches(&self, cluster: &mut ClusterView, cursor: &mut Cursor, report: WitnessReport) {
        let (log, committed) = (self.log(), self.raft.raft_log.committed);
        let (batch_max, in_flight_max) =
            (cluster.tuning().append_bytes_max, cluster.tuning().in_flight_bytes_max);
        // An acknowledgement comes sooner than a report. One from before this cursor may be of entries that are lost.
        let acknowledged = self.leader.as_ref().map(|it| it.gate.stored_with_entries());
        let acknowledged = acknowledged.filter(|&it| it > cursor.acknowledged_before).unwrap_or(0);
        cursor.in_flight.retain(|&(last, _)| Some(last) > cursor.stored.max(Some(acknowledged)));
        let mut in_flight: u64 = cursor.in_flight.iter().map(|&(_, bytes)| bytes).sum();
        // Until the witness has stored the new run, more entries would share its write, and be refused with it.
        if report.is_full && cursor.begins_run && cursor.has_sent && cursor.stored.is_none() {
            return;
        }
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
                // A new run frees the old one's space, so a full disk must be able to take its first batch.
                let makes_room = report.is_full && cursor.begins_run && !cursor.has_sent;
                if bytes >= batch_max && !is_owed || makes_room {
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
            let begins_run = cursor.begins_run && !cursor.has_sent;
            let shared = match report.kept {
                _ if begins_run => cursor.known,
                Some(kept) if cursor.stored.is_some() => self.news_of_other_site(cluster, kept),
                _ => NO_NEWS,
            };
            cursor.has_sent = true;
            let append = SealedAppend { previous, begins_run, committed, shared, entries };
            let message = Message::WitnessEntries { under: cluster.grant().number, append };
            cluster.send(self.group_config.witness, self.group, self.raft.term, message);
            if begins_run && report.is_full {
                return;
            }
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
