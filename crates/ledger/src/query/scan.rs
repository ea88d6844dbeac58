//! Reading postings back from an archive, for a member's `feed` or an account's `statement`.
//!
//! The partition plans a reading from what it holds in memory, and a disk's thread runs it. Records
//! never change, so the reading needs nothing more from the partition, and gives the same on any replica.

use serde::{Deserialize, Serialize};

use crate::query::feed::{FeedExcerpt, FeedReading};
use crate::query::statement::{StatementExcerpt, StatementReading};
use crate::{AccountId, ArchivePosition, Balance, Epoch, MemberId, Posting, Record, TransferId};

/// A posting as its member sees it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Movement {
    pub transfer: TransferId,
    pub account: AccountId,
    /// `None` for a funding: the money came from the issuer, and `transfer` is the operator's order.
    pub counterparty: Option<AccountId>,
    /// Negative for a debit.
    pub change: i64,
    pub balance: Balance,
    /// The first cut-off that holds it.
    pub cutoff: Epoch,
}

impl From<Posting> for Movement {
    fn from(Posting { transfer, account, change, balance, epoch, counterparty, .. }: Posting) -> Self {
        Self { transfer, account, change, balance, cutoff: epoch, counterparty }
    }
}

#[derive(Clone, Debug)]
pub enum Reading {
    Feed(FeedReading),
    Statement(StatementReading),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Excerpt {
    Feed(FeedExcerpt),
    /// The reader's place is not in this history: a recovery or a restore has given it up.
    PlaceLost,
    Statement(StatementExcerpt),
}

impl Reading {
    /// Whose postings it is of.
    pub fn member(&self) -> MemberId {
        match self {
            Self::Feed(reading) => reading.member,
            Self::Statement(reading) => reading.member,
        }
    }

    /// Whether it is for a follower that keeps up. Others may be long, and of records that are cold.
    pub fn is_live(&self) -> bool {
        matches!(self, Self::Feed(reading) if reading.reaches_the_end())
    }

    /// `None` if a record cannot be had, or is not the one that should be there.
    pub fn run(self, record_at: &mut impl FnMut(ArchivePosition) -> Option<Record>) -> Option<Excerpt> {
        match self {
            Self::Feed(reading) => reading.run(record_at),
            Self::Statement(reading) => reading.run(record_at).map(Excerpt::Statement),
        }
    }
}
