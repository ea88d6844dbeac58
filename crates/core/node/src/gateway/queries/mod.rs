//! The calls that read the past: a lookup, and a page of a feed, of a statement, or of a member's
//! accounts, declines or open holds.
//!
//! Like every task, each may be restarted at any step, and may get a
//! response late or twice.

mod accounts;
mod cursor;
mod declines;
mod feed;
mod holds;
mod lookup;
mod statement;

use ledger::{CallRef, PartitionId};
use serde::Serialize;
use service::{Reply, Sealed};

pub(super) use self::accounts::Accounts;
pub(super) use self::declines::Declines;
#[cfg(feature = "simulation")]
pub use self::feed::cursor_of_a_lost_history;
pub(super) use self::feed::{Feed, LiveFeeds};
pub(super) use self::holds::Holds;
pub(super) use self::lookup::Lookup;
pub(super) use self::statement::Statement;
use crate::gateway::Outbox;
use crate::message::Response;

pub(super) trait HistoryQuery: Send {
    /// Whether `test` holds for any partition that the query needs.
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool;
    /// Sends every request that has not been answered yet.
    fn start(&mut self, origin: CallRef, outbox: &mut Outbox);
    /// Returns the reply to the caller, if this response completes the query.
    fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply>;
}

impl<Q: HistoryQuery + Serialize> HistoryQuery for Sealed<Q> {
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool {
        self.unchecked().involves(test)
    }

    fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        self.change(|query| query.start(origin, outbox))
    }

    fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        self.change(|query| query.on_response(response, origin, outbox))
    }
}
