//! Decides when a running node notes that its disk is up to date, and which time the note states.
//!
//! If the other machines are lost, `meridian recover` tells the members to send again whatever was
//! acknowledged after that time. A time that is too late would keep them from sending what was lost,
//! so it never comes from one machine's clock alone.

use std::time::Duration;

use ledger::Timestamp;
use node::Node;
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
    /// When the present interval began.
    began: Moment,
    /// The first moment for which the node could give a time.
    started: Moment,
    has_noted: bool,
}

#[derive(Clone, Copy, Default)]
struct Moment {
    monotonic: Duration,
    /// By [`Node::time_reached`].
    time: Option<Timestamp>,
}

impl Moment {
    /// Moves the time back if the clocks that the node hears now show that it was too late. The node
    /// may then have heard only clocks that are ahead.
    fn correct(&mut self, now: Self) {
        if let (Some(time), Some(Timestamp(reached))) = (&mut self.time, now.time) {
            let elapsed = now.monotonic.saturating_sub(self.monotonic).as_millis() as u64;
            time.0 = time.0.min(reached.saturating_sub(elapsed));
        }
    }
}

impl UpToDateTimer {
    /// Returns the note to store, if one is due. Call it in every iteration of the event loop.
    ///
    /// `now` is on a monotonic clock.
    pub fn poll(&mut self, now: Duration, node: &Node) -> Option<UpToDate> {
        let note_before = |time: Option<Timestamp>| {
            let at = Duration::from_millis(time?.0).saturating_sub(INTERVAL);
            node.replicator().up_to_date(at.as_secs())
        };
        let moment = Moment { monotonic: now, time: node.time_reached() };
        self.began.correct(moment);
        self.started.correct(moment);
        // A recovery counts an emptied node as lost until it has a note, so the first one does not
        // wait for an interval. A node that has caught up has all that came before its start.
        if self.started.time.is_none() {
            self.started = moment;
        }
        let mut due = if self.has_noted { None } else { note_before(self.started.time) };
        // A node that has just stalled still believes what it heard before, and would state too late
        // a time. So the interval begins again, without a note.
        let has_stalled = self.last_call.replace(now).is_none_or(|last| now > last + STALL);
        if has_stalled || now >= self.began.monotonic + INTERVAL {
            let began = std::mem::replace(&mut self.began, moment);
            due = note_before(began.time).filter(|_| !has_stalled).or(due);
        }
        self.has_noted |= due.is_some();
        due
    }
}
