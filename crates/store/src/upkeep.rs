//! The work that no job asks for: keeping the indexes in shape, and finding damage before a client does.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use ledger::ArchivePosition;

use crate::shelves::Shelves;
use crate::shipping;

const INDEX_GAP: Duration = Duration::from_millis(50);
/// The scrub reads one step in this time: 2.6 MB/s, or 226 GB a day.
const SCRUB_GAP: Duration = Duration::from_millis(100);
const REPAIR_RETRY_GAP: Duration = Duration::from_secs(1);

/// One thread serves every partition in turn, so a node writes to only one run at a time.
pub fn tend_indexes(shelves: &Shelves) -> io::Result<()> {
    loop {
        let mut busy = false;
        for shelf in shelves.all() {
            busy |= shelf.archive.tend_index()?;
        }
        shelves.control.pause(if busy { Duration::ZERO } else { INDEX_GAP })?;
    }
}

/// Reads every archive from end to end, over and over, and repairs what it or anyone else has found.
pub fn scrub_and_repair(shelves: &Shelves) -> io::Result<()> {
    let mut cursors = BTreeMap::new();
    for turn in 0_usize.. {
        let held = shelves.all();
        // A partition that has left and come back has its records where they were.
        if let Some(archive) = turn.checked_rem(held.len()).map(|place| &held[place].archive) {
            let cursor = cursors.entry(archive.partition).or_insert(ArchivePosition(0));
            let is_done = *cursor >= archive.confirmed();
            *cursor = if is_done { ArchivePosition(0) } else { archive.read_confirmed(*cursor)?.end() };
        }
        let mut gap = SCRUB_GAP;
        for shelf in held {
            let archive = &shelf.archive;
            while shipping::repair(archive, &*shelves.peers)? {
                shelves.control.check()?;
            }
            if !archive.damage_to_repair().is_empty() {
                gap = REPAIR_RETRY_GAP;
            }
        }
        shelves.control.pause(gap)?;
    }
    Ok(())
}
