//! A clock that has not been synchronized since its node started confirms no time.
//!
//! After a power loss, most machines can boot with one wrong time, and would outvote the rest. Their estimate
//! therefore counts only if a synchronized clock lies within it. Until then, entries get a time that has certainly
//! passed: the ledger's last, carried on by the monotonic clock. Every later time is in doubt.

use ledger::Timestamp;

use super::estimate::{Cause, Doubt, Estimate, Heard};
use super::{Clocks, Reading, later};
use crate::Time;

#[derive(Clone, Copy, Default, Eq, PartialEq)]
pub(super) enum Synchronization {
    Lacking,
    /// The next reading is believed as a node's first one is, however far it has jumped.
    JustReached,
    /// That lasts until the node stops. A clock that loses its time server drifts by less than is compared.
    #[default]
    Reached,
}

impl Clocks {
    pub fn note_synchronization(&mut self, is_synchronized: bool) {
        self.synchronization = match (self.synchronization, is_synchronized) {
            (_, false) => Synchronization::Lacking,
            (Synchronization::Lacking, true) => Synchronization::JustReached,
            (reached, true) => reached,
        };
    }

    pub fn note_past_time(&mut self, time: Timestamp, now: Time) {
        if time > self.past_time(now) {
            self.past = (time, now);
        }
    }

    fn past_time(&self, now: Time) -> Timestamp {
        let (time, at) = self.past;
        later(time, now.saturating_sub(at).as_millis() as u64)
    }

    /// The doubt, if no synchronized clock speaks for the estimate.
    pub(super) fn unsynchronized_doubt(&self, now: Time) -> Option<Doubt> {
        if self.all().all(|(_, reading, _)| reading.is_synchronized) {
            return None;
        }
        let (estimate, _) = self.estimate(now)?;
        let synchronized = self.all().filter(|(_, reading, _)| reading.is_synchronized);
        let witness = self.witness.filter(|(reading, _)| reading.is_synchronized);
        let speaks_for_it =
            |clock: Heard| clock.confirms(clock.time.clamp(estimate.earliest, estimate.latest));
        let is_founded = synchronized
            .map(|clock| self.hear(clock, Reading::believed, now))
            .chain(witness.and_then(|_| self.hear_witness(now)))
            .any(speaks_for_it);
        let (earliest, latest) = (estimate.earliest.min(self.past_time(now)), Timestamp(u64::MAX));
        let span = Estimate { earliest, latest, is_confirmed: false };
        (!is_founded).then_some(Doubt { span, cause: Cause::Unsynchronized })
    }
}
