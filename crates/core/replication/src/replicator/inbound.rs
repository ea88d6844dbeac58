//! Filters incoming packets, and passes the rest to their groups.
//!
//! A packet counts only if it is from the sender's newest incarnation and addressed to ours.
//! Otherwise a delayed vote or acknowledgement, which a restarted node may have forgotten, could
//! complete a quorum. `lifecycle` explains the checks on the topology version.

use super::{Replicator, witness_replicas};
use crate::cluster_view::ClusterView;
use crate::grant::Grant;
use crate::liveness::clock::Time;
use crate::packet::{Body, Packet, Stamp};
use crate::rules::Rule;
use crate::topology::NodeId;

impl Replicator {
    /// Handles a packet from `from`. The resulting effects come from the next call of `poll`.
    pub fn receive(&mut self, now: Time, from: NodeId, packet: Packet) {
        self.cluster.now = self.clock.advance(now);
        let is_news = |it: &Self| packet.version > it.cluster.topology.version();
        let is_known = |it: &Self| {
            let is_unchecked = !it.cluster.tuning.keeps(Rule::Retire)
                && it.cluster.topology.machine(from).is_some();
            it.cluster.topology.has(from, packet.since) || is_unchecked
        };
        if from == self.cluster.me || self.cluster.is_retired() || !is_news(self) && !is_known(self)
        {
            return;
        }
        if let Body::Heartbeat(heartbeat) = &packet.body
            && let Some(topology) = &heartbeat.topology
        {
            self.learn_topology(topology.clone());
        }
        if is_news(self)
            || !is_known(self)
            || !self.writer.has_stored(packet.since)
            || self.is_retired()
        {
            return;
        }
        self.cluster.peer_mut(from).version = packet.version;
        let Some(echoed) = self.check_incarnation(from, &packet) else { return };
        self.learn_grant(packet.grant);
        let cluster = &mut self.cluster;
        match packet.body {
            _ if packet.to_incarnation != cluster.incarnation => {}
            Body::Heartbeat(heartbeat) => {
                self.should_reconcile |= heartbeat.urgent || !cluster.alive.has(from);
                let now = cluster.now;
                let named = cluster.peer_mut(from).take(
                    heartbeat,
                    echoed,
                    packet.incarnations_accepted,
                    now,
                );
                named
                    .into_iter()
                    .for_each(|(node, incarnation)| self.compare_incarnation(node, incarnation));
            }
            // Ignore a peer that cannot hear us. Across a one-way cut, an old leader would
            // otherwise keep appending to some of its followers, and their logs would stay uneven.
            Body::Group { .. } if !cluster.alive.has(from) => {}
            Body::Group { message, .. }
                if message.is_ack_or_vote()
                    && !cluster.peer(from).may_be_counted(packet.incarnations_accepted)
                    && cluster.tuning.keeps(Rule::CompareIncarnations) => {}
            Body::Group { group, term, message } => {
                if let Some(replica) = self.replicas.get_mut(group) {
                    if !replica.is_of_an_earlier_stay(from, packet.version)
                        || !cluster.tuning.keeps(Rule::EarlierStay)
                    {
                        replica.receive(cluster, from, term, message);
                    }
                } else if let Some(witness_replica) =
                    witness_replicas(&mut self.witness).nth(group.0.into())
                {
                    witness_replica.receive(cluster, from, term, message);
                }
            }
        }
    }

    /// Returns `None` unless the packet is from the sender's newest incarnation. Otherwise returns
    /// the stamp of ours that it echoes, or zero if it echoes none.
    ///
    /// On meeting a new incarnation, every group stops counting the old one's votes and
    /// acknowledgements, because the peer's disk may have lost them.
    fn check_incarnation(&mut self, from: NodeId, packet: &Packet) -> Option<Stamp> {
        let ClusterView { incarnation, now, stamp, .. } = self.cluster;
        let (ordered, forgets) = (
            self.cluster.tuning.keeps(Rule::IncarnationOrder),
            self.cluster.tuning.keeps(Rule::Forget),
        );
        let (peer, mut echoed) = (self.cluster.peer_mut(from), Stamp::ZERO);
        if let Body::Heartbeat(heartbeat) = &packet.body {
            self.should_heartbeat |= peer.hear(packet.from_incarnation, heartbeat.stamp, now);
            echoed = if heartbeat.echo.incarnation == incarnation {
                heartbeat.echo.stamp
            } else {
                Stamp::ZERO
            };
        }
        if packet.from_incarnation != peer.incarnation {
            if ordered && !peer.is_superseded_by(echoed) {
                return None;
            }
            peer.accept_incarnation(packet.from_incarnation, stamp);
            self.cluster.incarnations_accepted += 1;
            self.should_heartbeat = true;
            if forgets {
                self.replicas.iter_mut().for_each(|replica| replica.forget(from));
                witness_replicas(&mut self.witness)
                    .for_each(|witness_replica| witness_replica.after_sync.forget(from));
            }
        }
        Some(echoed)
    }

    /// Called when a peer has accepted this incarnation of `node`. If we know a different one, we
    /// stop counting `node`'s answers.
    ///
    /// Otherwise a committed entry could be lost. Suppose that `node` acknowledges the entry and
    /// loses its disk. The peer tells the new incarnation that it has no such entry, and only then
    /// acknowledges it too. The two acknowledgements would make a quorum that the new incarnation
    /// never learns of. Votes could elect two leaders in one term in the same way.
    ///
    /// Incarnations are random numbers, so only a later round trip can show that the one we know is
    /// still running. See "A node that returns with an old disk" in docs/design/replication.md.
    fn compare_incarnation(&mut self, node: NodeId, incarnation: u64) {
        let cluster = &mut self.cluster;
        if incarnation != cluster.peer(node).incarnation
            && cluster.tuning.keeps(Rule::CompareIncarnations)
        {
            cluster.peer_mut(node).doubted_after = cluster.stamp;
            self.replicas.iter_mut().for_each(|replica| replica.forget(node));
        }
    }

    /// Adopts a greater grant than our own. The witness may instead reissue its own: see
    /// `Witness::on_unknown_grant`.
    fn learn_grant(&mut self, heard: Grant) {
        let cluster = &mut self.cluster;
        if !cluster.tuning.keeps(Rule::Grant) {
            let own = |site| Grant { epoch: 1, released: false, site, ..Grant::default() };
            cluster.grant = cluster.site_of(cluster.me).map(own).unwrap_or_default();
        } else if heard > cluster.grant {
            cluster.grant = self
                .witness
                .as_ref()
                .map_or(heard, |witness| witness.on_unknown_grant(cluster, heard));
            self.should_reconcile = true;
        }
    }
}
