//! The room that open holds reserve in the accounts that they will credit, from [`Rules::V5`] on.
//!
//! Invariant: an account's balance and its reserved room together never pass the largest balance, and an
//! account with reserved room is not closed. Otherwise the payer could cancel its hold by filling the
//! account that takes a fee.
//!
//! A hold from before those rules has reserved nothing, and its post takes what room there is.

use model::{Account, AccountId, Amount, DeclineReason, Rules, TransferId};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use crate::Books;
use crate::books::holds::HeldFunds;

/// What each open hold will bring to each of this partition's accounts.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Incoming(RedBlackTreeMapSync<(AccountId, TransferId), Amount>);

impl Incoming {
    pub fn reserve(&mut self, account: AccountId, hold: TransferId, sum: Amount) {
        self.0.insert_mut((account, hold), sum);
    }

    pub fn sums(&self) -> HeldFunds {
        let mut sums = HeldFunds::default();
        self.0.iter().for_each(|(&(account, _), amount)| sums.change(account, amount.wide()));
        sums
    }
}

impl Books {
    /// How much the account can receive besides its holds, provided that it can receive this amount.
    pub(crate) fn free_room(
        &self,
        account: Account,
        amount: Amount,
    ) -> Result<i128, DeclineReason> {
        let room = account.room_for(amount)? - self.reserved_room.get(account.id);
        (amount.wide() <= room).then_some(room).ok_or(DeclineReason::Overflow)
    }

    pub(crate) fn has_reserved(&self, account: AccountId, hold: TransferId, sum: Amount) -> bool {
        let reserved = self.state.incoming.as_ref().and_then(|it| it.0.get(&(account, hold)));
        reserved.is_some_and(|&it| sum <= it)
    }

    /// A hold's legs to one account share one reservation, so this may be repeated.
    pub(crate) fn reserve_room(&mut self, account: AccountId, hold: TransferId, sum: Amount) {
        self.release_room(account, hold);
        if let Some(incoming) = &mut self.state.incoming {
            incoming.reserve(account, hold, sum);
            self.reserved_room.change(account, sum.wide());
        }
    }

    pub(crate) fn release_room(&mut self, account: AccountId, hold: TransferId) {
        if let Some(Incoming(all)) = &mut self.state.incoming
            && let Some(&sum) = all.get(&(account, hold))
        {
            all.remove_mut(&(account, hold));
            self.reserved_room.change(account, -sum.wide());
        }
    }

    /// Runs at the end of each epoch, once the rules have been switched.
    pub(crate) fn end_epoch_of_incoming(&mut self) {
        if self.rules() >= Rules::V5 {
            self.state.incoming.get_or_insert_default();
        }
    }
}
