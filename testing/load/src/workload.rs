//! The contract workload: who pays whom, how much, and when.
//!
//! It is one endless stream that is determined by a seed, whatever the answers are and however many
//! threads send it. A backlog therefore takes no memory, because it is just the part of the stream
//! that has not been drawn yet.

use std::ops::Range;
use std::time::Duration;

use checker::Request;
use ledger::{AccountId, Transfer, TransferId};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::population::{THIN_BALANCE, scramble};
use crate::{Population, Shape, Share};

/// The share of debits in which the hot creditor spends what it was paid.
const SPENDING_SHARE: f64 = 0.01;
const UNAFFORDABLE_SHARE: f64 = 0.05;
const RESUBMISSIONS_PER_TRANSFER: f64 = 0.01;
const READS_PER_TRANSFER: f64 = 0.25;
const JOBS_PER_TRANSFER: f64 = 1.0 + RESUBMISSIONS_PER_TRANSFER + READS_PER_TRANSFER;

/// How long an account stays hot.
pub(crate) const HOT_PERIOD: Duration = Duration::from_secs(8);
/// The hot creditor spends a credit between one and two of these intervals after the credit was
/// sent. A slow credit is then overtaken by the debit that needs it, which is the ledger's hardest
/// case.
const SPENDING_LAG: Duration = Duration::from_millis(20);
const AMOUNT_MAX: f64 = 100_000.0;
/// More than any account in the population holds, so a transfer of this amount is declined.
const UNAFFORDABLE_AMOUNT: u64 = 1 << 56;
/// Reads and resubmissions are drawn from this many recent transfers, where a stale answer would
/// show.
const RECENT: usize = 1024;

/// One request, which is retried until it has a final answer.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Job {
    /// When it should be sent, counted from the start of the stream. Its latency is measured from
    /// then.
    pub due: Duration,
    pub request: Request,
    /// Its ID has been submitted by an earlier job.
    pub is_repeat: bool,
    /// Which of the two sites it enters at.
    pub site: usize,
}

impl Job {
    pub fn is_new_transfer(&self) -> bool {
        matches!(self.request, Request::Transfer(_)) && !self.is_repeat
    }

    /// Returns the account whose bank sends the request.
    pub(crate) fn owner(&self) -> AccountId {
        match self.request {
            Request::Transfer(transfer) => transfer.debit,
            Request::Balance(account) => account,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Workload {
    pub(crate) population: Population,
    pub(crate) seed: u64,
    /// Differs between generators. They have the same `seed`, and therefore the same hot accounts.
    own_seed: u64,
    rate: f64,
    /// A span of time with a different rate, and that rate.
    surge: (Range<Duration>, f64),
    random: SmallRng,
    now: Duration,
    /// When the burst that is being drawn leaves.
    burst_due: Duration,
    transfers: usize,
    recent: Vec<Transfer>,
    unspent: HotCredits,
}

/// What has been paid to the hot creditor and not yet spent. An amount moves from `fresh` through
/// `delayed` to `spendable`, one step in each `SPENDING_LAG`.
#[derive(Clone, Debug, Default)]
struct HotCredits {
    account: u64,
    spendable: u64,
    delayed: u64,
    fresh: u64,
    next_step_at: Duration,
}

impl Workload {
    /// Returns a workload of `rate` new transfers a second. Reads and resubmissions are in addition
    /// to that.
    pub fn new(population: Population, seed: u64, rate: u64) -> Self {
        Self {
            population,
            seed,
            own_seed: seed,
            rate: rate as f64,
            surge: Default::default(),
            random: SmallRng::seed_from_u64(seed),
            now: Duration::ZERO,
            burst_due: Duration::ZERO,
            transfers: 0,
            recent: Vec::with_capacity(RECENT),
            unspent: HotCredits::default(),
        }
    }

    /// Returns one generator's share of the workload. The sum of Poisson streams is a Poisson
    /// stream, so the total keeps its distribution.
    pub fn share(self, Share { place, of }: Share) -> Self {
        let own_seed = self.seed ^ u64::from(place) << 48;
        Self {
            own_seed,
            rate: self.rate / f64::from(of),
            random: SmallRng::seed_from_u64(own_seed),
            ..self
        }
    }

    pub fn with_surge(self, span: Range<Duration>, rate: u64) -> Self {
        Self { surge: (span, rate as f64), ..self }
    }

    fn transfer(&mut self) -> Transfer {
        let (debit, credit, units) = if self.population.shape.near_limits {
            self.payment_near_limits()
        } else {
            self.payment()
        };
        let (id, amount) =
            (self.id(debit), units.max(1).try_into().expect("the amounts are in range"));
        let [debit, credit] = [debit, credit].map(|index| self.population.account(index));
        Transfer::new(id, debit, credit, amount).expect("the accounts differ")
    }

    /// Draws a transfer ID. It depends on the account numbers too, so that a seed which is used
    /// twice on one cluster does not repeat an ID.
    fn id(&mut self, debit: u64) -> TransferId {
        let accounts = self.population.account(0).get();
        if !self.population.shape.structured {
            return TransferId(self.random.random::<u128>() ^ u128::from(accounts));
        }
        let (prefix, bank) = (scramble(self.own_seed, accounts), self.population.bank(debit));
        let id = u128::from(prefix) << 64 | (bank as u128) << 48 | self.transfers as u128;
        // Half of the banks count in the upper bits, and never change the lower ones.
        TransferId(if bank % 2 == 0 { id } else { id.rotate_left(80) })
    }

    /// Draws a payment whose amount is as large as the balances, so that any debit's outcome may
    /// depend on the transfers in flight.
    fn payment_near_limits(&mut self) -> (u64, u64, u64) {
        let len = self.population.accounts();
        let debit = self.random.random_range(0..len);
        let credit = (debit + self.random.random_range(1..len)) % len;
        (debit, credit, (THIN_BALANCE as f64).powf(self.random.random()) as u64)
    }

    /// Draws a payment: the indexes of the debit and credit accounts, and the amount.
    fn payment(&mut self) -> (u64, u64, u64) {
        let Shape { hot_debit_percent, hot_credit_percent, .. } = self.population.shape;
        let [hot_debits, hot_credits] =
            [hot_debit_percent, hot_credit_percent].map(|it| f64::from(it) / 100.0);
        let (hot_debtor, hot_creditor) = self.hot_accounts_at(self.now);
        self.unspent.advance(hot_creditor, self.now);
        let draw: f64 = self.random.random();
        let spends = draw < SPENDING_SHARE;
        let debit = match draw {
            _ if spends => hot_creditor,
            _ if draw < SPENDING_SHARE + hot_debits => hot_debtor,
            _ => self.any_account_but(hot_creditor),
        };
        let pays_hot =
            !spends && self.random.random::<f64>() * (1.0 - SPENDING_SHARE) < hot_credits;
        let credit = if pays_hot { hot_creditor } else { self.any_account_but(debit) };
        (debit, credit, self.amount(spends, pays_hot))
    }

    fn amount(&mut self, spends: bool, pays_hot: bool) -> u64 {
        let ordinary = AMOUNT_MAX.powf(self.random.random()) as u64;
        if self.random.random_bool(UNAFFORDABLE_SHARE) {
            UNAFFORDABLE_AMOUNT + ordinary
        } else if spends {
            self.unspent.spend()
        } else {
            self.unspent.fresh += if pays_hot { ordinary } else { 0 };
            ordinary
        }
    }

    /// Returns the hot accounts at this time: an ordinary account for the debits, and a thin one
    /// for the credits.
    pub(crate) fn hot_accounts_at(&self, time: Duration) -> (u64, u64) {
        let draw = scramble(self.seed, time.as_secs() / HOT_PERIOD.as_secs());
        let first_thin = self.population.first_thin();
        (
            draw % first_thin,
            first_thin + draw.rotate_left(32) % (self.population.accounts() - first_thin),
        )
    }

    /// The nth account is drawn about 1/n as often as the first.
    fn any_account_but(&mut self, excluded: u64) -> u64 {
        let len = self.population.accounts();
        let index = (((len + 1) as f64).powf(self.random.random()) as u64).clamp(1, len) - 1;
        if index == excluded { (index + 1) % len } else { index }
    }

    fn remember(&mut self, transfer: Transfer) {
        match self.recent.get_mut(self.transfers % RECENT) {
            Some(oldest) => *oldest = transfer,
            None => self.recent.push(transfer),
        }
        self.transfers += 1;
    }
}

impl HotCredits {
    fn advance(&mut self, account: u64, now: Duration) {
        if account != self.account {
            *self = Self { account, ..Self::default() };
        }
        if now >= self.next_step_at {
            self.spendable += std::mem::replace(&mut self.delayed, std::mem::take(&mut self.fresh));
            self.next_step_at = now + SPENDING_LAG;
        }
    }

    fn spend(&mut self) -> u64 {
        let half = self.spendable.div_ceil(2);
        self.spendable -= half;
        half
    }
}

impl Iterator for Workload {
    type Item = Job;

    fn next(&mut self) -> Option<Job> {
        let rate = if self.surge.0.contains(&self.now) { self.surge.1 } else { self.rate };
        let gap = -(1.0 - self.random.random::<f64>()).ln() / (rate * JOBS_PER_TRANSFER);
        self.now += Duration::from_nanos((gap * 1e9).round() as u64);
        let burst = self.population.shape.burst;
        let kind = self.random.random_range(0.0..JOBS_PER_TRANSFER);
        let (request, is_repeat) = if kind < 1.0 || self.recent.is_empty() {
            if burst.is_some_and(|len| self.transfers.is_multiple_of(len.get() as usize)) {
                self.burst_due = self.now;
            }
            let transfer = self.transfer();
            self.remember(transfer);
            (Request::Transfer(transfer), false)
        } else {
            let earlier = self.recent[self.random.random_range(0..self.recent.len())];
            if kind < 1.0 + RESUBMISSIONS_PER_TRANSFER {
                (Request::Transfer(earlier), true)
            } else {
                (
                    Request::Balance(if self.random.random() {
                        earlier.debit
                    } else {
                        earlier.credit
                    }),
                    false,
                )
            }
        };
        let due = if burst.is_some() { self.burst_due } else { self.now };
        Some(Job { due, request, is_repeat, site: self.random.random_range(0..2) })
    }
}

#[cfg(test)]
mod tests;
