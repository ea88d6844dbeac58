//! What one member of a group says of itself in every ping.
//!
//! Admission, elections, the grant, routes and status are all decided from these, and from nothing
//! that has to be asked for.

use serde::{Deserialize, Serialize};

use crate::facts::Position;
use crate::topology::Site;
use crate::voters::{NodeSet, Voters};

/// The witness fills in only `admitted`, `term` and `durable`.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Report {
    pub admitted: bool,
    /// Whether this disk helped to create the cluster, or has been written to by a leader since, and its log
    /// reaches `Members::changed_at`.
    pub founded: bool,
    pub term: u64,
    pub leads: bool,
    /// Whether it leads, and has applied all earlier terms' entries.
    pub serves: bool,

    pub durable: Position,
    pub committed: Position,
    pub applied: u64,
    /// The index of its newest checkpoint.
    pub checkpoint: u64,
    pub backlog: Backlog,
    /// If it is fetching a checkpoint, an index that the checkpoint will reach. Otherwise 0.
    pub fetching: u64,
    /// Whether it can acknowledge nothing until it has fetched one.
    pub stranded: bool,

    pub voters: Voters,
    pub possible_voters: NodeSet,
    /// The site that has opened an epoch in its log, unless that is closed or it knows of a later grant.
    pub opened: Option<Site>,
    /// The epoch of the newest `Close` in its log, and of the newest that is committed.
    pub closing: u64,
    pub closed: u64,
    /// The version in the newest committed `Vacated`.
    pub vacated: u64,

    /// The members that complete round trips with it, and could acknowledge an entry.
    pub up: NodeSet,
    /// The members that have completed one very lately.
    pub fresh: NodeSet,
    /// From a leader: the members that keep up with it.
    pub level: NodeSet,
}

/// How much is committed and waits to be applied.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub enum Backlog {
    #[default]
    Small,
    /// Too much to lead.
    Large,
    /// Too much to be sent more.
    Full,
}

impl Report {
    /// Nodes that fail together time out a little apart. Nothing should start that counts on the last.
    pub fn without_stragglers(&self) -> Self {
        Self { up: self.up & self.fresh, ..*self }
    }

    /// The part whose change is worth a ping at once.
    pub fn news(&self) -> impl PartialEq + use<> {
        (self.admitted, self.term, self.leads, self.serves, self.voters, self.closing, self.closed, self.up)
    }
}
