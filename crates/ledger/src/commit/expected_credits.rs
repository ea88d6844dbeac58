//! The accounts that are about to be credited, logged in the first round beside the claim and the debit.
//!
//! Only a credit to one of these is foreseen. So a new leader knows which balances may be short of an
//! acknowledged credit, and serves all others at once, even while some partition cannot echo its fence.
//! The list is aged by a command of the leader's, which logs one only when the last has been applied.
//! Invariant: an account stays listed until every credit foreseen for it has been applied.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Map};

/// One more ageing may be on its way through the log, ahead of a credit that is foreseen now.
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
