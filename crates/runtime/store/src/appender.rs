//! Gives the node's batches to their archives, and shares that among threads while one would fall behind.
//!
//! Packing takes several microseconds for a confirmed payment, and no ID counts as new
//! once an archive is further behind than the dedup window.
//!
//! Invariant: one partition's batches are appended by one thread, in order.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use ledger::{ArchiveBatch, PartitionId};
use node::disk::Done;
use parking_lot::Mutex;

use crate::archive::Syncing;
use crate::files::STEP_LEN;
use crate::partitions::Storage;

/// A batch that has waited this long is fsynced in larger steps. An fsync for each step would cap the ledger's
/// rate on a slow disk.
const LATE_AFTER: Duration = Duration::from_millis(45);
const REPORT_LEN: u64 = 1 << 20;
/// A round has a thread for each so many bytes, which take about 5 ms to pack.
const LEN_PER_THREAD: usize = 2 << 20;
/// The appender sleeps this long after a round, so that batches gather without waking it. A block that was packed
/// and written alone would find none of that code in the processor's caches, and take as many system calls as several.
const GAP: Duration = Duration::from_millis(25);
/// After a round of this many bytes it sleeps less, because a replay executes only so far ahead of it.
const LARGE_ROUND_LEN: usize = 1 << 20;
const GAP_AFTER_LARGE_ROUND: Duration = Duration::from_millis(10);
/// Each may have an fsync under way, and the log's waits behind them all.
const THREADS_MAX: usize = 3;

/// The batches that have gathered, each with the time at which it was queued.
#[derive(Default)]
pub struct Appends(BTreeMap<PartitionId, Vec<(Arc<ArchiveBatch>, Instant)>>);

impl Appends {
    /// Short batches that follow each other become one.
    pub fn push(&mut self, partition: PartitionId, batch: Arc<ArchiveBatch>, queued: Instant) {
        let batches = self.0.entry(partition).or_default();
        match batches.last_mut() {
            Some((last, _))
                if last.end() == batch.start
                    && last.bytes.len() + batch.bytes.len() <= STEP_LEN =>
            {
                let joined = Arc::make_mut(last);
                joined.bytes.extend_from_slice(&batch.bytes);
                joined.decisions.extend_from_slice(&batch.decisions);
            }
            _ => batches.push((batch, queued)),
        }
    }

    /// How long to sleep once these have been appended.
    pub fn gap(&self) -> Duration {
        if self.len() < LARGE_ROUND_LEN { GAP } else { GAP_AFTER_LARGE_ROUND }
    }

    fn len(&self) -> usize {
        self.0.values().flatten().map(|(batch, _)| batch.bytes.len()).sum()
    }

    /// Returns once all have been appended.
    pub fn finish(&mut self, storage: &Storage) -> io::Result<()> {
        let threads = self.len().div_ceil(LEN_PER_THREAD).min(THREADS_MAX).min(self.0.len());
        let waiting = Mutex::new(std::mem::take(&mut self.0).into_iter());
        let work = || {
            std::iter::from_fn(|| waiting.lock().next()).try_for_each(|(partition, batches)| {
                batches.into_iter().try_for_each(|it| append(storage, partition, it))
            })
        };
        thread::scope(|scope| {
            // If the system refuses a thread, the others do its share.
            let spawn =
                |_| thread::Builder::new().name("store-append".into()).spawn_scoped(scope, work);
            let helpers = Vec::from_iter((1..threads).flat_map(spawn));
            helpers.into_iter().fold(work(), |result, helper| {
                result.and(helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            })
        })
    }
}

fn append(
    storage: &Storage,
    partition: PartitionId,
    (batch, queued): (Arc<ArchiveBatch>, Instant),
) -> io::Result<()> {
    let archive = &storage.of(partition).archive;
    let syncing = if queued.elapsed() >= LATE_AFTER { Syncing::Seldom } else { Syncing::Often };
    archive.recent.add(&batch, queued);
    archive.append_syncing(&batch, syncing)?;
    archive.queued.note_appended(batch.end());
    if batch.start.0 / REPORT_LEN < batch.end().0 / REPORT_LEN {
        storage.control.done(Done::Archived(partition, batch.end()));
    }
    Ok(())
}
