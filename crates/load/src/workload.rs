//! The contract workload: who pays whom, how much, and when.
//!
//! It is one endless stream that follows from a seed, whatever the answers are and however many
//! threads send it. So a backlog takes no memory: it is the part of the stream not yet drawn.

use std::time::Duration;

use history::Request;
use ledger::{AccountId, Amount, Transfer, TransferId};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::Population;
use crate::population::scramble;

const HOT_DEBIT_SHARE: f64 = 0.15;
const HOT_CREDIT_SHARE: f64 = 0.25;
/// The share of debits in which the hot creditor spends what it was paid.
const SPENDING_SHARE: f64 = 0.01;
const DOOMED_SHARE: f64 = 0.05;
const RESUBMISSIONS_PER_TRANSFER: f64 = 0.01;
const READS_PER_TRANSFER: f64 = 0.25;
const JOBS_PER_TRANSFER: f64 = 1.0 + RESUBMISSIONS_PER_TRANSFER + READS_PER_TRANSFER;

/// How long an account stays hot.
const HEAT: Duration = Duration::from_secs(8);
/// The hot creditor spends a credit between one and two of these after it was sent. A slow credit
/// is then overtaken by the debit that needs it, which is the ledger's hardest case.
const SPENDING_LAG: Duration = Duration::from_millis(20);
const AMOUNT_MAX: f64 = 100_000.0;
/// More than any account can hold.
const DOOMED_AMOUNT: u64 = 1 << 56;
/// Reads and resubmissions are about recent transfers, where a stale answer would show.
const RECENT: usize = 1024;

/// One thing to ask, until it has a final answer.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Job {
    /// When it should leave, from the start of the stream. Its latency is counted from here.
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

    /// The account whose bank asks.
    pub(crate) fn owner(&self) -> AccountId {
        match self.request {
            Request::Transfer(transfer) => transfer.debit,
            Request::Balance(account) => account,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Workload {
    population: Population,
    seed: u64,
    rate: f64,
    random: SmallRng,
    now: Duration,
    transfers: usize,
    recent: Vec<Transfer>,
    takings: Takings,
}

/// What the hot creditor has been sent and has not spent.
#[derive(Clone, Debug, Default)]
struct Takings {
    account: u64,
    spendable: u64,
    ripening: u64,
    fresh: u64,
    ripens_at: Duration,
}

impl Workload {
    /// `rate` new transfers a second. Reads and resubmissions come on top.
    pub fn new(population: Population, seed: u64, rate: u64) -> Self {
        Self {
            population,
            seed,
            rate: rate as f64,
            random: SmallRng::seed_from_u64(seed),
            now: Duration::ZERO,
            transfers: 0,
            recent: Vec::with_capacity(RECENT),
            takings: Takings::default(),
        }
    }

    fn transfer(&mut self) -> Transfer {
        let (hot_debtor, hot_creditor) = self.hot_accounts();
        self.takings.advance(hot_creditor, self.now);
        let draw: f64 = self.random.random();
        let spends = draw < SPENDING_SHARE;
        let debit = match draw {
            _ if spends => hot_creditor,
            _ if draw < SPENDING_SHARE + HOT_DEBIT_SHARE => hot_debtor,
            _ => self.any_account_but(hot_creditor),
        };
        let pays_hot = !spends && self.random.random_bool(HOT_CREDIT_SHARE / (1.0 - SPENDING_SHARE));
        let credit = if pays_hot { hot_creditor } else { self.any_account_but(debit) };
        let amount = self.amount(spends, pays_hot);
        let [debit, credit] = [debit, credit].map(|index| self.population.account(index));
        // With the accounts in it, a seed used twice on one cluster does not repeat an ID.
        let id = TransferId(self.random.random::<u128>() ^ u128::from(self.population.account(0).get()));
        Transfer::new(id, debit, credit, amount).expect("the accounts differ")
    }

    fn amount(&mut self, spends: bool, pays_hot: bool) -> Amount {
        let ordinary = AMOUNT_MAX.powf(self.random.random()) as u64;
        let units = if self.random.random_bool(DOOMED_SHARE) {
            DOOMED_AMOUNT + ordinary
        } else if spends {
            self.takings.spend()
        } else {
            self.takings.fresh += if pays_hot { ordinary } else { 0 };
            ordinary
        };
        units.max(1).try_into().expect("the amounts are in range")
    }

    /// An ordinary account to take the debits, and a thin one to take the credits.
    fn hot_accounts(&self) -> (u64, u64) {
        let draw = scramble(self.seed, self.now.as_secs() / HEAT.as_secs());
        let first_thin = self.population.first_thin();
        (draw % first_thin, first_thin + draw.rotate_left(32) % (self.population.accounts() - first_thin))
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

impl Takings {
    fn advance(&mut self, account: u64, now: Duration) {
        if account != self.account {
            *self = Self { account, ..Self::default() };
        }
        if now >= self.ripens_at {
            self.spendable += std::mem::replace(&mut self.ripening, std::mem::take(&mut self.fresh));
            self.ripens_at = now + SPENDING_LAG;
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
        let gap = -(1.0 - self.random.random::<f64>()).ln() / (self.rate * JOBS_PER_TRANSFER);
        self.now += Duration::from_nanos((gap * 1e9).round() as u64);
        let kind = self.random.random_range(0.0..JOBS_PER_TRANSFER);
        let (request, is_repeat) = if kind < 1.0 || self.recent.is_empty() {
            let transfer = self.transfer();
            self.remember(transfer);
            (Request::Transfer(transfer), false)
        } else {
            let earlier = self.recent[self.random.random_range(0..self.recent.len())];
            if kind < 1.0 + RESUBMISSIONS_PER_TRANSFER {
                (Request::Transfer(earlier), true)
            } else {
                (Request::Balance(if self.random.random() { earlier.debit } else { earlier.credit }), false)
            }
        };
        Some(Job { due: self.now, request, is_repeat, site: self.random.random_range(0..2) })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    const RATE: u64 = 40_000;

    fn jobs(seed: u64, accounts: u64, span: Duration) -> Vec<Job> {
        let population = Population::new(seed, accounts);
        Workload::new(population, seed, RATE).take_while(|job| job.due < span).collect()
    }

    fn new_transfers(jobs: &[Job]) -> Vec<Transfer> {
        let new = |job: &Job| match job.request {
            Request::Transfer(transfer) if !job.is_repeat => Some(transfer),
            _ => None,
        };
        jobs.iter().filter_map(new).collect()
    }

    fn commonest<T: Copy + Ord>(items: impl Iterator<Item = T>) -> (T, usize) {
        let mut counts = BTreeMap::new();
        items.for_each(|item| *counts.entry(item).or_insert(0) += 1);
        counts.into_iter().max_by_key(|&(_, count)| count).unwrap()
    }

    #[track_caller]
    fn assert_share(count: usize, whole: usize, expected: f64) {
        let share = count as f64 / whole as f64;
        assert!((share / expected - 1.0).abs() < 0.05, "{share} is not about {expected}");
    }

    #[test]
    fn the_mix_is_the_contracts() {
        let jobs = jobs(1, 30_000_000, HEAT);
        let transfers = new_transfers(&jobs);
        let all = transfers.len();
        assert_share(all, (RATE * HEAT.as_secs()) as usize, 1.0);
        assert_eq!(transfers.iter().map(|transfer| transfer.id).collect::<BTreeSet<_>>().len(), all);
        assert_share(commonest(transfers.iter().map(|transfer| transfer.debit)).1, all, 0.15);
        assert_share(commonest(transfers.iter().map(|transfer| transfer.credit)).1, all, 0.25);
        assert_share(jobs.iter().filter(|job| job.is_repeat).count(), all, 0.01);
        assert_share(jobs.iter().filter(|job| matches!(job.request, Request::Balance(_))).count(), all, 0.25);
        assert_share(jobs.iter().filter(|job| job.site == 0).count(), jobs.len(), 0.5);
    }

    #[test]
    fn one_in_twenty_is_declined_and_the_hot_creditor_spends_its_takings() {
        let population = Population::new(2, 10_000);
        let transfers = new_transfers(&jobs(2, 10_000, HEAT));
        let mut accounts: BTreeMap<_, _> =
            population.openings().map(|terms| (terms.account, terms)).collect();
        let (hot, _) = commonest(transfers.iter().map(|transfer| transfer.credit));
        let (mut declined, mut taken) = (0, 0);
        for Transfer { debit, credit, amount, .. } in transfers.iter().copied() {
            let Some(left) = accounts[&debit].balance.debit(amount, accounts[&debit].limit) else {
                declined += 1;
                continue;
            };
            accounts.get_mut(&debit).unwrap().balance = left;
            accounts.get_mut(&credit).unwrap().balance.0 += amount.get() as i64;
            taken += if credit == hot { amount.get() as i64 } else { 0 };
        }
        assert_share(declined, transfers.len(), 0.05);
        assert!(accounts[&hot].balance.0 < taken / 50);
    }

    #[test]
    fn the_hot_accounts_move() {
        let transfers = new_transfers(&jobs(3, 1_000_000, 2 * HEAT));
        let hottest = |half: &[Transfer]| {
            (
                commonest(half.iter().map(|each| each.debit)).0,
                commonest(half.iter().map(|each| each.credit)).0,
            )
        };
        let (early, late) = transfers.split_at(transfers.len() / 2);
        assert!(hottest(early).0 != hottest(late).0 && hottest(early).1 != hottest(late).1);
    }

    #[test]
    fn a_seed_repeats_its_run_even_on_the_fewest_accounts() {
        let run = |seed| jobs(seed, crate::ACCOUNTS_MIN, Duration::from_secs(1));
        assert_eq!(run(4), run(4));
        assert_ne!(run(4), run(5));
    }
}
