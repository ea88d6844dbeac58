//! Partitions that are moved to or from this node while it runs.
//!
//! When a partition leaves, its log is cleared first, then its checkpoint is removed, and then its
//! archive is moved out of use in one step. A crash at any point therefore leaves the same files as
//! an interrupted state transfer, which a start can handle.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;

use fs_err::File;
use ledger::PartitionId;
use node::disk::Done;

use crate::fallback;
use crate::files::Reaper;
use crate::partitions::Storage;

const USERS_GAP: Duration = Duration::from_millis(20);

pub enum Move {
    Hold(PartitionId),
    Release(PartitionId),
}

pub fn serve(storage: &Storage, moves: Receiver<Move>, sweeper: &Sender<()>) -> io::Result<()> {
    for job in moves {
        storage.control.check()?;
        storage.control.done(match job {
            Move::Hold(partition) => storage.hold(partition).map(|()| Done::Held(partition))?,
            Move::Release(partition) => {
                release(storage, partition).map(|()| Done::Released(partition))?
            }
        });
        let _ = sweeper.send(());
    }
    Ok(())
}

fn release(storage: &Storage, partition: PartitionId) -> io::Result<()> {
    let Some(partition_files) = storage.take(partition) else { return Ok(()) };
    // A maintenance thread, or a peer that is copying the partition, may still be using its files.
    while Arc::strong_count(&partition_files) > 1 {
        storage.control.pause(USERS_GAP)?;
    }
    fallback::release(storage, partition)?;
    partition_files.checkpoints.remove_files_from(0)?;
    drop(partition_files);
    storage
        .data_dir
        .discard(&[storage.data_dir.index(partition), storage.data_dir.archive(partition)])
}

/// Frees what has been discarded, gradually, since an archive may be terabytes.
pub fn sweep(storage: &Storage, calls: Receiver<()>) -> io::Result<()> {
    for () in calls {
        fallback::remove_outdated(storage)?;
        let discarded = storage.data_dir.discarded();
        if discarded.exists() {
            empty(storage, &discarded)?;
        }
    }
    Ok(())
}

fn empty(storage: &Storage, dir: &Path) -> io::Result<()> {
    for entry in fs_err::read_dir(dir)? {
        storage.control.check()?;
        let path = entry?.path();
        if path.is_dir() {
            empty(storage, &path).and_then(|()| fs_err::remove_dir(&path))?;
        } else {
            let file = File::options().write(true).open(&path)?;
            fs_err::remove_file(&path).and_then(|()| Reaper::shrink(&file))?;
        }
    }
    Ok(())
}
