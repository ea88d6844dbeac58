//! Replaces an archive's corrupt records with a peer's.
//!
//! A peer whose files were mixed up with those of an earlier ledger may have a different history,
//! with valid records at the same offsets. Its records are therefore accepted only if they change
//! none of our valid ones.
//!
//! Damage costs a whole block or sector, and a record may lie across two. If some replicas have lost the first and
//! the others the second, none has that record whole. It is then joined from our part and a peer's.

use std::io;
use std::time::Instant;

use ledger::{ArchiveBatch, ArchiveOffset, PartitionId, Rules};
use replication::NodeId;

use super::{Request, receive_records};
use crate::archive::{Archive, RecordStart};
use crate::partitions::Storage;
use crate::{Peers, frame};

/// Repairs one place, and returns whether there was one that some peer could supply.
pub fn repair(storage: &Storage, archive: &Archive) -> io::Result<bool> {
    for at in archive.damage_to_repair().into_iter().filter(|&at| archive.is_repair_due(at)) {
        if let Some((source, batch)) = find_records(storage, archive, at) {
            archive.repair(at, &batch, &storage.control)?;
            tracing::info!(
                partition = archive.partition.0,
                byte = at.offset().0,
                from = source.0,
                "repaired the archive"
            );
            return Ok(true);
        }
    }
    Ok(false)
}

/// Valid records from this start on, and the peer that has supplied them.
fn find_records(
    storage: &Storage,
    archive: &Archive,
    at: RecordStart,
) -> Option<(NodeId, ArchiveBatch)> {
    let (partition, peers, mut lacking) = (archive.partition, &*storage.peers, Vec::new());
    for source in storage.sources.in_order(peers.sources(partition)) {
        let asked_at = Instant::now();
        match ask(peers, source, partition, at.offset()) {
            Ok(batch) if !archive.changes_a_valid_record(&batch) => return Some((source, batch)),
            Ok(_) => {}
            Err(_) => {
                storage.sources.note_failure(source, asked_at);
                lacking.push(source);
            }
        }
    }
    let may_ask = storage.data_dir.version() >= Rules::V10;
    lacking.into_iter().filter(|_| may_ask).find_map(|source| {
        let theirs = ask_for_remains(peers, source, partition, at.offset()).ok()?;
        let batch = archive.join_record(at, &theirs)?;
        (!archive.changes_a_valid_record(&batch)).then_some((source, batch))
    })
}

fn ask_for_remains(
    peers: &dyn Peers,
    source: NodeId,
    partition: PartitionId,
    from: ArchiveOffset,
) -> io::Result<Vec<u8>> {
    let mut stream = peers.connect(source)?;
    let remains = super::ask(&mut stream, &Request::Remains { partition, from })?;
    frame::write_value(&mut stream, &Request::Close).map(|()| remains)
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
