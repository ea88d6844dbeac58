//! What a node asks of its disk. `store` does these jobs on files, and the simulator in memory.
//!
//! A job that cannot be done because the disk is full or failing stops the process: there is no
//! `Done` for it.

use ledger::{
    ArchiveBatch, ArchiveOffset, CallRef, CheckpointImage, Decision, MemberId, Partition,
    PartitionId, Scan, ScanResult, TransferId,
};
use replication::disk::{Entry, LogRead, LogWrite, StoredLog};
use replication::{Applied, NodeId};

use crate::Time;

#[derive(Debug)]
pub enum Job {
    WriteLog(LogWrite),
    ReadLog(LogRead),
    /// Appends to a partition's archive. Batches come in order and leave no gap. Bytes that the
    /// archive holds already are the same bytes, and are skipped. Nothing need be durable before
    /// the next checkpoint.
    Archive(PartitionId, ArchiveBatch),
    LookUp(Vec<Lookup>),
    /// Runs readings, which see every batch that came before them.
    ReadArchive(Vec<(ArchiveRead, Scan)>),
    /// Makes the archive durable up to the image's end of it, and then the checkpoint, unless a
    /// later one is stored. A node has one of these in flight at a time.
    Checkpoint {
        partition: PartitionId,
        applied: Applied,
        image: CheckpointImage,
    },
    /// Copies a peer's newest checkpoint and the part of its archive that is missing here, and
    /// makes both durable. A checkpoint older than the one stored here is a failure.
    Fetch {
        partition: PartitionId,
        from: NodeId,
    },
    /// Makes an empty place for a partition that has come to this node.
    Hold(PartitionId),
    /// Deletes a partition's checkpoint and archive, if there are any, after the batches that came
    /// before. Its log has been cleared, and no other job for it is in flight.
    Release(PartitionId),
}

#[derive(Debug)]
pub enum Done {
    /// With how long the disk took. The node may hear of it much later, if its own turns are long.
    LogWritten(Time),
    LogRead(LogRead, Vec<Entry>),
    /// Lookups now see the archive up to this position. One of these may stand for many batches,
    /// and they need come no more often than once for each MiB.
    Archived(PartitionId, ArchiveOffset),
    /// Every lookup is answered once, in any order and grouping.
    LookedUp(Vec<(Lookup, LookupResult)>),
    /// Likewise for readings. One that met with damage has no excerpt.
    ArchiveRead(Vec<(ArchiveRead, Option<ScanResult>)>),
    Checkpointed {
        partition: PartitionId,
        index: u64,
    },
    /// Sent now and then during a fetch.
    Fetching {
        partition: PartitionId,
        bytes_done: u64,
        bytes_total: u64,
    },
    Fetched(Box<Checkpoint>),
    FetchFailed(PartitionId),
    Held(PartitionId),
    Released(PartitionId),
}

/// Asks the archive of an ID's home for its decision.
#[derive(Clone, Copy, Debug)]
pub struct Lookup {
    pub partition: PartitionId,
    pub id: TransferId,
    /// The asker's own, returned untouched.
    pub token: u64,
}

/// Names a reading, and is returned untouched.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveRead {
    pub partition: PartitionId,
    pub origin: CallRef,
    pub member: MemberId,
    /// It must not wait behind readings that are not. See [`Scan::is_live`].
    pub live: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum LookupResult {
    Decided(Decision),
    /// No record before this position decides the ID. Settling at most once rests on this.
    AbsentBelow(ArchiveOffset),
    /// The archive is damaged or being repaired, and cannot say.
    Unreadable,
}

#[derive(Debug)]
pub struct Checkpoint {
    pub applied: Applied,
    pub ledger: Partition,
}

/// What a start finds. Each archive reaches at least as far as its checkpoint.
#[derive(Debug, Default)]
pub struct Stored {
    pub log: StoredLog,
    pub checkpoints: Vec<Checkpoint>,
}
