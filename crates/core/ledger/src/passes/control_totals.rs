//! Control totals: after a pass, what it should have posted and answered is added up a second time.
//!
//! A row's check value follows the amount that is posted, and a message gets its checksum only once it is
//! complete. Neither shows an amount, a row's number or an outcome that flipped while the pass used it.
//!
//! Invariant: a pass's postings, answers and verdicts all tell the same story of the sealed entry and
//! messages, or nothing leaves the replica.

use model::{Change, Decision, Outcome, StepOutcome};

use crate::books::dedup_window::Remembered;
use crate::books::payments::check_value_of_step;
use crate::messages::lists::ByPartition;
use crate::messages::{Requests, Verdicts};
use crate::passes::ordered::credited_by;
use crate::passes::routes::{Route, Routes, StepRoute};
use crate::passes::steps::outcome_of_first;
use crate::{
    Books, DecisionNotice, Divergence, Entry, Event, PaymentRequest, Request, StepRequest,
};

/// The verdicts for one partition that have yet to be compared.
struct Unread<'a> {
    ids: &'a [Option<Outcome>],
    credits: &'a [bool],
    debits: &'a [Option<Outcome>],
    keys: &'a [Option<StepOutcome>],
    legs: &'a [Option<StepOutcome>],
}

impl<'a> Unread<'a> {
    fn of(Verdicts { ids, credits, debits, steps, .. }: &'a Verdicts) -> Self {
        let (keys, legs) =
            steps.as_ref().map(|it| (&it.keys[..], &it.legs[..])).unwrap_or_default();
        Self { ids, credits, debits, keys, legs }
    }
}

impl Books {
    /// Checks the second pass.
    pub(crate) fn check_decided(
        &mut self,
        (entry, routes): (&Entry, &Routes),
        verdicts: &[&Verdicts],
        events: &[Event],
    ) -> Result<(), Divergence> {
        let mut unread: ByPartition<_> = verdicts.iter().copied().map(Unread::of).collect();
        let (mut routes, mut of_steps) = (routes.transfers.iter(), routes.steps.iter());
        let mut total = events.iter().map(check_value_of_answer).fold(0, u64::wrapping_add);
        for request in entry.commands.iter().filter_map(|it| it.payment()) {
            let answer = match request {
                PaymentRequest::Plain(it) => {
                    routes.next().and_then(|route| self.recount_transfer(it, route, &mut unread))
                }
                PaymentRequest::Step(it) => {
                    of_steps.next().and_then(|route| self.recount_step(it, route, &mut unread))
                }
            };
            total = total.wrapping_sub(answer.ok_or(Divergence::CheckValue)?);
        }
        (total == 0).then_some(()).ok_or(Divergence::CheckValue)
    }

    /// Returns the check value of the transfer's answer, or `None` if its verdicts differ.
    fn recount_transfer(
        &mut self,
        &Request { transfer, origin, .. }: &Request,
        route: &Route,
        unread: &mut [Unread],
    ) -> Option<u64> {
        let outcome = *unread[route.id.index()].ids.split_off_first()?;
        let is_settled = outcome == Some(Outcome::Settled);
        unread[route.credit.index()].credits.split_off_first().filter(|&&it| it == is_settled)?;
        if let Some(debit) = route.debit {
            unread[debit.index()].debits.split_off_first().filter(|&&it| it == outcome)?;
        } else if is_settled {
            self.accounts.explain(transfer.debit, -transfer.amount.signed());
        }
        Some(outcome.filter(|_| self.audience.has(origin)).map_or(0, |outcome| {
            let decision = Decision { transfer, outcome, time: self.time() };
            DecisionNotice { decision, origin: Some(origin) }.check_value()
        }))
    }

    /// Likewise for a step. Its home is computed again, because any other would take its key for new.
    fn recount_step(
        &mut self,
        &StepRequest { ref step, origin, .. }: &StepRequest,
        route: &StepRoute,
        unread: &mut [Unread],
    ) -> Option<u64> {
        let (payment, placement) = (&step.payment, self.placement());
        let outcome = *unread[placement.of_id(payment.id).index()].keys.split_off_first()?;
        if let Some(debit) = route.debit {
            let verdict = unread[debit.index()].debits.split_off_first()?;
            (verdict.map(|it| outcome_of_first(step, it)) == outcome).then_some(())?;
        }
        for (leg, to) in payment.legs.as_slice().iter().zip(route.legs()) {
            unread[to.index()].legs.split_off_first().filter(|&&it| it == outcome)?;
            if outcome == Some(StepOutcome::Settled) && route.debit.is_none() {
                self.accounts.explain(payment.debit, -leg.amount.signed());
            }
        }
        Some(
            outcome.filter(|_| self.audience.has(origin)).map_or(0, |outcome| {
                check_value_of_step((step, outcome, self.time()), Some(origin))
            }),
        )
    }

    /// Accounts for a change that has been made.
    pub(crate) fn explain_change(&mut self, change: &Change) {
        match *change {
            Change::Fund(account, amount) => self.accounts.explain(account, amount.signed()),
            Change::Withdraw(account, amount) => self.accounts.explain(account, -amount.signed()),
            _ => {}
        }
    }

    /// Accounts for the postings of the third pass.
    pub(crate) fn explain_finished(&mut self, requests: &[&Requests], verdicts: &[&Verdicts]) {
        for (requests, verdicts) in requests.iter().zip(verdicts) {
            let Unread { credits, debits, legs, .. } = Unread::of(verdicts);
            for (transfer, _) in requests.credits.iter().zip(credits).filter(|it| *it.1) {
                self.accounts.explain(transfer.credit, transfer.amount.signed());
            }
            let debits = requests.debits.iter().enumerate().zip(debits);
            for ((place, debit), _) in debits.filter(|it| *it.1 == Some(Outcome::Settled)) {
                let step = requests.step_of_debit(place).copied().unwrap_or(debit.transfer.into());
                for (_, amount) in credited_by(&step) {
                    self.accounts.explain(step.payment.debit, -amount.signed());
                }
            }
            let legs = requests.steps.iter().flat_map(|it| &it.legs).zip(legs);
            let settled = legs.filter(|it| *it.1 == Some(StepOutcome::Settled));
            for leg in settled.filter_map(|it| it.0.leg()) {
                self.accounts.explain(leg.credit, leg.amount.signed());
            }
        }
    }
}

pub(super) fn check_value_of_answer(event: &Event) -> u64 {
    match *event {
        Event::Decided(call, decision) => {
            DecisionNotice { decision, origin: Some(call) }.check_value()
        }
        Event::StepDecided(call, ref it) => {
            check_value_of_step((&it.step, it.outcome, it.time), Some(call))
        }
        _ => 0,
    }
}
