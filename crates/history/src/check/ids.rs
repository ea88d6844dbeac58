//! Everything that was said about one ID: P2, who may debit, and the reasons that need no balance.
//!
//! A transfer can take effect from its *first* sending by someone entitled to send it, and has done
//! so by its *first* answer. Those two times are all that the accounts are told about its retries.

use std::fmt;

use ledger::{DeclineReason, Outcome, Transfer, TransferId};
use service::Caller;

use super::Openings;
use super::accounts::Books;
use crate::{Answer, Promise, Request, Site, Time, Verdict};

/// An attempt at a transfer, packed for tens of millions.
#[derive(Clone, Copy, Debug)]
pub(super) struct Submission {
    transfer: Transfer,
    caller: Caller,
    pub site: Site,
    pub sent: Time,
    pub answered: Time,
    told: Told,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Told {
    Nothing,
    Decided { outcome: Outcome, replayed: bool },
    Conflict,
    Forbidden,
}

impl Submission {
    pub fn new(
        caller: Caller,
        site: Site,
        transfer: Transfer,
        sent: Time,
        answer: Option<(Time, Answer)>,
    ) -> Self {
        let (answered, told) = match answer {
            Some((at, Answer::Decided { outcome, replayed })) => (at, Told::Decided { outcome, replayed }),
            Some((at, Answer::Conflict)) => (at, Told::Conflict),
            Some((at, Answer::Forbidden)) => (at, Told::Forbidden),
            _ => (Time::NEVER, Told::Nothing),
        };
        Self { transfer, caller, site, sent, answered, told }
    }

    pub fn id(&self) -> TransferId {
        self.transfer.id
    }

    pub fn order(&self) -> (TransferId, Time) {
        (self.id(), self.sent)
    }

    /// Whether its answer could come only from a decision that the cluster had saved.
    pub fn proves_a_decision(&self) -> bool {
        matches!(self.told, Told::Decided { .. } | Told::Conflict)
    }

    fn outcome(&self) -> Option<Outcome> {
        if let Told::Decided { outcome, .. } = self.told { Some(outcome) } else { None }
    }

    fn is_entitled(&self, openings: &Openings) -> bool {
        match openings.get(&self.transfer.debit) {
            Some(opening) => self.caller.acts_for(opening.member),
            None => self.caller == Caller::Operator,
        }
    }
}

impl fmt::Display for Submission {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { transfer, caller, site, sent, answered, told } = *self;
        let (request, caller) = (Request::Transfer(transfer), crate::event::name(caller));
        write!(formatter, "{request}, sent by {caller} to site {site:?} at {sent}, was told at {answered} ")?;
        match told {
            Told::Nothing => write!(formatter, "nothing"),
            Told::Decided { outcome, replayed: true } => write!(formatter, "{outcome:?}, replayed"),
            Told::Decided { outcome, replayed: false } => write!(formatter, "{outcome:?}"),
            Told::Conflict | Told::Forbidden => write!(formatter, "{told:?}"),
        }
    }
}

/// `same_id` holds all the attempts under one ID, in the order of their sending.
pub(super) fn judge(same_id: &[Submission], openings: &Openings, books: &mut Books, verdict: &mut Verdict) {
    for submission in same_id {
        judge_entitlement(submission, openings, verdict);
    }
    let decided = same_id.iter().filter_map(|submission| Some((submission, submission.outcome()?)));
    let Some((first, outcome)) = decided.min_by_key(|(submission, _)| submission.answered) else {
        return judge_undecided(same_id, openings, books, verdict);
    };
    let could_bring_it_about = |submission: &&Submission| {
        submission.transfer == first.transfer
            && (submission.sent == first.sent || submission.is_entitled(openings))
    };
    let sent = same_id.iter().find(could_bring_it_about).unwrap_or(first).sent;
    judge_repeats(same_id, first, verdict);
    for conflict in conflicts(same_id) {
        if conflict.transfer == first.transfer || conflict.answered < sent {
            verdict.report(Promise::P2, format_args!("{conflict}, with nothing to conflict with: {first}"));
        }
    }
    judge_outcome(first, outcome, sent, openings, books, verdict);
}

/// A stranger may be told of a true conflict as well, since that reveals nothing of any account.
fn judge_entitlement(submission: &Submission, openings: &Openings, verdict: &mut Verdict) {
    verdict.checked.forbidden += u64::from(submission.told == Told::Forbidden);
    verdict.checked.conflicts += u64::from(submission.told == Told::Conflict);
    match (submission.told, submission.is_entitled(openings)) {
        (Told::Forbidden, true) => {
            verdict.report(Promise::Answers, format_args!("{submission}, but may debit that account"));
        }
        (Told::Decided { .. }, false) => {
            verdict.report(Promise::Answers, format_args!("{submission}, but may not debit that account"));
        }
        _ => {}
    }
}

fn judge_repeats(same_id: &[Submission], first: &Submission, verdict: &mut Verdict) {
    let mut original = None;
    for submission in same_id {
        let Told::Decided { outcome, replayed } = submission.told else { continue };
        verdict.checked.repeats += u64::from(!std::ptr::eq(submission, first));
        if submission.transfer != first.transfer || Some(outcome) != first.outcome() {
            verdict.report(Promise::P2, format_args!("two outcomes: {first}; {submission}"));
        } else if !replayed
            && let Some(other) =
                original.replace(submission).or((first.answered < submission.sent).then_some(first))
        {
            verdict.report(Promise::P2, format_args!("carried out twice: {other}; {submission}"));
        }
    }
}

fn judge_outcome(
    first: &Submission,
    outcome: Outcome,
    sent: Time,
    openings: &Openings,
    books: &mut Books,
    verdict: &mut Verdict,
) {
    let Submission { transfer, answered, .. } = *first;
    let [has_debit, has_credit] =
        [transfer.debit, transfer.credit].map(|account| openings.contains_key(&account));
    let Outcome::Declined(reason) = outcome else {
        verdict.checked.settled += 1;
        if !(has_debit && has_credit) {
            verdict.report(Promise::P3, format_args!("{first}, but one of its accounts does not exist"));
        }
        return books.enter(transfer, sent, answered);
    };
    verdict.checked.declined += 1;
    verdict.checked.declined_for_funds += u64::from(reason == DeclineReason::InsufficientFunds);
    match reason {
        DeclineReason::UnknownAccount if !(has_debit && has_credit) => {}
        DeclineReason::InsufficientFunds if has_debit => books.enter_shortage(transfer, sent, answered),
        DeclineReason::Overflow if has_credit => books.enter_overflow(transfer, sent, answered),
        // Every account of a history is open throughout.
        _ => verdict.report(Promise::Answers, format_args!("{first}, which is not true of its accounts")),
    }
}

/// Nobody was told an outcome, so each content that no conflict rules out may have settled.
fn judge_undecided(same_id: &[Submission], openings: &Openings, books: &mut Books, verdict: &mut Verdict) {
    let first_conflict = conflicts(same_id).min_by_key(|conflict| conflict.answered);
    let decided_by = first_conflict.map_or(Time::NEVER, |conflict| conflict.answered);
    let mut ruled_out: Vec<_> = conflicts(same_id).map(|conflict| conflict.transfer).collect();
    ruled_out.sort_unstable();
    let mut candidates: Vec<_> = same_id
        .iter()
        .filter(|submission| submission.sent <= decided_by && submission.is_entitled(openings))
        .filter(|submission| ruled_out.binary_search(&submission.transfer).is_err())
        .map(|submission| (submission.transfer, submission.sent))
        .collect();
    candidates.sort_unstable();
    candidates.dedup_by_key(|(transfer, _)| *transfer);

    if let (Some(conflict), []) = (first_conflict, &*candidates) {
        verdict.report(Promise::P2, format_args!("{conflict}, but no other content can have used its ID"));
    }
    verdict.checked.unresolved += u64::from(!candidates.is_empty());
    for (transfer, sent) in candidates {
        if openings.contains_key(&transfer.debit) && openings.contains_key(&transfer.credit) {
            books.enter(transfer, sent, Time::NEVER);
        }
    }
}

fn conflicts(same_id: &[Submission]) -> impl Iterator<Item = &Submission> {
    same_id.iter().filter(|submission| submission.told == Told::Conflict)
}
