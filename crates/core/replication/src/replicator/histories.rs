//! What a node does on meeting another history: see `replica::log_identity`. The partitions execute
//! together, so one lost entry sets all of a node's replicas apart.

use super::Replicator;
use crate::liveness::clock::Time;
use crate::loss::{Loss, Proof};
use crate::packet::{Body, Verdict};
use crate::replica::Replica;
use crate::topology::voters::NodeSet;
use crate::topology::{GroupId, NodeId};

/// A peer that starts empty soon hears the list, and the list is small.
const SHARE_FORMER_MACHINES_EVERY: Time = Time::from_secs(5);

impl Replicator {
    /// Tells the other data nodes which machines the earlier topologies had, if that is due. Call it regularly once the
    /// ledger has version 10, because release 9 cannot read the message.
    pub fn share_former_machines(&mut self) {
        let (now, machines) = (self.cluster.now(), self.cluster.former_machines().clone());
        if now < self.next_sharing || machines.is_empty() || self.holds_lost_commits() {
            return;
        }
        self.next_sharing = now + SHARE_FORMER_MACHINES_EVERY;
        let cluster = &mut self.cluster;
        for peer in cluster.peers.alive().without(cluster.me()).without(cluster.witness()).iter() {
            cluster.send_body(peer, Body::FormerMachines(machines.clone()));
        }
    }

    /// Whether this node has committed entries that the others have lost. Its state is then of
    /// another history than theirs, and it must neither answer from it nor pass it on.
    pub fn holds_lost_commits(&self) -> bool {
        self.remains_hold_lost_commits || self.replicas.iter().any(Replica::holds_lost_commits)
    }

    /// Whether the ledger has been found to have had two histories.
    pub fn knows_of_a_loss(&self) -> bool {
        self.cluster.loss().is_some()
    }

    /// Whether evidence from outside the cluster has proved that. No call may then be answered.
    pub fn is_loss_proved(&self) -> bool {
        self.cluster.is_loss_proved()
    }

    /// Stops the ledger until a disaster recovery. The other data nodes are told at once.
    pub fn prove_loss(&mut self, proof: Proof) {
        self.should_heartbeat |= Some(proof) > self.cluster.proof_of_loss();
        self.cluster.note_loss(&Loss { proof: Some(proof), ..Loss::default() });
    }

    /// Whether the peer's state is of another history than this node's, so that nothing it says about
    /// the ledger may be believed.
    pub fn has_diverged_from(&self, peer: NodeId) -> bool {
        self.cluster.diverged().has(peer)
    }

    /// Whether the peer may be told of this node's epochs and results. Those of a lost history would
    /// make the ledger execute every epoch up to its last. A peer that shares no group with this node
    /// cannot compare their logs, so a node that has just started waits until some group has let it rejoin.
    pub fn may_report_to(&self, peer: NodeId) -> bool {
        let mut replicas = self.replicas.iter().peekable();
        let has_nothing =
            replicas.peek().is_none() && !self.cluster.has_unconfirmed_logs(self.cluster.me());
        !self.has_diverged_from(peer)
            && (has_nothing || replicas.any(|it| it.restart_recovery.has_rejoined()))
    }

    /// Whether the peer's epochs and results may be believed. One that has never stopped may have lost commits
    /// and not know it, and this node cannot tell if they share no group. So a replica that could commit must
    /// have vouched for the peer, or be on it.
    ///
    /// Once is enough. If a history is lost later, this node either starts again or is part of it.
    pub fn believes_epochs_of(&self, peer: NodeId) -> bool {
        self.vouched_for.has(peer)
    }

    pub(super) fn note_who_is_vouched_for(&mut self) {
        let cluster = &self.cluster;
        for group in cluster.topology().groups() {
            for (node, status) in cluster.data_statuses(group) {
                let named = status.vouches_for.with(node);
                if !self.vouched_for.covers(named) && cluster.could_commit(group, node, status) {
                    self.vouched_for = self.vouched_for | named;
                }
            }
        }
    }

    pub(super) fn compare_histories(&mut self) {
        let compare =
            |found, replica: &mut Replica| found | replica.compare_histories(&self.cluster);
        let found = self.replicas.iter_mut().fold(NodeSet::EMPTY, compare);
        if self.replicas.iter().any(|it| it.proves_two_histories(&self.cluster))
            || self.cluster.has_verdict(Verdict::Contradicted)
        {
            self.cluster.note_loss(&Loss::default());
        }
        let before = self.cluster.diverged();
        self.cluster.note_divergence(found);
        if !before.covers(self.cluster.diverged()) {
            let nodes = self.cluster.topology().names(self.cluster.diverged() - before);
            tracing::error!(
                event = "diverged",
                nodes,
                "their logs are of another history than ours"
            );
        }
    }

    /// Like [`Self::fetch_failed`], if the source's archive lacks records that this replica's log has made. The logs
    /// keep only samples of their old entries, so nothing else may show that.
    pub fn fetch_contradicted(&mut self, now: Time, group: GroupId, source: NodeId) {
        self.fetch_failed(now, group);
        if let Some(replica) = self.replicas.get_mut(group)
            && replica.note_contradiction(source)
        {
            tracing::error!(
                event = "lost_commits",
                "the other nodes' archives lack records that are committed here: this node takes no \
                 further part, and its data directory must be kept"
            );
            replica.note_lost_commits();
            self.cluster.note_loss(&Loss::default());
            self.should_reconcile = true;
        }
    }

    /// Withdraws this node for good if the ledger serves from another history.
    pub(super) fn yield_to_another_history(&mut self) {
        if !self.holds_lost_commits() {
            if !self.is_outlived() {
                return;
            }
            tracing::error!(
                event = "lost_commits",
                "the other nodes serve without entries that are committed here: this node takes no \
                 further part, and its data directory must be kept"
            );
            self.remains_hold_lost_commits |= self.cluster.is_former_log_contradicted();
        }
        self.cluster.note_withdrawal();
        self.replicas.iter_mut().for_each(Replica::note_lost_commits);
    }

    /// A leader in only some groups proves nothing, because no transfer settles until all have one.
    fn is_outlived(&self) -> bool {
        let has_rival = |group| {
            self.replicas.get(group).is_some_and(|replica| replica.has_rival_leader(&self.cluster))
        };
        let is_led = |group| {
            let mut live = self.cluster.peers.alive().iter();
            live.any(|node| self.cluster.status(node, group).is_some_and(|it| it.serves))
        };
        let groups = || self.cluster.topology().groups();
        (groups().any(has_rival) || self.cluster.is_former_log_contradicted())
            && groups().all(is_led)
    }
}
