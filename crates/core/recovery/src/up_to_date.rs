//! Decides when a running node notes that its disk is up to date, and which time the note states.
//!
//! If the other machines are lost, `meridian recover` tells the members to send again whatever was
//! acknowledged after that time. No answer depends on it.

use std::time::Duration;

use replication::offline::UpToDate;

/// It is longer than a replica may lag while it counts as caught up, and than it takes to notice a
/// dead leader.
const INTERVAL: Duration = Duration::from_secs(1);
/// A longer gap between two calls means that the process has stalled.
const STALL: Duration = Duration::from_millis(100);

/// One process's timer. It gives a note about once a second, while the node keeps up.
#[derive(Default)]
pub struct UpToDateTimer {
    /// On the monotonic clock.
    last_call: Option<Duration>,
    /// When the present interval began, on the monotonic clock and in Unix time.
    began: (Duration, Duration),
    /// The Unix time of the first call.
    started: Option<Duration>,
    has_noted: bool,
}

impl UpToDateTimer {
    /// Returns the note to store, if one is due. Call it in every iteration of the event loop.
    ///
    /// `now` is on a monotonic clock. `note` is [`replication::Replicator::up_to_date`].
    pub fn poll(
        &mut self,
        now: Duration,
        unix_time: impl Fn() -> Duration,
        note: impl Fn(u64) -> Option<UpToDate>,
    ) -> Option<UpToDate> {
        let note_before = |time: Duration| note(time.saturating_sub(INTERVAL).as_secs());
        // A recovery counts an emptied node as lost until it has a note, so the first one does not
        // wait for an interval. A node that has caught up has all that came before its start.
        let started = *self.started.get_or_insert_with(&unix_time);
        let mut due = if self.has_noted { None } else { note_before(started) };
        // A node that has just stalled still believes what it heard before, and would state too late
        // a time. So the interval begins again, without a note.
        let has_stalled = self.last_call.replace(now).is_none_or(|last| now > last + STALL);
        if has_stalled || now >= self.began.0 + INTERVAL {
            let (_, began) = std::mem::replace(&mut self.began, (now, unix_time()));
            due = note_before(began).filter(|_| !has_stalled).or(due);
        }
        self.has_noted |= due.is_some();
        due
    }
}
