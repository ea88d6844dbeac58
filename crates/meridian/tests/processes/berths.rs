//! Gives each test's lab cores and loopback addresses that no other test's lab has meanwhile.
//!
//! A node that gets no processor for 130 ms is taken for dead, so one lab's burst must not starve
//! another. And a lab that is down cannot keep others from its ports. The number of berths also limits
//! how many labs run at once.

use std::sync::{Condvar, LazyLock, Mutex};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// An idle lab uses half a core, and one under a light load about one. The rest is slack for bursts.
const CORES_PER_BERTH: usize = 4;
/// A machine that is replaced moves to the next network, so each berth has several.
const NETWORKS_PER_BERTH: usize = 8;
/// The first networks are left to labs that are in no berth.
const BERTHS_MAX: usize = 256 / NETWORKS_PER_BERTH - 1;

/// The cores of the whole process. A test's own thread may be confined already.
static ALL_CORES: LazyLock<CpuSet> =
    LazyLock::new(|| sched_getaffinity(Some(rustix::process::getpid())).unwrap());
static FREE: LazyLock<Mutex<Vec<usize>>> = LazyLock::new(|| Mutex::new((0..count()).collect()));
static RELEASED: Condvar = Condvar::new();

fn count() -> usize {
    (ALL_CORES.count() as usize).div_ceil(CORES_PER_BERTH).min(BERTHS_MAX)
}

pub struct Berth {
    number: usize,
    /// The cores that the test's thread gets back at the end.
    earlier_cores: Option<CpuSet>,
}

impl Berth {
    pub fn wait() -> Self {
        let mut free = RELEASED.wait_while(FREE.lock().unwrap(), |free| free.is_empty()).unwrap();
        Self { number: free.pop().unwrap(), earlier_cores: None }
    }

    /// Keeps this thread, and every thread and process that it starts, on the berth's cores.
    pub fn confine_this_thread(mut self) -> Self {
        let all = (0..CpuSet::MAX_CPU).filter(|&core| ALL_CORES.is_set(core));
        let mut own = CpuSet::new();
        all.skip(self.number).step_by(count()).for_each(|core| own.set(core));
        self.earlier_cores = Some(sched_getaffinity(None).unwrap());
        sched_setaffinity(None, &own).unwrap();
        self
    }

    /// The value for [`lab::NETWORK_VARIABLE`].
    pub fn network(&self) -> usize {
        (self.number + 1) * NETWORKS_PER_BERTH
    }
}

impl Drop for Berth {
    fn drop(&mut self) {
        if let Some(cores) = &self.earlier_cores {
            sched_setaffinity(None, cores).unwrap();
        }
        FREE.lock().unwrap().push(self.number);
        RELEASED.notify_one();
    }
}
