//! Replaces an archive's corrupt records with a peer's.
//!
//! A peer whose files were mixed up with those of an earlier ledger may have a different history,
//! with valid records at the same offsets. Its records are therefore accepted only if they change
//! none of our valid ones.

use std::io;
use std::time::Instant;

use ledger::{ArchiveBatch, ArchiveOffset, PartitionId};
use replication::NodeId;

use super::{Request, receive_records};
use crate::archive::Archive;
use crate::partitions::Storage;
use crate::{Peers, frame};

/// Repairs one place, and returns whether there was one that some peer could supply.
pub fn repair(storage: &Storage, archive: &Archive) -> io::Result<bool> {
    let (partition, peers) = (archive.partition, &*storage.peers);
    for at in archive.damage_to_repair().into_iter().filter(|&at| archive.is_repair_due(at)) {
        for source in storage.sources.in_order(peers.sources(partition)) {
            let (asked_at, answer) = (Instant::now(), ask(peers, source, partition, at.offset()));
            if let Ok(batch) =
                answer.inspect_err(|_| storage.sources.note_failure(source, asked_at))
                && !archive.changes_a_valid_record(&batch)
            {
                archive.repair(at, &batch, &storage.control)?;
                tracing::info!(
                    partition = partition.0,
                    byte = at.offset().0,
                    from = source.0,
                    "repaired the archive"
                );
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn ask(
    peers: &dyn Peers,
    source: NodeId,
    partition: PartitionId,
    from: ArchiveOffset,
) -> io::Result<ArchiveBatch> {
    let mut stream = peers.connect(source)?;
    frame::write_value(
        &mut stream,
        &Request::Archive { partition, from, to: ArchiveOffset(from.0 + 1) },
    )?;
    let batch = receive_records(&mut stream, from)?;
    frame::write_value(&mut stream, &Request::Close).map(|()| batch.records)
}
