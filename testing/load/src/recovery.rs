//! Judges the history of a run that includes disaster recoveries.
//!
//! Only the recovery can say from what time answers may have been lost. The events are therefore
//! kept as they happened, and are judged at the end in two ways:
//! - The history up to each recovery must keep every promise, with all its answers.
//! - The whole history must keep them too, as if one ledger had served it, after the answers that a
//!   recovery may have lost are treated as never given. Those transfers are sent again, as their
//!   banks would have to send them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use checker::{Answer, Attempt, Checker, Event, Request, Time, Verdict};
use config::Loss;
use model::{Outcome, Transfer, TransferId};
use uuid::Uuid;

use crate::restore::LATEST_KEPT;
use crate::{Job, Load};

#[derive(Default)]
pub(crate) struct Recoveries {
    pub events: Vec<Event>,
    /// For each recovery, the time in which answers may have been lost. It ends as the new ledger
    /// is accepted.
    in_doubt: Vec<Range<Time>>,
}

/// The answers that the members had from a ledger that a disaster recovery has replaced.
pub struct Acknowledged {
    /// The most recent transfers that the recovery must have kept. If any transfer is missing, it
    /// is likely to be one of these.
    pub latest_kept: Vec<TransferId>,
    /// The transfers that may have been lost.
    pub in_doubt: BTreeMap<TransferId, (Transfer, Outcome)>,
    recovered_at: Time,
}

impl Recoveries {
    fn add(&mut self, in_doubt: Range<Time>) -> Acknowledged {
        self.in_doubt.push(in_doubt.clone());
        let earlier = || self.decisions().filter(|&(at, ..)| at < in_doubt.start);
        let doubtful = self.decisions().filter(|(at, ..)| in_doubt.contains(at));
        Acknowledged {
            latest_kept: earlier()
                .rev()
                .take(LATEST_KEPT)
                .map(|(_, transfer, _)| transfer.id)
                .collect(),
            in_doubt: doubtful
                .map(|(_, transfer, outcome)| (transfer.id, (transfer, outcome)))
                .collect(),
            recovered_at: in_doubt.end,
        }
    }

    fn decisions(&self) -> impl DoubleEndedIterator<Item = (Time, Transfer, Outcome)> {
        self.events.iter().filter_map(|event| match *event {
            Event::Attempt(Attempt {
                request: Request::Transfer(transfer),
                answer: Some((at, Answer::Decided { outcome, .. })),
                ..
            }) => Some((at, transfer, outcome)),
            _ => None,
        })
    }

    /// Returns the verdict on each ledger that ended with answers in doubt. The other ledgers'
    /// answers are all in the whole history.
    pub fn judge_old_ledgers(&self) -> Vec<Verdict> {
        let judge = |(place, span): (usize, &Range<Time>)| {
            let mut checker = Checker::default();
            for event in self.events.iter().filter(|event| began_before(event, span.end)) {
                checker.record(&without_answer_in(&self.in_doubt[..place], event.clone()));
            }
            checker.verdict()
        };
        self.in_doubt.iter().enumerate().filter(|(_, span)| !span.is_empty()).map(judge).collect()
    }

    pub fn into_whole_history(self) -> impl Iterator<Item = Event> {
        self.events.into_iter().map(move |event| without_answer_in(&self.in_doubt, event))
    }
}

/// Whether an event began before `end`. Feeds are read only after the last recovery, and such a run
/// has no admin operations.
fn began_before(event: &Event, end: Time) -> bool {
    match event {
        Event::Opening(_) => true,
        Event::Attempt(attempt) => attempt.sent < end,
        Event::Fault(at, _) => *at < end,
        Event::Lookup(lookup) => lookup.sent < end,
        Event::StepLookup(lookup) => lookup.sent < end,
        Event::Step(attempt) => attempt.sent < end,
        Event::Admin(_) | Event::WholeLedger | Event::Page(_) | Event::StepPage(_) => false,
    }
}

fn without_answer_in(spans: &[Range<Time>], mut event: Event) -> Event {
    if let Event::Attempt(attempt) = &mut event {
        attempt.answer.take_if(|(at, _)| spans.iter().any(|span| span.contains(at)));
    }
    event
}

impl Acknowledged {
    /// What the members must send again.
    pub fn to_resend(&self) -> Vec<Job> {
        let requests = self.in_doubt.values().map(|&(transfer, _)| Request::Transfer(transfer));
        requests.enumerate().map(Job::again).collect()
    }
}

impl Load {
    /// Call it before anything is sent.
    pub fn expect_recoveries(&self) {
        self.with_history(|history| history.recoveries = Some(Recoveries::default()));
    }

    /// Continues in the recovered ledger, which has announced this `loss`. The old ledger must have
    /// stopped.
    pub fn follow_recovery(&self, ledger: Uuid, loss: Loss) -> Result<Acknowledged> {
        let acknowledged = self.with_history(|history| {
            let now = self.clock.now();
            let since = match loss {
                Loss::Nothing => now,
                Loss::Since(seconds) => {
                    let age =
                        (UNIX_EPOCH + Duration::from_secs(seconds)).elapsed().unwrap_or_default();
                    Time(now.0.saturating_sub(Time::from(age).0))
                }
                Loss::Unknown => Time(0),
            };
            Some(history.recoveries.as_mut()?.add(since..now))
        });
        self.accept_ledger(ledger);
        acknowledged.flatten().context("the run did not expect a recovery")
    }

    /// The outcomes that the recovered ledger has given so far to the transfers that were in doubt.
    pub fn new_outcomes(&self, acknowledged: &Acknowledged) -> BTreeMap<TransferId, Outcome> {
        let outcomes = self.with_history(|history| {
            let decisions = history.recoveries.iter().flat_map(Recoveries::decisions);
            let again = decisions.filter(|(at, transfer, _)| {
                *at >= acknowledged.recovered_at && acknowledged.in_doubt.contains_key(&transfer.id)
            });
            again.map(|(_, transfer, outcome)| (transfer.id, outcome)).collect()
        });
        outcomes.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use checker::{Promise, Site};
    use service::Caller;

    use super::*;
    use crate::history::History;
    use crate::{ACCOUNTS_MIN, Population};

    /// The promises that are broken if one transfer is carried out at each of two times.
    fn broken_by_settling_at(times: [u64; 2], in_doubt: Range<u64>) -> Vec<Promise> {
        let population = Population::new(1, ACCOUNTS_MIN);
        let [debit, credit] = [0, 1].map(|index| population.account(index));
        let transfer = Transfer::new(TransferId(1), debit, credit, 1.try_into().unwrap()).unwrap();
        let mut history = History::new(population, None);
        history
            .recoveries
            .insert(Recoveries::default())
            .add(Time(in_doubt.start)..Time(in_doubt.end));
        for time in times {
            history.record_attempt(Attempt {
                caller: Caller::Operator,
                site: Site::A,
                request: Request::Transfer(transfer),
                sent: Time(time),
                answer: Some((
                    Time(time),
                    Answer::Decided {
                        outcome: Outcome::Settled,
                        time: Default::default(),
                        replayed: false,
                    },
                )),
            });
        }
        history.close().unwrap().broken.into_keys().collect()
    }

    #[test]
    fn only_a_transfer_that_the_recovery_called_into_doubt_may_be_forgotten() {
        assert_eq!(broken_by_settling_at([10, 30], 10..20), []);
        assert_eq!(broken_by_settling_at([9, 30], 10..20), [Promise::P2]);
        assert_eq!(broken_by_settling_at([19, 30], 20..20), [Promise::P2]);
    }

    #[test]
    fn each_ledger_must_keep_the_promises_by_itself() {
        assert_eq!(broken_by_settling_at([11, 12], 10..20), [Promise::P2]);
        assert_eq!(broken_by_settling_at([21, 22], 10..20), [Promise::P2]);
    }
}
