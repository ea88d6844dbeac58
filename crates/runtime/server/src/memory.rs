//! Watches the node's memory: it reports the heap, returns a lasting surplus, and sizes the ID filters.
//!
//! The allocator keeps what is freed, because touching fresh pages stalls a thread. Left at that, a node would
//! stay as large as it has ever been, and would still creep upwards: each thread looks for free memory from
//! another place, and so in time touches all that the allocator has reserved.

use std::thread;
use std::time::Duration;

use config::Cluster;
use store::Store;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

const SAMPLE_GAP: Duration = Duration::from_secs(1);
/// Memory is a surplus only if the heap has not needed it in this many samples. That is longer than the time
/// between checkpoints under load, whose buffers should not be returned and then touched again.
const SAMPLES_PER_PERIOD: u32 = 60;
/// The allocator may keep this much beyond the heap, or a quarter of the heap if that is more.
const SURPLUS_MIN: u64 = 256 << 20;
/// Unless the cluster file says otherwise, the filters begin with this much, which is enough for 270 million IDs.
const FIRST_FILTER_BYTES: u64 = 512 << 20;

/// The memory for the ID index's filters, until [`watch`] knows how much the rest of the node needs.
pub fn first_filter_bytes(cluster: &Cluster) -> u64 {
    cluster.filter_bytes().unwrap_or(FIRST_FILTER_BYTES)
}

/// Runs for ever. It leaves the filters' memory alone if the cluster file has set that.
pub fn watch(store: &Store, sizes_filters: bool) {
    let (mut process, mut surplus, mut rest_peak) = (Process::read(), Surplus::default(), 0);
    loop {
        let mut heap_peak = 0;
        for _ in 0..SAMPLES_PER_PERIOD {
            let (heap, filters) = (heap_bytes(), store.filter_bytes());
            telemetry::note_memory(heap, filters);
            heap_peak = heap_peak.max(heap);
            rest_peak = rest_peak.max(heap.saturating_sub(filters));
            if let Some(process) = process.filter(|_| sizes_filters) {
                store.allow_filter_bytes(filter_share(process.limit, rest_peak));
            }
            thread::sleep(SAMPLE_GAP);
        }
        process = Process::read();
        if let Some(before) = process.filter(|it| surplus.is_due(it.resident, heap_peak)) {
            mimalloc::collect(true);
            let resident = Process::read().map_or(0, |it| it.resident);
            surplus.note_return(resident, heap_peak);
            let mib = before.resident.saturating_sub(resident) >> 20;
            tracing::info!(mib, "returned unused memory to the operating system");
        }
    }
}

/// Half of what the rest of the node has never needed. The other half is for its next peak, and for the
/// operating system's cache.
fn filter_share(limit: u64, rest_peak: u64) -> u64 {
    limit.saturating_sub(rest_peak) / 2
}

/// What is allocated and not yet freed, to within a few megabytes for each thread.
fn heap_bytes() -> u64 {
    let statistics = mimalloc::stats_json();
    let statistics: Option<serde_json::Value> =
        statistics.and_then(|it| serde_json::from_str(it.as_str()).ok());
    statistics.and_then(|it| it["allocated"]["current"].as_u64()).unwrap_or(0)
}

#[derive(Clone, Copy)]
struct Process {
    resident: u64,
    /// The machine's memory, or that of its container or its service if that is less.
    limit: u64,
}

impl Process {
    fn read() -> Option<Self> {
        let (mut system, me) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
        let wanted = ProcessRefreshKind::nothing().without_tasks().with_memory();
        system.refresh_memory();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[me]), false, wanted);
        let process = system.process(me)?;
        let limit = process.cgroup_limits().map_or(system.total_memory(), |it| it.total_memory);
        Some(Self { resident: process.memory(), limit })
    }
}

/// Decides when the allocator holds too much beyond the heap.
#[derive(Default)]
struct Surplus {
    /// The least surplus since the last return. That much lies between live objects, or is no heap at all, so
    /// asking for it again would only cost the pages that are about to be reused.
    kept: u64,
}

impl Surplus {
    fn is_due(&mut self, resident: u64, heap_peak: u64) -> bool {
        let surplus = resident.saturating_sub(heap_peak);
        self.kept = self.kept.min(surplus);
        surplus > self.kept + SURPLUS_MIN.max(heap_peak / 4)
    }

    fn note_return(&mut self, resident: u64, heap_peak: u64) {
        self.kept = resident.saturating_sub(heap_peak);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_surplus_is_returned_once_it_is_large_and_what_cannot_be_returned_is_not_asked_for_again() {
        let mut surplus = Surplus::default();
        assert!(!surplus.is_due(450 * MIB, 200 * MIB));
        assert!(!surplus.is_due(4_900 * MIB, 4_000 * MIB));
        assert!(surplus.is_due(2_000 * MIB, 200 * MIB));
        surplus.note_return(700 * MIB, 200 * MIB);
        assert!(!surplus.is_due(900 * MIB, 200 * MIB));
        assert!(!surplus.is_due(1_000 * MIB, 1_000 * MIB));
        assert!(surplus.is_due(900 * MIB, 200 * MIB), "the heap has used that memory since");
    }

    #[test]
    fn the_filters_leave_room_for_the_rest_of_a_node() {
        assert_eq!(filter_share(16_000 * MIB, 4_000 * MIB), 6_000 * MIB);
        assert_eq!(filter_share(4_000 * MIB, 5_000 * MIB), 0);
    }

    #[test]
    fn the_process_and_its_limit_can_be_read() {
        let process = Process::read().unwrap();
        assert!(0 < process.resident && process.resident < process.limit);
    }
}
