//! The path of a write: records, then sectors, then one `pwrite` and one fsync.
//!
//! Invariant: [`Contents`](super::Contents) changes only once the write is durable. So nothing that a
//! start could need is freed, and after a failure nothing more is written.

use std::collections::BTreeMap;
use std::io;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use replication::GroupId;
use replication::disk::{GroupWrite, LogWrite, is_grant_held};

use super::manifest::{Manifest, Origin};
use super::marks::Marker;
use super::record::{self, Label};
use super::sector::{self, BODY_LEN, PAGE_LEN, SECTOR_LEN};
use super::{Log, NoRoom, WITNESS_SEGMENT_LEN_MAX, segment};

/// A buffer that one large write has made longer than this is not kept.
const BUFFER_LEN_MAX: usize = 8 << 20;

pub struct Appender {
    /// The next write's, as far as it is known.
    pub manifest: Manifest,
    /// The number of the last write of any earlier process.
    opened_at: u64,
    marker: Marker,
    /// Whether the marks get each manifest too.
    copies_manifests: bool,
    /// `None` until this process has begun a segment.
    open: Option<OpenSegment>,
    /// The number of the segment that was written last, by any process.
    last_segment: Option<u32>,
    /// The segments from this number on are kept, even if they hold no entry. So there is an earlier
    /// manifest to go back to, if the newest segment is lost.
    pub kept_from: u32,
    has_failed: bool,
    batch: Batch,
}

struct OpenSegment {
    number: u32,
    file: Arc<File>,
    len: u64,
    used: usize,
    /// The sectors of the last page, if they do not fill it.
    pages: Vec<u8>,
}

/// Records, and where the entries are among them.
#[derive(Default)]
pub struct Batch {
    pub stream: Vec<u8>,
    pub entries: Vec<(GroupId, Origin, u64, Range<usize>)>,
}

pub struct Written {
    pub len: usize,
    /// Whether it began a segment or dropped entries, which leaves work for [`Log::keep_up`].
    pub needs_upkeep: bool,
}

impl Appender {
    pub fn new(manifest: Manifest, marker: Marker, last_segment: Option<u32>) -> Self {
        let (open, kept_from, has_failed, batch) = Default::default();
        Self {
            opened_at: manifest.serial,
            manifest,
            marker,
            copies_manifests: false,
            open,
            last_segment,
            kept_from,
            has_failed,
            batch,
        }
    }

    /// Writes and fsyncs. The batch may hold entries that are being copied forward.
    pub fn append(
        &mut self,
        log: &Log,
        write: LogWrite,
        batch: Option<Batch>,
    ) -> io::Result<Written> {
        if self.has_failed {
            return Err(io::Error::other("an earlier write to the log has failed"));
        }
        let mut batch = batch.unwrap_or_else(|| take(&mut self.batch));
        let written = self.try_append(log, write, &mut batch);
        self.has_failed = written.as_ref().is_err_and(|error| !NoRoom::is(error));
        batch.entries.clear();
        batch.stream.clear();
        batch.stream.shrink_to(BUFFER_LEN_MAX);
        self.batch = batch;
        written
    }

    fn try_append(&mut self, log: &Log, write: LogWrite, batch: &mut Batch) -> io::Result<Written> {
        let LogWrite { mut node_state, groups } = write;
        let may_be_refused = log.is_witness && groups.iter().any(|it| !it.entries.is_empty());
        let manifest_if_refused = may_be_refused.then(|| self.manifest.clone());
        self.manifest.serial += 1;
        let serial = self.manifest.serial;
        self.add_groups(&groups, batch);
        let entries_len = batch.stream.len();
        self.add_end(node_state.as_deref(), &mut batch.stream);

        let sectors = |batch: &Batch| batch.stream.len().div_ceil(BODY_LEN);
        let has_room =
            |open: &OpenSegment| segment::len_for(open.used + sectors(batch)) <= open.len;
        let begins_segment = !self.open.as_ref().is_some_and(has_room);
        if begins_segment {
            // Each segment has the node's state, so that no older one is needed for it.
            node_state = node_state.or_else(|| log.node_state());
            batch.stream.truncate(entries_len);
            self.add_end(node_state.as_deref(), &mut batch.stream);
        }
        let new_segment_len = begins_segment.then(|| segment::len_for(sectors(batch)));
        if let Some(manifest) = manifest_if_refused {
            if !log.find_room_for_entries(new_segment_len, self.kept_from)? {
                self.manifest = manifest;
                return Err(io::Error::other(NoRoom));
            }
        } else if let Some(len) = new_segment_len.filter(|_| log.is_witness) {
            log.find_room_for_positions(len, self.last_segment.unwrap_or(0))?;
        }
        if let Some(len) = new_segment_len {
            self.begin_segment(log, len)?;
        }
        let open = self.open.as_mut().expect("a segment has been begun");
        let start = open.used * BODY_LEN;
        open.write(&batch.stream, serial)?;
        if let Some(state) = &node_state {
            self.copies_manifests =
                log.segment_len_max == WITNESS_SEGMENT_LEN_MAX && is_grant_held(state);
        }
        let copied = self.copies_manifests.then_some(&self.manifest);
        if begins_segment || node_state.is_some() {
            self.marker.copy_node_state(serial, node_state.as_deref(), copied)?;
        } else if let Some(manifest) = copied {
            self.marker.copy_manifest(manifest)?;
        }
        self.marker.note_write(serial)?;

        let mut contents = log.contents.lock();
        let segment = contents.segments.last_mut().expect("the open segment is never freed");
        segment.used = open.used;
        for (group, origin, index, place) in batch.entries.drain(..) {
            segment.add(group, origin, index, start + place.start..start + place.end);
        }
        contents.manifest.clone_from(&self.manifest);
        contents.node_state = node_state.or(contents.node_state.take());
        let drops_entries = groups.iter().any(|it| it.clear || it.compact_below.is_some());
        let needs_upkeep = begins_segment || drops_entries;
        Ok(Written { len: sectors(batch) * SECTOR_LEN, needs_upkeep })
    }

    /// An entry that this same write replaces is left out, since nothing could tell it from its successor.
    fn add_groups(&mut self, groups: &[GroupWrite], batch: &mut Batch) {
        let (serial, listed) = (self.manifest.serial, &mut self.manifest.groups);
        groups.iter().for_each(|write| {
            listed.entry(write.group).or_default().apply((self.opened_at, serial), write)
        });
        let (mut replaced_from, mut kept) = (BTreeMap::new(), Vec::new());
        for write in groups.iter().rev() {
            let end = replaced_from.entry(write.group).or_insert(u64::MAX);
            kept.push((
                write.group,
                &write.entries[..write.entries.partition_point(|it| it.index < *end)],
            ));
            let first = write.entries.first().map_or(u64::MAX, |it| it.index);
            *end = if write.clear { 0 } else { first.min(*end) };
        }
        for (group, entries) in kept.into_iter().rev() {
            for entry in entries {
                if let Some(origin) = listed[&group].origin_at(entry.index) {
                    let place = record::push_entry(&mut batch.stream, serial, group, entry);
                    batch.entries.push((group, origin, entry.index, place));
                }
            }
        }
    }

    fn add_end(&mut self, node_state: Option<&[u8]>, stream: &mut Vec<u8>) {
        if let Some(state) = node_state {
            record::push(stream, self.manifest.serial, Label::NodeState, &[state]);
            self.manifest.node_state = Some(self.manifest.serial);
        }
        self.manifest.push_to(stream);
    }

    /// Passes over the segments that are shorter than `len_min`.
    fn begin_segment(&mut self, log: &Log, len_min: u64) -> io::Result<()> {
        if len_min > u32::MAX.into() {
            return Err(io::Error::other("a write to the log is longer than 4 GiB"));
        }
        loop {
            let segment = log.supply.take(len_min)?;
            let (number, file, len) = (segment.number, segment.file.clone(), segment.len);
            log.contents.lock().segments.push(segment);
            if len >= len_min {
                self.open = Some(OpenSegment { number, file, len, used: 0, pages: Vec::new() });
                self.kept_from = self.last_segment.replace(number).unwrap_or(0);
                return Ok(());
            }
        }
    }
}

impl OpenSegment {
    fn write(&mut self, stream: &[u8], serial: u64) -> io::Result<()> {
        let first = self.used - self.pages.len() / SECTOR_LEN;
        sector::push_written(&mut self.pages, first, stream, self.number, serial);
        let len = self.pages.len();
        sector::push_blank(&mut self.pages, first, len.next_multiple_of(PAGE_LEN));
        self.file.write_all_at(&self.pages, (first * SECTOR_LEN) as u64)?;
        self.file.sync_data()?;
        self.used = first + len / SECTOR_LEN;
        self.pages.truncate(len);
        self.pages.drain(..len - len % PAGE_LEN);
        self.pages.shrink_to(BUFFER_LEN_MAX);
        Ok(())
    }
}
