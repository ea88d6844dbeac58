//! The override: an operator's word that some nodes will not come back.
//!
//! Every wait in this crate protects something that only the absent nodes may know. A declaration gives
//! that up. Each survivor goes mute as after a start, takes a census of all survivors, and then elects
//! under voters and a grant that follow from the declaration alone, so nobody has to agree on them.
//! `pledge` says when one may be made.
//! Invariant: nodes that hold different declarations do not hear each other.

use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;
use crate::facts::Position;
use crate::grant::Grant;
use crate::members::Members;
use crate::pledge;
use crate::routes::serving_leader;
use crate::topology::{GroupId, NodeId, Site};
use crate::voters::NodeSet;

/// Puts a declaration's grants above any that came before it.
const EPOCHS_PER_DECLARATION: u64 = 1_000_000;

/// The newest one. A cluster starts with number 0, which names nobody.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Declaration {
    pub number: u64,
    pub lost: NodeSet,
    /// The site that goes on alone.
    holder: Option<Site>,
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum LossRefused {
    #[error("name at least one node, and only nodes of this cluster")]
    NoSuchNodes,
    #[error("this node was itself declared lost: ask another")]
    Fenced,
    #[error("still in contact with {0}: stop a node before declaring it lost")]
    StillAnswering(String),
    #[error("no contact with {0} either: every node must take part or be declared lost")]
    OthersSilent(String),
    #[error("{0} is making a declaration already: see the status")]
    UnderWay(String),
    #[error("partition {0} would be left with fewer than two copies to serve from: restore a backup instead")]
    TooFewLeft(u16),
    #[error("{0} is still copying a checkpoint: try again when that has ended")]
    StillCopying(String),
    #[error(
        "{node} holds the effects of transfers that no surviving copy of partition {group} has, so money \
         would not add up: bring back one of the absent nodes, or restore a backup"
    )]
    WouldNotAddUp { node: String, group: u16 },
}

impl Declaration {
    /// The declaration that would follow the present one.
    pub fn next(cluster: &Cluster, nodes: &[NodeId]) -> Result<Self, LossRefused> {
        let (topology, all) = (&cluster.topology, cluster.topology.nodes().collect::<NodeSet>());
        if cluster.fenced {
            return Err(LossRefused::Fenced);
        }
        if nodes.is_empty() || !nodes.iter().all(|&node| all.has(node)) {
            return Err(LossRefused::NoSuchNodes);
        }
        let lost: NodeSet = nodes.iter().copied().collect();
        let reports = topology.groups().flat_map(|group| cluster.data_reports(group));
        let answering = reports.fold(cluster.alive, |answering, (_, report)| answering | report.up);
        if !(lost & answering).is_empty() {
            return Err(LossRefused::StillAnswering(topology.names(lost & answering)));
        }
        if !lost.covers(all - cluster.alive) {
            return Err(LossRefused::OthersSilent(topology.names(all - cluster.alive - lost)));
        }
        let rivals = pledge::rivals(cluster, lost);
        if !rivals.is_empty() {
            return Err(LossRefused::UnderWay(topology.names(rivals)));
        }
        let next =
            Self { number: cluster.declaration.number + 1, lost, holder: holder_without(cluster, lost) };
        topology.groups().try_for_each(|group| next.check(cluster, group))?;
        Ok(next)
    }

    fn check(self, cluster: &Cluster, group: GroupId) -> Result<(), LossRefused> {
        let (members, name) =
            (cluster.topology.members(group), |node| cluster.topology.name(node).to_owned());
        if self.voters(members).is_none() {
            return Err(LossRefused::TooFewLeft(group.0));
        }
        let leader = serving_leader(cluster, group).map(|(_, report)| report.term);
        // It may come from a lost node, and nobody knows yet what it depends on.
        if let Some((node, _)) =
            cluster.data_reports(group).find(|(_, report)| report.fetching > 0 && leader.is_none())
        {
            return Err(LossRefused::StillCopying(name(node)));
        }
        // A leader has all of its own term, however old its last report is.
        let longest =
            || cluster.data_reports(group).map(|(_, report)| report.durable).max().unwrap_or_default();
        let survives = leader.map_or_else(longest, |term| Position { term, index: u64::MAX });
        let lacks_cause = |&node: &NodeId| {
            cluster.peer(node).ping.as_ref().map_or(&cluster.causes, |ping| &ping.causes).of(group) > survives
        };
        let orphaned = cluster.alive.iter().find(lacks_cause);
        orphaned.map_or(Ok(()), |node| Err(LossRefused::WouldNotAddUp { node: name(node), group: group.0 }))
    }

    /// Whether this declaration, heard from `sender`, overrules the one that the node holds.
    ///
    /// Two share a number if one never left the nodes that the other names. A node that both spare holds the
    /// one that took effect. Only if there is none can both have, and then either will do.
    pub fn prevails(self, cluster: &Cluster, sender: NodeId) -> bool {
        let held = cluster.declaration;
        let both_spare = |node| !(self.lost | held.lost).has(node);
        if self != held && self.number == held.number && cluster.topology.nodes().any(both_spare) {
            return !held.lost.has(sender) && (self.lost.has(cluster.me) || self > held);
        }
        self > held
    }

    /// Whether a node that last knew `earlier` is one of this declaration's survivors.
    pub fn spares(self, node: NodeId, earlier: Self) -> bool {
        self.number == earlier.number + 1 && !self.lost.has(node)
    }

    pub fn grant(self) -> Grant {
        let (released, site) = (self.holder.is_none(), self.holder.unwrap_or(Site::A));
        Grant { epoch: self.number * EPOCHS_PER_DECLARATION, released, site, flaps: 0 }
    }

    /// `None` if they would have fewer than two copies.
    pub fn voters(self, members: &Members) -> Option<NodeSet> {
        let survivors = members.all() - self.lost;
        let voters = members.choose_voters(survivors, self.holder, survivors, |_| ());
        ((voters & members.data()).len() >= 2).then_some(voters)
    }

    /// What an operator gives up by making this declaration.
    pub fn stakes(self, cluster: &Cluster) -> String {
        let (topology, names) = (&cluster.topology, cluster.topology.names(self.lost));
        let copies_lost =
            |site| topology.groups().any(|group| (topology.members(group).site(site) & self.lost).len() >= 2);
        let risk = match cluster.grant.holder().filter(|&holder| copies_lost(holder)) {
            Some(holder) => format!(
                "Site {holder} holds the grant, so transfers that it acknowledged since then may exist \
                 only on {names}. They will be LOST, and balances will go back: reconcile with the \
                 members before they send more."
            ),
            None => format!(
                "An acknowledged transfer is lost if its only copies are on {names}. That can be so only \
                 if a site went on alone without this node hearing of it, if the nodes named include \
                 three copies of one partition, or if a surviving disk is not the one that was last in \
                 use."
            ),
        };
        format!(
            "{risk} Make sure that no member can still reach {names}. \
             Their data is never used again: empty it to let them rejoin."
        )
    }
}

/// A site goes on alone if some group has nothing left in the other, or if it does so now and still can.
/// So it does if the other has one replica left and the witness is lost, since a majority would be two nodes.
fn holder_without(cluster: &Cluster, lost: NodeSet) -> Option<Site> {
    let topology = &cluster.topology;
    let fewest_left =
        |site| topology.groups().map(|group| (topology.members(group).site(site) - lost).len()).min();
    let beside = |left| Site::BOTH.into_iter().find(|site| fewest_left(site.other()) == Some(left));
    let can_serve = |&site: &Site| fewest_left(site) >= Some(2);
    let lacks_witness = lost.has(topology.members(GroupId::FIRST).witness);
    let stronger = beside(1).filter(|site| lacks_witness && can_serve(site));
    beside(0).or(cluster.grant.holder().filter(can_serve)).or(stronger)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::StoredLog;
    use crate::topology::{Location, Topology};
    use crate::writer::{NodeState, encode};
    use crate::{Replicator, Time, Tuning};

    /// As once the machines are back, and the group's last survivor in site A has moved to one of them.
    #[test]
    fn a_replica_can_start_among_members_that_were_once_declared_lost() {
        let sites = Site::BOTH.into_iter().flat_map(|site| [Location::Site(site); 3]);
        let nodes = (1..).zip(sites.chain([Location::Witness])).map(|(id, at)| (format!("n{id}"), at));
        let topology = Topology::new(nodes.collect(), 1).unwrap();
        let declaration =
            Declaration { number: 1, lost: [1, 2, 3, 7].map(NodeId).into_iter().collect(), holder: None };
        let node_state = Some(encode(&NodeState { declaration, ..NodeState::default() }));
        let log = StoredLog { node_state, ..StoredLog::default() };
        let node = Replicator::start(NodeId(1), topology, Tuning::default(), 1, log, Vec::new(), Time::ZERO);
        let voters = node.replicas.get(GroupId(0)).unwrap().report(&node.cluster).voters;
        assert!(!voters.is_quorum(node.topology().at(Location::Site(Site::B))), "{voters:?}");
    }
}
