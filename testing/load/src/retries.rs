//! The jobs that are waiting to be retried.
//!
//! Backoff alone is not enough. A million waiting jobs that each retry four times a second would
//! bury an overloaded cluster, and the history would grow just as fast. Retries therefore also draw
//! on a budget, which final answers refill. A failover can spend the whole budget at once, but an
//! overload cannot sustain a high rate of retries.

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
    /// Keyed by the earliest time at which each may be sent, and a serial number.
    waiting: BTreeMap<(Instant, u64), PendingJob>,
    serial: u64,
    budget: usize,
    budget_max: usize,
}

impl Retries {
    pub fn new(budget: usize) -> Self {
        Self { waiting: BTreeMap::new(), serial: 0, budget, budget_max: budget }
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
        self.waiting.insert((not_before, self.serial), pending);
    }

    /// Returns when the next retry may be sent, or `None` if there is none or the budget is spent.
    pub fn next_time(&self) -> Option<Instant> {
        self.waiting.first_key_value().filter(|_| self.budget > 0).map(|(&(time, _), _)| time)
    }

    pub fn pop(&mut self) -> Option<PendingJob> {
        self.waiting.pop_first().map(|(_, pending)| pending)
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
            let pending = retries.pop().unwrap();
            retries.spend();
            retries.push_failed(pending, 0, now);
            true
        };
        (0..1_000).take_while(refuse).count()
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
