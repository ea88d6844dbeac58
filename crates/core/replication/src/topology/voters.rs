//! Sets of nodes, and the arithmetic of quorums.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use serde::{Deserialize, Serialize};

use crate::topology::{NodeId, Site};

/// A set of nodes, as a bitmap indexed by node ID.
#[derive(Clone, Copy, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct NodeSet(u64);

impl NodeSet {
    pub const EMPTY: Self = Self(0);

    pub fn has(self, node: NodeId) -> bool {
        self.0.checked_shr(node.0.into()).is_some_and(|rest| rest & 1 == 1)
    }

    pub fn with(self, node: NodeId) -> Self {
        Self(self.0 | 1 << node.0)
    }

    pub fn without(self, node: NodeId) -> Self {
        Self(self.0 & !(1 << node.0))
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn covers(self, other: Self) -> bool {
        (other - self).is_empty()
    }

    pub fn iter(mut self) -> impl Iterator<Item = NodeId> + Clone {
        std::iter::from_fn(move || {
            let lowest = (!self.is_empty()).then(|| NodeId(self.0.trailing_zeros() as u8))?;
            self = self.without(lowest);
            Some(lowest)
        })
    }

    pub fn those(self, test: impl Fn(NodeId) -> bool) -> Self {
        self.iter().filter(|&node| test(node)).collect()
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<Nodes: IntoIterator<Item = NodeId>>(nodes: Nodes) -> Self {
        nodes.into_iter().fold(Self::EMPTY, Self::with)
    }
}

impl BitAnd for NodeSet {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for NodeSet {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for NodeSet {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for NodeSet {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_set().entries(self.iter().map(|node| node.0)).finish()
    }
}

/// The voters of a Raft configuration. The two sets differ only during joint consensus.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(from = "StoredVoters", into = "StoredVoters")]
pub struct Voters {
    pub incoming: NodeSet,
    pub outgoing: NodeSet,
    /// For each site, whether its learner is left out of the wide quorums: see `wide_quorum`.
    pub excused: [bool; 2],
    /// Whether a site that has no votes may take over: see `heir`.
    pub has_heir: bool,
}

/// No node has the ID 0, so that bit of each set holds one site's excuse. A ledger that has never excused a learner
/// thus has the bytes that it had before rules 6. The heir is one more bit, in a varint whose bytes do not depend on its width.
#[derive(Deserialize, Serialize)]
struct StoredVoters {
    incoming: u128,
    outgoing: u64,
}

impl From<Voters> for StoredVoters {
    fn from(Voters { incoming, outgoing, excused: [a, b], has_heir }: Voters) -> Self {
        let incoming = u128::from(incoming.0 | u64::from(a)) | u128::from(has_heir) << u64::BITS;
        Self { incoming, outgoing: outgoing.0 | u64::from(b) }
    }
}

impl From<StoredVoters> for Voters {
    fn from(StoredVoters { incoming, outgoing }: StoredVoters) -> Self {
        let (incoming, has_heir) = (incoming as u64, incoming >> u64::BITS != 0);
        let excused = [incoming, outgoing].map(|bits| bits & 1 == 1);
        Self {
            incoming: NodeSet(incoming & !1),
            outgoing: NodeSet(outgoing & !1),
            excused,
            has_heir,
        }
    }
}

impl Voters {
    pub fn simple(nodes: NodeSet) -> Self {
        Self { incoming: nodes, outgoing: nodes, ..Self::default() }
    }

    pub fn excuses(self, site: Site) -> bool {
        self.excused[site as usize]
    }

    pub fn is_joint(self) -> bool {
        self.incoming != self.outgoing
    }

    pub fn all(self) -> NodeSet {
        self.incoming | self.outgoing
    }

    /// Whether `nodes` includes a majority of one set at least, and so may have committed an entry.
    pub fn is_quorum_of_either(self, nodes: NodeSet) -> bool {
        [self.incoming, self.outgoing].into_iter().any(|half| Self::simple(half).is_quorum(nodes))
    }

    /// Whether `nodes` includes a majority of both sets.
    pub fn is_quorum(self, nodes: NodeSet) -> bool {
        [self.incoming, self.outgoing].iter().all(|&half| 2 * (half & nodes).len() > half.len())
    }
}
