//! An operator's change to an account or a member, and the reasons for refusing one.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, Cap, MemberId, OverdraftLimit};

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
    /// The member's payments, holds and returns are declined. Credits, fundings, withdrawals and the ends of
    /// its holds go on. Like the remaining changes, it is refused before `Rules::RISK`.
    StopDebits(MemberId),
    ResumeDebits(MemberId),
    /// Limits the member's net debit over all its accounts. It may be lower than what is in use.
    SetCap(MemberId, Cap),
    ClearCap(MemberId),
}

impl Change {
    /// The account to be changed. It is `None` for a change that concerns every partition.
    pub fn account(self) -> Option<AccountId> {
        match self {
            Self::Block(account)
            | Self::Unblock(account)
            | Self::Close(account)
            | Self::SetLimit(account, _)
            | Self::Fund(account, _)
            | Self::Withdraw(account, _) => Some(account),
            Self::Suspend(_) | Self::Reinstate(_) | Self::SetQuota(..) => None,
            Self::SetTwoPerson(_) | Self::StopDebits(_) | Self::ResumeDebits(_) => None,
            Self::SetCap(..) | Self::ClearCap(_) => None,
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
            Self::StopDebits(member) => write!(formatter, "stop the debits of member {member}"),
            Self::ResumeDebits(member) => write!(formatter, "resume the debits of member {member}"),
            Self::SetCap(member, Cap { limit, warn_below }) => write!(
                formatter,
                "set the net debit cap of member {member} to {}, with a warning below {}",
                limit.get(),
                warn_below.get()
            ),
            Self::ClearCap(member) => {
                write!(formatter, "clear the net debit cap of member {member}")
            }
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
    #[error("the ledger gave a reason that is newer than this program")]
    #[serde(skip_deserializing)]
    #[schemars(skip)]
    Other,
}
