//! The replicated state that [`Rules::OVERSIGHT`] add to a partition.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::admin::archived_log::ArchivedLog;
use crate::admin::proposals::Proposals;
use crate::{AdminOpId, Approval, Partition, PaymentKind, Rules, Transfer};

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
    /// The legs that operators have asked for in the running epoch. It is empty between epochs.
    #[serde(skip)]
    pub operators_legs: BTreeSet<(PaymentKind, Transfer)>,
}

impl Oversight {
    pub fn is_off(&self) -> bool {
        !self.is_on
    }
}

impl Partition {
    /// Whether a grave act needs two operators.
    pub fn is_two_person(&self) -> bool {
        self.state.oversight.is_two_person
    }

    /// Runs at the end of each epoch, once the rules have been switched.
    pub(crate) fn end_epoch_of_oversight(&mut self) {
        let state = &mut self.state;
        if state.rules >= Rules::OVERSIGHT && state.oversight.is_off() {
            state.oversight.is_on = true;
            state.oversight.is_two_person |= std::mem::take(&mut state.awaits_two_person);
            state.oversight.log = ArchivedLog::new(state.dedup_window.least_len());
        }
        if state.rules >= Rules::V5 && state.voting_keys.is_none() {
            state.voting_keys = Some(Default::default());
            // An earlier release took proposals for accounts that had no owner yet.
            state.oversight.proposals = Default::default();
        }
        state.oversight.operators_legs.clear();
        self.mandates.clear();
    }
}
