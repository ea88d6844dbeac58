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
//! Invariant (P3): a transfer settles only if the lower figure covers it.
//!
//! Invariant (P6): it is declined for funds only if the higher one does not. In between it stays
//! undecided, like the rest of its chain, and its gateway logs it alone in its account's partition.

use serde::{Deserialize, Serialize};

use crate::commit::message::{CreditVote, Requests, Votes};
use crate::model::booking::{PostingSource, book};
use crate::{
    AccountId, Command, DeclineReason, Divergence, Entry, Map, Outcome, Partition, Rules, Transfer,
};

/// Asks an account's partition for a quote, and later to post the debit.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Debit {
    pub transfer: Transfer,
    /// How many of the same message's credits come before it in the entry.
    pub credits_before: usize,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum Quote {
    /// The least and the most that the account has for all the receiver's ordered transfers together.
    Funds {
        least: i128,
        most: i128,
    },
    Decline(DeclineReason),
}

/// By how much an entry's ordered transfers have changed each balance so far.
#[derive(Default)]
pub(crate) struct Tally(Map<AccountId, i128>);

impl Partition {
    /// The first pass quotes each debit's account, from the state in which the epoch began.
    pub(crate) fn quote(&self, entry: &Entry, requests: &[&Requests], votes: &mut [Votes]) {
        let debits = || requests.iter().flat_map(|it| &it.debits).map(|it| it.transfer);
        if debits().next().is_none() {
            return;
        }
        let mut rows = self.accounts.find_all(debits().map(|it| it.debit)).into_iter();
        let mut wanted = sums(debits());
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
        for (requests, votes) in requests.iter().zip(votes) {
            let own = sums(requests.debits.iter().map(|it| it.transfer));
            let quote = |(&Debit { transfer, .. }, row): (_, Option<_>)| {
                let Some(row) = row.filter(|_| !transfer.is_reservation()) else {
                    return Quote::Decline(DeclineReason::UnknownAccount);
                };
                let account = self.accounts.row(row).account(&self.state.suspended);
                let most = account.balance.spendable(account.limit) - self.held(account.id);
                let rivals = wanted[&transfer.debit] - own[&transfer.debit];
                // However much the rivals want, they cannot take more than there is.
                let least = (most - rivals).max(most.min(0));
                account.status.refusal().map_or(Quote::Funds { least, most }, Quote::Decline)
            };
            votes.quotes = requests.debits.iter().zip(&mut rows).map(quote).collect();
        }
    }

    /// The second pass decides an ordered transfer whose ID is new. Returns `None` if its outcome
    /// depends on other logs.
    pub(crate) fn decide_ordered(
        &self,
        transfer: Transfer,
        (quote, credit_vote): (Quote, CreditVote),
        Tally(changes): &mut Tally,
    ) -> Option<Outcome> {
        if self.rules() < Rules::V3 {
            return None;
        }
        let change = |account| changes.get(&account).copied().unwrap_or_default();
        let needed = transfer.amount.wide() - change(transfer.debit);
        let reason = match (quote, credit_vote) {
            (Quote::Decline(reason), _) => reason,
            (Quote::Funds { most, .. }, _) if needed > most => DeclineReason::InsufficientFunds,
            (Quote::Funds { least, .. }, _) if needed > least => return None,
            (_, CreditVote::Postpone) => return None,
            // The vote did not know of the room that earlier debits have made.
            (_, CreditVote::Decline(DeclineReason::Overflow)) if change(transfer.credit) < 0 => {
                return None;
            }
            (_, CreditVote::Decline(reason)) => reason,
            (_, CreditVote::Accept) => {
                *changes.entry(transfer.debit).or_default() -= transfer.amount.wide();
                *changes.entry(transfer.credit).or_default() += transfer.amount.wide();
                return Some(Outcome::Settled);
            }
        };
        Some(Outcome::Declined(reason))
    }

    /// The third pass posts a debit that has settled. It tests the funds again, so that no corrupt quote
    /// or verdict takes an account past its limit.
    pub(crate) fn finish_debit(
        &mut self,
        transfer: Transfer,
        outcome: Option<Outcome>,
    ) -> Result<(), Divergence> {
        self.list_if_declined(transfer, outcome);
        if outcome == Some(Outcome::Settled) {
            let held = self.held(transfer.debit);
            let mut row = self.accounts.get_mut(transfer.debit).ok_or(Divergence::Message)?;
            let balance = row.after_debit(transfer.amount, held, &self.state.suspended);
            let change = (-transfer.amount.signed(), balance.or(Err(Divergence::Message))?);
            let source = PostingSource::Transfer(transfer.id, transfer.credit);
            book(&mut row, source, change, &mut self.state, &mut self.records);
        }
        Ok(())
    }
}

/// The sum of the amounts for each debit account.
fn sums(transfers: impl Iterator<Item = Transfer>) -> Map<AccountId, i128> {
    let mut sums = Map::default();
    transfers.for_each(|it| *sums.entry(it.debit).or_default() += it.amount.wide());
    sums
}
