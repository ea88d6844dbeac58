//! Checks a leader's time against a clock that was read after its commands arrived.
//!
//! A machine that was reverted or suspended with both its clocks shows no sign of that, and its old readings of
//! the other clocks seem fresh. It would give early times, and settle payments after their deadlines.
//!
//! Invariant: a command waits until a peer has answered a probe that was sent after it arrived. Either that
//! peer's clock has not gained on the time for an entry, or that time comes from readings that are all as new.
//! Any peer's answer will do, so one that is dead, slow or wrong delays nothing.

use std::collections::VecDeque;

use ledger::Timestamp;
use replication::{NodeId, NodeSet};

use super::{Clocks, READING_EXPIRES_AFTER, ROUND_TRIP_MAX, Reading, SKEW_MAX_MS};
use crate::{ClockReport, Time};

/// The least time between two probes, which is half of that between two epochs.
const PROBE_EVERY: Time = Time::from_micros(250);
/// How long a probe may stay open before another goes to every peer.
const REPEAT_AFTER: Time = Time::from_millis(3);
/// How many peers of its own site a leader asks at first. One of them may be busy.
const ASKED_FIRST: usize = 2;

#[derive(Default)]
pub(crate) struct Probes {
    /// Those that have yet to check the time, oldest first.
    open: VecDeque<Probe>,
    sent_at: Time,
    checked_until: Time,
    /// The peer whose answer ended the last check.
    agreeing: Option<NodeId>,
    /// How far the peers were ahead of the time when every reading was new, as they are while the witness holds it back.
    known_lead_ms: u64,
    /// When a check last needed a new answer from the witness.
    asked_witness_at: Time,
    /// The peers' probes, which are answered once the clocks have been read again.
    to_answer: Vec<(NodeId, ClockReport)>,
}

struct Probe {
    sent_at: Time,
    answered: NodeSet,
    /// The earliest time in an answer, and whose it is.
    earliest: Option<(Timestamp, NodeId)>,
}

impl Probes {
    /// When a probe is due for a command that arrived at this time.
    pub fn due(&self, arrived: Time, clocks: &Clocks) -> Option<Time> {
        let pause = if self.open.is_empty() { PROBE_EVERY } else { REPEAT_AFTER };
        (arrived > self.checked_until && clocks.are_enough()).then(|| self.sent_at + pause)
    }

    /// Returns a new probe, and the peers to send it to.
    pub fn send(&mut self, clocks: &Clocks, wall: Timestamp, now: Time) -> (ClockReport, NodeSet) {
        let heard = clocks.prompt_peers();
        let asked = match self.agreeing.filter(|_| self.open.is_empty()) {
            Some(it) => (heard & clocks.own_site).iter().take(ASKED_FIRST).chain([it]).collect(),
            None => heard,
        };
        self.sent_at = now;
        self.open.push_back(Probe { sent_at: now, answered: NodeSet::default(), earliest: None });
        (clocks.report_with(None, wall, now), asked)
    }

    /// Takes a peer's probe, which has no echo, or its answer to one of this node's.
    pub fn receive(&mut self, from: NodeId, report: ClockReport, clocks: &mut Clocks, now: Time) {
        let Some(echo) = report.echo else { return self.to_answer.push((from, report)) };
        // An answer to a probe that a revert has made this node forget is old, whatever time it echoes.
        if let Some(probe) =
            self.open.iter_mut().find(|it| echo == (clocks.incarnation, it.sent_at))
        {
            let answer = (Reading::of(report, now).believed(), from);
            probe.answered = probe.answered.with(from);
            probe.earliest = Some(probe.earliest.map_or(answer, |it| it.min(answer)));
            clocks.take_reading(from, report, now);
        }
    }

    pub fn answers(
        &mut self,
        clocks: &Clocks,
        wall: Timestamp,
        now: Time,
    ) -> impl Iterator<Item = (NodeId, ClockReport)> {
        self.to_answer.drain(..).map(move |(to, probe)| {
            (to, clocks.report_with(Some((probe.incarnation, probe.sent_at)), wall, now))
        })
    }

    /// Returns the time up to which the commands that have arrived may be logged.
    pub fn check(&mut self, clocks: &mut Clocks, now: Time) -> Time {
        while self.open.pop_front_if(|it| now >= it.sent_at + READING_EXPIRES_AFTER).is_some() {}
        let Some(oldest) = self.open.iter().find(|it| it.earliest.is_some()) else {
            return self.checked_until;
        };
        let since = oldest.sent_at;
        // A dead peer's old reading would hold the time back until it expired.
        let is_overdue = now > since + ROUND_TRIP_MAX && clocks.give_a_time(now);
        if is_overdue {
            clocks.readings.retain(|_, it| it.heard_at >= since);
        }
        let (time, heard) = (clocks.entry_time(now), clocks.prompt_peers());
        // The witness's old answer would hold the time back too.
        let has_asked = self.asked_witness_at >= since;
        let awaits_witness = clocks.witness.is_some()
            && clocks.answered_until < since
            && !(has_asked && now > self.asked_witness_at + ROUND_TRIP_MAX);
        let passed = self.open.iter().enumerate().rev().find_map(|(index, probe)| {
            let (theirs, peer) = probe.earliest?;
            let lead_ms = theirs.0.saturating_sub(time?.0);
            let is_in_step = lead_ms <= self.known_lead_ms.saturating_add(SKEW_MAX_MS);
            let all_are_new = (is_overdue || heard & probe.answered == heard) && !awaits_witness;
            (is_in_step || all_are_new).then_some((index, peer, lead_ms, is_in_step))
        });
        if let Some((index, peer, lead_ms, is_in_step)) = passed {
            self.known_lead_ms = if is_in_step { self.known_lead_ms.min(lead_ms) } else { lead_ms };
            (self.checked_until, self.agreeing) = (self.open[index].sent_at, Some(peer));
            self.open.drain(..=index);
        } else if time.is_some() && awaits_witness && !has_asked {
            (self.asked_witness_at, clocks.ask_witness_at) = (now, Time::ZERO);
        }
        self.checked_until
    }
}
