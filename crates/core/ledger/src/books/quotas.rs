//! How many accounts each member may open by itself.

use std::collections::BTreeMap;

use model::{MemberId, Quota};
use serde::{Deserialize, Serialize};

use crate::Books;

/// Only the admin partition's counts are used.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Quotas(BTreeMap<MemberId, Quota>);

impl Quotas {
    pub fn allow(&mut self, member: MemberId, accounts: u32) {
        self.0.entry(member).or_default().allowed = accounts;
    }

    pub fn members(&self) -> impl Iterator<Item = MemberId> {
        self.0.keys().copied()
    }

    pub(crate) fn charge(&mut self, member: MemberId) -> bool {
        self.0.get_mut(&member).filter(|it| it.used < it.allowed).map(|it| it.used += 1).is_some()
    }
}

impl Books {
    /// It must be asked of the admin partition.
    pub fn quota(&self, member: MemberId) -> Quota {
        self.state.payments.quotas.0.get(&member).copied().unwrap_or_default()
    }

    /// Whether the member may open no account until an operator sets its quota again. It must be asked
    /// of the admin partition.
    pub fn has_paused_openings_of(&self, member: MemberId) -> bool {
        self.state.paused_openings.contains(&member)
    }
}
