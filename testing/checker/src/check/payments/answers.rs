//! Checks that only the payer began a payment and only the payee followed it up, and that no refusal
//! was untrue.

use std::fmt;

use model::StepOutcome::{Declined, Expired, Held, Settled};
use model::{BadStep, FollowUp, StepKey};
use service::PaymentCall;

use super::story::{Step, Story};
use super::{Breach, Judge, require};
use crate::Promise::{self, Answers, P2, Recording};
use crate::{StepAnswer, StepAttempt, event};

fn describe(&StepAttempt { caller, call, sent, answer, .. }: &StepAttempt) -> impl fmt::Display {
    fmt::from_fn(move |formatter| {
        write!(formatter, "{} sent {call:?} at {sent}", event::name(caller))?;
        answer.map_or(Ok(()), |(at, told)| write!(formatter, ", and was told {told:?} at {at}"))
    })
}

/// Checks what does not depend on the payment's other attempts.
pub(super) fn check_alone(attempt: &StepAttempt, judge: &Judge) -> Result<(), Breach> {
    let Some((answered, answer)) = attempt.answer else { return Ok(()) };
    let words = describe(attempt);
    require(attempt.sent <= answered, Recording, format_args!("{words}"))?;
    let may_debit = |account| judge.acts_for(attempt.caller, account);
    let is_right = match (attempt.call, answer) {
        (_, StepAnswer::Unrelated) | (PaymentCall::Begin(_), StepAnswer::Invalid(_)) => false,
        (PaymentCall::Begin(terms), StepAnswer::Forbidden) => !may_debit(terms.payment.debit),
        (call, StepAnswer::Decided { result, .. }) => match call {
            PaymentCall::Begin(terms) => result.number == 0 && may_debit(terms.payment.debit),
            PaymentCall::FollowUp(_, FollowUp::Return(..)) => {
                StepKey::RETURNS.contains(&result.number)
            }
            PaymentCall::FollowUp(..) => result.number == StepKey::ENDING,
        },
        _ => true,
    };
    require(is_right, Answers, format_args!("{words}"))
}

impl Story<'_> {
    /// Only the first step that took the ID has an outcome, and only the others conflict.
    pub fn check_first_steps(&self) -> Result<(), Breach> {
        self.history.attempts.iter().try_for_each(|attempt| {
            let is_right = match (attempt.call, attempt.answer) {
                (PaymentCall::Begin(it), Some((_, StepAnswer::Decided { .. }))) => it == self.terms,
                (PaymentCall::Begin(it), Some((_, StepAnswer::Conflict))) => it != self.terms,
                _ => true,
            };
            self.require_of(attempt, is_right, P2)
        })
    }

    fn require_of(
        &self,
        attempt: &StepAttempt,
        is_right: bool,
        promise: Promise,
    ) -> Result<(), Breach> {
        let (words, terms) = (describe(attempt), &self.terms);
        require(is_right, promise, format_args!("{words}, though it began as {terms:?}"))
    }

    pub fn check_answers(&self) -> Result<(), Breach> {
        for attempt in self.history.attempts {
            if let (PaymentCall::FollowUp(_, asked), Some((_, answer))) =
                (attempt.call, attempt.answer)
            {
                let promise = if answer == StepAnswer::Conflict { P2 } else { Answers };
                self.require_of(attempt, self.may_answer(attempt, asked, answer), promise)?;
            }
        }
        Ok(())
    }

    fn may_answer(&self, attempt: &StepAttempt, asked: FollowUp, answer: StepAnswer) -> bool {
        let is_payee = self.judge.acts_for(attempt.caller, self.first_leg().credit);
        // The step's outcome, if that was known before the call.
        let known = |step: Option<&Step>| {
            step.filter(|it| it.shown.seen < attempt.sent).map(|it| it.shown.outcome)
        };
        let is_asked = |step: &Step| self.are_same(step.shown.follow_up, Some(asked));
        match answer {
            StepAnswer::Decided { .. } => is_payee,
            StepAnswer::Conflict => {
                let ending = self.step(StepKey::ENDING).map(|it| it.shown.outcome);
                is_payee && ending != Some(Expired) && !self.steps.iter().any(is_asked)
            }
            // The payee is no party to a payment that was declined.
            StepAnswer::Forbidden => {
                !is_payee || self.step(0).is_none_or(|it| matches!(it.shown.outcome, Declined(_)))
            }
            StepAnswer::Invalid(BadStep::UnknownTransfer) => known(self.steps.first()).is_none(),
            StepAnswer::Invalid(BadStep::NotHeld) => known(self.step(0)) != Some(Held),
            StepAnswer::Invalid(BadStep::NotSettled) => known(self.settling()) != Some(Settled),
            StepAnswer::Invalid(BadStep::ExceedsHold) => {
                matches!(asked, FollowUp::Post(amount) if amount > Some(self.first_leg().amount))
            }
            _ => known(self.steps.iter().find(|it| is_asked(it))).is_none(),
        }
    }
}
