//! The output of a node: what it asks its host to do.

use ledger::{Partition, VerifyImage};
use replication::NodeId;
use service::Reply;

use crate::disk::Job;
use crate::{ApplyTask, Message};

/// Identifies a call. Whoever submits the call chooses it, and uses it to match the reply.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct CallId(pub u64);

#[derive(Debug)]
pub enum Effect {
    Reply(CallId, Reply),
    Send(NodeId, Message),
    Disk(Job),
    /// Run the task on another thread, and return it with [`Input::Applied`](crate::Input::Applied).
    Apply(ApplyTask),
    /// A ledger state that is no longer needed. Drop it on another thread, because freeing it would
    /// stall the event loop.
    Discard(Box<Partition>),
    /// An image for a verification. Check it or drop it on another thread.
    VerifyImage(Box<VerifyImage>),
}
