//! Scans of the archive for postings, for a member's `feed` or an account's `statement`.
//!
//! The partition plans a scan from what it holds in memory, and a thread of the store runs it.
//! Records never change, so the scan needs nothing more from the partition, and gives the same
//! result on any replica.

use model::{ArchiveOffset, AuditEntry, CutoffReport, MemberId, Record};
use serde::{Deserialize, Serialize};

use crate::query::declines::DeclinesScan;
use crate::query::statement::StatementScan;
use crate::{AuditScan, DeclinesScanResult, FeedScan, FeedScanResult, StatementScanResult};

/// A scan of a feed is short if it reads no more items than a page has.
const SHORT_ITEMS_MAX: u64 = 1_000;

#[derive(Clone, Debug, Serialize)]
pub enum Scan {
    Feed(FeedScan),
    Statement(StatementScan),
    Declines(DeclinesScan),
    Audit(Box<AuditScan>),
    /// It reads no record. It is here because it may be too long for execution's thread.
    Holds(Box<crate::HoldsScan>),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum ScanResult {
    Feed(FeedScanResult),
    /// The cursor is not in this history, because a disaster recovery or a restore discarded
    /// postings that the reader had seen, or a cut-off that it had read to the end.
    CursorLost,
    Statement(StatementScanResult),
    Declines(DeclinesScanResult),
    Audit(Vec<AuditEntry>),
    Cutoffs(Vec<CutoffReport>),
    Holds(Box<crate::HoldsFound>),
}

impl Scan {
    /// The member whose postings are scanned.
    pub fn member(&self) -> MemberId {
        match self {
            Self::Feed(reading) => reading.member,
            Self::Statement(reading) => reading.member,
            Self::Declines(reading) => reading.request.member,
            Self::Audit(reading) => reading.member(),
            Self::Holds(reading) => reading.request.member,
        }
    }

    /// Whether the scan is short and reaches the end of a feed, as it does for a client that keeps up.
    /// Other scans may be long, and may read records that are not cached.
    pub fn is_live(&self) -> bool {
        matches!(self, Self::Feed(it) if it.reaches_the_end() && it.item_count() <= SHORT_ITEMS_MAX)
    }

    /// If the scan is for the follower of a live feed, how many items it is to read.
    pub fn items_for_a_follower(&self) -> Option<u64> {
        match self {
            Self::Feed(it) if it.is_for_a_follower => Some(it.item_count()),
            _ => None,
        }
    }

    /// Runs the scan. Returns `None` if a record cannot be read, or is not the one that should be
    /// there.
    pub fn run(
        self,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
    ) -> Option<ScanResult> {
        self.run_until(record_at, &|| false)
    }

    /// Like [`Self::run`], but once `is_late` holds it returns a short page. That always moves the
    /// cursor on, so a reader reaches the end however slow the records are to read.
    pub fn run_until(
        self,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
        is_late: &impl Fn() -> bool,
    ) -> Option<ScanResult> {
        match self {
            Self::Feed(it) => it.run(record_at, is_late),
            Self::Statement(it) => it.run(record_at, is_late).map(ScanResult::Statement),
            Self::Declines(it) => it.run(record_at, is_late).map(ScanResult::Declines),
            Self::Audit(it) => it.run(record_at, is_late),
            Self::Holds(it) => Some(ScanResult::Holds(it.run().into())),
        }
    }
}
