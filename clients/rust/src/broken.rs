//! The error with which a stream to a node ends.

use std::error::Error;

/// The stream is gone, and the outcome of its unanswered calls is unknown.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Broken(pub(crate) String);

impl Broken {
    /// The innermost cause is the one that tells people something.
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

pub(crate) fn silent() -> Broken {
    Broken("it does not answer".into())
}
