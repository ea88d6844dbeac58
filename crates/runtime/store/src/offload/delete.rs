//! Deletes a replica's own copies of the segments that the log says are in every object store.
//!
//! Invariant: the watermark here never passes a checkpoint that this disk could go back to. The records
//! after a checkpoint are compared with a replay, and may be replaced, which needs them on the disk.
//!
//! Invariant: it never passes the stored ID index either. A start would otherwise need the stores before
//! it could call any ID new.

use std::io;

use ledger::{PartitionId, Watermark};
use node::disk::Done;
use node::offloading::Outcome;
use objects::SEGMENT_LEN;

use super::Deferred;
use crate::archive::object_name;
use crate::fallback;
use crate::partitions::{PartitionFiles, Storage};

/// The outer error means that a write to this disk has failed.
pub fn delete(
    storage: &Storage,
    partition: PartitionId,
    logged: &Watermark,
) -> io::Result<Result<(), Deferred>> {
    let Some(files) = storage.get(partition) else { return Ok(Err(Deferred::NoCheckpoint)) };
    if logged.offset() <= files.archive.watermark().offset() {
        return Ok(Ok(()));
    }
    if let Err(deferred) = check(storage, &files, logged) {
        return Ok(Err(deferred));
    }
    if !files.archive.store_index_through(logged.offset())? {
        return Ok(Err(Deferred::IndexIsBehind));
    }
    files.archive.offload(logged, &storage.reaper).map(Ok)
}

fn check(storage: &Storage, files: &PartitionFiles, logged: &Watermark) -> Result<(), Deferred> {
    let (partition, stored) = (files.archive.partition, files.archive.watermark());
    // A start goes back as far as the lowest file, if those above it are damaged.
    let lowest = files.checkpoints.newest().map(|it| it.files()[0].header.archive_end);
    if lowest < Some(logged.offset()) {
        ask_for_checkpoint(storage, files, logged)?;
        return Err(Deferred::NoCheckpoint);
    }
    // This comes second, so that a fallback made meanwhile is of a checkpoint that has passed above.
    if !fallback::list(&storage.data_dir, partition)?.is_empty() {
        return Err(Deferred::Fallback);
    }
    // The uploader's word is not enough. A store may have been wiped since, or may be a folder that
    // only the uploader sees. If a recovery has cut uploads off the log, older segments have new names too.
    let is_new = |&segment: &u64| {
        segment >= stored.offset().0 / SEGMENT_LEN
            || stored.uploader_of(segment) != logged.uploader_of(segment)
    };
    // The gap may have years of segments, and no copy of those is deleted here.
    let (gap, count) =
        (files.archive.gap().unwrap_or_default(), logged.offset().0.div_ceil(SEGMENT_LEN));
    let absent = gap.start.0.div_ceil(SEGMENT_LEN)..(gap.end.0 / SEGMENT_LEN).min(count - 1);
    for segment in (0..count).rev().take_while(is_new).filter(|it| !absent.contains(it)) {
        storage.control.check()?;
        let name = object_name(logged, partition, segment).ok_or(Deferred::Damaged)?;
        storage.remote.stores()?.probe(name)?;
    }
    Ok(())
}

/// Asks for a whole image, unless that would write over half as much as the archive has gained since the
/// last. Otherwise the deletion could wait for a dozen checkpoints, and in an idle ledger for ever.
fn ask_for_checkpoint(
    storage: &Storage,
    files: &PartitionFiles,
    logged: &Watermark,
) -> io::Result<()> {
    if let Some(stack) = files.checkpoints.newest()
        && let lowest = &stack.files()[0]
        && files.archive.confirmed().0 < lowest.header.archive_end.0 + 2 * lowest.len()?
    {
        return Ok(());
    }
    files.checkpoints.want_whole_from(logged.offset());
    storage.control.done(Done::Offloaded(Outcome::NeedsCheckpoint(files.archive.partition)));
    Ok(())
}
