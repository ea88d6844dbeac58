//! Which commits of one group the entries of another may depend on.
//!
//! In ordinary failures nobody needs to know, since a commit is never lost. A disaster recovery can lose
//! one. If a surviving log then holds its effect, say a credit whose debit is gone, the groups no longer
//! add up, and the recovery must be refused. This is all that a recovery knows about the payloads.
//! Invariant: whoever holds an entry, in a log or a checkpoint, knows of all the commits behind it.

use serde::{Deserialize, Serialize};

use crate::facts::Position;
use crate::topology::GroupId;

/// Goes with a message from one group to another, and names the state that gave rise to it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Cause {
    pub(crate) group: GroupId,
    pub(crate) position: Position,
}

/// By group, the newest commit that something on this node may depend on.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Causes(Vec<Position>);

impl Causes {
    pub fn of(&self, group: GroupId) -> Position {
        self.0.get(usize::from(group.0)).copied().unwrap_or_default()
    }

    pub fn note(&mut self, group: GroupId, position: Position) {
        let group = usize::from(group.0);
        self.0.resize(self.0.len().max(group + 1), Position::default());
        self.0[group] = self.0[group].max(position);
    }

    pub fn merge(&mut self, other: &Self) {
        (0..).zip(&other.0).for_each(|(group, &position)| self.note(GroupId(group), position));
    }
}
