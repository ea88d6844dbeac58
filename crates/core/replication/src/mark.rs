//! The mark: a note of how far each group has committed, which is kept outside every node's disk.
//!
//! If all the disks of a quorum go back to earlier copies, the nodes see exactly what they see after a power failure.
//! Only something that did not go back with them can tell the two apart. So each data node raises the mark every
//! second, and reads it after each start. `failover::full_stop` has the rules that use it.
//!
//! This crate does no I/O. The caller asks [`crate::Replicator::mark_to_raise`] what to write, and reports what it
//! has found to [`crate::Replicator::mark_raised`].
//!
//! Invariant: the mark names only committed entries, so a ledger that has lost nothing has every one of them.
//!
//! See "The mark" in docs/design/replication.md.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::log::history::{Fingerprint, History};
use crate::log_id::LogId;
use crate::topology::GroupId;

/// It is stored as JSON, and every later release must read it.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Mark {
    pub(crate) commits: BTreeMap<GroupId, Commit>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Commit {
    pub position: LogId,
    /// That of the entry's term. A ledger that has gone back uses the same terms again, under other fingerprints.
    pub fingerprint: Fingerprint,
}

impl Mark {
    /// Keeps the later commit of each group.
    pub fn raise_to(&mut self, other: &Self) {
        for (&group, &commit) in &other.commits {
            if commit.position > self.position(group) {
                self.commits.insert(group, commit);
            }
        }
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.commits.iter().all(|(&group, commit)| commit.position <= self.position(group))
    }

    /// How far the group is known to have committed.
    pub fn position(&self, group: GroupId) -> LogId {
        self.commits.get(&group).map(|commit| commit.position).unwrap_or_default()
    }

    /// Whether a log with this history, which has committed so far, has other entries in the place of the marked one.
    pub fn contradicts(&self, group: GroupId, history: &History, committed: LogId) -> bool {
        self.commits.get(&group).is_some_and(|&Commit { position, fingerprint }| {
            let is_passed = position.index <= committed.index || position.term < committed.term;
            is_passed && !history.has(position) && !history.has_forgotten(position)
                || position > LogId::RESTORED && history.differs_in(position.term, fingerprint)
        })
    }
}

/// What the caller has found in the places that keep the mark, before it wrote to them.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct MarkFound {
    /// The highest that any of them has. It is `None` if none has one, or none has answered.
    pub mark: Option<Mark>,
    /// Whether that is as high as the ledger had got a second before it stopped. A place that could not be written
    /// for some time has a mark that is too low, and would not show that the disks have gone back.
    pub is_current: bool,
    /// Whether this node has been given any place for the mark.
    pub has_places: bool,
    /// Whether the witness had heard of no commit for some seconds before this node stopped, as when it was cut off.
    /// Its positions are then too low in the same way, although it may have run all the time.
    pub was_witness_behind: bool,
    /// What is wrong, for an operator, if some place has failed.
    pub fault: Option<String>,
}

impl MarkFound {
    /// The witness's name in a node's note of the places that are current. No store's name has a space.
    pub const WITNESS: &str = "the witness";

    /// A mark that is taken for current, and that any disks reach.
    pub fn of_nothing() -> Self {
        Self { mark: Some(Mark::default()), is_current: true, ..Self::default() }
    }
}

/// What one incarnation of a data node knows of the mark.
#[derive(Default)]
pub struct MarkState {
    /// It is `None` until the first answer.
    pub found: Option<MarkFound>,
    /// The first mark that was found, less the commits that this node's logs have since been seen to have.
    pub unchecked: Option<Mark>,
    /// Whether a log has turned out to lack one of them. The ledger has then resumed on earlier disks.
    pub is_contradicted: bool,
    /// What the last attempt has tried to write, whether or not it could.
    pub raised: Mark,
}
