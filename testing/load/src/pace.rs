//! How many workers send a stream, how many jobs each may have pending, and how long they wait for
//! a cluster that does not answer.

use std::ops::Range;
use std::thread;
use std::time::Duration;

use crate::shape::share;
use crate::{Protocol, Shape};

/// Transfers a second for each worker. At this rate a worker is idle most of the time.
const TRANSFERS_PER_WORKER: u64 = 10_000;
/// Beyond a fifth of the cores, a further worker is started only for this many. Each draws the whole stream and
/// wakes for itself, which takes CPU from the nodes, and makes all the workers later.
const TRANSFERS_PER_BUSY_WORKER: u64 = 25_000;
pub(crate) const OUTAGE_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Clone, Debug)]
pub struct Pace {
    pub(crate) workers: usize,
    /// The most jobs that one worker may have pending.
    pub(crate) window: usize,
    /// If no job ends for this long, the cluster is assumed to be down for good.
    pub(crate) give_up_after: Duration,
    /// A job that is due in this span, and is refused as overloaded, as rate limited or for lack of
    /// space, is put off.
    pub(crate) surge: Range<Duration>,
    /// The workers also send the payees' answers to the holds that [`crate::Readers`] find in the feeds.
    pub(crate) has_payees: bool,
}

impl Pace {
    /// Returns the rate of the contract workload over gRPC that gives the workers as much to do as
    /// this traffic. It is never less than `rate`.
    pub fn equivalent_rate(rate: u64, shape: Shape, protocol: Protocol) -> u64 {
        let requests = |shape: Shape| {
            let others = [shape.reads_percent, shape.lookups_percent, shape.resubmissions_percent];
            let steps = if shape.confirmed { 2.0 } else { 1.0 };
            steps + others.map(share).iter().sum::<f64>() + share(shape.hedged_percent)
        };
        let cost = if protocol == Protocol::Grpc { 1.0 } else { 2.0 };
        (rate as f64 * cost * (requests(shape) / requests(Shape::CONTRACT)).max(1.0)) as u64
    }

    /// Sends on schedule. The window is sized to keep doing that through a stall as long as a
    /// client's timeout.
    pub fn open_loop(rate: u64) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let [idle, busy] =
            [TRANSFERS_PER_WORKER, TRANSFERS_PER_BUSY_WORKER].map(|it| rate.div_ceil(it) as usize);
        let workers = idle.min(cores / 5).max(busy).min(cores * 3 / 8).max(1);
        let window = (4 * rate as usize / workers).clamp(1 << 12, 1 << 17);
        Self {
            workers,
            window,
            give_up_after: OUTAGE_TIMEOUT,
            surge: Range::default(),
            has_payees: false,
        }
    }

    pub fn with_surge(self, surge: Range<Duration>) -> Self {
        Self { surge, ..self }
    }

    pub fn with_payees(self, has_payees: bool) -> Self {
        Self { has_payees, ..self }
    }

    /// Like `open_loop`, but uses more cores, for a machine that runs no node.
    pub fn on_own_machine(rate: u64) -> Self {
        let (usual, cores) =
            (Self::open_loop(rate), thread::available_parallelism().map_or(1, usize::from));
        let workers =
            (rate.div_ceil(TRANSFERS_PER_WORKER) as usize).min(cores * 5 / 8).max(usual.workers);
        Self { workers, ..usual }
    }

    /// Never gives up on the cluster.
    pub fn for_ever(self) -> Self {
        Self { give_up_after: Duration::MAX, ..self }
    }

    /// Sends as fast as the cluster answers, with a small window so as not to overload it.
    pub fn closed_loop() -> Self {
        Self { window: 1 << 10, ..Self::open_loop(8 * TRANSFERS_PER_WORKER) }
    }
}
