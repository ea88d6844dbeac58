//! Finds the spans in which no site served, and the holds whose time ran out in one of those.

use std::ops::Range;
use std::time::Duration;

const SLICE: Duration = Duration::from_millis(100);
/// A ledger that serves shows a hold within this time, and takes a post within it.
const GRACE: Duration = Duration::from_secs(1);

/// What became of the steps in each slice of the run.
#[derive(Default)]
pub(super) struct Service(Vec<Slice>);

#[derive(Clone, Copy, Default)]
struct Slice {
    has_decision: bool,
    has_failure: bool,
}

/// A hold that expired before its payee's answer was taken.
pub(super) struct ExpiredHold {
    pub life: Range<Duration>,
    /// When the payee's feed showed it, and how long that bank then took.
    pub shown: Duration,
    pub payees_delay: Duration,
}

impl Service {
    pub fn note_decision(&mut self, at: Duration) {
        self.slice(at).has_decision = true;
    }

    /// An attempt that was sent at this time got `retry`, or no answer.
    pub fn note_failure(&mut self, sent: Duration) {
        self.slice(sent).has_failure = true;
    }

    fn slice(&mut self, at: Duration) -> &mut Slice {
        let index = at.div_duration_f64(SLICE) as usize;
        self.0.resize(self.0.len().max(index + 1), Slice::default());
        &mut self.0[index]
    }

    /// The spans in which no step at all was decided, although some had been sent. A pause in the load is no outage.
    ///
    /// The attempts that failed may all be from just before the span, since clients send nothing while no node answers.
    pub fn outages(&self) -> Vec<Range<Duration>> {
        let (mut start, mut outages) = (0_usize, Vec::new());
        for run in self.0.chunk_by(|one, next| one.has_decision == next.has_decision) {
            let end = start + run.len();
            let has_failure = self.0[start.saturating_sub(2)..end].iter().any(|it| it.has_failure);
            if !run[0].has_decision && has_failure {
                outages.push(SLICE * start as u32..SLICE * end as u32);
            }
            start = end;
        }
        outages
    }
}

impl ExpiredHold {
    /// Whether its time ran out in this outage: its payee could not answer before it, and not in time after it.
    pub fn ran_out_in(&self, outage: &Range<Duration>) -> bool {
        let could_be_seen = if self.shown <= outage.start {
            // A feed that was late before the outage is not excused by it.
            self.shown.min(self.life.start + GRACE)
        } else if self.life.start + GRACE > outage.start && self.life.start < outage.end {
            outage.end
        } else {
            return false;
        };
        let answer_is_ready = could_be_seen + self.payees_delay;
        answer_is_ready + GRACE > outage.start
            && answer_is_ready.max(outage.end) + GRACE > self.life.end
            && outage.start < self.life.end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(count: f64) -> Duration {
        Duration::from_secs_f64(count)
    }

    #[test]
    fn only_a_span_with_failures_and_no_decision_is_an_outage() {
        let mut service = Service::default();
        [0.05, 2.05, 2.15, 5.05].map(seconds).into_iter().for_each(|it| service.note_decision(it));
        service.note_failure(seconds(2.15));
        assert_eq!(service.outages(), [SLICE * 22..SLICE * 50]);
    }

    #[test]
    fn an_outage_excuses_only_the_holds_that_no_ledger_could_have_saved() {
        let is_excused = |held, shown, payees_delay, outage: Range<f64>| {
            let (life, payees_delay) = (seconds(held)..seconds(held + 10.0), seconds(payees_delay));
            ExpiredHold { life, shown: seconds(shown), payees_delay }
                .ran_out_in(&(seconds(outage.start)..seconds(outage.end)))
        };
        assert!(is_excused(16.0, 16.1, 4.5, 20.0..27.0), "it expired within the outage");
        assert!(is_excused(19.9, 27.1, 4.0, 20.0..27.0), "it was seen too late for this payee");
        assert!(!is_excused(19.9, 31.0, 0.5, 20.0..27.0), "the feed was late after the outage");
        assert!(!is_excused(19.0, 19.1, 4.0, 20.0..27.0), "two seconds were left for the post");
        assert!(!is_excused(16.0, 16.1, 1.0, 20.0..27.0), "the post was due long before");
        assert!(!is_excused(15.0, 27.1, 1.0, 20.0..27.0), "the feed was late before the outage");
        assert!(!is_excused(0.0, 8.0, 4.0, 9.0..9.1), "a late feed was followed by a short pause");
        assert!(!is_excused(28.0, 40.0, 1.0, 20.0..27.0), "it was granted afterwards");
    }
}
