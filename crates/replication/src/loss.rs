//! The override: an operator's word that some nodes will not come back.
//!
//! Every wait in this crate protects something that only the absent nodes may know. A declaration gives
//! that up. Each survivor goes mute as after a start, takes a census of all survivors, and then elects
//! under voters and a grant that follow from the declaration alone, so nobody has to agree on them.
//! Invariant: nodes that hold different declarations do not hear each other.

use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;
use crate::grant::Grant;
use crate::topology::{GroupId, NodeId, Site, Topology};
use crate::voters::NodeSet;

/// Puts a declaration's grants above any that came before it.
const EPOCHS_PER_DECLARATION: u64 = 1_000_000;

/// The newest one. A cluster starts with number 0, which names nobody.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Declaration {
    pub number: u64,
    pub lost: NodeSet,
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
    #[error("partition {0} would be left with fewer than two copies to serve from: restore a backup instead")]
    TooFewLeft(u16),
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
        let (lost, silent) = (nodes.iter().copied().collect::<NodeSet>(), all - cluster.alive);
        if !silent.covers(lost) {
            return Err(LossRefused::StillAnswering(topology.names(lost - silent)));
        }
        if !lost.covers(silent) {
            return Err(LossRefused::OthersSilent(topology.names(silent - lost)));
        }
        let next = Self { number: cluster.declaration.number + 1, lost };
        let too_few =
            |&group: &GroupId| (next.voters(topology, group) & topology.members(group).data()).len() < 2;
        topology.groups().find(too_few).map_or(Ok(next), |group| Err(LossRefused::TooFewLeft(group.0)))
    }

    /// Whether a node that last knew `earlier` is one of this declaration's survivors.
    pub fn spares(self, node: NodeId, earlier: Self) -> bool {
        self.number == earlier.number + 1 && !self.lost.has(node)
    }

    /// A site goes on alone if some group has nothing left in the other.
    pub fn grant(self, topology: &Topology) -> Grant {
        let is_left_alone = |site: &Site| {
            topology.groups().any(|group| self.lost.covers(topology.members(group).site(site.other())))
        };
        let holder = Site::BOTH.into_iter().find(is_left_alone);
        Grant {
            epoch: self.number * EPOCHS_PER_DECLARATION,
            released: holder.is_none(),
            site: holder.unwrap_or(Site::A),
            flaps: 0,
        }
    }

    pub fn voters(self, topology: &Topology, group: GroupId) -> NodeSet {
        let members = topology.members(group);
        let survivors = members.all() - self.lost;
        members.choose_voters(survivors, self.grant(topology).holder(), survivors, |_| ())
    }

    /// What an operator gives up by making this declaration.
    pub fn stakes(self, cluster: &Cluster) -> String {
        let (topology, names) = (&cluster.topology, cluster.topology.names(self.lost));
        let copies_lost =
            |site| topology.groups().any(|group| (topology.members(group).site(site) & self.lost).len() >= 2);
        let risk = match cluster.grant.holder().filter(|&holder| copies_lost(holder)) {
            Some(holder) => format!(
                "Site {holder:?} holds the grant, so transfers that it acknowledged since then may exist only on {names}. \
                 They will be LOST, and balances will go back. Partitions may go back by different amounts: \
                 reconcile with the members before they send more."
            ),
            None => format!(
                "An acknowledged transfer is lost if its only copies are on {names}. That can be so only if a site \
                 went on alone without this node hearing of it, if the nodes named include three copies of one \
                 partition, or if a surviving disk is not the one that was last in use."
            ),
        };
        format!(
            "{risk} Make sure that no member can still reach {names}. Their data is never used again: empty it to let them rejoin."
        )
    }
}
