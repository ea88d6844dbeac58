//! The audit log from [`Rules::OVERSIGHT`](crate::Rules::OVERSIGHT) on, which lies in the admin
//! partition's archive.
//!
//! Entries and cut-offs each have an index like a feed's, so memory holds only a few roots. An
//! operation's ID is deduplicated like a transfer's: the gateway looks it up in the archive, and a small
//! window covers what has been decided since.
//!
//! An entry or a cut-off can be longer than a record, so it is stored in pieces of one size. The index
//! leads to the last piece.

use std::sync::Arc;

use model::encoding::Checksum;
use model::{ArchiveOffset, AuditEntry, CutoffReport, PIECE_LEN, Piece, Record, Sealed, StepKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::RecentOutcome;
use crate::books::dedup_window::{DedupWindow, Remembered};
use crate::books::feeds::Index;
use crate::books::new_records::NewRecords;

/// A piece with its length, its kind of record, its two flags and its checksum.
const FRAMED_PIECE_LEN: u64 = PIECE_LEN as u64 + 8;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct ArchivedLog {
    pub entries: List,
    pub cutoffs: List,
    pub latest_cutoff: Option<Arc<Sealed<CutoffReport>>>,
    pub window: DedupWindow<RecentOutcome>,
}

impl ArchivedLog {
    /// A test that shrinks the transfers' window shrinks this one too.
    pub fn new(transfers_window_len: usize) -> Self {
        Self { window: DedupWindow::new(transfers_window_len.clamp(8, 256)), ..Self::default() }
    }

    pub fn push_entry(&mut self, entry: &AuditEntry, records: &mut NewRecords) {
        self.entries.push(entry, false, records);
    }

    pub fn push_cutoff(&mut self, report: CutoffReport, records: &mut NewRecords) {
        self.cutoffs.push(&report, true, records);
        self.latest_cutoff = Some(Arc::new(report.into()));
    }
}

impl Remembered for RecentOutcome {
    type Key = StepKey;

    fn key(&self) -> StepKey {
        self.outcome.key()
    }

    fn check_value(&self) -> u64 {
        Checksum::of(self)
    }
}

/// Puts the cut-offs together again, from all of an archive's pieces in their order.
#[derive(Debug, Default)]
pub(crate) struct CutoffReader(Vec<u8>);

impl CutoffReader {
    pub fn take(&mut self, piece: &Piece) -> Option<CutoffReport> {
        if piece.is_first {
            self.0.clear();
        }
        self.0.extend_from_slice(piece.bytes.as_flattened());
        piece.ends_a_cutoff.then(|| postcard::from_bytes(&self.0).ok())?
    }
}

/// A list of values of any length in the archive.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct List(Index);

impl List {
    pub fn len(&self) -> u64 {
        self.0.len()
    }

    fn push(&mut self, value: &impl Serialize, is_cutoff: bool, records: &mut NewRecords) {
        let encoded = postcard::to_stdvec(value).expect("a vector takes any value");
        let last = encoded.len().div_ceil(PIECE_LEN) - 1;
        for (place, part) in encoded.chunks(PIECE_LEN).enumerate() {
            let (is_first, ends_a_cutoff) = (place == 0, is_cutoff && place == last);
            let mut piece = Piece { is_first, ends_a_cutoff, bytes: Default::default() };
            piece.bytes.as_flattened_mut()[..part.len()].copy_from_slice(part);
            if place == last {
                self.0.write(&Record::Piece(piece), records);
            } else {
                records.push(&Record::Piece(piece));
            }
        }
    }

    /// Reads the value at this place, and also returns how many bytes it takes.
    pub fn get<T: DeserializeOwned>(
        &self,
        place: u64,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
    ) -> Option<(T, usize)> {
        let (mut at, mut parts) = (self.0.offset_of(place, record_at)?, Vec::new());
        loop {
            let Record::Piece(Piece { is_first, bytes, .. }) = record_at(at)? else { return None };
            parts.push(bytes);
            if is_first {
                break;
            }
            at.0 = at.0.checked_sub(FRAMED_PIECE_LEN)?;
        }
        parts.reverse();
        let encoded = parts.as_flattened().as_flattened();
        Some((postcard::from_bytes(encoded).ok()?, encoded.len()))
    }
}
