//! Lets a candidate pull the entries of a longer log from a replica that cannot lead, or from the
//! witness. An heir follows the log in the same way: see `heir`.
//!
//! Raft elects only a log that is as long as its voters' logs, and only a leader sends entries. If
//! links are missing, the replica with the longest log may reach no quorum, while the one that does
//! reach a quorum needs its vote. Neither could ever be elected.
//!
//! Invariant: a replica takes entries only from a log whose last entry is later than its own. That
//! log is a prefix of some leader's, so the entries are what a late append from that leader would
//! have brought. An entry that they replace can never commit with this replica's acknowledgement,
//! because that leader was elected without it. The exception is a log that has forked, which takes the
//! committed branch however short that is.
//!
//! See "Heartbeats and leader election" in docs/design/replication.md.

use raft::eraftpb::Entry;

use super::Replica;
use super::replicate::batch;
use crate::cluster_view::ClusterView;
use crate::disk::LogRead;
use crate::effect::Effect;
use crate::liveness::clock::Time;
use crate::log::entry_id::EntryId;
use crate::log_id::LogId;
use crate::packet::{Append, Message};
use crate::replica_status::ReplicaStatus;
use crate::topology::NodeId;
use crate::topology::voters::NodeSet;

#[derive(Default)]
pub struct Pull {
    /// The index through which this log was last seen to match the longer one.
    matched: u64,
    /// The peers whose requests wait for a read of this disk.
    waiting: NodeSet,
    /// When an heir last asked for entries, until it has got some.
    asked_at: Option<Time>,
}

impl Replica {
    /// Asks for the next entries of the longest log in reach, if this replica needs them to be elected.
    pub(super) fn pull_entries(&mut self, cluster: &mut ClusterView) {
        if let Some(source) = self.pull_source(cluster) {
            self.pull_from(cluster, source);
        }
    }

    /// Asks for the next entries, if this replica follows the witness and is not waiting for an answer.
    pub(super) fn follow_witness(&mut self, cluster: &mut ClusterView) {
        let is_due = |&source: &NodeId| {
            self.pull.asked_at.is_none_or(|at| cluster.now() >= at + cluster.answer_time(source))
        };
        if let Some(source) = self.source_for_heir(cluster).filter(is_due) {
            self.pull.asked_at = Some(cluster.now());
            self.pull_from(cluster, source);
        }
    }

    /// Whether the witness has entries that would make this log later.
    fn is_witness_ahead(&self, cluster: &ClusterView) -> bool {
        let (last, kept) = (self.log().last(), cluster.witness_report(self.group).kept);
        cluster.up(self.group).has(self.group_config.witness)
            && kept.is_some_and(|kept| kept.end.position > last && kept.continues(last))
    }

    /// A learner that refuses its vote may have had late entries from the last leader. If that vote is needed, the
    /// candidate asks for them at once, or it would lose a whole turn.
    pub(super) fn pull_after_refusal(&mut self, cluster: &mut ClusterView, from: NodeId) {
        let learners = self.group_config.data() - self.log_config.voters.all();
        let others = (cluster.up(self.group) & cluster.peers.fresh())
            .without(from)
            .those(|it| !cluster.is_excluded(it));
        let may_have_more = learners.has(from) && !learners.has(self.me)
            || from == self.group_config.witness && self.is_witness_ahead(cluster);
        if may_have_more && self.election.is_leaderless() && !self.can_elect(cluster, others) {
            self.pull_from(cluster, from);
        }
    }

    fn pull_from(&self, cluster: &mut ClusterView, source: NodeId) {
        let after = self.pull.matched.min(self.log().last().index).max(self.irrevocable());
        cluster.send(source, self.group, self.raft.term, Message::Pull { after });
    }

    fn pull_source(&self, cluster: &ClusterView) -> Option<NodeId> {
        if let Some(node) = self.committed_rival(cluster) {
            return Some(node);
        }
        let last = self.log().last();
        let peers = || cluster.live_statuses(cluster.up(self.group).without(self.me), self.group);
        let would_vote = |(node, status): &(NodeId, &ReplicaStatus)| {
            let is_witness = *node == self.group_config.witness;
            status.last.max(status.durable) <= last && (status.reaches_floor || is_witness)
        };
        let votes: NodeSet = peers().filter(would_vote).map(|(node, _)| node).collect();
        let could_win = self.can_elect(cluster, votes.with(self.me))
            && self.restart_recovery.allows_vote_for(last);
        if could_win {
            return None;
        }
        if self.is_witness_ahead(cluster) {
            return Some(self.group_config.witness);
        }
        let (node, status) = peers()
            .filter(|(node, status)| self.group_config.data().has(*node) && status.has_cluster_data)
            .max_by_key(|(_, status)| status.last)?;
        // A learner's turn comes last, and it would only have to hand over.
        let voters = self.log_config.voters.all();
        let is_better_placed = voters.has(self.me) && !voters.has(node);
        let is_stuck =
            self.election.drags_on(cluster) && !cluster.could_commit(self.group, node, status);
        (status.last > last && (is_better_placed || is_stuck)).then_some(node)
    }

    /// The index through which entries are known to be committed, and so are never replaced.
    fn irrevocable(&self) -> u64 {
        self.raft.raft_log.committed.max(self.log().handed_out())
    }

    pub(super) fn answer_pull(&mut self, cluster: &mut ClusterView, to: NodeId, after: u64) {
        let log = self.raft.store();
        let from = after.clamp(log.base().index, log.last().index) + 1;
        if from >= log.window_start() {
            return self.send_pulled(cluster, to, from, log.entries_from(from));
        }
        let (end, bytes_max) =
            (log.applied().index + 1, cluster.tuning().append_bytes_max as usize);
        cluster.emit(Effect::ReadLog(LogRead { group: self.group, from, to: end, bytes_max }));
        self.pull.waiting = self.pull.waiting.with(to);
    }

    /// Answers the requests that waited for the disk. If this was another read, they are repeated.
    pub fn answer_waiting_pulls(&mut self, cluster: &mut ClusterView, from: u64, read: &[Entry]) {
        for to in std::mem::take(&mut self.pull.waiting).iter() {
            self.send_pulled(cluster, to, from, read.iter());
        }
    }

    fn send_pulled<'a>(
        &self,
        cluster: &mut ClusterView,
        to: NodeId,
        from: u64,
        entries: impl Iterator<Item = &'a Entry>,
    ) {
        let log = self.log();
        let Some(previous) = log.entry_id(from - 1) else { return };
        let append = Append {
            previous,
            oldest: previous.position == log.base(),
            entries: batch(entries, cluster.tuning().append_bytes_max).0,
            committed: self.raft.raft_log.committed,
        };
        cluster.send(to, self.group, self.raft.term, Message::Pulled { last: log.last(), append });
    }

    /// Takes entries from a log that ends at `last`. They are not acknowledged.
    pub(super) fn take_pulled(&mut self, cluster: &mut ClusterView, last: LogId, append: Append) {
        let is_later = last > self.log().last();
        let is_wanted = is_later || self.committed_rival(cluster).is_some();
        let is_heir = self.follows_witness(cluster);
        if self.leader.is_some() || !(self.election.is_leaderless() || is_heir) || !is_wanted {
            return;
        }
        let (previous, committed) = (append.previous.position, append.committed);
        if !self.log().has(append.previous) {
            self.pull.matched = 0;
            if append.oldest && previous.index >= self.irrevocable() {
                self.catch_up.needs = Some(previous.index);
            }
            return;
        }
        let entries = append.into_entries();
        let first_new = entries.iter().find(|it| !self.log().has(EntryId::of(it)));
        if let Some(&Entry { term, index, .. }) = first_new {
            // Within one term, the longer log may be a branch that was never committed: see `log_identity`.
            let may_take = if self.log().holds(LogId { term, index }) {
                last.term > self.log().last().term || index <= committed
            } else {
                is_later
            };
            if index <= self.irrevocable() || !may_take {
                return;
            }
            // Votes for the old log must not elect the new one. And a leader assumes that its followers
            // keep what they have acknowledged, so replacing an entry ends this replica's part in the term,
            // unless that very leader's entries take the place of an earlier one's.
            let own = self.log().last();
            let is_from_leader = last.term == self.raft.term && own.term < last.term;
            let replaces = index <= own.index && !is_from_leader;
            self.raft.become_follower(self.raft.term + u64::from(replaces), raft::INVALID_ID);
            self.leave_branch(&entries);
        }
        // The commit index must come with the entries: see `storage`.
        self.raft.raft_log.maybe_append(previous.index, previous.term, committed, &entries);
        self.drain_raft(cluster);
        let matched = previous.index + entries.len() as u64;
        let has_advanced = std::mem::replace(&mut self.pull.matched, matched) < matched;
        if first_new.is_some() && self.log().last() == last && self.election.is_leaderless() {
            self.election.take_next_turn();
            self.has_news = true;
        }
        if has_advanced && is_heir {
            self.pull.asked_at = None;
            self.follow_witness(cluster);
        } else if has_advanced {
            self.pull_entries(cluster);
        }
    }
}
