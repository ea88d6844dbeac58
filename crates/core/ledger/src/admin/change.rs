//! An operator's change to an account or a member, and the reasons for refusing one.
//!
//! A change takes effect between two epochs, when no transfer is half done.
//!
//! Invariant: no change leaves an account past its limit, a hold without its funds, or money in a
//! closed account.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::model::account_table::Row;
use crate::model::booking::{PostingSource, book};
use crate::{
    Account, AccountId, AccountStatus, AdminOpId, Amount, MemberId, OverdraftLimit, Partition,
    Record, Rules,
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
    // The remaining changes are refused before `Rules::PAYMENTS`.
    /// Debits the account to the issuer. It may use the overdraft, but no held funds.
    Withdraw(AccountId, Amount),
    /// How many accounts the member may open by itself, including those that it has.
    SetQuota(MemberId, u32),
    /// Turns the two-person rule on or off. It is refused before `Rules::OVERSIGHT`.
    SetTwoPerson(bool),
}

impl Change {
    /// The earliest rules that have this change.
    pub fn first_rules(self) -> Rules {
        match self {
            Self::Withdraw(..) | Self::SetQuota(..) => Rules::PAYMENTS,
            Self::SetTwoPerson(_) => Rules::OVERSIGHT,
            _ => Rules::V1,
        }
    }

    /// The account to be changed. It is `None` for a change that concerns every partition.
    pub fn account(self) -> Option<AccountId> {
        match self {
            Self::Block(account)
            | Self::Unblock(account)
            | Self::Close(account)
            | Self::SetLimit(account, _)
            | Self::Fund(account, _)
            | Self::Withdraw(account, _) => Some(account),
            Self::Suspend(_) | Self::Reinstate(_) | Self::SetQuota(..) | Self::SetTwoPerson(_) => {
                None
            }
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
            Self::Withdraw(account, amount) => {
                write!(formatter, "withdraw {} from account {account}", amount.get())
            }
            Self::SetQuota(member, accounts) => {
                write!(formatter, "let member {member} open {accounts} accounts")
            }
            Self::SetTwoPerson(true) => formatter.write_str("turn the two-person rule on"),
            Self::SetTwoPerson(false) => formatter.write_str("turn the two-person rule off"),
        }
    }
}

/// Why a change was not made. Like a decline, it is stored with the ID.
#[derive(
    Clone, Copy, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize, thiserror::Error,
)]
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
    #[error("the account's open holds need it or its funds; wait until they have ended")]
    FundsHeld,
    #[error("the account cannot spend that much")]
    InsufficientFunds,
    #[error("the ledger's rules do not have this change")]
    NotEnabled,
}

impl Partition {
    /// Says why the change would be refused, and changes nothing.
    pub(crate) fn check_change(&self, change: Change) -> Result<(), Refusal> {
        let row = |id| self.accounts.get(id).ok_or(Refusal::UnknownAccount);
        let unclosed = |id| {
            let row = row(id)?;
            require(row.status != AccountStatus::Closed, Refusal::AccountClosed).map(|()| row)
        };
        match change {
            Change::Block(id) | Change::Unblock(id) => unclosed(id).map(drop),
            Change::Close(id) => {
                require(row(id)?.balance.0 == 0, Refusal::NotEmpty)?;
                require(self.held_funds.get(id) == 0, Refusal::FundsHeld)?;
                require(self.reserved_room.get(id) == 0, Refusal::FundsHeld)
            }
            Change::SetLimit(id, limit) => {
                let spendable = unclosed(id)?.balance.spendable(limit);
                require(spendable >= 0, Refusal::LimitInUse)?;
                require(spendable >= self.held_funds.get(id), Refusal::FundsHeld)
            }
            Change::Fund(id, amount) => {
                require(self.free_room(self.open_to_issuer(id)?, amount).is_ok(), Refusal::Overflow)
            }
            Change::Suspend(_) | Change::Reinstate(_) => Ok(()),
            _ if self.state.payments.is_off() => Err(Refusal::NotEnabled),
            Change::Withdraw(id, amount) => {
                self.open_to_issuer(id)?;
                let balance = row(id)?.after_spending(amount, self.held_funds.get(id));
                require(balance.is_some(), Refusal::InsufficientFunds)
            }
            Change::SetQuota(..) => Ok(()),
            Change::SetTwoPerson(_) => require(!self.state.oversight.is_off(), Refusal::NotEnabled),
        }
    }

    /// Makes a change that has passed [`Self::check_change`].
    pub(crate) fn make_change(&mut self, id: AdminOpId, change: Change) -> Result<(), Refusal> {
        let before = change.account().and_then(|id| self.accounts.get(id)).copied();
        match change {
            Change::Block(account) => self.set_status(account, AccountStatus::Blocked)?,
            Change::Unblock(account) => self.set_status(account, AccountStatus::Open)?,
            Change::Close(account) => self.close(account)?,
            Change::SetLimit(account, limit) => self.set_limit(account, limit)?,
            Change::Fund(account, amount) => self.fund(id, account, amount)?,
            Change::Suspend(member) => _ = self.state.suspended.insert(member),
            Change::Reinstate(member) => _ = self.state.suspended.remove(&member),
            Change::Withdraw(account, amount) => self.withdraw(id, account, amount)?,
            Change::SetQuota(member, accounts) => {
                self.state.paused_openings.remove(&member);
                self.state.payments.quotas.allow(member, accounts)
            }
            Change::SetTwoPerson(is_on) => self.state.oversight.is_two_person = is_on,
        }
        if let Some(before) = before
            && !matches!(change, Change::Fund(..) | Change::Withdraw(..))
        {
            self.record_amendment(&before);
        }
        Ok(())
    }

    /// Must follow each change to a row that writes no posting.
    pub(crate) fn record_amendment(&mut self, before: &Row) {
        let Some(row @ &Row { id: account, status, limit, .. }) = self.accounts.get(before.id)
        else {
            return;
        };
        self.state.row_checksum.remove(before);
        self.state.row_checksum.add(row);
        self.directory.amend(before, row);
        self.records.push(&Record::Amended { account, status, limit });
    }

    fn set_status(&mut self, id: AccountId, status: AccountStatus) -> Result<(), Refusal> {
        let mut account = self.accounts.get_to_amend(id).ok_or(Refusal::UnknownAccount)?;
        account.status = self.state.payments.blocks.overlay(id, status);
        Ok(())
    }

    fn close(&mut self, id: AccountId) -> Result<(), Refusal> {
        let mut account = self.accounts.get_to_amend(id).ok_or(Refusal::UnknownAccount)?;
        account.status = AccountStatus::Closed;
        Ok(())
    }

    fn set_limit(&mut self, id: AccountId, limit: OverdraftLimit) -> Result<(), Refusal> {
        let mut account = self.accounts.get_to_amend(id).ok_or(Refusal::UnknownAccount)?;
        account.limit = limit;
        Ok(())
    }

    /// The account, if the issuer may move its money. From rules 5 its member's own block does not count,
    /// because the member could set that again after each unblock.
    fn open_to_issuer(&self, id: AccountId) -> Result<Account, Refusal> {
        let account =
            if self.rules() >= Rules::V5 { self.without_own_block(id) } else { self.account(id) };
        let account = account.ok_or(Refusal::UnknownAccount)?;
        require(account.status != AccountStatus::Closed, Refusal::AccountClosed)?;
        require(account.status == AccountStatus::Open, Refusal::AccountBlocked)?;
        Ok(account)
    }

    fn fund(&mut self, order: AdminOpId, id: AccountId, amount: Amount) -> Result<(), Refusal> {
        let mut account = self.accounts.get_mut(id).ok_or(Refusal::UnknownAccount)?;
        let balance = account.balance.credit(amount).ok_or(Refusal::Overflow)?;
        book(
            &mut account,
            PostingSource::Issuer(order),
            (amount.signed(), balance),
            &mut self.state,
            &mut self.records,
        );
        Ok(())
    }

    fn withdraw(&mut self, order: AdminOpId, id: AccountId, amount: Amount) -> Result<(), Refusal> {
        let mut account = self.accounts.get_mut(id).ok_or(Refusal::UnknownAccount)?;
        let balance = account.after_spending(amount, self.held_funds.get(id));
        let balance = balance.ok_or(Refusal::InsufficientFunds)?;
        let (source, change) = (PostingSource::Issuer(order), (-amount.signed(), balance));
        book(&mut account, source, change, &mut self.state, &mut self.records);
        Ok(())
    }
}

fn require(holds: bool, otherwise: Refusal) -> Result<(), Refusal> {
    holds.then_some(()).ok_or(otherwise)
}
