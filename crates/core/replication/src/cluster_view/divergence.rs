//! Which nodes have logs of different histories: see `replica::log_identity`.

use super::ClusterView;
use crate::loss::{Loss, Proof};
use crate::topology::NodeId;
use crate::topology::voters::NodeSet;

impl ClusterView {
    /// Records the peers that this node's own replicas have found to be of another history. Only the
    /// longer of two logs can tell, so a peer's word counts as well.
    pub fn note_divergence(&mut self, found: NodeSet) {
        let peers = self.topology.nodes().collect::<NodeSet>().without(self.me);
        self.diverged = found | peers.those(|peer| self.found_by(peer).has(self.me));
        self.disputed = NodeSet::EMPTY;
        for node in self.peers.alive().iter() {
            let rivals = if node == self.me { found } else { self.found_by(node) };
            let rivals = rivals & self.peers.alive();
            if !rivals.is_empty() {
                self.disputed = self.disputed | rivals.with(node);
            }
        }
    }

    pub fn loss(&self) -> Option<&Loss> {
        self.loss.as_ref()
    }

    pub fn proof_of_loss(&self) -> Option<Proof> {
        self.loss.as_ref()?.proof
    }

    /// Each node that can read the mark finds that proof for itself, because nobody overwrites such a mark.
    pub fn is_loss_proved(&self) -> bool {
        self.proof_of_loss().is_some() || self.mark.is_contradicted
    }

    pub fn note_loss(&mut self, Loss { strangers, proof }: &Loss) {
        if self.loss.is_none() {
            tracing::error!(
                event = "loss_found",
                "the ledger has had two histories, and a recovery must announce that to the members"
            );
        }
        let known = self.loss.get_or_insert_default();
        known.strangers.extend(strangers.iter().cloned());
        if let Some(proof) = proof.filter(|&proof| Some(proof) > known.proof) {
            tracing::error!(event = "loss_proved", "waiting for {}", proof.awaited());
            known.proof = Some(proof);
        }
    }

    fn found_by(&self, node: NodeId) -> NodeSet {
        let statuses = self.topology.groups().filter_map(|group| self.status(node, group));
        statuses.fold(NodeSet::EMPTY, |found, status| found | status.diverged)
    }

    /// The peers of another history than this node's. Their statuses and messages are ignored.
    pub fn diverged(&self) -> NodeSet {
        self.diverged
    }

    /// The live nodes that are of another history than some other live node. A node that has
    /// withdrawn disputes nothing.
    pub fn disputed(&self) -> NodeSet {
        self.disputed
    }

    /// The disputed nodes that are of another history than this one.
    pub fn rivals_of(&self, node: NodeId) -> NodeSet {
        self.disputed.those(|it| self.found_by(node).has(it) || self.found_by(it).has(node))
    }
}
