//! The members' net debit caps.
//!
//! Invariant: every partition has the same caps, because they change only between two epochs.

use model::{Cap, MemberId};
use serde::{Deserialize, Serialize};

use crate::Map;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Caps {
    by_member: Map<MemberId, Cap>,
}

impl Caps {
    pub fn is_empty(&self) -> bool {
        self.by_member.is_empty()
    }

    pub fn of(&self, member: MemberId) -> Option<Cap> {
        self.by_member.get(&member).copied()
    }

    pub fn set(&mut self, member: MemberId, cap: Cap) {
        self.by_member.insert(member, cap);
    }

    pub fn clear(&mut self, member: MemberId) {
        self.by_member.swap_remove(&member);
    }
}
