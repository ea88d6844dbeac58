//! An ordered batch whose transfers debit several accounts, decided in one epoch. A pay or a hold counts as a
//! transfer of the sum of its legs.
//!
//! The whole batch is logged in one partition, which decides it for the others:
//!
//! 1. Each debit's partition sends a [`Quote`] of the account's funds. IDs and credits get their usual votes.
//! 2. The log's partition decides the transfers in their order. It adds what each moves to the quotes, so
//!    a transfer can spend what an earlier one brought in.
//! 3. Each account's partition posts its debits and its credits, in that same order.
//!
//! Other logs may debit a quoted account in the same epoch, so a quote has two figures: the funds if none
//! of those debits settles, and if all do. Nothing is set aside, and the other debits never notice.
//!
//! A transfer settles only if the lower figure covers it, and is declined only if the higher one does not.
//! In between it stays undecided, like the rest of its chain, and its gateway logs it alone in its account's partition.
//!
//! A hold also needs a slot in its payer's partition. Unless that has one whatever else the epoch opens, its quote's
//! lower figure covers nothing.
//!
//! The credits of earlier logs and commands, and the ends of holds, are booked before the batch. From rules 5
//! the higher figure counts them. Otherwise a statement could show the funds for a debit that was declined.

use std::collections::BTreeSet;

use model::{
    AccountId, Amount, DeclineReason, Leg, Outcome, PartitionId, PaymentStep, Rules, StepAction,
    Transfer,
};

use crate::books::account_table::RowNumber;
use crate::messages::{Credits, Debit, Quote, Requests, Verdicts, Votes};
use crate::passes::debit::{decide_debit, post_debit};
use crate::passes::steps::outcome_of_first;
use crate::{Books, Command, Divergence, Entry, Intent, Map};

/// A lower figure that covers nothing, whatever a batch adds to it.
const NO_FUNDS: i128 = i128::MIN / 2;

/// By how much some debits and credits have changed each account's funds since it was quoted.
#[derive(Default)]
pub(super) struct Changes(Map<AccountId, i128>);

impl Changes {
    /// Brings what is known of a debit from this account up to date.
    pub fn adjust(
        &self,
        debit: AccountId,
        legs: &[Leg],
        (mut payer, mut credits): (Quote, Credits),
        is_v5: bool,
    ) -> (Quote, Credits) {
        if let (Quote::Funds { least, most }, Some(&gained)) = (&mut payer, self.0.get(&debit)) {
            // Only a corrupt quote could overflow.
            (*least, *most) = (least.saturating_add(gained), most.saturating_add(gained));
        }
        // The vote did not know of the room that earlier debits have made. Those of other logs are
        // booked before an earlier credit of this batch.
        let mut payees_changes = legs.iter().filter_map(|it| self.0.get(&it.credit));
        if credits == Credits::Decline(DeclineReason::Overflow)
            && payees_changes.any(|&change| is_v5 || change < 0)
        {
            credits = Credits::Postpone;
        }
        (payer, credits)
    }

    pub fn note(
        &mut self,
        debit: AccountId,
        amount: Amount,
        credits: impl Iterator<Item = (AccountId, Amount)>,
    ) {
        *self.0.entry(debit).or_default() -= amount.wide();
        credits.for_each(|(credit, amount)| *self.0.entry(credit).or_default() += amount.wide());
    }
}

/// What an entry's ordered transfers have done so far.
pub(crate) struct Tally<'a> {
    changes: Changes,
    entry: &'a Entry,
    /// What the entry's other commands would credit to each account, once that has been needed.
    other_credits: Option<Map<AccountId, i128>>,
}

impl<'a> Tally<'a> {
    pub fn of(entry: &'a Entry) -> Self {
        Self { changes: Changes::default(), entry, other_credits: None }
    }

    fn other_credits(&mut self, account: AccountId) -> i128 {
        let sums = self.other_credits.get_or_insert_with(|| {
            let others = self.entry.commands.iter().filter(|it| !it.is_ordered());
            let plain = others.clone().filter_map(Command::request).map(|it| it.transfer);
            let legs = others.filter_map(Command::step).flat_map(|it| credited_by(&it.step));
            sums(plain.map(|it| (it.credit, it.amount)).chain(legs))
        });
        sums.get(&account).copied().unwrap_or_default()
    }
}

/// For a row that is ordered, the index of its debit's partition, and that partition's quote for it.
#[inline]
pub(super) fn next_quote(
    debit: Option<PartitionId>,
    votes: &[&Votes],
    verdicts: &[Verdicts],
) -> Result<Option<(usize, Quote)>, Divergence> {
    let Some(debit) = debit.map(PartitionId::index) else { return Ok(None) };
    let quote = votes[debit].quotes.get(verdicts[debit].debits.len());
    Ok(Some((debit, *quote.ok_or(Divergence::Message)?)))
}

impl Books {
    /// The first pass quotes each debit's account, from the state in which the epoch began.
    pub(crate) fn quote(
        &self,
        entry: &Entry,
        requests: &[&Requests],
        votes: &mut [Votes],
    ) -> Result<(), Divergence> {
        let debits = || requests.iter().flat_map(|it| &it.debits).map(|it| it.transfer);
        if debits().next().is_none() {
            return Ok(());
        }
        let mut rows = self.accounts.find_all(debits().map(|it| it.debit)).into_iter();
        let mut wanted = sums(debits().map(|it| (it.debit, it.amount)));
        for command in &entry.commands {
            let (account, amount) = match command {
                Command::Transfer(it) | Command::Chained(it) => {
                    (it.transfer.debit, it.transfer.amount)
                }
                Command::Step(it) | Command::ChainedStep(it) => {
                    (it.step.payment.debit, it.step.payment.legs.total())
                }
                _ => continue,
            };
            wanted.get_mut(&account).into_iter().for_each(|sum| *sum += amount.wide());
        }
        let own_steps =
            entry.commands.iter().filter(|it| !it.is_ordered()).filter_map(Command::step);
        let ordered_steps = requests.iter().flat_map(|it| &it.terms).flat_map(|it| &it.step);
        let steps = own_steps.map(|it| &it.step).chain(ordered_steps);
        let new_holds = steps.filter(|it| matches!(it.action, StepAction::Hold(..))).count();
        let counts_gains = self.rules() >= Rules::V5;
        let mut gains = if counts_gains { self.releasable(entry, &wanted) } else { Map::default() };
        for (requests, votes) in requests.iter().zip(votes) {
            let own =
                sums(requests.debits.iter().map(|it| (it.transfer.debit, it.transfer.amount)));
            let quote = |((place, &Debit { transfer, .. }), row): (_, Option<_>)| {
                let Some(row) = row.filter(|_| !transfer.is_reservation()) else {
                    return Ok(Quote::Decline(DeclineReason::UnknownAccount));
                };
                if self.is_paused(transfer.debit) {
                    return Ok(Quote::Paused);
                }
                let held = self.held(transfer.debit);
                let exact = Quote::of(self.accounts.row(row), held, &self.state);
                let Quote::Funds { most, .. } = exact else { return Ok(exact) };
                let rivals = wanted[&transfer.debit] - own[&transfer.debit];
                // However much the rivals want, they cannot take more than there is.
                let mut least = (most - rivals).max(most.min(0));
                if let Some(step) = requests.step_of_debit(place)
                    && !self.is_sure_of_a_slot(step, row, new_holds)?
                {
                    least = NO_FUNDS;
                }
                let most = most + gains.get(&transfer.debit).copied().unwrap_or_default();
                Ok(Quote::Funds { least, most })
            };
            let debits = requests.debits.iter().enumerate().zip(&mut rows);
            votes.quotes = debits.map(quote).collect::<Result<_, _>>()?;
            // These are booked before any later log's batch. Their own log's second pass counts them itself.
            for (account, amount) in
                credits_in(requests).filter(|it| counts_gains && wanted.contains_key(&it.0))
            {
                *gains.entry(account).or_default() += amount.wide();
            }
        }
        Ok(())
    }

    /// Whether the third pass can open the step's hold, if it is one of these `new_holds`.
    fn is_sure_of_a_slot(
        &self,
        step: &PaymentStep,
        payer: RowNumber,
        new_holds: usize,
    ) -> Result<bool, Divergence> {
        let Some(expires) = step.expires_if_held_at(self.time()) else { return Ok(true) };
        let member = self.accounts.row(payer).member;
        Ok(self.state.payments.holds.has_slot_after(new_holds - 1, member)
            && self.hold((expires, step.payment.id))?.is_none())
    }

    /// The most that the holds which this entry ends could release in each of these accounts.
    fn releasable(&self, entry: &Entry, accounts: &Map<AccountId, i128>) -> Map<AccountId, i128> {
        let expires = entry.commands.iter().any(|it| matches!(it, Command::Expire(_)));
        let endings = entry.commands.iter().filter_map(Command::step).map(|it| &it.step);
        let payers = endings.filter(|it| it.ends_a_hold()).map(|it| it.payment.debit);
        let payers = BTreeSet::from_iter(payers);
        let released = accounts.keys().filter(|it| expires || payers.contains(it));
        released.map(|&account| (account, self.held(account))).collect()
    }

    /// The second pass decides an ordered row whose ID is new. Returns `None` if its outcome
    /// depends on other logs.
    pub(super) fn decide_ordered(
        &self,
        step: &PaymentStep,
        ballot: (Quote, Credits),
        tally: &mut Tally,
    ) -> Option<Outcome> {
        if self.rules() < Rules::V3 {
            return None;
        }
        let (debit, amount) = (step.payment.debit, step.payment.legs.total());
        let (mut payer, credits) = self.after_earlier_rows(step, ballot, tally);
        if let Quote::Funds { most, .. } = &mut payer
            && self.rules() >= Rules::V5
            && amount.wide() > *most
        {
            *most += tally.other_credits(debit);
        }
        let request = || Intent::Payment(*step);
        let outcome = decide_debit(amount, payer, credits, &self.answers, request)?;
        if outcome == Outcome::Settled {
            tally.changes.note(debit, amount, credited_by(step));
        }
        Some(outcome)
    }

    /// What is known of an ordered row that the third pass will decide. The bids before it may yet spend its funds.
    pub(super) fn ballot_of_bid(
        &self,
        step: &PaymentStep,
        ballot: (Quote, Credits),
        tally: &mut Tally,
    ) -> (Quote, Credits) {
        let (mut payer, credits) = self.after_earlier_rows(step, ballot, tally);
        if let Quote::Funds { most, .. } = &mut payer {
            *most = most.saturating_add(tally.other_credits(step.payment.debit));
        }
        (payer, credits)
    }

    fn after_earlier_rows(
        &self,
        step: &PaymentStep,
        (mut payer, credits): (Quote, Credits),
        tally: &Tally,
    ) -> (Quote, Credits) {
        if self.is_late(step) {
            payer = Quote::Decline(DeclineReason::DeadlinePassed);
        }
        let (debit, legs) = (step.payment.debit, step.payment.legs.as_slice());
        tally.changes.adjust(debit, legs, (payer, credits), self.rules() >= Rules::V5)
    }

    /// The third pass carries out the debit at this place, after the legs that come before it.
    pub(super) fn finish_debit(
        &mut self,
        place: usize,
        (requests, verdicts): (&Requests, &Verdicts),
        (leg_rows, legs_done): (&[Option<RowNumber>], &mut usize),
    ) -> Result<(), Divergence> {
        while *legs_done < requests.terms.get(place).map_or(0, |terms| terms.legs_before) {
            self.finish_leg(requests, verdicts, leg_rows, *legs_done)?;
            *legs_done += 1;
        }
        let Some(outcome) = verdicts.debits[place] else { return Ok(()) };
        match requests.step_of_debit(place) {
            Some(step) if step.key().number != 0 => Err(Divergence::Message),
            Some(step) => self.finish_debit_of_step(step, outcome),
            None => self.finish_plain_debit(requests.debits[place].transfer, outcome),
        }
    }

    pub(super) fn finish_plain_debit(
        &mut self,
        transfer: Transfer,
        outcome: Outcome,
    ) -> Result<(), Divergence> {
        self.list_if_declined(transfer, Some(outcome));
        if outcome == Outcome::Settled {
            let held = self.held(transfer.debit);
            let mut row = self.accounts.get_mut(transfer.debit).ok_or(Divergence::Message)?;
            post_debit(transfer, (&mut row, held), &mut self.state, &mut self.records)
                .ok_or(Divergence::Message)?;
        }
        Ok(())
    }

    /// It tests the funds and the slot again, so that no corrupt quote or verdict takes an account past its limit.
    pub(super) fn finish_debit_of_step(
        &mut self,
        step: &PaymentStep,
        outcome: Outcome,
    ) -> Result<(), Divergence> {
        if !step.is_well_formed() || step.ends_a_hold() {
            return Err(Divergence::Message);
        }
        if let Outcome::Declined(reason) = outcome {
            self.list_decline(step, reason);
            return Ok(());
        }
        let payment = &step.payment;
        let number = self.accounts.find(payment.debit).ok_or(Divergence::Message)?;
        let (row, held) = (self.accounts.row(number), self.held(payment.debit));
        let is_funded = row.after_debit(payment.legs.total(), held, &self.state.suspended).is_ok();
        if !is_funded || !self.is_sure_of_a_slot(step, number, 1)? {
            return Err(Divergence::Message);
        }
        if let Some(expires) = step.expires_if_held_at(self.time()) {
            self.open_hold((expires, payment.id), payment, row.member);
        }
        self.debit_payer(step, number, outcome_of_first(step, outcome))
    }
}

/// The sum of the amounts for each account.
fn sums(amounts: impl Iterator<Item = (AccountId, Amount)>) -> Map<AccountId, i128> {
    let mut sums = Map::default();
    amounts.for_each(|(account, amount)| *sums.entry(account).or_default() += amount.wide());
    sums
}

/// What the step credits to each leg's account, if it settles.
pub(super) fn credited_by(step: &PaymentStep) -> impl Iterator<Item = (AccountId, Amount)> {
    let legs = step.payment.legs.as_slice().iter().filter(|_| moves_money(step));
    legs.map(|leg| (leg.credit, leg.amount))
}

fn moves_money(step: &PaymentStep) -> bool {
    !matches!(step.action, StepAction::Hold(..) | StepAction::Void(_))
}

/// What these requests credit to the receiver's accounts, if all settle.
fn credits_in(requests: &Requests) -> impl Iterator<Item = (AccountId, Amount)> {
    let legs = requests.steps.iter().flat_map(|it| &it.legs).filter(|it| moves_money(&it.step));
    let legs = legs.filter_map(|it| it.leg()).map(|leg| (leg.credit, leg.amount));
    requests.credits.iter().map(|it| (it.credit, it.amount)).chain(legs)
}
