//! Log replication from the leader to the other data replicas, with its flow control.
//!
//! Appends are pipelined. Every follower gets each entry at once, before the leader's own fsync and
//! without waiting for earlier acknowledgements. That includes the learners, because each node
//! answers its own gateway.
//!
//! A follower that can learn of a commit from the voters gets the commit index with the next entry,
//! or after a tick or two if there is none. Any other follower is told at once.
//!
//! A follower that is sent entries that are already committed is catching up, and is throttled so
//! that live traffic keeps its latency. Its budget includes the growth of the log, so it always
//! catches up in the end.
//!
//! Invariant: a follower never has much more than `Tuning::in_flight_bytes_max` unacknowledged.

use std::collections::VecDeque;

use raft::eraftpb::Entry;

use super::Replica;
use crate::cluster_view::ClusterView;
use crate::disk::LogRead;
use crate::effect::Effect;
use crate::liveness::clock::{TICK, Time};
use crate::log::{Log, weight};
use crate::log_id::LogId;
use crate::packet::{Append, Message, WireEntry};
use crate::replica_status::Backlog;
use crate::topology::voters::NodeSet;
use crate::topology::{GroupId, NodeId};

/// The leader's replication state for one follower, like `Progress` in other Raft libraries.
pub struct FollowerStream {
    pub node: NodeId,
    pub matched: u64,
    next: u64,
    /// Whether the leader is still looking for the point where the two logs diverge. It sends only
    /// empty appends until it has found it.
    probing: bool,
    /// The index of the checkpoint that the follower last reported.
    checkpoint: u64,
    /// The last index and the size of each unacknowledged append.
    in_flight: VecDeque<(u64, u64)>,
    in_flight_bytes: u64,
    /// How many bytes of committed entries may be sent before the next tick.
    catch_up_budget: i64,
    /// The number of bytes that the last tick added to the budget.
    last_refill: u64,
    /// Entries from `next` on that came from the disk, and whether more have been asked for.
    read: VecDeque<Entry>,
    reading: bool,
    /// The commit index that was last sent, and the highest that the follower has confirmed.
    commit_sent: u64,
    commit_known: u64,
    sent_at: Option<Time>,
}

/// The leader's state that every append is built from.
struct Source<'a> {
    group: GroupId,
    term: u64,
    log: &'a Log,
    committed: u64,
    unreadable: Option<u64>,
}

impl FollowerStream {
    /// Assumes that the follower has the whole log, until it rejects an append.
    pub fn new(node: NodeId, log: &Log) -> Self {
        Self {
            node,
            matched: 0,
            next: log.last().index + 1,
            probing: false,
            checkpoint: 0,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            catch_up_budget: 0,
            last_refill: 0,
            read: VecDeque::new(),
            reading: false,
            commit_sent: 0,
            commit_known: 0,
            sent_at: None,
        }
    }

    /// Adds one tick's catch-up budget. An overdraft carries over to the next tick, but unused
    /// budget does not.
    pub fn refill_budget(&mut self, cluster: &ClusterView, growth: u64) {
        let share = cluster.tuning().catch_up_bytes_per_s * TICK.as_millis() as u64 / 1000;
        self.last_refill = share + growth;
        self.catch_up_budget = self.catch_up_budget.min(0) + self.last_refill as i64;
    }

    fn probe_from(&mut self, next: u64) {
        (self.next, self.probing, self.reading, self.in_flight_bytes) = (next, true, false, 0);
        self.in_flight.clear();
        self.read.clear();
    }

    /// A follower that has rejected the start of the log is probed again as soon as it reports a newer
    /// checkpoint, because commits may be waiting for it.
    fn note_checkpoint(&mut self, checkpoint: u64, log: &Log) {
        if checkpoint > self.checkpoint && self.probing && self.next == log.base().index + 1 {
            self.sent_at = None;
        }
        self.checkpoint = checkpoint;
    }

    fn send_entries(&mut self, cluster: &mut ClusterView, source: &Source, throttled: bool) {
        let (log, append_bytes_max) = (source.log, cluster.tuning().append_bytes_max);
        while self.next <= log.last().index
            && self.in_flight_bytes < cluster.tuning().in_flight_bytes_max
        {
            let throttled = throttled && self.next <= source.committed;
            let allowance = if throttled {
                append_bytes_max.min(self.catch_up_budget.max(0) as u64)
            } else {
                append_bytes_max
            };
            let (entries, bytes) = if self.read.is_empty() && self.next >= log.window_start() {
                batch(log.entries_from(self.next), allowance)
            } else {
                let (entries, bytes) = batch(self.read.iter(), allowance);
                self.read.drain(..entries.len());
                (entries, bytes)
            };
            if entries.is_empty() {
                break;
            }
            self.send(cluster, source, entries);
            self.in_flight.push_back((self.next - 1, bytes));
            self.in_flight_bytes += bytes;
            self.catch_up_budget -= if throttled { bytes as i64 } else { 0 };
        }
        if self.next < log.window_start()
            && self.read.is_empty()
            && !self.reading
            && Some(self.next) > source.unreadable
        {
            // Read on past the start of the in-memory window. The window moves during the read, so
            // reads that stopped at its start would never reach it.
            let to = log.applied().index + 1;
            // One read covers a whole tick's budget, so that a slow disk does not keep a learner
            // behind the growth of the log.
            let bytes_max =
                self.last_refill.min(cluster.tuning().in_flight_bytes_max).max(append_bytes_max)
                    as usize;
            let read = LogRead { group: source.group, from: self.next, to, bytes_max };
            cluster.emit(Effect::ReadLog(read));
            self.reading = true;
        }
    }

    /// The commit index, as far as the entries that have been sent reach.
    fn commit_owed(&self, committed: u64) -> u64 {
        committed.min(self.next - 1)
    }

    fn quiet_for(&self, cluster: &ClusterView) -> Time {
        self.sent_at.map_or(Time::MAX, |at| cluster.now() - at)
    }

    /// Sends an empty append if an answer is overdue, to find out whether earlier messages were lost.
    fn send_empty_append(&mut self, cluster: &mut ClusterView, source: &Source) {
        let unanswered = self.probing
            || self.matched < self.next - 1
            || self.commit_known < self.commit_owed(source.committed);
        if unanswered && self.quiet_for(cluster) >= 2 * cluster.answer_time(self.node) {
            self.send(cluster, source, Vec::new());
        }
    }

    fn send(&mut self, cluster: &mut ClusterView, source: &Source, entries: Vec<WireEntry>) {
        let previous = source.log.entry_id(self.next - 1).expect("a feed stays within the log");
        self.next += entries.len() as u64;
        (self.commit_sent, self.sent_at) =
            (self.commit_owed(source.committed), Some(cluster.now()));
        let append = Append {
            previous,
            oldest: previous.position == source.log.base(),
            entries,
            committed: source.committed,
        };
        cluster.send(self.node, source.group, source.term, Message::Append(append));
    }
}

/// Takes entries until their size reaches `allowance`, and returns them with that size.
pub(super) fn batch<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    allowance: u64,
) -> (Vec<WireEntry>, u64) {
    let mut bytes = 0;
    let taken = entries.map_while(|entry| {
        (bytes < allowance).then(|| {
            bytes += weight(entry);
            WireEntry::of(entry)
        })
    });
    (taken.collect(), bytes)
}

impl Replica {
    /// Sends each follower what is due. `starved` means that commits have stopped, so there is no
    /// live traffic to protect, and catching up is not throttled.
    pub(super) fn replicate_to_followers(
        &mut self,
        cluster: &mut ClusterView,
        tick: bool,
        starved: bool,
    ) {
        let Some(leader) = &mut self.leader else { return };
        let (log, committed) = (self.raft.store(), self.raft.raft_log.committed);
        let source = Source {
            group: self.group,
            term: self.raft.term,
            log,
            committed,
            // No checkpoint can replace the entry while nothing commits, so each tick tries to read
            // it again. A leader that waited until its commits had stopped would hand over at the
            // same moment, and so would each successor, for ever.
            unreadable: self.catch_up.unreadable.filter(|_| !tick),
        };
        for follower in &mut leader.followers {
            if follower.next <= log.base().index || !leader.listening.has(follower.node) {
                follower.probe_from(follower.next.max(log.base().index + 1));
            }
            if !leader.listening.has(follower.node) {
                continue;
            }
            if let Some(status) = cluster.status(follower.node, self.group) {
                follower.note_checkpoint(status.checkpoint, log);
                if !follower.probing && status.backlog != Backlog::Full {
                    follower.send_entries(cluster, &source, !starved);
                }
            }
            follower.send_empty_append(cluster, &source);
        }
        self.announce_commit(cluster);
    }

    /// Sends the commit index to the followers that need it, if no entry has carried it.
    fn announce_commit(&mut self, cluster: &mut ClusterView) {
        let Some(leader) = &self.leader else { return };
        let committed = self.raft.raft_log.committed;
        let owed = leader.followers.iter().filter(|follower| {
            !follower.probing && follower.commit_sent < follower.commit_owed(committed)
        });
        let busy =
            owed.clone().filter(|it| it.quiet_for(cluster) < TICK).map(|it| it.node).collect();
        let due = owed.map(|it| it.node).collect::<NodeSet>()
            - self.learning_unaided(busy, leader.vouching, cluster);
        let followers = self.leader.iter_mut().flat_map(|leader| &mut leader.followers);
        for follower in followers.filter(|follower| due.has(follower.node)) {
            follower.commit_sent = follower.commit_owed(committed);
            let entry = self.raft.store().entry_id(follower.commit_sent);
            let message = Message::Commit(entry.expect("a stream stays within the log"));
            cluster.send(follower.node, self.group, self.raft.term, message);
        }
    }

    pub(super) fn note_appended(&mut self, from: NodeId, index: u64, committed: u64) {
        let Some(leader) = &mut self.leader else { return };
        let Some(follower) = leader.follower(from) else { return leader.gate.acknowledge(index) };
        follower.matched = follower.matched.max(index);
        follower.commit_known = follower.commit_known.max(committed);
        while let Some((_, bytes)) = follower.in_flight.pop_front_if(|(last, _)| *last <= index) {
            follower.in_flight_bytes -= bytes;
        }
        if index >= follower.next {
            follower.probe_from(index + 1);
        }
        follower.probing &= index + 1 < follower.next;
    }

    pub(super) fn note_rejected(&mut self, from: NodeId, index: u64, hint: LogId) {
        let Some(follower) = self.leader.as_mut().and_then(|leader| leader.follower(from)) else {
            return;
        };
        // After one append is lost, the follower rejects every later one. Only the first rejection
        // needs action.
        if index <= follower.matched
            || index >= follower.next
            || follower.probing && index + 1 != follower.next
        {
            return;
        }
        let (may_match, _) =
            self.raft.raft_log.find_conflict_by_term(hint.index.min(index - 1), hint.term);
        follower.probe_from(may_match.max(follower.matched) + 1);
        // Probe again at once, unless the rejection is at the start of our log. That one will be
        // repeated until the follower has fetched a checkpoint.
        if index > self.raft.store().base().index {
            (follower.sent_at, self.dirty) = (None, true);
        }
    }

    /// Takes entries that were read from the disk. Only applied entries are read, and those never
    /// change, so any stream that is waiting for this index can use them.
    pub fn log_read(&mut self, read: LogRead, entries: &[Entry]) {
        let is_news = Some(read.from) > self.catch_up.unreadable;
        if entries.is_empty() && read.from > self.log().base().index && is_news {
            tracing::error!(
                group = self.group.0,
                index = read.from,
                "an entry of the log is damaged: a checkpoint will replace it"
            );
            self.catch_up.unreadable = Some(read.from);
        }
        for follower in self.leader.iter_mut().flat_map(|leader| &mut leader.followers) {
            if follower.next == read.from && follower.read.is_empty() {
                follower.read.extend(entries.iter().cloned());
                (follower.reading, self.dirty) = (false, true);
            }
        }
    }
}
