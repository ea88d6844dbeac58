//! The files under raft-engine, changed in five ways from its own.
//!
//! A failed sync halts the store, where the engine would panic. Dead files go to the reaper. A
//! file's header is checked. A file grows page by page. And a file is synced when it is opened, since a
//! killed process may have left its last write in the page cache, and replication takes whatever a start finds
//! to be durable.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};
use rustix::fs::{FallocateFlags, fallocate};

use crate::control::Control;
use crate::error::damage;
use crate::files::{Reaper, sync_dir};

/// Where a file's header holds its version. In version 2 an alignment follows, which for us is always zero.
const VERSION_AT: u64 = 53;
const PAGE_LEN: usize = 4096;

pub struct LogFiles {
    pub control: Arc<Control>,
    pub reaper: Reaper,
    /// If so, the engine is told that its writes succeed, and none is made. See [`super::Log::read_only`].
    pub read_only: bool,
}

impl LogFiles {
    fn open_file(&self, path: &Path, create: bool) -> io::Result<LogFile> {
        let file = File::options().read(true).write(create || !self.read_only).create(create).open(path)?;
        let (control, read_only) = (self.control.clone(), self.read_only);
        Ok(LogFile { reused_len: file.metadata()?.len().into(), file, control, read_only })
    }
}

/// Nothing is deleted or reused after a halt: the engine was not told if a sync failed, and may think
/// that it has a second copy.
impl FileSystem for LogFiles {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        self.open_file(path.as_ref(), true)
    }

    fn open<P: AsRef<Path>>(&self, path: P, _: Permission) -> io::Result<LogFile> {
        let opened = self.open_file(path.as_ref(), false)?;
        opened.check_header()?;
        opened.file.sync_data()?;
        Ok(opened)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.control.check()?;
        let path = path.as_ref();
        let dead = self.open_file(path, false)?;
        fs_err::remove_file(path)?;
        path.parent().map(sync_dir).transpose()?;
        self.reaper.close(dead.file);
        Ok(())
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.control.check()?;
        fs_err::rename(from, to)
    }

    fn new_reader(&self, log: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { log, offset: 0 })
    }

    fn new_writer(&self, log: Arc<LogFile>) -> io::Result<Cursor> {
        self.new_reader(log)
    }
}

pub struct LogFile {
    file: File,
    /// How much of it was there when it was opened, and still is.
    reused_len: AtomicU64,
    control: Arc<Control>,
    read_only: bool,
}

impl LogFile {
    /// The header has no checksum, and the engine allocates by the alignment. One flipped bit there would
    /// abort every start. Version 1, in which the engine rewrites a torn header, has a batch in that place.
    fn check_header(&self) -> io::Result<()> {
        let mut fields = [[0; 8]; 2];
        self.file.read_at(fields.as_flattened_mut(), VERSION_AT)?;
        match fields.map(u64::from_be_bytes) {
            [2, alignment] if alignment != 0 => {
                Err(damage(format!("{} has a damaged header", self.file.path().display())))
            }
            _ => Ok(()),
        }
    }
}

impl Handle for LogFile {
    fn truncate(&self, len: usize) -> io::Result<()> {
        self.reused_len.fetch_min(len as u64, Relaxed);
        if self.read_only { Ok(()) } else { self.file.set_len(len as u64) }
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.file.metadata()?.len() as usize)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().unwrap_or_else(|cause| self.control.fail(cause));
        Ok(())
    }
}

pub struct Cursor {
    log: Arc<LogFile>,
    offset: u64,
}

impl Read for Cursor {
    /// The engine takes a short read for the end of the file, which on Linux it is.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.log.file.read_at(buffer, self.offset).inspect(|&len| self.offset += len as u64)
    }
}

impl Write for Cursor {
    /// A file grows a page at a time. Linux caches a file in pieces as large as the writes that first
    /// filled it, and once the file is reused, each small write would have to dirty a whole piece.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.log.read_only {
            return Ok(bytes.len());
        }
        let is_reused = self.offset < self.log.reused_len.load(Relaxed);
        let room = if is_reused { bytes.len() } else { PAGE_LEN - self.offset as usize % PAGE_LEN };
        self.log
            .file
            .write_at(&bytes[..bytes.len().min(room)], self.offset)
            .inspect(|&len| self.offset += len as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.offset = match to {
            SeekFrom::Start(offset) => offset,
            SeekFrom::Current(step) => self.offset.saturating_add_signed(step),
            SeekFrom::End(step) => (self.log.file_size()? as u64).saturating_add_signed(step),
        };
        Ok(self.offset)
    }
}

impl WriteExt for Cursor {
    fn truncate(&mut self, len: usize) -> io::Result<()> {
        self.offset = len as u64;
        self.log.truncate(len)
    }

    fn allocate(&mut self, offset: usize, len: usize) -> io::Result<()> {
        if self.log.read_only {
            return Ok(());
        }
        Ok(fallocate(&self.log.file, FallocateFlags::empty(), offset as u64, len as u64)?)
    }
}
