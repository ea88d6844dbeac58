//! The history of a run, as it is handed to the checker and to a file.
//!
//! An account's terms are recorded when it is first named, so a history's size follows the work
//! done and not the number of accounts.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use checker::{
    AdminAttempt, AdminRequest, Answer, Attempt, Checker, Event, Request, Time, Verdict, Writer,
};
use ledger::{AccountId, AdminAction, TransferId};

use crate::population::scramble;
use crate::recovery::Recoveries;
use crate::restore::RestoreWindow;
use crate::{Job, Latencies, Population};

/// One transfer in so many is submitted again at the end. A forgotten decline moves no money, so no
/// balance would show it.
const ASKED_AGAIN_ONE_IN: u64 = 32;

pub(crate) struct History {
    population: Population,
    checker: Checker,
    /// Keeps its first error for the end, since the run is worth finishing without it.
    file: Option<io::Result<Writer<File>>>,
    /// One bit for each account.
    named: Vec<u64>,
    to_ask_again: Vec<Request>,
    /// For the same sample: each outcome told, and each credit seen in a feed.
    told: Vec<(TransferId, Time)>,
    fed: Vec<(TransferId, Time)>,
    pub restore: RestoreWindow,
    /// If the run expects recoveries, its events wait here until the book is closed.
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

    /// Of the transfers that have been answered.
    pub fn sample(&self) -> impl Iterator<Item = TransferId> {
        self.told.iter().map(|&(id, _)| id)
    }

    /// A sample of the transfers, then a read of every account that was named. Also says how many.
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
        let job = |(place, request)| Job {
            due: Duration::ZERO,
            request,
            is_repeat: true,
            site: place % 2,
        };
        (requests.enumerate().map(job), len)
    }

    /// A credit that is in its feed before the payer has heard counts as no lag.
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
            // Much of an old ledger's history is in the whole one too, and a violation must not
            // count twice.
            verdict.broken.entry(promise).or_insert(violations);
        }
        Ok(verdict)
    }
}

/// Whatever an ID's structure.
fn is_asked_again(TransferId(id): TransferId) -> bool {
    scramble((id >> 64) as u64, id as u64).is_multiple_of(ASKED_AGAIN_ONE_IN)
}

fn is_set(bits: &[u64], index: u64) -> bool {
    bits[index as usize / 64] >> (index % 64) & 1 == 1
}
