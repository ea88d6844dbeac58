//! A post, a void or a return as a member asks for it, before it is derived from the earlier steps.

use serde::{Deserialize, Serialize};

use crate::{
    Amount, BadStep, Leg, Payment, PaymentStep, ReasonCode, ReturnId, StepAction, StepDecision,
    StepKey, StepOutcome,
};

/// What the payee can ask for once a payment has begun.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum FollowUp {
    /// Without an amount, all that was held.
    Post(Option<Amount>),
    Void(ReasonCode),
    Return(ReturnId, Amount, ReasonCode),
}

impl StepDecision {
    /// The number of the step that may follow this one. Only a hold has a step 1.
    pub fn next_number(&self) -> u8 {
        match self.outcome {
            StepOutcome::Held => StepKey::ENDING,
            _ => self.step.key().number.saturating_add(1).max(*StepKey::RETURNS.start()),
        }
    }

    /// Whether the payment is held, or has something left to return.
    pub fn may_be_followed(&self) -> bool {
        self.outcome == StepOutcome::Held || self.returnable().is_ok()
    }

    /// The largest return that may follow this step.
    pub fn returnable(&self) -> Result<Payment, BadStep> {
        let PaymentStep { payment, action } = self.step;
        let (leg, is_settled) = (payment.legs.first(), self.outcome == StepOutcome::Settled);
        match action {
            _ if self.next_number() > *StepKey::RETURNS.end() => Err(BadStep::TooManyReturns),
            StepAction::Return { left, .. } => {
                let left = left.get().saturating_sub(if is_settled { leg.amount.get() } else { 0 });
                let amount = left.try_into().map_err(|_| BadStep::ExceedsOriginal)?;
                Ok(Payment { legs: Leg { amount, ..leg }.into(), ..payment })
            }
            _ if is_settled => {
                let back = Leg { credit: payment.debit, ..leg };
                Ok(Payment { debit: leg.credit, legs: back.into(), ..payment })
            }
            _ => Err(BadStep::NotSettled),
        }
    }
}
