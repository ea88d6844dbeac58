//! The layout of the directory that holds one ledger's backups.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs::{DirBuilder, File};
use std::io::{ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use config::{DocumentSigner, Presence};
use ledger::{BackupCut, PartitionId};
use nix::fcntl::{OFlag, openat, renameat};
use nix::sys::stat::Mode;
use nix::unistd::{UnlinkatFlags, unlinkat};

use crate::{Manifest, Trust};

const MANIFEST: &str = "manifest.json";
/// Only the owner may read a backup, because a snapshot contains the placement key and the records
/// contain every payment.
const PRIVATE: u32 = 0o700;

/// A problem with a backup, and the file or directory that has it.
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

/// The backup that is being taken. It holds a lock, so that no other backup can start in the same
/// directory.
pub(crate) struct Partial {
    pub subdirectory: Subdirectory,
    _lock: File,
}

/// The subdirectory that holds one backup's files.
pub(crate) struct Subdirectory(pub PathBuf);

impl BackupDirectory {
    pub fn new(path: &Path) -> Self {
        Self(path.to_owned())
    }

    /// Returns the numbers of the complete backups, oldest first.
    ///
    /// Operators keep other things here too, and name them for dates. A name such as 000007 is always a
    /// backup's, so that a damaged one is reported and not passed over. One without a leading zero is
    /// only if its manifest says so, or if it follows another backup.
    pub fn numbers(&self) -> Result<Vec<u32>> {
        self.ensure_is_not_one_backup()?;
        let mut named = BTreeSet::new();
        for entry in fs_err::read_dir(&self.0)? {
            let path = entry?.path();
            if let Some(Ok(number @ 1..)) =
                path.file_name().and_then(|it| it.to_str()).map(str::parse)
                && path == self.subdirectory(number).0
            {
                named.insert(number);
            }
        }
        let mut numbers = Vec::new();
        for number in named {
            if number < 100_000
                || numbers.last() == Some(&(number - 1))
                || self.manifest(number, &Trust::Anyone).is_ok()
            {
                numbers.push(number);
            }
        }
        Ok(numbers)
    }

    fn ensure_is_not_one_backup(&self) -> Result<()> {
        ensure!(
            !Subdirectory(self.0.clone()).snapshot(PartitionId(0)).try_exists()?,
            "{} is a single backup; name the directory that holds the numbered ones",
            self.0.display()
        );
        Ok(())
    }

    /// Checks that backup `number` exists, and returns its number. `None` selects the newest
    /// backup.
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

    /// The newest manifest that can be read, whoever has signed it.
    pub(crate) fn newest_intact(&self) -> Result<Presence<Manifest>> {
        let mut found = Presence::Absent;
        for number in self.numbers()?.into_iter().rev() {
            match self.manifest(number, &Trust::Anyone) {
                Ok(manifest) => return Ok(Presence::Present(manifest)),
                Err(defect) => found = Presence::Unknown(defect.to_string()),
            }
        }
        Ok(found)
    }

    pub fn manifest(&self, number: u32, trust: &Trust) -> Result<Manifest, Defect> {
        let path = self.subdirectory(number).0.join(MANIFEST);
        let manifest =
            Manifest::decode(&read(&path)?, trust).map_err(|what| Defect::new(&path, what))?;
        let misplaced = format!("it is the manifest of backup {}", manifest.number);
        (manifest.number == number).then_some(manifest).ok_or_else(|| Defect::new(&path, misplaced))
    }

    pub(crate) fn snapshot(
        &self,
        manifest: &Manifest,
        partition: PartitionId,
    ) -> Result<BackupCut, Defect> {
        let path = self.subdirectory(manifest.number).snapshot(partition);
        let bytes = read(&path)?;
        if manifest.checksum_of(&bytes) != manifest.partitions[partition.index()].snapshot_checksum
        {
            return Err(Defect::new(&path, "it does not match its checksum"));
        }
        BackupCut::from_bytes(&bytes).map_err(|error| Defect::new(&path, error))
    }

    pub(crate) fn subdirectory(&self, number: u32) -> Subdirectory {
        Subdirectory(self.0.join(format!("{number:06}")))
    }

    /// The mark that keeps later backups from building on this one. Whoever forges it only causes a full backup.
    pub(crate) fn mark_of_damage(&self, number: u32) -> PathBuf {
        self.subdirectory(number).0.with_extension("unsound")
    }

    /// Locks the directory and starts a backup. Files that an interrupted backup left are kept, so
    /// that it can resume.
    pub(crate) fn begin(&self) -> Result<Partial> {
        let (subdirectory, directory) = (Subdirectory(self.0.join("partial")), self.0.display());
        self.ensure_is_not_one_backup()?;
        fs_err::create_dir_all(&self.0)?;
        let lock = fs_err::File::open(&self.0)?.into_file();
        lock.try_lock()
            .with_context(|| format!("is another backup being taken into {directory}?"))?;
        let made = DirBuilder::new().recursive(true).mode(PRIVATE).create(&subdirectory.0);
        made.with_context(|| format!("cannot write in {directory}"))?;
        Ok(Partial { subdirectory, _lock: lock })
    }

    /// Writes the snapshots and the manifest, and gives the backup its number. The records must
    /// already have been synced.
    pub(crate) fn finish(
        &self,
        partial: &Partial,
        manifest: &Manifest,
        snapshots: &[BackupCut],
        signer: &DocumentSigner,
    ) -> Result<()> {
        for snapshot in snapshots {
            let progress = partial.subdirectory.progress(snapshot.partition());
            for unneeded in [progress.with_extension("draft"), progress] {
                discard(&unneeded);
            }
            write(&partial.subdirectory.snapshot(snapshot.partition()), &snapshot.to_bytes())?;
        }
        discard(&partial.subdirectory.no_base());
        // A damaged backup that had this number may have been deleted.
        _ = std::fs::remove_file(self.mark_of_damage(manifest.number));
        write(&partial.subdirectory.0.join(MANIFEST), manifest.encode(signer)?.as_bytes())?;
        fs_err::File::open(&partial.subdirectory.0)?.sync_all()?;
        fs_err::rename(&partial.subdirectory.0, self.subdirectory(manifest.number).0)?;
        fs_err::File::open(&self.0)?.sync_all()?;
        // Sync the parent too, because the backup directory may itself have just been created. One that
        // this user may not read is somebody else's, who made the directory.
        match fs_err::File::open(self.0.join("..")) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
            parent => Ok(parent?.sync_all()?),
        }
    }
}

impl Subdirectory {
    /// An empty file, which says that this backup has turned out not to continue from the last one.
    pub fn no_base(&self) -> PathBuf {
        self.0.join("no-base")
    }

    pub fn records(&self, partition: PartitionId) -> PathBuf {
        self.0.join(format!("{}.records", partition.0))
    }

    pub fn progress(&self, partition: PartitionId) -> PathBuf {
        self.0.join(format!("{}.progress", partition.0))
    }

    pub fn snapshot(&self, partition: PartitionId) -> PathBuf {
        self.0.join(format!("{}.snapshot", partition.0))
    }
}

fn read(path: &Path) -> Result<Vec<u8>, Defect> {
    std::fs::read(path).map_err(|error| Defect::new(path, error))
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut file = create(path)?;
    file.write_all(bytes)?;
    Ok(file.sync_all()?)
}

/// Like [`open_to_write`], but it empties the file.
pub(crate) fn create(path: &Path) -> Result<fs_err::File> {
    let file = open_to_write(path)?;
    file.set_len(0)?;
    Ok(file)
}

/// Opens or creates a file in `partial/`, unless it is a link.
pub(crate) fn open_to_write(path: &Path) -> Result<fs_err::File> {
    let flags = OFlag::O_WRONLY | OFlag::O_CREAT | OFlag::O_NOFOLLOW | OFlag::O_CLOEXEC;
    let file =
        in_partial(path, |held, name| openat(held, name, flags, Mode::from_bits_truncate(0o666)))?;
    Ok(fs_err::File::from_parts(file.into(), path))
}

/// Gives a file in `partial/` the contents of its draft.
pub(crate) fn adopt_draft(path: &Path) -> Result<()> {
    in_partial(path, |held, name| renameat(held, &name.with_extension("draft"), held, name))
}

/// Deletes a file in `partial/` that does no harm if it stays.
fn discard(path: &Path) {
    _ = in_partial(path, |held, name| unlinkat(held, name, UnlinkatFlags::NoRemoveDir));
}

/// Every change in `partial/` is made relative to the open directory, which must not be a link. Whoever can
/// write to the backup directory could otherwise have the operator's own files made, changed or deleted.
/// The calls go through libc, where the faulty disk of the tests can follow them.
fn in_partial<T>(path: &Path, change: impl FnOnce(&OwnedFd, &Path) -> nix::Result<T>) -> Result<T> {
    let (subdirectory, name) = path.parent().zip(path.file_name()).context("it has no name")?;
    let flags = OFlag::O_DIRECTORY | OFlag::O_NOFOLLOW | OFlag::O_CLOEXEC;
    let held = nix::fcntl::open(subdirectory, flags, Mode::empty());
    held.and_then(|held| change(&held, name.as_ref())).with_context(|| {
        let is_link = path.is_symlink() || subdirectory.is_symlink();
        let why = if is_link { " through a symbolic link; find out who made it" } else { "" };
        format!("cannot write {}{why}", path.display())
    })
}

#[cfg(test)]
mod tests {
    use rustix::fs::{CWD, RenameFlags, renameat_with};

    use super::*;

    #[test]
    fn no_file_is_made_elsewhere_while_the_subdirectory_is_swapped_for_a_link() {
        let dir = tempfile::tempdir().unwrap();
        let [partial, link, own] = ["partial", "link", "own"].map(|it| dir.path().join(it));
        [&partial, &own].into_iter().try_for_each(std::fs::create_dir).unwrap();
        std::os::unix::fs::symlink(&own, &link).unwrap();
        std::thread::scope(|scope| {
            let writer =
                scope.spawn(|| (0..50_000).for_each(|_| drop(create(&partial.join("0.draft")))));
            while !writer.is_finished() {
                renameat_with(CWD, &partial, CWD, &link, RenameFlags::EXCHANGE).unwrap();
            }
        });
        assert_eq!(std::fs::read_dir(own).unwrap().count(), 0, "a file was made elsewhere");
    }
}
