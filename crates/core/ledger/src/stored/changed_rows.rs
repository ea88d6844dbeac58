//! The rows of one page that have changed since an earlier image.
//!
//! Invariant: a posting changes only a row's balance and its `last_record`, and any other change marks the row as
//! `amended`. Otherwise [`ChangedRows`] would leave that change out, and the checkpoint could not be loaded.

use std::cmp::Ordering;
use std::mem;

use model::{ArchiveOffset, Balance};
use serde::{Deserialize, Serialize};

use crate::books::account_table::Row;

/// Each row comes after the count of rows that lie between it and the one before.
pub(super) type WholeRows<R> = Vec<(usize, R)>;

/// Most changed rows have only had postings. Their fields lie in columns, which compress better.
#[derive(Default, Deserialize, Serialize)]
pub(super) struct ChangedRows {
    skipped: Vec<usize>,
    balances: Vec<Balance>,
    /// Counted from the end of the earlier image's archive.
    last_records: Vec<u64>,
    whole: WholeRows<Row>,
}

impl ChangedRows {
    /// The earlier image had `old_rows` of this page, and its archive ended at `since`.
    pub fn of(page: &[Row], since: ArchiveOffset, old_rows: usize) -> Self {
        let (mut changed, mut next_posted, mut next_whole) = (Self::default(), 0, 0);
        for (place, row) in page.iter().enumerate() {
            let skipped = |next: &mut usize| place - mem::replace(next, place + 1);
            if place >= old_rows || row.amended {
                changed.whole.push((skipped(&mut next_whole), *row));
            } else if row.last_record >= since {
                changed.skipped.push(skipped(&mut next_posted));
                changed.balances.push(row.balance);
                changed.last_records.push(row.last_record.0 - since.0);
            }
        }
        changed
    }

    /// It is `None` if they name a row that the page lacks.
    pub fn apply_to(self, rows: &mut Vec<Row>, since: ArchiveOffset) -> Option<()> {
        let (fields, mut next) = (self.balances.into_iter().zip(self.last_records), 0_usize);
        for (skipped, (balance, last_record)) in self.skipped.into_iter().zip(fields) {
            let place = next.checked_add(skipped)?;
            let row = rows.get_mut(place)?;
            row.balance = balance;
            row.last_record = ArchiveOffset(since.0.checked_add(last_record)?);
            (*row, next) = (row.sealed(), place + 1);
        }
        replace_rows(rows, self.whole)
    }
}

/// It is `None` if that would leave a hole in the page.
pub(super) fn replace_rows(rows: &mut Vec<Row>, whole: WholeRows<Row>) -> Option<()> {
    let mut next = 0_usize;
    for (skipped, row) in whole {
        let place = next.saturating_add(skipped);
        match place.cmp(&rows.len()) {
            Ordering::Less => rows[place] = row.sealed(),
            Ordering::Equal => rows.push(row.sealed()),
            Ordering::Greater => return None,
        }
        next = place + 1;
    }
    Some(())
}
