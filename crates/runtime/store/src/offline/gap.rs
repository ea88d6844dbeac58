//! Fills the gap in a stopped node's archive from a backup, for when no peer has those records any more.
//!
//! Invariant: a gap closes only over records that are durable, and that the source follows with the very records
//! that this archive has after the gap. Another history has valid records too. Until then they read as zeros.

use std::ops::Range;

use ledger::{ArchiveBatch, ArchiveOffset, PartitionId};

use super::Claim;
use crate::Error;
use crate::archive::{Segments, sound_records};
use crate::checkpoint::Stack;

/// The most bytes after a gap by which the two histories are compared.
const COMPARED_LEN_MAX: u64 = 1 << 20;

pub struct OpenGap<'a> {
    claim: &'a Claim,
    segments: Segments,
    pub partition: PartitionId,
    pub missing: Range<u64>,
    /// The records just after it.
    following: Vec<u8>,
}

/// Why a gap is still open.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Unfilled {
    #[error("it ends before the records that this node has; use a later one")]
    EndsTooEarly,
    #[error("its records differ from this node's, so it is of another ledger or another history")]
    OtherHistory,
    #[error("the node has no later record to compare with it; let the node catch up first")]
    NothingToCompare,
}

impl Claim {
    /// The gaps that a checkpoint has confirmed. A start drops any other, and fetches its records anew.
    pub fn gaps(&self) -> Result<Vec<OpenGap<'_>>, Error> {
        self.change(|data_dir| {
            let mut gaps = Vec::new();
            for partition in data_dir.partitions()? {
                let stack = Stack::open(&data_dir.checkpoints(), partition, None)?;
                let confirmed = stack.map_or(0, |stack| stack.header().archive_end.0);
                let segments = Segments::open(data_dir.archive(partition))?;
                if let Some(Range { start: ArchiveOffset(start), end: ArchiveOffset(end) }) =
                    segments.gap().map(|gap| gap.bytes)
                    && end <= confirmed
                {
                    // The gap may end just where the checkpoint does, so the later records count too.
                    let later = segments.read_what_exists(end..end + COMPARED_LEN_MAX)?;
                    let following = sound_records(ArchiveOffset(end), later).bytes;
                    gaps.push(OpenGap {
                        claim: self,
                        segments,
                        partition,
                        missing: start..end,
                        following,
                    });
                }
            }
            Ok(gaps)
        })
    }
}

impl OpenGap<'_> {
    /// The bytes that [`Self::fill`] uses.
    pub fn wanted(&self) -> Range<u64> {
        self.missing.start..self.missing.end + self.following.len() as u64
    }

    /// Reads the batches to their end, where their source may still fail a check. They must follow each other, from
    /// no later than the gap's start.
    pub fn fill<E: From<Error>>(
        &self,
        batches: impl Iterator<Item = Result<ArchiveBatch, E>>,
    ) -> Result<Result<(), Unfilled>, E> {
        let (Self { claim, segments, missing, following, .. }, mut theirs) = (self, Vec::new());
        if following.is_empty() {
            return Ok(Err(Unfilled::NothingToCompare));
        }
        let mut reached = missing.start;
        for batch in batches {
            let batch = batch?;
            assert!(batch.start.0 <= reached, "the batches leave no record out");
            reached = reached.max(batch.end().0);
            let (start, bytes) = part_of(&batch, missing);
            if !bytes.is_empty() {
                claim.as_owner(|| segments.write(start, bytes, &[]))?;
            }
            theirs.extend_from_slice(part_of(&batch, &(missing.end..self.wanted().end)).1);
        }
        if theirs.is_empty() {
            return Ok(Err(Unfilled::EndsTooEarly));
        }
        if !following.starts_with(&theirs) {
            return Ok(Err(Unfilled::OtherHistory));
        }
        claim.as_owner(|| segments.sync(missing.clone()).and_then(|()| segments.set_gap(None)))?;
        Ok(Ok(()))
    }
}

/// The batch's bytes within this range, and where they begin.
fn part_of<'a>(batch: &'a ArchiveBatch, range: &Range<u64>) -> (u64, &'a [u8]) {
    let [from, to] = [range.start, range.end].map(|at| at.clamp(batch.start.0, batch.end().0));
    (from, &batch.bytes[(from - batch.start.0) as usize..(to - batch.start.0) as usize])
}
