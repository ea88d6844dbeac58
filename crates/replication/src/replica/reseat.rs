//! A replica's part in changes of the topology. In every group, it lets a peer move to another
//! machine. In the first group, it also logs the next version of the topology.

use super::{Replica, consensus};
use crate::cluster::Cluster;
use crate::duty::Duty;
use crate::facts::Control;
use crate::moves;
use crate::routes::serving_leader;
use crate::rules::Rule;
use crate::topology::{GroupId, NodeId, Topology};
use crate::voters::NodeSet;

impl Replica {
    /// The node's drain state in this group. A replica that is about to move counts as stopping, so
    /// that it gives up leading and voting.
    pub(super) fn duty(&self, cluster: &Cluster, node: NodeId) -> Duty {
        cluster.duty(node).max(if self.leaver().has(node) { Duty::Stopping } else { Duty::Serving })
    }

    /// The replica that is about to move, if any.
    pub(super) fn leaver(&self) -> NodeSet {
        self.members.moving.iter().map(|moving| moving.from).collect()
    }

    /// The replica that this log no longer counts towards commits, although the topology still
    /// lists it. It is about to delete its copy, so the witness gate must not rely on that copy.
    pub(super) fn vacated(&self) -> NodeSet {
        let moving = self.members.moving.filter(|moving| moving.begun == self.logged_facts().vacated);
        moving.iter().map(|moving| moving.from).collect()
    }

    /// The `Vacated` entry, once no replica can still regard the departing one as a voter. A site
    /// that serves alone gives up no replica.
    pub(super) fn vacate(&self, cluster: &Cluster) -> Option<Control> {
        let moving = self.members.moving.filter(|moving| moving.begun > self.facts.vacated)?;
        let is_spare = !self.facts.possible_voters.has(moving.from) && moving.from != self.me;
        (is_spare && !cluster.is_holder(moving.from)).then_some(Control::Vacated { begun: moving.begun })
    }

    /// Whether this replica may propose the next version of the topology. It must lead the first
    /// group, and have adopted every version in its log. Otherwise two different topologies could
    /// get the same version number.
    pub fn may_decide(&self, cluster: &Cluster) -> bool {
        self.group == GroupId::FIRST
            && self.takes_proposals(cluster)
            && serving_leader(cluster, self.group).is_some_and(|(leader, _)| leader == self.me)
            && (!self.awaits_control() || !cluster.tuning.keeps(Rule::OneVersion))
            && self.facts.topology <= cluster.topology.version()
    }

    pub fn decide(&mut self, cluster: &mut Cluster, next: Topology) {
        self.append(cluster, Control::Topology(next.into()).into_entry());
    }

    pub(super) fn advance_moves(&mut self, cluster: &mut Cluster) {
        if let Some(next) = self.may_decide(cluster).then(|| moves::next(cluster)).flatten() {
            self.decide(cluster, next);
        }
    }

    /// Whether a packet was sent before its sender last joined this group. A node can leave a group
    /// and return within one incarnation, and it deletes its log in between. Counting its earlier
    /// acknowledgements could commit an entry that it no longer has.
    pub fn is_of_an_earlier_stay(&self, from: NodeId, version: u64) -> bool {
        self.newcomers.get(&from).is_some_and(|&joined| version < joined)
    }

    /// Adopts the group's replicas from a new topology, in which this node is still one of them.
    pub fn reseat(&mut self, cluster: &mut Cluster) {
        let members = *cluster.topology.members(self.group);
        (self.members.all() - members.all()).iter().for_each(|node| self.forget(node));
        let before = std::mem::replace(&mut self.members, members);
        let version = cluster.topology.version();
        self.newcomers.extend((members.all() - before.all()).iter().map(|node| (node, version)));
        if before.changed_at == members.changed_at && before.all() == members.all() {
            return;
        }
        consensus::introduce(&mut self.raft, members.all());
        if let Some(leader) = &mut self.leader {
            leader.reseat(&members, self.raft.store());
        }
    }
}
