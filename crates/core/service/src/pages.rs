//! Paginated reads of postings: a member's feed, and an account's statement.

use model::{AccountId, CutoffNumber, Line, MemberId, Notice, Period, Rest, TimeSpan};
use serde::Serialize;

/// The most postings in a page.
pub const PAGE_MAX: u16 = 1_000;

/// An opaque token that says where the next page starts. Any node accepts it, and only nodes can
/// create one. An empty cursor means the beginning.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize)]
pub struct Cursor(pub String);

#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub struct FeedQuery {
    pub member: MemberId,
    pub after: Cursor,
    /// The most postings and notices to return, from 1 to [`PAGE_MAX`].
    pub limit: u16,
}

/// What the API has seen of the reader of a live feed.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub struct ReaderPace {
    /// The most pages to return. A call takes about as long for many as for one, so a reader that is behind gets many.
    pub pages: u16,
    /// Whether the reader takes its pages as fast as they come. If its feed is behind, the ledger is then to blame.
    pub is_prompt: bool,
}

impl ReaderPace {
    /// The most postings and notices that one call returns, in all its pages.
    pub const ITEMS_MAX: u16 = 16 * PAGE_MAX;
}

impl Default for ReaderPace {
    fn default() -> Self {
        Self { pages: 1, is_prompt: false }
    }
}

/// Each account's postings come in order. There is no order between accounts.
#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub struct FeedPage {
    /// The holds that have opened, or have ended without a posting. Read them before the postings.
    pub notices: Vec<Notice>,
    pub postings: Vec<Line>,
    pub next: Cursor,
    /// Whether more postings may be available at once.
    pub more: bool,
    /// This page and the earlier pages hold every posting up to this cut-off. It is 0 while `more`
    /// is true.
    pub complete_through: CutoffNumber,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub struct StatementQuery {
    pub account: AccountId,
    pub period: Period,
    pub span: TimeSpan,
    pub cursor: Cursor,
    /// The most postings to return, from 1 to [`PAGE_MAX`].
    pub limit: u16,
}

/// A page of postings, newest first. A page can be empty before the end of the statement, while the
/// scan skips postings that are later than the period.
#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub struct StatementPage {
    pub postings: Vec<Line>,
    pub rest: Rest<Cursor>,
    /// Whether the period or the span was over when the first page was read.
    pub is_final: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub enum BadCursor {
    /// This ledger did not issue the cursor for this query.
    Invalid,
    /// The cursor points into a history that a disaster recovery or a restore has since replaced.
    Lost,
}
