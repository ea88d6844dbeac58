//! Measures how busy each thread of a lab is, as the kernel's scheduler counts it.
//!
//! One thread that is always busy limits a cluster, however idle its machine is.

use std::collections::BTreeMap;
use std::time::Instant;

use serde::Serialize;

/// For each process, its threads with the busiest first. Threads that did next to nothing are left out.
pub type ThreadLoads = BTreeMap<String, Vec<ThreadLoad>>;

const BUSY_MIN: f64 = 0.005;

/// The shares are of one core.
#[derive(Clone, Debug, Serialize)]
pub struct ThreadLoad {
    pub name: String,
    pub busy: f64,
    /// The part of `busy` that was spent in the kernel.
    pub kernel: f64,
    /// The thread was ready to run, but had no core.
    pub queued: f64,
    pub wakeups_per_s: u64,
}

#[derive(Debug, Default)]
pub(crate) struct ThreadMeter {
    /// When the count began, and when the latest sample was taken.
    span: Option<[Instant; 2]>,
    threads: BTreeMap<(String, i32), Thread>,
}

#[derive(Debug, Default)]
struct Thread {
    name: String,
    at_start: Counters,
    latest: Counters,
}

#[derive(Clone, Copy, Debug, Default)]
struct Counters {
    busy_ns: u64,
    kernel_ns: u64,
    queued_ns: u64,
    wakeups: u64,
}

impl ThreadMeter {
    /// Takes each process's name and ID.
    pub fn sample(&mut self, processes: impl Iterator<Item = (String, u32)>) {
        let tick_ns = 1_000_000_000 / procfs::ticks_per_second();
        for (process, pid) in processes {
            let tasks = procfs::process::Process::new(pid as i32).and_then(|it| it.tasks());
            for task in tasks.into_iter().flatten().flatten() {
                let (Ok(stat), Ok(scheduled)) = (task.stat(), task.schedstat()) else { continue };
                let thread = self.threads.entry((process.clone(), task.tid)).or_default();
                thread.name = stat.comm;
                thread.latest = Counters {
                    busy_ns: scheduled.sum_exec_runtime,
                    kernel_ns: stat.stime * tick_ns,
                    queued_ns: scheduled.run_delay,
                    wakeups: scheduled.pcount,
                };
            }
        }
        self.span.get_or_insert([Instant::now(); 2])[1] = Instant::now();
    }

    /// Counts from the latest sample on.
    pub fn restart(&mut self) {
        self.threads.values_mut().for_each(|thread| thread.at_start = thread.latest);
        self.span = self.span.map(|[_, latest]| [latest; 2]);
    }

    pub fn loads(&self) -> ThreadLoads {
        let mut loads = ThreadLoads::new();
        let Some([start, end]) = self.span.filter(|[start, end]| start < end) else { return loads };
        for ((process, _), Thread { name, at_start, latest }) in &self.threads {
            let rate = |field: fn(&Counters) -> u64| {
                field(latest).saturating_sub(field(at_start)) as f64 / (end - start).as_secs_f64()
            };
            let share = |field| (rate(field) / 1e6).round() / 1e3;
            let load = ThreadLoad {
                name: name.clone(),
                busy: share(|it| it.busy_ns),
                kernel: share(|it| it.kernel_ns),
                queued: share(|it| it.queued_ns),
                wakeups_per_s: rate(|it| it.wakeups) as u64,
            };
            if load.busy >= BUSY_MIN {
                loads.entry(process.clone()).or_default().push(load);
            }
        }
        loads.values_mut().for_each(|it| it.sort_by(|one, other| other.busy.total_cmp(&one.busy)));
        loads
    }
}
