//! Counts the ID lookups that memory alone could not answer.

use std::sync::LazyLock;

use prometheus::{IntCounter, register_int_counter_vec};

#[derive(Clone, Copy)]
pub enum DiskLookup {
    Answered,
    Shed,
    Failed,
}

pub(crate) static COUNTS: LazyLock<[IntCounter; 3]> = LazyLock::new(|| {
    let counts = register_int_counter_vec!(
        "meridian_disk_lookups_total",
        "Lookups of IDs that needed the disk or an object store. Those that the disk has no time for are shed.",
        &["outcome"]
    );
    let counts = counts.expect("the name is unique");
    ["answered", "shed", "failed"].map(|outcome| counts.with_label_values(&[outcome]))
});

impl DiskLookup {
    pub fn count(self) {
        COUNTS[self as usize].inc();
    }
}
