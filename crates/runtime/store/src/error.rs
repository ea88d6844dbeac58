//! Why a store cannot open or cannot continue, and what each error of the disk means.
//!
//! | Kind | Is | A start | A running node |
//! |---|---|---|---|
//! | [Damage](is_damage) | Bytes that are corrupt or missing | Sets them aside, or rebuilds them | Has them repaired, or does without |
//! | A [failed read](failed_read) | Bytes that the disk will not give | Stops before it would discard them, since the error may pass | The same as for damage |
//! | An [unknown format](unknown_format) | Intact bytes of another release | Stops | Stops |
//! | Any other error | A change to the disk that has failed | Stops | Stops |
//!
//! The kind is decided where the file is read. The ID index is only a cache, so there a failed read is damage.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use ledger::UnknownFormat;

use crate::data_dir::{FORMAT, NEWEST_FORMAT, OLDEST_FORMAT};

/// Says what is wrong and what to do about it.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "another process is using the data directory {0}; stop it, or give this node its own directory"
    )]
    InUse(PathBuf),
    #[error(
        "{0} holds files that are not Meridian's; give this node its own data directory, or an empty one"
    )]
    Foreign(PathBuf),
    #[error(
        "the file `identity` in {0} is damaged, so it is unknown whose data that is and whether a recovery \
         has sealed it; a start mends the file if it can. Otherwise move everything out of the directory, \
         and the node will copy the data from its peers"
    )]
    Unidentified(PathBuf),
    #[error(
        "{0} is a symbolic link that root has not made, and a recovery would change the file that it leads to. \
         No node makes links, so find out who did. If an operator did, give it to root with `chown -h root`. \
         Otherwise delete it, or name this machine as lost"
    )]
    Link(PathBuf),
    #[error(
        "a recovery changes the data directory {dir} as its owner, user {user}, who was refused ({cause}); \
         give that file to the owner with `chown -h`, or let the owner through the directories above it. If \
         a link leads out of the directory, find out who made it"
    )]
    NotTheOwners { dir: PathBuf, user: u32, cause: io::Error },
    #[error("{0} already holds a node's data; a new cluster needs an empty directory")]
    Occupied(PathBuf),
    #[error(
        "the data directory {0} is sealed for a recovery that has not finished; run `meridian recover` again. \
         If a recovery has given this machine up, see \"Bring the lost machines back\" in docs/recovery.md"
    )]
    Sealed(PathBuf),
    #[error(
        "the data directory {dir} is damaged ({cause}); {}, and then run the command again. If the damage \
         remains, name this machine as lost, or stop its node and move everything out of the directory",
        repair(*is_sealed)
    )]
    Damaged { dir: PathBuf, is_sealed: bool, cause: io::Error },
    #[error(
        "the data directory {dir} belongs to {found}, but this is {expected}; use this node's own directory, or an empty one"
    )]
    WrongOwner { dir: PathBuf, found: String, expected: String },
    #[error(
        "the data in {dir} was laid out as [{found}], and that cannot change; \
         restore the cluster file and the placement key, which now give [{expected}]"
    )]
    Layout { dir: PathBuf, found: String, expected: String },
    #[error(
        "the data directory {dir} has format {found}, and this release knows formats {OLDEST_FORMAT} to \
         {NEWEST_FORMAT}; nothing was changed, so run the release that wrote it"
    )]
    Format { dir: PathBuf, found: String },
    #[error(
        "the data directory {dir} has format {found}, and this release needs {FORMAT}; nothing was changed. \
         It cannot serve beside the release that wrote that, so put that one back, or stop every machine \
         and convert each with `meridian migrate --cluster FILE --name NODE --data {dir}`, as docs/upgrading.md says"
    )]
    NeedsMigration { dir: PathBuf, found: u8 },
    #[error(
        "cannot read a file in {dir}: {cause}. It stays where it is; run the release that wrote it"
    )]
    UnknownFormat { dir: PathBuf, cause: io::Error },
    #[error(
        "old records of {0} are in object storage, and the cluster file names no store; put its `history` back"
    )]
    NoStores(PathBuf),
    #[error(
        "the disk under {dir} is full; free some space, and run the node or the command again ({cause})"
    )]
    Full { dir: PathBuf, cause: io::Error },
    #[error(
        "cannot use the data directory {dir}; check its disk and permissions, and run the node or the command again ({cause})"
    )]
    Disk { dir: PathBuf, cause: io::Error },
}

impl Error {
    pub(crate) fn disk(dir: &Path, cause: io::Error) -> Self {
        let dir = dir.to_owned();
        if is_disk_full(&cause) {
            Self::Full { dir, cause }
        } else if unknown_format(&cause).is_some() {
            Self::UnknownFormat { dir, cause }
        } else {
            Self::Disk { dir, cause }
        }
    }
}

fn repair(is_sealed: bool) -> &'static str {
    if is_sealed {
        "it is sealed, so no node can start on it to repair it. If the damaged file is `recovery`, copy that \
         from another survivor of the interrupted recovery"
    } else {
        "restart its node while the other survivors run, so that it repairs what it can from them"
    }
}

pub(crate) fn damage(what: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what.to_string())
}

pub(crate) fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

pub(crate) fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound)
}

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct FailedRead(io::Error);

/// Marks the error of a read, so that it cannot pass for that of a write.
pub(crate) fn failed_read(cause: io::Error) -> io::Error {
    io::Error::new(cause.kind(), FailedRead(cause))
}

/// Whether this disk's copy of some bytes is of no use, because it is damaged or cannot be read.
pub(crate) fn is_bad_copy(error: &io::Error) -> bool {
    is_damage(error) || error.get_ref().is_some_and(|it| it.is::<FailedRead>())
}

pub(crate) fn unknown_format(error: &io::Error) -> Option<&UnknownFormat> {
    error.get_ref()?.downcast_ref()
}
