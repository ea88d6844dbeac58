//! The calls that ask about the past: a lookup, a page of a feed, a page of a statement.
//!
//! None of them sends anything that could be logged. Like every task, each may be started again at
//! any step, and may hear an answer late or twice.

mod cursor;
mod feed;
mod lookup;
mod statement;

use ledger::{CallRef, PartitionId};
use service::Reply;

pub(super) use self::feed::Feed;
pub(super) use self::lookup::Lookup;
pub(super) use self::statement::Statement;
use crate::message::Response;
use crate::outbox::Outbox;

pub(super) trait Query: Send {
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool;
    /// Sends whatever is unanswered.
    fn start(&self, origin: CallRef, mail: &mut Outbox);
    fn hear(&mut self, answer: Response, origin: CallRef, mail: &mut Outbox) -> Option<Reply>;
}
