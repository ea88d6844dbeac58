//! How many lanes send a stream, how much each may have in hand, and how long they wait for a
//! cluster.

use std::ops::Range;
use std::thread;
use std::time::Duration;

/// Leaves a lane idle most of the time.
const TRANSFERS_PER_WORKER: u64 = 10_000;
pub(crate) const OUTAGE_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Clone, Debug)]
pub struct Pace {
    pub(crate) workers: usize,
    /// The most jobs that one lane has in hand.
    pub(crate) window: usize,
    /// With no job ending for this long, the cluster is taken to be down for good.
    pub(crate) give_up_after: Duration,
    /// A job that is due in this span, and is refused for want of room, is put off.
    pub(crate) surge: Range<Duration>,
}

impl Pace {
    /// Keeps to the schedule through a stall as long as a client's timeout.
    pub fn open_loop(rate: u64) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let workers = (rate.div_ceil(TRANSFERS_PER_WORKER) as usize).min(cores / 4).max(1);
        let window = (4 * rate as usize / workers).clamp(1 << 12, 1 << 17);
        Self { workers, window, give_up_after: OUTAGE_TIMEOUT, surge: Range::default() }
    }

    pub fn with_surge(self, surge: Range<Duration>) -> Self {
        Self { surge, ..self }
    }

    /// The same, where no node needs the cores.
    pub fn on_own_machine(rate: u64) -> Self {
        let (usual, cores) =
            (Self::open_loop(rate), thread::available_parallelism().map_or(1, usize::from));
        let workers =
            (rate.div_ceil(TRANSFERS_PER_WORKER) as usize).min(cores * 5 / 8).max(usual.workers);
        Self { workers, ..usual }
    }

    /// Outlasts any outage.
    pub fn for_ever(self) -> Self {
        Self { give_up_after: Duration::MAX, ..self }
    }

    /// As fast as the cluster answers, without flooding it.
    pub fn closed_loop() -> Self {
        Self { window: 1 << 10, ..Self::open_loop(8 * TRANSFERS_PER_WORKER) }
    }
}
