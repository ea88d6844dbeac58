//! The threads on which a node's replicas execute side by side. They sleep unless the passes would take most
//! of one thread: under a high load, and while the node replays a log or opens accounts in bulk.
//!
//! Each partition stays with one thread, and its data in that core's cache. The passes of an epoch follow each
//! other sooner than a thread could sleep and wake, so a thread spins for a moment before it sleeps.
//!
//! The caller has partitions too, and then takes those of any helper that has not begun. On a machine with no
//! core to spare, it therefore does nearly everything itself. A library's scoped pool would make it wait until
//! each helper had been given a core.

use std::num::NonZeroUsize;
use std::sync::{Arc, LazyLock, Mutex, mpsc};
use std::time::{Duration, Instant};

use node::Chore;
use rustix::time::{ClockId, clock_gettime};

/// That is one for each partition of a usual cluster, and two to spare.
const THREADS_MAX: usize = 8;
const SPIN: Duration = Duration::from_micros(30);
/// The work of this long decides how many threads share the next.
const WINDOW: Duration = Duration::from_millis(20);
const UNPOISONED: &str = "a panic ends the process";

static POOL: LazyLock<Mutex<(Pool<Chore>, Demand)>> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    Mutex::new((Pool::start(cores.min(THREADS_MAX), Chore::run), Demand::new(Instant::now())))
});

/// Runs the work on the calling thread, unless the latest demand calls for more threads. Returns whether it has.
pub(crate) fn try_alone(work: &mut dyn FnMut()) -> bool {
    let (_, demand) = &mut *POOL.lock().expect(UNPOISONED);
    demand.try_alone(Instant::now(), work)
}

pub(crate) fn run_side_by_side(chores: Vec<Chore>) -> Vec<Chore> {
    let (pool, demand) = &mut *POOL.lock().expect(UNPOISONED);
    let threads = demand.threads(Instant::now());
    let (done, spent) = pool.run_all(chores, threads, Chore::place);
    demand.spent += spent;
    done
}

/// How many threads the chores have lately called for.
struct Demand {
    since: Instant,
    /// The CPU time that they have taken since then, on all threads together.
    spent: Duration,
    threads: usize,
}

impl Demand {
    fn new(since: Instant) -> Self {
        Self { since, spent: Duration::ZERO, threads: 1 }
    }

    fn try_alone(&mut self, now: Instant, work: &mut dyn FnMut()) -> bool {
        let is_enough = self.threads(now) == 1;
        if is_enough {
            let before = cpu_time();
            work();
            self.spent += cpu_time().saturating_sub(before);
        }
        is_enough
    }

    /// Three threads divide six partitions evenly. Each change moves partitions between caches, so there are
    /// few steps. The same chores take about half as much CPU again once they are shared, so three threads must show
    /// more work than one did, or they would stay for good after a surge.
    fn threads(&mut self, now: Instant) -> usize {
        if now >= self.since + WINDOW {
            let threads = match (self.spent.div_duration_f32(now - self.since), self.threads) {
                (1.8.., _) | (1.5.., THREADS_MAX) => THREADS_MAX,
                (0.6.., 1) | (0.75.., _) => 3,
                _ => 1,
            };
            *self = Self { threads, ..Self::new(now) };
        }
        self.threads
    }
}

struct Pool<T> {
    run: fn(T) -> T,
    helpers: Vec<Helper<T>>,
    results: mpsc::Receiver<Finished<T>>,
}

struct Helper<T> {
    /// Its chores, until it or the caller takes them.
    waiting: Arc<Mutex<Vec<T>>>,
    bell: mpsc::SyncSender<()>,
}

/// One thread's chores, and how long they took.
type Finished<T> = (Vec<T>, Duration);

impl<T: Send + 'static> Pool<T> {
    fn start(threads: usize, run: fn(T) -> T) -> Self {
        let (report, results) = mpsc::channel();
        let start_helper = |number| {
            let (waiting, (bell, rings)) = (Arc::<Mutex<_>>::default(), mpsc::sync_channel(1));
            let (list, report) = (waiting.clone(), report.clone());
            crate::spawn(&format!("execution-{number}"), move || {
                while receive(&rings).is_some() {
                    let chores = take(&list);
                    if !chores.is_empty() && report.send(run_each(chores, run)).is_err() {
                        return;
                    }
                }
            });
            Helper { waiting, bell }
        };
        Self { run, helpers: (1..threads).map(start_helper).collect(), results }
    }

    /// Chores with the same `place` go to the same thread, for as long as their number stays.
    fn run_all(&self, chores: Vec<T>, threads: usize, place: fn(&T) -> usize) -> Finished<T> {
        let (count, helpers) = (chores.len(), &self.helpers[..self.helpers.len().min(threads - 1)]);
        let mut lists = Vec::from_iter((0..=helpers.len()).map(|_| Vec::new()));
        chores.into_iter().for_each(|chore| lists[place(&chore) % (1 + helpers.len())].push(chore));
        let own = lists.remove(0);
        for (helper, list) in helpers.iter().zip(lists).filter(|(_, list)| !list.is_empty()) {
            *helper.waiting.lock().expect(UNPOISONED) = list;
            // It fails only if the bell has rung already.
            let _ = helper.bell.try_send(());
        }
        let (mut done, mut spent) = run_each(own, self.run);
        let mut not_begun = helpers.iter().map(|helper| take(&helper.waiting));
        while done.len() < count {
            let (more, time) = match not_begun.next() {
                Some(chores) => run_each(chores, self.run),
                None => receive(&self.results).expect(UNPOISONED),
            };
            done.extend(more);
            spent += time;
        }
        (done, spent)
    }
}

fn take<T>(list: &Mutex<Vec<T>>) -> Vec<T> {
    std::mem::take(&mut list.lock().expect(UNPOISONED))
}

fn run_each<T>(chores: Vec<T>, run: fn(T) -> T) -> Finished<T> {
    let before = cpu_time();
    (chores.into_iter().map(run).collect(), cpu_time().saturating_sub(before))
}

/// By the clock, a node that waits for a core would seem busy, and would wake more threads to wait.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn receive<T>(channel: &mpsc::Receiver<T>) -> Option<T> {
    let began = Instant::now();
    while began.elapsed() < SPIN {
        if let Ok(item) = channel.try_recv() {
            return Some(item);
        }
        std::hint::spin_loop();
    }
    channel.recv().ok()
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread::{self, ThreadId};

    use super::*;

    #[test]
    fn work_that_runs_alone_counts_towards_waking_the_helpers() {
        let start = Instant::now();
        let mut demand = Demand::new(start);
        let mut fill_a_window = || {
            let before = cpu_time();
            while cpu_time() < before + WINDOW {}
        };
        assert!(demand.try_alone(start, &mut fill_a_window));
        assert!(!demand.try_alone(start + WINDOW, &mut || panic!("the helpers are needed")));
    }

    #[test]
    fn every_chore_runs_once_with_any_number_of_helpers() {
        for helpers in [0, 1, 7] {
            let pool = Pool::start(1 + helpers, |number: usize| number + 1);
            for (len, threads) in (0..9).cycle().zip([1, 3, 8, 8].into_iter().cycle()).take(2_000) {
                let (mut done, _) = pool.run_all((0..len).collect(), threads, |&number| number);
                done.sort_unstable();
                assert!(done.into_iter().eq(1..=len));
            }
        }
    }

    #[test]
    fn long_chores_all_run_at_the_same_time_and_each_stays_with_its_thread() {
        type Long = (usize, Arc<Barrier>, Option<ThreadId>);
        let pool = Pool::start(6, |(place, all_have_begun, _): Long| {
            all_have_begun.wait();
            (place, all_have_begun, Some(thread::current().id()))
        });
        let threads_of_a_round = || {
            let barrier = Arc::new(Barrier::new(6));
            let chores = (0..6).map(|place| (place, barrier.clone(), None)).collect();
            let (mut done, _) = pool.run_all(chores, 6, |chore| chore.0);
            done.sort_unstable_by_key(|chore| chore.0);
            Vec::from_iter(done.into_iter().map(|chore| chore.2.unwrap()))
        };
        let first = threads_of_a_round();
        assert_eq!(first.len(), 6);
        (0..20).for_each(|_| assert_eq!(threads_of_a_round(), first));
    }

    #[test]
    fn helpers_are_woken_only_while_one_thread_would_be_mostly_full() {
        let (mut now, busy) = (Instant::now(), [0.1, 0.55, 0.65, 0.9, 2.0, 1.6, 1.0, 0.7]);
        let mut demand = Demand::new(now);
        let threads = busy.map(|share| {
            (demand.spent, now) = (WINDOW.mul_f32(share), now + WINDOW);
            demand.threads(now)
        });
        assert_eq!(threads, [1, 1, 3, 3, THREADS_MAX, THREADS_MAX, 3, 1]);
        demand.spent = WINDOW;
        assert_eq!(demand.threads(now + 10 * WINDOW), 1, "a burst is forgotten after a pause");
    }
}
