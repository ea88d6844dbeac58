//! Which machines there are, and which of them hold each group.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::voters::NodeSet;

const NODES_MAX: usize = 63;
const REPLICAS_PER_SITE: usize = 3;

/// A node's place in the cluster's list, counted from 1. It is also its Raft ID.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct NodeId(pub u8);

/// One replicated log, counted from 0.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct GroupId(pub u16);

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Site {
    A,
    B,
}

impl Site {
    pub const BOTH: [Self; 2] = [Self::A, Self::B];

    pub fn other(self) -> Self {
        match self {
            Self::A => Self::B,
            Self::B => Self::A,
        }
    }
}

impl fmt::Display for Site {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(["a", "b"][*self as usize])
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Location {
    Site(Site),
    Witness,
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum TopologyError {
    #[error("site {0} has {1} machines, and needs at least {REPLICAS_PER_SITE}")]
    SmallSite(Site, usize),
    #[error("a cluster needs exactly one witness, and this one has {0}")]
    Witnesses(usize),
    #[error("a cluster may have up to {NODES_MAX} nodes, and this one has {0}")]
    TooManyNodes(usize),
    #[error("two nodes are named {0}")]
    SameName(String),
    #[error("a cluster needs at least one partition")]
    NoGroups,
}

/// At least three machines in each site, one witness, and no more than 63 nodes in all.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Topology {
    nodes: Vec<(String, Location)>,
    groups: Vec<Members>,
}

impl Topology {
    pub fn new(nodes: Vec<(String, Location)>, groups: u16) -> Result<Self, TopologyError> {
        if nodes.len() > NODES_MAX {
            return Err(TopologyError::TooManyNodes(nodes.len()));
        }
        for (place, (name, _)) in nodes.iter().enumerate() {
            if nodes[..place].iter().any(|(earlier, _)| earlier == name) {
                return Err(TopologyError::SameName(name.clone()));
            }
        }
        let mut topology = Self { nodes, groups: Vec::new() };
        let witnesses: Vec<_> = topology.at(Location::Witness).iter().collect();
        let [witness] = witnesses[..] else { return Err(TopologyError::Witnesses(witnesses.len())) };
        let machines = Site::BOTH.map(|site| topology.at(Location::Site(site)).iter().collect::<Vec<_>>());
        if let Some(site) =
            Site::BOTH.into_iter().find(|&site| machines[site as usize].len() < REPLICAS_PER_SITE)
        {
            return Err(TopologyError::SmallSite(site, machines[site as usize].len()));
        }
        if groups == 0 {
            return Err(TopologyError::NoGroups);
        }
        topology.groups = (0..groups).map(|group| Members::place(group.into(), &machines, witness)).collect();
        Ok(topology)
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (1..=self.nodes.len() as u8).map(NodeId)
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.groups.len() as u16).map(GroupId)
    }

    pub fn name(&self, node: NodeId) -> &str {
        &self.nodes[usize::from(node.0) - 1].0
    }

    pub fn location(&self, node: NodeId) -> Location {
        self.nodes[usize::from(node.0) - 1].1
    }

    /// The six nodes that hold a group's data, three in each site.
    pub fn replicas(&self, group: GroupId) -> Vec<NodeId> {
        self.members(group).ranked.concat()
    }

    pub(crate) fn members(&self, group: GroupId) -> &Members {
        &self.groups[usize::from(group.0)]
    }

    pub(crate) fn at(&self, location: Location) -> NodeSet {
        self.nodes().filter(|&node| self.location(node) == location).collect()
    }

    /// For people: "a1, a2".
    pub(crate) fn names(&self, nodes: NodeSet) -> String {
        nodes.iter().map(|node| self.name(node)).collect::<Vec<_>>().join(", ")
    }
}

/// The seven nodes of one group.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Members {
    /// In each site: the one that should lead, the other voter, and the spare.
    ranked: [[NodeId; REPLICAS_PER_SITE]; 2],
    sites: [NodeSet; 2],
    /// Where the leader belongs while no site holds the grant.
    pub leading_site: Site,
    pub witness: NodeId,
}

impl Members {
    /// Roles rotate from machine to machine. The leading site alternates along each lap of the
    /// machines and flips between laps, so that two laps give every machine one leader.
    fn place(group: usize, machines: &[Vec<NodeId>; 2], witness: NodeId) -> Self {
        let ranked =
            machines.each_ref().map(|site| std::array::from_fn(|rank| site[(group + rank) % site.len()]));
        let lap = machines[0].len();
        Self {
            ranked,
            sites: ranked.map(NodeSet::from_iter),
            leading_site: Site::BOTH[(group % lap + group / lap) % 2],
            witness,
        }
    }

    pub fn ranked(&self, site: Site) -> [NodeId; REPLICAS_PER_SITE] {
        self.ranked[site as usize]
    }

    /// The data replicas, the best leader first.
    pub fn succession(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.ranked(self.leading_site).into_iter().chain(self.ranked(self.leading_site.other()))
    }

    pub fn site(&self, site: Site) -> NodeSet {
        self.sites[site as usize]
    }

    pub fn site_of(&self, node: NodeId) -> Option<Site> {
        Site::BOTH.into_iter().find(|&site| self.site(site).has(node))
    }

    pub fn data(&self) -> NodeSet {
        self.sites[0] | self.sites[1]
    }

    pub fn all(&self) -> NodeSet {
        self.data().with(self.witness)
    }

    /// Two voters in each site and the witness, or only those of a site that is `alone`. Nodes with
    /// a lesser `drawback` come first, and then those of higher rank.
    ///
    /// Invariant: unless a site is alone, every majority without the witness spans both sites.
    pub fn choose_voters<Key: Ord>(
        &self,
        among: NodeSet,
        alone: Option<Site>,
        fit: NodeSet,
        drawback: impl Fn(NodeId) -> Key,
    ) -> NodeSet {
        let best = |site, count: u32| {
            let mut ranked = self.ranked(site);
            ranked.sort_by_key(|&node| drawback(node));
            ranked.into_iter().filter(|&node| among.has(node)).take(count as usize).collect::<NodeSet>()
        };
        let witness = among - self.data();
        match alone {
            // Three local voters, if all are fit, keep the distant witness out of elections.
            Some(site) if fit.covers(self.site(site)) => self.site(site),
            Some(site) => best(site, 2) | witness,
            None => {
                let fewest = (among & self.sites[0]).len().min((among & self.sites[1]).len());
                let each = if witness.is_empty() { fewest.min(2) } else { 2 };
                best(Site::A, each) | best(Site::B, each) | witness
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn topology(in_a: usize, in_b: usize, witnesses: usize, groups: u16) -> Result<Topology, TopologyError> {
        let counts = [
            (Location::Site(Site::A), in_a),
            (Location::Site(Site::B), in_b),
            (Location::Witness, witnesses),
        ];
        let nodes = counts
            .into_iter()
            .flat_map(|(at, count)| (0..count).map(move |number| (format!("{at:?}{number}"), at)));
        Topology::new(nodes.collect(), groups)
    }

    #[test]
    fn a_cluster_that_could_not_keep_the_promises_is_refused() {
        assert_eq!(topology(3, 2, 1, 6), Err(TopologyError::SmallSite(Site::B, 2)));
        assert_eq!(topology(3, 3, 0, 6), Err(TopologyError::Witnesses(0)));
        assert_eq!(topology(32, 32, 1, 6), Err(TopologyError::TooManyNodes(65)));
        assert_eq!(topology(3, 3, 1, 0), Err(TopologyError::NoGroups));
    }

    #[test]
    fn with_a_group_for_each_machine_every_machine_leads_one() {
        for machines in 3..=24 {
            let topology = topology(machines, machines, 1, 2 * machines as u16).unwrap();
            let leaders: NodeSet =
                topology.groups().filter_map(|group| topology.members(group).succession().next()).collect();
            assert_eq!(leaders.len() as usize, 2 * machines);
        }
    }

    #[test]
    fn whoever_is_left_no_site_is_a_majority_by_itself() {
        let topology = topology(3, 3, 1, 1).unwrap();
        let members = topology.members(GroupId(0));
        let subsets = (0..128).map(|bits| members.all().those(|node| bits >> (node.0 - 1) & 1 == 1));
        for left in
            subsets.filter(|&left| Site::BOTH.iter().all(|&site| !(left & members.site(site)).is_empty()))
        {
            let voters = crate::voters::Voters::simple(members.choose_voters(left, None, left, |_| ()));
            assert!(Site::BOTH.iter().all(|&site| !voters.is_quorum(members.site(site))), "{voters:?}");
        }
    }
}
