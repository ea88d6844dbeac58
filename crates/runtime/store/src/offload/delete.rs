//! Deletes a replica's own copies of the segments that the log says are in every object store.
//!
//! Invariant: the watermark here never passes the stored checkpoint, a lower file of it that the log
//! continues, or a fallback. The records after a checkpoint are compared with a replay, and may be replaced,
//! which needs them on the disk. A start that damage takes further back needs a peer's checkpoint anyway.
//!
//! Invariant: it never passes the stored ID index either. A start would otherwise need the stores before
//! it could call any ID new. The exception is a gap for which no peer has an index, which needs them anyway.

use std::io;

use ledger::{ArchiveOffset, PartitionId, Watermark};
use node::disk::Done;
use node::offloading::Outcome;
use objects::SEGMENT_LEN;
use replication::GroupId;

use super::Deferred;
use crate::archive::object_name;
use crate::checkpoint::Stack;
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
    if let Err(deferred) = make_way(storage, &files, logged, false)? {
        return Ok(Err(deferred));
    }
    if !files.archive.store_index_through(logged.offset())? {
        return Ok(Err(Deferred::IndexIsBehind));
    }
    files.archive.offload(logged, &storage.reaper).map(Ok)
}

/// Closes a gap that lies wholly in the stores, and returns whether it did. The index is then rebuilt from
/// them, which is far slower than copying a peer's, so call it only if no peer can help.
///
/// A site that serves after a recovery keeps its fallbacks until the other has caught up, and none can
/// catch up from a replica with a gap. So there the fallbacks give way, once nothing else is in the way.
pub fn leave_gap_to_stores(storage: &Storage, files: &PartitionFiles) -> io::Result<bool> {
    let Some(watermark) = files.archive.watermark_above_gap() else { return Ok(false) };
    // The outage is 0 until the node has said what it needs.
    let wanted = storage.fallbacks.wanted.lock().fallbacks;
    if make_way(storage, files, &watermark, wanted.outage > 0 && !wanted.are_needed)?.is_err() {
        return Ok(false);
    }
    files.archive.offload(&watermark, &storage.reaper).map(|()| true)
}

/// As [`check`], but first deletes fallbacks that alone keep a gap open, if they `may_go` or began with an empty
/// disk. Those would last until the site has caught up, which it cannot do while its new machines have gaps.
fn make_way(
    storage: &Storage,
    files: &PartitionFiles,
    logged: &Watermark,
    may_go: bool,
) -> io::Result<Result<(), Deferred>> {
    let (checked, partition) = (check(storage, files, logged), files.archive.partition);
    let was_empty =
        || fallback::begin_with_an_empty_disk(&storage.data_dir, partition).is_ok_and(|it| it);
    if matches!(checked, Err(Deferred::Fallback))
        && files.archive.gap().is_some_and(|gap| gap.start < logged.offset())
        && (may_go || was_empty())
        && check_stores(storage, files, logged).is_ok()
    {
        fallback::release(storage, partition)?;
        return Ok(check(storage, files, logged));
    }
    Ok(checked)
}

fn check(storage: &Storage, files: &PartitionFiles, logged: &Watermark) -> Result<(), Deferred> {
    let partition = files.archive.partition;
    let stack = files.checkpoints.newest();
    let checkpointed = stack.as_ref().map(|it| it.header().archive_end);
    if checkpointed < Some(logged.offset()) {
        storage.control.done(Done::Offloaded(Outcome::NeedsCheckpoint(partition)));
        return Err(Deferred::NoCheckpoint);
    }
    if stack.is_some_and(|it| could_replay_below(storage, partition, &it, logged.offset())) {
        return Err(Deferred::ReplicaIsBehind);
    }
    // This comes later, so that a fallback made meanwhile is of a checkpoint that has passed above.
    if !fallback::list(&storage.data_dir, partition)?.is_empty() {
        return Err(Deferred::Fallback);
    }
    check_stores(storage, files, logged)
}

fn check_stores(
    storage: &Storage,
    files: &PartitionFiles,
    logged: &Watermark,
) -> Result<(), Deferred> {
    let (partition, stored) = (files.archive.partition, files.archive.watermark());
    // The uploader's word is not enough. A store may have been wiped since, or may be a folder that
    // only the uploader sees. If a recovery has cut uploads off the log, older segments have new names too.
    let is_new = |&segment: &u64| {
        segment >= stored.offset().0 / SEGMENT_LEN
            || stored.uploader_of(segment) != logged.uploader_of(segment)
    };
    // The gap may have years of segments, and no copy of those is deleted here.
    let gap = files.archive.gap().unwrap_or_default();
    let is_absent = |segment: u64| {
        let bytes = stored.offset().0.max(segment * SEGMENT_LEN)
            ..logged.offset().0.min((segment + 1) * SEGMENT_LEN);
        !bytes.is_empty() && gap.start.0 <= bytes.start && bytes.end <= gap.end.0
    };
    let (stores, count) = (storage.remote.stores()?, logged.offset().0.div_ceil(SEGMENT_LEN));
    let name = |segment| object_name(logged, partition, segment).ok_or(Deferred::Damaged);
    for segment in (0..count).rev().take_while(is_new).filter(|&it| !is_absent(it)) {
        storage.control.check()?;
        stores.probe(name(segment)?)?;
    }
    // One store is enough for those, or no new machine could become whole after the loss of a site.
    if is_absent(count - 1) {
        stores.read(name(count - 1)?, 0..1)?;
    }
    Ok(())
}

/// Whether the log continues one of the stack's files that ends below this offset. A log reaches back to the
/// oldest checkpoint in its group, so this lasts only while a peer is down or behind.
fn could_replay_below(
    storage: &Storage,
    partition: PartitionId,
    stack: &Stack,
    offset: ArchiveOffset,
) -> bool {
    let mut below = stack.files().iter().filter(|it| it.header.archive_end < offset);
    below.any(|it| storage.log.lists(GroupId(partition.0), it.header.applied.index + 1))
}
