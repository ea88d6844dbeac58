//! Shares the API's threads fairly among callers, however many tasks each caller has.
//!
//! Tokio takes tasks in turn, and each HTTP/2 request is one. A member with 6,000 requests in hand
//! would get 6,000 turns to another's one, even if all were refused. So a caller's connections and
//! requests are run by a clerk of its own, which is a single task and soon gives way.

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

/// How long a clerk works before it lets the others, and the sockets, have their turn.
const TURN: Duration = Duration::from_micros(200);

/// Every caller's clerks. Dropping it ends them, and all their jobs.
#[derive(Default)]
pub(crate) struct Executors {
    by_caller: BTreeMap<Caller, VecDeque<FairExecutor>>,
    at_work: JoinSet<()>,
}

impl Executors {
    /// A caller has up to one for each thread, so that it can use them all when nobody else does.
    pub fn next_for(&mut self, caller: Caller) -> FairExecutor {
        let own = self.by_caller.entry(caller).or_default();
        if own.len() < Handle::current().metrics().num_workers() {
            let (sender, notes) = mpsc::unbounded_channel();
            self.at_work.spawn(FairExecutor(sender.clone()).work(notes));
            own.push_front(FairExecutor(sender));
        }
        let next = own[0].clone();
        own.rotate_left(1);
        next
    }
}

/// Its queue holds each job at most once, and the limits on connections and requests bound the
/// jobs.
#[derive(Clone)]
pub(crate) struct FairExecutor(UnboundedSender<Note>);

enum Note {
    New(BoxFuture<'static, ()>),
    Woken(usize),
}

struct TaskWaker {
    job: usize,
    has_rung: AtomicBool,
    clerk: FairExecutor,
}

impl FairExecutor {
    async fn work(self, mut notes: UnboundedReceiver<Note>) {
        let (mut jobs, mut worked) = (Slab::new(), Duration::ZERO);
        while let Some(note) = notes.recv().await {
            let began = Instant::now();
            let job = match note {
                Note::Woken(job) => job,
                Note::New(future) => {
                    let (job, clerk) = (jobs.vacant_key(), self.clone());
                    let bell = Arc::new(TaskWaker { job, has_rung: false.into(), clerk });
                    jobs.insert((future, Waker::from(bell.clone()), bell))
                }
            };
            // The bell of a job that has ended may still ring. Polling its successor does no harm.
            let Some((future, waker, bell)) = jobs.get_mut(job) else { continue };
            bell.has_rung.swap(false, Ordering::AcqRel);
            if future.as_mut().poll(&mut Context::from_waker(waker)).is_ready() {
                drop(jobs.remove(job));
            }
            worked += began.elapsed();
            if worked >= TURN {
                worked = Duration::ZERO;
                tokio::task::yield_now().await;
            }
        }
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for FairExecutor {
    fn execute(&self, job: F) {
        let _ = self.0.send(Note::New(Box::pin(job)));
    }
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.has_rung.swap(true, Ordering::AcqRel) {
            let _ = self.clerk.0.send(Note::Woken(self.job));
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
        let mut staff = Executors::default();
        let [flood, modest] =
            [7, 8].map(|it| staff.next_for(Caller::Member(it.try_into().unwrap())));
        let done = Arc::new(AtomicUsize::new(0));
        for done in std::iter::repeat_n(done.clone(), 10_000) {
            flood.execute(async move { _ = done.fetch_add(1, Ordering::Relaxed) });
        }
        let (tell, told) = tokio::sync::oneshot::channel();
        modest.execute(async move { _ = tell.send(done.load(Ordering::Relaxed)) });
        assert!(told.await.unwrap() < 1_000);
    }
}
