//! How the witness's log differs from a data node's. It holds a lone site's sealed entries, which may be
//! gigabytes that nobody ever reads, and that site waits for the witness. So:
//!
//! - **A start reads only the newest segments.** They have the manifest, and with it every term, vote and
//!   position. An older segment is searched when a read needs it.
//! - **A full disk refuses entries, and never stops the process.** A write with entries that finds no room fails
//!   whole, with [`NoRoom`], and replication then acknowledges none of them. Terms, votes and positions can always be
//!   written, because the log sets a few spare files aside for them, and uses those in turn.
//!
//! Invariant: no segment is reused or deleted while the manifest lists one of its entries. Damage can still take
//! entries away. A read then ends before them, and no read returns a wrong entry.

use std::io;
use std::path::Path;
use std::sync::Arc;

use fs_err::File;
use parking_lot::Mutex;
use replication::disk::LogRead;

use super::contents::{Contents, Located};
use super::segment::Segment;
use super::supply::{OnStep, Supply};
use super::upkeep::SEGMENT_LEN_MIN;
use super::{Log, SEGMENT_LEN_MAX, ignore_damage, scan};
use crate::error::is_disk_full;
use crate::files::{Reaper, create_dir, sync_dir};

/// This empty file tells whoever reads the log that it is a witness's.
const MARK: &str = "witness";
/// A segment is about this share of the stored entries, so that few are open and little is unused.
const SEGMENT_SHARE: u64 = 16;
/// A free segment is reused if its length is within this factor of the wanted one.
const REUSE_FACTOR: u64 = 4;
/// The log keeps its two newest segments, so it needs three without entries to go round for ever.
const SPARES_WANTED: usize = 3;

/// The disk has no room for a write's entries. Nothing of that write has been stored, and the log takes further ones.
#[derive(Debug, thiserror::Error)]
#[error("the witness's disk has no room for more entries")]
pub struct NoRoom;

impl NoRoom {
    pub fn is(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

pub fn is_marked(dir: &Path) -> io::Result<bool> {
    dir.join(MARK).try_exists()
}

impl Log {
    /// Call this before the witness opens its log.
    pub fn mark_as_witness(dir: &Path) -> io::Result<()> {
        if !is_marked(dir)? {
            create_dir(dir)?;
            File::create(dir.join(MARK))?;
            sync_dir(dir)?;
        }
        Ok(())
    }

    /// Takes the next step of the upkeep, and returns whether there was one. It keeps no spares and copies
    /// nothing forward, because the entries of all the groups are dropped together.
    pub(super) fn keep_witness_up(&self, reaper: &Reaper, on_step: OnStep) -> io::Result<bool> {
        let (len, kept_from) = (self.witness_segment_len(), self.appender.lock().kept_from);
        let fits = len / REUSE_FACTOR..=len * REUSE_FACTOR;
        // The positions come first, so no segment is deleted or made while they lack a spare.
        if !self.refill_spares(kept_from)? {
            return Ok(false);
        }
        match self.take_free_segment(kept_from) {
            Some(free) if !self.supply.is_full() && fits.contains(&free.len) => {
                self.supply.reuse(free, on_step)?
            }
            Some(free) => self.supply.free(free, false, reaper)?,
            None if self.supply.is_full() => return Ok(false),
            // If the disk is full, the next write that needs a segment finds that out for itself.
            None => return fits_on_disk(self.supply.prepare_new(len, on_step)),
        }
        Ok(true)
    }

    fn witness_segment_len(&self) -> u64 {
        let contents = self.contents.lock();
        let live: u64 = contents.segments.iter().map(|it| it.live_len(&contents.manifest)).sum();
        (live / SEGMENT_SHARE).next_power_of_two().clamp(SEGMENT_LEN_MIN, SEGMENT_LEN_MAX)
    }

    /// Returns whether a write with entries may go ahead. `new_segment_len` is what it needs if it begins a segment.
    ///
    /// Entries can tie a segment up for as long as the outage lasts. So they are written only while the positions
    /// have all their spares.
    pub(super) fn find_room_for_entries(
        &self,
        new_segment_len: Option<u64>,
        kept_from: u32,
    ) -> io::Result<bool> {
        let has_segment = |len| fits_on_disk(self.supply.ensure_ready(len));
        Ok(self.refill_spares(kept_from)? && new_segment_len.map_or(Ok(true), has_segment)?)
    }

    /// Makes a segment of at least `len` ready for a write without entries. On a full disk that is a spare, or else
    /// an earlier segment that holds no entry.
    pub(super) fn find_room_for_positions(&self, len: u64, last_segment: u32) -> io::Result<()> {
        loop {
            let error = match self.supply.ensure_ready(len) {
                Err(error) if is_disk_full(&error) => error,
                other => return other,
            };
            let _recycling = self.recycling.lock();
            if self.supply.reuse_spare()? {
                continue;
            }
            if let Some(free) = self.take_free_segment(last_segment) {
                self.supply.reuse(free, &mut |_| Ok(()))?;
                continue;
            }
            // A start does not read the older segments, and so does not know which of them have only positions.
            let is_unsearched = |it: &&Segment| it.unsearched_until.is_some();
            let newest =
                self.contents.lock().segments.iter().rfind(is_unsearched).map(|it| it.number);
            if !newest.map_or(Ok(false), |number| search(&self.contents, number))? {
                return Err(error);
            }
        }
    }

    /// Returns whether the positions have all their spares. It uses free segments before it takes more of the disk.
    fn refill_spares(&self, kept_from: u32) -> io::Result<bool> {
        let _recycling = self.recycling.lock();
        while self.supply.spare_count() < SPARES_WANTED
            && let Some(free) = self.take_free_segment(kept_from)
        {
            self.supply.keep_as_spare(free)?;
        }
        make_spares(&self.supply)
    }
}

/// Makes the spares that are missing, and returns whether the disk had room for them all.
pub(super) fn make_spares(supply: &Supply) -> io::Result<bool> {
    fits_on_disk((supply.spare_count()..SPARES_WANTED).try_for_each(|_| supply.make_spare()))
}

fn fits_on_disk(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Err(error) if is_disk_full(&error) => Ok(false),
        other => other.map(|()| true),
    }
}

/// Finds entries for a read. The oldest segments are searched first, because a site catches up in that order.
pub(super) fn locate(contents: &Mutex<Contents>, read: LogRead) -> io::Result<Option<Located>> {
    let mut tried = 0;
    loop {
        let locked = contents.lock();
        if !locked.lists(read.group, read.from) {
            return Ok(None);
        }
        let located = locked.locate(read.group, read.from..read.to, read.bytes_max);
        let is_left = |it: &&Segment| it.unsearched_until.is_some() && it.number > tried;
        let (next, is_witness) =
            (locked.segments.iter().find(is_left).map(|it| it.number), locked.is_witness);
        drop(locked);
        // This process could still read a file that somebody has deleted, but a recovery could not.
        let located = if is_witness { located.up_to_a_deleted_file()? } else { located };
        let Some(number) = next else { return Ok(Some(located)) };
        if !located.is_empty() {
            // What follows may only be in a segment that the next read will search.
            return Ok(Some(located.up_to_the_gap()));
        }
        search(contents, number)?;
        tried = number;
    }
}

/// Indexes a segment that the start has passed over, and returns whether it could. One that cannot be read stays
/// unsearched, and so is not taken for an empty one. The error may pass.
fn search(contents: &Mutex<Contents>, number: u32) -> io::Result<bool> {
    let locked = contents.lock();
    let Some(segment) = locked.segments.iter().find(|it| it.number == number) else {
        return Ok(false);
    };
    let (file, manifest) = (Arc::clone(&segment.file), locked.manifest.clone());
    drop(locked);
    let mut searched = None;
    ignore_damage(scan::index(number, &file, &manifest).map(|it| searched = Some(it)))?;
    let Some(searched) = searched else { return Ok(false) };
    if let Some(segment) = contents.lock().segments.iter_mut().find(|it| it.number == number) {
        segment.finish_search(searched);
    }
    Ok(true)
}
