//! A step of a payment, and how it can end.
//!
//! A step holds everything that its execution needs, because execution reads no disk. So a later step
//! repeats the accounts and the reference of the first.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::encoding::with_frame;
use crate::{
    AccountId, Amount, BadStep, Deadline, Decision, DeclineReason, HoldSeconds, Leg, LinkedLegs,
    Outcome, PartitionId, Placement, ReasonCode, Reference, Timestamp, Transfer, TransferId,
};

/// The idempotency key of a step. It is packed so that, with an offset, it takes no more room in an index
/// than an ID would.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
#[repr(Rust, packed(8))]
pub struct StepKey {
    pub id: TransferId,
    pub number: u8,
}

impl StepKey {
    /// The number of the step that ends a hold.
    pub const ENDING: u8 = 1;
    pub const RETURNS: RangeInclusive<u8> = 2..=65;

    /// The key of a plain transfer, a pay or a hold.
    pub fn first(id: TransferId) -> Self {
        Self { id, number: 0 }
    }
}

/// The money that a step moves, holds or releases.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Payment {
    #[serde(with = "crate::encoding::fixed::bare_id")]
    pub id: TransferId,
    pub debit: AccountId,
    pub legs: LinkedLegs,
    pub reference: Reference,
}

impl Payment {
    /// The payee's leg, as if it were a transfer of its own.
    pub fn first_leg(&self) -> Transfer {
        let Leg { credit, amount } = self.legs.first();
        Transfer { id: self.id, debit: self.debit, credit, amount }
    }

    /// What a post of this amount moves, if this payment is held.
    pub fn posted(self, amount: Amount) -> Result<Self, BadStep> {
        let held = self.legs.first();
        if amount == held.amount {
            Ok(self)
        } else if amount > held.amount {
            Err(BadStep::ExceedsHold)
        } else if self.is_linked() {
            Err(BadStep::Legs)
        } else {
            Ok(Self { legs: Leg { amount, ..held }.into(), ..self })
        }
    }

    fn is_linked(&self) -> bool {
        self.legs.as_slice().len() > 1
    }

    fn credits_its_payer(&self) -> bool {
        self.legs.total_to(self.debit).is_some()
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct PaymentStep {
    pub payment: Payment,
    pub action: StepAction,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum StepAction {
    Pay(Deadline),
    /// Lowers what the payer can spend, and leaves its balance alone.
    Hold(Deadline, HoldSeconds),
    /// Settles all or a part of what was held, and releases the rest.
    Post,
    Void(ReasonCode),
    /// Only the ledger takes this step.
    Expire,
    /// Reverses all or a part of the first leg, so it debits the original's payee.
    Return {
        label: ReturnLabel,
        /// How much of the original had not been returned before this step.
        left: Amount,
        /// The step from which that follows.
        previous: StepDigest,
    },
}

/// What tells a return from the others of its payment.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct ReturnLabel {
    /// The step's number.
    pub number: u8,
    pub return_id: ReturnId,
    pub code: ReasonCode,
}

/// The idempotency key of a return, chosen by the payee. It need be unique only within its payment.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct ReturnId(pub [u8; 16]);

impl PaymentStep {
    /// The step that begins a payment: a hold if it is given a duration, and otherwise a pay.
    pub fn first(
        payment: Payment,
        deadline: Deadline,
        hold: Option<HoldSeconds>,
    ) -> Result<Self, BadStep> {
        let action = hold.map_or(StepAction::Pay(deadline), |it| StepAction::Hold(deadline, it));
        if payment.credits_its_payer() { Err(BadStep::Legs) } else { Ok(Self { payment, action }) }
    }

    pub fn key(&self) -> StepKey {
        let number = match self.action {
            StepAction::Pay(_) | StepAction::Hold(..) => 0,
            StepAction::Post | StepAction::Void(_) | StepAction::Expire => StepKey::ENDING,
            StepAction::Return { label, .. } => label.number,
        };
        StepKey { id: self.payment.id, number }
    }

    /// A pay with one leg and nothing else is a plain transfer.
    pub fn as_transfer(&self) -> Option<Transfer> {
        let (Payment { id, debit, .. }, leg) = (self.payment, self.payment.legs.first());
        Transfer::new(id, debit, leg.credit, leg.amount).ok().filter(|&it| Self::from(it) == *self)
    }

    pub fn ends_a_hold(&self) -> bool {
        matches!(self.action, StepAction::Post | StepAction::Void(_) | StepAction::Expire)
    }

    pub fn deadline(&self) -> Option<Timestamp> {
        match self.action {
            StepAction::Pay(deadline) | StepAction::Hold(deadline, _) => deadline.get(),
            _ => None,
        }
    }

    /// It is `None` unless this step is a hold.
    pub fn expires_if_held_at(&self, time: Timestamp) -> Option<Timestamp> {
        let StepAction::Hold(deadline, seconds) = self.action else { return None };
        let lapses = Timestamp(time.0.saturating_add(1000 * u64::from(seconds.get())));
        Some(deadline.get().map_or(lapses, |deadline| deadline.min(lapses)))
    }

    /// Whether a gateway could have made this step. No other is ever decided.
    pub fn is_well_formed(&self) -> bool {
        let is_allowed = match self.action {
            StepAction::Pay(_) => self.as_transfer().is_none(),
            StepAction::Hold(..) | StepAction::Post | StepAction::Void(_) => true,
            StepAction::Expire => false,
            StepAction::Return { label, left, .. } => {
                StepKey::RETURNS.contains(&label.number)
                    && !self.payment.is_linked()
                    && self.payment.legs.total() <= left
            }
        };
        is_allowed && !self.payment.credits_its_payer()
    }
}

impl From<Transfer> for PaymentStep {
    fn from(Transfer { id, debit, credit, amount }: Transfer) -> Self {
        let (legs, reference) = (Leg { credit, amount }.into(), Reference::default());
        let payment = Payment { id, debit, legs, reference };
        Self { payment, action: StepAction::Pay(Deadline::default()) }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StepOutcome {
    Settled,
    /// A post that is declined ends its hold too, and releases all of it.
    Declined(DeclineReason),
    Held,
    Voided,
    Expired,
}

/// What a step's key was used for and how that ended. It never changes, so any replica may repeat it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct StepDecision {
    pub step: PaymentStep,
    pub outcome: StepOutcome,
    pub time: Timestamp,
}

impl StepDecision {
    /// The plain decision from which this one can be made, if there is one. A reservation's counts.
    pub fn as_plain(&self) -> Option<Decision> {
        let outcome = match self.outcome {
            StepOutcome::Declined(reason) => Outcome::Declined(reason),
            _ => Outcome::Settled,
        };
        let plain = Decision { transfer: self.step.payment.first_leg(), outcome, time: self.time };
        (Self::from(plain) == *self).then_some(plain)
    }

    /// If this granted a hold, the settlement time from which it cannot be posted.
    pub fn expires(&self) -> Option<Timestamp> {
        self.step.expires_if_held_at(self.time).filter(|_| self.outcome == StepOutcome::Held)
    }
}

impl From<Decision> for StepDecision {
    fn from(Decision { transfer, outcome, time }: Decision) -> Self {
        Self { step: transfer.into(), outcome: outcome.into(), time }
    }
}

impl From<Outcome> for StepOutcome {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Settled => Self::Settled,
            Outcome::Declined(reason) => Self::Declined(reason),
        }
    }
}

/// A hash of a decision. It is keyed, so that no member can make two decisions that share one.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct StepDigest(#[serde(with = "crate::encoding::fixed::word")] pub u64);

impl StepDecision {
    pub fn digest(&self, placement: &Placement) -> StepDigest {
        with_frame(|frame| self.write(frame), |bytes| StepDigest::of_encoded(bytes, placement))
    }
}

impl StepDigest {
    /// That of the decision which has this encoding.
    pub fn of_encoded(decision: &[u8], placement: &Placement) -> Self {
        Self(placement.hash(decision))
    }
}

impl Payment {
    /// The partition of each leg's account.
    pub fn credit_partitions(&self, placement: Placement) -> impl Iterator<Item = PartitionId> {
        self.legs.as_slice().iter().map(move |leg| placement.of_account(leg.credit))
    }
}
