//! Tells another history from damage, when the ledger has no sound record at the offset where this machine's end.
//!
//! In another history that offset can lie within a record. But damage to every replica looks the same, and a report
//! of another history stops the ledger for good. So only a sound record that differs from this machine's counts.

use anyhow::Result;
use ledger::{ArchiveOffset, Record};

/// How far before the end the search begins. It then doubles, so it reads at most about twice what was lost.
const FIRST_STEP_BACK: u64 = 1024;

/// Whether the ledger has other records than this machine before `end`. `own` gives the sound records between two
/// offsets, and `theirs` those from one. Either gives none if no sound record begins there.
pub(super) fn has_forked(
    end: ArchiveOffset,
    own: impl Fn(ArchiveOffset, ArchiveOffset) -> Result<Vec<u8>>,
    mut theirs: impl FnMut(ArchiveOffset) -> Result<Vec<u8>>,
) -> Result<bool> {
    let mut step_back = FIRST_STEP_BACK;
    loop {
        let earliest = end.0.saturating_sub(step_back);
        let mut from = ArchiveOffset(earliest);
        let one_record =
            |from: ArchiveOffset| end.min(ArchiveOffset(from.0 + Record::LEN_MAX as u64));
        while from < end && own(from, one_record(from))?.is_empty() {
            from.0 += 1;
        }
        let began = from;
        while from < end {
            let (own, theirs) = (own(from, end)?, theirs(from)?);
            let len = own.len().min(theirs.len());
            if own[..len] != theirs[..len] {
                return Ok(true);
            } else if len == 0 {
                break;
            }
            from.0 += len as u64;
        }
        // The records were the same as far as they could be read, so a fork would have shown.
        if from > began || earliest == 0 {
            return Ok(false);
        }
        step_back *= 2;
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// 500 records of ten bytes, and from the `fork` on, of `later_len` bytes. Those that touch `rot` are damaged.
    fn archive(
        fork: u64,
        later_len: u64,
        rot: Range<u64>,
    ) -> impl Fn(ArchiveOffset, ArchiveOffset) -> Result<Vec<u8>> {
        move |ArchiveOffset(mut at), ArchiveOffset(to)| {
            let mut bytes = Vec::new();
            loop {
                let (first, len) = if at < fork { (0, 10) } else { (fork, later_len) };
                let is_sound =
                    (at - first).is_multiple_of(len) && (at + len <= rot.start || rot.end <= at);
                if !is_sound || at + len > to {
                    return Ok(bytes);
                }
                bytes.extend(vec![len as u8; len as usize]);
                at += len;
            }
        }
    }

    fn differs(fork: u64, rot: Range<u64>) -> bool {
        let ledger = archive(fork, 37, rot);
        let theirs = |from: ArchiveOffset| ledger(from, ArchiveOffset(from.0 + 300));
        has_forked(ArchiveOffset(5_000), archive(0, 10, 0..0), theirs).unwrap()
    }

    #[test]
    fn another_history_is_found_however_early_it_forks() {
        assert!([0, 10, 2_500, 4_990].into_iter().all(|fork| differs(fork, 0..0)));
    }

    #[test]
    fn damage_of_any_length_is_no_other_history() {
        assert!([5_000, 4_608, 100, 0].into_iter().all(|start| !differs(u64::MAX, start..5_120)));
    }
}
