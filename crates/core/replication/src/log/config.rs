//! The control entries in a group's log, and the configuration that results from them: who votes,
//! and which grants have been opened and closed.
//!
//! `LogConfig` is computed by applying the control entries in order, so a checkpoint can store it
//! in place of those entries.

use std::sync::Arc;

use raft::eraftpb::{Entry, EntryType};
use serde::{Deserialize, Serialize};

use crate::grant::Grant;
use crate::log::entry_id::{self, EntryId};
use crate::log::history::{Fingerprint, History};
use crate::log::samples::Samples;
use crate::log_id::LogId;
use crate::topology::group_config::GroupConfig;
use crate::topology::voters::{NodeSet, Voters};
use crate::topology::{GroupId, NodeId, Site, Topology};

/// A log entry that this crate writes for its own use. It is stored in `Entry::context` after the
/// hash, and has no payload.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Control {
    /// From this entry on, `site` may commit alone under the grant with this number.
    Open { number: u64, site: Site },
    /// Both sites vote again, and the grant may not be used any more.
    Close { number: u64 },
    /// Names an incarnation that is in restart recovery. The entry commits without that node, so
    /// its position covers everything that the node acknowledged before, and becomes its vote
    /// floor.
    RecoveryEntry { node: NodeId, incarnation: u64 },
    /// A joint consensus step. A new set of voters enters the joint configuration, and the same set
    /// again leaves it.
    Voters(NodeSet),
    /// Follows a finished change of voters. Once it commits, no former voter can win an election.
    ConfChangeDone,
    /// The departing replica of the move that began in topology version `begun` no longer counts
    /// towards any commit, so it may delete its log.
    Vacated { begun: u64 },
    /// The next version of the topology. Only the first group's log has these.
    Topology(Arc<Topology>),
    /// The empty entry with which a leader begins its term. It changes only the log's `History`, so
    /// nothing waits for it to take effect.
    Elected { incarnation: u64 },
    /// The new value of `Voters::excused`.
    Excused([bool; 2]),
    /// The new value of `Voters::has_heir`.
    Heir(bool),
}

impl Control {
    pub fn of(entry: &Entry) -> Option<Self> {
        let encoded = Some(entry_id::control_of(entry)).filter(|control| !control.is_empty())?;
        Some(crate::codec::decode_exact(encoded))
    }

    pub fn into_entry(self) -> Entry {
        // The type makes raft-rs hold back a campaign until the change has taken effect.
        let entry_type = match &self {
            Self::Voters(_) => EntryType::EntryConfChangeV2,
            _ => EntryType::EntryNormal,
        };
        let context = entry_id::context(Fingerprint::default(), &crate::codec::encode(&self));
        Entry { entry_type, context, ..Entry::default() }
    }
}

/// A group's configuration as of some index in its log.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct LogConfig {
    pub voters: Voters,
    /// Every node that some replica may still regard as a voter.
    pub possible_voters: NodeSet,
    /// The newest `Open`: its grant number, site and index.
    pub(crate) opened: Option<(u64, Site, u64)>,
    /// The grant number in the newest `Close`.
    pub closed: u64,
    /// The topology version in the newest `Vacated` entry.
    pub vacated: u64,
    /// The version in the newest `Topology` entry.
    pub topology: u64,
}

impl LogConfig {
    pub fn note(&mut self, index: u64, control: &Control) {
        match *control {
            Control::Open { number, site } => self.opened = Some((number, site, index)),
            Control::Close { number } => self.closed = number,
            Control::RecoveryEntry { .. } | Control::Elected { .. } => {}
            Control::Voters(incoming) => {
                self.voters = Voters { incoming, outgoing: self.voters.incoming, ..self.voters };
                self.possible_voters = self.possible_voters | incoming;
            }
            Control::ConfChangeDone => self.possible_voters = self.voters.all(),
            Control::Excused(excused) => self.voters.excused = excused,
            Control::Heir(has_heir) => self.voters.has_heir = has_heir,
            Control::Vacated { begun } => self.vacated = begun,
            Control::Topology(ref topology) => self.topology = topology.version(),
        }
    }

    /// The site that has opened this grant, or a later one, and has not closed it. It may
    /// differ from `grant.site`, because a witness whose disk was rolled back can issue one number
    /// twice.
    pub fn opener(&self, grant: Grant) -> Option<Site> {
        let (number, site, _) = self.opened?;
        (number >= grant.number && number > self.closed).then_some(site)
    }

    /// The index at which this grant was opened.
    pub fn opening(&self, grant: Grant) -> Option<u64> {
        let (number, site, index) = self.opened?;
        (number == grant.number && site == grant.site).then_some(index)
    }
}

/// How far a group has been applied, and what replication knew at that point. A checkpoint stores
/// it.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Applied {
    pub index: u64,
    pub(crate) term: u64,
    pub(crate) hash: Fingerprint,
    pub(crate) log_config: LogConfig,
    pub(crate) history: History,
    pub(crate) samples: Box<Samples>,
}

impl Applied {
    pub(crate) fn origin(group_config: &GroupConfig) -> Self {
        let (LogId { term, index }, voters) =
            (LogId::ORIGIN, Voters::simple(group_config.first_voters));
        Self {
            index,
            term,
            hash: Fingerprint::default(),
            log_config: LogConfig { voters, possible_voters: voters.all(), ..LogConfig::default() },
            history: History::starting_at(LogId::ORIGIN),
            samples: Box::default(),
        }
    }

    /// Where the log of a restored group starts. It is past the origin, so an empty disk must fetch
    /// a checkpoint.
    pub fn restored(topology: &Topology, group: GroupId) -> Self {
        Self { index: LogId::RESTORED.index, ..Self::origin(topology.group_config(group)) }
    }

    /// A value that has only an index, for tests of code that just stores it.
    pub fn placeholder(index: u64) -> Self {
        let history = History::starting_at(LogId { term: 0, index });
        Self {
            index,
            term: 0,
            hash: Fingerprint::default(),
            log_config: LogConfig::default(),
            history,
            samples: Box::default(),
        }
    }

    pub(crate) fn entry_id(&self) -> EntryId {
        EntryId { position: self.log_id(), hash: self.hash }
    }

    pub fn log_id(&self) -> LogId {
        LogId { term: self.term, index: self.index }
    }
}
