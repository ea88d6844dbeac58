//! Writes objects to a folder. The library would give the disk a whole object with one fsync, and a log on
//! the same disk, or behind the same link, would wait for all of it.
//!
//! Invariant: an object has its name only once its bytes are durable.

use std::io::{self, ErrorKind::AlreadyExists, Write};
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;

use fs_err::File;
use object_store::PutMode;
use rustix::fs::{Advice, Mode, OFlags, fadvise, open};

use crate::access;

/// An object then takes about a fifth of a second. At 250,000 transfers a second, one is due every 0.7.
const STEP_LEN: usize = 256 << 10;
const STEP_GAP: Duration = Duration::from_millis(1);

/// Returns `false` if the object was only to be created, and exists.
pub fn put(folder: &Path, name: &str, bytes: &[u8], mode: PutMode) -> io::Result<bool> {
    // The folder itself is never created: its volume may be absent.
    for (end, _) in name.match_indices('/') {
        let directory = folder.join(&name[..end]);
        if !directory.try_exists()? {
            create_directory(folder, &directory)?;
        }
    }
    let (mut draft, path) = (create_draft(folder, name)?, folder.join(name));
    access::inherit(draft.file().as_fd(), folder, access::OF_OBJECT);
    let named = write_in_steps(&mut draft, bytes).and_then(|()| match mode {
        PutMode::Overwrite => fs_err::rename(draft.path(), path).map(Some),
        _ => unless_it_exists(fs_err::hard_link(draft.path(), path)),
    });
    // After a rename, another writer may have taken the draft's name.
    if mode != PutMode::Overwrite || named.is_err() {
        drop(fs_err::remove_file(draft.into_path()));
    }
    let is_new = named?.is_some();
    sync(folder, name).map(|()| is_new)
}

/// Makes an object durable, with every directory above it. Whoever created one may have been killed before
/// its fsync, and a power loss could then take objects whose local copies are gone.
pub fn sync(folder: &Path, name: &str) -> io::Result<()> {
    let file = folder.join(name);
    let mut paths = file.ancestors().take_while(|it| it.starts_with(folder));
    paths.try_for_each(|path| File::open(path)?.sync_all())
}

/// Makes the directory at the top of the folder, gives it its mode, and only then moves it to its place.
///
/// Only the top is sure to pass its group on. A service in systemd's sandbox may neither change a directory's group nor
/// set the bit by which it would pass that on, so one that was made further down would shut the other nodes out. They
/// also never see a directory before it is open to them.
fn create_directory(folder: &Path, directory: &Path) -> io::Result<()> {
    let create = |number: u64| {
        let draft = folder.join(format!("directory#{number}"));
        fs_err::create_dir(&draft).map(|()| draft)
    };
    let draft = (1..).find_map(|number| unless_it_exists(create(number)).transpose());
    let draft = draft.expect("some number is free")?;
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    if let Ok(draft) = open(&draft, flags, Mode::empty()) {
        access::inherit(draft.as_fd(), folder, access::OF_DIRECTORY);
    }
    fs_err::rename(&draft, directory).or_else(|error| {
        drop(fs_err::remove_dir(draft));
        // Another writer may have been quicker.
        if directory.is_dir() { Ok(()) } else { Err(error) }
    })
}

/// The library does not list a name that ends with `#` and a number.
fn create_draft(folder: &Path, name: &str) -> io::Result<File> {
    let create = |number: u64| File::create_new(folder.join(format!("{name}#{number}")));
    let created = (1..).find_map(|number| unless_it_exists(create(number)).transpose());
    created.expect("some number is free")
}

fn write_in_steps(file: &mut File, bytes: &[u8]) -> io::Result<()> {
    for (step, start) in bytes.chunks(STEP_LEN).zip((0..).step_by(STEP_LEN)) {
        file.write_all(step)?;
        // This has Linux begin to write the step out. An fsync would cost a distant mount a round trip.
        let _ = fadvise(&*file, start, None, Advice::DontNeed);
        std::thread::sleep(STEP_GAP);
    }
    file.sync_all()
}

fn unless_it_exists<T>(created: io::Result<T>) -> io::Result<Option<T>> {
    match created {
        Err(error) if error.kind() == AlreadyExists => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::{MetadataExt, PermissionsExt};

    use super::*;

    /// A service in systemd's sandbox can neither keep that bit nor change a group afterwards, so it matters where the
    /// directory is made. The time of the top's last change shows that.
    #[test]
    fn a_directory_gets_the_folders_group_although_its_parent_does_not_pass_that_on() {
        let folder = tempfile::tempdir().unwrap();
        let (top, parent) = (folder.path(), folder.path().join("v1"));
        fs::create_dir(&parent).unwrap();
        fs::set_permissions(top, Permissions::from_mode(0o2775)).unwrap();
        fs::File::open(top).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();

        assert!(put(top, "v1/ledger/mark", b"sealed", PutMode::Overwrite).unwrap());
        let [top_is, made] = [top, &parent.join("ledger")].map(|it| fs::metadata(it).unwrap());
        assert_ne!(top_is.mtime(), 0, "the directory was not made at the top");
        assert_eq!((made.gid(), made.mode() & 0o777), (top_is.gid(), 0o775));
        assert_eq!(fs::read_dir(top).unwrap().count(), 1, "a draft is left");
    }
}
