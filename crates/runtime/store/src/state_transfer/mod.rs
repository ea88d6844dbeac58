//! State transfer, which is this system's form of Raft's InstallSnapshot: how one store copies from
//! another. `serve` runs at the source, and `fetch`, `backfill` and `repair` at the destination.
//!
//! A connection carries one request at a time, each followed by its answer, all as `frame` streams.
//! Both ends verify checksums, so corruption does not spread. The source's stream limits the rate.

mod backfill;
mod fetch;
mod image;
mod receive;
mod repair;
mod serve;

use std::io::{self, Read, Write};
use std::ops::Range;

use ledger::{ArchiveOffset, ImageExtent, PartitionId, Watermark};
use replication::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::archive::{Archive, Remote, RunOffer};
use crate::checkpoint::Header;
use crate::partitions::Storage;
use crate::{Peers, frame};
pub use backfill::{backfill, report_gaps};
pub use fetch::fetch;
use receive::receive_records;
pub use repair::repair;
pub use serve::serve;

#[derive(Deserialize, Serialize)]
enum Request {
    /// Answered with an `Option<Offer>`.
    Offer(PartitionId),
    /// Answered with an `Option<Offer>`. The source then works out that checkpoint's changes since an earlier one, while
    /// it answers other requests.
    Prepare { partition: PartitionId, since: ImageExtent },
    /// Answered with packed steps of whole records until `to` is reached or passed, or with an empty step
    /// where the source can go no further.
    Archive { partition: PartitionId, from: ArchiveOffset, to: ArchiveOffset },
    /// Answered with `Archive::fingerprint` of up to a step of bytes.
    Fingerprint { partition: PartitionId, from: ArchiveOffset, to: ArchiveOffset },
    /// Ends the connection.
    Close,
    /// Answered with the SHA-256 of the next object, or `None` unless it is intact under a checkpoint.
    Digest { partition: PartitionId, after: Watermark },
    /// Answered with `Holdings`.
    Holdings(PartitionId),
    /// Answered with `Archive::read_run`.
    Run { partition: PartitionId, salt: u64, from: u64 },
    /// Answered with `Archive::check` of up to a step of bytes, whose fingerprints have differed.
    Check { partition: PartitionId, from: ArchiveOffset, to: ArchiveOffset },
    /// Answered with whether those changes are ready, and if so with them. They are a compressed stream within a plain one.
    Changes,
    /// Answered with `Archive::remains_of_record`. It is sent only from version 10 on.
    Remains { partition: PartitionId, from: ArchiveOffset },
}

/// Describes the source's archive and its index.
#[derive(Deserialize, Serialize)]
struct Holdings {
    watermark: Watermark,
    gap: Option<Range<ArchiveOffset>>,
    confirmed: ArchiveOffset,
    runs: Vec<RunOffer>,
}

enum Failure {
    Peer(io::Error),
    Disk(io::Error),
}

fn ask<T: DeserializeOwned>(stream: &mut (impl Read + Write), request: &Request) -> io::Result<T> {
    frame::write_value(stream, request)?;
    frame::read_value(stream)
}

/// How the last bytes of two archives compare.
#[derive(Clone, Copy, Eq, PartialEq)]
enum Comparison {
    Same,
    /// Both are intact as far as they are on the disks.
    Different,
    /// One side has found damage, or cannot tell. Once that has been repaired, they may be the same.
    DamagedHere,
    DamagedThere,
}

/// Compares a few confirmed bytes. A corrupt record would make them differ until the scrub came by, so each side
/// then looks for one.
fn compare(
    storage: &Storage,
    archive: &Archive,
    stream: &mut (impl Read + Write),
    Range { start: from, end: to }: Range<ArchiveOffset>,
) -> io::Result<Comparison> {
    let partition = archive.partition;
    Ok(if is_same(archive, &storage.remote, stream, from..to)? == Some(true) {
        Comparison::Same
    } else if !archive.check(from..to, &storage.control) {
        Comparison::DamagedHere
    } else if !ask::<bool>(stream, &Request::Check { partition, from, to })? {
        Comparison::DamagedThere
    } else {
        Comparison::Different
    })
}

/// It is `None` if either side cannot read the bytes.
fn is_same(
    archive: &Archive,
    remote: &Remote,
    stream: &mut (impl Read + Write),
    Range { start: from, end: to }: Range<ArchiveOffset>,
) -> io::Result<Option<bool>> {
    let theirs: Option<u128> =
        ask(stream, &Request::Fingerprint { partition: archive.partition, from, to })?;
    Ok(theirs.and_then(|theirs| Some(theirs == archive.fingerprint(from..to, remote)?)))
}

/// Describes the source's newest checkpoint.
#[derive(Deserialize, Serialize)]
struct Offer {
    header: Header,
    len: u64,
}

pub fn ask_digest(
    peers: &dyn Peers,
    peer: NodeId,
    partition: PartitionId,
    after: &Watermark,
) -> io::Result<Option<[u8; 32]>> {
    let mut stream = peers.connect(peer)?;
    frame::write_value(&mut stream, &Request::Digest { partition, after: after.clone() })?;
    let digest = frame::read_value(&mut stream)?;
    frame::write_value(&mut stream, &Request::Close).map(|()| digest)
}
