//! Tells a torn write at the end of a log file from damage in its middle.
//!
//! The engine cuts a file at the first batch that it cannot read. Each batch is synced before the
//! next is written, so a crash can tear only the last. If an intact batch follows the cut, then the
//! unreadable one had been synced, and cutting the file would silently drop writes that this node
//! has acknowledged. The manifest of a later write shows the same, even if the rest of its batch is damaged.
//!
//! The engine does not export its parser, so this module repeats its format, for the version that
//! Cargo.toml pins:
//!
//! ```text
//! length << 8 (8 bytes), offset of the footer (8 bytes), entries, CRC-32, footer, CRC-32 XOR the file's signature
//! ```
//! The signature is the file's sequence number. So the batches that a reused file still holds from
//! its earlier use are not intact.

use super::record::{Label, Record};

const HEADER_LEN: usize = 16;
/// Far above any real footer. It bounds the work for other bytes that happen to look like a header.
const FOOTER_LEN_MAX: usize = 1 << 20;

/// Where the first intact batch begins, apart from one at the very start. Every offset is tried,
/// because the damage may have destroyed the lengths that lead from one batch to the next.
pub fn later_batch(tail: &[u8], signature: u32) -> Option<usize> {
    // This quick test passes over nearly every offset: a header has five zeros after a length that
    // is not zero.
    let may_be_header = |bytes: &[u8]| bytes[7..12] == [0; 5] && bytes[3..7] != [0; 4];
    let mut windows = tail.windows(HEADER_LEN).enumerate().skip(1);
    windows
        .find(|&(at, bytes)| may_be_header(bytes) && starts_with_batch(&tail[at..], signature))
        .map(|it| it.0)
}

/// The number of the write that stored the last record among these bytes.
pub fn last_write(bytes: &[u8]) -> Option<u64> {
    (0..bytes.len()).rev().find_map(|at| Record::decode(&bytes[at..])).map(|record| record.serial)
}

/// Where a manifest begins that was written after the unreadable write, which follows write number
/// `last_read`. The search ends at the first record from a reused file's earlier use.
pub fn later_manifest(tail: &[u8], last_read: u64) -> Option<usize> {
    Record::all_in(tail)
        .take_while(|(record, _)| record.serial > last_read)
        .find(|(record, _)| record.label == Label::Manifest && record.serial > last_read + 1)
        .map(|(_, place)| place.start)
}

pub fn starts_with_batch(bytes: &[u8], signature: u32) -> bool {
    parts_of_batch(bytes).is_some_and(|(entries, footer)| {
        footer.len() <= FOOTER_LEN_MAX
            && ends_with_checksum(footer, signature)
            && (entries.is_empty() || ends_with_checksum(entries, 0))
    })
}

fn parts_of_batch(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let number_at =
        |at: usize| usize::try_from(u64::from_be_bytes(*bytes.get(at..)?.first_chunk()?)).ok();
    let (len, footer_at) = (number_at(0)? >> 8, number_at(8)?);
    Some((bytes.get(HEADER_LEN..footer_at)?, bytes.get(footer_at..len)?))
}

fn ends_with_checksum(bytes: &[u8], signature: u32) -> bool {
    bytes.split_last_chunk().is_some_and(|(content, &checksum)| {
        !content.is_empty() && crc32fast::hash(content) == u32::from_le_bytes(checksum) ^ signature
    })
}
