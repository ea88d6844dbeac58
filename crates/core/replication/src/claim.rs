//! The claim: which process is the witness, if several run under its name.
//!
//! A witness may be cloned, or installed again while the old one runs on. If each site then
//! listened to a different one, each could be given the grant. So every start of the witness claims
//! a greater number than any that it knows of. Like the grant, the greatest claim is carried by
//! every packet and stored by every node. Unlike incarnation numbers, claims have an order, so a
//! node can tell that its witness is out of date without ever reaching the other one.
//!
//! Invariant: a node counts the witness's answers only if the witness has the greatest claim that
//! the node knows of, and that claim is on the node's disk. A witness finishes restart recovery
//! only with the help of a quorum that has therefore stored its claim. After that no quorum can
//! include a witness with a lower claim, because some member would tell the others.
//!
//! See "Two processes under one name" in docs/design/replication.md.

use serde::{Deserialize, Serialize};

use crate::topology::{GroupId, Topology};

/// The order of the fields matters, because the derived `Ord` decides which claim is the greater.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Claim {
    /// The topology version in which the witness's machine joined. A replacement starts afresh.
    pub(crate) since: u64,
    pub(crate) number: u64,
    /// Breaks the tie between two processes that claim one number.
    pub(crate) incarnation: u64,
}

impl Claim {
    /// This claim if it is about the topology's witness, or else the least claim about that one.
    pub fn within(self, topology: &Topology) -> Self {
        let witness = topology.machine(topology.group_config(GroupId::FIRST).witness);
        let since = witness.map_or(0, |machine| machine.since);
        if self.since == since { self } else { Self { since, ..Self::default() } }
    }

    pub fn is_about_the_machine_of(self, other: Self) -> bool {
        self.since == other.since
    }

    /// The claim with which `incarnation` takes this one's place.
    pub fn outbid_by(self, incarnation: u64) -> Self {
        Self { number: self.number.saturating_add(1), incarnation, ..self }
    }
}
