//! Leader election: when a replica campaigns.
//!
//! Raft's random election timeouts are not used. A replica campaigns when it reaches no leader that
//! could commit, and it could commit itself. The candidates all work out the same order from the
//! heartbeats, and each backs off for the ones ahead of it, so the first attempt nearly always
//! wins.
//!
//! See "Heartbeats and leader election" in docs/design/replication.md.

use std::cmp::Reverse;

use raft::StateRole;
use raft::eraftpb::{self, MessageType};

use super::Replica;
use crate::cluster_view::ClusterView;
use crate::grant::Grant;
use crate::health::report::Part;
use crate::liveness::clock::Time;
use crate::log_id::LogId;
use crate::replica_status::{Backlog, ReplicaStatus};
use crate::topology::NodeId;
use crate::topology::voters::NodeSet;

/// Each term that ends without a leader lengthens the backoff, up to this multiple.
const BACKOFF_FACTOR_MAX: u64 = 8;

#[derive(Default)]
pub struct Election {
    /// The time and the term since which this replica has had reason to campaign.
    leaderless: Option<(Time, u64)>,
    quiet_until: Time,
    newest_term: u64,
    /// The peers that have granted the last request for votes, whether or not they are voters.
    pub supporters: NodeSet,
    /// Whether nobody is worth waiting for. Either this replica has just pulled the longest log, or a candidate of
    /// the site that holds the grant has shown a shorter one, and is likely to need this vote.
    has_next_turn: bool,
    /// The last term in which this replica gave up its campaign for a rival's.
    yielded_in: u64,
}

impl Election {
    pub fn is_leaderless(&self) -> bool {
        self.leaderless.is_some()
    }

    /// Whether this replica has had reason to campaign for longer than an election takes.
    pub fn drags_on(&self, cluster: &ClusterView) -> bool {
        self.leaderless
            .is_some_and(|(since, _)| cluster.now() >= since + cluster.tuning().lag_limit)
    }

    pub fn take_next_turn(&mut self) {
        self.has_next_turn = true;
    }

    pub fn wait(&mut self, until: Time) {
        self.quiet_until = until;
    }
}

impl Replica {
    pub(super) fn consider_campaign(&mut self, cluster: &mut ClusterView) {
        let own = self.status(cluster).without_stragglers();
        let own = self.with_missed_voters(cluster, &own).unwrap_or(own);
        // A term that the site without the grant has begun will have no leader, so the holder need not wait for one.
        let term = cluster
            .data_statuses(self.group)
            .filter(|&(node, _)| !cluster.is_excluded(node) || cluster.is_excluded(self.me))
            .map(|(_, status)| status.term)
            .fold(own.term, u64::max);
        let failed_terms =
            self.election.leaderless.map_or(0, |(_, first)| term.saturating_sub(first));
        let backoff =
            cluster.election_time(self.group) * failed_terms.clamp(1, BACKOFF_FACTOR_MAX) as u32;
        if term > self.election.newest_term {
            // Each new term restarts the backoff. Otherwise the candidates would keep splitting the
            // vote in lockstep.
            self.election.newest_term = term;
            self.election.wait(cluster.now() + backoff);
        }
        // Disks that hang together resume together. Each replica would then see only itself as able,
        // and they would all campaign at once, so they first wait for each other's heartbeats.
        let alive = self.group_config.all() & cluster.peers.alive();
        if alive.iter().any(|node| cluster.disk_of(node).hung)
            && !cluster.could_commit(self.group, self.me, &own)
        {
            self.election.wait(cluster.now() + 3 * cluster.tuning().heartbeat_interval);
        }
        let is_next = std::mem::take(&mut self.election.has_next_turn)
            && self.raft.state != StateRole::Candidate;
        let Some(ahead) = self.place_in_line(cluster, &own) else {
            if self.has_missed_voters_that_need_a_grant(cluster, &own)
                || self.holds_up_the_witness(cluster, &own)
            {
                self.election.leaderless.get_or_insert((cluster.now(), term));
                if cluster.now() >= self.election.quiet_until {
                    self.election.wait(cluster.now() + backoff);
                    self.pull_entries(cluster);
                }
                return;
            }
            if self.election.leaderless.take().is_some()
                && self.raft.state == StateRole::PreCandidate
            {
                self.raft.become_follower(self.raft.term, raft::INVALID_ID);
            }
            return;
        };
        let (since, _) = *self.election.leaderless.get_or_insert((cluster.now(), term));
        // A vote waits for up to two fsyncs at either end, and the average by which the backoff goes takes
        // seconds to follow disks that have become slow. Another campaign would only void that vote.
        let fsyncs = 3 * cluster.disk_of(self.me).recent_write.min(cluster.tuning().hung_disk);
        let due = since.max(self.election.quiet_until + fsyncs) + backoff * ahead;
        if is_next || cluster.now() >= due {
            self.election.wait(cluster.now() + backoff);
            self.pull_entries(cluster);
            // A replica below its vote floor only pulls. It may be the only one that reaches a quorum.
            if own.reaches_floor {
                self.campaign(cluster);
            }
        }
    }

    /// This replica's status under the voters of the longest log in reach, if only those would let it
    /// commit and that log's own replica cannot. It has then missed a change of voters, and may be the only
    /// one that reaches a quorum. So it takes a turn, which it uses only to pull.
    fn with_missed_voters(
        &self,
        cluster: &ClusterView,
        own: &ReplicaStatus,
    ) -> Option<ReplicaStatus> {
        let could_commit = |node, status| cluster.could_commit(self.group, node, status);
        let (node, longest) = cluster.data_statuses(self.group).max_by_key(|(_, it)| it.last)?;
        let &ReplicaStatus { voters, closing, .. } = longest;
        let informed = ReplicaStatus { voters, closing, reaches_floor: false, ..*own };
        let is_needed = longest.last > own.last
            && !could_commit(self.me, own)
            && !could_commit(node, longest)
            && could_commit(self.me, &informed);
        is_needed.then_some(informed)
    }

    /// Whether no replica can commit, and a longer log has voters with which this one could if its site had the
    /// grant. The witness may hear only this replica, and gives no grant until it has pulled that change.
    fn has_missed_voters_that_need_a_grant(
        &self,
        cluster: &ClusterView,
        own: &ReplicaStatus,
    ) -> bool {
        let (grant, statuses) = (cluster.grant(), || cluster.data_statuses(self.group));
        let next = Grant { number: grant.number + 1, released: false, site: self.site, ..grant };
        let would_help = |(_, longer): (NodeId, &ReplicaStatus)| {
            let works = |voters| {
                cluster.could_commit_under(
                    next,
                    self.group,
                    self.me,
                    &ReplicaStatus { voters, ..*own },
                )
            };
            longer.last > own.last && works(longer.voters) && !works(own.voters)
        };
        grant.released
            && self.leader.is_none()
            && statuses().any(would_help)
            && !statuses().any(|(node, status)| cluster.could_commit(self.group, node, status))
    }

    /// Whether a restarted witness that misses the other site waits for this replica to reach its vote floor. A lone
    /// site elects no leader without the witness, so the replica must pull the entries.
    fn holds_up_the_witness(&self, cluster: &ClusterView, own: &ReplicaStatus) -> bool {
        let witness = cluster.status(self.group_config.witness, self.group);
        own.rejoined
            && !own.reaches_floor
            && cluster.needs_witness(self.group, own.voters)
            && witness.is_some_and(|it| !it.rejoined && it.heard_commit.is_none())
    }

    /// Gives up this replica's pre-vote if a neighbour with a better claim has begun one too.
    ///
    /// A site that holds the grant needs all three of its replicas to elect a leader. They hear each other long before
    /// the witness answers, and if two went on to ask for real votes, neither could win that term. A pre-vote promises
    /// nothing, so giving it up is safe. The rival may be unable to win, so a replica yields only once in a term.
    pub(super) fn yield_to_rival(&mut self, cluster: &ClusterView, rival: NodeId, last: LogId) {
        let claim = |node, last| {
            let rank = self.group_config.succession().position(|other| other == node);
            (last, self.counted.all().has(node), Reverse(rank))
        };
        if self.raft.state == StateRole::PreCandidate
            && self.election.yielded_in < self.raft.term
            && claim(rival, last) > claim(self.me, self.log().last())
        {
            self.election.yielded_in = self.raft.term;
            self.election.has_next_turn = false;
            self.election.wait(cluster.now() + cluster.election_time(self.group));
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
    }

    pub fn campaign(&mut self, cluster: &mut ClusterView) {
        assert!(
            self.restart_recovery.allows_vote_for(self.storage.durable),
            "a candidate must have finished restart recovery, and reach its own vote floor"
        );
        tracing::debug!(group = self.group.0, term = self.raft.term, "campaigning");
        self.step(
            cluster,
            eraftpb::Message { msg_type: MessageType::MsgHup, ..Default::default() },
        );
    }

    /// How many replicas should campaign before this one, or `None` if it should not campaign.
    fn place_in_line(&self, cluster: &ClusterView, own: &ReplicaStatus) -> Option<u32> {
        let able = || {
            let statuses = cluster.data_statuses(self.group);
            let statuses =
                statuses.map(|(node, status)| (node, if node == self.me { own } else { status }));
            statuses.filter(|&(node, status)| cluster.could_commit(self.group, node, status))
        };
        let leads = |(node, status): (NodeId, &ReplicaStatus)| {
            // A new leader's first append can arrive before the heartbeat that says that it leads.
            let followed = self.raft.leader_id == u64::from(node.0);
            if status.term < own.term { followed } else { status.leads }
        };
        // A slow leader hands over by itself, and a campaign would only get in its way. But that takes
        // too long through a slow link.
        let is_too_far = |node| {
            let is_behind_a_queue = node != self.me
                && cluster.is_sidelined(node)
                && cluster.health_of(node)[Part::Network].is_slow;
            (cluster.is_out_of_play(node) || is_behind_a_queue) && cluster.is_far(node)
        };
        if able().filter(|&(node, _)| !is_too_far(node)).any(leads) {
            return None;
        }
        // Its entries are then still arriving, so each candidate would find its own log the longest.
        // But a voter that has lost it goes by the logs, so the other must too, or each may wait for the other.
        let neighbours = (self.group_config.site(self.site) & own.voters.all()).without(self.me);
        let is_heard = |leader| able().all(|(node, it)| !neighbours.has(node) || it.up.has(leader));
        let is_still_led = able().any(|it| leads(it) && is_heard(it.0));
        // A peer that still heard the lost leader when it last reported may have more entries by
        // now, so it goes first until it reports again. Otherwise, just after a crash, each
        // candidate would find its own log the longest, and they would split the vote.
        let lost_leaders = (self.group_config.data() - cluster.peers.alive()).those(|node| {
            cluster.status(node, self.group).is_some_and(|it| it.leads && it.term >= own.term)
        });
        let may_be_longer = |status: &ReplicaStatus| !(status.fresh & lost_leaders).is_empty();
        // Learners and replicas in the site without the grant come last. They are not left out,
        // because one of them may hold the only complete log.
        let claims = || {
            able().filter(|(_, status)| status.backlog == Backlog::Small).map(|(node, status)| {
                let proper = status.voters.all().has(node)
                    && !cluster.is_excluded(node)
                    && !cluster.is_out_of_play(node);
                let rank = self.group_config.succession().position(|other| other == node);
                let drawbacks = (cluster.drain_state(node), rank);
                let last = Some(status.last).filter(|_| !is_still_led);
                (node, (proper, may_be_longer(status), last, Reverse(drawbacks)))
            })
        };
        let (_, mine) = claims().find(|&(node, _)| node == self.me)?;
        Some(claims().filter(|(_, claim)| *claim > mine).count() as u32)
    }
}
