//! Runs the connections' jobs, fairly among callers and on as few threads as keep up.
//!
//! Tokio would schedule the connections round-robin, so a member with 1,000 busy ones would get 1,000
//! times as much as a member with one, even if all its requests were being refused. Here the callers
//! that have work take turns, of one time slice each.
//!
//! Waking a thread costs more than a call does. So one Tokio task runs all the jobs, and wakes a helper
//! thread only when what is waiting would take those at work longer than a time slice.
//!
//! That task's thread also watches the sockets and hands out the node's replies, so nothing may keep it
//! for long. But a large message is decoded in one poll. A caller that has had a long poll, or expects
//! one, is therefore set aside for a while: its jobs run on a helper, one at a time.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};
use slab::Slab;
use tokio::runtime::Handle;
use tokio::task::{self, JoinSet};

use crate::callers::Tenant;

/// How long a caller runs before it yields to the others, and the task before it yields to the sockets.
const TIME_SLICE: Duration = Duration::from_micros(200);
const HELPERS_MAX: usize = 3;
/// In CPU time. A connection's ordinary turn takes half of this at most.
const LONG_POLL: Duration = Duration::from_millis(1);
/// A long poll sets its caller aside for this many times its length, so that caller's long polls can have
/// the task's thread for only a hundredth of the time.
const SET_ASIDE_FACTOR: u32 = 100;
/// A poll may also have been long because a virtual machine was paused.
const SET_ASIDE_MAX: Duration = Duration::from_secs(3);

thread_local! {
    /// It is set before a job is polled that is not set aside, if there are helpers.
    static MAY_STEP_ASIDE: Cell<bool> = const { Cell::new(false) };
    /// When this thread last read its CPU time, and what that was.
    static CPU_READING: Cell<(Instant, Duration)> = Cell::new((Instant::now(), cpu_time()));
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// It is up to a time slice old, because a reading takes a system call.
fn recent_cpu_time(now: Instant) -> Duration {
    if now >= CPU_READING.get().0 + TIME_SLICE {
        CPU_READING.set((now, cpu_time()));
    }
    CPU_READING.get().1
}

/// A job calls this before work that may take long. If it returns true, the job must wake itself and
/// return instead, and is then polled on a helper.
pub(crate) fn steps_aside() -> bool {
    MAY_STEP_ASIDE.take()
}

/// Dropping this stops all its jobs.
pub(crate) struct FairExecutor {
    shared: Arc<Shared>,
    /// Each caller's place in `State::queues`.
    places: BTreeMap<Tenant, usize>,
    helpers: Vec<JoinHandle<()>>,
    _task: JoinSet<()>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    help_wanted: Condvar,
}

#[derive(Default)]
struct State {
    jobs: Slab<Job>,
    queues: Vec<Queue>,
    /// The queues that have a job and are not set aside, with the one whose turn it is first.
    turns: VecDeque<usize>,
    /// How many jobs are in those queues. Each is there at most once.
    queued: usize,
    /// The queues that are set aside and wait for a helper, and how many others have one.
    aside: VecDeque<usize>,
    running_aside: usize,
    sleeping_task: Option<Waker>,
    /// How many helpers there are, how many have been asked for, and how many of those are at work.
    helpers: usize,
    helpers_wanted: usize,
    helpers_working: usize,
    is_stopped: bool,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<usize>,
    /// How much of its time slice the caller has used.
    worked: Duration,
    /// Until then, the queue is set aside whenever its turn comes.
    costly_until: Option<Instant>,
    is_aside: bool,
}

struct Job {
    queue: usize,
    /// A thread has it while it runs the job.
    work: Option<Work>,
    /// Whether it is in its queue, or will be when it has run.
    is_woken: bool,
}

struct Work {
    /// Not twice in a row, or a job whose queue is long would never do its work.
    may_step_aside: bool,
    future: BoxFuture<'static, ()>,
    waker: Waker,
}

struct JobWaker {
    shared: Arc<Shared>,
    job: usize,
}

impl FairExecutor {
    pub fn start() -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        Self::with_helpers((cores - 1).min(HELPERS_MAX))
    }

    fn with_helpers(count: usize) -> Self {
        let (shared, mut task) = (Arc::<Shared>::default(), JoinSet::new());
        shared.lock().helpers = count;
        task.spawn(shared.clone().lead());
        let start_helper = |_| {
            let (shared, runtime) = (shared.clone(), Handle::current());
            let thread = thread::Builder::new().name("api-helper".into());
            thread.spawn(move || shared.help(&runtime)).expect("a node can start its threads")
        };
        let helpers = (0..count).map(start_helper).collect();
        Self { shared, places: BTreeMap::new(), helpers, _task: task }
    }

    /// Nothing makes a job yield, so it must itself bound what it does in one poll.
    pub fn execute(&mut self, caller: Tenant, job: impl Future<Output = ()> + Send + 'static) {
        let future = Box::pin(task::coop::unconstrained(job));
        let mut state = self.shared.lock();
        let queue = *self.places.entry(caller).or_insert_with(|| {
            state.queues.push(Queue::default());
            state.queues.len() - 1
        });
        let job = state.jobs.vacant_key();
        let waker = Waker::from(Arc::new(JobWaker { shared: self.shared.clone(), job }));
        let work = Some(Work { may_step_aside: true, future, waker: waker.clone() });
        state.jobs.insert(Job { queue, work, is_woken: false });
        drop(state);
        waker.wake();
    }
}

impl Drop for FairExecutor {
    fn drop(&mut self) {
        self.shared.lock().is_stopped = true;
        self.shared.help_wanted.notify_all();
        self.helpers.drain(..).for_each(|helper| drop(helper.join()));
        // Dropping a job may wake another, which takes the lock.
        let jobs = std::mem::take(&mut self.shared.lock().jobs);
        drop(jobs);
    }
}

impl Shared {
    async fn lead(self: Arc<Self>) {
        loop {
            std::future::poll_fn(|context| self.run_slice(context)).await;
            task::yield_now().await;
        }
    }

    /// Runs jobs. It is ready if it has used up a time slice, and otherwise waits for more.
    fn run_slice(&self, context: &Context) -> Poll<()> {
        let (began, mut state) = (Instant::now(), self.lock());
        let (mut now, mut done) = (began, 0);
        while now < began + TIME_SLICE {
            self.find_turn(&mut state, now);
            let Some(next) = state.next() else {
                state.sleeping_task = Some(context.waker().clone());
                return Poll::Pending;
            };
            drop(state);
            (state, done) = (self.run(next, &mut now), done + 1);
        }
        let threads = 1 + state.helpers_wanted - state.running_aside;
        if state.helpers_wanted < state.helpers && state.queued >= done * threads {
            state.helpers_wanted += 1;
            drop(state);
            self.help_wanted.notify_one();
        }
        Poll::Ready(())
    }

    /// Moves on to a queue that may have its turn, and wakes helpers for those that are set aside.
    fn find_turn(&self, state: &mut State, now: Instant) {
        while let Some(&place) = state.turns.front() {
            let queue = &mut state.queues[place];
            if Some(now) < queue.costly_until {
                queue.is_aside = true;
                state.queued -= queue.jobs.len();
                state.aside.extend(state.turns.pop_front());
            } else if queue.worked >= TIME_SLICE {
                queue.worked = Duration::ZERO;
                state.turns.rotate_left(1);
            } else {
                break;
            }
        }
        while state.helpers_wanted < state.helpers.min(state.aside.len() + state.running_aside) {
            state.helpers_wanted += 1;
            self.help_wanted.notify_one();
        }
    }

    fn help(&self, runtime: &Handle) {
        let (_sockets_and_timers, mut state) = (runtime.enter(), self.lock());
        while !state.is_stopped {
            if state.helpers_working == state.helpers_wanted {
                state = self.help_wanted.wait(state).unwrap_or_else(PoisonError::into_inner);
                continue;
            }
            state.helpers_working += 1;
            let mut now = Instant::now();
            while !state.is_stopped {
                self.find_turn(&mut state, now);
                if let Some(place) = state.aside.pop_front() {
                    state = self.run_aside(state, place, &mut now);
                } else if let Some(next) = state.next() {
                    drop(state);
                    state = self.run(next, &mut now);
                } else {
                    break;
                }
            }
            state.helpers_working -= 1;
            state.helpers_wanted -= 1;
        }
    }

    /// Runs one job of a queue that is set aside, and returns the queue to the others.
    fn run_aside(
        &self,
        mut state: MutexGuard<'_, State>,
        place: usize,
        clock: &mut Instant,
    ) -> MutexGuard<'_, State> {
        state.running_aside += 1;
        // This helper may have queued a job again, which must not wait for it now.
        let task = if state.turns.is_empty() { None } else { state.sleeping_task.take() };
        let next = state.take_first_of(place);
        drop(state);
        task.into_iter().for_each(Waker::wake);
        let mut state = self.run(next, clock);
        state.running_aside -= 1;
        state.queues[place].is_aside = false;
        let left = state.queues[place].jobs.len();
        state.queued += left;
        state.turns.extend((left > 0).then_some(place));
        state
    }

    /// Polls a job, and charges its caller for the time since `clock`, which it moves on.
    fn run(&self, (key, mut work): (usize, Work), clock: &mut Instant) -> MutexGuard<'_, State> {
        MAY_STEP_ASIDE.set(work.may_step_aside);
        let cpu_before = recent_cpu_time(*clock);
        let polled = work.future.as_mut().poll(&mut Context::from_waker(&work.waker));
        let has_stepped_aside = MAY_STEP_ASIDE.take() != work.may_step_aside;
        work.may_step_aside = !has_stepped_aside;
        let work = polled.is_pending().then_some(work);
        let began = std::mem::replace(clock, Instant::now());
        let mut took = *clock - began;
        // If waits for a core counted, a hundredth of the time in them would set a busy caller aside for good.
        if took >= LONG_POLL {
            took = took.min(cpu_time().saturating_sub(cpu_before));
        }
        if has_stepped_aside {
            took = took.max(LONG_POLL);
        }
        let mut state = self.lock();
        let Some(job) = state.jobs.get_mut(key) else {
            drop((state, work));
            return self.lock();
        };
        job.work = work;
        let queue = job.queue;
        if job.work.is_none() {
            state.jobs.remove(key);
        } else if job.is_woken {
            state.enqueue(key, queue);
        }
        state.queues[queue].worked += *clock - began;
        if took >= LONG_POLL && state.helpers > 0 {
            let until = &mut state.queues[queue].costly_until;
            *until = Some(*clock + SET_ASIDE_MAX.min(took * SET_ASIDE_FACTOR)).max(*until);
        }
        state
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn enqueue(&mut self, job: usize, place: usize) {
        let queue = &mut self.queues[place];
        if !queue.is_aside {
            self.turns.extend(queue.jobs.is_empty().then_some(place));
            self.queued += 1;
        }
        queue.jobs.push_back(job);
    }

    fn next(&mut self) -> Option<(usize, Work)> {
        let place = *self.turns.front().filter(|_| !self.is_stopped)?;
        if self.queues[place].jobs.len() == 1 {
            self.turns.pop_front();
        }
        self.queued -= 1;
        Some(self.take_first_of(place))
    }

    fn take_first_of(&mut self, place: usize) -> (usize, Work) {
        let key = self.queues[place].jobs.pop_front().expect("an empty queue has no turn");
        self.jobs[key].is_woken = false;
        let mut work = self.jobs[key].work.take().expect("a job that runs is in no queue");
        work.may_step_aside &= self.helpers > 0 && !self.queues[place].is_aside;
        (key, work)
    }
}

impl Wake for JobWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    /// A finished job's waker may still fire. If another job has taken its slot, the extra poll is
    /// harmless.
    fn wake_by_ref(self: &Arc<Self>) {
        let mut state = self.shared.lock();
        let Some(job) = state.jobs.get_mut(self.job) else { return };
        if std::mem::replace(&mut job.is_woken, true) || job.work.is_none() {
            return;
        }
        let queue = job.queue;
        state.enqueue(self.job, queue);
        let task = state.sleeping_task.take();
        drop(state);
        task.into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tokio::sync::{mpsc, oneshot};

    use super::*;

    fn member(number: u64) -> Tenant {
        Tenant::Member(number.try_into().unwrap())
    }

    fn compute_for(time: Duration) {
        let end = cpu_time() + time;
        while cpu_time() < end {}
    }

    #[tokio::test]
    async fn a_caller_with_one_job_does_not_wait_for_all_of_anothers() {
        let mut executor = FairExecutor::with_helpers(0);
        let done = Arc::new(AtomicUsize::new(0));
        for done in std::iter::repeat_n(done.clone(), 10_000) {
            executor.execute(member(7), async move {
                // Otherwise the machine's speed would decide how many fit in a time slice.
                thread::sleep(TIME_SLICE / 100);
                done.fetch_add(1, Ordering::Relaxed);
            });
        }
        let (tell, told) = oneshot::channel();
        executor.execute(member(8), async move { _ = tell.send(done.load(Ordering::Relaxed)) });
        assert!(told.await.unwrap() <= 100);
    }

    #[tokio::test]
    async fn helpers_run_jobs_only_while_there_is_a_backlog() {
        let mut executor = FairExecutor::with_helpers(2);
        let mut threads_for = async |jobs: usize| {
            let (tell, mut told) = mpsc::unbounded_channel();
            for tell in std::iter::repeat_n(tell, jobs) {
                executor.execute(member(7), async move {
                    thread::sleep(TIME_SLICE);
                    tell.send(thread::current().id()).unwrap();
                });
            }
            let mut threads = HashSet::new();
            while let Some(thread) = told.recv().await {
                threads.insert(thread);
            }
            threads
        };
        assert_eq!(threads_for(1).await, [thread::current().id()].into());
        assert_eq!(threads_for(3_000).await.len(), 3);
    }

    /// To the executor, a sleep looks like a wait for a core.
    #[tokio::test]
    async fn a_caller_is_not_set_aside_for_time_in_which_its_polls_did_not_run() {
        let mut executor = FairExecutor::with_helpers(1);
        for _ in 0..10 {
            let (tell, told) = oneshot::channel();
            executor.execute(member(7), async move {
                thread::sleep(Duration::from_millis(20));
                tell.send(()).unwrap();
            });
            told.await.unwrap();
        }
        let costly_until = executor.shared.lock().queues[0].costly_until;
        assert!(costly_until < Some(Instant::now() + Duration::from_secs(1)), "it is set aside");
    }

    #[tokio::test]
    async fn one_callers_backlog_of_short_polls_runs_on_several_threads_at_once() {
        let (mut executor, running) =
            (FairExecutor::with_helpers(2), Arc::new(AtomicUsize::new(0)));
        let (tell, mut told) = mpsc::channel(1);
        for (tell, running) in std::iter::repeat_n((tell, running), 100) {
            let poll = move |context: &mut Context| {
                if running.fetch_add(1, Ordering::SeqCst) == 2 {
                    _ = tell.try_send(());
                }
                thread::sleep(TIME_SLICE);
                running.fetch_sub(1, Ordering::SeqCst);
                context.waker().wake_by_ref();
                Poll::Pending
            };
            executor.execute(member(7), std::future::poll_fn(poll));
        }
        tokio::time::timeout(Duration::from_secs(60), told.recv()).await.unwrap().unwrap();
    }

    /// Each pair of jobs wakes the other, often while that is still running on another thread.
    #[tokio::test]
    async fn no_wake_up_is_lost_between_threads() {
        let (mut executor, mut ends) = (FairExecutor::with_helpers(3), Vec::new());
        for pair in 1..=500 {
            let ((ask, mut asked), (answer, mut answered)) = (mpsc::channel(1), mpsc::channel(1));
            let (tell, told) = oneshot::channel();
            executor.execute(member(pair), async move {
                while asked.recv().await.is_some() && answer.send(()).await.is_ok() {}
            });
            executor.execute(member(pair), async move {
                for round in 0..200 {
                    ask.send(()).await.unwrap();
                    answered.recv().await.unwrap();
                    std::hint::black_box(vec![1_u8; 10_000]);
                    if round == pair {
                        compute_for(LONG_POLL);
                    }
                }
                tell.send(()).unwrap();
            });
            ends.push(told);
        }
        let all = futures_util::future::try_join_all(ends);
        tokio::time::timeout(Duration::from_secs(60), all).await.unwrap().unwrap();
    }

    /// The runtime's thread also watches the sockets, and hands out the node's replies.
    #[tokio::test]
    async fn a_caller_whose_polls_are_all_long_holds_up_nobody_else() {
        let (mut executor, mut held_up) = (FairExecutor::with_helpers(3), 0);
        for _ in 0..10 {
            let (tell, told) = oneshot::channel();
            executor.execute(member(7), async move {
                compute_for(Duration::from_millis(20));
                tell.send(thread::current().id()).unwrap();
            });
            held_up += usize::from(told.await.unwrap() == thread::current().id());
        }
        assert!(held_up <= 1, "{held_up} long polls hold up the runtime's thread");
    }

    #[tokio::test]
    async fn a_caller_whose_polls_are_long_takes_one_thread_however_many_jobs_it_has() {
        let (mut executor, running) = (FairExecutor::with_helpers(3), Arc::new(Mutex::new(())));
        let (tell, mut told) = mpsc::unbounded_channel();
        for (tell, running) in std::iter::repeat_n((tell, running), 8) {
            executor.execute(member(7), async move {
                let alone = running.try_lock();
                compute_for(Duration::from_millis(30));
                tell.send(alone.is_ok()).unwrap();
            });
        }
        for _ in 0..8 {
            assert_eq!(told.recv().await, Some(true));
        }
    }

    #[tokio::test]
    async fn a_job_that_steps_aside_does_its_work_next_time_however_long_it_has_waited() {
        let (mut executor, (tell, told)) = (FairExecutor::with_helpers(1), oneshot::channel());
        executor.execute(member(7), async move {
            let first = steps_aside();
            // A long queue of the caller's other jobs takes this long.
            tokio::time::sleep(LONG_POLL * SET_ASIDE_FACTOR * 2).await;
            tell.send([first, steps_aside()]).unwrap();
        });
        assert_eq!(told.await.unwrap(), [true, false]);
    }
}
