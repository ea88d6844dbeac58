//! A position in a Raft log.

use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};

/// The term and index of a log entry. Comparing the last entries of two logs gives Raft's "more up
/// to date".
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct LogId {
    pub term: u64,
    pub index: u64,
}

impl LogId {
    /// Where every log starts.
    pub const ORIGIN: Self = Self { term: 1, index: 1 };
    /// Where a log that was restored from a backup starts. Every log that holds anything reaches at
    /// least this far.
    pub const RESTORED: Self = Self { term: 1, index: 2 };

    pub(crate) fn of(entry: &Entry) -> Self {
        Self { term: entry.term, index: entry.index }
    }
}
