//! Background work that no job asks for: flushing and compacting the ID indexes, and scrubbing the
//! archives to find corruption before a client does.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use ledger::ArchiveOffset;

use crate::partitions::Storage;
use crate::state_transfer;

const INDEX_GAP: Duration = Duration::from_millis(50);
/// The scrub reads one step in this time: 2.6 MB/s, or 226 GB a day.
const SCRUB_GAP: Duration = Duration::from_millis(100);
const REPAIR_RETRY_GAP: Duration = Duration::from_secs(1);

/// One thread serves every partition in turn, so a node writes to only one run at a time.
pub fn maintain_indexes(storage: &Storage) -> io::Result<()> {
    loop {
        let mut busy = false;
        for partition_files in storage.all() {
            busy |= partition_files.archive.maintain_index()?;
        }
        storage.control.pause(if busy { Duration::ZERO } else { INDEX_GAP })?;
    }
}

/// Reads every archive from end to end, over and over, and repairs what it or anyone else has
/// found.
pub fn scrub_and_repair(storage: &Storage) -> io::Result<()> {
    let mut cursors = BTreeMap::new();
    for turn in 0_usize.. {
        let held = storage.all();
        // A partition that has left and come back has its records where they were.
        if let Some(archive) = turn.checked_rem(held.len()).map(|place| &held[place].archive) {
            let cursor = cursors.entry(archive.partition).or_insert(ArchiveOffset(0));
            let is_done = *cursor >= archive.confirmed();
            *cursor = if is_done { ArchiveOffset(0) } else { archive.scrub(*cursor) };
        }
        let mut gap = SCRUB_GAP;
        for partition_files in held {
            let archive = &partition_files.archive;
            while state_transfer::repair(archive, &*storage.peers)? {
                storage.control.check()?;
            }
            if !archive.damage_to_repair().is_empty() {
                gap = REPAIR_RETRY_GAP;
            }
        }
        storage.control.pause(gap)?;
    }
    Ok(())
}
