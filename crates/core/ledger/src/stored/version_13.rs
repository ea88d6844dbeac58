//! Reads the cuts in unsigned backups, whose state has version 13.
//!
//! Version 15 has two more lists, and may have both empty. A `Rebuild` recomputes `first_openings`, and
//! `recent_batches` matters only to an import that is under way.

use std::collections::BTreeSet;

use model::encoding::Decoder;
use model::{AdminOp, ArchiveDigest, MemberId, PartitionId, Placement, Timestamp, UnknownFormat};

use crate::books::account_table::RowChecksum;
use crate::books::dedup_window::DedupWindow;
use crate::books::feeds::Feeds;
use crate::books::skip_links::SkipLinks;
use crate::messages::admin::Report;
use crate::positions::Positions;
use crate::{AuditLog, CallRef, Epoch, ExecutionDigest};

pub(super) const VERSION: u8 = 13;
const EMPTY_LIST: &[u8] = &[0];

/// Takes what follows the version's byte, and returns the same cut in version 15.
pub(super) fn convert(cut: &[u8]) -> Result<Vec<u8>, UnknownFormat> {
    let mut decoder = Decoder(cut);
    decoder.take::<(PartitionId, Placement, Epoch, ExecutionDigest, ArchiveDigest, Timestamp)>()?;
    decoder.take::<(DedupWindow, Feeds, SkipLinks, Positions)>()?;
    let (head, rest) = cut.split_at(cut.len() - decoder.0.len());
    decoder.take::<(RowChecksum, BTreeSet<MemberId>)>()?;
    decoder.take::<(Vec<Report>, Vec<(CallRef, AdminOp)>, AuditLog)>()?;
    let (middle, tail) = rest.split_at(rest.len() - decoder.0.len());
    Ok([&[15], head, EMPTY_LIST, middle, EMPTY_LIST, tail].concat())
}
