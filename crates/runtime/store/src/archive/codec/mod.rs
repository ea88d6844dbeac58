//! Packs a *block* of an archive into about two fifths of its length, and gives back the same bytes.
//!
//! A block is cut at fixed offsets, so it begins and ends with part of a record. The whole records between
//! those become `columns`, without the `fields` that follow from earlier records of the block: lengths,
//! checksums, and a busy account's member, balance and previous posting.
//!
//! ```text
//! CRC-32 (4 bytes), format (1 byte), and then for
//!   AS_IS:   the bytes
//!   COLUMNS: the block's length; the head, the tail, the loose bytes and the records' flags, each with its
//!            length; which columns there are, and their codes; the columns' bits
//! ```
//!
//! The CRC also covers the block's offset, so an intact block in the wrong place is detected.
//!
//! Invariant: packing loses nothing, whatever the bytes are. Each block is unpacked and compared before it is
//! returned, and is stored as it is if that shows any difference. So a damaged record stays damaged.

mod columns;
mod fields;
mod letters;
mod model;
mod pack;
#[cfg(test)]
pub mod tests;
mod unpack;
mod words;

use ledger::{CHECKSUM_LEN, UnknownFormat};

pub use pack::Packer;
pub use unpack::Unpacker;

/// A longer block would be smaller, and slower to find one record in. See journal/decisions/1300-packed-archive.md.
pub const BLOCK_LEN: u64 = 16 << 10;
/// A block is never packed into more.
pub const PACKED_LEN_MAX: usize = HEADER_LEN + BLOCK_LEN as usize;
const CRC_LEN: usize = 4;
const HEADER_LEN: usize = CRC_LEN + 1;
const AS_IS: u8 = 0;
const COLUMNS: u8 = 1;

/// The length of the record that begins with this byte.
pub fn framed_len(first: u8) -> usize {
    1 + usize::from(first) + CHECKSUM_LEN
}

/// Whether these are the bytes that were packed for this offset, by whichever release.
fn is_intact(start: u64, packed: &[u8]) -> bool {
    packed.len() > HEADER_LEN && packed[..CRC_LEN] == checksum(start, packed)
}

/// Fails if the block is intact, and yet cannot be unpacked.
pub fn check_format(start: u64, packed: &[u8]) -> Result<(), UnknownFormat> {
    let unpacks = || Unpacker::new(start, packed)?.read_all().map(drop);
    if is_intact(start, packed) && unpacks().is_none() {
        return Err(UnknownFormat(format!("an archive's block at byte {start}")));
    }
    Ok(())
}

fn checksum(start: u64, packed: &[u8]) -> [u8; CRC_LEN] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&start.to_le_bytes());
    hasher.update(&packed[CRC_LEN..]);
    hasher.finalize().to_le_bytes()
}
