//! The errors for a cluster's configuration files and certificates.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use model::MemberId;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "{0}. This cluster file is the old ledger's. Get the new file from the operator, or adopt \
         the new ledger with `meridian machines refresh`"
    )]
    LedgerChanged(#[from] crate::LedgerChanged),
    #[error("cannot {action} {}: {problem}", path.display())]
    File { action: &'static str, path: PathBuf, problem: String },
    #[error("{} already exists, and a cluster is created only once; choose an empty directory", .0.display())]
    Exists(PathBuf),
    #[error("{0}")]
    Layout(String),
    #[error("the cluster has no node named {name:?}; its nodes are {known}")]
    UnknownNode { name: String, known: String },
    #[error(
        "member {0} has no certificate in the cluster file; run `meridian certs issue --member {0}`"
    )]
    UnknownMember(MemberId),
    #[error("this needs the role {}, and your certificate has only: {held}", .needed.name())]
    LacksRole { needed: service::Role, held: service::Roles },
    #[error(
        "there is no key at {0}; run this on a machine that has a key, and choose whose key to \
         use with --as NAME or --member N"
    )]
    KeyElsewhere(PathBuf),
    #[cfg(feature = "authority")]
    #[error("cannot make a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
}

/// Adds the action and the file's path to an error.
pub(crate) trait OfFile<T> {
    fn of_file(self, action: &'static str, path: &Path) -> Result<T, Error>;
}

impl<T, E: Display> OfFile<T> for Result<T, E> {
    fn of_file(self, action: &'static str, path: &Path) -> Result<T, Error> {
        self.map_err(|problem| Error::File {
            action,
            path: path.to_owned(),
            problem: problem.to_string(),
        })
    }
}
