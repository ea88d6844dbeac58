//! The data directory of a standby's machine.
//!
//! Its archives and their indexes are those of a node, so a promotion adds only checkpoints. All else is
//! under `standby/`: a few small files, and `images/EPOCH/`, the accounts from which a restart begins.
//!
//! The identity says that this is a standby's directory, so no node starts on it by mistake.

use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use fs_err::File;
use ledger::{ArchiveBatch, ArchiveOffset, CheckpointImage, PartitionId};
use replication::Applied;

use crate::archive::Archive;
use crate::control::Pacer;
use crate::data_dir::DataDir;
use crate::files::{
    ThrottledWriter, create_dir, existing, read_some, replace, sync_dir, with_checksum,
};
use crate::frame::{FrameReader, FrameWriter};
use crate::offline::read_checked;
use crate::{Error, Identity, RestoreTarget};

const OWN: &str = "standby";
/// The fsyncs of a round share the disk with an image that is being written.
const IMAGE_BYTES_PER_SECOND: u64 = 200_000_000;

pub struct StandbyDir(RestoreTarget);

/// One partition's archive. One thread may append while another maintains the index.
pub struct StandbyArchive(Archive);

impl StandbyDir {
    /// Whose the directory is, unless it is missing or empty, and whether a process is using it.
    pub fn look_at(dir: &Path) -> Result<(Option<Identity>, bool), Error> {
        let data_dir = DataDir::unlocked(dir);
        Ok((data_dir.identity()?.map(|(identity, _)| identity), data_dir.is_in_use()))
    }

    /// What [`Self::save`] was last given under this name. It works while a process is using the directory.
    pub fn read(dir: &Path, name: &str) -> io::Result<Option<Vec<u8>>> {
        read_checked(&dir.join(OWN).join(name))
    }

    /// The directory must be missing, empty or of this identity.
    pub fn claim(dir: &Path, identity: &Identity) -> Result<Self, Error> {
        let target = RestoreTarget::of(DataDir::claim(dir, identity)?)?;
        // A killed process may have renamed a file, and not yet made that durable.
        let own = dir.join(OWN);
        create_dir(&own).and_then(|()| sync_dir(&own)).map_err(|cause| Error::disk(dir, cause))?;
        Ok(Self(target))
    }

    pub fn path(&self) -> &Path {
        &self.0.data_dir.dir
    }

    /// Replaces a small file, atomically and durably.
    pub fn save(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        replace(&self.own(name), &with_checksum(bytes))
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        remove_all(existing([self.own(name)])?, &self.own(""))
    }

    pub fn set_identity(&self, identity: &Identity) -> io::Result<()> {
        self.0.data_dir.set_identity(identity, false)
    }

    /// Call it before storing anything of a cut that has these rules.
    pub fn raise_version(&self, to: ledger::Rules) -> io::Result<()> {
        self.0.data_dir.raise_version(to)
    }

    /// Removes what only a node has, such as the checkpoints of a promotion that was not finished.
    pub fn remove_files_of_node(&self) -> io::Result<()> {
        let kept = [OWN, "identity", "archive", "index", "damaged", "lost+found"];
        let mut others = entries(self.path())?;
        others.retain(|path| !kept.iter().any(|name| path.ends_with(name)));
        remove_all(others, self.path())
    }

    /// Moves the archives to `damaged/`, if there are any, so that the node starts empty and replaces nothing.
    pub fn set_archives_aside(&self) -> io::Result<()> {
        let paths = existing(["index", "archive"].map(|name| self.path().join(name)))?;
        self.0.data_dir.set_aside(&paths).map(drop)
    }

    /// Fails unless the archive reaches `confirmed`. Its later records are replaced where others are appended.
    pub fn archive(
        &self,
        partition: PartitionId,
        confirmed: ArchiveOffset,
    ) -> io::Result<StandbyArchive> {
        self.0.archive(partition, confirmed).map(StandbyArchive)
    }

    /// Writes the checkpoint from which the partition's replica starts once this is a node's directory.
    pub fn write_checkpoint(
        &self,
        applied: Applied,
        image: CheckpointImage,
        StandbyArchive(archive): &StandbyArchive,
    ) -> io::Result<()> {
        self.0.write_checkpoint(applied, image, archive)
    }

    /// Replaces the images with these, which are of one epoch.
    pub fn save_images(&self, images: impl Iterator<Item = CheckpointImage>) -> io::Result<()> {
        let (all, mut epoch) = (self.own("images"), 0);
        let draft = all.join("draft");
        create_dir(&all)?;
        remove_all(existing([draft.clone()])?, &all)?;
        create_dir(&draft)?;
        for image in images {
            epoch = image.epoch().0;
            let file = File::create(draft.join(image.partition().0.to_string()))?;
            let pacer = Pacer::new(&self.0.control, IMAGE_BYTES_PER_SECOND);
            let mut frames = FrameWriter::new(ThrottledWriter::new(file, pacer))?;
            image.write_to(&mut frames)?;
            frames.finish()?.file.sync_all()?;
        }
        let set = all.join(epoch.to_string());
        remove_all(existing([set.clone()])?, &all)?;
        let earlier = self.sets_of_images()?.into_iter().map(|(_, path)| path).collect();
        sync_dir(&draft)?;
        fs_err::rename(draft, set)?;
        sync_dir(&all)?;
        remove_all(earlier, &all)
    }

    /// The partition's part of the newest images.
    pub fn image(&self, partition: PartitionId) -> io::Result<Option<CheckpointImage>> {
        self.image_file(partition)?.map(|file| read_image(&file)).transpose()
    }

    /// Up to `len` bytes of that image as it is stored, for a recovery to deliver.
    pub fn image_bytes(&self, partition: PartitionId, at: u64, len: usize) -> io::Result<Vec<u8>> {
        let file = File::open(self.image_file(partition)?.ok_or(io::ErrorKind::NotFound)?)?;
        let mut bytes = vec![0; len];
        let len = read_some(&file, &mut bytes, at)?;
        bytes.truncate(len);
        Ok(bytes)
    }

    fn image_file(&self, partition: PartitionId) -> io::Result<Option<PathBuf>> {
        let newest = self.sets_of_images()?.into_iter().max();
        Ok(newest.map(|(_, set)| set.join(partition.0.to_string())))
    }

    pub fn remove_images(&self) -> io::Result<()> {
        self.remove("images")
    }

    fn sets_of_images(&self) -> io::Result<Vec<(u64, PathBuf)>> {
        let Some(all) = existing([self.own("images")])?.pop() else { return Ok(Vec::new()) };
        let with_epoch = |path: PathBuf| Some((path.file_name()?.to_str()?.parse().ok()?, path));
        Ok(entries(&all)?.into_iter().filter_map(with_epoch).collect())
    }

    fn own(&self, name: &str) -> PathBuf {
        self.path().join(OWN).join(name)
    }
}

impl StandbyArchive {
    pub fn end(&self) -> ArchiveOffset {
        self.0.end()
    }

    /// The next valid records below `end`. There are none if the first is damaged.
    pub fn read(&self, from: ArchiveOffset, end: ArchiveOffset) -> io::Result<ArchiveBatch> {
        self.0.read_valid(from, end.min(self.end()))
    }

    pub fn append(&self, batch: &ArchiveBatch) -> io::Result<()> {
        self.0.append(batch)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.sync(self.0.confirmed())
    }

    /// Does one step, and returns whether there may be more to do at once. Nothing is looked up here, so no
    /// filter is kept in memory.
    pub fn maintain_index(&self) -> io::Result<bool> {
        self.0.maintain_index(0)
    }
}

/// Reads a file of [`StandbyDir::save_images`], and checks it.
pub(crate) fn read_image(path: &Path) -> io::Result<CheckpointImage> {
    let mut frames = FrameReader::new(BufReader::new(File::open(path)?))?;
    let image = CheckpointImage::read_over(None, &mut frames)?;
    frames.finish().and_then(|()| image.check_accounts()).map(|()| image)
}

fn entries(dir: &Path) -> io::Result<Vec<PathBuf>> {
    fs_err::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect()
}

/// Durably removes these files and directories, which are in `parent`.
fn remove_all(paths: Vec<PathBuf>, parent: &Path) -> io::Result<()> {
    for path in &paths {
        match fs_err::symlink_metadata(path)?.is_dir() {
            true => fs_err::remove_dir_all(path)?,
            false => fs_err::remove_file(path)?,
        }
    }
    if paths.is_empty() { Ok(()) } else { sync_dir(parent) }
}
