//! Decides when a running node notes that its disk is up to date, and which time the note states.
//!
//! If the other machines are lost, `meridian recover` tells the members to send again whatever was
//! acknowledged after that time. A time that is too late would keep them from sending what was lost,
//! so it never comes from one machine's clock alone. If all the clocks were ahead, either this machine's
//! still is, which the command then sees, or it has been set back, and the last note follows it.

use std::time::Duration;

use ledger::Timestamp;
use node::Node;
use replication::offline::UpToDate;

/// It is longer than a replica may lag while it counts as caught up, and than it takes to notice a
/// dead leader.
const INTERVAL: Duration = Duration::from_secs(1);
/// A longer gap between two calls means that the process has stalled.
const STALL: Duration = Duration::from_millis(100);
/// A wall clock that falls back by less than this does not change the last note.
const CORRECTION_MIN: Duration = Duration::from_millis(200);

/// One process's timer. It gives a note about once a second, while the node keeps up.
#[derive(Default)]
pub struct UpToDateTimer {
    /// On the monotonic clock.
    last_call: Option<Duration>,
    /// When the present interval began.
    began: Moment,
    /// The first moment for which the node could give a time.
    started: Moment,
    last: Option<Noted>,
}

/// A note, and the moment that it was made for.
struct Noted {
    note: UpToDate,
    moment: Moment,
    is_corrected: bool,
}

impl Noted {
    /// Moves the note back if the node's own clock now shows that it was too late. The other clocks do
    /// not count, or one that falls behind would spoil every node's note.
    fn correct(&mut self, node: &Node) {
        let ((wall_clock, monotonic), mut moment) = (node.own_clocks(), self.moment);
        moment.correct(Moment { monotonic, time: Some(wall_clock) });
        if let Some((time, before)) = moment.time.zip(self.moment.time)
            && Duration::from_millis(before.0 - time.0) >= CORRECTION_MIN
        {
            (self.note.at, self.moment, self.is_corrected) = (stated(time), moment, true);
        }
    }
}

/// The time in a note that is made for this one.
fn stated(time: Timestamp) -> u64 {
    Duration::from_millis(time.0).saturating_sub(INTERVAL).as_secs()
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
        let note_before = |moment: Moment| {
            let note = node.replicator().up_to_date(stated(moment.time?))?;
            Some(Noted { note, moment, is_corrected: false })
        };
        let moment = Moment { monotonic: now, time: node.time_reached() };
        self.began.correct(moment);
        self.started.correct(moment);
        // A recovery counts an emptied node as lost until it has a note, so the first one does not
        // wait for an interval. A node that has caught up has all that came before its start.
        if self.started.time.is_none() {
            self.started = moment;
        }
        let mut due = if self.last.is_some() { None } else { note_before(self.started) };
        // A node that has just stalled still believes what it heard before, and would state too late
        // a time. So the interval begins again, without a note.
        let has_stalled = self.last_call.replace(now).is_none_or(|last| now > last + STALL);
        if has_stalled || now >= self.began.monotonic + INTERVAL {
            let began = std::mem::replace(&mut self.began, moment);
            due = note_before(began).filter(|_| !has_stalled).or(due);
            // A corrected note is given once in each interval, because the caller may drop one.
            self.last.iter_mut().for_each(|last| last.correct(node));
            due = due.or_else(|| self.last.take_if(|last| last.is_corrected));
        }
        Some(self.last.insert(due?).note.clone())
    }
}
