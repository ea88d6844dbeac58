//! Forks: logs that have different entries under one term and index.
//!
//! Raft rules them out, because a leader never forgets what it has logged in its term. But one whose
//! virtual machine is reverted with its memory does, and goes on leading. Either branch may be
//! committed, and neither the length of a log nor its term says which.
//!
//! So wherever Raft compares two entries by term and index, we compare their hashes too:
//!
//! - An acknowledgement, or the news of a commit, counts only on the branch that it is about.
//! - A follower keeps its branch for the rest of the term, because it may have acknowledged it. The leader
//!   of a later term replaces it, as it would any other entries that were never committed.
//! - A vote counts only for a candidate that is on the voter's branch. So that later leader has every
//!   committed entry.
//! - If nobody can be elected, the replicas pull the branch that a peer knows to be committed. If none
//!   knows that, the group waits for an operator.
//! - A leader stops when it sees an entry of its own term that it does not remember.
//!
//! A quorum that has only the leader in common with the forgotten one sees no fork. The most that can be
//! done for it is in `ClusterView::reminders` and `Replica::vouch_for`.
//!
//! Invariant: none of this has any effect on logs that have not forked.
//!
//! See "A leader that forgets its entries" in docs/design/replication.md.

use raft::eraftpb::Entry;

use crate::cluster_view::ClusterView;
use crate::log::entry_id::EntryId;
use crate::log_id::LogId;
use crate::replica::Replica;
use crate::topology::NodeId;

impl Replica {
    /// Whether this log ends in that entry's term, has another entry in its place, and cannot show that
    /// its own is the committed one.
    fn is_rival_of(&self, entry: EntryId) -> bool {
        entry.position.term == self.log().last().term
            && entry.position.index > self.raft.raft_log.committed
            && self.log().contradicts(entry)
    }

    /// Whether a vote may count, given the entries that the voter stands for. This candidate votes too, and
    /// its own log may not be the one that it acknowledged before it restarted.
    pub(in super::super) fn may_count_vote(
        &self,
        cluster: &ClusterView,
        stands_for: &[EntryId],
    ) -> bool {
        let own = self.restart_recovery.polled_entries(cluster);
        !stands_for.iter().copied().chain(own).any(|entry| self.is_rival_of(entry))
    }

    /// The entries that may be committed with this replica's acknowledgement.
    pub(in super::super) fn stands_for(&self, cluster: &ClusterView) -> Vec<EntryId> {
        self.restart_recovery.polled_entries(cluster).chain([self.log().last_entry()]).collect()
    }

    /// Notes the peers whose logs end on another branch than this one, in the same term.
    pub(in super::super) fn note_forked_peers(&mut self, cluster: &ClusterView) {
        let statuses = cluster.live_statuses(self.group_config.all().without(self.me), self.group);
        let forked = statuses.filter(|(_, status)| self.is_rival_of(status.durable_entry()));
        self.log_identity.forked = forked.map(|(node, _)| node).collect();
    }

    /// A peer that has committed another branch of this log's last term.
    pub(in super::super) fn committed_rival(&self, cluster: &ClusterView) -> Option<NodeId> {
        let mut statuses = cluster.data_statuses(self.group);
        statuses
            .find(|(_, status)| self.is_rival_of(status.committed_entry()))
            .map(|(node, _)| node)
    }

    /// Whether this replica leads, and a data replica has an entry from it that it does not remember.
    pub fn has_forgotten_its_entries(&self, cluster: &ClusterView) -> bool {
        let (log, term) = (self.log(), self.raft.term);
        self.leader.is_some()
            && cluster.data_statuses(self.group).any(|(_, status)| {
                let entry = status.durable_entry();
                entry.position.term == term
                    && log.history().fingerprint(term) == Some(status.last_fingerprint)
                    && (entry.position > log.last() || log.contradicts(entry))
            })
    }

    /// Replaces this log's branch with `entries`, if they are of another. raft-rs would take them for
    /// entries that it has already.
    pub(in super::super) fn leave_branch(&mut self, entries: &[Entry]) {
        let log = self.raft.store();
        let first_new = entries.iter().position(|entry| !log.has(EntryId::of(entry)));
        let Some(new) = first_new.map(|place| &entries[place..]) else { return };
        if !log.holds(LogId::of(&new[0])) {
            return;
        }
        tracing::warn!(
            event = "fork_replaced",
            group = self.group.0,
            index = new[0].index,
            "replacing uncommitted entries of a leader that has gone back to a snapshot"
        );
        let kept = log.position(new[0].index - 1).expect("the entries follow one that is held");
        self.storage.note_cut(kept);
        let raft_log = &mut self.raft.raft_log;
        raft_log.append(new);
        raft_log.persisted = raft_log.persisted.min(kept.index);
    }
}
