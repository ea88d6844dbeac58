//! Notices that the group has two histories, and decides which nodes withdraw.
//!
//! That happens only after a whole quorum has lost its disks and resumed. A node that was away may
//! then have the only copies of some acknowledged transfers. Raft would leave it behind for ever
//! without a word, replace its log with a checkpoint, or even elect it.
//!
//! Instead, nodes of different histories ignore each other, and nobody finishes restart recovery while
//! both run. Terms do not show which history went on, because the old disks take the term back too. So
//! a node withdraws only if it sees the other history serve. It then keeps its disk as it is, takes no
//! further part in any group, and is named in every node's status. If neither history serves, the
//! ledger waits for an operator to choose.
//!
//! Invariant: only what Raft promises is compared, so a stale leader cannot raise a false alarm. Only a
//! corrupt entry can, or a log that is too old to be compared: see `log::history`.
//!
//! See "Two histories" in docs/design/replication.md.

use crate::cluster_view::ClusterView;
use crate::failover::restart_recovery::RestartRecovery;
use crate::log::marks::Marks;
use crate::log_id::LogId;
use crate::packet::Verdict;
use crate::replica::Replica;
use crate::replica_status::ReplicaStatus;
use crate::topology::voters::NodeSet;
use crate::topology::{NodeId, Topology};

impl Replica {
    pub fn holds_lost_commits(&self) -> bool {
        self.storage.holds_lost_commits
    }

    /// Compares this log with the peers' statuses, and returns the peers that are of another history.
    pub fn compare_histories(&mut self, cluster: &ClusterView) -> NodeSet {
        let differs =
            |node| cluster.status(node, self.group).is_some_and(|it| self.contradicts(cluster, it));
        let peers = self.group_config.data().without(self.me);
        self.log_identity.diverged =
            peers.those(|node| !self.holds_lost_commits() && differs(node));
        self.log_identity.vouches_for = (peers - self.log_identity.diverged).those(|node| {
            cluster.status(node, self.group).is_some_and(|it| self.has_last_commit_of(it))
        });
        self.log_identity.diverged
    }

    /// Whether one of those peers has a log that is not merely too old to compare.
    pub fn proves_two_histories(&self, cluster: &ClusterView) -> bool {
        let statuses =
            self.log_identity.diverged.iter().filter_map(|it| cluster.status(it, self.group));
        statuses.map(last_commit).any(|theirs| !self.log().history().has_forgotten(theirs))
    }

    fn has_last_commit_of(&self, status: &ReplicaStatus) -> bool {
        let theirs = last_commit(status);
        !status.holds_lost_commits
            && theirs.index <= self.storage.durable.index
            && self.log().history().has(theirs)
    }

    fn contradicts(&self, cluster: &ClusterView, status: &ReplicaStatus) -> bool {
        let (history, theirs) = (self.log().history(), status.committed);
        // What a leader has committed in its own term is in the log of every later leader.
        let is_later =
            status.leads && theirs.term == status.term && self.log().last().term > theirs.term;
        let lacks_a_commit =
            (theirs.index <= self.committed_here() || is_later) && !history.has(theirs);
        let (own, recovered_in) = (self.committed_position(), cluster.topology().recovered_in());
        let payloads = status.committed_payload.zip(self.log().payload_fingerprint(theirs.index));
        let samples_differ =
            || status.committed_samples.differ_from(&self.log().last_samples(theirs.index));
        lacks_a_commit
            || theirs.index <= own.index
                && payloads.map_or_else(samples_differ, |(one, other)| one != other)
            || theirs.index <= own.index && self.log().contradicts(status.committed_entry())
            || status
                .stranded_marks
                .is_some_and(|it| it.contradict_log(self.log(), own, recovered_in))
            || history.differs_in(theirs.term, status.committed_fingerprint)
            || history.differs_in(status.last.term, status.last_fingerprint)
    }

    /// Compares the log of a replica that has moved away with this one, if this replica leads. There is no
    /// verdict yet on a log that may only be ahead of this one, or that this log has not let go.
    pub fn judge(&self, cluster: &ClusterView, holder: NodeId, marks: Marks) -> Option<Verdict> {
        self.leading()?;
        let (own, recovered_in) = (self.committed_position(), cluster.topology().recovered_in());
        if marks.contradict_log(self.log(), own, recovered_in) {
            let is_too_old = self.log().history().has_forgotten(marks.committed());
            return Some(if is_too_old { Verdict::TooOld } else { Verdict::Contradicted });
        }
        (marks.committed().index <= own.index && self.has_let_go_of(cluster, holder))
            .then_some(Verdict::Confirmed)
    }

    /// Whether this log has committed the move by which the topology has taken the replica from `holder`. A move
    /// that only a lost history made would otherwise delete a copy that this history's commits rely on.
    ///
    /// The topology does not say which `Vacated` ended the move, and both histories may have its position. So the
    /// replicas that remain must also have every commit without that copy.
    fn has_let_go_of(&self, cluster: &ClusterView, holder: NodeId) -> bool {
        let moved_at = self.group_config.changed_at;
        let keepers = self
            .group_config
            .all()
            .without(holder)
            .those(|it| self.matched(it) >= self.committed_here());
        self.log_config.vacated > 0
            && self.is_wide_quorum(cluster, keepers)
            && !self.log_config.possible_voters.has(holder)
            && moved_at.index <= self.committed_here()
            && self.log().history().has(moved_at)
    }

    /// Whether a topology that is no later than this node's cannot be one of its predecessors. It names a commit of this
    /// group, at which a move ended. That would be in this log, and no later than the one that this node's topology names.
    pub fn rules_out_earlier(&self, topology: &Topology) -> bool {
        let (moved_at, history) =
            (topology.group_config(self.group).changed_at, self.log().history());
        let is_replaced = moved_at.index <= self.committed_here()
            && !history.has(moved_at)
            && !history.has_forgotten(moved_at);
        self.leading().is_some() && (is_replaced || moved_at > self.group_config.changed_at)
    }

    /// Whether this group has a leader of another history, which could commit with the nodes of that
    /// history alone. One that has just woken up still counts on the nodes of ours.
    pub fn has_rival_leader(&self, cluster: &ClusterView) -> bool {
        let rivals = cluster.diverged() & cluster.peers.alive();
        let leads = |node: NodeId| {
            cluster.status(node, self.group).is_some_and(|status| {
                let up = status.up & rivals.with(self.group_config.witness);
                status.serves
                    && cluster.could_commit(self.group, node, &ReplicaStatus { up, ..*status })
            })
        };
        rivals.iter().any(leads)
    }

    pub fn note_lost_commits(&mut self) {
        if !self.holds_lost_commits() {
            (self.storage.holds_lost_commits, self.storage.commit_matters) = (true, true);
            self.has_news = true;
        }
    }

    /// Goes back to where a replica is before restart recovery, in which it neither votes nor takes
    /// entries or checkpoints.
    pub fn withdraw(&mut self, cluster: &mut ClusterView) {
        if self.restart_recovery.has_rejoined() {
            self.restart_recovery = RestartRecovery::begin(self.group);
            self.catch_up.needs = None;
            self.step_down(cluster);
        }
    }

    pub fn step_down(&mut self, cluster: &mut ClusterView) {
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.drain_raft(cluster);
    }
}

fn last_commit(status: &ReplicaStatus) -> LogId {
    status.stranded_marks.map_or(status.committed, Marks::committed)
}
