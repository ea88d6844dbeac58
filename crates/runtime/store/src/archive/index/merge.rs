//! LSM compaction: merges several neighbouring runs into one, a little at a time.

use std::io;
use std::ops::Range;
use std::path::Path;

use ledger::ArchiveOffset;

use super::marks::hull;
use super::run::{Draft, Entry, Header, Run, TIMELY};

pub struct Merge {
    pub draft: Draft,
    /// For each input, the cursors of its entries, its early IDs and its marks.
    entries: Vec<Cursor>,
    early: Vec<Cursor>,
    marks: Vec<Cursor>,
    drops_below: ArchiveOffset,
}

struct Cursor {
    unread_pages: Range<u64>,
    read: std::vec::IntoIter<Entry>,
}

impl Merge {
    /// It drops the timely IDs of the inputs that lie wholly below the `watermark`.
    pub fn begin(dir: &Path, inputs: &[&Run], watermark: ArchiveOffset) -> io::Result<Self> {
        let all: Vec<_> = inputs.iter().map(|run| &run.header).collect();
        let (remote, local) = all.split_at(all.partition_point(|it| it.span.end <= watermark));
        let drops_below = remote.last().map(|it| it.span.end).unwrap_or_default();
        let dropped: u64 = remote.iter().map(|it| it.timely).sum();
        let newly_dropped = remote.iter().map(|it| it.timely_stamps.clone());
        let header = Header {
            key: all[0].key,
            span: all[0].span.start..all[all.len() - 1].span.end,
            ids: all.iter().map(|it| it.ids).sum::<u64>() - dropped,
            level: all[0].level + 1,
            bound: all.iter().map(|it| it.bound).fold(0, u64::max),
            marks: all.iter().map(|it| it.marks).sum(),
            timely: local.iter().map(|it| it.timely).sum(),
            timely_stamps: hull(local.iter().map(|it| it.timely_stamps.clone())),
            dropped_stamps: hull(
                all.iter().map(|it| it.dropped_stamps.clone()).chain(newly_dropped),
            ),
            dropped_below: all.iter().map(|it| it.dropped_below).fold(drops_below, Ord::max),
            lineage: [all[0].lineage[0], all[all.len() - 1].lineage[1]],
            table_room: all[all.len() - 1].table_room,
            unlisted_below: all.iter().map(|it| it.unlisted_below).fold(ArchiveOffset(0), Ord::max),
        };
        let cursors = |pages: fn(&Run) -> Range<u64>| {
            let cursor = |run: &&Run| Cursor { unread_pages: pages(run), read: Default::default() };
            inputs.iter().map(cursor).collect()
        };
        let [entries, early, marks] =
            [Run::entry_pages, Run::early_pages, Run::mark_pages].map(cursors);
        Ok(Self { draft: Draft::begin(dir, header)?, entries, early, marks, drops_below })
    }

    /// Moves this many entries, and returns whether the draft has them all.
    pub fn advance(&mut self, inputs: &[&Run], count: u64) -> io::Result<bool> {
        for _ in 0..count {
            if let Some(entry) = take_least(&mut self.entries, inputs)? {
                if !(TIMELY..TIMELY | self.drops_below.0).contains(&entry[1]) {
                    self.draft.push(entry)?;
                }
            } else if let Some(early) = take_least(&mut self.early, inputs)? {
                self.draft.push_early(early)?;
            } else if let Some(mark) = take_least(&mut self.marks, inputs)? {
                self.draft.push_mark(mark)?;
            } else {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

#[inline]
fn take_least(cursors: &mut [Cursor], inputs: &[&Run]) -> io::Result<Option<Entry>> {
    // A branch for each comparison would be mispredicted half of the time.
    let (mut least, mut chosen) = (u128::MAX, 0);
    for (place, (cursor, run)) in cursors.iter_mut().zip(inputs).enumerate() {
        while cursor.peek().is_none() && !cursor.unread_pages.is_empty() {
            cursor.read = run.read_entries(&mut cursor.unread_pages)?.into_iter();
        }
        let next =
            cursor.peek().map_or(u128::MAX, |it| u128::from(it[0]) << 64 | u128::from(it[1]));
        chosen = std::hint::select_unpredictable(next < least, place, chosen);
        least = least.min(next);
    }
    Ok(cursors[chosen].read.next())
}

impl Cursor {
    fn peek(&self) -> Option<Entry> {
        self.read.as_slice().first().copied()
    }
}
