//! Checks the time with which both sites have started against the witness's clock.
//!
//! Normally the two sites outvote the witness, because one wrong clock must delay nothing. But after a stop of every
//! node, both sites may have taken the same wrong time from one time server, and no running process remembers a
//! better one. The nodes cannot tell that from a wrong clock at the witness. A wrong time would expire holds and decline
//! payments for good, so they leave the time between the two opinions in doubt until one of them is corrected.
//!
//! The doubt arises only if nothing else speaks for the sites' time. A wrong witness therefore still delays nothing
//! if one data node has kept running, if the witness itself remembers that time, or if its clock is not synchronized.

use super::{Clocks, Reading};
use crate::Time;

/// How long a node that has just started waits for the witness's first answer, before it moves the time far.
const AWAIT_WITNESS_FOR: Time = Time::from_millis(500);

#[derive(Default)]
pub(super) struct FirstOpinion {
    /// Whether the witness has answered since this node started.
    is_heard: bool,
    /// Whether one of its answers has had nothing to say against this node's own clock.
    pub has_passed: bool,
    /// Whether this node's clock has been confirmed at any time since then.
    pub was_confirmed: bool,
    has_known_a_leader: bool,
    awaited_until: Option<Time>,
}

impl FirstOpinion {
    pub fn begin_to_wait(&mut self, now: Time) {
        self.awaited_until.get_or_insert(now + AWAIT_WITNESS_FOR);
    }

    pub fn is_awaited(&self, now: Time) -> bool {
        !self.is_heard && self.awaited_until.is_some_and(|until| now < until)
    }
}

impl Clocks {
    /// Notes whether this node knows of a leader. The wait for the witness runs only from the first one on, because
    /// the witness may be the last machine to start, and the first entry would then be logged before it has answered.
    pub fn note_leaders(&mut self, is_any_known: bool) {
        let first = &mut self.first_opinion;
        first.has_known_a_leader |= is_any_known;
        if !first.has_known_a_leader {
            first.awaited_until = None;
        }
    }

    /// Call it with each answer of the witness.
    pub(super) fn note_first_opinion(&mut self, now: Time) {
        self.first_opinion.is_heard = true;
        if let (Some(witness), Some((answer, _)), Some((_, own))) =
            (self.hear_witness(now), self.witness, self.own)
        {
            self.first_opinion.has_passed |= !answer.is_synchronized
                || witness.is_confirmed
                || witness.allows(own.advanced_to(now).believed());
        }
    }

    /// Whether the witness's synchronized clock contradicts a time for which no confirmed clock speaks.
    pub(super) fn objects_to_the_start(&self, now: Time) -> bool {
        let (Some(witness), Some(estimate), Some((me, own))) =
            (self.hear_witness(now), self.data_nodes_estimate(now), self.own)
        else {
            return false;
        };
        let time = estimate.earliest;
        let own = self.hear((me, own, None), Reading::believed, now);
        let is_founded = witness.is_confirmed
            || self.first_opinion.was_confirmed && own.confirms(time)
            || self
                .heard(Reading::believed, now)
                .iter()
                .any(|it| it.is_confirmed && it.confirms(time));
        self.witness.is_some_and(|(reading, _)| reading.is_synchronized)
            && !witness.allows(time)
            && !is_founded
    }
}
