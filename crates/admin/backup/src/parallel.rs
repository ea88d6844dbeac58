//! Processes several partitions in parallel, and reports the progress.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::Progress;

const WORKERS_MAX: usize = 8;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct WorkerPool {
    task: &'static str,
    bytes_total: u64,
    bytes_done: AtomicU64,
    failure: OnceLock<anyhow::Error>,
    remark: OnceLock<String>,
}

impl WorkerPool {
    pub fn new(task: &'static str, bytes_total: u64) -> Self {
        Self {
            task,
            bytes_total,
            bytes_done: 0.into(),
            failure: OnceLock::new(),
            remark: OnceLock::new(),
        }
    }

    /// Adds this to every later report of progress, unless there is a remark already.
    pub fn remark(&self, remark: String) {
        self.remark.get_or_init(|| format!("; {remark}"));
    }

    /// Records progress. Fails if another worker has failed, so that all workers stop.
    pub fn advance(&self, bytes: usize) -> Result<()> {
        self.bytes_done.fetch_add(bytes as u64, Relaxed);
        ensure!(self.failure.get().is_none(), "another partition has failed");
        Ok(())
    }

    /// Runs `work` on every job. Returns the results in the order of the jobs, or the first error.
    #[expect(clippy::disallowed_methods, reason = "the first failure is kept, and returned")]
    pub fn run<Job: Send, Done: Send>(
        self,
        jobs: impl IntoIterator<Item = Job, IntoIter: Send>,
        progress: Progress,
        work: impl Fn(Job, &Self) -> Result<Done> + Sync,
    ) -> Result<Vec<Done>> {
        let jobs = Mutex::new(jobs.into_iter().enumerate());
        let next = || jobs.lock().ok()?.next().filter(|_| self.failure.get().is_none());
        let attempt =
            |(index, job)| Some((index, work(job, &self).map_err(|it| self.failure.set(it)).ok()?));
        let worker = || std::iter::from_fn(next).map_while(attempt).collect::<Vec<_>>();
        let mut done: Vec<_> = thread::scope(|scope| {
            let workers: Vec<_> = (0..WORKERS_MAX).map(|_| scope.spawn(worker)).collect();
            while !workers.iter().all(|worker| worker.is_finished()) {
                let [done, total] =
                    [self.bytes_done.load(Relaxed), self.bytes_total].map(|it| it / 1_000_000);
                let remark = self.remark.get().map_or("", String::as_str);
                progress(&format!("{}: {done} of {total} MB{remark}", self.task));
                thread::sleep(PROGRESS_INTERVAL);
            }
            workers
                .into_iter()
                .flat_map(|worker| worker.join().expect("no worker panics"))
                .collect()
        });
        done.sort_by_key(|&(index, _)| index);
        self.failure.into_inner().map_or(Ok(done.into_iter().map(|(_, it)| it).collect()), Err)
    }
}
