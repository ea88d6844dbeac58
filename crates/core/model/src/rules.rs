//! The version of the rules by which a ledger executes its logs, and the switch to a later one.
//!
//! From 9 on it is the only version number. The data format and the peers' protocol follow from it, and each disk
//! stores the latest that it has met. CONTRIBUTING.md says which of the two gates a change.
//!
//! A release keeps every earlier version of the rules, because it replays entries whose receipts an
//! earlier release logged. Code that changes what an entry does therefore asks for the version first:
//! `if self.rules() >= Rules::V2`. The ledger's `split` must not ask, since it runs an epoch ahead.
//!
//! The admin partition logs the switch, and sends it with its votes. Every partition switches at the
//! end of that epoch, when no transfer is half done. The receipts hold the votes, so a replay switches
//! there too.
//!
//! Invariant: an empty partition has the first rules, and only the log raises them. A new ledger gets
//! the newest from its first entry. If a node's release or settings chose them, a node with an empty
//! disk would replay an old log by new rules.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A version of the ledger's rules that this release knows.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(try_from = "u8")]
pub struct Rules(u8);

/// To add a version, follow "Changing a format or a rule" in CONTRIBUTING.md.
impl Rules {
    pub const V1: Self = Self(1);
    pub const V2: Self = Self(2);
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    pub const V5: Self = Self(5);
    pub const V6: Self = Self(6);
    pub const V7: Self = Self(7);
    pub const V8: Self = Self(8);
    pub const V9: Self = Self(9);
    pub const V10: Self = Self(10);
    pub const NEWEST: Self = Self::V10;

    /// Earlier rules only replay: a ledger that has them switches to these by itself, before it logs
    /// anything else.
    pub const OLDEST_SERVED: Self = Self::V9;

    /// The rules that bring holds, references, deadlines, linked legs and returns, and the calls with
    /// which a member and the house run their day.
    pub const PAYMENTS: Self = Self::V3;

    /// The rules that let old records leave the nodes' disks.
    pub const OBJECT_STORAGE: Self = Self::V4;

    /// The rules that record every act of an operator, keep the audit log in the archive, and bring the
    /// two-person rule.
    pub const OVERSIGHT: Self = Self::V4;

    /// The rules that let the house limit what a member pays, without suspending it.
    pub const RISK: Self = Self::V9;

    /// The format of a data directory that has reached this version, which must be 9 or later.
    pub const fn data_format(self) -> u8 {
        self.0 + 13
    }

    /// The protocol that a machine with such a directory speaks to its peers.
    pub const fn protocol(self) -> u8 {
        self.0 + 11
    }

    /// The versions under which this release serves, oldest first.
    pub fn served() -> impl Iterator<Item = Self> {
        (Self::OLDEST_SERVED.0..=Self::NEWEST.0).map(Self)
    }

    pub const fn get(self) -> u8 {
        self.0
    }
}

impl Default for Rules {
    fn default() -> Self {
        Self::V1
    }
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
#[error("this release knows rules 1 to {newest}, and not rules {0}", newest = Rules::NEWEST)]
pub struct UnknownRules(pub u8);

impl TryFrom<u8> for Rules {
    type Error = UnknownRules;

    fn try_from(number: u8) -> Result<Self, UnknownRules> {
        let is_known = (Self::V1..=Self::NEWEST).contains(&Self(number));
        is_known.then_some(Self(number)).ok_or(UnknownRules(number))
    }
}

impl fmt::Display for Rules {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
