//! The directory that holds one ledger's backups, and where things are in it.

use std::fmt::Display;
use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ledger::{BackupCut, PartitionId};

use crate::Manifest;
use crate::manifest::checksum;

const MANIFEST: &str = "manifest.json";
/// A snapshot holds the placement key, and the records every payment.
const PRIVATE: u32 = 0o700;

/// What is wrong with a backup, and in which file or directory.
#[derive(Debug, thiserror::Error)]
#[error("{}: {what}", path.display())]
pub struct Defect {
    pub path: PathBuf,
    pub what: String,
}

impl Defect {
    pub(crate) fn new(path: &Path, what: impl Display) -> Self {
        Self { path: path.to_owned(), what: what.to_string() }
    }
}

#[derive(Clone, Debug)]
pub struct BackupDirectory(PathBuf);

/// The backup that is being taken. While it is held, no other can be begun in the directory.
pub(crate) struct Partial {
    pub place: Place,
    _lock: File,
}

/// One backup's own files.
pub(crate) struct Place(pub PathBuf);

impl BackupDirectory {
    pub fn new(path: &Path) -> Self {
        Self(path.to_owned())
    }

    /// Of the backups that are complete, oldest first.
    pub fn numbers(&self) -> Result<Vec<u32>> {
        let mut numbers = Vec::new();
        for entry in fs_err::read_dir(&self.0)? {
            numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u32>().ok()));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// With no number, the newest.
    pub fn choose(&self, number: Option<u32>) -> Result<u32> {
        let (numbers, directory) = (self.numbers()?, self.0.display());
        let number = number
            .or(numbers.last().copied())
            .with_context(|| format!("{directory} holds no backup"))?;
        ensure!(
            numbers.contains(&number),
            "{directory} holds no backup {number}; see `meridian backup list`"
        );
        Ok(number)
    }

    pub fn manifest(&self, number: u32) -> Result<Manifest, Defect> {
        let path = self.place(number).0.join(MANIFEST);
        let manifest = Manifest::decode(&read(&path)?).map_err(|what| Defect::new(&path, what))?;
        let misplaced = format!("it is the manifest of backup {}", manifest.number);
        (manifest.number == number).then_some(manifest).ok_or_else(|| Defect::new(&path, misplaced))
    }

    pub(crate) fn snapshot(
        &self,
        manifest: &Manifest,
        partition: PartitionId,
    ) -> Result<BackupCut, Defect> {
        let path = self.place(manifest.number).snapshot(partition);
        let bytes = read(&path)?;
        if checksum(&bytes) != manifest.partitions[partition.index()].snapshot_checksum {
            return Err(Defect::new(&path, "it does not match its checksum"));
        }
        BackupCut::from_bytes(&bytes).map_err(|error| Defect::new(&path, error))
    }

    pub(crate) fn place(&self, number: u32) -> Place {
        Place(self.0.join(format!("{number:06}")))
    }

    /// Keeps what an interrupted backup has left.
    pub(crate) fn begin(&self) -> Result<Partial> {
        let (place, directory) = (Place(self.0.join("partial")), self.0.display());
        fs_err::create_dir_all(&self.0)?;
        let lock = fs_err::File::open(&self.0)?.into_file();
        lock.try_lock()
            .with_context(|| format!("is another backup being taken into {directory}?"))?;
        let made = DirBuilder::new().recursive(true).mode(PRIVATE).create(&place.0);
        made.with_context(|| format!("cannot write in {directory}"))?;
        Ok(Partial { place, _lock: lock })
    }

    /// The records must be durable already.
    pub(crate) fn finish(
        &self,
        partial: Partial,
        manifest: &Manifest,
        snapshots: &[BackupCut],
    ) -> Result<()> {
        for snapshot in snapshots {
            write(&partial.place.snapshot(snapshot.partition()), &snapshot.to_bytes())?;
        }
        write(&partial.place.0.join(MANIFEST), manifest.encode().as_bytes())?;
        fs_err::File::open(&partial.place.0)?.sync_all()?;
        fs_err::rename(&partial.place.0, self.place(manifest.number).0)?;
        // The directory may itself be new.
        [self.0.clone(), self.0.join("..")]
            .iter()
            .try_for_each(|it| Ok(fs_err::File::open(it)?.sync_all()?))
    }
}

impl Place {
    pub fn records(&self, partition: PartitionId) -> PathBuf {
        self.0.join(format!("{}.records", partition.0))
    }

    pub fn snapshot(&self, partition: PartitionId) -> PathBuf {
        self.0.join(format!("{}.snapshot", partition.0))
    }
}

fn read(path: &Path) -> Result<Vec<u8>, Defect> {
    std::fs::read(path).map_err(|error| Defect::new(path, error))
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut file = fs_err::File::create(path)?;
    file.write_all(bytes)?;
    Ok(file.sync_all()?)
}
