//! Asks the other site for the time, before a leader logs a step that is about to be too late.
//!
//! A machine that was suspended or reverted with both its clocks has no sign of that. Its readings of the other
//! clocks look fresh too, so it would settle a payment whose deadline has passed meanwhile. Only the answer to a
//! question that left after the step arrived can show it, and only from the other site, as a neighbour may have
//! lost the same time. That costs a round trip, so a step with more than [`NEAR_MS`] to spare does without.

use std::cmp::Reverse;

use ledger::Timestamp;
use replication::NodeId;

use super::{Clocks, later};
use crate::Time;
use crate::message::ClockProbe;

/// A process that has lost over a second is noticed by replication, and a paused leader is replaced sooner.
const NEAR_MS: u64 = 2_000;
/// One wrong clock must neither hide the lost time nor delay a step.
const ANSWERS_NEEDED: usize = 2;

#[derive(Clone, Copy, Default)]
pub(super) struct Answer {
    asked_at: Time,
    time: Timestamp,
    pub heard_at: Time,
}

impl Clocks {
    /// Whether a deadline or an expiry is so near that it may have passed unnoticed.
    pub(super) fn is_near(time: Option<Timestamp>, limit: Timestamp) -> bool {
        time.is_none_or(|time| time < limit) && !Self::is_far(time, limit)
    }

    pub(super) fn is_far(time: Option<Timestamp>, limit: Timestamp) -> bool {
        time.is_some_and(|time| limit > later(time, NEAR_MS))
    }

    /// The probe, for each node of the other site that is heard.
    pub(super) fn probes(&self, now: Time) -> impl Iterator<Item = (NodeId, ClockProbe)> {
        let probe = ClockProbe { incarnation: self.incarnation, sent_at: now };
        self.other_site().map(move |(node, ..)| (node, probe))
    }

    pub fn time_for_a_probe(&self, now: Time) -> Option<Timestamp> {
        Some(self.own?.1.advanced_to(now).believed())
    }

    pub fn receive_probe_answer(
        &mut self,
        from: NodeId,
        ClockProbe { incarnation, sent_at }: ClockProbe,
        time: Timestamp,
        now: Time,
    ) {
        // A reverted process can get the answer to a probe that it has yet to send.
        if incarnation == self.incarnation && sent_at <= now {
            self.answers.insert(from, Answer { asked_at: sent_at, time, heard_at: now });
        }
    }

    /// The answers to the latest probes, with a blank one for a node that has given none.
    fn latest_answers(&self) -> Vec<Answer> {
        let answer =
            |(node, ..): (NodeId, _, _)| self.answers.get(&node).copied().unwrap_or_default();
        let mut answers: Vec<Answer> = self.other_site().map(answer).collect();
        answers.sort_unstable_by_key(|answer| Reverse(answer.asked_at));
        answers.truncate(ANSWERS_NEEDED);
        answers
    }

    /// A step that arrived by this time has been checked.
    pub(super) fn probed_until(&self) -> Time {
        self.latest_answers().last().map_or(Time::ZERO, |answer| answer.asked_at)
    }

    /// The other site's time by those answers, if it is later than `time`. A clock that differs by more than a
    /// machine can lose is simply wrong. No skew is allowed for, because a short loss of time would hide in it.
    pub(super) fn later_time_elsewhere(&self, time: Timestamp, now: Time) -> Option<Timestamp> {
        if self.answers.is_empty() {
            return None;
        }
        let shown = self.latest_answers().into_iter().map(|answer| {
            later(answer.time, now.saturating_sub(answer.heard_at).as_millis() as u64)
        });
        let earliest = shown.filter(|shown| shown.0.abs_diff(time.0) <= NEAR_MS).min();
        earliest.filter(|&earliest| earliest > time)
    }
}
