//! The gauges that explain `process_resident_memory_bytes`.

use std::sync::LazyLock;

use prometheus::{IntGauge, register_int_gauge};

static GAUGES: LazyLock<[IntGauge; 2]> = LazyLock::new(|| {
    let gauge = |name, help| register_int_gauge!(name, help).expect("the name is unique");
    [
        gauge("meridian_heap_bytes", "The memory that the node has allocated and not yet freed."),
        gauge("meridian_id_filter_bytes", "The part of the heap that the ID index's filters take."),
    ]
});

pub fn note_memory(heap_bytes: u64, filter_bytes: u64) {
    let [heap, filters] = &*GAUGES;
    heap.set(heap_bytes as i64);
    filters.set(filter_bytes as i64);
}
