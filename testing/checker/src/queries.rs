//! The events of a history that record queries of the past: lookups, and the pages of feeds.

use model::{CutoffNumber, Decision, MemberId, Movement, TransferId};
use serde::{Deserialize, Serialize};
use service::{Caller, Reply};

use crate::Time;

/// A lookup that was answered. One without a final answer changes nothing, so it need not be
/// recorded.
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
            Reply::UnknownTransfer | Reply::FundingId => Some(Self::Nothing),
            Reply::Forbidden => Some(Self::Forbidden),
            _ => None,
        }
    }
}

/// A page of a member's feed. A history has one reader for each member. The reader starts at the
/// beginning of the feed, continues from each page's cursor, and leaves out the postings of
/// accounts that the history does not cover.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Page {
    pub member: MemberId,
    /// The page's sequence number in this member's feed.
    pub number: u32,
    pub answered: Time,
    pub postings: Vec<Movement>,
    pub complete_through: CutoffNumber,
    /// True if no transfer had been in flight for some time, no hold was waiting its turn to expire,
    /// and the node said that the feed had no more. No posting may then be missing.
    pub is_last: bool,
}
