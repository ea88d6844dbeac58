//! The operations that an operator can request, and what is stored under their IDs.

use serde::{Deserialize, Serialize};

use crate::{Change, CutoffNumber, OperatorName, Refusal, StepKey, TransferId};

/// The idempotency key of an admin operation, chosen by the operator and remembered for ever. It
/// has the form of a transfer ID, but only a funding uses one up: see [`crate::Transfer::reservation`].
pub type AdminOpId = TransferId;

/// An admin operation. It is idempotent: it takes effect at most once, however often or late it is
/// sent.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct AdminOp {
    pub id: AdminOpId,
    pub action: AdminAction,
    pub attribution: Attribution,
}

impl AdminOp {
    /// The node that takes the call fills in who asked, and when.
    pub fn new(id: AdminOpId, action: AdminAction) -> Self {
        Self { id, action, attribution: Attribution::default() }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum AdminAction {
    CutOff,
    Change(Change),
}

impl AdminAction {
    /// A withdrawal counts too, because its posting also has the ID of its operation.
    pub fn is_funding(self) -> bool {
        matches!(self, Self::Change(Change::Fund(..) | Change::Withdraw(..)))
    }
}

/// Who asked, and when. The node that takes the call fills it in from the caller's certificate and
/// its own clock. The time is only for people to read.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Attribution {
    pub operator: OperatorName,
    pub at_unix_ms: u64,
}

/// What was done under an ID. It never changes, so any replica may repeat it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum AdminOutcome {
    Changed { id: AdminOpId, change: Change, refusal: Option<Refusal> },
    CutOff { id: AdminOpId, cutoff: CutoffNumber },
    Noted(AdminOpId),
}

impl AdminOutcome {
    pub fn admin_op(self) -> Option<(AdminOpId, AdminAction)> {
        match self {
            Self::Changed { id, change, .. } => Some((id, AdminAction::Change(change))),
            Self::CutOff { id, .. } => Some((id, AdminAction::CutOff)),
            Self::Noted(_) => None,
        }
    }

    pub fn key(self) -> StepKey {
        match self {
            Self::Changed { id, .. } | Self::CutOff { id, .. } => StepKey::of_admin_op(id),
            Self::Noted(id) => StepKey::of_note(id),
        }
    }
}

/// The admin partition's ID index has outcomes under two numbers that no step of a payment has.
impl StepKey {
    pub fn of_admin_op(id: AdminOpId) -> Self {
        Self { id, number: u8::MAX }
    }

    /// A note's ID can be foreseen. If an operation could use it up, the note would never be recorded.
    pub fn of_note(id: AdminOpId) -> Self {
        Self { id, number: u8::MAX - 1 }
    }
}
