//! The calls that read the past: a lookup, a page of a feed, and a page of a statement.
//!
//! Like every task, each may be restarted at any step, and may get a
//! response late or twice.

mod cursor;
mod feed;
mod lookup;
mod statement;
mod steps;

use ledger::{CallRef, PartitionId};
use service::Reply;

pub(super) use self::feed::Feed;
pub(super) use self::lookup::Lookup;
pub(super) use self::statement::Statement;
pub(super) use self::steps::Steps;
use crate::message::Response;
use crate::outbox::Outbox;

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
