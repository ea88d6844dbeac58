//! Names for machines and for sets of them, so that a script can say `cut(A1 | A2, B)`.
//!
//! Every cluster starts with a1 to a3, b1 to b3 and the witness, `W`. A larger one adds a4, b4, a5,
//! b5 and so on.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};
use std::sync::LazyLock;

use replication::{Location, NodeId, Site};

pub const MACHINES_A_SITE_MAX: u32 = 24;

static NAMES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let further =
        (4..=MACHINES_A_SITE_MAX).flat_map(|number| [format!("a{number}"), format!("b{number}")]);
    ["a1", "a2", "a3", "b1", "b2", "b3", "witness"]
        .map(String::from)
        .into_iter()
        .chain(further)
        .collect()
});
/// The machines a4, a5, a6 and so on, which are nodes 8, 10, 12 and so on.
const FURTHER_IN_A: u64 = 0x5555_5555_5555_5500 & Nodes::of_cluster(MACHINES_A_SITE_MAX).0;

/// A set of nodes. Bit n is set if node n is in it.
#[derive(Clone, Copy, Default, Eq, PartialEq)]
pub struct Nodes(pub u64);

pub const A1: Nodes = Nodes(1 << 1);
pub const A2: Nodes = Nodes(1 << 2);
pub const A3: Nodes = Nodes(1 << 3);
pub const B1: Nodes = Nodes(1 << 4);
pub const B2: Nodes = Nodes(1 << 5);
pub const B3: Nodes = Nodes(1 << 6);
pub const W: Nodes = Nodes(1 << 7);
pub const A: Nodes = Nodes(A1.0 | A2.0 | A3.0 | FURTHER_IN_A);
pub const B: Nodes = Nodes(B1.0 | B2.0 | B3.0 | FURTHER_IN_A << 1);
pub const DATA: Nodes = Nodes(A.0 | B.0);
pub const ALL: Nodes = Nodes(DATA.0 | W.0);

impl Nodes {
    /// The nodes of a cluster with this many machines in each site.
    pub const fn of_cluster(machines_a_site: u32) -> Self {
        Self((4 << (2 * machines_a_site)) - 2)
    }

    pub fn of_site(site: Site) -> Self {
        match site {
            Site::A => A,
            Site::B => B,
        }
    }

    pub fn has(self, node: NodeId) -> bool {
        self.0 >> node.0 & 1 == 1
    }

    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = NodeId> {
        (1..(self & ALL).0.checked_ilog2().map_or(0, |last| last as u8 + 1))
            .map(NodeId)
            .filter(move |&node| self.has(node))
    }

    pub fn those(self, test: impl Fn(NodeId) -> bool) -> Self {
        self.iter().filter(|&node| test(node)).collect()
    }

    /// The only node of the set.
    pub fn id(self) -> NodeId {
        assert_eq!(self.count(), 1, "{self} is not one node");
        NodeId(self.0.trailing_zeros() as u8)
    }
}

pub fn name(node: NodeId) -> &'static str {
    &NAMES[index(node)]
}

/// A node's place in a list of all nodes.
pub fn index(node: NodeId) -> usize {
    usize::from(node.0) - 1
}

pub fn location(node: NodeId) -> Location {
    match (A.has(node), B.has(node)) {
        (true, _) => Location::Site(Site::A),
        (_, true) => Location::Site(Site::B),
        _ => Location::Witness,
    }
}

impl From<NodeId> for Nodes {
    fn from(node: NodeId) -> Self {
        Self(1 << node.0)
    }
}

impl FromIterator<NodeId> for Nodes {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        nodes.into_iter().fold(Self(0), |set, node| set | node.into())
    }
}

impl BitOr for Nodes {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Nodes {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Nodes {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Display for Nodes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.iter().map(name).collect();
        formatter.write_str(&if names.is_empty() { "nobody".to_owned() } else { names.join("+") })
    }
}

impl fmt::Debug for Nodes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
