//! The batches that wait for the appender. Scans read them here, and so wait for none of its fsyncs.
//!
//! Invariant: a batch is listed before any scan that needs it is queued, and until the archive has confirmed
//! it. So a record that is not here any more is in the files.

use std::collections::VecDeque;
use std::sync::Arc;

use ledger::{ArchiveBatch, ArchiveOffset, Record};
use parking_lot::Mutex;

#[derive(Default)]
pub struct QueuedBatches(Mutex<VecDeque<Arc<ArchiveBatch>>>);

impl QueuedBatches {
    pub fn push(&self, batch: Arc<ArchiveBatch>) {
        self.0.lock().push_back(batch);
    }

    pub fn note_appended(&self, end: ArchiveOffset) {
        let mut batches = self.0.lock();
        while batches.pop_front_if(|batch| batch.end() <= end).is_some() {}
    }

    pub fn record_at(&self, at: ArchiveOffset) -> Option<Record> {
        // Execution takes this lock too, so it is not held while the record is decoded.
        let batch = {
            let batches = self.0.lock();
            batches.get(batches.partition_point(|batch| batch.end() <= at))?.clone()
        };
        batch.record_at(at)
    }
}
