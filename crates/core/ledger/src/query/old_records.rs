//! Lets a scan leave out the records that are only in object storage, if it can tell that it needs none.
//! Otherwise stores that are down would stop a question about today.

use model::{ArchiveBatch, ArchiveOffset, Record, Timestamp};
use serde::Serialize;

use crate::Books;

/// Most records have a time, so one of the first few on the disk will.
const PROBES_MAX: usize = 64;

/// The part of the archive that is on the disk.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct LocalRecords {
    pub start: ArchiveOffset,
    end: ArchiveOffset,
}

impl Books {
    pub(crate) fn local_records(&self) -> LocalRecords {
        LocalRecords { start: self.watermark().offset(), end: self.archive_end() }
    }
}

impl LocalRecords {
    /// Whether every record before these is known to be earlier than `time`. The archive is in order of time.
    pub fn follow_only_those_before(
        self,
        time: Timestamp,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
    ) -> Option<bool> {
        let mut at = self.start;
        for _ in 0..PROBES_MAX {
            if at >= self.end || time == Timestamp::default() {
                break;
            }
            let record = record_at(at)?;
            let posted = record.posting().map(|(posting, _)| posting.time);
            if let Some(written) = posted.or(record.decision().map(|it| it.time)) {
                return Some(written < time);
            }
            let mut batch = ArchiveBatch::at(at);
            batch.push(&record);
            at.0 += batch.bytes.len() as u64;
        }
        Some(false)
    }
}
