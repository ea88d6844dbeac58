//! Fencing within one group: what stops counting once a peer has restarted, has left the group, or
//! may have been reverted, and the recovery entries by which a restarted peer rejoins.
//!
//! Incarnations and claims belong to a whole node, so `replicator::inbound` checks those.

use std::collections::BTreeMap;

use raft::StateRole;

use super::Replica;
use crate::cluster_view::ClusterView;
use crate::log::config::Control;
use crate::log::entry_id::EntryId;
use crate::log_id::LogId;
use crate::topology::NodeId;
use crate::topology::voters::NodeSet;

#[derive(Default)]
pub struct Fencing {
    /// For each peer that joined the group while this replica was running, the topology version
    /// from which we learnt of it.
    newcomers: BTreeMap<NodeId, u64>,
    /// See `Replica::vouch_for`.
    vouched: EntryId,
    /// For each node, the incarnation in its newest committed recovery entry, and that entry's
    /// position.
    recovery_entries: BTreeMap<NodeId, (u64, LogId)>,
}

/// For each peer, the incarnation for which a recovery entry was proposed in this term.
#[derive(Default)]
pub struct ProposedRecoveryEntries(BTreeMap<NodeId, u64>);

impl Fencing {
    pub fn note_newcomers(&mut self, nodes: NodeSet, version: u64) {
        self.newcomers.extend(nodes.iter().map(|node| (node, version)));
    }

    /// A replica that starts again within one incarnation must still drop the packets of earlier stays.
    pub fn keep_newcomers_of(&mut self, before: Self) {
        self.newcomers = before.newcomers;
    }

    pub fn note_recovery_entry(&mut self, node: NodeId, incarnation: u64, position: LogId) {
        self.recovery_entries.insert(node, (incarnation, position));
    }

    pub fn vouched(&self) -> EntryId {
        self.vouched
    }
}

impl Replica {
    /// Stops counting a peer's acknowledgements and its vote, because its disk may have lost them.
    /// Counting them could commit an entry that too few replicas hold, or elect two leaders in one
    /// term.
    pub fn forget(&mut self, node: NodeId) {
        if !self.group_config.all().has(node) {
            return;
        }
        self.after_sync.forget(node);
        self.acks.forget(node);
        self.election.supporters = self.election.supporters.without(node);
        self.raft
            .mut_prs()
            .get_mut(node.0.into())
            .into_iter()
            .for_each(|progress| progress.matched = 0);
        if let Some(leader) = &mut self.leader {
            leader.forget(node, self.raft.store());
        }
        if self.raft.state == StateRole::Candidate
            && self.raft.prs().votes().contains_key(&node.0.into())
        {
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
    }

    /// Whether a packet was sent before its sender last joined this group. A node can leave a group
    /// and return within one incarnation, and it deletes its log in between. Counting its earlier
    /// acknowledgements could commit an entry that it no longer has.
    pub fn is_of_an_earlier_stay(&self, from: NodeId, version: u64) -> bool {
        self.fencing.newcomers.get(&from).is_some_and(|&joined| version < joined)
    }

    /// Lets other replicas count this one's copy of the log through `entry`, which came from a leader that
    /// showed no sign of a revert.
    ///
    /// Followers learn of commits without the leader, so reminding it of its answers would come too late. They
    /// would commit a reverted leader's new entries in the place of those that it has forgotten. The leader itself
    /// is sent every acknowledgement, so a false alarm only makes the others wait for its commit index.
    pub fn vouch_for(&mut self, entry: EntryId) {
        if self.log().has(entry) && entry.position > self.fencing.vouched.position {
            self.fencing.vouched = entry;
        }
    }

    pub fn recovery_entry(&self, node: NodeId, incarnation: u64) -> Option<LogId> {
        self.fencing
            .recovery_entries
            .get(&node)
            .filter(|(named, _)| *named == incarnation)
            .map(|&(_, position)| position)
    }

    /// Proposes a recovery entry for each peer that is in restart recovery.
    pub(super) fn propose_recovery_entries(&mut self, cluster: &mut ClusterView) {
        let Some(leader) = &mut self.leader else { return };
        let mut recovery_entries = Vec::new();
        for node in leader.peers.in_order() {
            let incarnation = cluster.peers.get(node).incarnation;
            let restarting =
                cluster.status(node, self.group).is_some_and(|status| !status.rejoined);
            if restarting
                && leader.recovery_entries.0.insert(node, incarnation) != Some(incarnation)
            {
                recovery_entries.push(Control::RecoveryEntry { node, incarnation });
            }
        }
        recovery_entries
            .into_iter()
            .for_each(|recovery_entry| self.append(cluster, recovery_entry.into_entry()));
    }
}
