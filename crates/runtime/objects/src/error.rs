//! What can go wrong with one store, and with a call that uses them all.

use crate::Name;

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
    #[error("failed: {0}")]
    Failed(String),
}

impl From<object_store::Error> for Fault {
    fn from(error: object_store::Error) -> Self {
        match error {
            object_store::Error::NotFound { .. } => Self::Missing,
            other => Self::Failed(other.to_string()),
        }
    }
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
