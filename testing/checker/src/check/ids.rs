//! Checks all the answers under one ID: that it has one outcome (P2), that only an entitled caller
//! could debit, and that a decline's reason is true if that does not depend on a balance.
//!
//! A transfer can take effect from the *first* time that an entitled caller sends it, and has taken
//! effect by its *first* answer. However often it is retried, the checks of the accounts are given
//! only those two times.

use std::fmt;

use model::{AccountId, AccountStatus, DeclineReason, MemberId, Outcome, Timestamp, Transfer};
use service::Caller;

use super::accounts::Accounts;
use super::caps::Debit;
use super::settings::Span;
use crate::{Answer, Promise, Request, Site, Time, Verdict};

/// An attempt at a transfer. It is kept small, because a history has tens of millions.
#[derive(Clone, Copy, Debug)]
pub(super) struct Submission {
    pub transfer: Transfer,
    pub caller: Caller,
    pub site: Site,
    pub sent: Time,
    pub answered: Time,
    pub told: Told,
    /// The two owners are filled in once the whole history has been recorded.
    pub debit_owner: Option<MemberId>,
    pub credit_owner: Option<MemberId>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Told {
    Nothing,
    Decided { outcome: Outcome, time: Timestamp, replayed: bool },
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
            Some((at, Answer::Decided { outcome, time, replayed })) => {
                (at, Told::Decided { outcome, time, replayed })
            }
            Some((at, Answer::Conflict)) => (at, Told::Conflict),
            Some((at, Answer::Forbidden)) => (at, Told::Forbidden),
            _ => (Time::NEVER, Told::Nothing),
        };
        Self { transfer, caller, site, sent, answered, told, debit_owner: None, credit_owner: None }
    }

    /// Whether the answer shows that the cluster had durably decided this ID.
    pub fn proves_a_decision(&self) -> bool {
        matches!(self.told, Told::Decided { .. } | Told::Conflict)
    }

    pub fn outcome(&self) -> Option<Outcome> {
        if let Told::Decided { outcome, .. } = self.told { Some(outcome) } else { None }
    }

    /// Whether the caller may debit the account.
    pub fn is_entitled(&self) -> bool {
        self.debit_owner
            .map_or(self.caller == Caller::Operator, |owner| self.caller.acts_for(owner))
    }

    fn debit(&self, span: Span) -> Debit {
        let Transfer { id, debit, amount, .. } = self.transfer;
        let outgoing = if self.debit_owner == self.credit_owner { 0 } else { amount.signed() };
        Debit { id, payer: (debit, self.debit_owner), outgoing, span }
    }

    /// Records that it settled. If the span ends at `Time::NEVER`, it only may have.
    fn enter(&self, span: Span, accounts: &mut Accounts, verdict: &mut Verdict) {
        let debit = self.debit(span);
        accounts.enter(self.transfer, span.from, span.to);
        accounts.caps.enter_success(debit, verdict);
        accounts.caps.enter((self.transfer.credit, self.credit_owner), debit.outgoing, span);
    }

    fn has_both_accounts(&self) -> bool {
        self.debit_owner.is_some() && self.credit_owner.is_some()
    }
}

impl fmt::Display for Submission {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { transfer, caller, site, sent, answered, told, .. } = *self;
        let (request, caller) = (Request::Transfer(transfer), crate::event::name(caller));
        write!(
            formatter,
            "{request}, sent by {caller} to site {site:?} at {sent}, was told at {answered} "
        )?;
        match told {
            Told::Nothing => write!(formatter, "nothing"),
            Told::Decided { outcome, replayed: true, .. } => {
                write!(formatter, "{outcome:?}, replayed")
            }
            Told::Decided { outcome, replayed: false, .. } => write!(formatter, "{outcome:?}"),
            Told::Conflict | Told::Forbidden => write!(formatter, "{told:?}"),
        }
    }
}

/// Checks one ID. `same_id` holds all its attempts, sorted by the time at which they were sent.
pub(super) fn judge(same_id: &[Submission], accounts: &mut Accounts, verdict: &mut Verdict) {
    for submission in same_id {
        judge_entitlement(submission, verdict);
    }
    let decided = same_id.iter().filter_map(|submission| Some((submission, submission.outcome()?)));
    let Some((first, outcome)) = decided.min_by_key(|(submission, _)| submission.answered) else {
        return judge_undecided(same_id, accounts, verdict);
    };
    let mut entitled = same_id.iter().filter(|submission| submission.is_entitled());
    let earliest = entitled.find(|submission| submission.transfer == first.transfer);
    let sent = earliest.map_or(first.sent, |earliest| earliest.sent.min(first.sent));
    judge_repeats(same_id, first, verdict);
    for conflict in conflicts(same_id) {
        if conflict.transfer == first.transfer || conflict.answered < sent {
            verdict.report(
                Promise::P2,
                format_args!("{conflict}, with nothing to conflict with: {first}"),
            );
        }
    }
    judge_outcome(first, outcome, sent, accounts, verdict);
}

/// Checks that a caller is forbidden exactly when it may not debit. Such a caller may also be told
/// of a true conflict, because that reveals nothing about any account.
fn judge_entitlement(submission: &Submission, verdict: &mut Verdict) {
    verdict.checked.forbidden += u64::from(submission.told == Told::Forbidden);
    verdict.checked.conflicts += u64::from(submission.told == Told::Conflict);
    match (submission.told, submission.is_entitled()) {
        (Told::Forbidden, true) => {
            verdict
                .report(Promise::Answers, format_args!("{submission}, but may debit that account"));
        }
        (Told::Decided { .. }, false) => {
            verdict.report(
                Promise::Answers,
                format_args!("{submission}, but may not debit that account"),
            );
        }
        _ => {}
    }
}

fn judge_repeats(same_id: &[Submission], first: &Submission, verdict: &mut Verdict) {
    let mut original = None;
    for submission in same_id {
        let Told::Decided { outcome, replayed, .. } = submission.told else { continue };
        verdict.checked.repeats += u64::from(!std::ptr::eq(submission, first));
        if submission.transfer != first.transfer || Some(outcome) != first.outcome() {
            verdict.report(Promise::P2, format_args!("two outcomes: {first}; {submission}"));
        } else if !replayed
            && let Some(other) =
                original.replace(submission).or((first.answered < submission.sent).then_some(first))
        {
            verdict.report(
                Promise::P2,
                format_args!("answered twice as new, not as replayed: {other}; {submission}"),
            );
        }
    }
}

fn judge_outcome(
    first: &Submission,
    outcome: Outcome,
    sent: Time,
    accounts: &mut Accounts,
    verdict: &mut Verdict,
) {
    let (transfer, span) = (first.transfer, Span { from: sent, to: first.answered });
    let Outcome::Declined(reason) = outcome else {
        verdict.checked.settled += 1;
        if !first.has_both_accounts() {
            verdict.report(
                Promise::P3,
                format_args!("{first}, but one of its accounts does not exist"),
            );
        }
        return first.enter(span, accounts, verdict);
    };
    verdict.checked.declined += 1;
    verdict.checked.declined_for_funds += u64::from(reason == DeclineReason::InsufficientFunds);
    verdict.checked.declined_for_status +=
        u64::from(matches!(reason, DeclineReason::AccountBlocked | DeclineReason::AccountClosed));
    let sides = [(transfer.debit, first.debit_owner), (transfer.credit, first.credit_owner)];
    if !accounts.caps.enter_decline(first.debit(span), reason, verdict)
        && !enter_decline(reason, transfer, &sides, span, accounts)
    {
        verdict
            .report(Promise::Answers, format_args!("{first}, which is not true of its accounts"));
    }
}

/// Returns whether a decline's reason can be true of these accounts and their owners, of which the
/// first is debited. A reason that depends on a balance is left to the pass over the accounts.
pub(super) fn enter_decline(
    reason: DeclineReason,
    transfer: Transfer,
    sides: &[(AccountId, Option<MemberId>)],
    span: Span,
    accounts: &mut Accounts,
) -> bool {
    let any = |test: &dyn Fn(AccountId, MemberId) -> bool| {
        sides.iter().any(|&(id, owner)| owner.is_some_and(|owner| test(id, owner)))
    };
    match (reason, sides) {
        (DeclineReason::UnknownAccount, _) => sides.iter().any(|(_, owner)| owner.is_none()),
        (DeclineReason::InsufficientFunds, &[(account, Some(_)), ..])
        | (DeclineReason::Overflow, &[_, (account, Some(_))]) => {
            accounts.enter_decline(account, transfer, span.from, span.to);
            true
        }
        // The answer does not say which of the linked legs did not fit.
        (DeclineReason::Overflow, [_, _, _, ..]) => true,
        (DeclineReason::AccountBlocked, _) => {
            any(&|id, owner| accounts.settings.may_be_blocked_or_suspended(id, owner, span))
        }
        (DeclineReason::AccountClosed, _) => {
            any(&|id, owner| accounts.settings.may_be(id, owner, AccountStatus::Closed, span))
        }
        _ => false,
    }
}

/// Handles an ID for which no client was given an outcome. Each transfer that was sent under it may
/// have settled, unless it was answered with a conflict.
fn judge_undecided(same_id: &[Submission], accounts: &mut Accounts, verdict: &mut Verdict) {
    let first_conflict = conflicts(same_id).min_by_key(|conflict| conflict.answered);
    let decided_by = first_conflict.map_or(Time::NEVER, |conflict| conflict.answered);
    let mut ruled_out: Vec<_> = conflicts(same_id).map(|conflict| conflict.transfer).collect();
    ruled_out.sort_unstable();
    let mut candidates: Vec<_> = same_id
        .iter()
        .filter(|submission| submission.sent <= decided_by && submission.is_entitled())
        .filter(|submission| ruled_out.binary_search(&submission.transfer).is_err())
        .collect();
    candidates.sort_unstable_by_key(|submission| (submission.transfer, submission.sent));
    candidates.dedup_by_key(|submission| submission.transfer);

    if let (Some(conflict), []) = (first_conflict, &*candidates) {
        verdict.report(
            Promise::P2,
            format_args!("{conflict}, but no other content can have used its ID"),
        );
    }
    verdict.checked.unresolved += u64::from(!candidates.is_empty());
    for submission in candidates.into_iter().filter(|it| it.has_both_accounts()) {
        submission.enter(Span { from: submission.sent, to: Time::NEVER }, accounts, verdict);
    }
}

fn conflicts(same_id: &[Submission]) -> impl Iterator<Item = &Submission> {
    same_id.iter().filter(|submission| submission.told == Told::Conflict)
}
