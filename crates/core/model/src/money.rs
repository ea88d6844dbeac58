//! Money, in whole minor units. These types have no arithmetic operators, so that an overflow
//! cannot go unnoticed: every sum is either checked or 128 bits wide.

use serde::{Deserialize, Serialize};

use crate::Invalid;

/// A sum to move, from 1 to 2^63 − 1.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(try_from = "u64")]
pub struct Amount(u64);

impl Amount {
    pub const MAX: Self = Self(i64::MAX as u64);

    pub fn get(self) -> u64 {
        self.0
    }

    pub fn signed(self) -> i64 {
        self.0.cast_signed()
    }

    pub fn wide(self) -> i128 {
        self.0.into()
    }
}

impl TryFrom<u64> for Amount {
    type Error = Invalid;

    fn try_from(units: u64) -> Result<Self, Invalid> {
        (1..=Self::MAX.0).contains(&units).then_some(Self(units)).ok_or(Invalid::Amount)
    }
}

/// What an account holds. Negative while overdrawn.
#[derive(
    Clone, Copy, Debug, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize,
)]
pub struct Balance(pub i64);

impl Balance {
    /// The balance once `amount` has arrived, unless that overflows.
    pub fn credit(self, amount: Amount) -> Option<Self> {
        self.0.checked_add_unsigned(amount.0).map(Self)
    }

    /// The balance once `amount` has left, provided that `limit` allows it.
    pub fn debit(self, amount: Amount, limit: OverdraftLimit) -> Option<Self> {
        self.0.checked_sub_unsigned(amount.0).map(Self).filter(|after| after.spendable(limit) >= 0)
    }

    /// The most that could arrive without an overflow.
    pub fn room(self) -> i128 {
        i128::from(i64::MAX) - i128::from(self.0)
    }

    /// The most that could leave without passing `limit`.
    pub fn spendable(self, limit: OverdraftLimit) -> i128 {
        i128::from(self.0) + i128::from(limit.0)
    }
}

/// How far below zero a balance may go, from 0 to 2^63 − 1.
#[derive(
    Clone, Copy, Debug, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize,
)]
#[serde(try_from = "u64")]
pub struct OverdraftLimit(u64);

impl OverdraftLimit {
    pub fn get(self) -> u64 {
        self.0
    }
}

impl TryFrom<u64> for OverdraftLimit {
    type Error = Invalid;

    fn try_from(units: u64) -> Result<Self, Invalid> {
        (units <= Amount::MAX.0).then_some(Self(units)).ok_or(Invalid::Limit)
    }
}

/// A figure of a [`Cap`], from 0 to 2^63 − 1.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(try_from = "u64")]
pub struct CapAmount(u64);

impl CapAmount {
    pub fn get(self) -> u64 {
        self.0
    }

    pub fn wide(self) -> i128 {
        self.0.into()
    }
}

impl TryFrom<u64> for CapAmount {
    type Error = Invalid;

    fn try_from(units: u64) -> Result<Self, Invalid> {
        (units <= Amount::MAX.0).then_some(Self(units)).ok_or(Invalid::Cap)
    }
}

/// A member's net debit cap.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Cap {
    /// The greatest net debit that the member's own payments may cause.
    pub limit: CapAmount,
    /// Less headroom than this is low. No payment's outcome depends on it.
    pub warn_below: CapAmount,
}
