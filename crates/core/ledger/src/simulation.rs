//! Corruptions of memory, with which the simulator shows that a wrong result is caught.

use model::AccountId;

use crate::messages::Body;
use crate::{Executor, PassMessage};

impl Executor {
    /// Reverses the next verdict on a credit that arrives from another node, after every check of it.
    pub fn corrupt_next_verdict(&mut self) {
        self.corrupts_next_verdict = true;
    }

    pub fn awaits_verdict_to_corrupt(&self) -> bool {
        self.corrupts_next_verdict
    }

    pub(crate) fn corrupt_if_due(&mut self, mut message: PassMessage) -> PassMessage {
        self.corrupts_next_verdict = self.corrupts_next_verdict && !message.corrupt_verdict();
        message
    }

    /// Flips a bit in an account's balance while it lies in memory.
    pub fn flip_stored_balance(&mut self, account: AccountId) {
        let accounts = &mut self.partition_mut().books.accounts;
        accounts.get_to_corrupt(account).expect("the account is here").balance.0 ^= 1 << 20;
    }

    /// Changes an account as a posting with a corrupt amount would.
    pub fn post_corrupt_amount(&mut self, account: AccountId) {
        self.partition_mut().books.accounts.post_unexplained(account, 1 << 20);
    }

    /// Gives an account a wrong balance with a check value that fits. Only another replica can tell.
    pub fn corrupt_balance(&mut self, account: AccountId) {
        let accounts = &mut self.partition_mut().books.accounts;
        let row = accounts.get_to_corrupt(account).expect("the account is here");
        row.balance.0 ^= 1 << 20;
        *row = row.sealed();
    }

    /// Flips a bit in an account's balance while it is being computed.
    pub fn flip_computed_balance(&mut self, account: AccountId) {
        let mut row =
            self.partition_mut().books.accounts.get_mut(account).expect("the account is here");
        row.balance.0 ^= 1 << 20;
    }
}

impl PassMessage {
    /// Reverses the first verdict on a credit. Returns false if the message has none.
    pub fn corrupt_verdict(&mut self) -> bool {
        let Body::Verdicts(mut verdicts) = (*self.body).clone() else { return false };
        let has_one = verdicts.credits.first_mut().map(|is_posted| *is_posted ^= true).is_some();
        self.body = Body::Verdicts(verdicts).into();
        has_one
    }
}
