//! The operations that an operator can request, and what is stored under their IDs.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use crate::{Change, CutoffNumber, OperatorName, Refusal, Rules, StepKey, TransferId};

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

/// Who sent a batch of openings, and under which ID.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct OpeningBatch {
    /// Every attempt of one batch has the same ID. It decides only between [`crate::OpeningResult::Opened`]
    /// and [`crate::OpeningResult::AlreadyOpen`].
    pub id: Option<NonZeroU64>,
    pub attribution: Attribution,
}

impl OpeningBatch {
    /// How many batches a partition remembers. An import resends a batch for a minute, while its
    /// other batches go on, and this many of them hold 160 million accounts.
    pub const REMEMBERED: usize = 1 << 14;
}

/// A random number chosen by whoever asks for a cut. A cut that carries it was taken after the
/// request.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct CutTag(pub u64);

impl CutTag {
    const RANDOM_BITS: u32 = 40;

    /// This tag with the operator's mark in its first bits.
    pub fn marked_by(self, operator: crate::OperatorName) -> Self {
        let mark = u64::from(crc32fast::hash(operator.to_string().as_bytes()));
        Self(mark << Self::RANDOM_BITS | self.0 & ((1 << Self::RANDOM_BITS) - 1))
    }

    pub fn is_of(self, operator: crate::OperatorName) -> bool {
        self == self.marked_by(operator)
    }

    /// What the tags of one backup's attempts have in common, so that the audit log has it once.
    pub fn backup(self) -> u64 {
        self.0 >> u8::BITS
    }

    pub fn of_next_attempt(self) -> Self {
        Self(self.backup() << u8::BITS | u64::from((self.0 as u8).wrapping_add(1)))
    }
}

/// A random number chosen by whoever asks for a verification.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct VerifyId(pub u64);

/// A switch to later rules. It has no effect if they are in force already, so it may be repeated.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Upgrade {
    pub rules: Rules,
    /// Who asked. Nobody asks for the switch that begins a new ledger, and the audit log omits it.
    pub attribution: Option<Attribution>,
}

impl Upgrade {
    pub fn of_new_ledger(rules: Rules) -> Self {
        Self { rules, attribution: None }
    }
}
