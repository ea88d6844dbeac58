//! Keeps the process off the CPU core that handles the disk's interrupts.
//!
//! A disk with a single queue completes every request on one core. On a virtual machine that can
//! use half of the core, and Linux may still leave a busy thread there for seconds. If that thread
//! is the event loop, the node falls behind.

use rustix::thread::{sched_getaffinity, sched_setaffinity};

/// On a machine with fewer cores than this, giving one up would cost too much.
const CORES_MIN: u32 = 16;

/// Removes the disk's core from this thread's CPU affinity. Call it before any other thread starts,
/// because threads inherit the affinity. A failure is ignored, since it only costs speed.
pub fn avoid_disk_interrupt_core() {
    let counts = std::fs::read_to_string("/proc/softirqs").unwrap_or_default();
    if let (Some(core), Ok(mut allowed)) = (core_of_the_disk(&counts), sched_getaffinity(None))
        && allowed.count() >= CORES_MIN
    {
        allowed.unset(core);
        let _ = sched_setaffinity(None, &allowed);
    }
}

/// Returns the core that has completed more than half of all block requests, if there is one.
fn core_of_the_disk(counts: &str) -> Option<usize> {
    let row = counts.lines().find_map(|line| line.trim_start().strip_prefix("BLOCK:"))?;
    let completions: Vec<u64> =
        row.split_whitespace().map(str::parse).collect::<Result<_, _>>().ok()?;
    let all: u64 = completions.iter().sum();
    completions.iter().take(rustix::thread::CpuSet::MAX_CPU).position(|&own| own > all / 2)
}

#[cfg(test)]
mod tests {
    use super::core_of_the_disk;

    #[test]
    fn only_a_core_that_serves_the_disk_alone_is_given_up() {
        let counts = |row| format!("     CPU0 CPU1 CPU2\n TIMER: 900 1 1\n BLOCK: {row}\n");
        assert_eq!(core_of_the_disk(&counts("3 0 700")), Some(2));
        assert_eq!(core_of_the_disk(&counts("300 200 400")), None);
        assert_eq!(core_of_the_disk(&counts("0 0 0")), None);
        assert_eq!(core_of_the_disk(""), None);
    }
}
