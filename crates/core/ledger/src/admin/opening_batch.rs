//! Remembers which accounts each recent batch of openings has opened.
//!
//! An account's number is enough to open it only once. But a client or a gateway resends a batch whose
//! reply was lost, and the answer would then be that its new accounts were already open.
//!
//! Rows are added in the order of opening and never move, so a batch's accounts are a range of rows.

use std::collections::{BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Attribution, Opening, OpeningResult, Partition};

/// Who sent a batch of openings, and under which ID.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct OpeningBatch {
    /// Every attempt of one batch has the same ID. It decides only between [`OpeningResult::Opened`]
    /// and [`OpeningResult::AlreadyOpen`].
    pub id: Option<NonZeroU64>,
    pub attribution: Attribution,
}

impl OpeningBatch {
    /// How many batches a partition remembers. An import resends a batch for a minute, while its
    /// other batches go on, and this many of them hold 160 million accounts.
    pub const REMEMBERED: usize = 1 << 14;
}

/// The rows that each batch has added, oldest first. A batch that added none is left out.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct RecentBatches(VecDeque<(NonZeroU64, Range<usize>)>);

impl RecentBatches {
    pub fn note(&mut self, id: NonZeroU64, rows: Range<usize>) {
        if !rows.is_empty() {
            if self.0.len() == OpeningBatch::REMEMBERED {
                self.0.pop_front();
            }
            self.0.push_back((id, rows));
        }
    }
}

impl Partition {
    /// Reports the accounts that an earlier attempt of this batch has opened as that attempt did.
    pub(crate) fn replay_openings(
        &self,
        id: NonZeroU64,
        openings: &[Opening],
        results: &mut [OpeningResult],
    ) {
        let attempts = self.state.admin.recent_batches.0.iter().filter(|(it, _)| *it == id);
        let rows = attempts.flat_map(|(_, rows)| rows.clone());
        let mut opened: BTreeSet<_> = rows.map(|row| self.accounts.id_of_row(row)).collect();
        for (opening, result) in openings.iter().zip(results) {
            // An account that is in the batch twice was opened only by the first of the two.
            if *result == OpeningResult::AlreadyOpen && opened.remove(&opening.account) {
                *result = OpeningResult::Opened;
            }
        }
    }
}
