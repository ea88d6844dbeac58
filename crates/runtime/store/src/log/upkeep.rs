//! The log's work beside its writes: freeing segments, and having the next ones ready.
//!
//! A segment is free once the manifest lists none of its entries, whether or not older ones are. A quiet
//! group could hold on to many, so in a long log the few entries of a sparse segment are copied forward.
//! So are those of one that a restart has left nearly empty.

use std::io;
use std::sync::Arc;

use replication::disk::LogWrite;

use super::append::Batch;
use super::segment::Segment;
use super::supply::OnStep;
use super::{Log, ignore_damage};
use crate::control::{Control, Pacer};
use crate::error::{is_bad_copy, is_damage};
use crate::files::{Reaper, STEP_LEN};

/// Segments grow with the log from this length, so that a small log stays small.
pub const SEGMENT_LEN_MIN: u64 = 2 << 20;
/// A log with more segments than this is long.
const SEGMENTS_TOLERATED: usize = 32;
/// A segment is sparse if its entries fill less than this share of it.
const SPARSE_SHARE: u64 = 8;
/// The rate allowed on top of the log's own, which the preparing of segments has to match.
const BYTES_PER_SECOND: u64 = 16_000_000;

impl Log {
    /// Does all that is due. Only one thread may call this.
    pub fn keep_up(&self, control: &Control, reaper: &Reaper) -> io::Result<()> {
        let mut pacer = Pacer::ahead_of_log(control, BYTES_PER_SECOND);
        // With no segment ready, a pause could make a write wait.
        let on_step =
            &mut |len| if self.supply.is_empty() { control.check() } else { pacer.spend(len) };
        if self.is_witness {
            while self.keep_witness_up(reaper, on_step)? {
                control.check()?;
            }
            return Ok(());
        }
        loop {
            control.check()?;
            let (len, kept_from) = (self.next_segment_len(), self.appender.lock().kept_from);
            if let Some(free) = self.take_free_segment(kept_from) {
                let is_worth_keeping = (len..=self.segment_len_max).contains(&free.len);
                self.supply.free(free, is_worth_keeping, reaper)?;
            } else if !self.supply.is_full() {
                self.supply.prepare(len, reaper, on_step)?;
            } else if let Some(number) = self.sparse_segment(kept_from) {
                match self.copy_forward(number, on_step) {
                    // The error may pass, so the entry stays where it is. A later call tries again.
                    Err(error) if is_bad_copy(&error) => return ignore_damage(Err(error)),
                    copied => copied?,
                }
            } else {
                return Ok(());
            }
        }
    }

    fn next_segment_len(&self) -> u64 {
        let len: u64 = self.contents.lock().segments.iter().map(Segment::used_len).sum();
        len.next_power_of_two().max(SEGMENT_LEN_MIN).min(self.segment_len_max)
    }

    pub(super) fn take_free_segment(&self, kept_from: u32) -> Option<Segment> {
        let contents = &mut *self.contents.lock();
        let free = contents.segments.iter().position(|it| {
            it.number < kept_from
                && Arc::strong_count(&it.file) == 1
                && it.live_len(&contents.manifest) == 0
        });
        Some(contents.segments.remove(free?))
    }

    fn sparse_segment(&self, kept_from: u32) -> Option<u32> {
        let contents = self.contents.lock();
        let is_long = contents.segments.len() > SEGMENTS_TOLERATED;
        let is_sparse = |it: &&Segment| {
            let is_abandoned = it.len.saturating_sub(it.used_len()) > SEGMENT_LEN_MIN;
            it.number < kept_from
                && (is_long || is_abandoned)
                && (1..it.len / SPARSE_SHARE).contains(&it.live_len(&contents.manifest))
        };
        contents.segments.iter().find(is_sparse).map(|it| it.number)
    }

    /// The records are copied as they are. So one that is replaced meanwhile still shows its origin, and
    /// a damaged one still fails its checksum.
    fn copy_forward(&self, number: u32, on_step: OnStep) -> io::Result<()> {
        let live = {
            let contents = self.contents.lock();
            let segment = contents.segments.iter().filter(|it| it.number == number);
            segment.flat_map(|it| it.live(&contents.manifest)).collect::<Vec<_>>()
        };
        let entries = live.iter().flat_map(|it| it.indexes().map(move |index| (it, index)));
        let mut entries = entries.peekable();
        while entries.peek().is_some() {
            let mut batch = Batch::default();
            while let Some((stretch, index)) = entries.next_if(|_| batch.stream.len() < STEP_LEN) {
                let start = batch.stream.len();
                match stretch.record(index) {
                    Err(error) if is_damage(&error) => ignore_damage(Err(error))?,
                    record => {
                        batch.stream.extend(record?);
                        let place = start..batch.stream.len();
                        batch.entries.push((stretch.group, stretch.origin, index, place));
                    }
                }
            }
            let written = self.appender.lock().append(self, LogWrite::default(), Some(batch))?;
            on_step(written.len)?;
        }
        let segments = &mut self.contents.lock().segments;
        segments.iter_mut().filter(|it| it.number == number).for_each(Segment::forget_entries);
        Ok(())
    }
}
