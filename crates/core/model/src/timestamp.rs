//! The settlement time.
//!
//! Each log entry carries its leader's time. An epoch's time is the greatest in the entries of all
//! logs, in that epoch or an earlier one. Every decision and posting gets the time of its epoch.
//!
//! Invariant: an epoch has the same time in every partition, and never an earlier one than the epoch
//! before. That holds whatever the clocks say, so a wrong clock can only make a time inaccurate.

use serde::{Deserialize, Serialize};

/// Milliseconds since the start of 1970 in UTC, without leap seconds.
#[derive(
    Clone, Copy, Debug, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize,
)]
pub struct Timestamp(pub u64);

/// The times from `from` on, and before `to`. The default is all time.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct TimeSpan {
    pub from: Timestamp,
    pub to: Option<Timestamp>,
}

impl TimeSpan {
    pub fn ends_by(self, time: Timestamp) -> bool {
        self.to.is_some_and(|to| to <= time)
    }
}
