//! How the witness's log differs from a data node's. It holds a lone site's sealed entries, which may be
//! gigabytes that nobody ever reads, and that site waits for the witness. So:
//!
//! - **A start reads only the newest segments.** They have the manifest, and with it every term, vote and
//!   position. An older segment is searched when a read needs it.
//! - **A full disk costs entries, and never the process.** Replication stops storing them well before that.
//!   If something else takes the last of the space, the log reuses a segment whatever it holds.
//!
//! Either way, an entry that the manifest lists may turn out to be gone. A read then ends before it, and
//! whoever wanted it has no proof that it has every commit. No read returns a wrong entry.

use std::io;
use std::path::Path;
use std::sync::Arc;

use fs_err::File;
use parking_lot::Mutex;
use replication::disk::LogRead;

use super::contents::{Contents, Located};
use super::segment::Segment;
use super::supply::OnStep;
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
        match self.take_free_segment(kept_from) {
            Some(free) if !self.supply.is_full() && fits.contains(&free.len) => {
                self.supply.reuse(free, on_step)?
            }
            Some(free) => self.supply.free(free, false, reaper)?,
            None if self.supply.is_full() => return Ok(false),
            None => match self.supply.prepare(len, reaper, on_step) {
                // The next segment that is begun may set one free. If not, that write sees to it.
                Err(error) if is_disk_full(&error) => return Ok(false),
                prepared => prepared?,
            },
        }
        Ok(true)
    }

    fn witness_segment_len(&self) -> u64 {
        let contents = self.contents.lock();
        let live: u64 = contents.segments.iter().map(|it| it.live_len(&contents.manifest)).sum();
        (live / SEGMENT_SHARE).next_power_of_two().clamp(SEGMENT_LEN_MIN, SEGMENT_LEN_MAX)
    }

    /// Makes a segment ready without taking any more of the disk, and returns whether it could. It prefers one
    /// with no entries, and then the newest, because the entries after a gap are of no use.
    pub(super) fn give_up_a_segment(&self, kept: &[u32]) -> io::Result<bool> {
        let mut contents = self.contents.lock();
        let Contents { segments, manifest, .. } = &mut *contents;
        let is_spare = |segment: &Segment| {
            !kept.contains(&segment.number) && Arc::strong_count(&segment.file) == 1
        };
        let spares = segments.iter().enumerate().filter(|(_, segment)| is_spare(segment));
        let best = spares.map(|(place, segment)| (segment.live_len(manifest) == 0, place)).max();
        let Some((is_empty, place)) = best else { return Ok(false) };
        let segment = segments.remove(place);
        drop(contents);
        if !is_empty {
            tracing::error!(
                "the disk is full, so the witness gives up some of a lone site's entries"
            );
        }
        self.supply.reuse(segment, &mut |_| Ok(())).map(|()| true)
    }
}

/// Finds entries for a read. The oldest segments are searched first, because a site catches up in that order.
pub(super) fn locate(contents: &Mutex<Contents>, read: LogRead) -> io::Result<Option<Located>> {
    loop {
        let locked = contents.lock();
        if !locked.lists(read.group, read.from) {
            return Ok(None);
        }
        let located = locked.locate(read.group, read.from..read.to, read.bytes_max);
        let unsearched = locked.segments.iter().find(|segment| segment.unsearched_until.is_some());
        let Some(Segment { number, file, .. }) = unsearched else { return Ok(Some(located)) };
        if !located.is_empty() {
            // What follows may only be in a segment that the next read will search.
            return Ok(Some(located.up_to_the_gap()));
        }
        let (number, file, manifest) = (*number, file.clone(), locked.manifest.clone());
        drop(locked);
        let mut searched = None;
        ignore_damage(scan::index(number, &file, &manifest).map(|it| searched = Some(it)))?;
        let mut locked = contents.lock();
        let same = locked.segments.iter_mut().filter(|segment| segment.number == number);
        same.for_each(|segment| segment.finish_search(searched.take()));
    }
}
