//! Copies a partition's oldest local segment to every object store.
//!
//! Invariant: what is uploaded is under a durable checkpoint here and at a peer in the other site, and
//! is the same in both. An object is never replaced, so one replica's wrong bytes must not get there.

use std::io;

use ledger::{ArchiveOffset, PartitionId, Record, Uploaded, Watermark};
use objects::SEGMENT_LEN;
use replication::NodeId;

use super::Deferred;
use crate::archive::{Archive, Remote, series};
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
    let theirs = state_transfer::ask_digest(&*storage.peers, peer, partition, segment)?;
    let theirs = theirs.ok_or(Deferred::PeerIsBehind)?;
    let bytes = checkpointed_segment(storage, &files, segment)?.ok_or(Deferred::NoCheckpoint)?;
    let end = last_record_end(&files.archive, &storage.remote, after, &bytes)?;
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

pub fn checkpointed_segment(
    storage: &Storage,
    files: &PartitionFiles,
    segment: u64,
) -> io::Result<Option<Vec<u8>>> {
    if !is_checkpointed(files, segment) {
        return Ok(None);
    }
    let mut pacer = Pacer::new(&storage.control, READ_BYTES_PER_SECOND);
    let mut bytes = Vec::with_capacity(SEGMENT_LEN as usize);
    for at in (segment * SEGMENT_LEN..(segment + 1) * SEGMENT_LEN).step_by(READ_STEP_LEN as usize) {
        bytes.extend(files.archive.read_bytes(at..at + READ_STEP_LEN, Some(&storage.remote))?);
        pacer.spend(READ_STEP_LEN as usize)?;
    }
    Ok(Some(bytes))
}

/// Checks every record that has a byte in the segment after the watermark, and returns where the last one
/// ends that does not run on into the next.
fn last_record_end(
    archive: &Archive,
    remote: &Remote,
    after: &Watermark,
    segment: &[u8],
) -> Result<ArchiveOffset, Deferred> {
    let (from, start) = (after.offset().0, after.segments() * SEGMENT_LEN);
    let (end, read) = (start + SEGMENT_LEN, |range| archive.read_bytes(range, Some(remote)));
    let beyond = read(end..archive.confirmed().0.min(end + Record::LEN_MAX as u64))?;
    let bytes = [&read(from..start)?, segment, &beyond].concat();
    let mut at = ArchiveOffset(from);
    while at.0 < end {
        let Ok((_, len)) = Record::decode(&bytes[(at.0 - from) as usize..], at) else {
            archive.note_damage(at);
            return Err(Deferred::Damaged);
        };
        if at.0 + len as u64 > end {
            break;
        }
        at.0 += len as u64;
    }
    Ok(at)
}
