//! How a post, a void or a return is derived from the steps before it.
//!
//! The payee names only the ID and perhaps an amount. Its gateway looks the payment's steps up in order
//! until it finds the call's own outcome, or a key that is free. Decisions never change, so any replica
//! may answer those lookups. A step that stays undecided is prepared again from the start, since
//! its basis may have left the dedup window, and then needs an offset.
//!
//! Invariant: each return is derived from the step before it, and carries what is left of the original.
//! A key is used only once, so the returns form one chain and cannot add up to more (P11).

use model::{
    ArchiveOffset, BadStep, FollowUp, Leg, Payment, PaymentStep, Placement, ReturnLabel,
    StepAction, StepDecision, StepKey, StepOutcome, TransferId,
};
use serde::Serialize;

use crate::{Basis, CallRef, StepRequest};

/// The answer to a follow-up for which nothing needs to be logged.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Foregone {
    /// The decision that was just found is the answer.
    Replay,
    Conflict,
    Invalid(BadStep),
}

/// A follow-up on its way to becoming a request. Look up the key that is [`Self::wanted`], and pass the
/// result to [`Self::found`] or [`Self::absent`]. The caller's rights are the gateway's to check.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Preparation {
    id: TransferId,
    follow_up: FollowUp,
    /// The last step that was found, and its offset if the archive supplied it.
    earlier: Option<(StepDecision, Option<ArchiveOffset>)>,
}

impl Preparation {
    pub fn new(id: TransferId, follow_up: FollowUp) -> Self {
        Self { id, follow_up, earlier: None }
    }

    /// What it was made from.
    pub fn asked(&self) -> (TransferId, FollowUp) {
        (self.id, self.follow_up)
    }

    pub fn wanted(&self) -> StepKey {
        let number = self.earlier.map_or(0, |(earlier, _)| earlier.next_number());
        StepKey { id: self.id, number }
    }

    /// Takes the decision of the wanted key. Returns `None` if another key must be looked up.
    pub fn found(&mut self, found: StepDecision, at: Option<ArchiveOffset>) -> Option<Foregone> {
        use FollowUp::{Post, Return, Void};
        let replay_if = |is_same| Some(if is_same { Foregone::Replay } else { Foregone::Conflict });
        let moved = found.step.payment.legs.first().amount;
        let held = self.earlier.map(|(hold, _)| hold.step.payment.legs.first().amount);
        let answer = match (self.follow_up, found.step.action) {
            _ if found.outcome == StepOutcome::Held => None,
            (Post(_) | Void(_), StepAction::Pay(_) | StepAction::Hold(..)) => {
                Some(Foregone::Invalid(BadStep::NotHeld))
            }
            (Post(_) | Void(_), StepAction::Expire) => Some(Foregone::Replay),
            (Post(amount), action) => {
                replay_if(action == StepAction::Post && amount.or(held) == Some(moved))
            }
            (Void(code), action) => replay_if(action == StepAction::Void(code)),
            (Return(id, amount, code), StepAction::Return { label, .. }) => {
                replay_if((amount, code) == (moved, label.code)).filter(|_| label.return_id == id)
            }
            (Return(..), _) if found.outcome == StepOutcome::Settled => None,
            (Return(..), _) => Some(Foregone::Invalid(BadStep::NotSettled)),
        };
        if answer.is_none() {
            self.earlier = Some((found, at));
        }
        answer
    }

    /// The request to log, given that the wanted key has no decision below this offset.
    ///
    /// An error is an answer only if the lookup waited for a barrier. A replica that is behind may lack a
    /// step that would give another.
    pub fn absent(
        &self,
        absent_below: ArchiveOffset,
        origin: CallRef,
        placement: &Placement,
    ) -> Result<StepRequest, BadStep> {
        let (earlier, at) = self.earlier.ok_or(BadStep::UnknownTransfer)?;
        let (held, basis) = (earlier.step.payment, Basis::of(&earlier, at, placement));
        let (payment, action) = match self.follow_up {
            FollowUp::Post(amount) => {
                (amount.map_or(Ok(held), |it| held.posted(it))?, StepAction::Post)
            }
            FollowUp::Void(code) => (held, StepAction::Void(code)),
            FollowUp::Return(return_id, amount, code) => {
                let rest = earlier.returnable()?;
                let Leg { credit, amount: left } = rest.legs.first();
                if amount > left {
                    return Err(BadStep::ExceedsOriginal);
                }
                let label = ReturnLabel { number: earlier.next_number(), return_id, code };
                let payment = Payment { legs: Leg { credit, amount }.into(), ..rest };
                (payment, StepAction::Return { label, left, previous: basis.digest })
            }
        };
        let step = PaymentStep { payment, action };
        Ok(StepRequest { step, origin, absent_below, basis: Some(basis) })
    }
}
