//! What a ledger does as it takes over from one whose last acts it may have lost.
//!
//! It cannot know those acts. So it withdraws each permission that one of them could have ended, until an
//! operator gives it again. A restore does this to the backup's state. After a recovery, each partition
//! does it before the first epoch that follows the cut.

use crate::{Admin, Books};

impl Admin {
    /// `keeps_two_person` says that the two-person rule is known to have been on.
    pub(crate) fn begin_after_loss(&mut self, books: &mut Books, keeps_two_person: bool) {
        // The number of a lost account would go to whoever asks first, and the resent payments with it.
        books.state.paused_openings.extend(books.state.payments.quotas.members());
        if self.oversight.is_off() {
            self.awaits_two_person |= keeps_two_person;
        } else {
            self.oversight.is_two_person |= keeps_two_person;
            // Any of the proposals may have been cancelled.
            self.oversight.proposals.withdraw_approvals();
        }
    }
}
