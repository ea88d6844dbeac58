//! What a member can ask about its own accounts, and do to them without an operator.

use std::collections::BTreeMap;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::{Cap, MemberId, Timestamp};

/// How many accounts a member may open by itself, for all time, and how many it has.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Quota {
    pub allowed: u32,
    pub used: u32,
}

/// Sums over one member's accounts.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct MemberSums {
    pub balance: i128,
    pub opening_balance: i128,
    pub held: i128,
    pub overdraft_limit: i128,
}

impl MemberSums {
    /// What the member's accounts could spend together, if none of them were blocked.
    pub fn available(&self) -> i128 {
        self.balance.saturating_add(self.overdraft_limit).saturating_sub(self.held)
    }

    /// What it has paid out or held, less what it has received. Fundings count as receipts, and opening balances do not.
    pub fn net_debit(&self) -> i128 {
        self.opening_balance.saturating_add(self.held).saturating_sub(self.balance)
    }

    /// Only a corrupt share can make a sum wrap around, and the checksums of the messages catch that.
    pub fn plus(self, share: Self) -> Self {
        Self {
            balance: self.balance.wrapping_add(share.balance),
            opening_balance: self.opening_balance.wrapping_add(share.opening_balance),
            held: self.held.wrapping_add(share.held),
            overdraft_limit: self.overdraft_limit.wrapping_add(share.overdraft_limit),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub enum MemberStatus {
    #[default]
    Active,
    DebitsStopped,
    /// Its debits may be stopped too. That shows once it is reinstated.
    Suspended,
    /// A status of a later release.
    #[serde(skip_deserializing)]
    Other,
}

impl MemberStatus {
    pub fn name(self) -> &'static str {
        match self {
            Self::Active => "active",
            Self::DebitsStopped => "debits_stopped",
            Self::Suspended => "suspended",
            Self::Other => "other",
        }
    }
}

/// A member at one instant, with every step and change that was acknowledged before the call. It reads as its sums.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct LivePosition {
    pub sums: MemberSums,
    pub status: MemberStatus,
    pub cap: Option<Cap>,
}

impl LivePosition {
    /// How much more it may pay out or hold, if it has a cap. A lower cap or a withdrawal can make that negative.
    pub fn headroom(&self) -> Option<i128> {
        self.cap.map(|cap| cap.limit.wide().saturating_sub(self.net_debit()))
    }

    pub fn is_low(&self) -> Option<bool> {
        Some(self.headroom()? < self.cap?.warn_below.wide())
    }
}

impl Deref for LivePosition {
    type Target = MemberSums;

    fn deref(&self) -> &MemberSums {
        &self.sums
    }
}

/// Every member that has an account or a restriction, at one instant.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct MemberList {
    pub members: BTreeMap<MemberId, LivePosition>,
    /// The positions include no step with a later time.
    pub time: Timestamp,
}
