//! Reduces a payment's steps to what they did to accounts, and the times between which they did it.

use model::StepOutcome::{Declined, Expired, Held, Settled, Voided};
use model::{AccountId, DeclineReason, FollowUp, Leg, StepKey, Transfer};

use super::Breach;
use super::story::{Step, Story};
use crate::check::accounts::Accounts;
use crate::check::caps::{Debit, Side};
use crate::check::ids;
use crate::check::settings::Span;
use crate::check::times::Times;
use crate::{Coverage, Promise, Time, Verdict};

impl Story<'_> {
    /// Enters every step that settled or held, or may have. Unless the story is certain, all only may
    /// have.
    pub fn enter(&self, is_certain: bool, accounts: &mut Accounts, verdict: &mut Verdict) {
        let if_certain = |time| if is_certain { time } else { Time::NEVER };
        let settled = self.steps.iter().filter(|it| it.shown.outcome == Settled);
        let settled = settled.map(|it| (it.shown.follow_up, it.sent, if_certain(it.answered)));
        let unresolved = self.unresolved().into_iter();
        let unresolved = unresolved.map(|it| (it, self.first_sent(it), Time::NEVER));
        for (follow_up, sent, acknowledged) in settled.chain(unresolved) {
            let (debit, legs) = self.movement(follow_up);
            for &leg in legs.as_slice() {
                accounts.enter(self.transfer(debit, leg), sent, acknowledged);
            }
            let span = Span { from: sent, to: acknowledged };
            for Leg { credit, amount } in self.legs_to_others(follow_up) {
                accounts.caps.enter(self.side(credit), amount.signed(), span);
            }
            // A post's hold has used the headroom.
            if let Some(debit) = self.debit(follow_up, span) {
                accounts.caps.enter_success(debit, verdict);
            }
        }
        if self.is_hold() && self.step(0).is_none_or(|it| it.shown.outcome == Held) {
            let (payment, from) = (self.terms.payment, self.first_sent(None));
            let to = if_certain(self.step(0).map_or(Time::NEVER, |it| it.answered));
            let ending = self.step(StepKey::ENDING);
            let released = Span {
                from: ending.map_or(from, |it| it.sent),
                to: if_certain(ending.map_or(Time::NEVER, |it| it.shown.seen)),
            };
            accounts.enter_hold(payment.debit, payment.legs.total(), Span { from, to }, released);
            for leg in payment.legs.as_slice() {
                accounts.enter_reservation(leg.credit, leg.amount, Span { from, to: released.to });
            }
            let hold = self.debit(None, Span { from, to }).expect("a first step is a debit");
            accounts.caps.enter_success(hold, verdict);
            let post = ending.filter(|it| it.shown.outcome == Settled);
            let posted = post.into_iter().flat_map(|it| self.legs_to_others(it.shown.follow_up));
            let freed = hold.outgoing - posted.map(|leg| leg.amount.signed()).sum::<i64>();
            accounts.caps.enter(
                hold.payer,
                freed,
                Span { from: released.from.max(to), ..released },
            );
        }
    }

    fn side(&self, account: AccountId) -> Side {
        (account, self.judge.owners.get(&account).copied())
    }

    fn legs_to_others(&self, follow_up: Option<FollowUp>) -> impl Iterator<Item = Leg> {
        let (debit, legs) = self.movement(follow_up);
        let leg = move |place| legs.as_slice().get(place).copied();
        (0..).map_while(leg).filter(move |leg| self.side(leg.credit).1 != self.side(debit).1)
    }

    /// The step as a cap and a stop see it. They do not see the end of a hold.
    fn debit(&self, follow_up: Option<FollowUp>, span: Span) -> Option<Debit> {
        let (account, legs) = self.movement(follow_up);
        let outgoing = match follow_up {
            Some(FollowUp::Post(_) | FollowUp::Void(_)) => return None,
            None if self.is_hold() => legs.total().signed(),
            _ => self.legs_to_others(follow_up).map(|leg| leg.amount.signed()).sum(),
        };
        Some(Debit { id: self.history.id, payer: self.side(account), outgoing, span })
    }

    /// The steps that may have settled without anyone being shown that. `None` stands for a pay.
    fn unresolved(&self) -> Vec<Option<FollowUp>> {
        if self
            .settling()
            .or(self.step(0))
            .is_some_and(|it| !matches!(it.shown.outcome, Held | Settled))
        {
            return Vec::new();
        }
        let mut open = Vec::from_iter((!self.is_hold() && self.step(0).is_none()).then_some(None));
        for (asked, _) in self.follow_ups().filter(|(_, attempt)| attempt.answer.is_none()) {
            let is_open = match asked {
                FollowUp::Post(_) => self.is_hold() && self.settling().is_none(),
                FollowUp::Void(_) => false,
                FollowUp::Return(..) => {
                    self.steps.iter().all(|it| it.shown.follow_up != Some(asked))
                }
            };
            if is_open && !open.iter().any(|&it| self.are_same(it, Some(asked))) {
                open.push(Some(asked));
            }
        }
        open
    }

    fn transfer(&self, debit: AccountId, Leg { credit, amount }: Leg) -> Transfer {
        let mut transfer = self.terms.payment.first_leg();
        (transfer.debit, transfer.credit, transfer.amount) = (debit, credit, amount);
        transfer
    }

    /// Checks that each decline's reason can be true, and that no other step names a missing account.
    pub fn judge_declines(&self, accounts: &mut Accounts, verdict: &mut Verdict) {
        for Step { shown, sent, .. } in &self.steps {
            let (debit, legs) = self.movement(shown.follow_up);
            let named = [debit].into_iter().chain(legs.as_slice().iter().map(|it| it.credit));
            let sides = Vec::from_iter(named.map(|it| self.side(it)));
            let (is_true, promise) = match shown.outcome {
                Declined(DeclineReason::DeadlinePassed) => continue,
                Declined(DeclineReason::TooManyHolds) => {
                    (self.is_hold() && shown.number == 0, Promise::Answers)
                }
                Declined(reason) => {
                    let all = self.transfer(debit, Leg { amount: legs.total(), ..legs.first() });
                    let span = Span { from: *sent, to: shown.seen };
                    let debit = self.debit(shown.follow_up, span);
                    if debit.is_some_and(|it| accounts.caps.enter_decline(it, reason, verdict)) {
                        continue;
                    }
                    (ids::enter_decline(reason, all, &sides, span, accounts), Promise::Answers)
                }
                _ => (sides.iter().all(|(_, owner)| owner.is_some()), Promise::P3),
            };
            if !is_true {
                let how = format!("{shown}, which is not true of its accounts");
                Breach(promise, how).report(self.history.id, verdict);
            }
        }
    }

    /// Adds the steps to the counts of what was checked, and to the order of settlement times.
    pub fn count(&self, times: &mut Times, checked: &mut Coverage) {
        let (payment, history) = (self.terms.payment, self.history);
        for &Step { shown, sightings, answers, sent, .. } in &self.steps {
            times.enter(history.id, shown.time, sent, shown.seen);
            checked.steps += 1;
            checked.repeats += answers.saturating_sub(1) as u64;
            checked.step_times_compared += sightings as u64 - 1;
            let is_linked = self.movement(shown.follow_up).1.as_slice().len() > 1;
            checked.linked += u64::from(is_linked && shown.outcome == Settled);
            checked.settled += u64::from(shown.number <= 1 && shown.outcome == Settled);
            let is_short = shown.outcome == Declined(DeclineReason::InsufficientFunds);
            checked.declined_for_funds += u64::from(is_short);
            match (shown.number, shown.outcome) {
                (0, Settled) => {}
                (StepKey::ENDING, Settled) => checked.holds_posted += 1,
                (_, Settled) => checked.returns += 1,
                (_, Held) => checked.holds += 1,
                (_, Voided) => checked.holds_voided += 1,
                (_, Expired) => checked.holds_expired += 1,
                (_, Declined(_)) => checked.declined += 1,
            }
        }
        checked.unresolved += u64::from(self.steps.is_empty() || !self.unresolved().is_empty());
        checked.deadlines += u64::from(self.terms.deadline().is_some() && !self.steps.is_empty());
        if payment.reference.get().is_some() {
            checked.references += (history.postings.len() + history.notices.len()) as u64;
        }
    }
}
