//! What replicators tell each other.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};

use crate::causes::Causes;
use crate::duty::Duty;
use crate::facts::{Control, Position};
use crate::grant::Grant;
use crate::report::Report;
use crate::topology::{GroupId, Topology};
use crate::writer::DiskHealth;

/// What one replicator tells another. It may be lost, delayed, repeated or reordered.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Packet {
    pub(crate) from_boot: u64,
    /// The receiver's boot, as the sender knows it.
    pub(crate) to_boot: u64,
    /// How many boots of its peers the sender has accepted so far. It stands for the list in `Ping::boots`.
    pub(crate) boots_accepted: u64,
    /// The version of the sender's topology, and the one that brought the sender in.
    pub(crate) version: u64,
    pub(crate) since: u64,
    pub(crate) grant: Grant,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Body {
    Ping(Box<Ping>),
    Group { group: GroupId, term: u64, message: Message },
}

/// Names one ping of one boot. It is the sender's clock, made never to repeat.
pub type Stamp = Duration;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Ping {
    pub stamp: Stamp,
    pub echo: Echo,
    /// The boot that the sender has accepted for each node, in order of ID, or 0 if it has accepted none.
    pub boots: Arc<[u64]>,
    /// Whether the receiver should act on it before its next tick.
    pub urgent: bool,
    pub disk: DiskHealth,
    pub duty: Duty,
    /// By group, for those of which the sender is a member.
    pub reports: Arc<[Option<Report>]>,
    /// The committed markers that admit the receiver's boot.
    pub markers: Vec<(GroupId, Position)>,
    /// If the receiver may not have it yet.
    pub topology: Option<Arc<Topology>>,
}

/// The last ping that came the other way, and how long ago.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Echo {
    pub boot: u64,
    pub stamp: Stamp,
    pub held: Duration,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Message {
    Append(Append),
    /// The witness's append: the leader's log reaches this far. `under` is the epoch of the grant on
    /// which that relies, if any.
    Record {
        position: Position,
        under: Option<u64>,
    },
    /// The sender's disk matches the leader's log through `index`.
    Appended {
        index: u64,
        committed: u64,
    },
    /// The sender lacks the entry at `index`, and matches no further than `hint`.
    Refused {
        index: u64,
        hint: Position,
    },
    /// Does the receiver know of a later term?
    Confirm {
        round: u64,
    },
    Confirmed {
        round: u64,
    },
    /// Asks for a vote. A trial binds nobody, and is for the term after the sender's own.
    Canvass {
        trial: bool,
        last: Position,
        committed: Position,
    },
    Vote {
        trial: bool,
        granted: bool,
        committed: Position,
    },
    /// The leader asks the receiver to campaign at once.
    TakeOver,
}

impl Message {
    /// Whether this is an acknowledgement or a vote, which is true only while the sender's disk remembers it.
    pub fn is_promise(&self) -> bool {
        matches!(self, Self::Appended { .. } | Self::Vote { trial: false, granted: true, .. })
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Append {
    pub previous: Position,
    /// Whether the leader has no entry before these. Who cannot match it needs a checkpoint.
    pub oldest: bool,
    pub entries: Vec<WireEntry>,
    /// Of those entries.
    pub causes: Causes,
    pub committed: u64,
}

/// An entry, whose index follows from its place in an append.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct WireEntry {
    term: u64,
    control: Option<Control>,
    pub payload: Bytes,
}

impl WireEntry {
    pub fn of(entry: &Entry) -> Self {
        Self { term: entry.term, control: Control::of(entry), payload: entry.data.clone() }
    }

    pub fn into_entry(self, index: u64) -> Entry {
        let blank = self.control.map(Control::into_entry).unwrap_or_default();
        Entry { term: self.term, index, data: self.payload, ..blank }
    }
}
