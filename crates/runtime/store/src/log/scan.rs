//! Finds what a log's files hold. A start, a recovery and a salvage all read the log through this.
//!
//! It searches every segment for records, takes the manifest of the last write that is not torn, and
//! indexes the entries that this lists. Damage to anything else costs nothing.
//!
//! One write is in flight at a time, and a process never writes to a segment that an earlier one has
//! used. So a segment holds complete writes, then at most one torn write, and then old sectors.
//!
//! Invariant: if a later write than the manifest's was completed, the log counts as truncated.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use fs_err::File;

use super::manifest::Manifest;
use super::marks::Marks;
use super::record::{self, Found, Label, Record};
use super::sector::{self, BODY_LEN, SECTOR_LEN, Sector};
use super::segment::{self, Segment};
use super::{Contents, in_parallel, witness};
use crate::error::damage;
use crate::files::{read_in_steps, write_again};

/// A running node may be in the middle of a sector, or may write faster than the reader reads.
const READINGS_MAX: usize = 5;
/// The witness searches its segments from the newest on, until so many have had a whole write.
const SEARCHED_BY_WITNESS: usize = 2;

pub struct Scan {
    pub contents: Contents,
    /// The segments after those of `contents`, which no write has reached.
    pub unused: Vec<Segment>,
    /// The number of the manifest's segment, if there is a manifest.
    pub last_segment: Option<u32>,
    /// No write, even a torn one, had a greater number.
    pub serial_max: u64,
    pub was_truncated: bool,
    /// Whether the marks had a copy of all that the segments have lost. They may then have the only one.
    pub is_mended: bool,
}

/// What one segment holds.
struct Searched {
    segment: Segment,
    entries: Vec<Found>,
    /// The last write that is not torn: its manifest, and its sectors.
    last: Option<(Record, Range<usize>)>,
    /// The last record of the node's state before that manifest.
    node_state: Option<Record>,
    /// The numbers of the first and the last write that have reached it.
    serials: Option<(u64, u64)>,
    /// Whether what follows `last` may have been a complete write.
    has_damaged_end: bool,
    is_unused: bool,
}

impl Scan {
    /// Changes nothing, and works while a node is writing.
    pub fn read(dir: &Path) -> io::Result<Self> {
        let read = || Self::of(dir, Marks::read(dir)?, search_all(dir, false)?);
        let mut scan = read()?;
        for _ in 1..READINGS_MAX {
            if !scan.was_truncated {
                break;
            }
            let earlier = std::mem::replace(&mut scan, read()?);
            if earlier.contents.manifest.serial == scan.contents.manifest.serial {
                break;
            }
        }
        Ok(scan)
    }

    /// Also ensures that what it returns is on the disk. The last write may be only in the cache, unless
    /// a mark shows that its fsync succeeded. It is then written again, and read again, because the kernel
    /// may drop the pages of a failed fsync at any time.
    pub fn make_durable(dir: &Path) -> io::Result<Self> {
        let (marks, mut all) = (Marks::read(dir)?, search_all(dir, true)?);
        if let Some(newest) = all.iter_mut().max_by_key(|it| it.serial())
            && let Some((manifest, sectors)) = &newest.last
            && manifest.serial > marks.completed
        {
            let (number, path) = (newest.segment.number, newest.segment.file.path().to_owned());
            let [start, end] = [sectors.start, sectors.end].map(|it| (it * SECTOR_LEN) as u64);
            write_again(&path, start..end)?;
            *newest = Searched::of(number, open(&path, true)?, &mut Vec::new())?;
        }
        Self::of(dir, marks, all)
    }

    fn of(dir: &Path, marks: Marks, mut all: Vec<Searched>) -> io::Result<Self> {
        let newest = all.iter().filter(|it| it.last.is_some()).max_by_key(|it| it.serial());
        let last_segment = newest.map(|it| it.segment.number);
        let manifest = newest.and_then(|it| it.last.as_ref()).map(|it| Manifest::decode(&it.0));
        let mut manifest = manifest.transpose()?.unwrap_or_default();

        // A write is begun only once the one before it in its segment is complete.
        let serials = || all.iter().filter_map(|it| it.serials);
        let followed = serials().filter(|(first, last)| first < last).map(|(_, last)| last - 1);
        let completed = followed.fold(marks.completed, u64::max);
        let serial_max = serials().map(|(_, last)| last).fold(completed, u64::max);
        let mut ends = all.iter().filter(|it| Some(it.segment.number) >= last_segment);
        let was_truncated = completed > manifest.serial || ends.any(|it| it.has_damaged_end);
        if was_truncated && newest.is_none() && !all.iter().all(|it| it.is_unused) {
            return Err(damage("none of the log's writes can be read"));
        }
        let copy = marks.manifest.as_ref().filter(|it| {
            was_truncated
                && newest.is_some()
                && it.serial == completed
                && it.serial + 1 >= manifest.serial
        });
        let (is_mended, was_truncated) = (copy.is_some(), was_truncated && copy.is_none());
        if let Some(copy) = copy.filter(|it| it.serial > manifest.serial) {
            manifest = Manifest::decode(copy)?;
        }
        // A witness that admits a loss still vouches for its grant, but the lost writes may have had a later one.
        // That of an earlier release has no mark, and no entries.
        let is_witness = witness::is_marked(dir)?;
        let vouches = is_witness || manifest.groups.values().all(|it| it.indexes == (0..0));
        if was_truncated && vouches && manifest.node_state.is_some() && !marks.has_node_state() {
            return Err(damage("the log's end and the second copy of the grant are both lost"));
        }
        let node_state =
            marks.node_state(newest.and_then(|it| it.node_state.clone()), manifest.node_state)?;

        let used = all.iter().rposition(|it| !it.is_unused).map_or(0, |last| last + 1);
        let unused = all.drain(used..).map(|it| it.segment).collect();
        let segments = all.into_iter().map(|it| it.indexed(&manifest)).collect();
        let serial_max = serial_max.max(manifest.serial);
        if was_truncated {
            manifest.note_truncation();
        }
        let contents = Contents { manifest, node_state, segments, is_witness };
        Ok(Self { contents, unused, last_segment, serial_max, was_truncated, is_mended })
    }
}

/// The newest are read first, so that a running node has written every entry that the manifest lists.
fn search_all(dir: &Path, is_writable: bool) -> io::Result<Vec<Searched>> {
    let mut files = segment::list(dir, segment::EXTENSION)?;
    files.reverse();
    let search = |(number, path): &(u32, PathBuf), buffer: &mut _| match open(path, is_writable) {
        // A running node has just freed it.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        file => Searched::of(*number, file?, buffer).map(Some),
    };
    if !witness::is_marked(dir)? {
        return Ok(in_parallel(&files, search)?.into_iter().rev().flatten().collect());
    }
    let (mut all, mut buffer) = (Vec::<Searched>::new(), Vec::new());
    for file in &files {
        match all.iter().filter_map(Searched::serial).nth(SEARCHED_BY_WITNESS - 1) {
            None => all.extend(search(file, &mut buffer)?),
            Some(until) => match open(&file.1, is_writable) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                opened => all.push(Searched::not_yet(file.0, opened?, until)?),
            },
        }
    }
    all.reverse();
    Ok(all)
}

/// Searches a segment that the witness's start has passed over.
pub fn index(number: u32, file: &File, manifest: &Manifest) -> io::Result<Segment> {
    Ok(Searched::of(number, file.try_clone()?, &mut Vec::new())?.indexed(manifest))
}

fn open(path: &Path, is_writable: bool) -> io::Result<File> {
    File::options().read(true).write(is_writable).open(path)
}

impl Searched {
    fn not_yet(number: u32, file: File, until: u64) -> io::Result<Self> {
        let len = file.metadata()?.len();
        let mut segment = Segment::new(number, file, len);
        segment.unsearched_until = Some(until);
        let (entries, last, node_state, serials) = Default::default();
        let (has_damaged_end, is_unused) = (false, false);
        Ok(Self { segment, entries, last, node_state, serials, has_damaged_end, is_unused })
    }

    fn of(number: u32, file: File, bytes: &mut Vec<u8>) -> io::Result<Self> {
        let len = file.metadata()?.len();
        bytes.resize(len as usize, 0);
        read_in_steps(&file, bytes)?;
        let judge = |(bytes, place)| Sector::of(bytes, number, place);
        let sectors: Vec<_> = bytes.chunks(SECTOR_LEN).zip(0..).map(judge).collect();
        let mut segment = Segment::new(number, file, len);
        segment.used = sectors.iter().rposition(|&it| it != Sector::Old).map_or(0, |it| it + 1);

        bytes.truncate(segment.used * SECTOR_LEN);
        sector::keep_bodies(bytes);
        // The records of a file's earlier use are intact too.
        let old = bytes.chunks_mut(BODY_LEN).zip(&sectors).filter(|it| *it.1 == Sector::Old);
        old.for_each(|(body, _)| body.fill(0));
        let mut found = record::search(bytes)?;

        let serial = |sector: &Sector| match *sector {
            Sector::Written(serial) => Some(serial),
            _ => None,
        };
        let serials = sectors.iter().find_map(serial).zip(sectors.iter().rev().find_map(serial));
        // A damaged sector may be an old one, and so may hold a record from before this segment.
        found.retain(|it| {
            matches!(it.label, Label::Entry { .. }) || serials.is_none_or(|own| it.serial >= own.0)
        });
        let decode = |found: &Found| Record::decode(&bytes[found.bytes.clone()]);
        // It may also hold a stray copy of an earlier write, which must not hide the later ones.
        let mut manifests: Vec<_> = found.iter().filter(|it| it.label == Label::Manifest).collect();
        manifests.sort_by_key(|it| it.serial);
        let last = manifests
            .into_iter()
            .rev()
            .find_map(|it| Some((decode(it)?, whole_write(&sectors, it)?)));
        let (serial, end) = last.as_ref().map_or((0, 0), |it| (it.0.serial, it.1.end));
        let node_state = found
            .iter()
            .filter(|it| it.label == Label::NodeState && it.serial <= serial)
            .max_by_key(|it| it.serial);

        // A complete write has no old sector. So one that reaches an old sector without damage is torn.
        let stop =
            end + sectors[end..].iter().take_while(|it| matches!(it, Sector::Written(_))).count();
        let has_damaged_end = sectors.get(stop) != Some(&Sector::Old)
            || !record::could_be_torn(&bytes[end * BODY_LEN..stop * BODY_LEN]);
        Ok(Self {
            is_unused: segment.used == 0 && !has_damaged_end,
            node_state: node_state.and_then(decode),
            entries: found,
            segment,
            last,
            serials,
            has_damaged_end,
        })
    }

    fn serial(&self) -> Option<u64> {
        self.last.as_ref().map(|(manifest, _)| manifest.serial)
    }

    fn indexed(mut self, manifest: &Manifest) -> Segment {
        for Found { serial, label, bytes } in self.entries {
            if let Label::Entry { group, id, .. } = label
                && let Some(origin) = manifest.lists(group, id, serial)
            {
                self.segment.add(group, origin, id.index, bytes);
            }
        }
        self.segment
    }
}

/// The sectors of the write that ends with this manifest, unless one of them has never arrived.
fn whole_write(sectors: &[Sector], manifest: &Found) -> Option<Range<usize>> {
    let end = sector::holding(&manifest.bytes).end;
    let is_own = |it: &Sector| [Sector::Written(manifest.serial), Sector::Damaged].contains(it);
    match sectors[..end].iter().rposition(|it| !is_own(it)) {
        Some(before) => (sectors[before] != Sector::Old).then_some(before + 1..end),
        None => Some(0..end),
    }
}
