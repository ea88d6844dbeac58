//! The output of this crate: the I/O that it asks its caller to perform.

use crate::disk::{LogRead, LogWrite};
use crate::packet::Packet;
use crate::topology::{GroupId, NodeId};

/// Something that the caller must do, or be told, as a result of `Replicator::poll`.
#[derive(Debug)]
pub enum Effect {
    Send(NodeId, Packet),
    /// Answer with `log_written`.
    WriteLog(LogWrite),
    /// Answer with `log_read`.
    ReadLog(LogRead),
    /// This replica is too far behind to catch up from the leader's log, and needs a state
    /// transfer. Answer with `checkpoint_fetched` or `fetch_failed`. Only one is in flight at a
    /// time.
    FetchCheckpoint {
        group: GroupId,
        from: NodeId,
        /// Whether the old history may be left for later. Report it with `set_missing_history` first.
        may_defer_history: bool,
    },
    /// This node has been given a replica of the group, and needs a place for it on its disk.
    /// Answer with `held`.
    Hold(GroupId),
    /// This node has no replica of the group, and must delete any files that it has for it. Answer
    /// with `released`.
    Release(GroupId),
}
