//! Copies a partition's oldest local segment to every object store.
//!
//! Invariant: what is uploaded is under a durable checkpoint here and at a peer in the other site, and
//! is the same in both. An object is never replaced, so one replica's wrong bytes must not get there.

use ledger::{ArchiveBatch, ArchiveOffset, PartitionId, Record, Uploaded, Watermark};
use objects::{CONTENT_LEN, SEGMENT_LEN};
use replication::NodeId;

use super::Deferred;
use crate::archive::{Archive, id_table, series, sound_records};
use crate::control::Pacer;
use crate::partitions::{PartitionFiles, Storage};
use crate::state_transfer;

/// A segment is read in steps, so that the log's sync never waits for all of it. That leaves the time for
/// one uploader to follow 250,000 transfers a second.
const READ_STEP_LEN: u64 = 1 << 20;
const READ_BYTES_PER_SECOND: u64 = 400_000_000;

pub(super) fn upload(
    storage: &Storage,
    partition: PartitionId,
    after: &Watermark,
    ledger: u128,
    peer: NodeId,
) -> Result<Uploaded, Deferred> {
    let (stores, segment) = (storage.remote.stores()?, after.segments());
    let files = storage.get(partition).filter(|it| is_checkpointed(it, segment));
    let files = files.ok_or(Deferred::NoCheckpoint)?;
    // These two come before the segment is read, because an outage has them fail again and again.
    if let Some((name, Some(fault))) = stores.faults().into_iter().find(|(_, it)| it.is_some()) {
        return Err(Deferred::Store(name, fault));
    }
    let theirs = state_transfer::ask_digest(&*storage.peers, peer, partition, after)?;
    let theirs = theirs.ok_or(Deferred::PeerIsBehind)?;
    let (bytes, end) = content(storage, &files, after)?;
    // A partition cannot leave while its files are held.
    drop(files);
    if theirs != objects::digest(&bytes) {
        return Err(Deferred::PeerDiffers);
    }
    stores.upload(series(ledger, partition).name(segment), &bytes)?;
    Ok(Uploaded::new(ledger, after.offset(), end))
}

fn is_checkpointed(files: &PartitionFiles, segment: u64) -> bool {
    segment < files.checkpoints.newest().map_or(0, |it| it.header().archive_end.0) / SEGMENT_LEN
}

/// The hash of what this replica would upload, if it has all of that intact under a checkpoint.
pub fn digest(storage: &Storage, files: &PartitionFiles, after: &Watermark) -> Option<[u8; 32]> {
    content(storage, files, after).ok().map(|(bytes, _)| objects::digest(&bytes))
}

/// The segment after the watermark with its table, and where its last whole record ends.
fn content(
    storage: &Storage,
    files: &PartitionFiles,
    after: &Watermark,
) -> Result<(Vec<u8>, ArchiveOffset), Deferred> {
    let (key, segment) = (storage.remote.stores()?.table_key(), after.segments());
    if !is_checkpointed(files, segment)
        || files
            .archive
            .meets_gap(after.offset().0..(segment + 1) * SEGMENT_LEN + Record::LEN_MAX as u64)
    {
        return Err(Deferred::NoCheckpoint);
    }
    let mut pacer = Pacer::new(&storage.control, READ_BYTES_PER_SECOND);
    let mut bytes = Vec::with_capacity(CONTENT_LEN as usize);
    for at in (segment * SEGMENT_LEN..(segment + 1) * SEGMENT_LEN).step_by(READ_STEP_LEN as usize) {
        let read = files.archive.read_bytes(at..at + READ_STEP_LEN, Some(&storage.remote));
        let step = ArchiveOffset(at)..ArchiveOffset(at + READ_STEP_LEN);
        bytes.extend(read.inspect_err(|_| _ = files.archive.check(step, &storage.control))?);
        pacer.spend(READ_STEP_LEN as usize)?;
    }
    let records = records_ending_in(storage, &files.archive, after, &bytes)?;
    bytes.extend(id_table::build(key, segment, &records.decisions));
    Ok((bytes, records.end()))
}

/// Checks every record that has a byte in the segment after the watermark, and returns those that do not
/// run on into the next.
fn records_ending_in(
    storage: &Storage,
    archive: &Archive,
    after: &Watermark,
    segment: &[u8],
) -> Result<ArchiveBatch, Deferred> {
    let (from, start) = (after.offset(), after.segments() * SEGMENT_LEN);
    if start.checked_sub(from.0).is_none_or(|before| before > Record::LEN_MAX as u64) {
        return Err(Deferred::Damaged);
    }
    let (end, read) =
        (start + SEGMENT_LEN, |range| archive.read_bytes(range, Some(&storage.remote)));
    let whole = sound_records(from, [&read(from.0..start)?, segment].concat());
    let last = whole.end();
    let straddling = read(last.0..archive.confirmed().0.min(last.0 + Record::LEN_MAX as u64))?;
    if last.0 < end && !Record::decode(&straddling, last).is_ok_and(|it| last.0 + it.1 as u64 > end)
    {
        archive.check(last..ArchiveOffset(last.0 + 1), &storage.control);
        return Err(Deferred::Damaged);
    }
    Ok(whole)
}
