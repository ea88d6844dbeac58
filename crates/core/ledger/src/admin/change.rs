//! An operator's change to an account or a member, and the reasons for refusing one.
//!
//! A change takes effect when a barrier closes, so that it cannot decline a credit that was
//! acknowledged early. A debit that is reserved by then still settles, because its credit may have
//! been acknowledged too.
//!
//! If the change's result depends on such debits, it halts the account's queue, waits for them to
//! finish, and goes through one more barrier. Reserved debits never wait for a change, so this
//! cannot deadlock.
//!
//! Invariant: no change leaves a reservation without funds to cover it, or money in a closed
//! account.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::admin::AdminMessage;
use crate::model::booking::{PostingSource, book};
use crate::{
    Account, AccountId, AccountStatus, AdminOpId, Amount, MemberId, OverdraftLimit, Partition,
    Record,
};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Change {
    /// No money moves in or out until it is unblocked.
    Block(AccountId),
    Unblock(AccountId),
    /// Closes the account permanently.
    Close(AccountId),
    SetLimit(AccountId, OverdraftLimit),
    /// Credits the account from the issuer.
    Fund(AccountId, Amount),
    /// All the member's accounts act as blocked, those opened later too. Their own blocks are left
    /// alone.
    Suspend(MemberId),
    Reinstate(MemberId),
}

impl Change {
    /// The account to be changed. It is `None` for a change to a member, which concerns every
    /// partition.
    pub fn account(self) -> Option<AccountId> {
        match self {
            Self::Block(account)
            | Self::Unblock(account)
            | Self::Close(account)
            | Self::SetLimit(account, _)
            | Self::Fund(account, _) => Some(account),
            Self::Suspend(_) | Self::Reinstate(_) => None,
        }
    }
}

impl fmt::Display for Change {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Block(account) => write!(formatter, "block account {account}"),
            Self::Unblock(account) => write!(formatter, "unblock account {account}"),
            Self::Close(account) => write!(formatter, "close account {account}"),
            Self::SetLimit(account, limit) => {
                write!(formatter, "set the limit of account {account} to {}", limit.get())
            }
            Self::Fund(account, amount) => {
                write!(formatter, "fund account {account} with {}", amount.get())
            }
            Self::Suspend(member) => write!(formatter, "suspend member {member}"),
            Self::Reinstate(member) => write!(formatter, "reinstate member {member}"),
        }
    }
}

/// Why a change was not made. Like a decline, it is stored with the ID.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error("there is no such account")]
    UnknownAccount,
    #[error("the account is blocked or its member is suspended; lift that first")]
    AccountBlocked,
    #[error("the account is closed, for good")]
    AccountClosed,
    #[error("only an account with a balance of zero can be closed")]
    NotEmpty,
    #[error("the account is overdrawn by more than the new limit; to stop its debits, block it")]
    LimitInUse,
    #[error("the balance would pass 9223372036854775807")]
    Overflow,
}

impl Partition {
    pub(crate) fn make_change(&mut self, id: AdminOpId, change: Change) {
        let account = change.account().and_then(|account| self.account(account));
        if let Some(account) =
            account.filter(|&account| self.depends_on_reservations(change, account))
        {
            return self.state.reservations.halt(account.id, id, change);
        }
        let refusal = self.change(id, change).err();
        self.send_to_admin_partition(AdminMessage::Changed(id, refusal));
        let touched = change
            .account()
            .map_or_else(|| self.state.reservations.accounts_with_queues(), |it| vec![it]);
        for account in touched {
            self.state.reservations.resume(account, id);
            if let Some(account) = self.account(account) {
                self.state.reservations.review(account, self.state.channels.debit_votes());
            }
        }
    }

    /// Whether the change's result depends on how the account's open reservations end. Each may
    /// already have committed in its credit partition, so the true balance is anywhere from `least`
    /// to `most`.
    fn depends_on_reservations(&self, change: Change, account: Account) -> bool {
        let most = i128::from(account.balance.0);
        let least = most - self.state.reservations.reserved(account.id);
        let straddles = |bound: i128| least < bound && bound <= most;
        match change {
            Change::Close(_) => straddles(0) || straddles(1),
            Change::SetLimit(_, limit) => straddles(-i128::from(limit.get())),
            Change::Fund(_, amount) => straddles(i128::from(i64::MAX) - amount.wide() + 1),
            Change::Block(_) | Change::Unblock(_) | Change::Suspend(_) | Change::Reinstate(_) => {
                false
            }
        }
    }

    fn change(&mut self, id: AdminOpId, change: Change) -> Result<(), Refusal> {
        match change {
            Change::Block(account) => self.set_status(account, AccountStatus::Blocked)?,
            Change::Unblock(account) => self.set_status(account, AccountStatus::Open)?,
            Change::Close(account) => self.close(account)?,
            Change::SetLimit(account, limit) => self.set_limit(account, limit)?,
            Change::Fund(account, amount) => self.fund(id, account, amount)?,
            Change::Suspend(member) => _ = self.state.suspended.insert(member),
            Change::Reinstate(member) => _ = self.state.suspended.remove(&member),
        }
        if let Some(row) = change.account().and_then(|id| self.accounts.get(id))
            && !matches!(change, Change::Fund(..))
        {
            self.records.push(&Record::Amended {
                account: row.id,
                status: row.status,
                limit: row.limit,
            });
        }
        Ok(())
    }

    fn set_status(&mut self, id: AccountId, status: AccountStatus) -> Result<(), Refusal> {
        let account = self.accounts.get_to_amend(id).ok_or(Refusal::UnknownAccount)?;
        require(account.status != AccountStatus::Closed, Refusal::AccountClosed)?;
        account.status = status;
        Ok(())
    }

    fn close(&mut self, id: AccountId) -> Result<(), Refusal> {
        let account = self.accounts.get_to_amend(id).ok_or(Refusal::UnknownAccount)?;
        require(account.balance.0 == 0, Refusal::NotEmpty)?;
        assert_eq!(
            self.state.reservations.reserved(id),
            0,
            "a closed account could still be debited"
        );
        account.status = AccountStatus::Closed;
        Ok(())
    }

    fn set_limit(&mut self, id: AccountId, limit: OverdraftLimit) -> Result<(), Refusal> {
        let account = self.accounts.get_to_amend(id).ok_or(Refusal::UnknownAccount)?;
        require(account.status != AccountStatus::Closed, Refusal::AccountClosed)?;
        require(account.balance.spendable(limit) >= 0, Refusal::LimitInUse)?;
        assert!(
            account.balance.spendable(limit) >= self.state.reservations.reserved(id),
            "the new limit must cover the open reservations"
        );
        account.limit = limit;
        Ok(())
    }

    fn fund(&mut self, order: AdminOpId, id: AccountId, amount: Amount) -> Result<(), Refusal> {
        let account = self.accounts.get_mut(id).ok_or(Refusal::UnknownAccount)?;
        let status = account.account(&self.state.suspended).status;
        require(status != AccountStatus::Closed, Refusal::AccountClosed)?;
        require(status == AccountStatus::Open, Refusal::AccountBlocked)?;
        let balance = account.balance.credit(amount).ok_or(Refusal::Overflow)?;
        book(account, PostingSource::Funding(order), balance, &mut self.state, &mut self.records);
        self.state.reservations.note_credit(id, amount);
        Ok(())
    }
}

fn require(holds: bool, otherwise: Refusal) -> Result<(), Refusal> {
    holds.then_some(()).ok_or(otherwise)
}
