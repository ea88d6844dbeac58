//! The error for one failed attempt to reach a node.

use std::error::Error;

/// The error for a connection or a request that failed. The outcome of any unanswered call is
/// unknown.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[error("{0}")]
pub struct AttemptError(pub(crate) String);

impl AttemptError {
    /// Keeps only the message of the innermost cause, which is the most informative one.
    pub(crate) fn because(error: impl Error + 'static) -> Self {
        let error: &dyn Error = &error;
        let cause =
            std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error);
        let words = cause
            .downcast_ref()
            .map_or_else(|| cause.to_string(), |status: &tonic::Status| status.message().into());
        Self(words)
    }
}

pub(crate) fn silent() -> AttemptError {
    AttemptError("it does not answer".into())
}
