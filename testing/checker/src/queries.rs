//! What clients were told of the past: lookups, and the pages of feeds.

use ledger::{CutoffNumber, Decision, MemberId, Movement, TransferId};
use serde::{Deserialize, Serialize};
use service::{Caller, Reply};

use crate::Time;

/// One without a final answer changes nothing, and need not be recorded.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Lookup {
    pub caller: Caller,
    pub id: TransferId,
    pub sent: Time,
    pub answered: Time,
    pub found: Found,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Found {
    Decision(Decision),
    Nothing,
    Forbidden,
}

impl Found {
    pub fn of(reply: &Reply) -> Option<Self> {
        match reply {
            Reply::Decision(decision) => Some(Self::Decision(**decision)),
            Reply::UnknownTransfer => Some(Self::Nothing),
            Reply::Forbidden => Some(Self::Forbidden),
            _ => None,
        }
    }
}

/// A page of a member's feed. A history has one reader for each member, which starts at the
/// beginning, goes on from each page's cursor, and leaves out the postings of accounts that are not
/// the history's.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Page {
    pub member: MemberId,
    /// Orders this member's pages.
    pub number: u32,
    pub answered: Time,
    pub postings: Vec<Movement>,
    pub complete_through: CutoffNumber,
    /// The cluster had long been at rest, and said that there was no more. So nothing may be
    /// missing.
    pub is_last: bool,
}
