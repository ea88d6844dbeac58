//! What the policy says of the two-person rule, for the acts that must work while the ledger does not.
//!
//! The rule itself is in the ledger. A node's replicas may show its past, so each node puts what they show into
//! the policy, with the epoch. The latest epoch wins. A node that would know of a revocation thus knows the rule too.

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use service::MachineChange;
use sha2::{Digest, Sha256};
use uuid::Uuid;

use crate::{Policy, Serial, Stamp, Versioned};

/// How long one operator's request waits for a second's.
pub const CONFIRM_WITHIN: Duration = Duration::from_secs(3600);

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

/// An act that two operators must both ask for. The policy keeps only this digest of it.
pub struct Consent(String);

impl Consent {
    pub fn to_change(change: &MachineChange) -> Self {
        Self::to(change)
    }

    /// To close the ledger at this turn, for a move to its standby.
    pub fn to_close(ledger: Uuid, turn: u32) -> Self {
        Self::to(&("close", ledger, turn))
    }

    fn to(act: &impl Serialize) -> Self {
        Self(format!("{:x}", Sha256::digest(serde_json::to_vec(act).expect("it is plain data"))))
    }
}

impl Policy {
    /// Whether the rule is on in this ledger, or `None` if no replica has said.
    pub fn two_person_rule_of(&self, ledger: Uuid) -> Option<bool> {
        self.two_person.filter(|rule| rule.ledger == ledger).map(|rule| rule.is_on)
    }

    /// Whether the rule was on when last heard of. A ledger that follows a loss must then begin with it.
    pub fn had_two_person_rule(&self) -> bool {
        self.two_person.is_some_and(|rule| rule.is_on)
    }

    /// Whether this is worth spreading. A later epoch alone is not, or the policy would change all the time.
    pub fn is_outdated_by(&self, seen: TwoPersonRule) -> bool {
        self.two_person < Some(seen) && self.two_person_rule_of(seen.ledger) != Some(seen.is_on)
    }

    /// Whether an operator other than `now.by` has lately asked for this very act, with a key that is still valid.
    pub fn has_other_request_for(&self, consent: &Consent, now: Stamp) -> bool {
        self.requests_for(consent, now)
            .any(|(key, asked)| asked.by != now.by && !self.is_revoked(key))
    }

    /// Whether the holder of `key` has.
    pub fn has_request_for(&self, consent: &Consent, key: Serial, now: Stamp) -> bool {
        self.requests_for(consent, now).any(|(asker, _)| asker == key)
    }

    /// Takes the place of that key's earlier request, so that no flood can displace another's.
    pub fn add_request_for(&mut self, consent: &Consent, key: Serial, now: Stamp) {
        let set = now.after(self.machine_requests.get(&key).map(|earlier| earlier.set));
        self.machine_requests.insert(key, Versioned { set, value: consent.0.clone() });
    }

    fn requests_for(&self, consent: &Consent, now: Stamp) -> impl Iterator<Item = (Serial, Stamp)> {
        self.machine_requests.iter().filter_map(move |(&key, Versioned { set, value })| {
            let age = Duration::from_millis(set.at_ms.abs_diff(now.at_ms));
            (*value == consent.0 && age < CONFIRM_WITHIN).then_some((key, *set))
        })
    }
}
