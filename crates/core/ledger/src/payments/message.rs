//! What steps and the calls of `members` add to the three messages of an epoch. Like plain transfers,
//! they are answered by lists in the order of the requests.

use serde::{Deserialize, Serialize};

use crate::commit::message::{CreditVote, Requests};
use crate::{
    Leg, LivePosition, MemberId, OwnChange, OwnOpening, PartitionId, Payment, PaymentStep,
    Placement, StepOutcome, StepRequest,
};

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct StepRequests {
    /// The steps whose home is the receiver.
    pub keys: Vec<StepRequest>,
    /// The legs that credit the receiver's accounts.
    pub legs: Vec<LegRequest>,
    pub positions: Vec<MemberId>,
    pub openings: Vec<OwnOpening>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct LegRequest {
    pub step: PaymentStep,
    /// The leg's place in the step.
    pub place: u8,
}

impl LegRequest {
    /// It is `None` only in a corrupt message.
    pub fn leg(&self) -> Option<Leg> {
        self.step.payment.legs.as_slice().get(usize::from(self.place)).copied()
    }
}

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct StepVotes {
    /// Whether each key is new, and its step has a sound basis.
    pub keys: Vec<bool>,
    pub legs: Vec<CreditVote>,
    pub positions: Vec<LivePosition>,
    pub openings: Vec<OwnChange>,
}

/// An outcome is `None` if the request stays undecided.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct StepVerdicts {
    pub keys: Vec<Option<StepOutcome>>,
    pub legs: Vec<Option<StepOutcome>>,
    /// The holds that have expired, if the receiver is their home or has an account that they concern.
    pub expired: Vec<Payment>,
    /// Whether each account must be opened.
    pub openings: Vec<bool>,
}

impl Payment {
    /// The partition of each leg's account.
    pub(crate) fn credit_partitions(
        &self,
        placement: Placement,
    ) -> impl Iterator<Item = PartitionId> {
        self.legs.as_slice().iter().map(move |leg| placement.of_account(leg.credit))
    }
}

/// Adds a step to the requests for its home and for the partitions of its legs.
pub(crate) fn route(request: &StepRequest, placement: &Placement, messages: &mut [Requests]) {
    let step = &request.step;
    let home = placement.of_id(step.payment.id);
    messages[home.index()].steps.get_or_insert_default().keys.push(*request);
    for (place, partition) in (0..).zip(step.payment.credit_partitions(*placement)) {
        let steps = messages[partition.index()].steps.get_or_insert_default();
        steps.legs.push(LegRequest { step: *step, place });
    }
}
