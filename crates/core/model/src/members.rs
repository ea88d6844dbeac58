//! What a member can ask about its own accounts, and do to them without an operator.

use serde::{Deserialize, Serialize};

/// How many accounts a member may open by itself, for all time, and how many it has.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Quota {
    pub allowed: u32,
    pub used: u32,
}

/// Sums over one member's accounts. They include every step that was acknowledged before the call.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct LivePosition {
    pub balance: i128,
    pub opening_balance: i128,
    pub held: i128,
    pub overdraft_limit: i128,
}

impl LivePosition {
    /// What the member's accounts could spend together, if none of them were blocked.
    pub fn available(&self) -> i128 {
        self.balance.saturating_add(self.overdraft_limit).saturating_sub(self.held)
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
