//! The room that open holds reserve in the accounts that they will credit, from [`Rules::V5`] on.
//!
//! Invariant: an account's balance and its reserved room together never pass the largest balance, and an
//! account with reserved room is not closed. Otherwise the payer could cancel its hold by filling the
//! account that takes a fee.
//!
//! A hold from before those rules has reserved nothing, and its post takes what room there is.

use std::collections::BTreeMap;

use model::{
    Account, AccountId, Amount, Balance, DeclineReason, MemberId, OpenHold, Rules, TransferId,
};
use serde::{Deserialize, Serialize};

use crate::Books;
use crate::books::account_table::{AccountTable, RowNumber};
use crate::books::holds::AccountSums;
use crate::books::shared_rows::{RowIndex, RowOwners, SharedRows};

/// What each open hold will bring to each of this partition's accounts.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Incoming(SharedRows<(AccountId, TransferId), Amount>);

impl From<BTreeMap<(AccountId, TransferId), Amount>> for Incoming {
    fn from(reservations: BTreeMap<(AccountId, TransferId), Amount>) -> Self {
        Self(reservations.into_iter().collect())
    }
}

impl Incoming {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    /// Their order differs between replicas.
    pub(super) fn iter(&self) -> impl Iterator<Item = OpenHold> {
        self.0.by_place().map(|(_, (account, transfer), &amount)| OpenHold {
            transfer,
            account,
            amount,
        })
    }
}

/// What is derived from [`Incoming`], and is not stored.
#[derive(Debug, Default)]
pub(crate) struct IncomingIndex {
    rows: RowIndex,
    payees: RowOwners,
    sums: AccountSums,
    /// The sum of those sums. It is kept twice, and only the greater counts, so no flipped bit can lower it.
    total: [i128; 2],
}

impl IncomingIndex {
    pub fn of(Incoming(all): &Incoming, accounts: &AccountTable) -> Self {
        let mut payees = RowOwners::default();
        for (place, (account, _), _) in all.by_place() {
            payees.set(place, accounts.get(account).map(|row| row.member));
        }
        let sums = all.by_place().map(|(_, (account, _), &amount)| (account, amount)).collect();
        let total = all.by_place().map(|(.., amount)| amount.wide()).sum();
        Self { rows: RowIndex::of(all), payees, sums, total: [total; 2] }
    }

    pub fn is_corrupt(&self) -> bool {
        self.rows.is_corrupt() || self.sums.is_corrupt() || self.total[0] != self.total[1]
    }
}

impl Books {
    #[inline]
    pub(crate) fn reserved_room(&self, account: AccountId) -> i128 {
        self.incoming_index.sums.get(account)
    }

    /// Whether the account has room for `credits` even if every hold in this partition were to pay it. Nearly every
    /// account has, and nothing need then be looked up to know that a credit fits.
    #[inline]
    pub(crate) fn has_ample_room(&self, balance: Balance, credits: i128) -> bool {
        let [reserved, copy] = self.incoming_index.total;
        balance.room() - credits >= reserved.max(copy)
    }

    /// How much the account can receive besides its holds, provided that it can receive this amount.
    pub(crate) fn free_room(
        &self,
        account: Account,
        amount: Amount,
    ) -> Result<i128, DeclineReason> {
        let room = account.room_for(amount)? - self.reserved_room(account.id);
        (amount.wide() <= room).then_some(room).ok_or(DeclineReason::Overflow)
    }

    pub(crate) fn has_reserved(&self, account: AccountId, hold: TransferId, sum: Amount) -> bool {
        let Some(Incoming(all)) = &self.state.incoming else { return false };
        self.incoming_index.rows.get(all, (account, hold)).is_some_and(|&reserved| sum <= reserved)
    }

    pub(super) fn holds_paid_to(&self, member: MemberId) -> Incoming {
        let own =
            |Incoming(all): &Incoming| Incoming(self.incoming_index.payees.rows_of(member, all));
        self.state.incoming.as_ref().map(own).unwrap_or_default()
    }

    /// A hold's legs to one account share one reservation, so this may be repeated. The row is a guess.
    pub(crate) fn reserve_room(
        &mut self,
        (account, row): (AccountId, Option<RowNumber>),
        hold: TransferId,
        sum: Amount,
    ) {
        self.release_room(account, hold);
        if let Some(Incoming(all)) = &mut self.state.incoming {
            let place = self.incoming_index.rows.insert(all, (account, hold), sum);
            let row = self.accounts.confirm(row, account);
            self.incoming_index.payees.set(place, row.map(|row| self.accounts.row(row).member));
            self.incoming_index.sums.add(account, sum);
            self.incoming_index.total.iter_mut().for_each(|total| *total += sum.wide());
        }
    }

    pub(crate) fn release_room(&mut self, account: AccountId, hold: TransferId) {
        if let Some(Incoming(all)) = &mut self.state.incoming
            && let Some((_, &sum)) = self.incoming_index.rows.remove(all, (account, hold))
        {
            self.incoming_index.sums.subtract(account, sum);
            self.incoming_index.total.iter_mut().for_each(|total| *total -= sum.wide());
        }
    }

    pub(crate) fn prefetch_reserved_room(&self, accounts: impl Iterator<Item = AccountId>) {
        self.incoming_index.sums.prefetch(accounts);
    }

    /// For a reservation that will be made or released.
    pub(crate) fn prefetch_slot_of_reservation(&self, account: AccountId, hold: TransferId) {
        self.incoming_index.rows.prefetch_slot(&(account, hold));
    }

    /// For one that will be released, a while after its slot.
    pub(crate) fn prefetch_reservation(&self, account: AccountId, hold: TransferId) {
        if let Some(Incoming(all)) = &self.state.incoming
            && let Some(place) = self.incoming_index.rows.prefetch_row(all, (account, hold))
        {
            self.incoming_index.payees.prefetch(place);
        }
    }

    /// For this many reservations that will be made.
    pub(crate) fn prefetch_room_for_reservations(&self, count: usize) {
        let Some(Incoming(all)) = &self.state.incoming else { return };
        for place in self.incoming_index.rows.next_places().take(count) {
            all.prefetch(place);
            self.incoming_index.payees.prefetch(place);
        }
    }

    /// Runs at the end of each epoch, once the rules have been switched.
    pub(crate) fn end_epoch_of_incoming(&mut self) {
        if self.rules() >= Rules::V5 {
            self.state.incoming.get_or_insert_default();
        }
    }
}
