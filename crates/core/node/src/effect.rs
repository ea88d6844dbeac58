//! What a node asks of the program that runs it.

use ledger::{Divergence, Executor, MemberId, PartitionId, ReceiptPacking, VerifyImage};
use replication::NodeId;
use service::Reply;

use crate::disk::Job;
use crate::{Message, Sealed};

/// Identifies a call. Whoever submits the call chooses it, and uses it to match the reply.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct CallId(pub u64);

#[derive(Debug)]
pub enum Effect {
    Reply(CallId, Sealed<Reply>),
    /// The followers of these members' feeds should ask for their next page.
    FeedsGrew(Vec<MemberId>),
    Send(NodeId, Message),
    Disk(Job),
    /// A partition's state that is no longer needed. Drop it on another thread, because freeing it
    /// would stall execution.
    Discard(Box<Executor>),
    /// An image for a verification. Check it or drop it on another thread.
    VerifyImage(Box<VerifyImage>),
    /// A replica's part of a stable cut for the standby.
    StandbyCut(Box<ledger::StandbyCut>),
    /// Work that a leader would otherwise do itself a little later. Run it on another thread.
    PackReceipt(ReceiptPacking),
    /// This node's replica of the partition may have computed a wrong result. Stop the process, and
    /// do not use the node again. A restart executes the log afresh from the last checkpoint.
    Halt(PartitionId, Divergence),
}

impl Effect {
    pub(crate) fn reply(call: CallId, reply: Reply) -> Self {
        Self::Reply(call, reply.into())
    }
}

// A reply is moved in an effect many times. The compiler moves a larger value by calling `memcpy`.
const _: () = assert!(size_of::<Effect>() <= 128);
