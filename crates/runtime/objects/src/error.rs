//! What can go wrong with one store, and with a call that uses them all.
//!
//! Invariant: only a store's own word about an object makes that object missing or unreadable. A gateway's
//! error page, a request to slow down and a refused connection say nothing about it.

use std::error::Error as StdError;
use std::io;

use object_store::RetryError;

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
    /// The same request may work after a pause.
    #[error("is throttling requests, or is down: {0}")]
    Busy(String),
    /// The store began to give an object and could not. If that lasts, the copy has rotted.
    #[error("failed to read: {0}")]
    Unreadable(String),
    #[error("failed: {0}")]
    Failed(String),
}

impl Fault {
    /// Judges the error of a read. A server or a file system with checksums of its own reports rot as an
    /// internal error, as an I/O error, or by breaking the body off.
    pub(crate) fn of_read(error: object_store::Error) -> Self {
        let may_be_rot = cause::<RetryError>(&error).is_none_or(|answer| {
            answer.status().is_some_and(|status| status == 500) || says_unreadable(answer)
        });
        match error.into() {
            Self::Failed(why) | Self::Busy(why) if may_be_rot => Self::Unreadable(why),
            fault => fault,
        }
    }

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
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        let answer = cause::<RetryError>(&error);
        let status = answer.and_then(RetryError::status).map(|status| status.as_u16());
        // The library has no error of its own for a file that may not be opened.
        let is_denied = cause::<io::Error>(&error)
            .is_some_and(|error| error.kind() == io::ErrorKind::PermissionDenied);
        match error {
            // A gateway that has no route to its store answers 404 too, and so does an absent bucket.
            NotFound { .. } if answer.is_none_or(|answer| has_code(answer, "NoSuchKey")) => {
                Self::Missing
            }
            PermissionDenied { .. } | Unauthenticated { .. } => Self::Refused(line(&error)),
            _ if is_denied => Self::Refused(line(&error)),
            _ if matches!(status, Some(408 | 429 | 502..=504)) => Self::Busy(line(&error)),
            _ => Self::failed(&error),
        }
    }
}

fn cause<'a, E: StdError + 'static>(error: &'a (dyn StdError + 'static)) -> Option<&'a E> {
    std::iter::successors(Some(error), |&error| error.source())
        .find_map(|error| error.downcast_ref())
}

fn has_code(answer: &RetryError, code: &str) -> bool {
    answer.body().is_some_and(|body| body.contains(&format!("<Code>{code}</Code>")))
}

/// MinIO gives a rotten object the status of throttling, and only its message tells the two apart.
fn says_unreadable(answer: &RetryError) -> bool {
    answer.body().is_some_and(|body| body.contains("Resource requested is unreadable"))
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

    /// Whether nothing is wrong but that stores have asked for fewer requests.
    pub fn is_only_throttling(&self) -> bool {
        let Self::Object { faults, .. } = self else { return false };
        faults.iter().all(|(_, fault)| matches!(fault, Fault::Busy(_)))
    }
}

fn list(faults: &[(String, Fault)]) -> String {
    let sentences = faults.iter().map(|(store, fault)| format!("store {store} {fault}"));
    sentences.collect::<Vec<_>>().join("; ")
}
