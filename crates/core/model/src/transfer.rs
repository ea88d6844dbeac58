//! A transfer, and how it can end.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, Timestamp};

/// The idempotency key of a transfer: any 128 bits, chosen by the client and remembered for ever.
/// Resending a transfer under the same ID is idempotent.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct TransferId(#[serde(with = "id_bytes")] pub u128);

/// Serializes an ID as one string of bytes, which is copied whole. A number or an array would be
/// written a byte at a time.
mod id_bytes {
    use serde::{Deserializer, Serializer};

    pub fn serialize<S: Serializer>(id: &u128, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&id.to_le_bytes())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u128, D::Error> {
        serde_bytes::deserialize(deserializer).map(u128::from_le_bytes)
    }
}

/// A request to move money between two different accounts.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
#[non_exhaustive]
pub struct Transfer {
    pub id: TransferId,
    pub debit: AccountId,
    pub credit: AccountId,
    pub amount: Amount,
}

impl Transfer {
    pub fn new(
        id: TransferId,
        debit: AccountId,
        credit: AccountId,
        amount: Amount,
    ) -> Result<Self, Invalid> {
        if debit == credit {
            Err(Invalid::SameAccount)
        } else {
            Ok(Self { id, debit, credit, amount })
        }
    }

    /// A transfer from parts that the ledger already holds, such as those of a log's entry.
    #[inline]
    pub fn unchecked(id: TransferId, debit: AccountId, credit: AccountId, amount: Amount) -> Self {
        Self { id, debit, credit, amount }
    }

    /// A transfer that only uses its ID up, and is always declined. A funding logs one first, so that
    /// no transfer can put a second posting with its ID into a feed.
    ///
    /// It names one account twice, which no client's transfer can.
    pub fn reservation(id: TransferId) -> Self {
        let account = 1.try_into().expect("1 is an account number");
        Self { id, debit: account, credit: account, amount: 1.try_into().expect("1 is an amount") }
    }

    pub fn is_reservation(&self) -> bool {
        self.debit == self.credit
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub enum Outcome {
    Settled,
    Declined(DeclineReason),
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DeclineReason {
    InsufficientFunds,
    UnknownAccount,
    AccountBlocked,
    AccountClosed,
    Overflow,
    // A plain transfer is never declined for these two reasons.
    DeadlinePassed,
    TooManyHolds,
    /// An operator has stopped the debits of the payer's member.
    DebitsStopped,
    /// It would leave the payer's member past its net debit cap.
    CapExceeded,
    /// A reason of a later release. The decline is as final as any other.
    #[serde(skip_deserializing)]
    Other,
}

/// What an ID was used for and how that ended. It never changes, so any replica may repeat it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Decision {
    pub transfer: Transfer,
    pub outcome: Outcome,
    /// The settlement time. A declined transfer has one too.
    pub time: Timestamp,
}

/// Why a value cannot be part of a ledger.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Invalid {
    #[error("an account number is a whole number from 1 to 18446744073709551615")]
    Account,
    #[error("an amount is a whole number of minor units from 1 to 9223372036854775807")]
    Amount,
    #[error("an overdraft limit is a whole number of minor units from 0 to 9223372036854775807")]
    Limit,
    #[error("a member is a whole number from 1 to 65535")]
    Member,
    #[error("the opening balance is further below zero than the overdraft limit allows")]
    OpeningPastLimit,
    #[error("the debit and the credit name the same account")]
    SameAccount,
    #[error("a cap and its warning are whole numbers of minor units from 0 to 9223372036854775807")]
    Cap,
}
