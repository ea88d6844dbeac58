//! What a ledger does as it takes over from one whose last acts it may have lost.
//!
//! It cannot know those acts. So it withdraws each permission that one of them could have ended, until an
//! operator gives it again. A restore does this to the backup's state. After a recovery, each partition
//! does it before the first epoch that follows the cut.

use crate::{MemberId, Partition};

impl Partition {
    /// `keeps_two_person` says that the two-person rule is known to have been on.
    pub fn begin_after_loss(&mut self, keeps_two_person: bool) {
        let state = &mut self.state;
        // The number of a lost account would go to whoever asks first, and the resent payments with it.
        state.paused_openings.extend(state.payments.quotas.members());
        if state.oversight.is_off() {
            state.awaits_two_person |= keeps_two_person;
        } else {
            state.oversight.is_two_person |= keeps_two_person;
            // Any of the proposals may have been cancelled.
            state.oversight.proposals.withdraw_approvals();
        }
    }

    /// Whether the member may open no account until an operator sets its quota again. It must be asked
    /// of the admin partition.
    pub fn has_paused_openings_of(&self, member: MemberId) -> bool {
        self.state.paused_openings.contains(&member)
    }
}
