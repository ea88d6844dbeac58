//! What the senders were told about the requests that a disaster recovery is unsure of.
//!
//! Without the witness's record, the last kept entries were either committed, or replaced by a site that
//! went on alone and may have given their requests other outcomes. The new ledger executes them all, but
//! leaves a request undecided where its outcome would contradict what its sender was told.
//!
//! Invariant: true answers change nothing in an epoch that the old ledger committed, because no outcome
//! there contradicts one. That is why no request is taken out beforehand. Even a decline has effects.

use std::collections::BTreeMap;
use std::sync::Arc;

use model::{Placement, StepOutcome};
use serde::{Deserialize, Serialize};

use crate::{Intent, IntentKey};

/// The kind of final answer that a request had.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Told {
    Succeeded,
    /// A refused change too.
    Declined,
    /// Something else had used its ID, or ended its hold. So it had no outcome of its own.
    Preempted,
}

pub type Answers = BTreeMap<IntentKey, Told>;

impl Told {
    pub fn of(outcome: impl Into<StepOutcome>) -> Self {
        match outcome.into() {
            StepOutcome::Settled | StepOutcome::Held | StepOutcome::Voided => Self::Succeeded,
            StepOutcome::Declined(_) => Self::Declined,
            StepOutcome::Expired => Self::Preempted,
        }
    }
}

/// The answers of each recovery that was unsure of the running epoch. There are almost never any.
#[derive(Debug, Default)]
pub(crate) struct BindingAnswers(Vec<(Placement, Arc<Answers>)>);

impl BindingAnswers {
    pub fn new(placement: Placement, answers: impl Iterator<Item = Arc<Answers>>) -> Self {
        Self(answers.map(|it| (placement, it)).collect())
    }

    /// It must be asked before the outcome has any effect.
    #[inline]
    pub fn allow(&self, request: impl Fn() -> Intent, outcome: Told) -> bool {
        self.0.iter().all(|(placement, answers)| {
            answers.get(&request().key(placement.sites_key())).is_none_or(|&told| told == outcome)
        })
    }

    /// The same for a request of another partition. Every partition has the same answers.
    pub fn allow_key(&self, key: IntentKey, outcome: Told) -> bool {
        self.0.iter().all(|(_, answers)| answers.get(&key).is_none_or(|&told| told == outcome))
    }
}
