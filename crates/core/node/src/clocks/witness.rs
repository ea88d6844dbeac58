//! What the witness's monotonic clock can tell that its wall clock cannot.
//!
//! A wall clock that differs from the data nodes' may be the wrong one, and must then delay nothing. But if
//! they once agreed, the monotonic clock shows which of them has moved since.

use std::collections::BTreeMap;

use ledger::Timestamp;
use replication::NodeId;

use super::estimate::Heard;
use super::{LEAD_MAX_MS, ROUND_TRIP_MAX, Reading, SKEW_MAX_MS};
use crate::{ClockReport, Time};

/// A monotonic clock is taken to gain or lose at most one part in this many.
const DRIFT: u64 = 1_000;
/// Half of what makes a node doubt, so that a witness that is only just right causes no doubt.
const AGREEMENT_MS: u64 = LEAD_MAX_MS / 2;

/// On a data node, the time that another location last gave it, carried on by the witness's monotonic clock.
/// It stands in for the other site, so that a lone site's time server cannot take the time along by degrees.
#[derive(Default)]
pub(super) struct CarriedTime {
    /// What it was at the witness's last answer, which the other fields describe.
    time: Option<Timestamp>,
    incarnation: u64,
    sent_at: Time,
    heard_at: Time,
    round_trip: Time,
}

impl CarriedTime {
    pub fn carry(&mut self, answer: ClockReport, round_trip: Time, now: Time) {
        let ClockReport { incarnation, sent_at, wall_clock, .. } = answer;
        let time = match self.time {
            None => None,
            Some(time) if incarnation == self.incarnation => {
                Some(moved(time, self.sent_at, sent_at))
            }
            Some(_) if round_trip > ROUND_TRIP_MAX => return,
            // The witness has restarted. Its wall clock counts if this node's drift can explain the difference.
            Some(before) => {
                let time = moved(before, self.heard_at, now);
                let is_near = time.0.abs_diff(wall_clock.0)
                    <= SKEW_MAX_MS + time.0.abs_diff(before.0) / DRIFT;
                Some(if is_near { wall_clock } else { time })
            }
        };
        *self = Self { time, incarnation, sent_at, heard_at: now, round_trip };
    }

    pub fn set(&mut self, time: Timestamp, now: Time) {
        if self.round_trip <= ROUND_TRIP_MAX {
            self.time = Some(moved(time, now, self.heard_at));
        }
    }

    pub fn forget(&mut self) {
        self.time = None;
    }

    pub fn hear(&self, now: Time) -> Option<Heard> {
        Some(Heard::of_witness(moved(self.time?, self.heard_at, now), self.round_trip))
    }
}

fn moved(time: Timestamp, from: Time, to: Time) -> Timestamp {
    let ms = (to.as_millis() as i64).saturating_sub(from.as_millis() as i64);
    Timestamp(time.0.saturating_add_signed(ms))
}

/// On the witness, whether its clock has agreed with a confirmed one, and neither has moved since. It then
/// outweighs data nodes that have started with another time, even if they are all of them.
#[derive(Default)]
pub(super) struct Agreement {
    /// Its own clock when it last agreed.
    own: Option<Reading>,
    /// The incarnation of each data node with which it has agreed.
    askers: BTreeMap<NodeId, u64>,
}

impl Agreement {
    /// Notes a question, and returns whether the agreement holds. `own` is the witness's clock at its arrival.
    pub fn holds_after(&mut self, from: NodeId, question: ClockReport, own: Reading) -> bool {
        let agrees = |time: Timestamp| time.0.abs_diff(own.wall_clock.0) <= AGREEMENT_MS;
        if !agrees(Reading::of(question, own.heard_at).believed()) {
            // That node has kept running too, so it may be the witness that has moved.
            self.own.take_if(|_| self.askers.get(&from) == Some(&question.incarnation));
        } else if question.is_confirmed && (question.is_synchronized || own.is_synchronized) {
            self.own = Some(own);
            self.askers.insert(from, question.incarnation);
        }
        self.own.is_some_and(|it| agrees(it.advanced_to(own.heard_at).wall_clock))
    }
}
