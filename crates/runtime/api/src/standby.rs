//! What this node knows of the ledger's standby.
//!
//! The standby listens on no port. Its machines call each data node to say what they have, and take the
//! policy in the answer. All that a node has heard is in memory, and a restarted node hears it again at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use config::{Policy, PolicyFile};
use schemars::JsonSchema;
use serde::Serialize;
use service::StandbyReport;
use tokio::sync::watch;
use tokio::time::Instant;
use uuid::Uuid;

/// A standby has six data machines.
const MACHINES_MAX: usize = 6;

pub struct StandbyLink {
    pub(crate) ledger: Uuid,
    machines: watch::Sender<BTreeMap<String, Machine>>,
}

struct Machine {
    report: StandbyReport,
    offer: Option<Offer>,
    /// The machine has fsynced the policy that this node had at that time.
    has_policy_of: Option<Instant>,
}

/// The last policy that a machine was given.
struct Offer {
    number: u32,
    policy: Arc<Policy>,
    made_at: Instant,
}

/// The answer to a report.
#[derive(Default, JsonSchema, Serialize)]
pub(crate) struct PolicyToSave {
    /// The node's policy, unless the machine has it already or the node is out of touch.
    policy: Option<Arc<Policy>>,
    /// The `saved_policy` of the reports that follow, once it is fsynced.
    number: Option<u32>,
}

impl StandbyLink {
    pub fn new(ledger: Uuid) -> Self {
        Self { ledger, machines: Default::default() }
    }

    /// Takes a machine's report. `policy` is `None` if the caller may not be shown it.
    pub(crate) fn hear(&self, report: StandbyReport, policy: Option<&PolicyFile>) -> PolicyToSave {
        let (mut answer, now) = (PolicyToSave::default(), Instant::now());
        let policy = policy.map(PolicyFile::current);
        self.machines.send_modify(|machines| {
            machines.retain(|_, machine| machine.report.standby == report.standby);
            let (offer, mut has_policy_of) = match machines.remove(&report.machine) {
                Some(Machine { offer, has_policy_of, .. }) => (offer, has_policy_of),
                None if machines.len() >= MACHINES_MAX => return,
                None => (None, None),
            };
            let mut offer = offer.filter(|offer| Some(offer.number) == report.saved_policy);
            has_policy_of = has_policy_of.filter(|_| report.saved_policy.is_some());
            has_policy_of = has_policy_of.max(offer.as_ref().map(|offer| offer.made_at));
            if let Some(policy) = policy {
                if offer.as_ref().is_some_and(|offer| Arc::ptr_eq(&offer.policy, &policy)) {
                    has_policy_of = Some(now);
                } else {
                    let number = Uuid::new_v4().as_fields().0;
                    answer = PolicyToSave { policy: Some(policy.clone()), number: Some(number) };
                    offer = Some(Offer { number, policy, made_at: now });
                }
            }
            machines.insert(report.machine.clone(), Machine { report, offer, has_policy_of });
        });
        answer
    }
}
