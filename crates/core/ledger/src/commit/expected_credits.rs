//! The accounts that are about to be credited. They are logged in the first round, alongside the
//! claim and the reservation.
//!
//! Only a credit to a listed account is acknowledged early. A new leader therefore knows which
//! balances may lack an acknowledged credit. It serves all the others at once, even while some
//! partition cannot acknowledge its barrier. The leader ages the list with a command, and logs one
//! only when the previous one has been applied.
//!
//! Invariant: an account stays listed until every credit that was acknowledged early for it has
//! been applied. Otherwise a new leader could return a balance without a settled transfer.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Map};

/// One more ageing may be on its way through the log, ahead of a credit that is acknowledged now.
const EARLY_ACK_AGE_MAX: u8 = 1;
const AGE_MAX: u8 = EARLY_ACK_AGE_MAX + 1;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Expected {
    ages: Map<AccountId, u8>,
    ageings: u64,
}

impl Expected {
    /// Whether some leader may have acknowledged a credit to it that is not applied here.
    pub fn lists(&self, account: AccountId) -> bool {
        self.ages.contains_key(&account)
    }

    /// Whether to log it again would change nothing.
    pub fn is_fresh(&self, account: AccountId) -> bool {
        self.ages.get(&account) == Some(&0)
    }

    pub fn count(&self) -> usize {
        self.ages.len()
    }

    /// How many [`crate::Command::AgeExpected`] have been applied.
    pub fn ageings(&self) -> u64 {
        self.ageings
    }

    pub(crate) fn allows_early_ack(&self, account: AccountId) -> bool {
        self.ages.get(&account).is_some_and(|&age| age <= EARLY_ACK_AGE_MAX)
    }

    pub(crate) fn add(&mut self, account: AccountId) {
        self.ages.insert(account, 0);
    }

    pub(crate) fn age(&mut self) {
        self.ageings += 1;
        self.ages.retain(|_, age| {
            *age += 1;
            *age <= AGE_MAX
        });
    }
}
