//! Runs many seeds in parallel, and summarises the results.

use std::fmt;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::{Mutex, mpsc};
use std::thread;

use serde::Serialize;

use crate::coverage::Coverage;
use crate::failure::Failure;
use crate::run::{Outcome, Plan};
use crate::trace::Detail;

const FAILURES_KEPT: usize = 20;

#[derive(Debug, Default, Serialize)]
pub struct Summary {
    pub runs: u64,
    pub failed: u64,
    pub simulated_seconds: f64,
    /// The failed runs with the lowest seeds.
    pub failures: Vec<FailedRun>,
    pub seen: Coverage,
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
    /// Runs each seed and adds it to this summary. Calls `progress` after each run, with the
    /// failure if there was one.
    pub fn soak(
        &mut self,
        plan: &Plan,
        seeds: Range<u64>,
        threads: NonZeroUsize,
        progress: impl FnMut(&Self, Option<&FailedRun>),
    ) {
        self.soak_each(std::slice::from_ref(plan), seeds, threads, progress);
    }

    /// The same for several plans, which share the threads.
    pub fn soak_each(
        &mut self,
        plans: &[Plan],
        seeds: Range<u64>,
        threads: NonZeroUsize,
        mut progress: impl FnMut(&Self, Option<&FailedRun>),
    ) {
        let runs = plans.iter().flat_map(|plan| seeds.clone().map(move |seed| (plan, seed)));
        let runs = Mutex::new(runs);
        let next_run = || runs.lock().expect("nothing panics while it holds this").next();
        let (sender, outcomes) = mpsc::sync_channel(threads.get());
        thread::scope(|scope| {
            for sender in vec![sender; threads.get()] {
                scope.spawn(move || {
                    std::iter::from_fn(next_run).try_for_each(|(plan, seed)| {
                        sender.send((plan, seed, plan.run(seed, Detail::Nothing)))
                    })
                });
            }
            for (plan, seed, Outcome { failure, simulated, coverage, .. }) in outcomes {
                self.runs += 1;
                self.failed += u64::from(failure.is_some());
                self.simulated_seconds += simulated.as_secs_f64();
                self.seen.add(&coverage);
                let failed = failure.map(|failure| FailedRun {
                    seed,
                    failure,
                    replay: plan.replay_command(seed),
                });
                progress(self, failed.as_ref());
                self.failures.extend(failed);
                self.failures.sort_by_key(|failed| failed.seed);
                self.failures.truncate(FAILURES_KEPT);
            }
        });
    }
}

impl fmt::Display for FailedRun {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}\n    {}", self.failure, self.replay)
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { runs, failed, simulated_seconds, .. } = self;
        self.failures.iter().try_for_each(|failed| writeln!(formatter, "{failed}"))?;
        write!(
            formatter,
            "{failed} of {runs} runs failed, in {simulated_seconds:.0} simulated seconds."
        )
    }
}
