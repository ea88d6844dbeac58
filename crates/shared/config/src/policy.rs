//! The policy, which operators set outside the ledger: the revoked certificates, the members' rate
//! limits, the drained nodes, the evicted site, and how slow a site may be.
//!
//! The policy is deliberately not in the Raft log. A stolen key must be rejected even while the
//! cluster has no quorum, and also by the witness, which receives no log entries. The policy needs
//! no total order either, because it is a CRDT: a revocation is never undone, and for every other
//! setting the last writer wins.
//!
//! Invariant: `merge` never loses a revocation, and two copies that have merged the same changes
//! are equal, whatever the order of the merges.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::NonZeroU32;
use std::time::Duration;

use model::{MemberId, OperatorName};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use service::Operation;
use uuid::Uuid;

use crate::{Closure, RecentActs, Serial, Site, Standby, TwoPersonRule, Vouches};

/// This long after a serving node has a revocation, every other node either has it too, or knows
/// that it is out of touch and acts for nobody.
pub const REVOCATION_SPREADS_WITHIN: Duration = Duration::from_secs(4);

/// Beyond this, the time that an operator gives may exceed the last change's by only a millisecond. So
/// there is always room for another change to follow it.
const AT_MS_MAX: u64 = 1 << 52;

#[derive(Clone, Debug, Default, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
#[serde(default)]
pub struct Policy {
    // Some of these are ranges, so ask `is_revoked` about a certificate.
    /// By serial number. One that begins with 9, A, B or C is a range, which covers the
    /// certificates that a holder had when it was revoked by name.
    #[schemars(with = "BTreeMap<String, Stamp>")]
    pub revoked: BTreeMap<Serial, Stamp>,
    /// The revocations for which two operators asked. They use up neither one's daily allowance.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    #[schemars(with = "Vec<String>")]
    pub confirmed: BTreeSet<Serial>,
    /// By member's number, or `default`.
    #[schemars(with = "BTreeMap<String, LimitSet>")]
    pub limits: BTreeMap<Limited, LimitSet>,
    /// Whether each node is drained, by the node's name.
    pub drained: BTreeMap<String, Versioned<bool>>,
    /// The evicted site. It is a single setting, so that no merge can evict both sites.
    pub evicted: Option<Versioned<Eviction>>,
    /// When the witness evicts a site by itself, if an operator has changed that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub evict_over_ms: Option<Versioned<EvictionThreshold>>,
    /// The latest standby in a far region.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub standby: Option<Standby>,
    #[serde(skip_serializing_if = "Vouches::is_empty")]
    pub vouches: Vouches,
    /// The state of a planned move to that standby.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub closure: Option<Versioned<Closure>>,
    /// Whether the two-person rule is on, as of an epoch of the ledger. Only nodes set it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub two_person: Option<TwoPersonRule>,
    /// The digest of the last replacement of a machine, or the last move to the standby, that each certificate has asked for under that rule.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    #[schemars(with = "BTreeMap<String, Versioned<String>>")]
    pub machine_requests: BTreeMap<Serial, Versioned<String>>,
    #[serde(skip_serializing_if = "RecentActs::is_empty")]
    pub recent_acts: RecentActs,
    /// The latest backup that a node was told is saved.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_backup: Option<BackupMark>,
}

/// Where a backup was cut. A later one compares as greater.
#[derive(
    Clone, Copy, Debug, Default, Deserialize, Eq, JsonSchema, Ord, PartialEq, PartialOrd, Serialize,
)]
#[schemars(inline)]
pub struct BackupMark {
    #[schemars(with = "String")]
    pub ledger: Uuid,
    pub epoch: u64,
}

/// An operator's change to the policy. It is safe to repeat.
#[derive(Clone, Debug, Default, Deserialize, JsonSchema, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Amendment {
    /// The serial numbers of the certificates to revoke. A revocation is permanent.
    #[schemars(with = "Vec<String>", inner(pattern("^[0-9A-Fa-f]{32}$")))]
    pub revoke: Vec<Serial>,
    // Forcing lets an operator shut out stolen keys at any price. It is off because a mistaken
    // revocation can stop the ledger until the offline key issues new certificates. Use it when a
    // stolen key is worse than an outage. There is no gain to measure. See
    // journal/bugs/security-5-revoking-nodes-stops-the-ledger.md.
    /// Whether to revoke nodes' certificates even if the remaining nodes could not serve.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub force: bool,
    /// The limits, by member number or `default`. Each replaces that member's previous limits.
    #[schemars(with = "BTreeMap<String, Limit>")]
    pub limits: BTreeMap<Limited, Limit>,
    /// The nodes to drain, by name. `false` undoes a drain.
    pub drain: BTreeMap<String, bool>,
    /// `none` undoes it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub evict: Option<Eviction>,
    /// The witness evicts a site with which commits stay over this time: 50 to 5000, or 0 for never.
    /// It is 100 until it is set.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub evict_over_ms: Option<EvictionThreshold>,
    /// The ID of a standby for which the ledger shall wait no more. That is permanent.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub give_up_standby: Option<Uuid>,
    /// Closes or reopens the ledger. Leave this to `meridian standby promote --planned` and `reopen`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub closure: Option<Closure>,
    /// The time with which every node stamps the limits, the drains and the eviction. Without it, a node
    /// uses the time of arrival, so a request that was delayed undoes the changes that overtook it.
    /// It is in Unix milliseconds, and should be later than every `set` that you have read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at_ms: Option<u64>,
}

impl Amendment {
    /// Whether it concerns who may call, or how often.
    pub fn may_restrict(&self) -> bool {
        !self.revoke.is_empty() || !self.limits.is_empty()
    }

    /// What this amendment asks of the node. A ledger that has been closed may allow only some of that.
    pub fn operations(&self) -> impl Iterator<Item = Operation> {
        let rest = Self { closure: None, ..self.clone() };
        let only_closes = self.closure.is_some() && rest.only_revokes() && rest.revoke.is_empty();
        let all = [
            (!only_closes, Operation::AmendPolicy),
            (self.closure.is_some(), Operation::CloseOrReopen),
            (self.give_up_standby.is_some(), Operation::ChangeStandby),
        ];
        all.into_iter().filter_map(|(is_asked, operation)| is_asked.then_some(operation))
    }

    pub fn only_revokes(&self) -> bool {
        let Self {
            revoke: _,
            force: _,
            limits,
            drain,
            evict,
            evict_over_ms,
            give_up_standby,
            closure,
            at_ms: _,
        } = self;
        limits.is_empty()
            && drain.is_empty()
            && evict.is_none()
            && evict_over_ms.is_none()
            && give_up_standby.is_none()
            && closure.is_none()
    }
}

/// A value with the stamp of the change that set it. A later change compares as greater.
#[derive(
    Clone, Copy, Debug, Deserialize, Eq, JsonSchema, Ord, PartialEq, PartialOrd, Serialize,
)]
#[schemars(inline)]
pub struct Versioned<T> {
    pub set: Stamp,
    pub value: T,
}

#[derive(
    Clone, Copy, Debug, Deserialize, Eq, JsonSchema, Ord, PartialEq, PartialOrd, Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Eviction {
    A,
    B,
    None,
}

/// How many milliseconds commits must keep taking before the witness evicts a site. It is written as
/// that number, or as 0 for never.
#[derive(
    Clone, Copy, Debug, Deserialize, Eq, JsonSchema, Ord, PartialEq, PartialOrd, Serialize,
)]
#[serde(try_from = "u64")]
#[schemars(extend("maximum" = 5000))]
pub struct EvictionThreshold(u64);

impl EvictionThreshold {
    pub const NEVER: Self = Self(0);

    pub fn time(self) -> Option<Duration> {
        (self != Self::NEVER).then(|| Duration::from_millis(self.0))
    }
}

impl TryFrom<u64> for EvictionThreshold {
    type Error = &'static str;

    /// A healthy machine's hiccups reach the lower limit. Calls have run out of time long before the upper.
    fn try_from(millis: u64) -> Result<Self, Self::Error> {
        matches!(millis, 0 | 50..=5000)
            .then_some(Self(millis))
            .ok_or("expected 50 to 5000 milliseconds, or 0 for never")
    }
}

/// When a change was made, in Unix milliseconds by some node's clock, and by which operator.
#[derive(
    Clone, Copy, Debug, Deserialize, Eq, JsonSchema, Ord, PartialEq, PartialOrd, Serialize,
)]
pub struct Stamp {
    pub at_ms: u64,
    /// The operator's name.
    #[schemars(with = "String")]
    pub by: OperatorName,
}

// No limit is set by default, because no one rate suits members whose sizes differ by a factor of
// 140, and fair queueing already shares a node. A limit caps what one member can ask of a node, and
// its gain over fair queueing was not measured. Set one for a member that floods the nodes. See
// journal/decisions/54-fair-queueing-without-quotas.md.
/// Rate limits, in calls a second at each node. If a member has no rate of its own, the default
/// rate applies, if one is set.
#[derive(
    Clone, Copy, Debug, Default, Deserialize, Eq, JsonSchema, Ord, PartialEq, PartialOrd, Serialize,
)]
#[serde(deny_unknown_fields)]
pub struct Limit {
    pub transfers_per_s: Option<NonZeroU32>,
    /// The limit for every call that is not a transfer.
    pub reads_per_s: Option<NonZeroU32>,
}

/// A limit with the stamp of the change that set it. A later change compares as greater.
#[derive(
    Clone, Copy, Debug, Deserialize, Eq, JsonSchema, Ord, PartialEq, PartialOrd, Serialize,
)]
pub struct LimitSet {
    pub set: Stamp,
    pub limit: Limit,
    /// The limit before this operator lowered it alone, under the two-person rule. It still applies if the
    /// operator has done so to three other members, and those limits are in force.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lowered_from: Option<Limit>,
}

/// The member that a limit applies to. It is written as `default` or as a member's number.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(into = "String", try_from = "String")]
pub enum Limited {
    Default,
    Member(MemberId),
}

impl Policy {
    pub fn is_revoked(&self, serial: Serial) -> bool {
        self.revocation_of(serial).is_some()
    }

    /// The revocation of this very number, or else that of a range which covers it.
    pub fn revocation_of(&self, serial: Serial) -> Option<&Stamp> {
        let mut candidates = serial.covering().flat_map(|it| self.revoked.range(it));
        self.revoked.get(&serial).or_else(|| Some(candidates.find(|(it, _)| it.covers(serial))?.1))
    }

    pub fn limit_of(&self, member: MemberId) -> Limit {
        self.own_limit(Limited::Member(member)).or(self.own_limit(Limited::Default))
    }

    /// Whether merging `other` would change nothing.
    pub fn covers(&self, other: &Self) -> bool {
        let mut merged = self.clone();
        merged.merge(other.clone());
        merged == *self
    }

    /// Whether everything is already as the amendment asks.
    pub fn satisfies(&self, amendment: &Amendment) -> bool {
        let Amendment {
            revoke,
            force: _,
            limits,
            drain,
            evict,
            evict_over_ms,
            give_up_standby,
            closure,
            at_ms: _,
        } = amendment;
        revoke.iter().all(|&serial| self.is_revoked(serial))
            && limits.iter().all(|(of, it)| self.limits.get(of).is_some_and(|set| set.limit == *it))
            && drain.iter().all(|(of, it)| self.drained.get(of).is_some_and(|set| set.value == *it))
            && evict.is_none_or(|it| self.evicted.is_some_and(|set| set.value == it))
            && evict_over_ms.is_none_or(|it| self.evict_over_ms.is_some_and(|set| set.value == it))
            && give_up_standby.is_none_or(|id| self.has_given_up(id))
            && closure.is_none_or(|wanted| self.closure_of(wanted.ledger) == wanted)
    }

    /// The time of the last change of anything but the revocations.
    pub fn last_set_at_ms(&self) -> u64 {
        let limits = self.limits.values().map(|it| it.set);
        let drains = self.drained.values().map(|it| it.set);
        let all = limits
            .chain(drains)
            .chain(self.evicted.map(|it| it.set))
            .chain(self.evict_over_ms.map(|it| it.set));
        all.map(|it| it.at_ms).max().unwrap_or(0)
    }

    /// An amendment that has a time of its own leaves any later change in force.
    pub fn amend(&mut self, amendment: Amendment, stamp: Stamp) {
        let before = self.clone();
        self.set(amendment, stamp);
        let replaced = before.notes_of_settings_since(self);
        self.recent_acts.add(replaced);
    }

    fn set(&mut self, mut amendment: Amendment, stamp: Stamp) {
        for serial in amendment.revoke.drain(..) {
            self.revoked.entry(serial).or_insert(stamp);
        }
        if let Some(at_ms) = amendment.at_ms.take() {
            let latest = AT_MS_MAX.max(self.last_set_at_ms().saturating_add(1));
            let mut change = Self::default();
            change.set(amendment, Stamp { at_ms: at_ms.min(latest), ..stamp });
            return self.merge(change);
        }
        let Amendment {
            revoke: _,
            force: _,
            limits,
            drain,
            evict,
            evict_over_ms,
            give_up_standby,
            closure,
            at_ms: _,
        } = amendment;
        for (target, limit) in limits {
            let set = stamp.after(self.limits.get(&target).map(|old| old.set));
            self.limits.insert(target, LimitSet { set, limit, lowered_from: None });
        }
        for (name, value) in drain {
            let set = stamp.after(self.drained.get(&name).map(|old| old.set));
            self.drained.insert(name, Versioned { set, value });
        }
        if let Some(value) = evict {
            self.evicted =
                Some(Versioned { set: stamp.after(self.evicted.map(|old| old.set)), value });
        }
        if let Some(value) = evict_over_ms {
            let set = stamp.after(self.evict_over_ms.map(|old| old.set));
            self.evict_over_ms = Some(Versioned { set, value });
        }
        self.merge_standby(give_up_standby.map(|id| Standby::given_up(id, stamp)));
        // Reopening a ledger that was never closed changes nothing, and must not enter the audit log.
        let closure = closure.filter(|it| self.closure_of(it.ledger) != *it);
        self.merge_closure(closure.map(|value| Versioned { set: stamp, value }));
    }

    /// What a restored or recovered ledger keeps. Drains and evictions concern only the present machines.
    pub fn for_successor(self) -> Self {
        let Self {
            revoked,
            confirmed: _,
            limits,
            drained: _,
            evicted: _,
            evict_over_ms,
            standby: _,
            vouches: _,
            closure: _,
            two_person: _,
            machine_requests: _,
            recent_acts: _,
            last_backup: _,
        } = self;
        Self { revoked, limits, evict_over_ms, ..Self::default() }
    }

    /// What a restore or a recovery needs to be told, if it has no disk that knows.
    pub fn for_stores(&self) -> Self {
        let Self { two_person, last_backup, .. } = *self;
        Self { two_person, last_backup, ..self.clone().for_successor() }
    }

    pub fn merge(&mut self, other: Self) {
        for (serial, stamp) in other.revoked {
            self.revoked.entry(serial).and_modify(|ours| *ours = stamp.min(*ours)).or_insert(stamp);
        }
        self.confirmed.extend(other.confirmed);
        for (target, set) in other.limits {
            self.limits.entry(target).and_modify(|ours| *ours = set.max(*ours)).or_insert(set);
        }
        for (name, theirs) in other.drained {
            self.drained.entry(name).and_modify(|ours| *ours = theirs.max(*ours)).or_insert(theirs);
        }
        self.evicted = self.evicted.max(other.evicted);
        self.evict_over_ms = self.evict_over_ms.max(other.evict_over_ms);
        self.merge_standby(other.standby);
        self.vouches.merge(&other.vouches);
        self.merge_closure(other.closure);
        self.two_person = self.two_person.max(other.two_person);
        for (key, theirs) in other.machine_requests {
            if self.machine_requests.get(&key) < Some(&theirs) {
                self.machine_requests.insert(key, theirs);
            }
        }
        self.recent_acts.merge(other.recent_acts);
        self.last_backup = self.last_backup.max(other.last_backup);
    }
}

impl Stamp {
    /// Returns this stamp, moved later than `old` if necessary. A change must win over the one that
    /// it replaces, even if that was stamped by a clock that is ahead.
    pub(crate) fn after(self, old: Option<Self>) -> Self {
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
        let target = member.map_or(Self::Default, Self::Member);
        (target.to_string() == text)
            .then_some(target)
            .ok_or("expected a member's number, or `default`")
    }
}

impl From<Limited> for String {
    fn from(target: Limited) -> Self {
        target.to_string()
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
