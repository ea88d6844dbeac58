//! Derives a post, a void or a return from the payment's earlier steps.
//!
//! It looks those up one by one, as [`Preparation`] directs. The nearest replica will do for that, so a step
//! normally crosses the link once. But a missing step may only mean that the replica is behind, so no call is
//! refused for that until the replica has been asked again, after a barrier. If a first step arrives meanwhile,
//! the replica sends it unasked, and the barrier is not waited for.

use ledger::{
    AccountId, ArchiveOffset, BadStep, CallRef, Epoch, FollowUp, Foregone, Placement, Preparation,
    RecentStep, StepAction, StepDecision, StepKey, StepOutcome, StepRequest, TransferId,
};
use serde::Serialize;
use service::{Caller, PaymentReply, Reply};

use crate::message::{Finding, StepFinding};

#[derive(Serialize)]
pub(super) struct Derivation {
    goal: Preparation,
    /// The account on whose behalf the step is taken. The first step names it.
    pub payee: Option<AccountId>,
    /// Whether only a lookup after a barrier will do.
    pub needs_barrier: bool,
}

pub(super) enum Next {
    LookUp,
    /// The step's key is unused below this offset.
    Log(ArchiveOffset),
    Answer(Reply),
}

impl Derivation {
    pub fn new(id: TransferId, follow_up: FollowUp) -> Self {
        Self { goal: Preparation::new(id, follow_up), payee: None, needs_barrier: false }
    }

    pub fn wanted(&self) -> StepKey {
        self.goal.wanted()
    }

    /// The step has stayed undecided. Its basis may have left the dedup window, and then needs an offset.
    pub fn begin_again(&mut self) {
        let (id, follow_up) = self.goal.asked();
        self.goal = Preparation::new(id, follow_up);
    }

    /// The request, once [`Next::Log`] has given this offset.
    pub fn request(
        &self,
        absent_below: ArchiveOffset,
        origin: CallRef,
        placement: &Placement,
    ) -> Result<StepRequest, BadStep> {
        self.goal.absent(absent_below, origin, placement)
    }

    /// Returns `None` for a finding that is of no use. A decision is true whenever it arrives, and an absence counts
    /// only if it is as fresh as the latest lookup.
    pub fn take(
        &mut self,
        StepFinding { key, after, finding }: StepFinding,
        fresh_after: Option<Epoch>,
        (caller, origin): (Caller, CallRef),
        placement: &Placement,
    ) -> Option<Next> {
        match finding {
            _ if key != self.wanted() => None,
            Finding::Decided(step, at) => {
                self.needs_barrier = false;
                Some(
                    self.take_decision(step, at, caller, origin).map_or(Next::LookUp, Next::Answer),
                )
            }
            _ if after < fresh_after || after.is_none() && self.needs_barrier => None,
            Finding::AbsentBelow(offset) => Some(match self.request(offset, origin, placement) {
                Ok(_) => Next::Log(offset),
                // The replica may be behind.
                Err(_) if after.is_none() => {
                    self.needs_barrier = true;
                    Next::LookUp
                }
                Err(why) => Next::Answer(PaymentReply::Invalid(why).into()),
            }),
        }
    }

    /// Returns the reply, unless the next step must be looked up.
    fn take_decision(
        &mut self,
        found @ RecentStep { decision, .. }: RecentStep,
        at: Option<ArchiveOffset>,
        caller: Caller,
        origin: CallRef,
    ) -> Option<Reply> {
        if self.payee.is_none() {
            if decision.as_plain().is_some_and(|it| it.transfer.is_reservation()) {
                return Some(PaymentReply::Invalid(BadStep::UnknownTransfer).into());
            }
            // The payee is no party to a declined payment, which would tell it about the payer's funds.
            if matches!(decision.outcome, StepOutcome::Declined(_)) && caller != Caller::Operator {
                return Some(Reply::Forbidden);
            }
            self.payee = Some(decision.step.payment.legs.first().credit);
        }
        Some(match self.goal.found(decision, at)? {
            Foregone::Replay => reply_with(&found, origin),
            Foregone::Conflict => Reply::Conflict,
            Foregone::Invalid(reason) => PaymentReply::Invalid(reason).into(),
        })
    }
}

/// The reply to a call that has asked for this very step.
pub(super) fn reply_with(step: &RecentStep, origin: CallRef) -> Reply {
    let (result, replayed) = ((&step.decision).into(), step.origin != Some(origin));
    PaymentReply::Decided { result, replayed }.into()
}

/// Whether a step that the call itself has logged is the one that was asked for, and not a rival's.
pub(super) fn is_asked_for(follow_up: FollowUp, StepDecision { step, .. }: &StepDecision) -> bool {
    match follow_up {
        FollowUp::Post(amount) => {
            step.action == StepAction::Post
                && amount.is_none_or(|it| it == step.payment.legs.first().amount)
        }
        FollowUp::Void(code) => step.action == StepAction::Void(code),
        FollowUp::Return(id, amount, code) => {
            matches!(step.action, StepAction::Return { label, .. } if (label.return_id, label.code) == (id, code))
                && amount == step.payment.legs.first().amount
        }
    }
}
