//! A partition's newest checkpoint: one file, holding a header and then the ledger's image.
//!
//! A new one is written as a draft, synced and renamed into place, so a crash leaves the old or the
//! new. Invariant: the stored checkpoint never moves backwards, and the archive is durable as far as
//! its `archive_end` before it is installed.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use ledger::{ArchivePosition, Partition, PartitionId};
use node::disk::Checkpoint;
use parking_lot::Mutex;
use replication::Applied;
use serde::{Deserialize, Serialize};

use crate::archive::Archive;
use crate::control::Pacer;
use crate::error::damage;
use crate::files::{Reaper, create_dir, push_out, sync_dir};
use crate::frame::{self, FrameReader, FrameWriter};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Header {
    pub applied: Applied,
    pub archive_end: ArchivePosition,
}

/// The two may be at work on one partition at once, so each has its own draft.
#[derive(Clone, Copy)]
pub enum Author {
    ThisNode,
    Peer,
}

pub struct Checkpoints {
    dir: PathBuf,
    partition: PartitionId,
    reaper: Reaper,
    newest: Mutex<Option<Arc<CheckpointFile>>>,
}

impl Checkpoints {
    /// Reads only the header. `CheckpointFile::load` checks the rest.
    pub fn open(dir: &Path, partition: PartitionId, reaper: Reaper) -> io::Result<Self> {
        create_dir(dir)?;
        // A killed process may have renamed a draft and not yet made that durable.
        sync_dir(dir)?;
        let mut checkpoints = Self { dir: dir.to_owned(), partition, reaper, newest: None.into() };
        for author in [Author::ThisNode, Author::Peer] {
            checkpoints.remove_draft(author)?;
        }
        if checkpoints.path().try_exists()? {
            let mut file = File::options().read(true).write(true).open(checkpoints.path())?;
            let header = frame::read_value(&mut file).map_err(|error| in_file(&file, error))?;
            let reaper = checkpoints.reaper.clone();
            checkpoints.newest = Some(Arc::new(CheckpointFile { header, file: Some(file), reaper })).into();
        }
        Ok(checkpoints)
    }

    /// It stays whole for as long as it is held, even if a newer one replaces it.
    pub fn newest(&self) -> Option<Arc<CheckpointFile>> {
        self.newest.lock().clone()
    }

    pub fn draft<'a>(&self, author: Author, header: Header, pacer: Pacer<'a>) -> io::Result<Draft<'a>> {
        let mut options = File::options();
        let file =
            options.read(true).write(true).create(true).truncate(true).open(self.draft_path(author))?;
        let mut trickle = Trickle { file, len: 0, pacer };
        frame::write_value(&mut trickle, &header)?;
        Ok(Draft { header, image: FrameWriter::new(trickle)?, reaper: self.reaper.clone() })
    }

    /// Returns false, and discards the draft, if a later checkpoint is stored.
    pub fn install(&self, draft: CheckpointFile, archive: &Archive) -> io::Result<bool> {
        archive.sync(draft.header.archive_end)?;
        draft.file().sync_data()?;
        let mut newest = self.newest.lock();
        if newest.as_ref().is_some_and(|stored| stored.header.applied.index > draft.header.applied.index) {
            return fs_err::remove_file(draft.file().path()).map(|()| false);
        }
        fs_err::rename(draft.file().path(), self.path())?;
        sync_dir(&self.dir)?;
        *newest = Some(Arc::new(draft));
        Ok(true)
    }

    pub fn remove_draft(&self, author: Author) -> io::Result<()> {
        let path = self.draft_path(author);
        if path.try_exists()? {
            let file = File::options().write(true).open(&path)?;
            fs_err::remove_file(&path)?;
            self.reaper.close(file);
        }
        Ok(())
    }

    fn path(&self) -> PathBuf {
        self.dir.join(self.partition.0.to_string())
    }

    fn draft_path(&self, author: Author) -> PathBuf {
        self.path().with_extension(match author {
            Author::ThisNode => "draft",
            Author::Peer => "fetched",
        })
    }
}

pub struct Draft<'a> {
    header: Header,
    pub image: FrameWriter<Trickle<'a>>,
    reaper: Reaper,
}

impl Draft<'_> {
    pub fn finish(self) -> io::Result<CheckpointFile> {
        let file = Some(self.image.finish()?.file);
        Ok(CheckpointFile { header: self.header, file, reaper: self.reaper })
    }
}

/// Writes a file at a steady rate, and pushes it out as it goes.
pub struct Trickle<'a> {
    file: File,
    len: u64,
    pacer: Pacer<'a>,
}

impl Write for Trickle<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write_all(bytes)?;
        let written = self.len..self.len + bytes.len() as u64;
        self.len = written.end;
        push_out(&self.file, written)?;
        self.pacer.spend(bytes.len()).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct CheckpointFile {
    pub header: Header,
    /// Taken only on drop.
    file: Option<File>,
    reaper: Reaper,
}

impl CheckpointFile {
    pub fn len(&self) -> io::Result<u64> {
        Ok(self.file().metadata()?.len())
    }

    pub fn image(&self) -> io::Result<FrameReader<impl Read>> {
        let mut reader = ReadAt { file: self.file(), offset: 0 };
        frame::read_bytes(&mut reader)?;
        FrameReader::new(reader)
    }

    pub fn load(&self, partition: PartitionId) -> io::Result<Checkpoint> {
        let load = || {
            let mut image = self.image()?;
            let ledger = Partition::read_from(&mut image)?;
            image.finish()?;
            if (ledger.id(), ledger.archive_end()) != (partition, self.header.archive_end) {
                return Err(damage("it is not the checkpoint that it should be"));
            }
            Ok(Checkpoint { applied: self.header.applied.clone(), ledger })
        };
        load().map_err(|error| in_file(self.file(), error))
    }

    fn file(&self) -> &File {
        self.file.as_ref().expect("it is there until the drop")
    }
}

impl Drop for CheckpointFile {
    fn drop(&mut self) {
        self.file.take().into_iter().for_each(|file| self.reaper.close(file));
    }
}

fn in_file(file: &File, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", file.path().display()))
}

/// One of several readers of an open file.
struct ReadAt<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for ReadAt<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|&len| self.offset += len as u64)
    }
}
