//! Commit dependencies: which commits of one group the entries of another group may depend on.
//!
//! Only a disaster recovery uses them, because nothing else can lose a commit. If a surviving log
//! holds the effect of a lost commit, such as a credit whose debit is gone, the partitions no
//! longer add up, and the recovery must be refused. The dependencies let it find that out without
//! reading any payload.
//!
//! Invariant: a node that holds an entry, in a log or a checkpoint, also knows of all the commits
//! that the entry depends on.
//!
//! See docs/recovery.md.

use serde::{Deserialize, Serialize};

use crate::log_id::LogId;
use crate::topology::GroupId;

/// Accompanies a message from one group to another, and names the commit in the sending group that
/// produced it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct CommitDependency {
    pub(crate) group: GroupId,
    pub(crate) position: LogId,
}

/// For each group, the newest commit that something on this node may depend on.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct CommitDependencies(Vec<LogId>);

impl CommitDependencies {
    pub fn of(&self, group: GroupId) -> LogId {
        self.0.get(usize::from(group.0)).copied().unwrap_or_default()
    }

    pub fn note(&mut self, group: GroupId, position: LogId) {
        let group = usize::from(group.0);
        self.0.resize(self.0.len().max(group + 1), LogId::default());
        self.0[group] = self.0[group].max(position);
    }

    pub fn merge(&mut self, other: &Self) {
        (0..).zip(&other.0).for_each(|(group, &position)| self.note(GroupId(group), position));
    }
}
