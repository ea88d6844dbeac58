//! A member blocks and unblocks its own accounts.
//!
//! Each such change raises the account's *revision* by one, and an odd revision means that the member
//! has blocked it. A request names the revision that it makes. A late copy of an old unblock can therefore
//! not lift a newer block, and no ID has to be remembered.
//!
//! From rules 5, a block of a blocked account raises the revision by two, and so does an unblock of an open
//! one. Otherwise an earlier unblock that was still on its way would fit, and would lift that block.
//!
//! Invariant: a member's block and an operator's are independent, and neither call lifts the other. The
//! row is blocked while either holds, so a transfer tests nothing more.
//!
//! Invariant: of the members, only the payee can make a post fail. The payer could otherwise cancel its
//! hold, by blocking the account that pays or one that takes a fee.

use std::collections::BTreeMap;

use model::{Account, AccountId, AccountStatus, MemberId, Rules};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use crate::books::account_table::Row;
use crate::{Books, Intent, OwnBlock, OwnChange, Told};

/// The accounts that their members have ever blocked.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Blocks {
    accounts: RedBlackTreeMapSync<AccountId, Block>,
    /// How many of them each member has. Every checkpoint stores them all, so they are rationed like holds.
    counts: BTreeMap<MemberId, usize>,
    slots: usize,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
struct Block {
    revision: u32,
    /// While the member's block holds, whether an operator's does too.
    is_operators_too: bool,
}

impl Block {
    fn holds(self) -> bool {
        self.revision % 2 == 1
    }
}

impl Blocks {
    pub fn new(slots: usize) -> Self {
        Self { slots, ..Self::default() }
    }

    /// Returns false if the account needs a slot, and its member may have no more.
    fn set(&mut self, member: MemberId, account: AccountId, block: Block) -> bool {
        if !self.accounts.contains_key(&account) {
            let count = self.counts.entry(member).or_default();
            if *count + self.accounts.size() >= self.slots {
                return false;
            }
            *count += 1;
        }
        self.accounts.insert_mut(account, block);
        true
    }

    /// Notes that an operator blocks or unblocks the account, and returns the status that results.
    pub fn overlay(&mut self, account: AccountId, operators: AccountStatus) -> AccountStatus {
        let Some(block) = self.accounts.get_mut(&account).filter(|it| it.holds()) else {
            return operators;
        };
        block.is_operators_too = operators == AccountStatus::Blocked;
        AccountStatus::Blocked
    }
}

impl Books {
    /// How often the account's member has blocked or unblocked it.
    pub fn block_revision(&self, account: AccountId) -> u32 {
        self.state.payments.blocks.accounts.get(&account).map_or(0, |block| block.revision)
    }

    /// The account as it would be if its member had not blocked it.
    pub(crate) fn without_own_block(&self, id: AccountId) -> Option<Account> {
        self.accounts.get(id).map(|row| self.row_without_own_block(row))
    }

    pub(crate) fn row_without_own_block(&self, row: &Row) -> Account {
        let (mut row, blocks) = (*row, &self.state.payments.blocks.accounts);
        if row.status == AccountStatus::Blocked
            && blocks.get(&row.id).is_some_and(|it| it.holds() && !it.is_operators_too)
        {
            row.status = AccountStatus::Open;
        }
        row.account(&self.state.suspended)
    }

    fn why_not_own(&self, account: AccountId) -> OwnChange {
        self.accounts.get(account).map_or(OwnChange::UnknownAccount, |_| OwnChange::NotYours)
    }

    /// Makes the revision if it is two after the present one. It changes no row, and writes no record.
    pub(crate) fn renew_own_block(&mut self, request: OwnBlock) -> OwnChange {
        let OwnBlock { member, account, revision } = request;
        if self.rules() < Rules::V5 {
            return OwnChange::NotEnabled;
        } else if self.accounts.get(account).is_none_or(|row| row.member != member) {
            return self.why_not_own(account);
        }
        let is_closed = self.rules() >= Rules::V7
            && self.accounts.get(account).is_some_and(|row| row.status == AccountStatus::Closed);
        let blocks = &mut self.state.payments.blocks;
        let last = blocks.accounts.get(&account).copied().unwrap_or_default();
        if revision == last.revision {
            OwnChange::AlreadyMade
        } else if revision.checked_sub(2) != Some(last.revision) {
            OwnChange::Stale(last.revision)
        } else if is_closed {
            OwnChange::AccountClosed
        } else if blocks.set(member, account, Block { revision, ..last }) {
            OwnChange::AlreadyMade
        } else {
            OwnChange::PartitionFull
        }
    }

    /// Like an operator's change, it must be made between two epochs.
    pub(crate) fn set_own_block(&mut self, request: OwnBlock) -> OwnChange {
        let OwnBlock { member, account, revision } = request;
        if self.state.payments.is_off() {
            return OwnChange::NotEnabled;
        }
        let Some(&before) = self.accounts.get(account).filter(|row| row.member == member) else {
            return self.why_not_own(account);
        };
        let is_left_out = self.rules() > Rules::V5
            && !self.answers.allow(|| Intent::OwnBlock(request), Told::Succeeded);
        let blocks = &mut self.state.payments.blocks;
        let last = blocks.accounts.get(&account).copied().unwrap_or_default();
        if revision == last.revision {
            return OwnChange::AlreadyMade;
        } else if is_left_out || revision.checked_sub(1) != Some(last.revision) {
            return OwnChange::Stale(last.revision);
        } else if before.status == AccountStatus::Closed {
            return OwnChange::AccountClosed;
        }
        let is_operators_too = if last.holds() {
            last.is_operators_too
        } else {
            before.status == AccountStatus::Blocked
        };
        let block = Block { revision, is_operators_too };
        if !blocks.set(member, account, block) {
            return OwnChange::PartitionFull;
        }
        let is_blocked = block.holds() || is_operators_too;
        if let Some(mut row) = self.accounts.get_to_amend(account) {
            row.status = if is_blocked { AccountStatus::Blocked } else { AccountStatus::Open };
        }
        self.record_amendment(&before);
        OwnChange::Made
    }
}
