//! What a ledger does as it takes over from one whose last acts it may have lost.
//!
//! It cannot know those acts. So it withdraws each permission that one of them could have ended, until it
//! is given again: `books::pause` has the part for payments. A restore does this to the backup's state. After a recovery, each partition
//! does it before the first epoch that follows the cut.

use model::{Attribution, AuditAction, Confirmation};

use crate::{Admin, Books, CallRef, Event, OwnChange};

/// What the new ledger is told about a loss.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct AfterLoss {
    /// Whether the two-person rule is known to have been on.
    pub keeps_two_person: bool,
    /// It is false only in the replay of a recovery from before rules 9. The rules in force cannot tell that,
    /// because the loss may have taken the switch back.
    pub pauses_payments: bool,
}

impl Admin {
    pub(crate) fn begin_after_loss(&mut self, books: &mut Books, loss: AfterLoss) {
        let AfterLoss { keeps_two_person, pauses_payments } = loss;
        if pauses_payments {
            books.pause_payments();
        }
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

    /// The admin partition takes a confirmation, and every other does so by its directive in the same epoch.
    /// Only news is audited, so no member can fill the audit log.
    pub(super) fn take_confirmation(
        &mut self,
        books: &mut Books,
        origin: CallRef,
        confirmation: Confirmation,
    ) -> Event {
        if !books.confirm(confirmation) {
            return Event::ChangedOwn(origin, OwnChange::AlreadyMade, None);
        }
        let attribution = match confirmation {
            Confirmation::Own(member) => Attribution {
                operator: format!("member-{member}").parse().expect("it is a name"),
                at_unix_ms: books.time().0,
            },
            _ => books.mandates.of(origin).map(|mandate| mandate.attribution).unwrap_or_default(),
        };
        self.write_audit_entry(
            books,
            attribution,
            None,
            AuditAction::ConfirmedBlocks(confirmation),
        );
        Event::ChangedOwn(origin, OwnChange::Made, None)
    }
}
