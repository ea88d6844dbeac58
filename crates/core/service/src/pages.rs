//! Asking for postings, a page at a time: a member's feed, and an account's statement.

use ledger::{AccountId, CutoffNumber, MemberId, Movement, Period, Rest};

/// The most postings in a page.
pub const PAGE_MAX: u16 = 1_000;

/// Says where the next page goes on, to any node. Only nodes can make or read one. Empty at the
/// beginning.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Cursor(pub String);

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct FeedQuery {
    pub member: MemberId,
    pub after: Cursor,
    /// From 1 to [`PAGE_MAX`].
    pub limit: u16,
}

/// Each account's postings come in order. There is no order between accounts.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct FeedPage {
    pub postings: Vec<Movement>,
    pub next: Cursor,
    /// There may be more to be had at once.
    pub more: bool,
    /// This page and those before it hold every posting of this cut-off. It is 0 while there is
    /// `more`.
    pub complete_through: CutoffNumber,
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct StatementQuery {
    pub account: AccountId,
    pub period: Period,
    pub cursor: Cursor,
    /// From 1 to [`PAGE_MAX`].
    pub limit: u16,
}

/// Newest first. A page may be empty before the end, while later postings are passed over.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct StatementPage {
    pub postings: Vec<Movement>,
    pub rest: Rest<Cursor>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum BadCursor {
    /// This ledger did not give it out for this query.
    Invalid,
    /// It follows a posting that a recovery or a restore has since given up.
    Lost,
}
