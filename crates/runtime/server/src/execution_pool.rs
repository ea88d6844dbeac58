//! The threads on which a node's replicas execute side by side. They sleep unless the node replays a
//! log, opens accounts in bulk or has fallen behind.
//!
//! The caller works through the list too, and waits only for what a helper has begun. On a machine with
//! no core to spare, it therefore does nearly everything itself, and is no slower than one thread. A
//! library's scoped pool would make it wait until each helper had been given a core.

use std::num::NonZeroUsize;
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard};

use node::Chore;

/// With the caller's thread, that is one for each partition of a usual cluster, and two to spare.
const HELPERS_MAX: usize = 7;
const UNPOISONED: &str = "a panic ends the process";

static POOL: LazyLock<Arc<Pool<Chore>>> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    Pool::start((cores - 1).min(HELPERS_MAX), Chore::run)
});

/// Only the process's one execution stage may call it.
pub(crate) fn run_side_by_side(chores: Vec<Chore>) -> Vec<Chore> {
    POOL.run_all(chores)
}

struct Pool<T> {
    run: fn(T) -> T,
    lists: Mutex<Lists<T>>,
    has_work: Condvar,
    has_result: Condvar,
}

struct Lists<T> {
    waiting: Vec<T>,
    done: Vec<T>,
}

impl<T: Send + 'static> Pool<T> {
    fn start(helpers: usize, run: fn(T) -> T) -> Arc<Self> {
        let lists = Mutex::new(Lists { waiting: Vec::new(), done: Vec::new() });
        let pool =
            Arc::new(Self { run, lists, has_work: Condvar::new(), has_result: Condvar::new() });
        for number in 0..helpers {
            let pool = pool.clone();
            crate::spawn(&format!("execution-{number}"), move || {
                loop {
                    drop(pool.has_work.wait_while(pool.lock(), |it| it.waiting.is_empty()));
                    pool.work();
                    pool.has_result.notify_one();
                }
            });
        }
        pool
    }

    fn run_all(&self, chores: Vec<T>) -> Vec<T> {
        let count = chores.len();
        self.lock().waiting = chores;
        self.work();
        let lists = self.has_result.wait_while(self.lock(), |it| it.done.len() < count);
        std::mem::take(&mut lists.expect(UNPOISONED).done)
    }

    fn work(&self) {
        while let Some(chore) = self.take() {
            let done = (self.run)(chore);
            self.lock().done.push(done);
        }
    }

    /// Whoever leaves a chore behind wakes one more helper, so short chores wake few.
    fn take(&self) -> Option<T> {
        let mut lists = self.lock();
        let (chore, is_last) = (lists.waiting.pop(), lists.waiting.is_empty());
        drop(lists);
        if !is_last {
            self.has_work.notify_one();
        }
        chore
    }

    fn lock(&self) -> MutexGuard<'_, Lists<T>> {
        self.lists.lock().expect(UNPOISONED)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn every_chore_runs_once_with_any_number_of_helpers() {
        for helpers in [0, 1, 7] {
            let pool = Pool::start(helpers, |number: usize| number + 1);
            for len in (0..9).cycle().take(2_000) {
                let mut done = pool.run_all((0..len).collect());
                done.sort_unstable();
                assert!(done.into_iter().eq(1..=len));
            }
        }
    }

    #[test]
    fn long_chores_all_run_at_the_same_time() {
        let pool = Pool::start(5, |all_have_begun: Arc<Barrier>| {
            all_have_begun.wait();
            all_have_begun
        });
        for _ in 0..20 {
            let barrier = Arc::new(Barrier::new(6));
            assert_eq!(pool.run_all(vec![barrier; 6]).len(), 6);
        }
    }
}
