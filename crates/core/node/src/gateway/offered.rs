//! The gateway's part in an offer: see `crate::offer`. It is all that nearly every transfer, hold and post needs.
//!
//! Only the decision of the offer's own command ends the call here. On any other news, and if the call is started
//! again, it goes on as the ordinary task, which has then sent nothing yet.

use ledger::{
    CallRef, Decision, FollowUp, PartitionId, Placement, RecentStep, StepAction, StepDecision,
};
use serde::Serialize;
use service::{Call, Caller, PaymentCall, PaymentReply, Reply};

use super::outbox::Outbox;
use crate::message::{Finding, Response};
use crate::offer::{Asked, Offer};

#[derive(Serialize)]
pub(super) struct OfferedTask {
    pub offer: Offer,
    credit: Option<PartitionId>,
    pub is_sent: bool,
}

impl OfferedTask {
    /// Gives the call back unless it is of a kind that can be offered.
    pub fn new(call: Call, caller: Caller, placement: &Placement) -> Result<Self, Call> {
        let asked = match call {
            Call::Transfer(transfer) => Asked::Transfer(transfer),
            Call::Payment(ref payment) => match **payment {
                PaymentCall::Begin(step) => {
                    step.as_transfer().map_or_else(|| Asked::Begin(step.into()), Asked::Transfer)
                }
                PaymentCall::FollowUp(id, it @ (FollowUp::Post(_) | FollowUp::Void(_))) => {
                    Asked::EndHold(id, it)
                }
                PaymentCall::FollowUp(..) => return Err(call),
            },
            _ => return Err(call),
        };
        let (home, leg) = (placement.of_id(asked.key().id), asked.first_leg());
        let debit = leg.map(|it| placement.of_account(it.debit));
        let credit = leg.map(|it| placement.of_account(it.credit));
        let offer = Offer { origin: CallRef(0), caller, asked, home, debit };
        Ok(Self { offer, credit, is_sent: false })
    }

    pub fn legs(&self) -> usize {
        match &self.offer.asked {
            Asked::Begin(step) => step.payment.legs.as_slice().len(),
            _ => 1,
        }
    }

    /// The partitions that it needs, unless only an earlier step can tell.
    pub fn partitions(&self) -> Option<[PartitionId; 3]> {
        Some([self.offer.home, self.offer.debit?, self.credit?])
    }

    pub fn send(&mut self, origin: CallRef, outbox: &mut Outbox) {
        (self.offer.origin, self.is_sent) = (origin, true);
        outbox.offers.push(self.offer.clone().into());
    }

    /// The reply, if the response is the decision of this very offer.
    pub fn reply(&self, response: &Response) -> Option<Reply> {
        let origin = Some(self.offer.origin);
        match (&self.offer.asked, response) {
            (Asked::Transfer(asked), Response::Decided(notice)) => {
                let Decision { transfer, outcome, time } = notice.decision;
                (transfer == *asked && notice.origin == origin).then_some(Reply::Decided {
                    outcome,
                    time,
                    replayed: false,
                })
            }
            (_, Response::Step(found)) => match &found.finding {
                Finding::Decided(RecentStep { decision, origin: cause }, _)
                    if *cause == origin && self.is_decided_by(decision) =>
                {
                    Some(PaymentReply::Decided { result: decision.into(), replayed: false }.into())
                }
                _ => None,
            },
            _ => None,
        }
    }

    fn is_decided_by(&self, StepDecision { step, .. }: &StepDecision) -> bool {
        match self.offer.asked {
            Asked::Transfer(_) => false,
            Asked::Begin(ref asked) => **asked == *step,
            Asked::EndHold(id, _) if id != step.payment.id => false,
            Asked::EndHold(_, FollowUp::Post(amount)) => {
                step.action == StepAction::Post
                    && amount.is_none_or(|it| it == step.payment.legs.first().amount)
            }
            Asked::EndHold(_, FollowUp::Void(code)) => step.action == StepAction::Void(code),
            Asked::EndHold(_, FollowUp::Return(..)) => false,
        }
    }
}
