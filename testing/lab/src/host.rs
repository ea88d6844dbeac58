//! Records what the machine under a lab does, so that a stall can be set beside it.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use procfs::{CurrentSI, KernelStats};

const INTERVAL: Duration = Duration::from_millis(50);

/// The machine's counters at one moment.
#[derive(Clone, Debug)]
pub struct HostSample {
    pub at: Duration,
    /// For each core, how long it has been ready to run while a hypervisor ran something else.
    pub stolen: Vec<Duration>,
    /// What all processes have sent to the disks.
    pub bytes_written: u64,
}

/// Takes samples for as long as `goes_on` returns true. Their times count from `start`.
pub fn sample_host(start: Instant, goes_on: impl Fn() -> bool) -> Result<Vec<HostSample>> {
    let mut samples = Vec::new();
    while goes_on() {
        let cores = KernelStats::current()?.cpu_time;
        samples.push(HostSample {
            at: start.elapsed(),
            stolen: cores.iter().map(|core| core.steal_duration().unwrap_or_default()).collect(),
            bytes_written: procfs::vmstat()?.get("pgpgout").map_or(0, |&kib| (kib as u64) << 10),
        });
        thread::sleep(INTERVAL);
    }
    Ok(samples)
}
