//! The threads on which a node's replicas execute side by side. They sleep unless the node replays a
//! log, opens accounts in bulk or has fallen behind.

use std::num::NonZeroUsize;
use std::sync::LazyLock;

use node::Chore;
use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// With the caller's thread, that is one for each partition of a usual cluster, and two to spare.
const THREADS_MAX: usize = 7;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let pool = ThreadPoolBuilder::new().num_threads((cores - 1).clamp(1, THREADS_MAX));
    let pool = pool.thread_name(|number| format!("execution-{number}")).build();
    pool.expect("the system has room for a few threads")
});

pub(crate) fn run_side_by_side(mut chores: Vec<Chore>) {
    let own = chores.pop();
    POOL.in_place_scope(|scope| {
        chores.into_iter().for_each(|chore| scope.spawn(|_| chore()));
        own.into_iter().for_each(|chore| chore());
    });
}
