//! One partition's part of the list of a member's declined payments, oldest first.
//!
//! A decision lies in its ID's partition, which does not know whose it is. So the debit's partition writes
//! a record of its own, in an index like that of `feeds`. Times never go back, so a binary search finds one.
//!
//! That record adds about 50 bytes to a declined plain transfer: see
//! journal/decisions/211-declines-are-listed-for-every-member.md.

use model::{Decline, DeclineReason, MemberId, PaymentStep, Record, Timestamp};
use serde::{Deserialize, Serialize};

use crate::books::feeds::Index;
use crate::{Books, Map};

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct DeclineLists {
    pub listed_after: Timestamp,
    pub(crate) members: Map<MemberId, Index>,
}

impl DeclineLists {
    pub fn new(listed_after: Timestamp) -> Self {
        Self { listed_after, members: Map::default() }
    }
}

impl Books {
    /// Lists a step that this partition has just declined.
    pub(crate) fn list_decline(&mut self, step: &PaymentStep, reason: DeclineReason) {
        if !self.state.payments.is_off()
            && let Some(row) = self.accounts.get(step.payment.debit)
        {
            let decline = Decline::of(step, reason, self.time());
            let index = self.state.payments.declines.members.entry(row.member).or_default();
            index.write(&Record::Declined(row.member, decline), &mut self.records);
        }
    }
}
