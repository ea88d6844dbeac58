//! LSM compaction: merges several neighbouring runs into one, a little at a time.

use std::io;
use std::ops::Range;
use std::path::Path;

use super::run::{Draft, Entry, Header, Run};

pub struct Merge {
    pub draft: Draft,
    /// For each input, the cursors of its entries and of its early IDs.
    entries: Vec<Cursor>,
    early: Vec<Cursor>,
}

struct Cursor {
    unread_pages: Range<u64>,
    read: std::vec::IntoIter<Entry>,
}

impl Merge {
    pub fn begin(dir: &Path, inputs: &[&Run]) -> io::Result<Self> {
        let (first, last) = (&inputs[0].header, &inputs[inputs.len() - 1].header);
        let header = Header {
            key: first.key,
            span: first.span.start..last.span.end,
            ids: inputs.iter().map(|run| run.header.ids).sum(),
            level: first.level + 1,
            bound: inputs.iter().map(|run| run.header.bound).fold(0, u64::max),
        };
        let cursors = |pages: fn(&Run) -> Range<u64>| {
            let cursor = |run: &&Run| Cursor { unread_pages: pages(run), read: Default::default() };
            inputs.iter().map(cursor).collect()
        };
        let (entries, early) = (cursors(Run::entry_pages), cursors(Run::early_pages));
        Ok(Self { draft: Draft::begin(dir, header)?, entries, early })
    }

    /// Moves this many entries, and returns whether the draft has them all.
    pub fn advance(&mut self, inputs: &[&Run], count: u64) -> io::Result<bool> {
        for _ in 0..count {
            if let Some(entry) = take_least(&mut self.entries, inputs)? {
                self.draft.push(entry)?;
            } else if let Some(early) = take_least(&mut self.early, inputs)? {
                self.draft.push_early(early)?;
            } else {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn take_least(cursors: &mut [Cursor], inputs: &[&Run]) -> io::Result<Option<Entry>> {
    for (cursor, run) in cursors.iter_mut().zip(inputs) {
        while cursor.peek().is_none() && !cursor.unread_pages.is_empty() {
            cursor.read = run.read_entries(&mut cursor.unread_pages)?.into_iter();
        }
    }
    let live = cursors.iter_mut().filter(|cursor| cursor.peek().is_some());
    Ok(live.min_by_key(|cursor| cursor.peek()).and_then(|cursor| cursor.read.next()))
}

impl Cursor {
    fn peek(&self) -> Option<Entry> {
        self.read.as_slice().first().copied()
    }
}
