//! What steps and the calls of `members` add to the three messages of an epoch. Like plain transfers,
//! they are answered by lists in the order of the requests.

use model::{Leg, MemberId, MemberSums, Payment, PaymentStep, StepOutcome};
use serde::{Deserialize, Serialize};

use crate::messages::CreditVote;
use crate::messages::lists::ShortList;
use crate::{OwnChange, OwnOpening, StepRequest};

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
    pub keys: ShortList<[bool; 24]>,
    pub legs: ShortList<[CreditVote; 16]>,
    pub positions: Vec<MemberSums>,
    pub openings: Vec<OwnChange>,
}

impl StepVotes {
    pub fn with_room_for(asked: &StepRequests) -> Self {
        let (keys, legs) = (
            ShortList::with_capacity(asked.keys.len()),
            ShortList::with_capacity(asked.legs.len()),
        );
        Self { keys, legs, ..Self::default() }
    }
}

/// An outcome is `None` if the request stays undecided.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct StepVerdicts {
    pub keys: ShortList<[Option<StepOutcome>; 32]>,
    pub legs: ShortList<[Option<StepOutcome>; 32]>,
    /// The holds that have expired, if the receiver is their home or has an account that they concern.
    pub expired: Vec<Payment>,
    /// Whether each account must be opened.
    pub openings: Vec<bool>,
}
