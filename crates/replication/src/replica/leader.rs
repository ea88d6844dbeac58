//! The leader's state, which starts afresh in each term, and the work that it does on each tick.

use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::Entry;

use super::Replica;
use super::feed::Feed;
use super::gate::Gate;
use super::reads::Reads;
use crate::clock::Time;
use crate::cluster::Cluster;
use crate::facts::Control;
use crate::log::Log;
use crate::members::Members;
use crate::topology::NodeId;
use crate::voters::NodeSet;

pub struct Leader {
    /// One for each of the other data replicas.
    pub feeds: Vec<Feed>,
    pub gate: Gate,
    pub reads: Reads,
    /// One for each peer in the group, including this replica and the witness.
    standings: Vec<Standing>,
    pub listening: NodeSet,
    /// The commit index at two recent moments, sampled once in each failure timeout. A follower is
    /// caught up if it has reached the older one.
    horizons: [u64; 2],
    horizon_at: Time,
    /// The commit index, the last index and the bytes appended, as of the last tick.
    ticked: (u64, u64, u64),
    /// The time since which entries have been waiting and none has committed.
    stalled_since: Option<Time>,
    /// Whether commits may be waiting for a learner or the witness. They are then sent to at once,
    /// and not on the next tick.
    pub hurried: bool,
    /// The time since which the other site has been fit to vote again. The hold-down runs from
    /// here.
    pub back_since: Option<Time>,
    pub last_handover: Option<Time>,
}

/// Whether one peer is caught up, and since when.
struct Standing {
    node: NodeId,
    level_since: Option<Time>,
    last_level: Time,
    /// The incarnation for which a recovery entry was proposed in this term.
    marked: Option<u64>,
}

impl Leader {
    pub fn new(cluster: &Cluster, replica: &Replica) -> Self {
        let (log, committed) = (replica.log(), replica.raft.raft_log.committed);
        let standing = |node| Standing { node, level_since: None, last_level: cluster.now, marked: None };
        Self {
            feeds: replica
                .members
                .data()
                .without(replica.me)
                .iter()
                .map(|node| Feed::new(node, log))
                .collect(),
            gate: Gate::default(),
            reads: Reads::default(),
            standings: replica.members.all().iter().map(standing).collect(),
            listening: cluster.listening(replica.group),
            horizons: [committed; 2],
            horizon_at: cluster.now,
            ticked: (committed, committed, log.appended_bytes()),
            stalled_since: None,
            hurried: true,
            back_since: None,
            last_handover: None,
        }
    }

    /// Adjusts to a change in the group's replicas. Every peer that is still in restart recovery
    /// needs a new recovery entry, because those from before the change no longer count.
    pub fn reseat(&mut self, members: &Members, log: &Log) {
        let known: NodeSet = self.standings.iter().map(|standing| standing.node).collect();
        self.feeds.retain(|feed| members.data().has(feed.node));
        self.standings.retain(|standing| members.all().has(standing.node));
        for node in (members.data() - known).iter() {
            self.feeds.push(Feed::new(node, log));
            self.standings.push(Standing { node, level_since: None, last_level: Time::ZERO, marked: None });
        }
        self.standings.iter_mut().for_each(|standing| standing.marked = None);
    }

    /// The end of the log as of the last tick.
    pub fn last_at_tick(&self) -> u64 {
        self.ticked.1
    }

    /// The index that a replica must have stored and applied to count as caught up.
    pub fn horizon(&self) -> u64 {
        self.horizons[0]
    }

    pub fn feed(&mut self, node: NodeId) -> Option<&mut Feed> {
        self.feeds.iter_mut().find(|feed| feed.node == node)
    }

    pub fn forget(&mut self, node: NodeId, log: &Log) {
        self.listening = self.listening.without(node);
        match self.feed(node) {
            Some(feed) => *feed = Feed::new(node, log),
            None => self.gate = Gate::default(),
        }
    }

    /// The peers that have stored and applied what was committed a moment ago.
    pub fn level(&self) -> NodeSet {
        self.those(|standing| standing.level_since.is_some())
    }

    /// The peers that have been caught up without a break for at least `time`.
    pub fn level_for(&self, time: Duration, now: Time) -> NodeSet {
        self.those(|standing| standing.level_since.is_some_and(|since| now >= since + time))
    }

    /// The peers that were caught up at some moment in the last `time`.
    pub fn level_within(&self, time: Duration, now: Time) -> NodeSet {
        self.those(|standing| now < standing.last_level + time)
    }

    fn those(&self, test: impl Fn(&Standing) -> bool) -> NodeSet {
        self.standings.iter().filter(|standing| test(standing)).map(|standing| standing.node).collect()
    }
}

impl Replica {
    /// Whether the leader accepts proposals. The limit on unapplied bytes is the log's
    /// backpressure.
    pub fn takes_proposals(&self, cluster: &Cluster) -> bool {
        self.leading().is_some()
            && self.raft.lead_transferee.is_none()
            && !cluster.grant.excludes(self.site)
            && self.log().unapplied_bytes() < cluster.tuning.unapplied_bytes_max
    }

    pub fn propose(&mut self, cluster: &mut Cluster, payload: Bytes) {
        assert!(!payload.is_empty(), "an empty payload would be skipped as a control entry");
        self.append(cluster, Entry { data: payload, ..Entry::default() });
    }

    pub(super) fn append(&mut self, cluster: &mut Cluster, entry: Entry) {
        if self.leader.is_some() {
            assert!(self.raft.append_entry(&mut [entry]), "raft-rs was given no limit to refuse by");
            self.absorb(cluster);
        }
    }

    /// Sends what is due. Work that is not urgent is due only on a tick.
    pub fn flush(&mut self, cluster: &mut Cluster, tick: bool) {
        if !std::mem::take(&mut self.stirred) && !tick {
            return;
        }
        let Some(leader) = &mut self.leader else { return };
        let (log, committed) = (self.raft.store(), self.raft.raft_log.committed);
        if tick {
            let ticked = (committed, log.last().index, log.appended_bytes());
            let (was_committed, was_last, was_bytes) = std::mem::replace(&mut leader.ticked, ticked);
            let stalled = committed == was_committed && committed < was_last;
            leader.stalled_since = stalled.then(|| leader.stalled_since.unwrap_or(cluster.now));
            leader.feeds.iter_mut().for_each(|feed| feed.earn(cluster, log.appended_bytes() - was_bytes));
            leader.hurried = stalled || !self.facts.voters.is_quorum(leader.level() & self.members.data());
        }
        let starved = leader.stalled_since.is_some_and(|since| cluster.now >= since + cluster.tuning.detect);
        self.feed_followers(cluster, tick, starved);
        self.feed_witness(cluster, tick);
        self.serve_reads(cluster);
    }

    pub(super) fn lead(&mut self, cluster: &mut Cluster) {
        self.review_standings(cluster);
        if self.is_handing_over(cluster) {
            return;
        }
        self.mark_newcomers(cluster);
        if !self.open_epoch(cluster) && !self.hand_over(cluster) {
            self.reshape(cluster);
            self.advance_moves(cluster);
        }
    }

    fn review_standings(&mut self, cluster: &Cluster) {
        let Some(leader) = &mut self.leader else { return };
        if cluster.now >= leader.horizon_at + cluster.tuning.detect {
            leader.horizons = [leader.horizons[1], self.raft.raft_log.committed];
            leader.horizon_at = cluster.now;
        }
        leader.listening = cluster.listening(self.group);
        let keeps_up = |feed: &&Feed| {
            let report = cluster.report(feed.node, self.group);
            // A full backlog does not count by itself. It may last a moment, and the replica lags if it lasts longer.
            let applies = report.is_some_and(|report| report.applied >= leader.horizons[0]);
            applies && feed.matched >= leader.horizons[0]
        };
        let witness = (leader.gate.acknowledged > 0).then_some(self.members.witness);
        let followers = leader.feeds.iter().filter(keeps_up).map(|feed| feed.node);
        let level = followers.chain(witness).chain([self.me]).collect::<NodeSet>() & leader.listening;
        for standing in &mut leader.standings {
            standing.level_since =
                level.has(standing.node).then(|| standing.level_since.unwrap_or(cluster.now));
            if level.has(standing.node) {
                standing.last_level = cluster.now;
            }
        }
    }

    /// Proposes a recovery entry for each peer that is in restart recovery.
    fn mark_newcomers(&mut self, cluster: &mut Cluster) {
        let Some(leader) = &mut self.leader else { return };
        let mut markers = Vec::new();
        for Standing { node, marked, .. } in &mut leader.standings {
            let boot = cluster.peer(*node).boot;
            let mute = cluster.report(*node, self.group).is_some_and(|report| !report.admitted);
            if mute && marked.replace(boot) != Some(boot) {
                markers.push(Control::Marker { node: *node, boot });
            }
        }
        markers.into_iter().for_each(|marker| self.append(cluster, marker.into_entry()));
    }
}
