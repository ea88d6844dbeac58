//! Lets time-ordered IDs leave the index once their records are in object storage.
//!
//! The archive is in the order of time, so a stamp nearly says where its ID was decided. Each flush
//! leaves a *mark*: a stamp, and how far the archive had come by then. A stamp's *home* is the segment of
//! the last mark that is not later. An ID is *timely* if its record ends within `REACH` segments of its
//! home, and its segment's table is sure to list it. Only those IDs are dropped, and a lookup finds them in those segments' [tables](crate::archive::id_table).
//!
//! Invariant: marks rise, and a timely ID's stamp is below the latest mark, so no later mark changes its
//! home. That holds whatever the stamps are. Clocks choose them, and so decide only how many IDs are timely.

use std::io;
use std::ops::Range;

use ledger::ArchiveOffset;
use objects::SEGMENT_LEN;

use super::run::{Entry, Run};

/// An absent ID costs this many requests. At 40,000 transfers a second, an ID may be sent three minutes
/// after its stamp.
const REACH: u64 = 8;

/// The marks of a chain of runs, in order.
pub struct Marks<'a>(pub Vec<&'a Run>);

impl Marks<'_> {
    /// The segments in which the record of a timely ID with this stamp may end.
    pub fn reach_of(&self, stamp: u64) -> io::Result<Range<u64>> {
        let Some(place) = self.count_while(|[its, _]| its <= stamp)?.checked_sub(1) else {
            return Ok(0..0);
        };
        let home = self.get(place)?[1] / SEGMENT_LEN;
        Ok(home..home + REACH)
    }

    /// For a flush up to `through` that would like a mark with this stamp: the mark, if it rises, and the
    /// stamps that are timely.
    pub fn extend(
        &self,
        stamp: u64,
        through: ArchiveOffset,
    ) -> io::Result<(Option<Entry>, Range<u64>)> {
        let stamp_at = |place| (place < self.len()).then(|| Ok(self.get(place)?[0])).transpose();
        let latest: io::Result<Option<u64>> = stamp_at(self.len().saturating_sub(1));
        let latest = latest?.unwrap_or(0);
        let is_too_far = |[_, at]: Entry| at / SEGMENT_LEN + REACH <= through.0 / SEGMENT_LEN;
        let earliest = stamp_at(self.count_while(is_too_far)?)?;
        let timely = earliest.map_or(0..0, |earliest| earliest..latest.max(stamp));
        Ok(((stamp > latest).then_some([stamp, through.0]), timely))
    }

    fn len(&self) -> u64 {
        self.0.iter().map(|run| run.header.marks).sum()
    }

    fn get(&self, mut place: u64) -> io::Result<Entry> {
        for run in &self.0 {
            match place.checked_sub(run.header.marks) {
                Some(further) => place = further,
                None => return run.mark(place),
            }
        }
        unreachable!("the place is below the count")
    }

    fn count_while(&self, holds: impl Fn(Entry) -> bool) -> io::Result<u64> {
        let mut unknown = 0..self.len();
        while !unknown.is_empty() {
            let middle = unknown.start.midpoint(unknown.end);
            if holds(self.get(middle)?) { unknown.start = middle + 1 } else { unknown.end = middle }
        }
        Ok(unknown.start)
    }
}

/// The least range that holds all of these.
pub fn hull(ranges: impl IntoIterator<Item = Range<u64>>) -> Range<u64> {
    let join =
        |one: Range<u64>, other: Range<u64>| one.start.min(other.start)..one.end.max(other.end);
    ranges.into_iter().filter(|it| !it.is_empty()).reduce(join).unwrap_or_default()
}
