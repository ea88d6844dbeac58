//! What the policy says of the two-person rule, for the acts that must work while the ledger does not.
//!
//! The rule itself is in the ledger. A node's replicas may show its past, so each node puts what they show into
//! the policy, with the epoch. The latest epoch wins. A node that would know of a revocation thus knows the rule too.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::Policy;

/// What a replica has shown of the two-person rule.
#[derive(
    Clone, Copy, Debug, Deserialize, Eq, JsonSchema, Ord, PartialEq, PartialOrd, Serialize,
)]
#[schemars(inline)]
pub struct TwoPersonRule {
    #[schemars(with = "String")]
    pub ledger: Uuid,
    pub epoch: u64,
    pub is_on: bool,
}

impl Policy {
    /// Whether the rule is on in this ledger, or `None` if no replica has said.
    pub fn two_person_rule_of(&self, ledger: Uuid) -> Option<bool> {
        self.two_person.filter(|rule| rule.ledger == ledger).map(|rule| rule.is_on)
    }

    /// Whether this is worth spreading. A later epoch alone is not, or the policy would change all the time.
    pub fn is_outdated_by(&self, seen: TwoPersonRule) -> bool {
        self.two_person < Some(seen) && self.two_person_rule_of(seen.ledger) != Some(seen.is_on)
    }
}
