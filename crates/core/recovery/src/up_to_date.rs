//! Decides when a running node notes that its disk is up to date.
//!
//! The note tells a recovery that a disk which was once empty has caught up, and how long its logs
//! were. A disk without a note, or with shorter logs, counts as lost.

use std::time::Duration;

use replication::Replicator;
use replication::offline::UpToDate;

const INTERVAL: Duration = Duration::from_secs(1);

/// One process's timer. It gives a note as soon as the node has caught up, and then once a second while
/// it keeps up.
#[derive(Default)]
pub struct UpToDateTimer {
    /// `None` until the first note.
    due: Option<Duration>,
}

impl UpToDateTimer {
    /// Returns the note to store, if one is due. Call it in every iteration of the event loop.
    ///
    /// `now` is on a monotonic clock.
    pub fn poll(&mut self, now: Duration, replicator: &Replicator) -> Option<UpToDate> {
        if self.due > Some(now) {
            return None;
        }
        let note = replicator.up_to_date();
        if note.is_some() || self.due.is_some() {
            self.due = Some(now + INTERVAL);
        }
        note
    }
}
