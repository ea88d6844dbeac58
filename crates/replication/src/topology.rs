//! Which machines there are, and which of them hold each group.

use serde::{Deserialize, Serialize};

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

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Location {
    Site(Site),
    Witness,
}

/// At least three machines in each site, one witness, and no more than 63 nodes in all.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Topology {
    nodes: Vec<(String, Location)>,
    groups: u16,
}

impl Topology {
    pub fn new(nodes: Vec<(String, Location)>, groups: u16) -> Self {
        Self { nodes, groups }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (1..=self.nodes.len() as u8).map(NodeId)
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.groups).map(GroupId)
    }

    pub fn name(&self, node: NodeId) -> &str {
        &self.nodes[usize::from(node.0) - 1].0
    }

    pub fn location(&self, node: NodeId) -> Location {
        self.nodes[usize::from(node.0) - 1].1
    }

    /// The six nodes that hold a group's data, three in each site.
    pub fn replicas(&self, group: GroupId) -> Vec<NodeId> {
        let three = |site| {
            let machines: Vec<_> =
                self.nodes().filter(|&node| self.location(node) == Location::Site(site)).collect();
            [0, 1, 2].map(|step| machines[(usize::from(group.0) + step) % machines.len()])
        };
        [three(Site::A), three(Site::B)].concat()
    }
}
