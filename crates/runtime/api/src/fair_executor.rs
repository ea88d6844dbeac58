//! Shares the API's threads fairly among callers, however many tasks each caller has.
//!
//! Tokio schedules tasks round-robin, and each HTTP/2 request is a task. A member with 6,000
//! requests in flight would be polled 6,000 times as often as a member with one, even if all its
//! requests were being refused. To prevent that, each caller's connections and requests run inside
//! the caller's own executors. An executor is a single Tokio task, which yields after a short time
//! slice.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use service::Caller;
use slab::Slab;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::task::JoinSet;

/// How long an executor runs before it yields to other executors and to the I/O driver.
const TIME_SLICE: Duration = Duration::from_micros(200);

/// All callers' executors. Dropping this stops them and all their jobs.
#[derive(Default)]
pub(crate) struct Executors {
    by_caller: BTreeMap<Caller, VecDeque<FairExecutor>>,
    tasks: JoinSet<()>,
}

impl Executors {
    /// Returns one of the caller's executors, in rotation. A caller has up to one for each worker
    /// thread, so that it can use every thread when no one else needs them.
    pub fn next_for(&mut self, caller: Caller) -> FairExecutor {
        let own = self.by_caller.entry(caller).or_default();
        if own.len() < Handle::current().metrics().num_workers() {
            let (sender, messages) = mpsc::unbounded_channel();
            self.tasks.spawn(FairExecutor(sender.clone()).work(messages));
            own.push_front(FairExecutor(sender));
        }
        let next = own[0].clone();
        own.rotate_left(1);
        next
    }
}

/// A handle to one executor. Its queue is bounded in practice, because it holds each job at most
/// once, and the limits on connections and requests bound the number of jobs.
#[derive(Clone)]
pub(crate) struct FairExecutor(UnboundedSender<Message>);

enum Message {
    New(BoxFuture<'static, ()>),
    Woken(usize),
}

struct TaskWaker {
    job: usize,
    is_queued: AtomicBool,
    executor: FairExecutor,
}

impl FairExecutor {
    async fn work(self, mut messages: UnboundedReceiver<Message>) {
        let (mut jobs, mut worked) = (Slab::new(), Duration::ZERO);
        while let Some(message) = messages.recv().await {
            let began = Instant::now();
            let job = match message {
                Message::Woken(job) => job,
                Message::New(future) => {
                    let (job, executor) = (jobs.vacant_key(), self.clone());
                    let state = Arc::new(TaskWaker { job, is_queued: false.into(), executor });
                    jobs.insert((future, Waker::from(state.clone()), state))
                }
            };
            // A finished job's waker may still fire. If another job has taken its slot, the extra
            // poll is harmless.
            let Some((future, waker, state)) = jobs.get_mut(job) else { continue };
            state.is_queued.swap(false, Ordering::AcqRel);
            if future.as_mut().poll(&mut Context::from_waker(waker)).is_ready() {
                drop(jobs.remove(job));
            }
            worked += began.elapsed();
            if worked >= TIME_SLICE {
                worked = Duration::ZERO;
                tokio::task::yield_now().await;
            }
        }
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for FairExecutor {
    fn execute(&self, job: F) {
        let _ = self.0.send(Message::New(Box::pin(job)));
    }
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::AcqRel) {
            let _ = self.executor.0.send(Message::Woken(self.job));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use hyper::rt::Executor;

    use super::*;

    #[tokio::test]
    async fn a_caller_with_one_job_does_not_wait_for_all_of_anothers() {
        let mut executors = Executors::default();
        let [flood, small] =
            [7, 8].map(|it| executors.next_for(Caller::Member(it.try_into().unwrap())));
        let done = Arc::new(AtomicUsize::new(0));
        for done in std::iter::repeat_n(done.clone(), 10_000) {
            flood.execute(async move { _ = done.fetch_add(1, Ordering::Relaxed) });
        }
        let (tell, told) = tokio::sync::oneshot::channel();
        small.execute(async move { _ = tell.send(done.load(Ordering::Relaxed)) });
        assert!(told.await.unwrap() < 1_000);
    }
}
