//! An ordered batch whose transfers debit several accounts, decided in one epoch.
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
//! The credits of earlier logs and commands, and the ends of holds, are booked before the batch. From rules 5
//! the higher figure counts them. Otherwise a statement could show the funds for a debit that was declined.

use std::collections::BTreeSet;

use model::{AccountId, Amount, DeclineReason, Outcome, PaymentStep, Rules, StepAction, Transfer};

use crate::messages::{CreditVote, Debit, Quote, Requests, Votes};
use crate::passes::debit::{Credits, decide_debit, post_debit};
use crate::{Books, Command, Divergence, Entry, Intent, Map};

/// By how much an entry's ordered transfers have changed each balance so far.
pub(crate) struct Tally<'a> {
    changes: Map<AccountId, i128>,
    entry: &'a Entry,
    /// What the entry's other commands would credit to each account, once that has been needed.
    other_credits: Option<Map<AccountId, i128>>,
}

impl<'a> Tally<'a> {
    pub fn of(entry: &'a Entry) -> Self {
        Self { changes: Map::default(), entry, other_credits: None }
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

impl Books {
    /// The first pass quotes each debit's account, from the state in which the epoch began.
    pub(crate) fn quote(&self, entry: &Entry, requests: &[&Requests], votes: &mut [Votes]) {
        let debits = || requests.iter().flat_map(|it| &it.debits).map(|it| it.transfer);
        if debits().next().is_none() {
            return;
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
        let counts_gains = self.rules() >= Rules::V5;
        let mut gains = if counts_gains { self.releasable(entry, &wanted) } else { Map::default() };
        for (requests, votes) in requests.iter().zip(votes) {
            let own =
                sums(requests.debits.iter().map(|it| (it.transfer.debit, it.transfer.amount)));
            let quote = |(&Debit { transfer, .. }, row): (_, Option<_>)| {
                let Some(row) = row.filter(|_| !transfer.is_reservation()) else {
                    return Quote::Decline(DeclineReason::UnknownAccount);
                };
                if self.is_paused(transfer.debit) {
                    return Quote::Paused;
                }
                let held = self.held(transfer.debit);
                let exact = Quote::of(self.accounts.row(row), held, &self.state.suspended);
                let Quote::Funds { most, .. } = exact else { return exact };
                let rivals = wanted[&transfer.debit] - own[&transfer.debit];
                // However much the rivals want, they cannot take more than there is.
                let least = (most - rivals).max(most.min(0));
                let most = most + gains.get(&transfer.debit).copied().unwrap_or_default();
                Quote::Funds { least, most }
            };
            votes.quotes = requests.debits.iter().zip(&mut rows).map(quote).collect();
            // These are booked before any later log's batch. Their own log's second pass counts them itself.
            for (account, amount) in
                credits_in(requests).filter(|it| counts_gains && wanted.contains_key(&it.0))
            {
                *gains.entry(account).or_default() += amount.wide();
            }
        }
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

    /// The second pass decides an ordered transfer whose ID is new. Returns `None` if its outcome
    /// depends on other logs.
    pub(crate) fn decide_ordered(
        &self,
        transfer: Transfer,
        (quote, credit_vote): (Quote, CreditVote),
        tally: &mut Tally,
    ) -> Option<Outcome> {
        if self.rules() < Rules::V3 {
            return None;
        }
        let change = |account| tally.changes.get(&account).copied();
        let (payers_change, payees_change) = (change(transfer.debit), change(transfer.credit));
        let (gained, is_v5) = (payers_change.unwrap_or_default(), self.rules() >= Rules::V5);
        let mut payer = quote;
        if let Quote::Funds { least, most } = &mut payer {
            // A corrupt quote may have any figures.
            (*least, *most) = (least.saturating_add(gained), most.saturating_add(gained));
            if is_v5 && transfer.amount.wide() > *most {
                *most += tally.other_credits(transfer.debit);
            }
        }
        let credits = match credit_vote {
            // The vote did not know of the room that earlier debits have made. Those of other logs are
            // booked before an earlier credit of this batch.
            CreditVote::Decline(DeclineReason::Overflow)
                if payees_change.is_some_and(|it| is_v5 || it < 0) =>
            {
                Credits::Postpone
            }
            vote => vote.into(),
        };
        let request = || Intent::Payment(transfer.into());
        let outcome = decide_debit(transfer.amount, payer, credits, &self.answers, request)?;
        if outcome == Outcome::Settled {
            *tally.changes.entry(transfer.debit).or_default() -= transfer.amount.wide();
            *tally.changes.entry(transfer.credit).or_default() += transfer.amount.wide();
        }
        Some(outcome)
    }

    /// The third pass posts a debit that has settled.
    pub(crate) fn finish_debit(
        &mut self,
        transfer: Transfer,
        outcome: Option<Outcome>,
    ) -> Result<(), Divergence> {
        self.list_if_declined(transfer, outcome);
        if outcome == Some(Outcome::Settled) {
            let held = self.held(transfer.debit);
            let mut row = self.accounts.get_mut(transfer.debit).ok_or(Divergence::Message)?;
            post_debit(transfer, (&mut row, held), &mut self.state, &mut self.records)
                .ok_or(Divergence::Message)?;
        }
        Ok(())
    }
}

/// The sum of the amounts for each account.
fn sums(amounts: impl Iterator<Item = (AccountId, Amount)>) -> Map<AccountId, i128> {
    let mut sums = Map::default();
    amounts.for_each(|(account, amount)| *sums.entry(account).or_default() += amount.wide());
    sums
}

/// What the step credits to each leg's account, if it settles.
fn credited_by(step: &PaymentStep) -> impl Iterator<Item = (AccountId, Amount)> {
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
