//! The operations that an operator can request, and the entries that they leave in the audit log.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Change, Epoch, OperatorName, Refusal, TransferId};

/// The idempotency key of an admin operation, chosen by the operator and remembered for ever. It
/// has the form of a transfer ID, but does not use one up.
pub type OrderId = TransferId;

/// An admin operation. It is idempotent: it takes effect at most once, however often or late it is
/// sent.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Order {
    pub id: OrderId,
    pub action: Action,
    pub signature: Signature,
}

impl Order {
    /// The node that takes the call fills in who asked, and when.
    pub fn new(id: OrderId, action: Action) -> Self {
        Self { id, action, signature: Signature::default() }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Action {
    CutOff,
    Change(Change),
}

/// Who asked, and when. The node that takes the call fills it in from the caller's certificate and
/// its own clock. It is only for people to read, and no decision depends on it.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Signature {
    pub operator: OperatorName,
    pub at_unix_ms: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct AuditEntry {
    /// Entries are numbered from 1, with no gaps.
    pub number: u64,
    pub signature: Signature,
    pub deed: Deed,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Deed {
    Changed {
        id: OrderId,
        change: Change,
        refusal: Option<Refusal>,
    },
    CutOff {
        id: OrderId,
        cutoff: Epoch,
    },
    /// What one call opened in one partition.
    Opened {
        count: u32,
        lowest: AccountId,
        highest: AccountId,
    },
}

impl Deed {
    /// The admin operation that this entry records. An opening has none, because the account's
    /// number already makes it idempotent.
    pub fn order(self) -> Option<(OrderId, Action)> {
        match self {
            Self::Changed { id, change, .. } => Some((id, Action::Change(change))),
            Self::CutOff { id, .. } => Some((id, Action::CutOff)),
            Self::Opened { .. } => None,
        }
    }
}
