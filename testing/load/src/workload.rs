//! The workload: who pays whom, how much, and when, as the population's [`Shape`] says.
//!
//! It is one endless stream that is determined by a seed, whatever the answers are and however many
//! threads send it. A backlog therefore takes no memory, because it is just the part of the stream
//! that has not been drawn yet.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use model::{Transfer, TransferId};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::population::{THIN_BALANCE, scramble};
use crate::shape::{Accounts, Arrivals, Funds, Relation, Sending, share};
use crate::{Group, InBatch, Job, Population, Request, Shape, Share};

/// The share of debits in which the hot creditor spends what it was paid.
const SPENDING_SHARE: f64 = 0.01;
/// The share of what it has tried to pay by which a hot debtor is topped up just in time.
const TOP_UP_PERCENT: u64 = 99;
/// A hedged transfer is sent to the other site at most this long after the first.
const HEDGE_DELAY_MAX: Duration = Duration::from_millis(5);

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

#[derive(Clone, Debug)]
pub struct Workload {
    pub(crate) population: Population,
    pub(crate) seed: u64,
    /// Differs between generators. They have the same `seed`, and therefore the same hot accounts.
    own_seed: u64,
    rate: f64,
    /// A span of time with a different rate, and that rate.
    surge: (Range<Duration>, f64),
    random_ids_from: Duration,
    random: SmallRng,
    /// When the latest draw would be due if the rate were constant, and when it is due.
    steady_now: Duration,
    now: Duration,
    /// The jobs that have been drawn and not yet yielded, in the order in which they are due.
    drawn: VecDeque<Job>,
    /// When the burst that is being drawn leaves.
    burst_due: Duration,
    transfers: usize,
    recent: Vec<Transfer>,
    remembered: usize,
    unspent: HotCredits,
    /// What the hot debtor has tried to pay since it was last topped up.
    hot_debits: u64,
}

/// A transfer without its ID. The accounts are given by their indexes in the population.
#[derive(Clone, Copy)]
struct Payment {
    payer: Payer,
    debit: u64,
    credit: u64,
    amount: u64,
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum Payer {
    HotCreditor,
    HotDebtor,
    /// An ordinary account, which tops up the hot debtor.
    Funder,
    Ordinary,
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
            random_ids_from: Duration::MAX,
            random: SmallRng::seed_from_u64(seed),
            steady_now: Duration::ZERO,
            now: Duration::ZERO,
            drawn: VecDeque::new(),
            burst_due: Duration::ZERO,
            transfers: 0,
            recent: Vec::with_capacity(RECENT),
            remembered: 0,
            unspent: HotCredits::default(),
            hot_debits: 0,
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

    /// Replaces the shape's time-ordered IDs by UUIDv4s from this time on. Of 128 random bits, one in
    /// sixteen would pass for time-ordered.
    pub fn with_random_ids_from(self, random_ids_from: Duration) -> Self {
        Self { random_ids_from, ..self }
    }

    /// Advances the time, and draws what happens then: a group of new transfers, or a request
    /// about a recent one.
    fn draw(&mut self) {
        let shape = self.population.shape;
        let groups = 1.0 / f64::from(shape.group.len);
        let up_to_resubmissions = groups + share(shape.resubmissions_percent);
        let up_to_reads = up_to_resubmissions + share(shape.reads_percent);
        let draws_per_transfer = up_to_reads + share(shape.lookups_percent);
        self.advance(draws_per_transfer);

        let kind = self.random.random_range(0.0..draws_per_transfer);
        if kind < groups || self.recent.is_empty() {
            return self.draw_group();
        }
        let earlier = self.recent[self.random.random_range(0..self.recent.len())];
        let request = if kind < up_to_resubmissions {
            Request::Transfer(earlier)
        } else if kind < up_to_reads {
            Request::Balance(if self.random.random() { earlier.debit } else { earlier.credit })
        } else {
            Request::Lookup(earlier)
        };
        let (due, is_repeat, site) = (self.due(), kind < up_to_resubmissions, self.site());
        self.queue(Job { due, request, is_repeat, site, batch: None });
    }

    fn advance(&mut self, draws_per_transfer: f64) {
        let arrivals = self.population.shape.arrivals;
        let rate = if self.surge.0.contains(&self.now) { self.surge.1 } else { self.rate };
        let gaps = match arrivals {
            Arrivals::Paced => 1.0,
            _ => -(1.0 - self.random.random::<f64>()).ln(),
        };
        let gap = gaps / (rate * draws_per_transfer);
        self.steady_now += Duration::from_nanos((gap * 1e9).round() as u64);
        self.now = arrivals.due(self.steady_now).max(self.now);
    }

    fn due(&self) -> Duration {
        if self.population.shape.burst.is_some() { self.burst_due } else { self.now }
    }

    fn site(&mut self) -> usize {
        usize::from(self.random.random_range(0..100) >= self.population.shape.site_a_percent.into())
    }

    fn queue(&mut self, job: Job) {
        self.drawn.insert(self.drawn.partition_point(|it| it.due <= job.due), job);
    }

    fn draw_group(&mut self) {
        let Shape { group, burst, hedged_percent, .. } = self.population.shape;
        if burst.is_some_and(|len| self.transfers.is_multiple_of(len.get() as usize)) {
            self.burst_due = self.now;
        }
        let (mut previous, mut group_site) = (None, None);
        for place in 0..group.len {
            let is_last = place + 1 == group.len;
            let payment = *previous.insert(self.payment(previous, is_last));
            let request = Request::Transfer(self.transfer(payment));
            let site = *group_site.get_or_insert_with(|| self.site());
            let (due, batch) = match group.sending {
                Sending::Singly(gap) => (self.due() + gap * place.into(), None),
                Sending::Batch { ordered } => (self.due(), Some(InBatch { ordered, is_last })),
            };
            self.queue(Job { due, request, is_repeat: false, site, batch });
            if hedged_percent > 0 && self.random.random_bool(share(hedged_percent)) {
                let due = due + HEDGE_DELAY_MAX.mul_f64(self.random.random());
                self.queue(Job { due, request, is_repeat: true, site: 1 - site, batch: None });
            }
        }
    }

    fn transfer(&mut self, Payment { debit, credit, amount, .. }: Payment) -> Transfer {
        let (id, amount) =
            (self.id(debit), amount.max(1).try_into().expect("the amounts are in range"));
        self.transfers += 1;
        let [debit, credit] = [debit, credit].map(|index| self.population.account(index));
        Transfer::new(id, debit, credit, amount).expect("the accounts differ")
    }

    /// Draws a transfer ID. It depends on the account numbers too, so that a seed which is used
    /// twice on one cluster does not repeat an ID.
    fn id(&mut self, debit: u64) -> TransferId {
        let accounts = self.population.account(0).get();
        if self.population.shape.ordered_ids {
            let time = *self.population.first_stamped.get_or_init(SystemTime::now) + self.now;
            let stamp = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
            let random = (self.random.random::<u128>() ^ u128::from(accounts)).to_le_bytes();
            let tail = random.first_chunk().expect("there are enough bytes");
            let mut id = uuid::Builder::from_unix_timestamp_millis(stamp as u64, tail);
            if self.now >= self.random_ids_from {
                id = uuid::Builder::from_random_bytes(random);
            }
            return TransferId(id.as_uuid().as_u128());
        } else if !self.population.shape.structured {
            return TransferId(self.random.random::<u128>() ^ u128::from(accounts));
        }
        let (prefix, bank) = (scramble(self.own_seed, accounts), self.population.bank(debit));
        let id = u128::from(prefix) << 64 | (bank as u128) << 48 | self.transfers as u128;
        // Half of the banks count in the upper bits, and never change the lower ones.
        TransferId(if bank % 2 == 0 { id } else { id.rotate_left(80) })
    }

    /// Draws a payment. `previous` is the one before it in its group.
    fn payment(&mut self, previous: Option<Payment>, is_last: bool) -> Payment {
        let Shape { payers, payees, hot_credit_percent, group, .. } = self.population.shape;
        let (hot_debtor, hot_creditor) = self.hot_accounts_at(self.now);
        self.unspent.advance(hot_creditor, self.now);
        // A batch comes from one bank, so all of it has the same kind of payer.
        let in_batch = previous.filter(|_| group.is_batch());
        let payer = in_batch.map_or_else(|| self.payer(), |it| it.payer);
        let debit = match (previous, group.relation, payer) {
            (Some(previous), Relation::SamePayer, _) => previous.debit,
            (Some(previous), Relation::PassedOn, _) => previous.credit,
            (.., Payer::HotCreditor) => hot_creditor,
            (.., Payer::HotDebtor) => hot_debtor,
            (.., Payer::Funder) => self.account_but(payers, hot_debtor),
            (.., Payer::Ordinary) => {
                let hot = if hot_credit_percent > 0 { hot_creditor } else { u64::MAX };
                let (any, all) = (self.account_but(payers, hot), self.population.accounts());
                in_batch.map_or(any, |it| self.population.at_bank_of(it.debit, any, 0..all))
            }
        };
        let pays_hot = payer != Payer::HotCreditor
            && self.random.random::<f64>() * (1.0 - SPENDING_SHARE) < share(hot_credit_percent);
        let credit = match (previous, group.relation) {
            (Some(previous), Relation::SamePayee) => previous.credit,
            (_, Relation::PassedOn) if !is_last => self.thin_account_after(debit, group),
            _ if payer == Payer::Funder => hot_debtor,
            _ if pays_hot => hot_creditor,
            _ => self.ordinary_payee(debit),
        };
        let credit = if credit == debit { self.account_but(payees, debit) } else { credit };
        let amount = match (previous, group.relation) {
            (Some(previous), Relation::PassedOn) => previous.amount,
            // The amount is more than a thin account can pay from its own funds.
            (None, Relation::PassedOn) => 2 * THIN_BALANCE + self.amount(payer, pays_hot),
            _ => self.amount(payer, pays_hot),
        };
        Payment { payer, debit, credit, amount }
    }

    fn ordinary_payee(&mut self, debit: u64) -> u64 {
        let Shape { payees, hot_credit_percent, largest_bank_credit_percent, .. } =
            self.population.shape;
        let any = self.account_but(payees, debit);
        let Some(percent) = largest_bank_credit_percent else { return any };
        let hot = share(hot_credit_percent);
        let is_at_largest = self.random.random::<f64>() * (1.0 - hot) < share(percent) - hot;
        self.population
            .next_where(any, 0..self.population.accounts(), |it| (it == 0) == is_at_largest)
    }

    fn payer(&mut self) -> Payer {
        let Shape { hot_debit_percent, hot_credit_percent, funds, .. } = self.population.shape;
        match self.random.random::<f64>() {
            ..SPENDING_SHARE if funds == Funds::JustInTime => Payer::Funder,
            ..SPENDING_SHARE if hot_credit_percent > 0 => Payer::HotCreditor,
            ..SPENDING_SHARE => Payer::Ordinary,
            draw if draw < SPENDING_SHARE + share(hot_debit_percent) => Payer::HotDebtor,
            _ => Payer::Ordinary,
        }
    }

    fn amount(&mut self, payer: Payer, pays_hot: bool) -> u64 {
        let Shape { funds, unaffordable_percent, .. } = self.population.shape;
        let most = if funds == Funds::NearLimits { THIN_BALANCE as f64 } else { AMOUNT_MAX };
        let ordinary = most.powf(self.random.random()) as u64;
        if self.random.random_bool(share(unaffordable_percent)) {
            return UNAFFORDABLE_AMOUNT + ordinary;
        }
        match payer {
            Payer::HotCreditor => return self.unspent.spend(),
            Payer::Funder => return std::mem::take(&mut self.hot_debits) / 100 * TOP_UP_PERCENT,
            Payer::HotDebtor => self.hot_debits += ordinary,
            Payer::Ordinary => {}
        }
        self.unspent.fresh += if pays_hot { ordinary } else { 0 };
        ordinary
    }

    /// Returns the hot accounts at this time. The one for credits is thin, and so is the one for
    /// debits if it is funded just in time.
    pub(crate) fn hot_accounts_at(&self, time: Duration) -> (u64, u64) {
        let draw = scramble(self.seed, time.as_secs() / HOT_PERIOD.as_secs());
        let first_thin = self.population.first_thin();
        let thin = |draw| first_thin + draw % (self.population.accounts() - first_thin);
        let is_ordinary = self.population.shape.funds == Funds::Ample;
        let mut creditor = thin(draw.rotate_left(32));
        if self.population.shape.largest_bank_credit_percent.is_some() {
            let all_thin = first_thin..self.population.accounts();
            creditor = self.population.next_where(creditor, all_thin, |bank| bank == 0);
        }
        (if is_ordinary { draw % first_thin } else { thin(draw) }, creditor)
    }

    fn account_but(&mut self, accounts: Accounts, excluded: u64) -> u64 {
        let len = self.population.accounts();
        let index = match accounts {
            Accounts::Zipf => {
                (((len + 1) as f64).powf(self.random.random()) as u64).clamp(1, len) - 1
            }
            Accounts::Uniform => self.random.random_range(0..len),
            Accounts::Few(few) => self.random.random_range(0..len.min(few.into())),
        };
        let among = if let Accounts::Few(few @ 2..) = accounts { len.min(few.into()) } else { len };
        if index == excluded { (index + 1) % among } else { index }
    }

    /// Draws the thin account to which `payer` passes money on. It will pay next, so in a batch it
    /// must be at the same bank.
    fn thin_account_after(&mut self, payer: u64, group: Group) -> u64 {
        let thin = self.population.first_thin()..self.population.accounts();
        loop {
            let mut index = self.random.random_range(thin.clone());
            if group.is_batch() {
                index = self.population.at_bank_of(payer, index, thin.clone());
            }
            if index != payer {
                return index;
            }
        }
    }

    fn remember(&mut self, transfer: Transfer) {
        match self.recent.get_mut(self.remembered % RECENT) {
            Some(oldest) => *oldest = transfer,
            None => self.recent.push(transfer),
        }
        self.remembered += 1;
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
        loop {
            // Nothing that is drawn later can be due before the present.
            if let Some(job) = self.drawn.pop_front_if(|job| job.due <= self.now) {
                if let (Request::Transfer(transfer), false) = (job.request, job.is_repeat) {
                    self.remember(transfer);
                }
                return Some(if self.population.shape.confirmed {
                    job.confirmed(&self.population)
                } else {
                    job
                });
            }
            self.draw();
        }
    }
}

#[cfg(test)]
mod tests;
