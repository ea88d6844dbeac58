//! An item in the list of a member's declined payments.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, DeclineReason, Leg, Payment, PaymentStep, Reference, StepKey, Timestamp,
};

/// A declined step, as the owner of the account that it would have debited sees it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Decline {
    pub key: StepKey,
    pub debit: AccountId,
    pub first: Leg,
    pub total: Amount,
    pub reference: Reference,
    pub reason: DeclineReason,
    pub time: Timestamp,
}

impl Decline {
    pub fn of(step: &PaymentStep, reason: DeclineReason, time: Timestamp) -> Self {
        let Payment { debit, legs, reference, .. } = step.payment;
        let (key, first, total) = (step.key(), legs.first(), legs.total());
        Self { key, debit, first, total, reference, reason, time }
    }
}
