//! The table that follows a segment in its object, and lists the time-ordered IDs whose records end in
//! that segment. With it, the local index can [drop them](super::index).
//!
//! ```text
//! 256 buckets of 8 KiB: a count (2 bytes), then entries (6 bytes: a fingerprint of 22 bits, a place of 26)
//! ```
//!
//! It follows from the archive and the stores' key, so every replica makes the same one. The stores
//! authenticate it with the rest of the object.
//!
//! Invariant: a bucket lists its IDs in the order of the archive, and lacks some only if it is full. The
//! index keeps those. One of an earlier release may have dropped them, and a search then reads the records after
//! the last that the bucket lists.

use std::io;
use std::ops::Range;

use ledger::{ArchiveOffset, Record, StepKey};
use objects::{SEGMENT_LEN, TABLE_LEN};

use super::index::{keyed_hash, stamp_of};
use super::remote::Access;
use super::{Archive, Remote, object_name, sound_records};

const BUCKET_LEN: usize = 8 << 10;
const BUCKETS: u64 = TABLE_LEN / BUCKET_LEN as u64;
const COUNT_LEN: usize = size_of::<u16>();
const ENTRY_LEN: usize = 6;
/// The contract workload fills three fifths of a bucket.
const ENTRIES_MAX: usize = (BUCKET_LEN - COUNT_LEN) / ENTRY_LEN;
/// A table lists at least this many of its segment's first IDs. They would have to exceed a bucket's mean by over
/// nine standard deviations, and no member knows the hash.
pub const LISTED_MIN: u64 = 270_000;
/// A place counts back from the segment's end, because a record may begin in the segment before.
const PLACE_BITS: u32 = SEGMENT_LEN.ilog2() + 1;
const FINGERPRINT_BITS: u32 = ENTRY_LEN as u32 * 8 - PLACE_BITS;

/// The table of the decisions that end in this segment, which must come in order.
pub fn build(key: [u64; 2], segment: u64, decisions: &[(StepKey, ArchiveOffset)]) -> Vec<u8> {
    let mut table = vec![0; TABLE_LEN as usize];
    for &(id, at) in decisions.iter().filter(|(id, _)| stamp_of(id.id).is_some()) {
        let (bucket, fingerprint) = locate(key, id);
        let bucket = &mut table[bucket.start as usize..bucket.end as usize];
        let count = entries(bucket).len();
        if count < ENTRIES_MAX {
            let entry = fingerprint << PLACE_BITS | (end_of(segment) - at.0);
            bucket[COUNT_LEN + count * ENTRY_LEN..][..ENTRY_LEN]
                .copy_from_slice(&entry.to_le_bytes()[..ENTRY_LEN]);
            bucket[..COUNT_LEN].copy_from_slice(&(count as u16 + 1).to_le_bytes());
        }
    }
    table
}

impl Archive {
    /// Where a time-ordered ID's decision is, if its record ends in this segment. Only with
    /// `may_be_unlisted` does it look beyond the table, which can take the rest of the segment.
    pub(super) fn search_table(
        &self,
        id: StepKey,
        segment: u64,
        may_be_unlisted: bool,
        remote: &Remote,
    ) -> io::Result<Option<ArchiveOffset>> {
        // An index that was copied from a peer can be ahead of the watermark here.
        let name = object_name(&self.watermark(), self.partition, segment);
        let name = name.ok_or(io::ErrorKind::NotFound)?;
        let (Range { start, end }, fingerprint) = locate(remote.stores()?.table_key(), id);
        let bucket =
            remote.read_object(name, SEGMENT_LEN + start..SEGMENT_LEN + end, Access::Scattered)?;
        let position = |entry: u64| ArchiveOffset(end_of(segment) - entry % (1 << PLACE_BITS));
        let matching = entries(&bucket).filter(|entry| entry >> PLACE_BITS == fingerprint);
        let one_record = |at: ArchiveOffset| (at, at.0 + Record::LEN_MAX as u64);
        let last_of_full = entries(&bucket).nth(ENTRIES_MAX - 1).filter(|_| may_be_unlisted);
        let unlisted = last_of_full.map(|last| (position(last), u64::MAX));
        for (from, to) in matching.map(position).map(one_record).chain(unlisted) {
            let to = to.min(end_of(segment));
            let read = sound_records(from, self.read_bytes(from.0..to, Some(remote))?);
            if read.bytes.is_empty() || read.end().0 + Record::LEN_MAX as u64 <= to {
                return Err(io::Error::other("an object's table does not fit its records"));
            }
            if let Some(&(_, at)) = read.decisions.iter().find(|(key, _)| *key == id) {
                return Ok(Some(at));
            }
        }
        Ok(None)
    }
}

/// An ID's bucket, as a range of the table, and its fingerprint.
fn locate(key: [u64; 2], id: StepKey) -> (Range<u64>, u64) {
    let hash = keyed_hash(key, id);
    let start = hash % BUCKETS * BUCKET_LEN as u64;
    (start..start + BUCKET_LEN as u64, hash >> (u64::BITS - FINGERPRINT_BITS))
}

fn entries(bucket: &[u8]) -> impl ExactSizeIterator<Item = u64> {
    let count = u16::from_le_bytes([bucket[0], bucket[1]]);
    let entries = bucket[COUNT_LEN..].as_chunks::<ENTRY_LEN>().0.iter().take(count.into());
    entries.map(|&[a, b, c, d, e, f]| u64::from_le_bytes([a, b, c, d, e, f, 0, 0]))
}

fn end_of(segment: u64) -> u64 {
    (segment + 1) * SEGMENT_LEN
}

#[cfg(test)]
mod tests;
