//! What operators have decreed outside the ledger: which certificates are revoked, each member's
//! limits, which nodes are drained, and which site is evicted.
//!
//! It is kept out of the ledger's log on purpose. A stolen key must be shut out even while the
//! cluster has no quorum, and by the witness, which is sent no entries. It needs no order either: a
//! revocation is never undone, and of two decrees on anything else the later wins.
//!
//! Invariant: `merge` loses no revocation, and copies that have merged the same things are equal,
//! in whatever order they did.

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroU32;

use ledger::{MemberId, OperatorName};
use serde::{Deserialize, Serialize};

use crate::{Serial, Site};

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(default)]
pub struct Policy {
    pub revoked: BTreeMap<Serial, Stamp>,
    pub limits: BTreeMap<Limited, LimitSet>,
    /// By the node's name.
    pub drained: BTreeMap<String, Versioned<bool>>,
    /// One decree for both sites, so that no merge can evict the two.
    pub evicted: Option<Versioned<Eviction>>,
}

/// An operator's change to the policy. It is safe to repeat.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Amendment {
    pub revoke: Vec<Serial>,
    pub limits: BTreeMap<Limited, Limit>,
    /// By the node's name. `false` undoes it.
    pub drain: BTreeMap<String, bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub evict: Option<Eviction>,
}

/// The greater is the later.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Versioned<T> {
    pub set: Stamp,
    pub value: T,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Eviction {
    A,
    B,
    None,
}

/// When something was decreed, in milliseconds since 1970 by some node's clock, and by whom.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Stamp {
    pub at_ms: u64,
    pub by: OperatorName,
}

/// Calls a second, at each node. A member that has no rate of its own has the default's, if there
/// is one.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Limit {
    pub transfers_per_s: Option<NonZeroU32>,
    /// Every call that is not a transfer.
    pub reads_per_s: Option<NonZeroU32>,
}

/// The greater is the later.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct LimitSet {
    pub set: Stamp,
    pub limit: Limit,
}

/// Whom a limit is for. It is written as `default` or as a member's number.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(into = "String", try_from = "String")]
pub enum Limited {
    Default,
    Member(MemberId),
}

impl Policy {
    pub fn is_revoked(&self, serial: Serial) -> bool {
        self.revoked.contains_key(&serial)
    }

    pub fn limit_of(&self, member: MemberId) -> Limit {
        let of = |whom| self.limits.get(&whom).map(|set| set.limit).unwrap_or_default();
        let (own, default) = (of(Limited::Member(member)), of(Limited::Default));
        Limit {
            transfers_per_s: own.transfers_per_s.or(default.transfers_per_s),
            reads_per_s: own.reads_per_s.or(default.reads_per_s),
        }
    }

    pub fn amend(&mut self, Amendment { revoke, limits, drain, evict }: Amendment, stamp: Stamp) {
        for serial in revoke {
            self.revoked.entry(serial).or_insert(stamp);
        }
        for (whom, limit) in limits {
            let set = stamp.after(self.limits.get(&whom).map(|old| old.set));
            self.limits.insert(whom, LimitSet { set, limit });
        }
        for (name, value) in drain {
            let set = stamp.after(self.drained.get(&name).map(|old| old.set));
            self.drained.insert(name, Versioned { set, value });
        }
        if let Some(value) = evict {
            self.evicted =
                Some(Versioned { set: stamp.after(self.evicted.map(|old| old.set)), value });
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (serial, stamp) in other.revoked {
            self.revoked.entry(serial).and_modify(|ours| *ours = stamp.min(*ours)).or_insert(stamp);
        }
        for (whom, set) in other.limits {
            self.limits.entry(whom).and_modify(|ours| *ours = set.max(*ours)).or_insert(set);
        }
        for (name, decree) in other.drained {
            self.drained.entry(name).and_modify(|ours| *ours = decree.max(*ours)).or_insert(decree);
        }
        self.evicted = self.evicted.max(other.evicted);
    }
}

impl Stamp {
    /// A decree must outrank the one that it replaces, even if that was stamped by a clock that is
    /// ahead.
    fn after(self, old: Option<Self>) -> Self {
        Self { at_ms: self.at_ms.max(old.map_or(0, |old| old.at_ms.saturating_add(1))), ..self }
    }
}

impl Eviction {
    pub fn of(site: Site) -> Option<Self> {
        [Self::A, Self::B].into_iter().find(|eviction| eviction.site() == Some(site))
    }

    pub fn site(self) -> Option<Site> {
        match self {
            Self::A => Some(Site::A),
            Self::B => Some(Site::B),
            Self::None => None,
        }
    }
}

impl TryFrom<String> for Limited {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let member = text.parse::<u64>().ok().and_then(|number| number.try_into().ok());
        let whom = member.map_or(Self::Default, Self::Member);
        (whom.to_string() == text)
            .then_some(whom)
            .ok_or("a limit is for a member's number, or the default")
    }
}

impl From<Limited> for String {
    fn from(whom: Limited) -> Self {
        whom.to_string()
    }
}

impl fmt::Display for Limited {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Default => formatter.pad("default"),
            Self::Member(member) => formatter.pad(&member.to_string()),
        }
    }
}
