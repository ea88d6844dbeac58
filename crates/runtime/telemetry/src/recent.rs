//! Keeps per-second statistics for the last five minutes, so that a console that has just been
//! opened can show them.
//!
//! Latencies are kept as histogram counts, because counts can be summed over nodes and percentiles
//! cannot.

use std::collections::VecDeque;
use std::path::Path;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus::core::Metric;
use prometheus::register_int_gauge;
use serde::Serialize;
use service::Status;

use crate::calls::{Answer, BOUNDS_MS, COUNTS};
use crate::hottest::{self, Hot, Sample};
use crate::log::{self, Event};
use crate::unix_time;

const SECONDS_KEPT: usize = 300;
const SECONDS_SAMPLED: usize = 5;

static SECONDS: Mutex<VecDeque<Second>> = Mutex::new(VecDeque::new());
static SAMPLES: Mutex<VecDeque<Vec<Sample>>> = Mutex::new(VecDeque::new());

/// One node's part of what the console shows.
#[derive(Serialize)]
pub struct Recent {
    status: Box<Status>,
    now_ms: u64,
    bounds_ms: &'static [u16],
    seconds: Vec<Second>,
    hottest: Vec<Hot>,
    events: Vec<Event>,
}

impl Recent {
    /// Keeps only what says nothing of any account.
    pub fn without_accounts(mut self) -> Self {
        self.hottest.clear();
        self.events.retain(|event| !event.names_an_account());
        self
    }
}

/// The calls that this node answered in the second that began at the Unix time `at`.
#[derive(Clone, Default, Serialize)]
struct Second {
    at: u64,
    settled: u64,
    declined: u64,
    retry: u64,
    reads: u64,
    /// A cumulative histogram: for each bound, and then for infinity, the number of transfers that
    /// took no longer than that.
    within: Vec<u64>,
}

impl Second {
    fn all_so_far() -> Self {
        let times = COUNTS.transfer_time.metric();
        let times = times.get_histogram();
        let within = times.get_bucket().iter().map(|bucket| bucket.cumulative_count());
        Self {
            at: unix_time().as_secs(),
            settled: COUNTS.transfers(Answer::Settled).get(),
            declined: COUNTS.transfers(Answer::Declined).get(),
            retry: COUNTS.transfers(Answer::Retry).get(),
            reads: COUNTS.read_time.get_sample_count(),
            within: within.chain([times.get_sample_count()]).collect(),
        }
    }

    fn until(self, later: &Self) -> Self {
        Self {
            at: self.at,
            settled: later.settled - self.settled,
            declined: later.declined - self.declined,
            retry: later.retry - self.retry,
            reads: later.reads - self.reads,
            within: later
                .within
                .iter()
                .zip(self.within)
                .map(|(later, before)| later - before)
                .collect(),
        }
    }
}

/// Records the statistics at the end of every second, and never returns. `data` is the node's data
/// directory.
pub fn record_every_second(data: &Path, certificate_expiry: impl Fn() -> Option<i64>) {
    let gauge = |name, help| register_int_gauge!(name, help).expect("the name is unique");
    let free = gauge("meridian_disk_free_bytes", "Free space on the data directory's disk.");
    let size = gauge("meridian_disk_size_bytes", "The size of the disk of the data directory.");
    let expiry = gauge(
        "meridian_certificate_expiry_seconds",
        "When this node's certificate expires, in Unix time.",
    );
    let mut before = Second::all_so_far();
    loop {
        if let Ok(disk) = rustix::fs::statvfs(data) {
            free.set(disk.f_bavail.saturating_mul(disk.f_frsize) as i64);
            size.set(disk.f_blocks.saturating_mul(disk.f_frsize) as i64);
        }
        if let Some(at) = certificate_expiry() {
            expiry.set(at);
        }
        std::thread::sleep(Duration::from_secs(1) - Duration::new(0, unix_time().subsec_nanos()));
        let now = Second::all_so_far();
        keep(&SECONDS, SECONDS_KEPT, before.until(&now));
        keep(&SAMPLES, SECONDS_SAMPLED, hottest::take_samples());
        before = now;
    }
}

fn keep<T>(latest: &Mutex<VecDeque<T>>, most: usize, newest: T) {
    let mut latest = latest.lock();
    if latest.len() == most {
        latest.pop_front();
    }
    latest.push_back(newest);
}

/// Returns this node's statistics and events since the Unix time `since`.
pub fn recent(status: Box<Status>, since: u64) -> Recent {
    let samples = SAMPLES.lock().clone();
    Recent {
        status,
        now_ms: unix_time().as_millis() as u64,
        bounds_ms: &BOUNDS_MS,
        seconds: SECONDS.lock().iter().filter(|second| second.at >= since).cloned().collect(),
        hottest: hottest::rank(samples.iter().flatten(), samples.len()),
        events: log::events_since(since),
    }
}
