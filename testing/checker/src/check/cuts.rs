//! Checks P5: while the link between the sites is cut, at most one site accepts transfers.
//!
//! Only an ID that was first sent during the cut counts. An older one may have been decided early
//! enough for both sites to know, and either site may then replay its outcome.

use super::ids::Submission;
use crate::{Fault, Promise, Site, StepAnswer, StepAttempt, Time, Verdict};

/// If the link is cut and healed at the same instant, this type's order puts the healing last. That
/// is the interpretation that favours the ledger.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct LinkChange {
    at: Time,
    heals: bool,
}

impl LinkChange {
    pub fn of(at: Time, fault: &Fault) -> Option<Self> {
        match fault {
            Fault::LinkCut => Some(Self { at, heals: false }),
            Fault::LinkHealed => Some(Self { at, heals: true }),
            Fault::Other(_) => None,
        }
    }
}

struct Cut {
    from: Time,
    until: Time,
    answers: u64,
    /// One of those answers from each site.
    examples: [Option<String>; 2],
}

impl Cut {
    fn count(&mut self, site: Site, answered: Time, describe: impl FnOnce() -> String) {
        if answered < self.until {
            self.answers += 1;
            self.examples[site as usize].get_or_insert_with(describe);
        }
    }
}

/// The cuts in order of time. They do not overlap.
pub(super) struct Cuts(Vec<Cut>);

impl Cuts {
    pub fn new(mut changes: Vec<LinkChange>) -> Self {
        changes.sort_unstable();
        let mut cuts = Vec::<Cut>::new();
        for LinkChange { at, heals } in changes {
            match (cuts.last_mut().filter(|cut| cut.until == Time::NEVER), heals) {
                (Some(cut), true) => cut.until = at,
                (None, false) => cuts.push(Cut {
                    from: at,
                    until: Time::NEVER,
                    answers: 0,
                    examples: [None, None],
                }),
                _ => {}
            }
        }
        Self(cuts)
    }

    /// Records all the attempts under one ID, which must be sorted by the time at which they were
    /// sent.
    pub fn observe(&mut self, same_id: &[Submission]) {
        let Some(cut) = self.last_before(same_id[0].sent) else { return };
        for submission in same_id.iter().filter(|it| it.proves_a_decision()) {
            cut.count(submission.site, submission.answered, || submission.to_string());
        }
    }

    /// Likewise for the steps of a payment.
    pub fn observe_steps(&mut self, same_id: &[StepAttempt]) {
        let Some(cut) = same_id.first().and_then(|it| self.last_before(it.sent)) else { return };
        for attempt in same_id {
            if let Some((at, StepAnswer::Decided { .. } | StepAnswer::Conflict)) = attempt.answer {
                cut.count(attempt.site, at, || format!("{attempt:?}"));
            }
        }
    }

    fn last_before(&mut self, time: Time) -> Option<&mut Cut> {
        let begun = self.0.partition_point(|cut| cut.from < time);
        self.0[..begun].last_mut()
    }

    pub fn judge(self, verdict: &mut Verdict) {
        for Cut { from, answers, examples, .. } in self.0 {
            verdict.checked.cuts += 1;
            verdict.checked.answers_in_cuts += answers;
            if let [Some(at_a), Some(at_b)] = examples {
                verdict.report(
                    Promise::P5,
                    format_args!("in the cut that began at {from}: {at_a}; {at_b}"),
                );
            }
        }
    }
}
