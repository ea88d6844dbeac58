//! Passes a leader's appends on within the other site, so that they need not cross the link for each replica.
//!
//! A forwarded packet keeps the leader's header, with the receiver's incarnation as the leader knew it. The receiver
//! takes it as the leader's, and checks it as it would any other. So the forwarder is only a part of the network, which
//! may lose, repeat or delay anything, and no safety rule depends on it.
//!
//! See "Crossing the link" in docs/design/replication.md.

use super::Replicator;
use crate::effect::Effect;
use crate::packet::{Body, Hop, Message, Packet};
use crate::topology::NodeId;
use crate::topology::voters::NodeSet;

impl Replicator {
    /// Forwards the packet at once, without waiting for this node's disk.
    pub(super) fn forward(&mut self, leader: NodeId, packet: &Packet) {
        for (to, copy) in packet.copies(Hop::ForwardedFrom(leader)) {
            if self.neighbours().has(to) {
                self.cluster.emit(Effect::Send(to, copy));
            }
        }
    }

    /// Whether the packet may wait a little, to leave together with this node's next acknowledgement. It brings a
    /// learner entries that this node is about to fsync. The learner can do nothing with them until they commit.
    pub fn precedes_an_acknowledgement(&self, to: NodeId, packet: &Packet) -> bool {
        let Body::Groups(messages) = &packet.body else { return false };
        messages.iter().all(|sent| match (&sent.message, self.replicas.get(sent.group)) {
            (Message::Append(append), Some(replica)) => {
                replica.will_acknowledge_to_learner(to, append.end().position.index)
            }
            _ => false,
        })
    }

    /// The node whose packet this is. Only a neighbour may speak for another, and only to pass on its appends.
    /// Otherwise the witness could pose as a leader, or one node could cast the votes of several.
    pub(super) fn author(&self, from: NodeId, packet: &Packet) -> Option<NodeId> {
        let Hop::ForwardedFrom(leader) = packet.hop else { return Some(from) };
        let Body::Groups(messages) = &packet.body else { return None };
        let are_appends = messages.iter().all(|it| matches!(it.message, Message::Append(_)));
        (are_appends && self.neighbours().has(from)).then_some(leader)
    }

    /// The other live nodes at this node's location.
    fn neighbours(&self) -> NodeSet {
        (self.cluster.peers.alive() - self.cluster.alive_outside()).without(self.cluster.me())
    }
}
