//! The jobs that are waiting to be retried.
//!
//! Backoff alone is not enough. A million waiting jobs that each retry four times a second would
//! bury an overloaded cluster, and the history would grow just as fast. Retries therefore also draw
//! on a budget, which final answers refill. A failover can spend the whole budget at once, but an
//! overload cannot sustain a high rate of retries.
//!
//! A payee's answer goes ahead of the other jobs, as the manual tells banks to send it. Otherwise its hold
//! would expire while it waited in this queue behind the new holds that the ledger keeps refusing.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::Job;
use crate::connections::Line;

const BACKOFF_MAX: Duration = Duration::from_millis(250);

/// A job that has no final answer yet.
pub(crate) struct PendingJob {
    pub job: Job,
    pub line: Line,
    pub failures: u32,
    /// The node at which the last attempt failed.
    pub failed_at: Option<usize>,
}

pub(crate) struct Retries {
    /// The payees' answers, and the other jobs. Each is keyed by the earliest time at which it may be
    /// sent, and a serial number.
    waiting: [BTreeMap<(Instant, u64), PendingJob>; 2],
    serial: u64,
    budget: usize,
    budget_max: usize,
}

impl Retries {
    pub fn new(budget: usize) -> Self {
        Self { waiting: Default::default(), serial: 0, budget, budget_max: budget }
    }

    /// Queues a job whose attempt has failed. The first retry may be sent at once, and later ones
    /// back off exponentially.
    pub fn push_failed(&mut self, pending: PendingJob, node: usize, now: Instant) {
        let backoff = Duration::from_millis((2 << pending.failures.min(10)) - 2).min(BACKOFF_MAX);
        self.push(
            PendingJob { failures: pending.failures + 1, failed_at: Some(node), ..pending },
            now + backoff,
        );
    }

    pub fn push(&mut self, pending: PendingJob, not_before: Instant) {
        self.serial += 1;
        let queue = &mut self.waiting[usize::from(!pending.job.is_follow_up())];
        queue.insert((not_before, self.serial), pending);
    }

    /// Returns when the next retry may be sent, or `None` if there is none or the budget is spent.
    pub fn next_time(&self) -> Option<Instant> {
        let firsts = self.waiting.iter().filter_map(BTreeMap::first_key_value);
        firsts.map(|(&(time, _), _)| time).min().filter(|_| self.budget > 0)
    }

    /// Takes the most urgent of the jobs that may be sent by now.
    pub fn pop_due(&mut self, now: Instant) -> Option<PendingJob> {
        let mut firsts = self.waiting.iter_mut().filter_map(BTreeMap::first_entry);
        firsts.find(|first| first.key().0 <= now).map(|first| first.remove())
    }

    /// Takes any job, whether or not it is due.
    pub fn pop(&mut self) -> Option<PendingJob> {
        self.waiting.iter_mut().find_map(BTreeMap::pop_first).map(|(_, pending)| pending)
    }

    pub fn spend(&mut self) {
        self.budget = self.budget.saturating_sub(1);
    }

    pub fn earn(&mut self, retries: usize) {
        self.budget = self.budget_max.min(self.budget + retries);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Population, Workload};

    /// Every retry is refused. Returns how many were sent before there was nothing more to send.
    fn refuse_all(retries: &mut Retries) -> usize {
        let refuse = |_: &usize| {
            let Some(now) = retries.next_time() else { return false };
            let pending = retries.pop_due(now).unwrap();
            retries.spend();
            retries.push_failed(pending, 0, now);
            true
        };
        (0..1_000).take_while(refuse).count()
    }

    #[test]
    fn a_payees_answer_is_retried_before_any_hold() {
        let population = Population::new(1, 100).shaped(crate::Shape::CONTRACT.confirmed());
        let hold = Workload::new(population, 1, 100).find(Job::is_new_transfer).unwrap();
        let (mut retries, start) = (Retries::new(100), Instant::now());
        for (job, ms) in [(hold, 0), (hold.post().unwrap(), 5), (hold.post().unwrap(), 20)] {
            let pending = PendingJob { job, line: Line::default(), failures: 1, failed_at: None };
            retries.push(pending, start + Duration::from_millis(ms));
        }
        let due = std::iter::from_fn(|| retries.pop_due(start + Duration::from_millis(10)));
        assert_eq!(Vec::from_iter(due.map(|it| it.job.is_follow_up())), [true, false]);
    }

    #[test]
    fn a_cluster_that_refuses_everything_gets_only_the_retries_that_were_earned() {
        let mut retries = Retries::new(100);
        for job in Workload::new(Population::new(1, 100), 1, 100).take(10) {
            retries.push_failed(
                PendingJob { job, line: Line::default(), failures: 0, failed_at: None },
                0,
                Instant::now(),
            );
        }
        assert_eq!(refuse_all(&mut retries), 100);
        retries.earn(7);
        assert_eq!(refuse_all(&mut retries), 7);
        retries.earn(500);
        assert_eq!(refuse_all(&mut retries), 100);
        assert_eq!(std::iter::from_fn(|| retries.pop()).count(), 10, "no job was dropped");
    }
}
