//! Decodes small files, and replaces them atomically.

use std::borrow::Cow;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::{NamedTempFile, PersistError};

use crate::Error;
use crate::error::OfFile;

pub(crate) const PUBLIC: u32 = 0o644;
#[cfg(feature = "authority")]
pub(crate) const SECRET: u32 = 0o600;

/// Decodes UTF-8, or what a byte-order mark announces. Windows saves text with one.
pub fn text_of(file: &[u8]) -> Cow<'_, str> {
    encoding_rs::UTF_8.decode(file).0
}

/// Replaces a file atomically and durably. A reader, or a restart after a power loss, finds either
/// the old contents or the new.
pub(crate) fn replace(path: &Path, text: &str, mode: u32) -> Result<(), Error> {
    write_durably(path, text, mode, |draft| draft.persist(path)).of_file("write", path)
}

fn write_durably(
    path: &Path,
    text: &str,
    mode: u32,
    put_in_place: impl FnOnce(NamedTempFile) -> Result<File, PersistError>,
) -> io::Result<()> {
    let draft = draft(path, text, mode)?;
    draft.as_file().sync_all()?;
    put_in_place(draft)?;
    File::open(directory_of(path))?.sync_all()
}

/// Replaces a file atomically, but does not sync it. Use it for files that can be created again.
#[cfg(feature = "authority")]
pub(crate) fn replace_unsynced(path: &Path, text: &str, mode: u32) -> Result<(), Error> {
    draft(path, text, mode)
        .and_then(|draft| Ok(draft.persist(path)?))
        .map(drop)
        .of_file("write", path)
}

fn draft(path: &Path, text: &str, mode: u32) -> io::Result<NamedTempFile> {
    fs::create_dir_all(directory_of(path))?;
    let mut draft = NamedTempFile::new_in(directory_of(path))?;
    draft.write_all(text.as_bytes())?;
    draft.as_file().set_permissions(Permissions::from_mode(mode))?;
    Ok(draft)
}

fn directory_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// Replaces a file that holds no secret, atomically and durably.
pub fn save_public(path: &Path, text: &str) -> Result<(), Error> {
    replace(path, text, PUBLIC)
}

/// Like [`save_public`], but it leaves an existing file as it is, and then returns false.
pub fn create_public(path: &Path, text: &str) -> Result<bool, Error> {
    match write_durably(path, text, PUBLIC, |draft| draft.persist_noclobber(path)) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists && path.is_file() => Ok(false),
        written => written.map(|()| true).of_file("write", path),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_that_create_a_file_the_second_leaves_it_alone() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("1.json");
        assert_eq!(["first", "second"].map(|it| create_public(&path, it).unwrap()), [true, false]);
        assert_eq!(fs::read_to_string(path).unwrap(), "first");
    }
}
