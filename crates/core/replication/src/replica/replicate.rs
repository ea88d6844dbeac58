//! Log replication from the leader to the other data replicas, with its flow control.
//!
//! Appends are pipelined. Every follower gets each entry at once, before the leader's own fsync and
//! without waiting for earlier acknowledgements. That includes the learners, because each node
//! answers its own gateway.
//!
//! A follower that can learn of a commit from the voters gets the commit index with the next entry,
//! or after a tick or two if there is none. Any other follower is told at once.
//!
//! Followers that are due the same entries form a *convoy*. In the other site only its voters are sent them, or
//! else just one replica, and they forward them to the rest: see `replicator::forwarding`.
//!
//! A follower that is sent entries that are already committed is catching up, and is throttled so
//! that live traffic keeps its latency: see `cluster_view::catch_up_budget`.
//!
//! Invariant: a follower never has much more than `Tuning::in_flight_bytes_max` unacknowledged.

use std::collections::VecDeque;
use std::mem::take;

use raft::eraftpb::Entry;

use super::Replica;
use crate::cluster_view::{ClusterView, Distance};
use crate::disk::LogRead;
use crate::effect::Effect;
use crate::liveness::clock::{TICK, Time};
use crate::log::{Log, weight};
use crate::log_id::LogId;
use crate::packet::{Append, Message, WireEntry};
use crate::replica_status::Backlog;
use crate::topology::voters::NodeSet;
use crate::topology::{GroupId, NodeId};

/// A follower waits for a convoy that is behind it by less than one in this many of the entries that it lacks.
const JOIN_WITHIN: u64 = 4;
/// A voter that lacks no more than this many committed entries is not throttled.
const VOTERS_SPARED: u64 = 64;
/// A stream keeps unused credit for as much as its log has grown in about this many ticks.
const GROWTH_TICKS: u64 = 8;

/// The leader's replication state for one follower, like `Progress` in other Raft libraries.
pub struct FollowerStream {
    pub node: NodeId,
    pub matched: u64,
    next: u64,
    /// Whether the leader is still looking for the point where the two logs diverge. It sends only
    /// empty appends until it has found it.
    probing: bool,
    /// The index from which the follower is offered the log. It must fetch a checkpoint to get there.
    oldest: u64,
    /// Where that is for a follower that was found too far behind to replay. It is chosen once while the follower
    /// stays in contact, or a slow copy would be followed by another for ever.
    skips_to: Option<u64>,
    /// The index of the checkpoint that the follower last reported.
    checkpoint: u64,
    /// The last index and the size of each unacknowledged append.
    in_flight: VecDeque<(u64, u64)>,
    in_flight_bytes: u64,
    credit: Credit,
    /// Entries from `next` on that came from the disk, and whether more have been asked for.
    read: VecDeque<Entry>,
    reading: bool,
    /// The commit index that was last sent, and the highest that the follower has confirmed.
    commit_sent: u64,
    commit_known: u64,
    sent_at: Option<Time>,
}

/// One stream's part of the budget for catching up.
#[derive(Default)]
struct Credit {
    /// How many bytes of committed entries may be sent now.
    bytes: i64,
    /// `CatchUpBudget::earned` and `Log::appended_bytes`, as far as they have been credited.
    counted: Option<(u64, u64)>,
    /// How much has been credited during this tick, and during the last.
    this_tick: u64,
    last_tick: u64,
    /// A decaying sum of what has been credited for the log's growth.
    grown: u64,
    /// How many copies of a batch its convoy needed, if it has been the head of one during this tick.
    claims: u32,
    /// Whether it made a claim at the last tick, and so has been counted among those that share the budget.
    has_share: bool,
}

impl Credit {
    /// An overdraft carries over to the next tick. Unused budget does not, or it would go out in a burst. Credit for
    /// the log's growth does, or a stream that often waits for the disk or the follower would fall ever further behind.
    fn earn(&mut self, cluster: &mut ClusterView, distance: Distance, log: &Log, tick: bool) {
        let now = (cluster.catch_up.earned(distance), log.appended_bytes());
        let before = self.counted.replace(now).unwrap_or(now);
        let growth = if cluster.catch_up.covers_growth(distance) { now.1 - before.1 } else { 0 };
        let earned = growth + if self.has_share { now.0 - before.0 } else { 0 };
        self.this_tick += earned;
        if tick {
            self.bytes = self.bytes.min(self.grown as i64);
            self.grown -= self.grown.div_ceil(GROWTH_TICKS);
            self.last_tick = take(&mut self.this_tick);
            self.has_share = self.claims > 0;
            cluster.catch_up.claim(distance, take(&mut self.claims));
        }
        self.bytes += earned as i64;
        self.grown += growth;
    }
}

/// The leader's state that every append is built from.
struct Source<'a> {
    group: GroupId,
    term: u64,
    log: &'a Log,
    committed: u64,
    unreadable: Option<u64>,
    voters: NodeSet,
    /// The replicas in the other site.
    far: NodeSet,
    is_throttled: bool,
    /// See `CatchUp::replays_from`.
    replays_from: Option<u64>,
}

impl Source<'_> {
    fn append(&self, next: u64, entries: Vec<WireEntry>) -> Append {
        let previous = self.log.entry_id(next - 1).expect("a stream stays within the log");
        let oldest = previous.position == self.log.base();
        Append { previous, oldest, entries, committed: self.committed }
    }

    fn distance(&self, node: NodeId) -> Distance {
        if self.far.has(node) { Distance::OtherSite } else { Distance::SameSite }
    }

    /// Divides a convoy into those that are sent its entries, and those to which the first forward them.
    ///
    /// No commit waits for a forwarder, as every voter is sent its own. And both voters forward, so that the
    /// learner's gateway does not wait either, whichever of them stalls.
    fn divide(&self, convoy: NodeSet, cluster: &ClusterView) -> (NodeSet, NodeSet) {
        let far = convoy & self.far;
        let voters = far & self.voters;
        let fittest =
            || far.iter().min_by_key(|&node| cluster.drain_state(node)).into_iter().collect();
        let carriers = if voters.is_empty() { fittest() } else { voters };
        let statuses = carriers.iter().filter_map(|node| cluster.status(node, self.group));
        let reached = statuses.fold(NodeSet::EMPTY, |all, status| all | status.fresh);
        let riders = (far - carriers) & reached;
        (convoy - riders, riders)
    }

    /// Sends the followers among `ready` all that they may be sent now, beginning with the furthest behind.
    fn send_entries(
        &self,
        streams: &mut [FollowerStream],
        mut ready: NodeSet,
        cluster: &mut ClusterView,
    ) {
        let (last, in_flight_max) = (self.log.last().index, cluster.tuning().in_flight_bytes_max);
        loop {
            let has_room = |it: &&FollowerStream| {
                ready.has(it.node) && it.next <= last && it.in_flight_bytes < in_flight_max
            };
            let due = streams.iter().filter(has_room);
            let Some(head) = due.clone().min_by_key(|it| (it.next, it.read.is_empty())) else {
                return;
            };
            let (node, next) = (head.node, head.next);
            // Each site has its own budget.
            let is_behind = next <= self.committed;
            let due = due.filter(|it| !is_behind || self.distance(it.node) == self.distance(node));
            let convoy: NodeSet =
                due.clone().filter(|it| it.next == next).map(|it| it.node).collect();
            // One that is only a little further waits for this convoy, and goes on as part of it.
            let joining = due.filter(|it| {
                let is_near = it.next - next < self.committed.saturating_sub(it.next) / JOIN_WITHIN;
                it.next > next && is_near && Some(next) > self.unreadable
            });
            let until = joining.clone().map(|it| it.next).min().unwrap_or(u64::MAX);
            let joining: NodeSet = joining.map(|it| it.node).collect();
            if !self.send_batch(streams, (node, convoy), until, cluster) {
                ready = ready - convoy - joining;
            }
        }
    }

    /// Sends a convoy one batch of the entries below `until`. Returns false if it must wait for credit or for the disk.
    fn send_batch(
        &self,
        streams: &mut [FollowerStream],
        (head, convoy): (NodeId, NodeSet),
        until: u64,
        cluster: &mut ClusterView,
    ) -> bool {
        let head = streams.iter_mut().find(|it| it.node == head).expect("it heads the convoy");
        let (next, (direct, riders)) = (head.next, self.divide(convoy, cluster));
        // The next commit may be waiting for a voter that has missed only a moment, as after an election.
        let spared = if (convoy & self.voters).is_empty() { 0 } else { VOTERS_SPARED };
        let is_throttled = self.is_throttled && next + spared <= self.committed;
        let mut allowance = cluster.tuning().append_bytes_max;
        if is_throttled {
            allowance = allowance.min(head.credit.bytes.max(0) as u64);
            head.credit.claims = direct.len();
        }
        let is_wanted = |entry: &&Entry| entry.index < until;
        let (mut entries, bytes) = if next >= self.log.window_start() {
            batch(self.log.entries_from(next).take_while(is_wanted), allowance)
        } else {
            head.read_ahead(cluster, self);
            batch(head.read.iter().take_while(is_wanted), allowance)
        };
        if entries.is_empty() {
            return false;
        }
        let credit = head.credit.bytes - if is_throttled { bytes as i64 } else { 0 };
        for stream in streams.iter_mut().filter(|it| convoy.has(it.node)) {
            stream.note_sent(cluster, self, entries.len());
            stream.in_flight.push_back((stream.next - 1, bytes));
            stream.in_flight_bytes += bytes;
            stream.credit.bytes = credit;
            stream.read.drain(..entries.len().min(stream.read.len()));
            stream.reading = false;
        }
        for (sent, to) in (1..).zip(direct.iter()) {
            let entries = if sent < direct.len() { entries.clone() } else { take(&mut entries) };
            let others = if self.far.has(to) { riders } else { NodeSet::EMPTY };
            cluster.send_append(to, others, (self.group, self.term), self.append(next, entries));
        }
        true
    }
}

impl FollowerStream {
    /// Assumes that the follower has the whole log, until it rejects an append.
    pub fn new(node: NodeId, log: &Log) -> Self {
        Self {
            node,
            matched: 0,
            next: log.last().index + 1,
            probing: false,
            oldest: log.base().index,
            skips_to: None,
            checkpoint: 0,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            credit: Credit::default(),
            read: VecDeque::new(),
            reading: false,
            commit_sent: 0,
            commit_known: 0,
            sent_at: None,
        }
    }

    fn probe_from(&mut self, next: u64) {
        (self.next, self.probing, self.reading, self.in_flight_bytes) = (next, true, false, 0);
        self.in_flight.clear();
        self.read.clear();
    }

    /// Decides how much of the log the follower is offered. It gets all of it if commits may be waiting for it.
    ///
    /// A site without voters stays on its copy even then. That is the faster way for it, and its replay of the whole
    /// log at full speed would turn a moment's stall into a long one.
    fn place_oldest(&mut self, source: &Source, is_listening: bool, cannot_fetch: bool) {
        let is_too_far = source.replays_from.filter(|&index| self.next <= index);
        self.skips_to = self.skips_to.or(is_too_far).filter(|_| is_listening);
        let is_outside = source.far.has(self.node) && (source.far & source.voters).is_empty();
        let skipped =
            self.skips_to.filter(|_| (source.is_throttled || is_outside) && !cannot_fetch);
        self.oldest = source.log.base().index.max(skipped.unwrap_or(0));
        if self.next <= self.oldest || !is_listening {
            self.probe_from(self.next.max(self.oldest + 1));
        }
    }

    /// A follower that has rejected the start of the log is probed again as soon as it reports a newer
    /// checkpoint, because commits may be waiting for it.
    fn note_checkpoint(&mut self, checkpoint: u64) {
        if checkpoint > self.checkpoint && self.probing && self.next == self.oldest + 1 {
            self.sent_at = None;
        }
        self.checkpoint = checkpoint;
    }

    /// Asks the disk for the next entries, unless they have come or are on their way.
    fn read_ahead(&mut self, cluster: &mut ClusterView, source: &Source) {
        if self.read.is_empty() && !self.reading && Some(self.next) > source.unreadable {
            // Read on past the start of the in-memory window. The window moves during the read, so
            // reads that stopped at its start would never reach it.
            let (to, tuning) = (source.log.applied().index + 1, cluster.tuning());
            // One read covers the credit and a whole tick's budget, so that a slow disk does not keep
            // a learner behind the growth of the log.
            let due = self.credit.bytes.max(0) as u64 + self.credit.last_tick;
            let bytes_max =
                due.min(tuning.in_flight_bytes_max).max(tuning.append_bytes_max) as usize;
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
            self.note_sent(cluster, source, 0);
            let append = Append {
                oldest: self.next == self.oldest + 1,
                ..source.append(self.next, Vec::new())
            };
            cluster.send(self.node, source.group, source.term, Message::Append(append));
        }
    }

    fn note_sent(&mut self, cluster: &ClusterView, source: &Source, entries: usize) {
        self.next += entries as u64;
        (self.commit_sent, self.sent_at) =
            (self.commit_owed(source.committed), Some(cluster.now()));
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
            voters: log.config_at(log.last().index).voters.all(),
            far: self.group_config.site(self.site.other()),
            is_throttled: !starved,
            replays_from: self.catch_up.replays_from(log, cluster.tuning()),
        };
        let mut ready = NodeSet::EMPTY;
        for follower in &mut leader.followers {
            follower.credit.earn(cluster, source.distance(follower.node), log, tick);
            let is_listening = leader.listening.has(follower.node);
            let status = cluster.status(follower.node, self.group).filter(|_| is_listening);
            follower.place_oldest(&source, is_listening, status.is_some_and(|it| it.cannot_fetch));
            if let Some(status) = status {
                follower.note_checkpoint(status.checkpoint);
                if !follower.probing && status.backlog != Backlog::Full {
                    ready = ready.with(follower.node);
                }
            }
        }
        source.send_entries(&mut leader.followers, ready, cluster);
        for follower in leader.followers.iter_mut().filter(|it| leader.listening.has(it.node)) {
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
        let Some(follower) = leader.follower(from) else { return };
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
        if index > follower.oldest.max(self.raft.store().base().index) {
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
        self.dirty |=
            self.leader.as_mut().is_some_and(|it| it.witness_stream.log_read(read, entries));
        for follower in self.leader.iter_mut().flat_map(|leader| &mut leader.followers) {
            if follower.next == read.from && follower.read.is_empty() {
                follower.read.extend(entries.iter().cloned());
                (follower.reading, self.dirty) = (false, true);
            }
        }
    }
}
