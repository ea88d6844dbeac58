//! What can go wrong with one store, and with a call that uses them all.

use std::io;

use crate::Name;

/// A store's words go to every peer and to the operators' terminals, so they become one line of this length.
const MESSAGE_CHARS_MAX: usize = 1000;

/// What is wrong with one store, or with its copy of an object.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Fault {
    #[error("lacks the object")]
    Missing,
    #[error("has a damaged copy")]
    Damaged,
    #[error("has another history's segment under this name")]
    Conflict,
    #[error("did not answer in time")]
    Slow,
    #[error(
        "has the label {found:?}, and should have {expected:?}; give each store of each cluster a \
         place of its own, or delete the object `label` if it is only damaged"
    )]
    Mislabelled { found: String, expected: String },
    #[error(
        "overwrites an object when asked only to create it; use one that honours If-None-Match"
    )]
    Overwrites,
    #[error("refused: {0}")]
    Refused(String),
    #[error("failed: {0}")]
    Failed(String),
}

impl Fault {
    pub(crate) fn failed(error: &impl ToString) -> Self {
        Self::Failed(line(error))
    }
}

fn line(error: &impl ToString) -> String {
    let start: String = error.to_string().chars().take(MESSAGE_CHARS_MAX).collect();
    start.replace(char::is_control, " ")
}

impl From<object_store::Error> for Fault {
    fn from(error: object_store::Error) -> Self {
        match error {
            object_store::Error::NotFound { source, .. }
                if !source.to_string().contains("NoSuchBucket") =>
            {
                Self::Missing
            }
            denied @ object_store::Error::PermissionDenied { .. } => Self::Refused(line(&denied)),
            denied if is_denied(&denied) => Self::Refused(line(&denied)),
            other => Self::failed(&other),
        }
    }
}

/// The library has no error of its own for a file that may not be opened.
fn is_denied(error: &(dyn std::error::Error + 'static)) -> bool {
    let causes = std::iter::successors(Some(error), |it| it.source());
    causes
        .filter_map(|it| it.downcast_ref::<io::Error>())
        .any(|it| it.kind() == io::ErrorKind::PermissionDenied)
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Error {
    #[error("cannot use the object stores: {0}")]
    Setup(String),
    /// Each fault has the name of its store.
    #[error("object {name}: {}", list(faults))]
    Object { name: Name, faults: Vec<(String, Fault)> },
}

impl Error {
    /// Whether each of this many stores has answered that it has no intact copy.
    pub fn is_loss_in(&self, stores: usize) -> bool {
        let Self::Object { faults, .. } = self else { return false };
        faults.iter().filter(|(_, it)| matches!(it, Fault::Missing | Fault::Damaged)).count()
            == stores
    }
}

fn list(faults: &[(String, Fault)]) -> String {
    let sentences = faults.iter().map(|(store, fault)| format!("store {store} {fault}"));
    sentences.collect::<Vec<_>>().join("; ")
}
