//! The operations that an operator can request, and the entries that they leave in the audit log.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Change, CutoffNumber, OperatorName, Refusal, Rules, TransferId};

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
/// its own clock. It is only for people to read, and no decision depends on it.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Attribution {
    pub operator: OperatorName,
    pub at_unix_ms: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct AuditEntry {
    /// Entries are numbered from 1, with no gaps.
    pub number: u64,
    pub attribution: Attribution,
    pub action: AuditAction,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum AuditAction {
    Changed {
        id: AdminOpId,
        change: Change,
        refusal: Option<Refusal>,
    },
    CutOff {
        id: AdminOpId,
        cutoff: CutoffNumber,
    },
    /// What one call opened in one partition.
    Opened {
        count: u32,
        lowest: AccountId,
        highest: AccountId,
    },
    /// The ledger was switched to these rules.
    Upgraded {
        rules: Rules,
    },
}

impl AuditAction {
    /// The admin operation that this entry records. An opening and a switch of the rules have none,
    /// because they are idempotent without an ID.
    pub fn admin_op(self) -> Option<(AdminOpId, AdminAction)> {
        match self {
            Self::Changed { id, change, .. } => Some((id, AdminAction::Change(change))),
            Self::CutOff { id, .. } => Some((id, AdminAction::CutOff)),
            Self::Opened { .. } | Self::Upgraded { .. } => None,
        }
    }
}
