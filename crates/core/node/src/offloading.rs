//! The settings of object storage, and the steps that `offloader` asks of the disk.

use ledger::{ArchiveOffset, PartitionId, Uploaded, Watermark};
use replication::NodeId;
use service::ObjectsStatus;

use crate::Time;

/// The settings of a node that has object stores.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How many bytes of the newest records stay on the disk, in all partitions together.
    pub keep_local: u64,
    pub segment_len: u64,
    /// How long it takes until a step that was put off, or whose command was lost, is tried again.
    pub retry_after: Time,
}

impl Settings {
    /// How much of `keep_local` each partition gets, on a node that holds this many.
    pub(crate) fn share(&self, partitions: usize) -> u64 {
        self.keep_local / partitions.max(1) as u64
    }

    /// A record cannot leave the disk before a checkpoint covers it, so a partition needs one whenever its
    /// archive has grown by this much.
    pub(crate) fn checkpoint_every(&self, partitions: usize) -> u64 {
        self.share(partitions).max(self.segment_len)
    }
}

/// Each kind is answered once, and a node has at most one of each in flight. The partition may have left
/// the node meanwhile.
#[derive(Debug)]
pub enum Step {
    /// Uploads the segment after the watermark, if a checkpoint covers it both here and at `peer`, and
    /// both have the same bytes. The peer is in the other site, so no recovery gives those bytes up.
    Upload { partition: PartitionId, after: Watermark, ledger: u128, peer: NodeId },
    /// Deletes the segments below the watermark, if no checkpoint or fallback on this disk ends below it,
    /// and this machine finds them in every store.
    Delete(PartitionId, Watermark),
    /// Asks how the stores are, and names the objects that this node looks after from now on.
    Inspect(Vec<(PartitionId, Watermark)>),
}

/// The result of a [`Step`]. An error says why it was put off.
#[derive(Debug)]
pub enum Outcome {
    Uploaded(PartitionId, Result<Uploaded, String>),
    /// The offset is where the records on the disk now begin.
    Deleted(PartitionId, ArchiveOffset, Result<(), String>),
    Inspected(ObjectsStatus),
    /// Comes before the result of a deletion that only a new checkpoint can let through.
    NeedsCheckpoint(PartitionId),
}
