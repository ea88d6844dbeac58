//! Keeps one operator from stopping the ledger with rate limits, under the two-person rule.
//!
//! A limit that an operator has lowered alone bears the one that it replaced, until it is raised to that again
//! or another operator sets it.
//!
//! Invariant: at most [`LONE_LIMITS_MAX`] of each operator's are in force. That is decided when the policy is
//! read, so it also holds for changes that nodes took at the same moment, or on both sides of a cut.

use model::OperatorName;

use crate::{Limit, LimitSet, Limited, Policy};

/// How many members one operator alone may hold to lower limits at a time.
pub const LONE_LIMITS_MAX: usize = 3;

impl Limit {
    pub(crate) fn or(self, default: Self) -> Self {
        Self {
            transfers_per_s: self.transfers_per_s.or(default.transfers_per_s),
            reads_per_s: self.reads_per_s.or(default.reads_per_s),
        }
    }

    fn has_a_rate_below(self, other: Self) -> bool {
        [(self.transfers_per_s, other.transfers_per_s), (self.reads_per_s, other.reads_per_s)]
            .into_iter()
            .any(|(own, other)| own.is_some_and(|own| other.is_none_or(|other| own < other)))
    }
}

impl Policy {
    /// The members whose limits this operator has lowered alone.
    ///
    /// A cleared limit still counts once the default has risen. Otherwise a low default would make it count
    /// again, and so displace a limit in force.
    pub fn lowered_by(&self, operator: OperatorName) -> impl Iterator<Item = Limited> {
        let own = self.limits.iter().filter(move |(_, it)| it.set.by == operator);
        own.filter(|(_, it)| it.lowered_from.is_some()).map(|(&of, _)| of)
    }

    /// The target's own limit that is in force.
    pub fn own_limit(&self, target: Limited) -> Limit {
        let Some(it) = self.limits.get(&target) else { return Limit::default() };
        let is_surplus = || self.lowered_by(it.set.by).skip(LONE_LIMITS_MAX).any(|of| of == target);
        it.lowered_from.filter(|_| is_surplus()).unwrap_or(it.limit)
    }

    /// What [`LimitSet::lowered_from`] would be, if this operator alone gave the target this limit.
    pub fn would_lower(&self, by: OperatorName, target: Limited, limit: Limit) -> Option<Limit> {
        let found = |it: &LimitSet| it.lowered_from.filter(|_| it.set.by == by).unwrap_or(it.limit);
        let found = self.limits.get(&target).map(found).unwrap_or_default();
        self.is_lower(target, limit, found).then_some(found)
    }

    /// Whether the target would get a higher rate than it has.
    pub fn would_raise(&self, target: Limited, limit: Limit) -> bool {
        self.is_lower(target, self.own_limit(target), limit)
    }

    /// A member that loses a rate of its own gets the default, which may be lower.
    fn is_lower(&self, target: Limited, limit: Limit, than: Limit) -> bool {
        let default = self.limits.get(&Limited::Default).filter(|_| target != Limited::Default);
        let default = default.map(|it| it.limit).unwrap_or_default();
        limit.or(default).has_a_rate_below(than.or(default))
    }
}
