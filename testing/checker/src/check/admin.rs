//! Checks all the answers under one admin operation's ID. The ID must have one outcome, and only
//! operators may send admin operations.
//!
//! Like a transfer, an operation can take effect from the first time that it is sent, and has taken
//! effect by its first answer. If a late retry took effect again, the checks of the account would
//! report it.

use std::collections::BTreeMap;
use std::fmt;

use model::{AdminAction, AdminOpId, Change, Refusal};
use service::Caller;
use uuid::Uuid;

use super::cutoffs::Cutoffs;
use super::fundings::FundingIds;
use super::settings::Span;
use crate::{AdminAnswer, AdminAttempt, AdminRequest, Promise, Time, Verdict};

/// A change that was made or refused. If its span ends at `Time::NEVER`, it only may have been
/// made.
#[derive(Clone, Copy, Debug)]
pub(super) struct ChangeOutcome {
    pub change: Change,
    pub span: Span,
    pub refusal: Option<Refusal>,
}

impl fmt::Display for ChangeOutcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let outcome = self.refusal.map_or("done".into(), |reason| format!("refused as {reason:?}"));
        write!(formatter, "the operation to {} was {outcome} {}", self.change, self.span)
    }
}

struct AdminSubmission<'a> {
    action: AdminAction,
    sent: Time,
    answer: Option<(Time, &'a AdminAnswer)>,
}

pub(super) fn judge(
    attempts: &[AdminAttempt],
    fundings: &FundingIds,
    cutoffs: &mut Cutoffs,
    verdict: &mut Verdict,
) -> Vec<ChangeOutcome> {
    let mut by_id = BTreeMap::<AdminOpId, Vec<AdminSubmission>>::new();
    for attempt in attempts {
        let answer = attempt.answer.as_ref().map(|(at, answer)| (*at, answer));
        let answer = answer.filter(|&(at, answer)| fits(attempt, at, answer, verdict));
        if let (AdminRequest::Operation(id, action), Caller::Operator) =
            (attempt.request, attempt.caller)
        {
            by_id.entry(id).or_default().push(AdminSubmission {
                action,
                sent: attempt.sent,
                answer,
            });
        }
    }
    let mut change_outcomes = Vec::new();
    for (id, same_id) in by_id {
        for (action, span, answer) in outcomes(id, &same_id, fundings, verdict) {
            match (action, answer) {
                (AdminAction::CutOff, Some(AdminAnswer::Cutoff(cutoff))) => {
                    cutoffs.taken(cutoff, span, verdict)
                }
                (AdminAction::CutOff, _) => {}
                (AdminAction::Change(change), Some(&AdminAnswer::Changed { refusal, .. })) => {
                    verdict.checked.changes += 1;
                    verdict.checked.changes_refused += u64::from(refusal.is_some());
                    change_outcomes.push(ChangeOutcome { change, span, refusal });
                }
                (AdminAction::Change(change), _) => {
                    change_outcomes.push(ChangeOutcome { change, span, refusal: None })
                }
            }
        }
    }
    change_outcomes
}

/// Whether this caller may be given this kind of answer to this request. Reports a violation if
/// not.
fn fits(attempt: &AdminAttempt, at: Time, answer: &AdminAnswer, verdict: &mut Verdict) -> bool {
    use AdminAnswer::*;
    let &AdminAttempt { caller, request, sent, .. } = attempt;
    let fits = match request {
        AdminRequest::Fetch(_) => matches!(answer, Cutoff(_) | UnknownCutoff),
        AdminRequest::Operation(..) if caller != Caller::Operator => *answer == Forbidden,
        AdminRequest::Operation(_, AdminAction::CutOff) => matches!(answer, Cutoff(_) | Conflict),
        AdminRequest::Operation(_, AdminAction::Change(_)) => {
            matches!(answer, Changed { .. } | Conflict)
        }
    };
    if at < sent {
        verdict.report(
            Promise::Recording,
            format_args!("{request:?} was sent at {sent}, after its answer at {at}"),
        );
    } else if !fits {
        let caller = crate::event::name(caller);
        verdict.report(
            Promise::Answers,
            format_args!("{caller} sent {request:?} at {sent}, and got {answer:?}"),
        );
    }
    fits && at >= sent
}

/// Returns the action that was taken under this ID, and when. If no caller was given an outcome,
/// returns every action that may have been taken.
fn outcomes<'a>(
    id: AdminOpId,
    same_id: &[AdminSubmission<'a>],
    fundings: &FundingIds,
    verdict: &mut Verdict,
) -> Vec<(AdminAction, Span, Option<&'a AdminAnswer>)> {
    let mut report = |what: &str| {
        verdict.report(
            Promise::Changes,
            format_args!("admin operation {} {what}", Uuid::from_u128(id.0)),
        );
    };
    let first_sent =
        |action| same_id.iter().filter(|it| it.action == action).map(|it| it.sent).min();
    let answered = same_id.iter().filter_map(|submission| Some((submission, submission.answer?)));
    let (conflicts, told): (Vec<_>, Vec<_>) =
        answered.partition(|(_, (_, it))| **it == AdminAnswer::Conflict);
    let first = told.iter().min_by_key(|(_, (at, _))| *at);
    for (conflict, (at, _)) in &conflicts {
        let may_hold_id = |it: &AdminSubmission| {
            it.sent <= *at && first.is_none_or(|(first, _)| first.action == it.action)
        };
        let met_a_transfer = conflict.action.is_funding()
            && first.is_none_or(|(first, _)| first.action != conflict.action)
            && fundings.transfer_may_hold(id, *at);
        if !met_a_transfer
            && !same_id.iter().any(|it| it.action != conflict.action && may_hold_id(it))
        {
            report(&format!("was told at {at} of a conflict, with nothing to conflict with"));
        }
    }
    let Some(&(first, (to, answer))) = first else {
        return same_id
            .iter()
            .map(|it| (it.action, Span { from: it.sent, to: Time::NEVER }, None))
            .collect();
    };
    let agrees = |other: &AdminAnswer| match (answer, other) {
        (
            AdminAnswer::Changed { refusal: one, .. },
            AdminAnswer::Changed { refusal: other, .. },
        ) => one == other,
        _ => answer == other,
    };
    if let Some((_, (at, _))) =
        told.iter().find(|(it, (_, other))| it.action != first.action || !agrees(other))
    {
        report(&format!("had one outcome at {to}, and another at {at}"));
    }
    let mut originals = told
        .iter()
        .filter(|(_, (_, it))| matches!(it, AdminAnswer::Changed { replayed: false, .. }));
    if originals.next().is_some_and(|(submission, _)| submission.sent > to)
        || originals.next().is_some()
    {
        report("was carried out twice");
    }
    vec![(
        first.action,
        Span { from: first_sent(first.action).unwrap_or(first.sent), to },
        Some(answer),
    )]
}
