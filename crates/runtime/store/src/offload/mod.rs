//! Carries out the steps of [`node::offloading`], each kind on a thread of its own.
//!
//! | Module | Subject |
//! |---|---|
//! | `upload` | Copying a segment to every object store |
//! | `delete` | Deleting the local segments below a watermark that the log has committed |
//! | `from_backup` | Making objects from a backup's records |
//! | `upkeep` | Finding the objects that a store has lost or damaged, and copying them from another |

pub mod delete;
mod from_backup;
mod upkeep;
mod upload;

use std::io;

use node::disk::Done;
use node::offloading::{Outcome, Step};

use crate::partitions::Storage;
pub use from_backup::upload_segments;
pub use upkeep::{Upkeep, keep_objects_up};
pub use upload::digest;

/// Why a step was not taken. Nothing is lost, and it may be tried again.
#[derive(Debug, thiserror::Error)]
pub enum Deferred {
    #[error("no checkpoint here covers the segment yet")]
    NoCheckpoint,
    #[error("no checkpoint of the peer covers the segment yet, or its copy is damaged")]
    PeerIsBehind,
    #[error("the peer's copy of the segment differs; run `meridian verify`")]
    PeerDiffers,
    #[error("the segment must be repaired first")]
    Damaged,
    #[error("another replica is down, or has no checkpoint that covers the segment yet")]
    ReplicaIsBehind,
    #[error("a fallback may need the segment")]
    Fallback,
    #[error("the ID index does not cover the segment yet")]
    IndexIsBehind,
    #[error("store {0} {1}")]
    Store(String, objects::Fault),
    #[error(transparent)]
    Object(#[from] objects::Error),
    #[error(transparent)]
    Unread(#[from] io::Error),
}

/// An error means that this node's own disk has failed.
pub fn take(storage: &Storage, step: Step) -> io::Result<()> {
    let text = |deferred: Deferred| deferred.to_string();
    let outcome = match step {
        Step::Upload { partition, after, ledger, peer } => {
            let uploaded = upload::upload(storage, partition, &after, ledger, peer);
            Outcome::Uploaded(partition, uploaded.map_err(text))
        }
        Step::Delete(partition, watermark) => {
            let deleted = delete::delete(storage, partition, &watermark)?;
            let local_from = storage.get(partition).map(|it| it.archive.watermark().offset());
            Outcome::Deleted(partition, local_from.unwrap_or_default(), deleted.map_err(text))
        }
        Step::Inspect(led) => {
            let unindexed = storage.all().iter().map(|it| it.archive.unindexed_old_len()).sum();
            Outcome::Inspected(storage.upkeep.inspect(storage.remote.stores()?, led, unindexed))
        }
    };
    storage.control.done(Done::Offloaded(outcome));
    storage.control.check()
}
