//! An account, and the terms on which it is opened.

use std::fmt;
use std::num::{NonZeroU16, NonZeroU64};
use std::ops::Deref;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Amount, Balance, DeclineReason, Invalid, OverdraftLimit};

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct AccountId(NonZeroU64);

impl AccountId {
    pub fn get(self) -> u64 {
        self.0.get()
    }

    pub fn non_zero(self) -> NonZeroU64 {
        self.0
    }
}

impl TryFrom<u64> for AccountId {
    type Error = Invalid;

    fn try_from(number: u64) -> Result<Self, Invalid> {
        NonZeroU64::new(number).map(Self).ok_or(Invalid::Account)
    }
}

impl fmt::Display for AccountId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A member bank.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct MemberId(NonZeroU16);

impl MemberId {
    pub fn get(self) -> u16 {
        self.0.get()
    }
}

impl TryFrom<u64> for MemberId {
    type Error = Invalid;

    fn try_from(number: u64) -> Result<Self, Invalid> {
        u16::try_from(number).ok().and_then(NonZeroU16::new).map(Self).ok_or(Invalid::Member)
    }
}

impl fmt::Display for MemberId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// An account as its member sees it. Its `id` and `member` never change.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Account {
    pub id: AccountId,
    pub member: MemberId,
    pub balance: Balance,
    pub limit: OverdraftLimit,
    pub status: AccountStatus,
}

impl Account {
    /// How much it can receive, provided that it can receive this amount.
    pub fn room_for(self, amount: Amount) -> Result<i128, DeclineReason> {
        self.status.refusal().map_or(Ok(()), Err)?;
        self.balance.credit(amount).ok_or(DeclineReason::Overflow)?;
        Ok(self.balance.room())
    }
}

/// An account as a read shows it, with what lies beside its row.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct AccountReport {
    pub account: Account,
    /// The sum of its open holds. That money is still part of the balance.
    pub held: u64,
    /// It rises whenever its member blocks or unblocks it. It is odd while that block holds.
    pub block_revision: u32,
}

impl AccountReport {
    /// How much more its balance and its limit let it spend.
    pub fn available(&self) -> i128 {
        self.balance.spendable(self.limit) - i128::from(self.held)
    }
}

impl From<Account> for AccountReport {
    fn from(account: Account) -> Self {
        Self { account, held: 0, block_revision: 0 }
    }
}

impl Deref for AccountReport {
    type Target = Account;

    fn deref(&self) -> &Account {
        &self.account
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountStatus {
    Open,
    Blocked,
    Closed,
    /// The account is open, but its member is suspended.
    Suspended,
    /// A status of a later release.
    #[serde(skip_deserializing)]
    #[schemars(skip)]
    Other,
}

impl AccountStatus {
    /// The reason why no money may move in or out, if there is one.
    pub fn refusal(self) -> Option<DeclineReason> {
        match self {
            Self::Open => None,
            Self::Blocked | Self::Suspended => Some(DeclineReason::AccountBlocked),
            Self::Closed => Some(DeclineReason::AccountClosed),
            Self::Other => Some(DeclineReason::Other),
        }
    }
}

/// The terms of a new account. Its balance is within its limit.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[non_exhaustive]
pub struct Opening {
    pub account: AccountId,
    pub member: MemberId,
    pub balance: Balance,
    pub limit: OverdraftLimit,
}

impl Opening {
    /// An account without money or an overdraft.
    pub fn empty(account: AccountId, member: MemberId) -> Self {
        Self { account, member, balance: Balance(0), limit: OverdraftLimit::default() }
    }

    pub fn new(
        account: AccountId,
        member: MemberId,
        balance: Balance,
        limit: OverdraftLimit,
    ) -> Result<Self, Invalid> {
        let allowed = balance.spendable(limit) >= 0;
        allowed.then_some(Self { account, member, balance, limit }).ok_or(Invalid::OpeningPastLimit)
    }
}

/// The result of opening an account. Opening is idempotent, with the account's number as the key.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum OpeningResult {
    /// It was opened by this batch, perhaps by an earlier attempt whose reply was lost.
    Opened,
    /// It was opened earlier on the same terms. Its balance may have moved since.
    AlreadyOpen,
    /// It was opened earlier on other terms, and is unchanged.
    Conflict,
    /// It was not opened, because its balance would move money to or from a suspended member. The
    /// refusal is not stored, so the same opening succeeds once the member is reinstated.
    MemberSuspended,
    /// It was not opened, because its partition already has accounts of as many members as a cut-off
    /// can report.
    TooManyMembers,
    /// It was not opened, for a reason of a later release.
    #[serde(skip_deserializing)]
    Other,
}
