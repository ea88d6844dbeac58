//! Whether this replica keeps up with its log and, if it leads, which of its peers do.
//!
//! Changes of voters and leadership transfers act on these judgements. Whether a node is up, and
//! whether it is slow, are the same for all its groups, so `liveness` and `crate::health` judge those.

use std::collections::VecDeque;
use std::time::Duration;

use super::Replica;
use super::conf_change::is_back;
use super::leader::Leader;
use super::replicate::FollowerStream;
use crate::cluster_view::{ClusterView, Waits};
use crate::health::gauge::Lag;
use crate::liveness::clock::Time;
use crate::replica_status::{Backlog, ExecutionHealth};
use crate::topology::NodeId;
use crate::topology::group_config::GroupConfig;
use crate::topology::voters::NodeSet;

/// With `Tuning::lag_limit` between them, these span the delay of the slowest site that could vote.
const HORIZONS_KEPT: usize = 18;

/// How long this log's entries wait, and what the caller last reported about their execution.
#[derive(Default)]
pub struct Health {
    execution: ExecutionHealth,
    unsynced: Lag,
    /// It is timed in every role, so that an election does not hide how long entries have waited.
    uncommitted: Lag,
}

impl Health {
    pub fn note_execution(&mut self, execution: ExecutionHealth) {
        self.execution = execution;
    }

    pub fn execution(&self) -> ExecutionHealth {
        self.execution
    }
}

/// A leader's record of which peers keep up. It starts afresh in each term.
pub struct PeerHealth {
    /// One for each peer in the group, including this replica and the witness.
    lags: Vec<PeerLag>,
    /// The commit index at recent moments, the newest first, sampled once in each `Tuning::lag_limit`.
    horizons: VecDeque<u64>,
    horizon_at: Time,
}

/// Whether one peer is caught up, and since when.
struct PeerLag {
    node: NodeId,
    caught_up_since: Option<Time>,
    last_caught_up: Time,
}

impl PeerHealth {
    pub fn new(nodes: NodeSet, committed: u64, now: Time) -> Self {
        let lag = |node| PeerLag { node, caught_up_since: None, last_caught_up: now };
        let horizons = [committed; HORIZONS_KEPT].into();
        Self { lags: nodes.iter().map(lag).collect(), horizons, horizon_at: now }
    }

    pub fn adopt_group_config(&mut self, group_config: &GroupConfig) {
        let known = self.nodes();
        self.lags.retain(|lag| group_config.all().has(lag.node));
        for node in (group_config.data() - known).iter() {
            self.lags.push(PeerLag { node, caught_up_since: None, last_caught_up: Time::ZERO });
        }
    }

    pub fn nodes(&self) -> NodeSet {
        self.in_order().collect()
    }

    /// The peers, with those that joined during this term last.
    pub fn in_order(&self) -> impl Iterator<Item = NodeId> {
        self.lags.iter().map(|lag| lag.node)
    }

    /// The index that a replica must have stored and applied to count as caught up.
    pub fn horizon(&self) -> u64 {
        self.horizons[1]
    }

    /// The same for a replica that is `delay` behind even if it has no backlog.
    fn horizon_after(&self, delay: Duration, lag_limit: Duration) -> u64 {
        let steps = delay.div_duration_f64(lag_limit).round() as usize;
        self.horizons[(1 + steps).min(HORIZONS_KEPT - 1)]
    }

    /// The peers that have stored and applied what was committed a moment ago.
    pub fn caught_up(&self) -> NodeSet {
        self.those(|lag| lag.caught_up_since.is_some())
    }

    /// The peers that have been caught up without a break for at least `time`.
    pub fn caught_up_for(&self, time: Duration, now: Time) -> NodeSet {
        self.those(|lag| lag.caught_up_since.is_some_and(|since| now >= since + time))
    }

    /// The peers that were caught up at some moment in the last `time`.
    pub fn caught_up_within(&self, time: Duration, now: Time) -> NodeSet {
        self.those(|lag| now < lag.last_caught_up + time)
    }

    fn those(&self, test: impl Fn(&PeerLag) -> bool) -> NodeSet {
        self.lags.iter().filter(|lag| test(lag)).map(|lag| lag.node).collect()
    }
}

impl Replica {
    /// Ends the waits that are over. Every poll calls this, so that they are timed more finely than by
    /// the tick.
    pub fn follow_waits(&mut self, now: Time) {
        let last = self.log().last().index;
        self.health.unsynced.follow(self.storage.durable.index, last, now);
        self.health.uncommitted.follow(self.raft.raft_log.committed, last, now);
    }

    pub fn sample_waits(&mut self, now: Time) -> Waits {
        let last = self.log().last().index;
        let disk = self.health.unsynced.sample(self.storage.durable.index, last, now);
        let committed = self.raft.raft_log.committed;
        let commit = self.health.uncommitted.sample(committed, last, now);
        let commit = self.leader.is_some().then_some(commit);
        let ExecutionHealth { behind: execution, is_busy, .. } = self.health.execution;
        Waits {
            disk,
            execution,
            is_busy,
            commit,
            stopped: self.health.uncommitted.stopped_for(now),
            has_a_stream: self.health.uncommitted.has_a_stream(),
        }
    }

    pub(super) fn backlog(&self, cluster: &ClusterView) -> Backlog {
        match self.log().unapplied_bytes() {
            _ if self.log().applied().index == self.committed_here() => Backlog::Small,
            bytes if bytes < cluster.tuning().large_backlog_bytes => Backlog::Small,
            bytes if bytes < cluster.tuning().full_backlog_bytes => Backlog::Large,
            _ => Backlog::Full,
        }
    }

    pub(super) fn update_lags(&mut self, cluster: &ClusterView) {
        let Some(leader) = &mut self.leader else { return };
        let (lag_limit, other) = (cluster.tuning().lag_limit, self.site.other());
        if cluster.now() >= leader.peers.horizon_at + lag_limit {
            leader.peers.horizons.pop_back();
            leader.peers.horizons.push_front(self.raft.raft_log.committed);
            leader.peers.horizon_at = cluster.now();
        }
        leader.listening = cluster.listening(self.group);
        // Once commits no longer wait for a slow site, its steady delay must not pass for a backlog, or it would
        // never vote again. Whether it is too slow is for the witness to say.
        let across = self.group_config.site(other);
        let delay = cluster.steady_delay(across).filter(|_| !cluster.is_evicted(other));
        let horizon_across = leader.peers.horizon_after(delay.unwrap_or_default(), lag_limit);
        let keeps_up = |follower: &&FollowerStream| {
            let horizon =
                if across.has(follower.node) { horizon_across } else { leader.peers.horizon() };
            let status = cluster.status(follower.node, self.group);
            // A full backlog does not count by itself. It may last a moment, and the replica lags
            // if it lasts longer.
            let applies = status.is_some_and(|status| status.applied >= horizon);
            applies && follower.matched >= horizon
        };
        let witness = leader.gate.has_position().then_some(self.group_config.witness);
        let keeping_up = leader.followers.iter().filter(keeps_up).map(|follower| follower.node);
        let caught_up =
            keeping_up.chain(witness).chain([self.me]).collect::<NodeSet>() & leader.listening;
        for lag in &mut leader.peers.lags {
            lag.caught_up_since =
                caught_up.has(lag.node).then(|| lag.caught_up_since.unwrap_or(cluster.now()));
            if caught_up.has(lag.node) {
                lag.last_caught_up = cluster.now();
            }
        }
        // A stall of the witness does not count, because it is needed only when the votes go back.
        let lately = leader.peers.caught_up_within(cluster.tuning().replace_after, cluster.now());
        let lately = (lately & leader.listening).with(self.group_config.witness);
        let is_in_contact = !(across & cluster.peers.alive()).is_empty();
        // Every transfer waits for every log. So if this group gave its votes back to machines that are still copying
        // another partition, all transfers would wait for their busy disks, and for each checkpoint that they install.
        let is_back =
            is_back(lately, &self.group_config, other) && !cluster.awaits_copies_in(other);
        leader.hold_down.note(is_back, is_in_contact, cluster);
    }

    /// The peers that are caught up, and the voters that were caught up a moment ago.
    pub(super) fn fit(&self, cluster: &ClusterView, leader: &Leader) -> NodeSet {
        leader.peers.caught_up()
            | (self.log_config.voters.all()
                & leader.peers.caught_up_within(cluster.tuning().replace_after, cluster.now()))
    }
}
