//! A partition's newest checkpoint: a stack of files that holds one full image and the incremental
//! changes since.
//!
//! Each file is written as a draft, fsynced and renamed into place, so a crash leaves either the
//! old checkpoint or the new one.
//!
//! Invariant: the stored checkpoint never moves backwards, because the log before it may already
//! have been compacted. The archive is durable up to a checkpoint's `archive_end` before the
//! checkpoint is installed, because a restart does not produce those records again.

mod file;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use fs_err::File;
use ledger::{CheckpointImage, ImageExtent, ImageLayers, PartitionId};
use node::disk::Checkpoint;
use parking_lot::Mutex;
use replication::Applied;

use crate::archive::Archive;
use crate::control::Pacer;
use crate::files::{Reaper, create_dir, existing, sync_dir};
pub use file::{CheckpointFile, Draft, Header, read_layers};

/// A whole image is written again after so many increments, or once the stack is so many times its size. A start reads
/// them all.
const LAYERS_MAX: u32 = 32;
const SIZE_MAX: f64 = 3.0;
/// Partitions grow alike, so each stops up to this many increments short. If their whole images came together, the
/// last would wait for all the others, and a restart would meanwhile have more and more to replay.
const TURNS: u32 = 6;

/// Who produced a checkpoint. The node and a state transfer may write one for the same partition at
/// once, so each has its own draft.
#[derive(Clone, Copy)]
pub enum Author {
    ThisNode,
    Peer,
}

/// The files of one checkpoint, oldest first. They stay whole while this is held, even once
/// replaced.
#[derive(Clone)]
pub struct Stack(Vec<Arc<CheckpointFile>>);

impl Stack {
    /// Reads only the headers. Without a reaper the files are open only for reading.
    pub fn open(
        dir: &Path,
        partition: PartitionId,
        reaper: Option<&Reaper>,
    ) -> io::Result<Option<Self>> {
        let mut files: Vec<Arc<CheckpointFile>> = Vec::new();
        while let path = path(dir, partition, files.len())
            && path.try_exists()?
            && let file = CheckpointFile::open(&path, reaper.cloned())?
            && files.last().is_none_or(|below| file.header.follows(&below.header))
        {
            files.push(file.into());
        }
        Ok((!files.is_empty()).then_some(Self(files)))
    }

    pub fn header(&self) -> &Header {
        &self.0.last().expect("a stack has a file").header
    }

    pub fn files(&self) -> &[Arc<CheckpointFile>] {
        &self.0
    }

    pub fn downgrade(&self) -> Vec<Weak<CheckpointFile>> {
        self.0.iter().map(Arc::downgrade).collect()
    }

    pub fn len(&self) -> io::Result<u64> {
        self.0.iter().map(|file| file.len()).sum()
    }

    pub fn layers(&self) -> io::Result<ImageLayers> {
        let mut layers = ImageLayers::default();
        self.0.iter().try_for_each(|file| file.read_into(&mut layers)).map(|()| layers)
    }

    pub fn image(&self) -> io::Result<CheckpointImage> {
        self.layers()?.finish()
    }

    pub fn load(&self, partition: PartitionId) -> io::Result<Checkpoint> {
        let (header, image) = (self.header(), self.image()?);
        header.check(partition, &image)?;
        Ok(Checkpoint { applied: header.applied.clone(), ledger: image.into() })
    }

    pub fn is_damaged(&self) -> bool {
        self.0.iter().any(|file| file.is_damaged.load(Relaxed))
    }

    /// Nothing more is stored on top of it.
    pub fn note_damage(&self, error: &io::Error) {
        self.0.last().expect("a stack has a file").note_damage(error);
    }

    /// Whether another incremental file may be added. Growth from new accounts does not count
    /// against the stack, since a full image would grow by as much.
    fn has_room(&self, partition: PartitionId) -> io::Result<bool> {
        if self.is_damaged() {
            return Ok(false);
        }
        let (lowest, newest) = (&self.0[0], self.header());
        let growth = newest.accounts as f64 / lowest.header.accounts.max(1) as f64;
        let whole_len = lowest.len()? as f64 * growth;
        let layers_max = LAYERS_MAX - u32::from(partition.0) % TURNS;
        Ok(newest.layers < layers_max && (self.len()? as f64) < SIZE_MAX * whole_len)
    }
}

/// `3` for the lowest file of partition 3, then `3.1` and so on.
pub fn path(dir: &Path, partition: PartitionId, place: usize) -> PathBuf {
    let lowest = dir.join(partition.0.to_string());
    if place == 0 { lowest } else { lowest.with_extension(place.to_string()) }
}

/// The files of a partition's stack from this place upwards, whether or not they belong together.
pub fn files_from(dir: &Path, partition: PartitionId, first: usize) -> io::Result<Vec<PathBuf>> {
    existing((first..=LAYERS_MAX as usize).map(|place| path(dir, partition, place)))
}

/// Deletes the files of a partition's stack from this place upwards.
pub fn remove_files(dir: &Path, partition: PartitionId, first: usize) -> io::Result<()> {
    let dead = files_from(dir, partition, first)?;
    dead.iter().try_for_each(fs_err::remove_file)?;
    if dead.is_empty() { Ok(()) } else { sync_dir(dir) }
}

pub struct Checkpoints {
    dir: PathBuf,
    partition: PartitionId,
    reaper: Reaper,
    newest: Mutex<Option<Stack>>,
}

impl Checkpoints {
    /// Reads only the headers, and passes over what is left of an older stack. `Stack::load` checks
    /// the rest.
    pub fn open(dir: &Path, partition: PartitionId, reaper: Reaper) -> io::Result<Self> {
        create_dir(dir)?;
        // A killed process may have renamed a draft and not yet made that durable.
        sync_dir(dir)?;
        let checkpoints = Self { dir: dir.to_owned(), partition, reaper, newest: Mutex::default() };
        for author in [Author::ThisNode, Author::Peer] {
            checkpoints.remove_draft(author)?;
        }
        *checkpoints.newest.lock() = Stack::open(dir, partition, Some(&checkpoints.reaper))?;
        Ok(checkpoints)
    }

    pub fn newest(&self) -> Option<Stack> {
        self.newest.lock().clone()
    }

    /// The newest checkpoint's files, opened by name. They stay whole for as long as the stack is
    /// held.
    pub fn open_afresh(&self) -> (Option<Stack>, Vec<io::Result<File>>) {
        let newest = self.newest.lock();
        let places = 0..newest.as_ref().map_or(0, |stack| stack.files().len());
        (newest.clone(), places.map(|place| File::open(self.path(place))).collect())
    }

    /// Stores the node's own image, unless a later one is stored.
    pub fn write(
        &self,
        applied: Applied,
        image: CheckpointImage,
        archive: &Archive,
        pacer: Pacer,
        before_replacing: impl FnOnce(Option<&Stack>) -> io::Result<()>,
    ) -> io::Result<()> {
        let (since, layers) = match self.newest() {
            Some(stack) if stack.has_room(self.partition)? => {
                (stack.header().extent(), stack.header().layers + 1)
            }
            _ => Default::default(),
        };
        let (epoch, ImageExtent { archive_end, accounts }) = (image.epoch(), image.extent());
        let header =
            Header { applied, epoch, archive_end, accounts, since: since.archive_end, layers };
        assert!(archive_end <= archive.end(), "a checkpoint is ahead of its archive");
        let mut draft = self.draft(Author::ThisNode, header, pacer)?;
        image.write_changes(since, &mut draft.image)?;
        self.install(draft.finish()?, archive, before_replacing).map(drop)
    }

    pub fn draft<'a>(
        &self,
        author: Author,
        header: Header,
        pacer: Pacer<'a>,
    ) -> io::Result<Draft<'a>> {
        Draft::begin(&self.draft_path(author), header, pacer, self.reaper.clone())
    }

    /// Returns false, and discards the draft, if a later checkpoint is stored. Otherwise
    /// `before_replacing` is given the stored one, which stays in place until it returns.
    pub fn install(
        &self,
        draft: CheckpointFile,
        archive: &Archive,
        before_replacing: impl FnOnce(Option<&Stack>) -> io::Result<()>,
    ) -> io::Result<bool> {
        let (header, file) = (&draft.header, draft.file());
        archive.sync(header.archive_end)?;
        file.sync_data()?;
        let mut newest = self.newest.lock();
        if newest.as_ref().is_some_and(|it| !header.follows(it.header())) {
            return fs_err::remove_file(file.path()).map(|()| false);
        }
        before_replacing(newest.as_ref())?;
        let below = newest.as_ref().filter(|_| header.since.0 > 0).map_or(&[][..], Stack::files);
        fs_err::rename(file.path(), self.path(below.len()))?;
        sync_dir(&self.dir)?;
        self.remove_files_from(below.len() + 1)?;
        *newest = Some(Stack([below, &[draft.into()]].concat()));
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

    pub fn remove_files_from(&self, first: usize) -> io::Result<()> {
        remove_files(&self.dir, self.partition, first)
    }

    fn path(&self, place: usize) -> PathBuf {
        path(&self.dir, self.partition, place)
    }

    fn draft_path(&self, author: Author) -> PathBuf {
        self.path(0).with_extension(match author {
            Author::ThisNode => "draft",
            Author::Peer => "fetched",
        })
    }
}
