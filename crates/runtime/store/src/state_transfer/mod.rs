//! State transfer, which is this system's form of Raft's InstallSnapshot: how one store copies from
//! another. `serve` runs at the source, and `fetch` and `repair` at the destination.
//!
//! A connection carries one request at a time, each followed by its answer, all as `frame` streams.
//! Both ends verify checksums, so corruption does not spread. The source limits the rate.

mod fetch;
mod repair;
mod serve;

use std::io::{self, Read};

use ledger::{ArchiveBatch, ArchiveOffset, PartitionId};
use serde::{Deserialize, Serialize};

use crate::archive::sound_records;
use crate::checkpoint::Header;
use crate::frame;
pub use fetch::fetch;
pub use repair::repair;
pub use serve::serve;

/// A node fetches one partition at a time, so this is also the most that it takes in.
const BYTES_PER_SECOND: u64 = 64_000_000;

#[derive(Deserialize, Serialize)]
enum Request {
    /// Answered with an `Option<Offer>`.
    Offer(PartitionId),
    /// Answered with an `Option<Offer>`, and then with that checkpoint's image.
    Checkpoint(PartitionId),
    /// Answered with steps of whole records until `to` is reached or passed, or with an empty step
    /// where the source can go no further.
    Archive { partition: PartitionId, from: ArchiveOffset, to: ArchiveOffset },
    /// Answered with `Archive::fingerprint` of up to a step of bytes.
    Fingerprint { partition: PartitionId, from: ArchiveOffset, to: ArchiveOffset },
    /// Ends the connection.
    Close,
}

/// Describes the source's newest checkpoint.
#[derive(Deserialize, Serialize)]
struct Offer {
    header: Header,
    len: u64,
}

/// Reads one step of the answer to `Request::Archive`.
fn receive_records(stream: &mut impl Read, start: ArchiveOffset) -> io::Result<ArchiveBatch> {
    let bytes = frame::read_bytes(stream)?;
    let (len, batch) = (bytes.len(), sound_records(start, bytes));
    if len == 0 || batch.bytes.len() != len {
        return Err(io::Error::other(format!(
            "the peer has no valid archive record at byte {}",
            batch.end().0
        )));
    }
    Ok(batch)
}
