//! The replicated state that [`Rules::OVERSIGHT`] add to a partition.

use model::{AdminOpId, Approval, Rules};
use serde::{Deserialize, Serialize};

use crate::admin::archived_log::ArchivedLog;
use crate::admin::proposals::Proposals;
use crate::{Admin, Books};

/// It is stored only once those rules are on.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Oversight {
    is_on: bool,
    /// Whether a grave act needs two operators. It is the same in every partition.
    pub is_two_person: bool,
    // Only the admin partition uses the next three.
    pub log: ArchivedLog,
    pub proposals: Proposals,
    /// The approvals of the operations whose outcomes the next epoch writes.
    pub approvals: Vec<(AdminOpId, Approval)>,
}

impl Oversight {
    pub fn is_off(&self) -> bool {
        !self.is_on
    }
}

impl Admin {
    /// Whether a grave act needs two operators.
    pub fn is_two_person(&self) -> bool {
        self.oversight.is_two_person
    }

    /// Runs at the end of each epoch, once the rules have been switched.
    pub(crate) fn end_epoch_of_oversight(&mut self, books: &mut Books) {
        if books.rules() >= Rules::OVERSIGHT && self.oversight.is_off() {
            self.oversight.is_on = true;
            self.oversight.is_two_person |= std::mem::take(&mut self.awaits_two_person);
            self.oversight.log = ArchivedLog::new(books.state.dedup_window.least_len());
        }
        if books.rules() >= Rules::V5 && self.voting_keys.is_none() {
            self.voting_keys = Some(Default::default());
            // An earlier release took proposals for accounts that had no owner yet.
            self.oversight.proposals = Default::default();
        }
        books.state.operators_legs.clear();
        books.mandates.clear();
    }
}
