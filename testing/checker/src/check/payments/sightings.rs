//! Puts what answers, postings and notices showed of a payment's steps into one form.

use std::fmt;

use model::{Amount, FollowUp, HoldEvent, PostingCause, StepKey, StepOutcome, Timestamp};
use service::{PaymentCall, StepResult};

use super::{IdHistory, SeenNotice};
use crate::check::feeds::SeenPosting;
use crate::{StepAnswer, StepAttempt, Time};

#[derive(Clone, Copy, Debug)]
pub(super) struct Sighting {
    pub source: Source,
    pub seen: Time,
    pub number: u8,
    pub outcome: StepOutcome,
    pub time: Timestamp,
    /// The call that it shows to have been decided. Step 0 and an expiry have none.
    pub follow_up: Option<FollowUp>,
    /// The first leg's amount, unless it is the posting of another leg.
    pub amount: Option<Amount>,
    pub expires: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Source {
    /// An answer that was no replay, to a call that was sent at this time.
    FirstAnswer(Time),
    Replay,
    Posting,
    Notice,
}

/// Returns them in the order of their steps, and then of when they were seen.
pub(super) fn of(history: IdHistory<'_>) -> Vec<Sighting> {
    let mut all = Vec::from_iter(history.attempts.iter().filter_map(of_answer));
    all.extend(history.postings.iter().map(of_posting));
    all.extend(history.notices.iter().map(of_notice));
    all.sort_by_key(|it| (it.number, it.seen));
    all
}

fn of_answer(&StepAttempt { call, sent, answer, .. }: &StepAttempt) -> Option<Sighting> {
    let (seen, StepAnswer::Decided { result, replayed }) = answer? else { return None };
    let StepResult { number, amount, outcome, time, expires } = result;
    let source = if replayed { Source::Replay } else { Source::FirstAnswer(sent) };
    let follow_up = match call {
        PaymentCall::FollowUp(_, it) if outcome != StepOutcome::Expired => Some(it),
        _ => None,
    };
    Some(Sighting { source, seen, number, outcome, time, follow_up, amount: Some(amount), expires })
}

/// A plain transfer's posting is that of a pay with one leg.
pub(super) fn cause(posting: &SeenPosting) -> PostingCause {
    posting.detail.as_ref().map_or(PostingCause::Pay { leg: 0 }, |it| it.cause)
}

fn of_posting(posting: &SeenPosting) -> Sighting {
    let cause = cause(posting);
    let amount = posting.posting.change.unsigned_abs().try_into().ok().filter(|_| cause.leg() == 0);
    let follow_up = match cause {
        PostingCause::Pay { .. } => None,
        PostingCause::Other { .. } => unreachable!("the checker is of the ledger's own release"),
        PostingCause::Post { .. } => Some(FollowUp::Post(amount)),
        PostingCause::Return(label) => {
            amount.map(|amount| FollowUp::Return(label.return_id, amount, label.code))
        }
    };
    Sighting {
        source: Source::Posting,
        seen: posting.seen,
        number: cause.step_number(),
        outcome: StepOutcome::Settled,
        time: posting.posting.time,
        follow_up,
        amount,
        expires: None,
    }
}

pub(super) fn of_notice(&SeenNotice { notice, seen, .. }: &SeenNotice) -> Sighting {
    let (time, amount) = (notice.hold.time, Some(notice.hold.first.amount));
    let (outcome, follow_up, expires) = match notice.hold.event {
        HoldEvent::Held { expires } => (StepOutcome::Held, None, Some(expires)),
        HoldEvent::Voided(code) => (StepOutcome::Voided, Some(FollowUp::Void(code)), None),
        HoldEvent::Expired => (StepOutcome::Expired, None, None),
        HoldEvent::Other => unreachable!("the checker is of the ledger's own release"),
        HoldEvent::PostDeclined(reason) => {
            (StepOutcome::Declined(reason), Some(FollowUp::Post(amount)), None)
        }
    };
    let number = if outcome == StepOutcome::Held { 0 } else { StepKey::ENDING };
    Sighting { source: Source::Notice, seen, number, outcome, time, follow_up, amount, expires }
}

impl Sighting {
    pub fn is_answer(&self) -> bool {
        matches!(self.source, Source::FirstAnswer(_) | Source::Replay)
    }
}

impl fmt::Display for Sighting {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seen, number, outcome, time: Timestamp(time), .. } = self;
        let source = match self.source {
            Source::FirstAnswer(_) => "an answer",
            Source::Replay => "a replay",
            Source::Posting => "a posting",
            Source::Notice => "a notice",
        };
        write!(formatter, "{source} at {seen} showed step {number}")?;
        self.follow_up.map_or(Ok(()), |it| write!(formatter, ", {it:?},"))?;
        write!(formatter, " as {outcome:?} with the time {time}")
    }
}
