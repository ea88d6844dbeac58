//! Remembers which accounts each recent batch of openings has opened.
//!
//! An account's number is enough to open it only once. But a client or a gateway resends a batch whose
//! reply was lost, and the answer would then be that its new accounts were already open.
//!
//! Rows are added in the order of opening and never move, so a batch's accounts are a range of rows.

use std::collections::{BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::ops::Range;

use model::{Opening, OpeningBatch, OpeningResult};
use serde::{Deserialize, Serialize};

use crate::{Admin, Books};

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

impl Admin {
    /// Reports the accounts that an earlier attempt of this batch has opened as that attempt did.
    pub(crate) fn replay_openings(
        &self,
        books: &Books,
        id: NonZeroU64,
        openings: &[Opening],
        results: &mut [OpeningResult],
    ) {
        let attempts = self.recent_batches.0.iter().filter(|(it, _)| *it == id);
        // The ranges ascend. They may cover millions of rows, if a caller uses one ID for every batch.
        let ranges: Vec<_> = attempts.map(|(_, rows)| rows).collect();
        let was_added = |row: usize| {
            let range = ranges.get(ranges.partition_point(|rows| rows.end <= row));
            range.is_some_and(|rows| rows.contains(&row))
        };
        let mut replayed = BTreeSet::new();
        for (opening, result) in openings.iter().zip(results) {
            // An account that is in the batch twice was opened only by the first of the two.
            if *result == OpeningResult::AlreadyOpen
                && books.accounts.place_of(opening.account).is_some_and(was_added)
                && replayed.insert(opening.account)
            {
                *result = OpeningResult::Opened;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::books::State;
    use crate::{Balance, PartitionId, Placement};

    /// A caller may give all its batches one ID, and every transfer waits while a batch is executed.
    /// The other batch's rows do not exist here, so reading one would panic.
    #[test]
    fn a_batch_reads_no_rows_of_other_batches_that_had_its_id() {
        let placement = Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
        let (mut admin, mut books) =
            (Admin::new(&placement), Books::empty(State::new(PartitionId(0), placement, 1)));
        let (account, member) = (1.try_into().unwrap(), 1.try_into().unwrap());
        let openings = [Opening::new(account, member, Balance(0), Default::default()).unwrap()];
        let batch = OpeningBatch { id: Some(NonZeroU64::MIN), ..Default::default() };
        assert_eq!(admin.open_all(&mut books, &openings, batch, None), [OpeningResult::Opened]);
        admin.recent_batches.note(NonZeroU64::MIN, 1..1_000);
        assert_eq!(admin.open_all(&mut books, &openings, batch, None), [OpeningResult::Opened]);
    }
}
