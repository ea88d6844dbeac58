//! What a gateway asks of a partition, and the decisions that a partition remembers of such requests.
//!
//! `preparation` derives a post, a void or a return from the earlier steps. `rows` and `codec` encode requests
//! quickly.

pub(crate) mod codec;
pub(crate) mod own;
pub(crate) mod preparation;
pub(crate) mod rows;

use model::{
    AdminOutcome, ArchiveOffset, Decision, PaymentStep, Placement, StepDecision, StepDigest,
    Timestamp, Transfer,
};
use serde::{Deserialize, Serialize};

/// Identifies the client call that started some work, so that the answer can be routed back to it.
/// It plays no part in deduplication.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct CallRef(#[serde(with = "model::encoding::fixed::word")] pub u64);

impl CallRef {
    /// The number of the node whose gateway has the call.
    pub fn gateway(self) -> u8 {
        (self.0 >> 56) as u8
    }
}

/// A transfer whose caller has already been authorized to make it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Request {
    pub transfer: Transfer,
    pub origin: CallRef,
    /// The archive of the ID's partition holds no decision for the ID below this offset. The
    /// gateway looks that up before it logs the request, because execution must never wait for a
    /// disk.
    pub absent_below: ArchiveOffset,
}

/// A step whose caller has already been authorized to take it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct StepRequest {
    pub step: PaymentStep,
    pub origin: CallRef,
    /// As [`Request::absent_below`], for the step's own key.
    pub absent_below: ArchiveOffset,
    /// Every step but the first has one.
    pub basis: Option<Basis>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Basis {
    /// The number of the earlier step.
    pub number: u8,
    pub digest: StepDigest,
    /// Where its record is, if the archive supplied it.
    pub at: Option<ArchiveOffset>,
    /// If it is a hold, when that expires. The payer's partition finds the hold by this.
    pub expires: Option<Timestamp>,
}

impl Basis {
    pub fn of(earlier: &StepDecision, at: Option<ArchiveOffset>, placement: &Placement) -> Self {
        let (number, digest) = (earlier.step.key().number, earlier.digest(placement));
        Self { number, digest, at, expires: earlier.expires() }
    }
}

/// A decision, and the call that caused it. Any other call with that ID gets it as a replay.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct DecisionNotice {
    pub decision: Decision,
    /// This is `None` if the decision was read from the archive, which does not keep the call.
    pub origin: Option<CallRef>,
}

/// A step's decision, and the call that caused it. Any other call gets it as a replay.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct RecentStep {
    pub decision: StepDecision,
    /// No call causes an expiry.
    pub origin: Option<CallRef>,
}

impl From<DecisionNotice> for RecentStep {
    fn from(DecisionNotice { decision, origin }: DecisionNotice) -> Self {
        Self { decision: decision.into(), origin }
    }
}

/// What was done under an ID, and the call that caused it. Any other call gets it as a replay.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct RecentOutcome {
    pub outcome: AdminOutcome,
    /// The archive does not keep the call.
    pub origin: Option<CallRef>,
}
