//! LSM compaction: merges several neighbouring runs into one, a little at a time.

use std::io;
use std::ops::Range;
use std::path::Path;

use super::run::{Draft, Entry, Header, Run};

pub struct Merge {
    pub draft: Draft,
    /// One for each input.
    cursors: Vec<Cursor>,
}

struct Cursor {
    unread_pages: Range<u64>,
    read: std::vec::IntoIter<Entry>,
}

impl Merge {
    pub fn begin(dir: &Path, inputs: &[&Run]) -> io::Result<Self> {
        let (first, last) = (&inputs[0].header, &inputs[inputs.len() - 1].header);
        let span = first.span.start..last.span.end;
        let ids = inputs.iter().map(|run| run.header.ids).sum();
        let draft =
            Draft::begin(dir, Header { key: first.key, span, ids, level: first.level + 1 })?;
        let cursor =
            |run: &&Run| Cursor { unread_pages: run.entry_pages(), read: Default::default() };
        Ok(Self { draft, cursors: inputs.iter().map(cursor).collect() })
    }

    /// Moves this many entries, and returns whether the draft has them all.
    pub fn advance(&mut self, inputs: &[&Run], count: u64) -> io::Result<bool> {
        for _ in 0..count {
            for (cursor, run) in self.cursors.iter_mut().zip(inputs) {
                while cursor.next_hash().is_none() && !cursor.unread_pages.is_empty() {
                    cursor.read = run.read_entries(&mut cursor.unread_pages)?.into_iter();
                }
            }
            let live = self.cursors.iter_mut().filter(|cursor| cursor.next_hash().is_some());
            match live.min_by_key(|cursor| cursor.next_hash()).and_then(|cursor| cursor.read.next())
            {
                Some(entry) => self.draft.push(entry)?,
                None => return Ok(true),
            }
        }
        Ok(false)
    }
}

impl Cursor {
    fn next_hash(&self) -> Option<u64> {
        self.read.as_slice().first().map(|entry| entry[0])
    }
}
