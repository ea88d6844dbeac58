//! The calls and replies for payments: holds, references, deadlines, linked legs and returns.

use model::{
    Amount, BadStep, Decision, FollowUp, PaymentStep, ReasonCode, ReturnId, StepAction,
    StepDecision, StepKey, StepOutcome, Timestamp, TransferId,
};
use serde::{Deserialize, Serialize};

use crate::{Call, Reply};

/// One step of a payment. Each is idempotent, and an operator may take it for any member.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum PaymentCall {
    /// The payer pays or holds. The step must come from [`PaymentStep::first`]. One that is only a
    /// plain transfer is answered like one.
    Begin(PaymentStep),
    /// The payee posts, voids or returns.
    FollowUp(TransferId, FollowUp),
}

impl PaymentCall {
    pub fn id(&self) -> TransferId {
        match self {
            Self::Begin(step) => step.payment.id,
            Self::FollowUp(id, _) => *id,
        }
    }
}

impl From<PaymentCall> for Call {
    /// A plain transfer becomes [`Call::Transfer`].
    fn from(call: PaymentCall) -> Self {
        let plain = if let PaymentCall::Begin(step) = call { step.as_transfer() } else { None };
        plain.map_or_else(|| Self::Payment(call.into()), Self::Transfer)
    }
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub enum PaymentReply {
    /// The step's final outcome. `replayed` is false only for the call that caused it, so it is always
    /// true for an expiry.
    Decided {
        result: StepResult,
        replayed: bool,
    },
    Invalid(BadStep),
    /// The answer to a lookup, unless it finds a plain transfer and no step after it.
    History(PaymentHistory),
}

impl From<PaymentReply> for Reply {
    fn from(reply: PaymentReply) -> Self {
        Self::Payment(reply.into())
    }
}

/// How a step ended.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct StepResult {
    pub number: u8,
    /// What the step moved, held or released on the first leg, or would have.
    pub amount: Amount,
    pub outcome: StepOutcome,
    pub time: Timestamp,
    /// If the step granted a hold, the time from which that cannot be posted.
    pub expires: Option<Timestamp>,
}

impl From<&StepDecision> for StepResult {
    fn from(decision @ &StepDecision { step, outcome, time }: &StepDecision) -> Self {
        let (number, amount) = (step.key().number, step.payment.legs.first().amount);
        Self { number, amount, outcome, time, expires: decision.expires() }
    }
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub enum StepKind {
    Pay,
    Hold,
    Post,
    Void(ReasonCode),
    Expire,
    Return(ReturnId, ReasonCode),
    /// A step of a later release.
    Other,
}

impl From<StepAction> for StepKind {
    fn from(action: StepAction) -> Self {
        match action {
            StepAction::Pay(_) => Self::Pay,
            StepAction::Hold(..) => Self::Hold,
            StepAction::Post => Self::Post,
            StepAction::Void(code) => Self::Void(code),
            StepAction::Expire => Self::Expire,
            StepAction::Return { label, .. } => Self::Return(label.return_id, label.code),
        }
    }
}

/// A payment's terms, and those of its steps that the caller may see.
#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub struct PaymentHistory {
    pub terms: PaymentStep,
    /// In the order of their numbers, beginning with step 0.
    pub steps: Vec<(StepKind, StepResult)>,
}

impl PaymentHistory {
    /// The decisions must begin with step 0.
    pub fn of(decisions: &[StepDecision]) -> Self {
        let steps = decisions.iter().map(|it| (it.step.action.into(), it.into())).collect();
        Self { terms: decisions[0].step, steps }
    }

    /// The first step's decision, if that was a plain transfer.
    pub fn as_plain(&self) -> Option<Decision> {
        let StepResult { outcome, time, .. } = self.steps[0].1;
        StepDecision { step: self.terms, outcome, time }.as_plain()
    }

    /// How the hold ended, or else how the payment began.
    pub fn state(&self) -> StepResult {
        let ending = self.steps.get(1).filter(|(_, it)| it.number == StepKey::ENDING);
        ending.unwrap_or(&self.steps[0]).1
    }

    /// What has become of the money: a hold's post if it has one, and otherwise step 0. A program that
    /// knows no holds reads only this, and must find the outcome, time and amount of its postings.
    pub fn outcome(&self) -> StepResult {
        self.steps.iter().find(|(kind, _)| *kind == StepKind::Post).unwrap_or(&self.steps[0]).1
    }

    /// The sum of the returns that have settled.
    pub fn returned(&self) -> u64 {
        let returns = self.steps.iter().filter(|(kind, _)| matches!(kind, StepKind::Return(..)));
        let settled = returns.filter(|(_, it)| it.outcome == StepOutcome::Settled);
        settled.fold(0, |sum, (_, it)| sum.saturating_add(it.amount.get()))
    }
}

impl From<Decision> for PaymentHistory {
    fn from(plain: Decision) -> Self {
        Self::of(&[plain.into()])
    }
}
