//! Whether a ledger still has everything that its last backup has.
//!
//! A ledger keeps its ID only while it loses nothing. So if a full backup does not begin with the records of an
//! earlier backup of the same ID, the nodes' disks have gone back, even if no node can tell.

use anyhow::Result;
use ledger::{ArchiveDigest, BackupCut};

use crate::Manifest;
use crate::archive::Archive;
use crate::directory::Subdirectory;

/// Whether the full backup in `partial`, which has these snapshots, begins with all the records of `earlier`.
pub(crate) fn continues(
    partial: &Subdirectory,
    snapshots: &[BackupCut],
    earlier: &Manifest,
) -> Result<bool> {
    let ends = earlier.increments.last().into_iter().flat_map(|increment| &increment.ends);
    for ((snapshot, &end), entry) in snapshots.iter().zip(ends).zip(&earlier.partitions) {
        let (file, len) = (partial.records(snapshot.partition()), snapshot.archive_end().0);
        let mut digest = ArchiveDigest::default();
        for batch in Archive::of_file(file, 0..len).batches() {
            let batch = batch?;
            let Some(wanted @ 1..) = end.checked_sub(batch.start.0) else { break };
            digest = digest.after(&batch.bytes[..batch.bytes.len().min(wanted as usize)]);
        }
        if len < end || digest != entry.archive_digest {
            return Ok(false);
        }
    }
    Ok(true)
}
