//! Lets a time-ordered ID skip the runs that are older than it is, so that its cost does not grow with
//! the history.
//!
//! A UUIDv7 begins with a *stamp*, in Unix milliseconds. Each run has a *bound*, and lists those of its
//! IDs whose stamp is not below that, in the order of their stamps. These *early* IDs come from a wrong
//! clock, or only look like a UUIDv7. The part of that list that is near the present stays in memory, so
//! they slow nobody else.
//!
//! Invariant: an ID whose stamp is not below a run's bound is in the run only if it is in that list. That
//! holds whatever the bound is. The clock chooses it, and so decides only speed.

use std::io;
use std::ops::Range;
use std::time::SystemTime;

use ledger::TransferId;
use uuid::{Uuid, Version};

use super::run::{Entry, Run};

/// A stamp that is further ahead of the clock has no say in a bound or a mark.
const BOUND_AHEAD_MS: u64 = 5_000;
/// The stamps that memory should cover, before the present and after it.
const COVERED_MS: u64 = 60_000;
const READ_EVERY_MS: u64 = COVERED_MS / 4;
/// If more of a run's early IDs fall into that time, the rest of it costs what random IDs do.
const COVERED_IDS_MAX: usize = 1 << 18;

pub fn of(id: TransferId) -> Option<u64> {
    let is_ordered = Uuid::from_u128(id.0).get_version() == Some(Version::SortRand);
    is_ordered.then_some((id.0 >> 80) as u64)
}

pub fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// The stamp after the latest of these that is not from the future.
pub fn bound_at(now: u64, stamps: impl Iterator<Item = u64>) -> u64 {
    stamps.filter(|&it| it < now + BOUND_AHEAD_MS).max().map_or(0, |latest| latest + 1)
}

/// All of one run's early IDs within a range of stamps, each as its stamp and its hash.
#[derive(Default)]
pub struct Early {
    stamps: Range<u64>,
    entries: Vec<Entry>,
    read_at: u64,
}

impl Early {
    pub fn read(run: &Run, now: u64) -> io::Result<Self> {
        let all = run.early_pages();
        let first_stamp = |page| io::Result::Ok(run.read_entries(&mut (page..page + 1))?[0][0]);
        // This finds the last page that begins before the time to be covered, or else the first.
        let (mut pages, mut start) = (all.clone(), run.header.bound);
        while pages.end - pages.start > 1 {
            let middle = pages.start.midpoint(pages.end);
            match first_stamp(middle)? {
                stamp if stamp + COVERED_MS < now => (pages.start, start) = (middle, stamp + 1),
                _ => pages.end = middle,
            }
        }
        let (mut unread, mut entries) = (pages.start..all.end, Vec::<Entry>::new());
        let mut end = start;
        while !unread.is_empty() && end <= now + COVERED_MS && entries.len() < COVERED_IDS_MAX {
            entries.extend(run.read_entries(&mut unread)?);
            end = entries[entries.len() - 1][0];
        }
        Ok(Self {
            stamps: start..if unread.is_empty() { u64::MAX } else { end },
            entries,
            read_at: now,
        })
    }

    pub fn is_stale(&self, now: u64) -> bool {
        let covers = |stamp| self.stamps.contains(&stamp);
        self.read_at.abs_diff(now) >= READ_EVERY_MS && !(covers(now) && covers(now + COVERED_MS))
    }

    /// Whether the run certainly lacks the ID with this stamp and this hash.
    pub fn rule_out(&self, stamp: u64, hash: u64) -> bool {
        self.stamps.contains(&stamp) && self.entries.binary_search(&[stamp, hash]).is_err()
    }
}
