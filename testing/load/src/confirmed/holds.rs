//! Follows each hold through the history, to count those that are open and to time the feeds.

use std::time::{Duration, SystemTime};

use checker::{Event, StepAnswer, StepAttempt, StepPage, Time};
use foldhash::HashMap;
use model::{FollowUp, HoldEvent, PostingCause, StepOutcome, Timestamp, TransferId};
use service::PaymentCall;

use super::outages::{ExpiredHold, Service};
use super::{PROMPT_SECONDS, payees};
use crate::{Latencies, Load};

/// Answers and pages are recorded by different threads, so they come in any order.
#[derive(Default)]
pub(crate) struct Holds {
    by_id: HashMap<TransferId, Hold>,
    granted: u64,
    ended: u64,
    ended_in_feed: u64,
    open_max: u64,
    service: Service,
}

#[derive(Default)]
struct Hold {
    /// A hold that is left open on purpose is not timed.
    is_timed: bool,
    hold: Trip,
    post: Trip,
    /// When it was granted, by the ledger's time in its notice.
    held_at: Timestamp,
    is_granted: bool,
    has_ended: bool,
    has_ended_in_feed: bool,
    was_answered_too_late: bool,
}

/// When a step was first sent, and when the other party's feed showed it.
#[derive(Default)]
struct Trip {
    sent: Option<Time>,
    /// When the attempt was sent that took effect, if its answer came. The feed is timed from then, because
    /// a hold that a surge has put off until the end of the run was in no feed meanwhile.
    decided: Option<Time>,
    shown: Option<Time>,
}

#[derive(Default)]
pub struct HoldFigures {
    pub to_payees_feed: Latencies,
    pub post_to_payers_feed: Latencies,
    pub open_max: u64,
    /// The payee answered as soon as it meant to after seeing the hold, and was told that it had expired.
    /// This leaves out the next figure.
    pub expired_though_prompt: u64,
    /// Those whose time ran out while no site served.
    pub expired_in_an_outage: u64,
}

impl Holds {
    pub fn record(&mut self, event: &Event) {
        match event {
            Event::Step(attempt) => self.record_attempt(attempt),
            Event::StepPage(page) => self.record_page(page),
            _ => return,
        }
        self.open_max = self.open_max.max(self.granted - self.ended);
    }

    fn record_attempt(&mut self, &StepAttempt { call, sent, answer, .. }: &StepAttempt) {
        let outcome = match answer {
            Some((_, StepAnswer::Decided { result, .. })) => Some(result.outcome),
            _ => None,
        };
        match answer {
            Some((at, StepAnswer::Decided { replayed: false, .. })) => {
                self.service.note_decision(since_start(at))
            }
            Some(_) => {}
            None => self.service.note_failure(since_start(sent)),
        }
        let is_decisive = matches!(answer, Some((_, StepAnswer::Decided { replayed: false, .. })));
        self.change(call.id(), |hold| match call {
            PaymentCall::Begin(step) => {
                hold.is_timed = step.deadline().is_none();
                hold.hold.note_sent(sent, is_decisive);
                hold.is_granted |= outcome == Some(StepOutcome::Held);
            }
            PaymentCall::FollowUp(_, follow_up) => {
                if let FollowUp::Post(_) = follow_up {
                    hold.post.note_sent(sent, is_decisive);
                }
                hold.has_ended |= outcome.is_some();
                hold.was_answered_too_late |= outcome == Some(StepOutcome::Expired);
            }
        });
    }

    fn record_page(&mut self, StepPage { page, details, notices }: &StepPage) {
        for notice in notices.iter().filter(|it| it.account != it.hold.debit) {
            self.change(notice.hold.transfer, |hold| match notice.hold.event {
                HoldEvent::Held { .. } => {
                    (hold.is_granted, hold.hold.shown) = (true, Some(page.answered));
                    hold.held_at = notice.hold.time;
                }
                _ => hold.has_ended_in_feed = true,
            });
        }
        for (posting, detail) in page.postings.iter().zip(details) {
            if detail.is_some_and(|it| it.cause == PostingCause::Post { leg: 0 }) {
                self.change(posting.transfer, |hold| match posting.change {
                    ..0 => hold.post.shown = Some(page.answered),
                    _ => hold.has_ended_in_feed = true,
                });
            }
        }
    }

    fn change(&mut self, id: TransferId, change: impl FnOnce(&mut Hold)) {
        let hold = self.by_id.entry(id).or_default();
        let flags = |it: &Hold| [it.is_granted, it.has_ended, it.has_ended_in_feed].map(u64::from);
        let before = flags(hold);
        change(hold);
        hold.has_ended |= hold.has_ended_in_feed;
        hold.is_granted |= hold.has_ended;
        let after = flags(hold);
        self.granted += after[0] - before[0];
        self.ended += after[1] - before[1];
        self.ended_in_feed += after[2] - before[2];
    }

    /// `origin` is the time since 1970 at which the history's clock began.
    fn figures(&self, since: Time, origin: Duration) -> HoldFigures {
        let outages = self.service.outages();
        let ran_out_in_an_outage = |&(&id, hold): &(&TransferId, &Hold)| {
            let held = Duration::from_millis(hold.held_at.0).saturating_sub(origin);
            let expired = ExpiredHold {
                life: held..held + Duration::from_secs(PROMPT_SECONDS.into()),
                shown: hold.hold.shown.map_or(Duration::MAX, since_start),
                payees_delay: payees::delay(id),
            };
            outages.iter().any(|outage| expired.ran_out_in(outage))
        };
        let too_late = self.by_id.iter().filter(|(_, it)| it.is_timed && it.was_answered_too_late);
        let (excused, others): (Vec<_>, Vec<_>) = too_late.partition(ran_out_in_an_outage);
        let timed = || self.by_id.values().filter(|it| it.is_timed);
        let recent = || timed().filter(|it| it.hold.sent >= Some(since));
        HoldFigures {
            to_payees_feed: recent().filter_map(|it| it.hold.time()).collect(),
            post_to_payers_feed: recent().filter_map(|it| it.post.time()).collect(),
            open_max: self.open_max,
            expired_though_prompt: others.len() as u64,
            expired_in_an_outage: excused.len() as u64,
        }
    }
}

fn since_start(time: Time) -> Duration {
    Duration::from_nanos(time.0)
}

impl Trip {
    fn note_sent(&mut self, sent: Time, is_decisive: bool) {
        self.decided = self.decided.or(is_decisive.then_some(sent));
        self.sent = Some(self.sent.map_or(sent, |earlier| earlier.min(sent)));
    }

    fn time(&self) -> Option<Duration> {
        Some(Duration::from_nanos(self.shown?.0.checked_sub(self.decided.or(self.sent)?.0)?))
    }
}

impl Load {
    /// How many holds were granted whose end is not in the payee's feed yet.
    pub fn open_holds(&self) -> u64 {
        self.with_history(|it| it.holds.granted - it.holds.ended_in_feed).unwrap_or_default()
    }

    /// The times are those of the holds that were sent in the last `span`.
    pub fn hold_figures(&self, span: Duration) -> HoldFigures {
        let since = self.clock.ago(span);
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let origin = unix_time.saturating_sub(since_start(self.clock.now()));
        self.with_history(|history| history.holds.figures(since, origin)).unwrap_or_default()
    }
}
