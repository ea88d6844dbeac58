//! Records the history of a run, for the checker and for a file.
//!
//! An account's opening is recorded when a request first names the account. The size of a history
//! therefore depends on the work done, and not on the number of accounts.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use checker::{
    AdminAttempt, AdminRequest, Answer, Attempt, Checker, Event, Request, Time, Verdict, Writer,
};
use model::{AccountId, AdminAction, TransferId};
use service::PaymentCall;

use crate::confirmed::Holds;
use crate::population::scramble;
use crate::recovery::Recoveries;
use crate::restore::RestoreWindow;
use crate::{Job, Latencies, Population};

/// One transfer in this many is submitted again at the end. That detects a forgotten decline, which
/// moves no money and so would not show in any balance.
const ASKED_AGAIN_ONE_IN: u64 = 32;

pub(crate) struct History {
    population: Population,
    checker: Checker,
    /// Holds its first error until the end, because the run is worth finishing even if the file
    /// cannot be written.
    file: Option<io::Result<Writer<File>>>,
    /// One bit for each account, which is set once its opening has been recorded.
    named: Vec<u64>,
    to_ask_again: Vec<Request>,
    /// For the sampled transfers, when each outcome was given. `fed` has when each credit was seen
    /// in a feed.
    told: Vec<(TransferId, Time)>,
    fed: Vec<(TransferId, Time)>,
    pub holds: Holds,
    pub restore: RestoreWindow,
    /// If the run expects disaster recoveries, its events are kept here until `close`.
    pub recoveries: Option<Recoveries>,
}

impl History {
    pub fn new(population: Population, file: Option<File>) -> Self {
        let named = vec![0; population.accounts().div_ceil(64) as usize];
        Self {
            population,
            checker: Checker::default(),
            file: file.map(Writer::new),
            named,
            to_ask_again: Vec::new(),
            told: Vec::new(),
            fed: Vec::new(),
            holds: Holds::default(),
            restore: RestoreWindow::default(),
            recoveries: None,
        }
    }

    pub fn record_attempt(&mut self, mut attempt: Attempt) {
        self.restore.review(&mut attempt);
        let accounts = match attempt.request {
            Request::Transfer(transfer) => {
                if let Some((at, Answer::Decided { .. })) = attempt.answer
                    && is_asked_again(transfer.id)
                {
                    self.told.push((transfer.id, at));
                    self.to_ask_again.push(attempt.request);
                }
                [transfer.debit, transfer.credit]
            }
            Request::Balance(account) => [account; 2],
        };
        accounts.into_iter().for_each(|account| self.name(account));
        self.record(&Event::Attempt(attempt));
    }

    pub fn record_admin(&mut self, attempt: AdminAttempt) {
        if let AdminRequest::Operation(_, AdminAction::Change(change)) = attempt.request {
            change.account().into_iter().for_each(|account| self.name(account));
        }
        self.record(&Event::Admin(attempt.into()));
    }

    fn name(&mut self, account: AccountId) {
        let index = self.population.index(account);
        if !is_set(&self.named, index) {
            self.named[index as usize / 64] |= 1 << (index % 64);
            self.record(&Event::Opening(self.population.opening(index)));
        }
    }

    pub fn record(&mut self, event: &Event) {
        if let Event::Step(attempt) = event
            && let PaymentCall::Begin(step) = attempt.call
        {
            self.name(step.payment.debit);
            step.payment.legs.as_slice().iter().for_each(|leg| self.name(leg.credit));
        }
        self.holds.record(event);
        if let Event::Page(page) = event {
            let sample =
                page.postings.iter().filter(|it| it.change > 0 && is_asked_again(it.transfer));
            self.fed.extend(sample.map(|credit| (credit.transfer, page.answered)));
        }
        match &mut self.recoveries {
            Some(recoveries) => recoveries.events.push(event.clone()),
            None => self.check_and_write(event),
        }
    }

    fn check_and_write(&mut self, event: &Event) {
        self.checker.record(event);
        if let Some(Ok(writer)) = &mut self.file
            && let Err(error) = writer.record(event)
        {
            self.file = Some(Err(error));
        }
    }

    /// Returns a sample of the transfers that have been answered.
    pub fn sample(&self) -> impl Iterator<Item = TransferId> {
        self.told.iter().map(|&(id, _)| id)
    }

    /// Returns the jobs for the final check, and their number: a sample of the transfers, and then
    /// a read of every account that was named.
    pub fn final_check(&self) -> (impl Iterator<Item = Job> + Clone + use<>, u64) {
        let (again, named): (Arc<[_]>, Arc<[_]>) =
            (self.to_ask_again[..].into(), self.named[..].into());
        let len =
            again.len() as u64 + named.iter().map(|word| u64::from(word.count_ones())).sum::<u64>();
        let population = self.population.clone();
        let reads = (0..population.accounts())
            .filter(move |&index| is_set(&named, index))
            .map(move |index| Request::Balance(population.account(index)));
        let requests = (0..again.len()).map(move |place| again[place]).chain(reads);
        (requests.enumerate().map(Job::again), len)
    }

    /// Returns the times from acknowledgement to feed. A credit that appears in its feed before the
    /// payer has its answer has a lag of zero.
    pub fn feed_lags(&self, since: Time) -> Latencies {
        let mut told = self.told.clone();
        told.sort_unstable();
        let lag = |&(id, fed): &(TransferId, Time)| {
            let &(_, first) = told
                .get(told.partition_point(|it| it.0 < id))
                .filter(|it| it.0 == id && it.1 >= since)?;
            Some(Duration::from_nanos(fed.0.saturating_sub(first.0)))
        };
        self.fed.iter().filter_map(lag).collect()
    }

    pub fn close(mut self) -> Result<Verdict> {
        let recoveries = self.recoveries.take().unwrap_or_default();
        let of_old_ledgers = recoveries.judge_old_ledgers();
        recoveries.into_whole_history().for_each(|event| self.check_and_write(&event));
        self.file.map(|writer| writer?.finish()).transpose().context("cannot write the history")?;
        let mut verdict = self.checker.verdict();
        for (promise, violations) in of_old_ledgers.into_iter().flat_map(|it| it.broken) {
            // Much of an old ledger's history is also in the whole history, and a violation must
            // not be counted twice.
            verdict.broken.entry(promise).or_insert(violations);
        }
        Ok(verdict)
    }
}

/// Whether a transfer is in the sample. The ID is hashed, because IDs may be structured.
fn is_asked_again(TransferId(id): TransferId) -> bool {
    scramble((id >> 64) as u64, id as u64).is_multiple_of(ASKED_AGAIN_ONE_IN)
}

fn is_set(bits: &[u64], index: u64) -> bool {
    bits[index as usize / 64] >> (index % 64) & 1 == 1
}
