//! The claim: which process speaks for a node, if several run under its name.
//!
//! A machine may be cloned, or installed again while the old one runs on. Two quorums could then
//! overlap in that name and in no process. Two witnesses could give each site the grant, and a data
//! node's original could help to overwrite what its clone has committed. So every start claims a
//! greater number than any that it knows of. Every heartbeat lists the greatest claim that its sender
//! knows for each node, and every data node stores them. Unlike incarnation numbers, claims have an
//! order, so a node can tell that a peer is out of date without ever reaching the other process.
//!
//! Invariant: a data node counts a peer's answers only if the peer has the greatest claim that the
//! node knows of. It acts on no Raft message before it has learnt the claims that the sender knew.
//!
//! A process finishes restart recovery only with the help of a quorum that excludes it, and that has
//! therefore learnt its claim. Any later quorum with an earlier process includes one of those
//! helpers, which tells the others. That helper may be the witness, which is not believed about
//! other nodes' claims. But it is not counted together with a process that it calls outbid, which is
//! just as safe.
//!
//! See "Two processes under one name" in docs/design/replication.md.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::topology::NodeId;

/// The order of the fields matters, because the derived `Ord` decides which claim is the greater.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Claim {
    pub(crate) number: u64,
    /// Breaks the tie between two processes that claim one number.
    pub(crate) incarnation: u64,
}

impl Claim {
    /// The claim with which `incarnation` takes this one's place.
    pub fn outbid_by(self, incarnation: u64) -> Self {
        Self { number: self.number.saturating_add(1), incarnation }
    }

    /// Whether this is the claim of another process, which may have started after the one whose disk has
    /// `stored`. The tie-break says nothing about that, because two disks can come to store one number.
    pub fn may_follow(self, stored: Self) -> bool {
        self != stored && self.number >= stored.number
    }

    /// The first claim of a data node's process. The clock puts it above the claims of earlier starts
    /// that this disk has lost. A peer that was away could otherwise bring one back, and make this
    /// process begin again. Safety does not depend on the clock.
    pub fn outbid_at(self, start: Start) -> Self {
        let claim = self.outbid_by(start.incarnation);
        Self { number: claim.number.max(start.unix_ms), ..claim }
    }
}

/// What sets one start of a node apart from the others.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    /// A random number that this node has never used.
    pub incarnation: u64,
    /// The wall clock.
    pub unix_ms: u64,
}

/// Each machine's name, with an incarnation that two operators have vouched for.
pub type Vouches = BTreeSet<(String, u64)>;

/// One claim for each node, in order of node ID. A node of which nothing is known has the default.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Claims(Arc<[Claim]>);

impl Claims {
    pub fn of(&self, node: NodeId) -> Claim {
        self.0.get(usize::from(node.0) - 1).copied().unwrap_or_default()
    }

    pub fn set(&mut self, node: NodeId, claim: Claim) {
        let mut claims = self.0.to_vec();
        claims.resize(claims.len().max(node.0.into()), Claim::default());
        claims[usize::from(node.0) - 1] = claim;
        self.0 = claims.into();
    }

    /// The claims of these nodes alone.
    pub fn only(&self, nodes: impl Iterator<Item = NodeId>) -> Self {
        let mut kept = Self::default();
        nodes.for_each(|node| kept.set(node, self.of(node)));
        kept
    }
}
