//! Makes segments ready ahead of the writes, so that a write's fsync has no metadata to store.
//!
//! | Name | Is |
//! |---|---|
//! | `*.draft` | Being filled with blank sectors |
//! | `NUMBER.spare` | Free, and waiting to be used under a new number, which makes all its sectors old. The witness uses its spares only when its disk is full |
//! | `NUMBER.wal` | A segment |
//!
//! Invariant: a file gets a segment's name only once all its sectors are valid and durable, and that name
//! is durable before the segment is written. Its number is above every number that the file has had.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};

use super::sector::{self, PAGE_LEN, SECTOR_LEN, Sector};
use super::segment::{self, Segment};
use crate::files::{Reaper, STEP_LEN, existing, read_at, sync_dir};

const SPARE: &str = "spare";
const SPARES_MAX: usize = 12;
/// One is not enough, because it would have to be ready exactly when the last is full.
const READY_WANTED: usize = 2;
/// The drafts of the upkeep, of a write that has found no segment ready, and of a new spare.
const DRAFTS: [&str; 3] = ["next.draft", "urgent.draft", "spare.draft"];

/// Is called with the length of each step of the work, and may pause.
pub type OnStep<'a> = &'a mut dyn FnMut(usize) -> io::Result<()>;

pub struct Supply {
    dir: PathBuf,
    /// Held until the name with that number is durable, so that segments become ready in order.
    last_number: Mutex<u32>,
    ready: Mutex<VecDeque<Segment>>,
    spares: Mutex<Vec<PathBuf>>,
}

impl Supply {
    /// Deletes the drafts that a crash has left.
    pub fn open(dir: &Path, unused: Vec<Segment>) -> io::Result<Self> {
        existing(DRAFTS.map(|it| dir.join(it)))?.into_iter().try_for_each(fs_err::remove_file)?;
        let (segments, spares) =
            (segment::list(dir, segment::EXTENSION)?, segment::list(dir, SPARE)?);
        let last_number = segments.iter().chain(&spares).map(|it| it.0).max().unwrap_or(0);
        Ok(Self {
            dir: dir.to_owned(),
            last_number: last_number.into(),
            ready: Mutex::new(unused.into()),
            spares: Mutex::new(spares.into_iter().map(|it| it.1).collect()),
        })
    }

    /// The next segment. If none is ready, this makes a short one of at least `len`.
    pub fn take(&self, len: u64) -> io::Result<Segment> {
        loop {
            if let Some(segment) = self.ready.lock().pop_front() {
                return Ok(segment);
            }
            self.ensure_ready(len)?;
        }
    }

    /// Makes a short segment of at least `len`, unless one that long is ready.
    pub fn ensure_ready(&self, len: u64) -> io::Result<()> {
        if self.ready.lock().iter().any(|segment| segment.len >= len) {
            return Ok(());
        }
        let (draft, len) = (self.dir.join(DRAFTS[1]), len.max(STEP_LEN as u64));
        write_blank(&draft, len, len as usize, &mut |_| Ok(()))?;
        self.make_ready(&draft)
    }

    pub fn is_empty(&self) -> bool {
        self.ready.lock().is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.ready.lock().len() >= READY_WANTED
    }

    /// Makes one more segment ready: a spare of at least `len`, or else a new file.
    pub fn prepare(&self, len: u64, reaper: &Reaper, on_step: OnStep) -> io::Result<()> {
        while let Some(spare) = self.take_spare() {
            if is_reusable(&spare, len, on_step)? {
                return self.make_ready(&spare);
            }
            self.delete(&spare, reaper)?;
        }
        self.prepare_new(len, on_step)
    }

    /// Makes a new file ready, and leaves the spares alone.
    pub fn prepare_new(&self, len: u64, on_step: OnStep) -> io::Result<()> {
        let draft = self.dir.join(DRAFTS[0]);
        write_blank(&draft, len, STEP_LEN, on_step)?;
        self.make_ready(&draft)
    }

    /// Makes a segment ready again under a new number, or deletes it if it is damaged.
    pub fn reuse(&self, segment: Segment, on_step: OnStep) -> io::Result<()> {
        self.reuse_file(segment.file.path(), on_step)
    }

    /// Does the same with a spare, and returns whether there was one.
    pub fn reuse_spare(&self) -> io::Result<bool> {
        let Some(spare) = self.take_spare() else { return Ok(false) };
        self.reuse_file(&spare, &mut |_| Ok(())).map(|()| true)
    }

    fn reuse_file(&self, path: &Path, on_step: OnStep) -> io::Result<()> {
        if is_reusable(path, 0, on_step)? {
            return self.make_ready(path);
        }
        fs_err::remove_file(path).and_then(|()| sync_dir(&self.dir))
    }

    /// Keeps a segment that holds nothing of use as a spare, or deletes it.
    pub fn free(
        &self,
        segment: Segment,
        is_worth_keeping: bool,
        reaper: &Reaper,
    ) -> io::Result<()> {
        if !is_worth_keeping || self.spare_count() >= SPARES_MAX {
            return self.delete(segment.file.path(), reaper);
        }
        self.keep_as_spare(segment)
    }

    pub fn keep_as_spare(&self, segment: Segment) -> io::Result<()> {
        self.add_spare(segment.file.path(), segment.number)
    }

    /// Makes a short new file a spare.
    pub fn make_spare(&self) -> io::Result<()> {
        let draft = self.dir.join(DRAFTS[2]);
        write_blank(&draft, STEP_LEN as u64, STEP_LEN, &mut |_| Ok(()))?;
        let mut last_number = self.last_number.lock();
        *last_number += 1;
        self.add_spare(&draft, *last_number)?;
        sync_dir(&self.dir)
    }

    pub fn spare_count(&self) -> usize {
        self.spares.lock().len()
    }

    fn add_spare(&self, from: &Path, number: u32) -> io::Result<()> {
        let spare = segment::path(&self.dir, number, SPARE);
        fs_err::rename(from, &spare).map(|()| self.spares.lock().push(spare))
    }

    fn take_spare(&self) -> Option<PathBuf> {
        self.spares.lock().pop()
    }

    fn delete(&self, path: &Path, reaper: &Reaper) -> io::Result<()> {
        let file = File::options().write(true).open(path)?;
        fs_err::remove_file(path)?;
        sync_dir(&self.dir).map(|()| reaper.close(file))
    }

    fn make_ready(&self, from: &Path) -> io::Result<()> {
        let mut last_number = self.last_number.lock();
        *last_number += 1;
        let path = segment::path(&self.dir, *last_number, segment::EXTENSION);
        fs_err::rename(from, &path)?;
        sync_dir(&self.dir)?;
        let file = File::options().read(true).write(true).open(path)?;
        let len = file.metadata()?.len();
        drop_from_cache(&file);
        self.ready.lock().push_back(Segment::new(*last_number, file, len));
        Ok(())
    }
}

/// Linux caches a file in pieces as large as the reads or writes that brought it in. Each small write to
/// the segment would then have to dirty a whole piece.
pub fn drop_from_cache(file: &File) {
    let _ = fadvise(file, 0, None, Advice::DontNeed);
}

fn write_blank(path: &Path, len: u64, step_len: usize, on_step: OnStep) -> io::Result<()> {
    let (file, mut pages) = (File::create(path)?, Vec::new());
    // This only keeps the file in one piece. The writes below find out if there is no room. It goes through the
    // C library, where a lab can refuse it for a disk that is not really full.
    let _ = fs2::FileExt::allocate(file.file(), len);
    for start in (0..len as usize).step_by(step_len) {
        pages.clear();
        sector::push_blank(&mut pages, start / SECTOR_LEN, step_len.min(len as usize - start));
        // Part of a draft would only keep the last of the disk from a shorter one.
        let written = file.write_all_at(&pages, start as u64).and_then(|()| file.sync_data());
        written.inspect_err(|_| drop(file.set_len(0)))?;
        on_step(pages.len())?;
    }
    Ok(())
}

/// A damaged sector could later pass for a damaged last write, and one that cannot be read would stop a start.
fn is_reusable(spare: &Path, len_min: u64, on_step: OnStep) -> io::Result<bool> {
    let file = File::open(spare)?;
    let (len, mut step) = (file.metadata()?.len() as usize, vec![0; STEP_LEN]);
    if len < len_min as usize || !len.is_multiple_of(PAGE_LEN) {
        return Ok(false);
    }
    for start in (0..len).step_by(STEP_LEN) {
        let step = &mut step[..STEP_LEN.min(len - start)];
        if read_at(&file, step, start as u64).is_err() {
            return Ok(false);
        }
        let mut sectors = step.chunks(SECTOR_LEN).zip(start / SECTOR_LEN..);
        if sectors.any(|(bytes, place)| Sector::of(bytes, 0, place) == Sector::Damaged) {
            return Ok(false);
        }
        on_step(step.len())?;
    }
    Ok(true)
}
