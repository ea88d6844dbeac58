//! The log's unit of writing, which lets one fsync do the work of two.
//!
//! ```text
//! body (496 bytes), number of the segment (4), number of the write (8), CRC-32 XOR the sector's place (4)
//! ```
//!
//! A disk writes a sector whole or not at all. Every sector of a segment is valid before the segment
//! is used: it is blank, or left from the file's use under an earlier number. So a write that a power
//! loss has torn leaves only valid sectors, some of them [`Sector::Old`]. Damage leaves an invalid one.
//!
//! The bodies of a segment's sectors form one stream of [records](super::record).

use std::ops::Range;

pub const SECTOR_LEN: usize = 512;
pub const BODY_LEN: usize = 496;
/// Files are written in whole pages, so that the kernel never has to read one first.
pub const PAGE_LEN: usize = 4096;
const CHECKED_LEN: usize = SECTOR_LEN - 4;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Sector {
    /// No write to this segment has reached it.
    Old,
    /// Part of the write with this number.
    Written(u64),
    Damaged,
}

impl Sector {
    /// Judges the bytes of the sector at this place in this segment.
    pub fn of(bytes: &[u8], segment: u32, place: usize) -> Self {
        let judge = || {
            let (&number, rest) = bytes.get(BODY_LEN..)?.split_first_chunk()?;
            let (&serial, rest) = rest.split_first_chunk()?;
            (rest == checksum(bytes, place)).then(|| match u32::from_le_bytes(number) == segment {
                true => Self::Written(u64::from_le_bytes(serial)),
                false => Self::Old,
            })
        };
        judge().unwrap_or(Self::Damaged)
    }
}

/// Appends the sectors that hold `stream` to `pages`, whose first sector has the place `first`.
pub fn push_written(pages: &mut Vec<u8>, first: usize, stream: &[u8], segment: u32, serial: u64) {
    stream.chunks(BODY_LEN).for_each(|body| push(pages, first, body, segment, serial));
}

/// Appends blank sectors until `pages` has this length. No segment has the number 0.
pub fn push_blank(pages: &mut Vec<u8>, first: usize, len: usize) {
    while pages.len() < len {
        push(pages, first, &[], 0, 0);
    }
}

fn push(pages: &mut Vec<u8>, first: usize, body: &[u8], segment: u32, serial: u64) {
    let start = pages.len();
    pages.extend_from_slice(body);
    pages.resize(start + BODY_LEN, 0);
    pages.extend(segment.to_le_bytes());
    pages.extend(serial.to_le_bytes());
    pages.extend(checksum(&pages[start..], first + start / SECTOR_LEN));
}

fn checksum(sector: &[u8], place: usize) -> [u8; 4] {
    (crc32fast::hash(&sector[..CHECKED_LEN]) ^ place as u32).to_le_bytes()
}

/// Turns sectors into their part of the stream, whether they are valid or not.
pub fn keep_bodies(sectors: &mut Vec<u8>) {
    let mut len = 0;
    for start in (0..sectors.len()).step_by(SECTOR_LEN) {
        let body = start..sectors.len().min(start + BODY_LEN);
        sectors.copy_within(body.clone(), len);
        len += body.len();
    }
    sectors.truncate(len);
}

/// The places of the sectors that hold this part of the stream.
pub fn holding(stream: &Range<usize>) -> Range<usize> {
    stream.start / BODY_LEN..stream.end.div_ceil(BODY_LEN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_untouched_sector_in_its_own_place_is_valid() {
        let mut pages = Vec::new();
        push_written(&mut pages, 8, b"an entry", 3, 77);
        push_blank(&mut pages, 8, 2 * SECTOR_LEN);
        let (written, blank) = pages.split_at(SECTOR_LEN);
        assert_eq!(Sector::of(written, 3, 8), Sector::Written(77));
        assert_eq!([Sector::of(written, 4, 8), Sector::of(blank, 3, 9)], [Sector::Old; 2]);

        assert_eq!(Sector::of(blank, 3, 8), Sector::Damaged);
        for at in 0..SECTOR_LEN {
            let mut flipped = written.to_vec();
            flipped[at] ^= 1;
            assert_eq!(Sector::of(&flipped, 3, 8), Sector::Damaged, "flipped at {at}");
            assert_eq!(Sector::of(&written[..at], 3, 8), Sector::Damaged, "cut at {at}");
        }
    }

    /// A disk returns these for a sector that it has lost.
    #[test]
    fn a_sector_of_zeros_or_of_ones_is_valid_at_no_place_that_a_segment_has() {
        for byte in [0, 0xff] {
            let place = crc32fast::hash(&[byte; CHECKED_LEN]) ^ u32::from_le_bytes([byte; 4]);
            assert!(place > u32::MAX / BODY_LEN as u32);
        }
    }
}
