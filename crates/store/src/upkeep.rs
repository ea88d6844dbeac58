//! The work that no job asks for: keeping the indexes in shape, and finding damage before a client does.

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
        for archive in shelves.archives() {
            busy |= archive.tend_index()?;
        }
        shelves.control.pause(if busy { Duration::ZERO } else { INDEX_GAP })?;
    }
}

/// Reads every archive from end to end, over and over, and repairs what it or anyone else has found.
pub fn scrub_and_repair(shelves: &Shelves) -> io::Result<()> {
    let mut cursors: Vec<_> = shelves.archives().map(|archive| (archive, ArchivePosition(0))).collect();
    for turn in (0..cursors.len()).cycle() {
        let (archive, cursor) = &mut cursors[turn];
        let is_done = *cursor >= archive.confirmed();
        *cursor = if is_done { ArchivePosition(0) } else { archive.read_confirmed(*cursor)?.end() };
        let mut gap = SCRUB_GAP;
        for archive in shelves.archives() {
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
