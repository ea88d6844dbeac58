//! Fills a new data folder from a backup. It leaves what a fetch from a peer would: an archive with its index, a
//! checkpoint, and no log. So a folder whose filling was cut short is merely one that is behind.

use std::io;
use std::path::Path;
use std::sync::Arc;

use ledger::{ArchiveBatch, ArchivePosition, Image};
use replication::Applied;

use crate::archive::{Archive, Runs};
use crate::checkpoint::Checkpoints;
use crate::control::{Control, Pacer};
use crate::files::Reaper;
use crate::folder::Folder;
use crate::{Error, Identity};

pub struct Seedbed {
    folder: Folder,
    control: Arc<Control>,
    reaper: Reaper,
}

impl Seedbed {
    /// The folder must be missing or empty.
    pub fn new(dir: &Path, identity: &Identity) -> Result<Self, Error> {
        let folder = Folder::claim(dir, identity)?;
        if !folder.is_new {
            return Err(Error::Occupied(folder.dir));
        }
        let reaper = Reaper::start().map_err(|cause| Error::disk(dir, cause))?;
        Ok(Self { control: Control::new(folder.dir.clone(), drop, drop), folder, reaper })
    }

    /// `batches` are the whole of the image's archive.
    pub fn plant<E: From<io::Error>>(
        &self,
        applied: Applied,
        image: Image,
        batches: impl Iterator<Item = Result<ArchiveBatch, E>>,
    ) -> Result<(), E> {
        let (Self { folder, control, reaper }, partition) = (self, image.partition());
        // Nothing is looked up here, so no filter is kept in memory.
        let runs = Runs::open(folder.index(partition), 0, reaper.clone())?;
        let archive = Archive::open(folder, partition, ArchivePosition(0), runs)?;
        for batch in batches {
            archive.append(&batch?)?;
            while archive.tend_index()? {}
        }
        let checkpoints = Checkpoints::open(&folder.checkpoints(), partition, reaper.clone())?;
        Ok(checkpoints.write(applied, image, &archive, Pacer::new(control, u64::MAX))?)
    }
}
