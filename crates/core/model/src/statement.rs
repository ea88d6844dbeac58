//! The lines of a feed or a statement, and the period that a statement covers.

use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::{AccountId, Balance, CutoffNumber, Posting, PostingDetail, Timestamp, TransferId};

/// A posting as its member sees it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Movement {
    pub transfer: TransferId,
    pub account: AccountId,
    /// This is `None` for a funding or a withdrawal. The other side is then the issuer, and `transfer`
    /// is the ID of the admin operation.
    pub counterparty: Option<AccountId>,
    /// Negative for a debit.
    pub change: i64,
    pub balance: Balance,
    /// The first cut-off that holds it.
    pub cutoff: CutoffNumber,
    /// The settlement time.
    pub time: Timestamp,
}

impl From<Posting> for Movement {
    fn from(
        Posting { transfer, account, change, balance, cutoff, time, counterparty, .. }: Posting,
    ) -> Self {
        Self { transfer, account, change, balance, cutoff, time, counterparty }
    }
}

/// A posting, with its detail unless it is a funding's or a plain transfer's.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Line {
    pub movement: Movement,
    pub detail: Option<Box<PostingDetail>>,
    /// Whether an operator made the payment in a member's name. Only a feed says so.
    pub by_operator: bool,
}

impl From<Movement> for Line {
    fn from(movement: Movement) -> Self {
        Self { movement, detail: None, by_operator: false }
    }
}

impl Deref for Line {
    type Target = Movement;

    fn deref(&self) -> &Movement {
        &self.movement
    }
}

impl From<(&Posting, Option<&PostingDetail>)> for Line {
    fn from((&posting, detail): (&Posting, Option<&PostingDetail>)) -> Self {
        Self { movement: posting.into(), detail: detail.copied().map(Box::new), by_operator: false }
    }
}

/// The postings after one cut-off, up to and including another. Cut-off 0 is the beginning.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Period {
    pub after: CutoffNumber,
    pub through: Option<CutoffNumber>,
}

/// What follows a page of a statement.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Rest<Place> {
    From(Place),
    /// The statement is complete. This was the balance before its oldest posting.
    OpeningBalance(Balance),
}
