//! Reads the witness's entries back, again and again, for as long as it keeps them.
//!
//! Nobody else reads them while the other site is down, so without this a damaged entry would show only in the
//! recovery that needs it. A run that keeps failing to read counts as damaged, and the leader sends it again.

use std::time::Duration;

use crate::disk::LogRead;
use crate::liveness::clock::Time;
use crate::replica_status::KeptEntries;
use crate::topology::GroupId;

/// The witness makes one read in this time, for all its groups together. That is at most 13 MB a second.
pub const READ_EVERY: Duration = Duration::from_millis(20);
const READ_BYTES_MAX: usize = 256 << 10;
/// Each entry is a read of its own for the disk, however short it is.
const READ_ENTRIES_MAX: u64 = 256;
/// The pause after each pass over a group's run, and between attempts on an entry that counts as damaged.
const REST: Duration = Duration::from_secs(1);
/// The run counts as damaged once reads have failed for this long. It is then sent again, which makes the site
/// wait, so one failure is not enough.
const DAMAGED_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub struct Scrub {
    /// The next index of the present pass, and the last. A pass ends where the run did when it began, so that a run
    /// which grows fast cannot keep its oldest entries from being read again.
    next: u64,
    last: u64,
    /// The first index of the read that is under way.
    asked: Option<u64>,
    rests_until: Time,
    /// The index at which a read has failed, and from when that counts as damage, until one succeeds there.
    unreadable: Option<(u64, Time)>,
    /// Whether the disk has lost its last writes, so that later entries would not follow those that it has.
    pub has_lost_end: bool,
}

impl Scrub {
    pub fn is_damaged(&self, now: Time) -> bool {
        self.has_lost_end || self.unreadable.is_some_and(|(_, from)| now >= from)
    }

    /// The next read of this run, if one is due.
    pub fn next_read(&mut self, now: Time, group: GroupId, run: KeptEntries) -> Option<LogRead> {
        let (first, last) = (run.after.position.index + 1, run.end.position.index);
        if self.asked.is_some() || now < self.rests_until || first > last {
            return None;
        }
        if self.next.max(first) > self.last.min(last) {
            (self.next, self.last) = (first, last);
        }
        let from = self.unreadable.map_or(self.next, |(index, _)| index).clamp(first, last);
        self.asked = Some(from);
        let to = (from + READ_ENTRIES_MAX).min(last + 1);
        Some(LogRead { group, from, to, bytes_max: READ_BYTES_MAX })
    }

    /// Takes the result of a read that began at `from`, and has found so many entries. It may have been for a pull.
    pub fn note_read(&mut self, now: Time, from: u64, count: u64, is_for_pull: bool) {
        let is_own = self.asked.take_if(|asked| *asked == from).is_some();
        if count == 0 && (is_own || is_for_pull) {
            self.unreadable.get_or_insert((from, now + DAMAGED_AFTER));
        }
        self.unreadable.take_if(|(index, _)| (from..from + count).contains(index));
        if is_own {
            self.next = self.next.max(from + count);
            if self.next > self.last && self.unreadable.is_none() || self.is_damaged(now) {
                self.rests_until = now + REST;
            }
        }
    }

    /// The same knowledge, for a run whose read may have been answered meanwhile.
    pub fn without_read(self) -> Self {
        Self { asked: None, ..self }
    }

    /// An entry that has left the run need not be readable.
    pub fn forget_outside(&mut self, run: KeptEntries) {
        let indexes = run.after.position.index + 1..=run.end.position.index;
        self.unreadable.take_if(|(index, _)| !indexes.contains(index));
    }
}
