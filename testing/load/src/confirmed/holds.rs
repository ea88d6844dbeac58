//! Follows each hold through the history, to count those that are open and to time the feeds.

use std::time::Duration;

use checker::{Event, StepAnswer, StepAttempt, StepPage, Time};
use foldhash::HashMap;
use model::{FollowUp, HoldEvent, PostingCause, StepOutcome, TransferId};
use service::PaymentCall;

use crate::{Latencies, Load};

/// Answers and pages are recorded by different threads, so they come in any order.
#[derive(Default)]
pub(crate) struct Holds {
    by_id: HashMap<TransferId, Hold>,
    granted: u64,
    ended: u64,
    ended_in_feed: u64,
    open_max: u64,
}

#[derive(Default)]
struct Hold {
    /// A hold that is left open on purpose is not timed.
    is_timed: bool,
    hold: Trip,
    post: Trip,
    is_granted: bool,
    has_ended: bool,
    has_ended_in_feed: bool,
    was_answered_too_late: bool,
}

/// When a step was first sent, and when the other party's feed showed it.
#[derive(Default)]
struct Trip {
    sent: Option<Time>,
    shown: Option<Time>,
}

#[derive(Default)]
pub struct HoldFigures {
    pub to_payees_feed: Latencies,
    pub post_to_payers_feed: Latencies,
    pub open_max: u64,
    /// The payee answered as soon as it meant to after seeing the hold, and was told that it had expired.
    pub expired_though_prompt: u64,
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
        self.change(call.id(), |hold| match call {
            PaymentCall::Begin(step) => {
                hold.is_timed = step.deadline().is_none();
                hold.hold.note_sent(sent);
                hold.is_granted |= outcome == Some(StepOutcome::Held);
            }
            PaymentCall::FollowUp(_, follow_up) => {
                if let FollowUp::Post(_) = follow_up {
                    hold.post.note_sent(sent);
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

    fn figures(&self, since: Time) -> HoldFigures {
        let timed = || self.by_id.values().filter(|it| it.is_timed);
        let recent = || timed().filter(|it| it.hold.sent >= Some(since));
        HoldFigures {
            to_payees_feed: recent().filter_map(|it| it.hold.time()).collect(),
            post_to_payers_feed: recent().filter_map(|it| it.post.time()).collect(),
            open_max: self.open_max,
            expired_though_prompt: timed().filter(|it| it.was_answered_too_late).count() as u64,
        }
    }
}

impl Trip {
    fn note_sent(&mut self, sent: Time) {
        self.sent = Some(self.sent.map_or(sent, |earlier| earlier.min(sent)));
    }

    fn time(&self) -> Option<Duration> {
        Some(Duration::from_nanos(self.shown?.0.checked_sub(self.sent?.0)?))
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
        self.with_history(|history| history.holds.figures(since)).unwrap_or_default()
    }
}
