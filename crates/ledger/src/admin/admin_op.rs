//! What an operator may order, and what the audit log says of it afterwards.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Change, Epoch, OperatorName, Refusal, TransferId};

/// Chosen by the operator and remembered for ever. It has the form of a transfer's ID, but does not use one up.
pub type OrderId = TransferId;

/// Takes effect at most once, however often or late it is sent.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Order {
    pub id: OrderId,
    pub action: Action,
    pub signature: Signature,
}

impl Order {
    /// It is signed by the node that takes the call.
    pub fn new(id: OrderId, action: Action) -> Self {
        Self { id, action, signature: Signature::default() }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Action {
    CutOff,
    Change(Change),
}

/// Who asked, and when. The node that takes a call writes it, from the certificate and its own clock.
/// It is for people to read, and decides nothing.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Signature {
    pub operator: OperatorName,
    pub at_unix_ms: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct AuditEntry {
    /// From 1, with no gap.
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
    /// The order that it carried out. An opening needs none, as its account's number makes it safe to repeat.
    pub fn order(self) -> Option<(OrderId, Action)> {
        match self {
            Self::Changed { id, change, .. } => Some((id, Action::Change(change))),
            Self::CutOff { id, .. } => Some((id, Action::CutOff)),
            Self::Opened { .. } => None,
        }
    }
}
