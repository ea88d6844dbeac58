//! Gives back a packed block's bytes, and does no more work than its reader needs.
//!
//! Records are rebuilt in order, as far as the last that is wanted. Their checksums, which would be half of the
//! work, are computed only for those that are wanted.

use std::ops::Range;

use ledger::encoding::{Decoder, FRAME_ROOM, Frame, Sink};
use ledger::{ArchiveOffset, CHECKSUM_LEN, record_checksum};

use super::columns::{Cursor, PADDING, load};
use super::fields::{self, Column, Model, Place, Side, Table, Walk};
use super::{
    AS_IS, BLOCK_LEN, COLUMNS, CRC_LEN, HEADER_LEN, LETTERS_AT_ONCE, framed_len, is_intact,
    letter_width,
};

pub struct Unpacker {
    start: u64,
    len: usize,
    /// The part of the block that is in the columns.
    records: Range<usize>,
    /// The block up to `rebuilt`, without its checksums.
    bytes: Vec<u8>,
    rebuilt: usize,
    /// Where each rebuilt record begins.
    starts: Vec<u16>,
    stored: Stored,
    model: Model,
}

struct Stored {
    packed: Vec<u8>,
    /// These are ranges of `packed`.
    tail: Range<usize>,
    alphabet: Range<usize>,
    loose: Range<usize>,
    /// The bits of the next choice and the next letter.
    choice: usize,
    letter: usize,
    cursors: [Cursor; fields::COLUMNS],
}

impl Unpacker {
    /// Returns `None` if the block is damaged, or of an unknown format.
    pub fn new(start: u64, mut packed: Vec<u8>) -> Option<Self> {
        let rest = is_intact(start, &packed).then(|| &packed[HEADER_LEN..])?;
        let (mut header, mut cursors) = (Decoder(rest), [Cursor::default(); fields::COLUMNS]);
        let (len, [head, tail, loose, choices, alphabet, letters]) = match packed[CRC_LEN] {
            AS_IS => (rest.len(), [HEADER_LEN..packed.len(), 0..0, 0..0, 0..0, 0..0, 0..0]),
            COLUMNS => {
                let len = header.number()?;
                let mut part = || {
                    let len = header.number().and_then(|len| header.bytes(len))?.len();
                    Some(packed.len() - header.0.len() - len..packed.len() - header.0.len())
                };
                let parts = [part()?, part()?, part()?, part()?, part()?, part()?];
                open_columns(header, packed.len(), &mut cursors)?;
                (len, parts)
            }
            _ => return None,
        };
        let records = head.len()..len.checked_sub(tail.len())?;
        if len as u64 > BLOCK_LEN || records.start > records.end {
            return None;
        }
        start.checked_add(2 * BLOCK_LEN)?;
        let mut bytes = Vec::with_capacity(len + FRAME_ROOM);
        bytes.extend_from_slice(&packed[head]);
        packed.extend([0; PADDING]);
        let (rebuilt, starts) = (records.start, Vec::with_capacity(512));
        let (choice, letter) = (8 * choices.start, 8 * letters.start);
        let stored = Stored { packed, tail, alphabet, loose, choice, letter, cursors };
        Some(Self { start, len, records, bytes, rebuilt, starts, stored, model: Model::default() })
    }

    /// The offsets of its bytes.
    pub fn range(&self) -> Range<u64> {
        self.start..self.start + self.len as u64
    }

    /// The record that runs on into the next block, or an empty range if none does. It takes no unpacking, and
    /// is known only if the block was packed from `first`, where a record must begin.
    pub fn straddling_record(&self, first: u64) -> Option<Range<u64>> {
        let straddling = self.stored.packed[self.stored.tail.clone()].first();
        let len = straddling.map_or(0, |&len| framed_len(len));
        let start = self.start + self.records.end as u64;
        (first == self.start + self.records.start as u64 && !self.records.is_empty())
            .then_some(start..start + len as u64)
    }

    pub fn read_all(&mut self) -> Option<&[u8]> {
        self.read(self.range())
    }

    /// The bytes at these offsets, which must be in the block. It fails only if another release has packed them.
    pub fn read(&mut self, range: Range<u64>) -> Option<&[u8]> {
        let wanted = (range.start - self.start) as usize..(range.end - self.start) as usize;
        if self.rebuild(wanted.end).is_none() {
            // A record that was left half done must not be continued.
            self.records.end = 0;
            return None;
        }
        let first = self.starts.partition_point(|&it| usize::from(it) <= wanted.start);
        let starts = &self.starts[first.saturating_sub(1)..];
        let starts = &starts[..starts.partition_point(|&it| usize::from(it) < wanted.end)];
        let end_of = |bytes: &[u8], start: usize| start + 1 + usize::from(bytes[start]);
        if let (Some(&first), Some(&last)) = (starts.first(), starts.last()) {
            let [from, to] =
                [first.into(), end_of(&self.bytes, last.into())].map(|place: usize| {
                    self.model.marks.partition_point(|it| it.at < self.start + place as u64)
                });
            for place in from..to {
                let (mark, at) = (self.model.mark(place), self.model.marks[place].at - self.start);
                self.bytes[at as usize..][..4].copy_from_slice(&mark.to_le_bytes());
            }
        }
        for start in starts.iter().map(|&it| usize::from(it)) {
            let (end, at) = (end_of(&self.bytes, start), ArchiveOffset(self.start + start as u64));
            let checksum = record_checksum(&self.bytes[start..end], at);
            self.bytes[end..][..CHECKSUM_LEN].copy_from_slice(&checksum);
        }
        Some(&self.bytes[wanted])
    }

    fn rebuild(&mut self, through: usize) -> Option<()> {
        let Self { start, len, records, bytes, rebuilt, starts, stored, model } = self;
        if *rebuilt >= through {
            return Some(());
        }
        bytes.resize(bytes.len().max(through + FRAME_ROOM), 0);
        while *rebuilt < through.min(records.end) {
            let frame = Frame { room: bytes[*rebuilt..].first_chunk_mut()?, len: 1 };
            let at = *start + *rebuilt as u64;
            let (choices, choice) = (load(&stored.packed, stored.choice), stored.choice);
            let mut walk = Walk { side: Unpacking { stored, frame, choices, choice }, model, at };
            walk.record()?;
            let Unpacking { frame: Frame { room, len }, choice, .. } = walk.side;
            room[0] = u8::try_from(len - 1).ok()?;
            stored.choice = choice;
            let end = Some(*rebuilt + len + CHECKSUM_LEN).filter(|&it| it <= records.end)?;
            starts.push(*rebuilt as u16);
            *rebuilt = end;
        }
        if *rebuilt < through {
            (*rebuilt == records.end).then(|| bytes.truncate(records.end))?;
            bytes.extend_from_slice(&stored.packed[stored.tail.clone()]);
            *rebuilt = *len;
        }
        Some(())
    }
}

/// The columns' bits follow their header, and end the block.
fn open_columns(
    mut header: Decoder,
    packed_len: usize,
    cursors: &mut [Cursor; fields::COLUMNS],
) -> Option<()> {
    let stored = header.wide_number().filter(|it| it >> fields::COLUMNS == 0)?;
    let mut len = 0;
    for (cursor, _) in cursors.iter_mut().zip(0..).filter(|(_, place)| stored >> place & 1 == 1) {
        *cursor = Cursor::open(&mut header, &mut len)?;
    }
    cursors.iter_mut().for_each(|it| it.shift(packed_len - header.0.len()));
    (len == header.0.len()).then_some(())
}

struct Unpacking<'a> {
    stored: &'a mut Stored,
    frame: Frame<'a>,
    /// The next choices, and the bit of the first.
    choices: u64,
    choice: usize,
}

impl Side for Unpacking<'_> {
    const PACKS: bool = false;

    #[inline(always)]
    fn take_number(&mut self) -> Option<u64> {
        Some(0)
    }

    #[inline(always)]
    fn take_bytes(&mut self, _: &mut [u8]) -> Option<()> {
        Some(())
    }

    fn untaken(&self) -> &[u8] {
        &[]
    }

    #[inline(always)]
    fn swap(&mut self, column: Column, _: u64) -> u64 {
        self.stored.cursors[column as usize].next(&self.stored.packed)
    }

    #[inline(always)]
    fn choose(&mut self, _: bool) -> bool {
        let choice = self.choices & 1 == 1;
        (self.choices, self.choice) = (self.choices >> 1, self.choice.wrapping_add(1));
        choice
    }

    #[inline(always)]
    fn swap_bytes(&mut self, bytes: &mut [u8]) -> Option<()> {
        let Stored { packed, loose, .. } = self.stored;
        bytes.copy_from_slice(packed.get(loose.clone())?.get(..bytes.len())?);
        loose.start += bytes.len();
        Some(())
    }

    #[inline(always)]
    fn swap_letters(&mut self, letters: &mut [u8]) {
        let Stored { packed, alphabet, letter: bit, .. } = self.stored;
        let (width, alphabet) = (letter_width(alphabet.len()), &packed[alphabet.clone()]);
        for group in letters.chunks_mut(LETTERS_AT_ONCE) {
            let mut bits = load(packed, *bit);
            *bit += group.len() * width as usize;
            for letter in group {
                *letter =
                    alphabet.get(bits as usize & !(usize::MAX << width)).copied().unwrap_or(0);
                bits >>= width;
            }
        }
    }

    #[inline(always)]
    fn give_number(&mut self, number: u64) {
        self.frame.number(number);
    }

    #[inline(always)]
    fn give_bytes(&mut self, bytes: &[u8]) {
        if let Some(room) = self.frame.room.get_mut(self.frame.len..self.frame.len + bytes.len()) {
            room.copy_from_slice(bytes);
        }
        self.frame.len += bytes.len();
    }

    #[inline(always)]
    fn given_len(&self) -> usize {
        self.frame.len
    }

    #[inline(always)]
    fn slot(&mut self, _: Table, _: u64) -> Option<&mut Place> {
        None
    }
}
