//! Many runs, on all cores.

use std::fmt;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::{Mutex, mpsc};
use std::thread;

use serde::Serialize;

use crate::failure::Failure;
use crate::run::Plan;
use crate::tally::Tally;
use crate::trace::Detail;

const FAILURES_KEPT: usize = 20;

#[derive(Debug, Default, Serialize)]
pub struct Summary {
    pub runs: u64,
    pub failed: u64,
    pub simulated_seconds: f64,
    /// Those with the lowest seeds.
    pub failures: Vec<FailedRun>,
    pub seen: Tally,
}

#[derive(Debug, Serialize)]
pub struct FailedRun {
    pub seed: u64,
    #[serde(flatten)]
    pub failure: Failure,
    pub replay: String,
}

pub fn cores() -> NonZeroUsize {
    thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

impl Summary {
    /// Adds a run for each seed, and calls `progress` after each.
    pub fn soak(
        &mut self,
        plan: &Plan,
        seeds: Range<u64>,
        threads: NonZeroUsize,
        mut progress: impl FnMut(&Self),
    ) {
        let seeds = Mutex::new(seeds);
        let next_seed = || seeds.lock().expect("nothing panics while it holds this").next();
        let (sender, outcomes) = mpsc::sync_channel(threads.get());
        thread::scope(|scope| {
            for sender in vec![sender; threads.get()] {
                scope.spawn(move || {
                    std::iter::from_fn(next_seed)
                        .try_for_each(|seed| sender.send((seed, plan.run(seed, Detail::Nothing))))
                });
            }
            for (seed, outcome) in outcomes {
                self.runs += 1;
                self.simulated_seconds += outcome.simulated.as_secs_f64();
                self.seen.add(&outcome.tally);
                if let Some(failure) = outcome.failure {
                    self.failed += 1;
                    let place = self.failures.partition_point(|earlier| earlier.seed <= seed);
                    self.failures
                        .insert(place, FailedRun { seed, failure, replay: plan.replay_command(seed) });
                    self.failures.truncate(FAILURES_KEPT);
                }
                progress(self);
            }
        });
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { runs, failed, simulated_seconds, .. } = self;
        for FailedRun { failure, replay, .. } in &self.failures {
            writeln!(formatter, "{failure}\n    {replay}")?;
        }
        write!(formatter, "{failed} of {runs} runs failed, in {simulated_seconds:.0} simulated seconds.")
    }
}
