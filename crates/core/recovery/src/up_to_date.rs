//! Decides when a running node notes that its disk is up to date, and which time the note states.
//!
//! If the other machines are lost, `meridian recover` tells the members to send again whatever was
//! acknowledged after that time. A time that is too late would keep them from sending what was lost,
//! so it never comes from one machine's clock alone. If all the clocks were ahead, either this machine's
//! still is, which the command then sees, or it has been set back, and every stored note follows it.

use std::time::Duration;

use ledger::Timestamp;
use node::Node;
use replication::offline::UpToDate;

/// It is longer than a replica may lag while it counts as caught up, and than it takes to notice a
/// dead leader.
const INTERVAL: Duration = Duration::from_secs(1);
/// A longer gap between two calls means that the process has stalled.
const STALL: Duration = Duration::from_millis(100);
/// A wall clock that falls back by less than this changes no note.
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
    has_noted: bool,
}

/// Notices that this machine's wall clock has been set back, by comparing it with the monotonic one.
///
/// A stored note may be from an earlier process, or in a fallback, and nothing says how far ahead the
/// clock was when it was made. So all of them move back by every step. If one was true already, the
/// members only resend more than they need to.
pub struct ClockWatch {
    /// The most by which the wall clock has led the monotonic one since the last step, in milliseconds.
    lead_max_ms: i128,
}

impl ClockWatch {
    /// The two clocks must be read at the same moment, here and in [`Self::poll`].
    pub fn new(wall_clock: Timestamp, now: Duration) -> Self {
        Self { lead_max_ms: i128::from(wall_clock.0) - now.as_millis() as i128 }
    }

    /// Returns the seconds by which to move every stored note back, including one that
    /// [`UpToDateTimer::poll`] has just given. Each step is reported once.
    pub fn poll(&mut self, wall_clock: Timestamp, now: Duration) -> u64 {
        let present = Self::new(wall_clock, now);
        let step_ms = self.lead_max_ms - present.lead_max_ms;
        if (0..CORRECTION_MIN.as_millis() as i128).contains(&step_ms) {
            return 0;
        }
        *self = present;
        (step_ms.max(0) as u64).div_ceil(1000)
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
    fn correct(&mut self, Timestamp(reached): Timestamp, now: Duration) {
        if let Some(time) = &mut self.time {
            let elapsed = now.saturating_sub(self.monotonic).as_millis() as u64;
            time.0 = time.0.min(reached.saturating_sub(elapsed));
        }
    }
}

impl UpToDateTimer {
    /// Returns the note to store, if one is due. Call it in every iteration of the event loop.
    ///
    /// `now` is on a monotonic clock.
    pub fn poll(&mut self, now: Duration, node: &Node) -> Option<UpToDate> {
        let note_before = |moment: Moment| node.replicator().up_to_date(stated(moment.time?));
        let moment = Moment { monotonic: now, time: node.time_reached() };
        // A node that hears no other clock must still follow its own back.
        let latest = moment.time.unwrap_or(node.own_wall_clock());
        self.began.correct(latest, now);
        self.started.correct(latest, now);
        // A recovery counts an emptied node as lost until it has a note, so the first one does not
        // wait for an interval. A node that has caught up has all that came before its start.
        if self.started.time.is_none() {
            self.started = moment;
        }
        let mut due = if self.has_noted { None } else { note_before(self.started) };
        // A node that has just stalled still believes what it heard before, and would state too late
        // a time. So the interval begins again, without a note.
        let has_stalled = self.last_call.replace(now).is_none_or(|last| now > last + STALL);
        if has_stalled || now >= self.began.monotonic + INTERVAL {
            let began = std::mem::replace(&mut self.began, moment);
            due = note_before(began).filter(|_| !has_stalled).or(due);
        }
        self.has_noted |= due.is_some();
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_back_is_reported_once_and_small_ones_add_up() {
        let mut watch = ClockWatch::new(Timestamp(50_000), Duration::ZERO);
        let mut now = 0;
        let steps = [50_000, 49_900, 49_800, 49_800, 70_000, 50_500, 50_500].map(|lead_ms| {
            now += 1000;
            watch.poll(Timestamp(now + lead_ms), Duration::from_millis(now))
        });
        assert_eq!(steps, [0, 0, 1, 0, 0, 20, 0]);
    }
}
