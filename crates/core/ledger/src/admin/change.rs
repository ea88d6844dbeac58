//! Makes or refuses an operator's change to an account or a member.
//!
//! A change takes effect between two epochs, when no transfer is half done.
//!
//! Invariant: no change leaves an account past its limit, a hold without its funds, or money in a
//! closed account.

use model::{
    Account, AccountId, AccountStatus, AdminOpId, Amount, Change, OverdraftLimit, Refusal, Rules,
};

use crate::books::booking::{PostingSource, book};
use crate::{Admin, Books};

impl Admin {
    /// Says why the change would be refused, and changes nothing.
    pub(crate) fn check_change(&self, books: &Books, change: Change) -> Result<(), Refusal> {
        let row = |id| books.accounts.get(id).ok_or(Refusal::UnknownAccount);
        let unclosed = |id| {
            let row = row(id)?;
            require(row.status != AccountStatus::Closed, Refusal::AccountClosed).map(|()| row)
        };
        match change {
            Change::Block(id) | Change::Unblock(id) => unclosed(id).map(drop),
            Change::Close(id) => {
                require(row(id)?.balance.0 == 0, Refusal::NotEmpty)?;
                require(books.held(id) == 0, Refusal::FundsHeld)?;
                require(books.reserved_room(id) == 0, Refusal::FundsHeld)
            }
            Change::SetLimit(id, limit) => {
                let spendable = unclosed(id)?.balance.spendable(limit);
                require(spendable >= 0, Refusal::LimitInUse)?;
                require(spendable >= books.held(id), Refusal::FundsHeld)
            }
            Change::Fund(id, amount) => require(
                books.free_room(books.open_to_issuer(id)?, amount).is_ok(),
                Refusal::Overflow,
            ),
            Change::Suspend(_) | Change::Reinstate(_) => Ok(()),
            _ if books.state.payments.is_off() => Err(Refusal::NotEnabled),
            Change::Withdraw(id, amount) => {
                books.open_to_issuer(id)?;
                let balance = row(id)?.after_spending(amount, books.held(id));
                require(balance.is_some(), Refusal::InsufficientFunds)
            }
            Change::SetQuota(..) => Ok(()),
            Change::SetTwoPerson(_) => require(!self.oversight.is_off(), Refusal::NotEnabled),
            _ if books.rules() < Rules::RISK => Err(Refusal::NotEnabled),
            Change::StopDebits(_) | Change::ResumeDebits(_) => Ok(()),
            Change::SetCap(..) | Change::ClearCap(_) => Ok(()),
        }
    }

    /// Makes a change that has passed [`Self::check_change`].
    pub(crate) fn make_change(
        &mut self,
        books: &mut Books,
        id: AdminOpId,
        change: Change,
    ) -> Result<(), Refusal> {
        let before = change.account().and_then(|id| books.accounts.get(id)).copied();
        match change {
            Change::Block(account) => books.set_status(account, AccountStatus::Blocked)?,
            Change::Unblock(account) => books.set_status(account, AccountStatus::Open)?,
            Change::Close(account) => books.close(account)?,
            Change::SetLimit(account, limit) => books.set_limit(account, limit)?,
            Change::Fund(account, amount) => books.fund(id, account, amount)?,
            Change::Suspend(member) => _ = books.state.suspended.insert(member),
            Change::Reinstate(member) => _ = books.state.suspended.remove(&member),
            Change::Withdraw(account, amount) => books.withdraw(id, account, amount)?,
            Change::SetQuota(member, accounts) => {
                books.state.paused_openings.remove(&member);
                books.state.payments.quotas.allow(member, accounts)
            }
            Change::SetTwoPerson(is_on) => self.oversight.is_two_person = is_on,
            Change::StopDebits(member) => _ = books.state.stopped.insert(member),
            Change::ResumeDebits(member) => _ = books.state.stopped.remove(&member),
            Change::SetCap(member, cap) => books.state.caps.set(member, cap),
            Change::ClearCap(member) => books.state.caps.clear(member),
        }
        if let Some(before) = before
            && !matches!(change, Change::Fund(..) | Change::Withdraw(..))
        {
            books.record_amendment(&before);
        }
        Ok(())
    }
}

impl Books {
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
        let balance = account.after_spending(amount, self.hold_index.held(id));
        let balance = balance.ok_or(Refusal::InsufficientFunds)?;
        let (source, change) = (PostingSource::Issuer(order), (-amount.signed(), balance));
        book(&mut account, source, change, &mut self.state, &mut self.records);
        Ok(())
    }
}

fn require(holds: bool, otherwise: Refusal) -> Result<(), Refusal> {
    holds.then_some(()).ok_or(otherwise)
}
