//! One of the log's files, `NUMBER.wal`, and the index in memory of the entries that it holds.
//!
//! A segment only gains entries. Whether one is still part of the log is the manifest's to say, so
//! replacing or compacting entries costs nothing here.

use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fs_err::File;
use replication::disk::Entry;
use replication::{GroupId, LogId};

use super::manifest::{Manifest, Origin};
use super::record::Record;
use super::sector::{self, BODY_LEN, PAGE_LEN, SECTOR_LEN};
use crate::error::damage;
use crate::files::read_at;

pub const EXTENSION: &str = "wal";

pub struct Segment {
    pub number: u32,
    /// The file is not reused while a reader shares this.
    pub file: Arc<File>,
    pub len: u64,
    /// How many sectors have been written.
    pub used: usize,
    /// Set while the witness has not read this segment, which has no write with a greater number.
    pub unsearched_until: Option<u64>,
    runs: Vec<Run>,
}

/// Consecutive entries of one group and one origin.
struct Run {
    group: GroupId,
    origin: Origin,
    first: u64,
    /// Where each is in the segment's stream.
    places: Vec<Range<u32>>,
    bytes: u64,
}

/// Consecutive entries that can be read without a lock, whatever the log does meanwhile.
pub struct Stretch {
    file: Arc<File>,
    pub group: GroupId,
    pub origin: Origin,
    pub first: u64,
    pub places: Vec<Range<u32>>,
}

pub fn path(dir: &Path, number: u32, extension: &str) -> PathBuf {
    dir.join(format!("{number:010}.{extension}"))
}

/// The files that have this extension, with the numbers in their names, in order.
pub fn list(dir: &Path, extension: &str) -> io::Result<Vec<(u32, PathBuf)>> {
    let mut files = Vec::new();
    if dir.try_exists()? {
        for entry in fs_err::read_dir(dir)? {
            let path = entry?.path();
            let number = || path.file_stem()?.to_str()?.parse().ok();
            let number = number().filter(|_| path.extension() == Some(extension.as_ref()));
            files.extend(number.map(|number| (number, path)));
        }
    }
    files.sort();
    Ok(files)
}

/// The length of the shortest segment that takes so many sectors. Its last page is never written, so a
/// file that ends where its writes do has been cut short.
pub fn len_for(sectors: usize) -> u64 {
    ((sectors * SECTOR_LEN).next_multiple_of(PAGE_LEN) + PAGE_LEN) as u64
}

impl Segment {
    pub fn new(number: u32, file: File, len: u64) -> Self {
        Self { number, file: file.into(), len, used: 0, unsearched_until: None, runs: Vec::new() }
    }

    /// Takes the index of the same file.
    pub fn finish_search(&mut self, searched: Self) {
        self.unsearched_until = None;
        self.runs = searched.runs;
    }

    pub fn used_len(&self) -> u64 {
        (self.used * SECTOR_LEN) as u64
    }

    pub fn add(&mut self, group: GroupId, origin: Origin, index: u64, place: Range<usize>) {
        let last = self.runs.iter().rposition(|run| run.group == group).filter(|&last| {
            self.runs[last].origin == origin && self.runs[last].indexes().end == index
        });
        let last = last.unwrap_or_else(|| {
            self.runs.push(Run { group, origin, first: index, places: Vec::new(), bytes: 0 });
            self.runs.len() - 1
        });
        let narrow = |at| u32::try_from(at).expect("no segment has 4 GiB");
        self.runs[last].bytes += place.len() as u64;
        self.runs[last].places.push(narrow(place.start)..narrow(place.end));
    }

    /// The first of the `wanted` entries and those that follow it here, until they exceed `bytes_max`.
    pub fn stretch(
        &self,
        (group, origin): (GroupId, Origin),
        wanted: Range<u64>,
        bytes_max: usize,
    ) -> Option<Stretch> {
        let has_first = |run: &&Run| run.indexes().contains(&wanted.start);
        let mut runs = self.runs.iter().filter(|run| (run.group, run.origin) == (group, origin));
        Some(self.stretch_of(runs.rfind(has_first)?, wanted, bytes_max))
    }

    /// Every entry here that the manifest lists.
    pub fn live(&self, manifest: &Manifest) -> Vec<Stretch> {
        let stretch = |(run, indexes)| self.stretch_of(run, indexes, usize::MAX);
        self.live_parts(manifest).map(stretch).collect()
    }

    /// About how long those entries are. It is 0 only if there are none.
    pub fn live_len(&self, manifest: &Manifest) -> u64 {
        if let Some(until) = self.unsearched_until {
            let mut spans = manifest.groups.values().flat_map(|group| group.spans());
            let may_have_some =
                spans.any(|(span, origin)| !span.is_empty() && origin.since <= until);
            return if may_have_some { self.len } else { 0 };
        }
        let len = |(run, indexes): (&Run, Range<u64>)| {
            run.bytes / run.places.len() as u64 * (indexes.end - indexes.start)
        };
        self.live_parts(manifest).map(len).sum()
    }

    pub fn forget_entries(&mut self) {
        self.runs.clear();
    }

    fn live_parts(&self, manifest: &Manifest) -> impl Iterator<Item = (&Run, Range<u64>)> {
        self.runs.iter().flat_map(|run| {
            let spans = manifest.groups.get(&run.group).into_iter().flat_map(|it| it.spans());
            spans.filter_map(move |(span, origin)| {
                let part = span.start.max(run.first)..span.end.min(run.indexes().end);
                (origin == run.origin && !part.is_empty()).then_some((run, part))
            })
        })
    }

    fn stretch_of(&self, run: &Run, wanted: Range<u64>, bytes_max: usize) -> Stretch {
        let [from, to] = [wanted.start, wanted.end.min(run.indexes().end)].map(|it| it - run.first);
        let mut bytes = 0;
        let places = run.places[from as usize..to as usize].iter().take_while(|place| {
            let has_room = bytes <= bytes_max;
            bytes += place.len();
            has_room
        });
        let (group, origin, places) = (run.group, run.origin, places.cloned().collect());
        Stretch { file: self.file.clone(), group, origin, first: wanted.start, places }
    }
}

impl Run {
    fn indexes(&self) -> Range<u64> {
        self.first..self.first + self.places.len() as u64
    }
}

impl Stretch {
    pub fn indexes(&self) -> Range<u64> {
        self.first..self.first + self.places.len() as u64
    }

    pub fn is_file_deleted(&self) -> io::Result<bool> {
        Ok(self.file.metadata()?.nlink() == 0)
    }

    pub fn entry(&self, index: u64) -> io::Result<Entry> {
        let wanted = (self.group, LogId { term: self.origin.term, index });
        let entry = Record::decode(&self.record(index)?).and_then(|it| it.into_entry(wanted));
        entry.ok_or_else(|| damage(format!("entry {index} of partition {} is damaged", wanted.0.0)))
    }

    /// The bytes of an entry's record, unchecked.
    pub fn record(&self, index: u64) -> io::Result<Vec<u8>> {
        let place = &self.places[(index - self.first) as usize];
        let stream = place.start as usize..place.end as usize;
        let sectors = sector::holding(&stream);
        let mut bytes = vec![0; sectors.len() * SECTOR_LEN];
        read_at(&self.file, &mut bytes, (sectors.start * SECTOR_LEN) as u64)?;
        sector::keep_bodies(&mut bytes);
        bytes.drain(..stream.start % BODY_LEN);
        bytes.truncate(stream.len());
        Ok(bytes)
    }
}
