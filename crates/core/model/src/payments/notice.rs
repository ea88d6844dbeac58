//! What a step leaves in the feeds of its parties: postings with a reference, and notices.
//!
//! A notice tells the payer and the payee that a hold has opened, or has ended without a posting. It
//! moves no money, so statements leave it out.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, CutoffNumber, DeclineReason, Leg, PaymentStep, ReasonCode, Reference,
    ReturnLabel, StepAction, StepKey, StepOutcome, Timestamp, TransferId,
};

/// What a step's posting has besides the fields of a plain one.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct PostingDetail {
    pub cause: PostingCause,
    pub reference: Reference,
}

/// The step and the leg of a posting. With its ID and its account, this tells it from every other.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum PostingCause {
    Pay {
        leg: u8,
    },
    Post {
        leg: u8,
    },
    Return(ReturnLabel),
    /// A step of a later release.
    #[serde(skip_deserializing)]
    Other {
        step: u8,
        leg: u8,
    },
}

impl PostingCause {
    pub fn step_number(self) -> u8 {
        match self {
            Self::Pay { .. } => 0,
            Self::Post { .. } => StepKey::ENDING,
            Self::Return(label) => label.number,
            Self::Other { step, .. } => step,
        }
    }

    /// The payee's leg is 0.
    pub fn leg(self) -> u8 {
        match self {
            Self::Pay { leg } | Self::Post { leg } | Self::Other { leg, .. } => leg,
            Self::Return(_) => 0,
        }
    }
}

impl PaymentStep {
    /// The detail of both postings of this leg, if the step settles.
    pub fn detail(&self, leg: u8) -> PostingDetail {
        let cause = match self.action {
            StepAction::Return { label, .. } => PostingCause::Return(label),
            StepAction::Post => PostingCause::Post { leg },
            _ => PostingCause::Pay { leg },
        };
        PostingDetail { cause, reference: self.payment.reference }
    }
}

/// A notice as its member sees it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Notice {
    /// The member's own account, which is the hold's debit or its first credit.
    pub account: AccountId,
    pub hold: HoldNews,
    /// The first cut-off after it.
    pub cutoff: CutoffNumber,
    /// Whether an operator took the step. The archive keeps this in a record of its own.
    #[serde(skip)]
    pub by_operator: bool,
}

/// The part of a notice that is the same for both parties.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct HoldNews {
    pub transfer: TransferId,
    pub debit: AccountId,
    /// The payee's leg. The others would not fit in a record, so they show only in the total.
    pub first: Leg,
    /// The sum of the legs. For a partial post that was declined, that is what the post asked for.
    pub total: Amount,
    pub reference: Reference,
    pub event: HoldEvent,
    pub time: Timestamp,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum HoldEvent {
    Held {
        expires: Timestamp,
    },
    Voided(ReasonCode),
    Expired,
    PostDeclined(DeclineReason),
    /// An event of a later release.
    #[serde(skip_deserializing)]
    Other,
}

impl PaymentStep {
    /// What both parties must be told of this outcome, unless postings tell them or it had no effect.
    pub fn news(&self, outcome: StepOutcome, time: Timestamp) -> Option<HoldNews> {
        let payment = &self.payment;
        let event = match (self.action, outcome) {
            (StepAction::Hold(..), StepOutcome::Held) => {
                HoldEvent::Held { expires: self.expires_if_held_at(time)? }
            }
            (StepAction::Void(code), _) => HoldEvent::Voided(code),
            (StepAction::Expire, _) => HoldEvent::Expired,
            (StepAction::Post, StepOutcome::Declined(reason)) => HoldEvent::PostDeclined(reason),
            _ => return None,
        };
        Some(HoldNews {
            transfer: payment.id,
            debit: payment.debit,
            first: payment.legs.first(),
            total: payment.legs.total(),
            reference: payment.reference,
            event,
            time,
        })
    }
}
