//! Notices that the rest of the group has lost entries which this replica knows to be committed.
//!
//! That happens only after a whole quorum has lost its disks, and this disk may then have the only
//! copies of some acknowledged transfers. Raft would leave the replica behind for ever without a
//! word, or replace its log with a checkpoint. Instead the node keeps its disk as it is, takes no
//! further part in any group, and is named in every node's status.
//!
//! Only committed entries are compared, and two committed logs never differ otherwise. So a stale
//! leader cannot raise a false alarm.

use super::Replica;
use crate::cluster_view::ClusterView;
use crate::failover::restart_recovery::RestartRecovery;
use crate::log_id::LogId;
use crate::packet::Append;

impl Replica {
    pub fn holds_lost_commits(&self) -> bool {
        self.storage.holds_lost_commits
    }

    /// Compares this log with what the other replicas say that they have committed.
    pub fn compare_commits(&mut self, cluster: &ClusterView) {
        for (_, status) in cluster.data_statuses(self.group) {
            self.compare_commit(status.committed);
        }
    }

    /// A log that has grown past this one shows the difference only in an append.
    pub(super) fn compare_append(&mut self, append: &Append) {
        if append.previous.index <= append.committed {
            self.compare_commit(append.previous);
        }
    }

    /// Of two histories, the one with the later term is the one that went on.
    fn compare_commit(&mut self, theirs: LogId) {
        let own = self.committed_position();
        let term_here = self.log().position(theirs.index).unwrap_or(self.log().base()).term;
        if theirs.index <= own.index && theirs.term > term_here && !self.holds_lost_commits() {
            tracing::error!(
                event = "lost_commits",
                group = self.group.0,
                index = theirs.index,
                "the other replicas have replaced an entry that is committed here: this node \
                 takes no further part, and its data directory must be kept"
            );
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
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
            self.drain_raft(cluster);
        }
    }
}
