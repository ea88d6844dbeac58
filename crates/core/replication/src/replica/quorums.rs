//! Holds raft-rs back until a majority is also a wide quorum: see `topology::wide_quorum`.
//!
//! raft-rs knows only majorities of the voters. So a candidate keeps its votes from it until they are enough, and a
//! leader takes back any advance of the commit index that is too early, before anything has seen it.
//!
//! Invariant: while the log has an excuse or an heir that has not taken effect, a quorum must be one both with and without it.
//! Some replicas may go by the one, and some by the other.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::{self, MessageType};

use super::Replica;
use super::leader::Leader;
use crate::cluster_view::ClusterView;
use crate::log::config::Control;
use crate::rules::Rule;
use crate::topology::voters::{NodeSet, Voters};
use crate::topology::{NodeId, Site};

/// How long an absent learner's excuse outlasts a witness that counts as down, and may only be cut off.
const SHORT_ABSENCE: Duration = Duration::from_millis(650);

impl Replica {
    /// The present voters, with each set of excuses, and each heir, that some replica may go by.
    fn possible_quorums(&self) -> impl Iterator<Item = Voters> {
        let voters = self.log_config.voters;
        let pending =
            self.log().controls_after(self.committed_here()).filter_map(move |it| match it {
                (_, Control::Heir(has_heir)) => Some(Voters { has_heir, ..voters }),
                (_, Control::Excused(excused)) => Some(Voters { excused, ..voters }),
                _ => None,
            });
        pending.chain([voters])
    }

    pub(super) fn is_wide_quorum(&self, cluster: &ClusterView, nodes: NodeSet) -> bool {
        self.possible_quorums().all(|voters| cluster.is_wide_quorum(self.group, voters, nodes))
    }

    pub(super) fn is_quorum(&self, cluster: &ClusterView, nodes: NodeSet) -> bool {
        self.possible_quorums().all(|voters| cluster.is_quorum(self.group, voters, nodes))
    }

    pub(super) fn can_elect(&self, cluster: &ClusterView, nodes: NodeSet) -> bool {
        self.is_quorum(cluster, nodes)
            && cluster.may_elect(self.group, self.log_config.voters, nodes)
    }

    /// The index through which this leader counts the node's acknowledgement.
    pub(super) fn matched(&self, node: NodeId) -> u64 {
        self.raft.prs().get(node.0.into()).map_or(0, |progress| progress.matched)
    }

    /// The most that may commit, as far as the witness is concerned.
    ///
    /// While a site has no votes, the other's three voters would be a quorum, and nothing outside them would know of
    /// their commits. Their disks could go back unnoticed, their loss would take transfers with it, and they would
    /// answer reads after they had been given up. So each commit waits for the witness. The exception is the entry
    /// by which an operator replaces a witness that is gone for good.
    fn witnessed_index(&self, cluster: &ClusterView) -> u64 {
        if !cluster.needs_witness(self.group, self.log_config.voters) {
            return u64::MAX;
        }
        let witness = self.group_config.witness;
        let since = cluster.topology().machine(witness).map_or(0, |machine| machine.since);
        let replacements = self.log().controls_after(self.committed_here()).filter(
            |(_, control)| matches!(control, Control::Topology(next) if !next.has(witness, since)),
        );
        replacements.map(|(at, _)| at.index).fold(self.matched(witness), u64::max)
    }

    /// Takes back as much of a leader's new commit index as no wide quorum has, or as waits for the witness.
    pub(super) fn limit_commit(&mut self, cluster: &ClusterView) {
        let by_majority = self.raft.raft_log.committed;
        let before = self.leader.as_ref().map_or(by_majority, |leader| leader.committed);
        if by_majority == before {
            return;
        }
        let nodes = self.group_config.all();
        let witnessed = self.witnessed_index(cluster);
        let is_held = |&index: &u64| {
            index <= witnessed
                && self.is_quorum(cluster, nodes.those(|node| self.matched(node) >= index))
        };
        let earlier = || {
            let indexes = nodes.iter().map(|node| self.matched(node)).chain([witnessed]);
            indexes.filter(|index| (before + 1..by_majority).contains(index)).filter(is_held).max()
        };
        // Counting commits no entry of an earlier term, as in figure 8 of the Raft paper.
        let committed = Some(by_majority)
            .filter(is_held)
            .or_else(earlier)
            .filter(|&index| self.raft.raft_log.match_term(index, self.raft.term))
            .unwrap_or(before);
        self.raft.raft_log.committed = committed;
        self.leader.iter_mut().for_each(|leader| leader.committed = committed);
    }

    /// If raft-rs has asked the voters for their votes, begins a new count, and asks the others that are in
    /// some wide quorum.
    pub(super) fn widen_campaign(&mut self, cluster: &ClusterView) {
        use MessageType::{MsgRequestPreVote, MsgRequestVote};
        let is_request =
            |it: &&eraftpb::Message| matches!(it.msg_type, MsgRequestPreVote | MsgRequestVote);
        let Some(request) = self.raft.msgs.iter().rfind(is_request).cloned() else { return };
        self.election.supporters = NodeSet::EMPTY;
        let voters = self.counted.all();
        let is_asked = |node| {
            let site = self.group_config.site_of(node);
            site.is_none_or(|site| {
                !(self.group_config.site(site) & voters).is_empty()
                    && cluster.tuning().keeps(Rule::WideQuorums)
            })
        };
        for node in (self.group_config.all() - voters).without(self.me).those(is_asked).iter() {
            self.raft.msgs.push(eraftpb::Message { to: node.0.into(), ..request.clone() });
        }
    }

    /// Takes a vote that was granted. raft-rs gets them all once they are a wide quorum.
    pub(super) fn count_vote(&mut self, cluster: &mut ClusterView, vote: eraftpb::Message) {
        let awaited = match self.raft.state {
            StateRole::PreCandidate => (MessageType::MsgRequestPreVoteResponse, self.raft.term + 1),
            StateRole::Candidate => (MessageType::MsgRequestVoteResponse, self.raft.term),
            StateRole::Follower | StateRole::Leader => return,
        };
        if (vote.msg_type, vote.term) != awaited {
            return;
        }
        let supporters = self.election.supporters.with(NodeId(vote.from as u8));
        self.election.supporters = supporters;
        if self.can_elect(cluster, supporters.with(self.me)) {
            for node in supporters.iter() {
                self.step(cluster, eraftpb::Message { from: node.0.into(), ..vote.clone() });
            }
        }
    }

    /// The entry that makes a learner count again, once it has caught up or the witness is gone.
    ///
    /// No site can take over while the witness is away, and an excuse keeps the learner from standing in for a voter.
    /// But the witness may be back only after the other site has failed, when no new excuse can commit. No quorums
    /// serve in both cases, so this goes by which of the two is likelier to help.
    pub(super) fn end_excuses(&self, cluster: &ClusterView, leader: &Leader) -> Option<Control> {
        let present = leader.peers.caught_up() - self.of_no_help(cluster, leader);
        let may_witness_return = cluster.now() < leader.witness_up_at + SHORT_ABSENCE
            && !cluster.peers.has_ended(self.group_config.witness);
        let is_of_use = |learners: NodeSet| {
            self.is_excuse_of_use(cluster, learners)
                || may_witness_return && !leader.listening.covers(learners)
        };
        self.change_excuses(|learners, is_excused| {
            is_excused && !present.covers(learners) && is_of_use(learners)
        })
    }

    /// A process that has ended cannot stand in for a dead voter, because its restart recovery would wait for that.
    fn is_excuse_of_use(&self, cluster: &ClusterView, learners: NodeSet) -> bool {
        let has_ended = |node| cluster.peers.has_ended(node) && !self.is_reached(cluster, node);
        self.is_reached(cluster, self.group_config.witness) || learners.iter().all(has_ended)
    }

    fn is_reached(&self, cluster: &ClusterView, node: NodeId) -> bool {
        cluster.data_statuses(self.group).any(|(_, it)| it.up.has(node))
    }

    pub(super) fn note_if_witness_is_up(&mut self, cluster: &ClusterView) {
        if self.is_reached(cluster, self.group_config.witness) {
            self.leader.iter_mut().for_each(|leader| leader.witness_up_at = cluster.now());
        }
    }

    /// The replicas that may keep up, and yet could not help their site to take over in time. One is about to move,
    /// or reaches this leader and none of its running neighbours, or is the only slow one of its site.
    fn of_no_help(&self, cluster: &ClusterView, leader: &Leader) -> NodeSet {
        let caught_up = leader.peers.caught_up();
        let prompt = leader.listening.those(|node| !cluster.is_sidelined(node));
        let slow = (caught_up - prompt).those(|node| prompt.covers(self.group_config.beside(node)));
        self.leaver() | self.apart(cluster, leader) | slow
    }

    /// The replicas that keep up with this leader, and reach none of their running neighbours.
    pub(super) fn apart(&self, cluster: &ClusterView, leader: &Leader) -> NodeSet {
        leader.peers.caught_up().those(|node| {
            let neighbours = self.group_config.beside(node) & cluster.peers.fresh();
            let reached = cluster
                .status(node, self.group)
                .map_or(neighbours, |status| status.up | status.fresh);
            !neighbours.is_empty() && (neighbours & reached).is_empty()
        })
    }

    /// The entry that excuses a learner which is away or of no help, so that its site can take over without it.
    pub(super) fn excuse(&self, cluster: &ClusterView, leader: &Leader) -> Option<Control> {
        let lately = leader.peers.caught_up_within(cluster.tuning().replace_after, cluster.now());
        let present = lately - self.of_no_help(cluster, leader);
        let can_commit = |control: &Control| {
            let mut next = self.log_config;
            next.note(0, control);
            cluster.is_quorum(self.group, next.voters, leader.peers.caught_up())
        };
        let is_due =
            |learners| !present.covers(learners) && self.is_excuse_of_use(cluster, learners);
        self.change_excuses(|learners, is_excused| is_excused || is_due(learners))
            .filter(|_| cluster.tuning().keeps(Rule::WideQuorums))
            .filter(can_commit)
    }

    /// `decide` is given the learners of each site that votes, and whether they are excused now.
    fn change_excuses(&self, decide: impl Fn(NodeSet, bool) -> bool) -> Option<Control> {
        let voters = self.log_config.voters;
        let excused = Site::BOTH.map(|site| {
            let (replicas, is_excused) = (self.group_config.site(site), voters.excuses(site));
            let learners = replicas - voters.all();
            if learners == replicas { is_excused } else { decide(learners, is_excused) }
        });
        (excused != voters.excused).then_some(Control::Excused(excused))
    }
}
