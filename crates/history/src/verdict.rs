//! What the checker found, and how much it had to go on.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Promise {
    P2,
    P3,
    P4,
    P5,
    P6,
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize)]
pub struct Violations {
    pub count: u64,
    /// The first few, in words.
    pub examples: Vec<String>,
}

/// What was really checked, so that a pass on nothing shows.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize)]
pub struct Coverage {
    pub attempts: u64,
    pub settled: u64,
    pub declined: u64,
    /// IDs that may have taken effect, and whose outcome nobody was told.
    pub unresolved: u64,
    pub reads: u64,
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize)]
pub struct Verdict {
    /// Only the promises that were broken.
    pub broken: BTreeMap<Promise, Violations>,
    pub checked: Coverage,
}

impl Verdict {
    pub fn violations(&self) -> u64 {
        self.broken.values().map(|violations| violations.count).sum()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self:?}")
    }
}
