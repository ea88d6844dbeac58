//! Checks that settlement times never go back, that no single wall clock can push them far ahead, and
//! that they are not early while the clocks are right.

use ledger::{Decision, Posting, Record, Timestamp};
use node::Time;

use super::Reference;
use crate::clock::WallClock;
use crate::failure::check;
use crate::world::World;

/// A leader may be 200 ms ahead of the median. It also advances each reading of another clock by its
/// own monotonic clock, which may be wrong too, for up to a second and a tick.
const LEAD_MAX_MS: i64 = 200 + 1_010;
/// The right clocks are within 20 ms of the true time.
const EARLY_MAX_MS: i64 = 25;

impl World<'_> {
    /// Checks a time that is given to a client against the second fastest wall clock so far.
    pub fn check_time(&self, time: Timestamp) {
        let (lead, allowed) = (WallClock::lead_ms(time, self.now), self.second_greatest_lead_ms());
        check!(
            lead <= allowed + LEAD_MAX_MS,
            "a settlement time is {lead} ms ahead, and no two clocks were over {allowed} ms ahead"
        );
    }

    fn second_greatest_lead_ms(&self) -> i64 {
        let mut leads: Vec<_> = self.machines.iter().map(|it| it.wall_clock.lead_max_ms).collect();
        leads.sort_unstable();
        leads[leads.len() - 2]
    }

    /// Checks the time of a transfer that was decided by a call that was sent at `sent`. No freeze and
    /// no cut excuses an early time.
    pub fn check_time_is_not_early(&self, time: Timestamp, sent: Time) {
        let early = -WallClock::lead_ms(time, sent);
        check!(
            early <= EARLY_MAX_MS || self.machines.iter().any(|it| it.has_had_a_wrong_clock),
            "a settlement time is {early} ms before its transfer was sent, and every clock is right"
        );
    }
}

pub fn check_archive_is_in_order_of_time(reference: &Reference) {
    let mut latest = Timestamp::default();
    for (_, record) in reference.records() {
        if let Record::Posted(Posting { time, .. }) | Record::Decided(Decision { time, .. }) =
            record
        {
            check!(time >= latest, "{record:?} follows a record with the time {latest:?}");
            latest = time;
        }
    }
}
