//! Gives back a packed block's bytes, and does no more work than its reader needs.
//!
//! Records are rebuilt in order, as far as the last that is wanted. Their checksums are computed only for those
//! that are wanted.

use std::ops::Range;

use ledger::encoding::{Decoder, Sink};
use ledger::{ArchiveOffset, CHECKSUM_LEN, record_checksum};

use super::columns::Cursor;
use super::fields::{self, Column, Flags, Side, Table, Walk};
use super::model::{Model, Place};
use super::words::{Reader, Room, Writer, room_with, word_at};
use super::{AS_IS, BLOCK_LEN, COLUMNS, CRC_LEN, HEADER_LEN, framed_len, is_intact};

pub struct Unpacker {
    start: u64,
    len: usize,
    /// The part of the block that is in the columns.
    records: Range<usize>,
    /// The block up to `rebuilt`, without its checksums.
    bytes: Box<Room>,
    rebuilt: usize,
    /// Where each rebuilt record begins.
    starts: Vec<Place>,
    packed: Box<Room>,
    /// These are places in `packed`.
    tail: Range<usize>,
    next_loose: usize,
    next_flags: usize,
    cursors: [Cursor; fields::COLUMNS],
    model: Model,
}

impl Unpacker {
    /// Returns `None` if the block is damaged, or of an unknown format.
    pub fn new(start: u64, packed: &[u8]) -> Option<Self> {
        let rest = is_intact(start, packed).then(|| &packed[HEADER_LEN..])?;
        let (mut header, mut cursors) = (Decoder(rest), [Cursor::default(); fields::COLUMNS]);
        let (len, kept, [head, tail, loose, flags]) = match packed[CRC_LEN] {
            AS_IS => (rest.len(), &[][..], [HEADER_LEN..packed.len(), 0..0, 0..0, 0..0]),
            COLUMNS => {
                let len = header.number()?;
                let mut part = || {
                    let len = header.number().and_then(|len| header.bytes(len))?.len();
                    Some(packed.len() - header.0.len() - len..packed.len() - header.0.len())
                };
                let parts = [part()?, part()?, part()?, part()?];
                open_columns(header, packed.len(), &mut cursors)?;
                (len, packed, parts)
            }
            _ => return None,
        };
        let records = head.len()..len.checked_sub(tail.len())?;
        if len.max(kept.len()) as u64 > BLOCK_LEN || records.start > records.end {
            return None;
        }
        start.checked_add(2 * BLOCK_LEN)?;
        Some(Self {
            start,
            len,
            bytes: room_with(&packed[head]),
            rebuilt: records.start,
            records,
            starts: Vec::with_capacity(512),
            packed: room_with(kept),
            tail,
            next_loose: loose.start,
            next_flags: flags.start,
            cursors,
            model: Model::new(start),
        })
    }

    /// The offsets of its bytes.
    pub fn range(&self) -> Range<u64> {
        self.start..self.start + self.len as u64
    }

    /// The record that runs on into the next block, or an empty range if none does. It takes no unpacking, and
    /// is known only if the block was packed from `first`, where a record must begin.
    pub fn straddling_record(&self, first: u64) -> Option<Range<u64>> {
        let (_, records, tail) = self.parts()?;
        let len = tail.first().map_or(0, |&len| framed_len(len));
        (first == records.start).then_some(records.end..records.end + len as u64)
    }

    /// The part of a record before those that are in the columns, their offsets, and the part of one after them.
    /// Those records had valid checksums when they were packed. It is `None` if there are none.
    pub fn parts(&self) -> Option<(&[u8], Range<u64>, &[u8])> {
        let Range { start, end } = self.records;
        let records = self.start + start as u64..self.start + end as u64;
        (start < end).then(|| (&self.bytes[..start], records, &self.packed[self.tail.clone()]))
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
        let starts = self.starts[first.saturating_sub(1)..].iter().map(|&it| usize::from(it));
        for start in starts.take_while(|&it| it < wanted.end) {
            let at = ArchiveOffset(self.start + start as u64);
            let len = 1 + usize::from(self.bytes[start]);
            let (framed, rest) = self.bytes[start..].split_at_mut_checked(len)?;
            *rest.first_chunk_mut()? = record_checksum(framed, at);
        }
        Some(&self.bytes[wanted])
    }

    fn rebuild(&mut self, through: usize) -> Option<()> {
        let Self { records, bytes, starts, packed, cursors, model, .. } = self;
        let (mut rebuilt, mut next_loose) = (self.rebuilt, self.next_loose);
        while rebuilt < through.min(records.end) {
            let word = word_at(packed, self.next_flags) as Flags;
            let is_long = word >> 7 & 1;
            let flags = word & 0x7f | (word >> 8 << 7) & is_long.wrapping_neg();
            self.next_flags = self.next_flags.wrapping_add(1 + usize::from(is_long));
            let record = Writer { room: bytes, place: rebuilt.wrapping_add(1) };
            let loose = Reader { room: packed, place: next_loose };
            let side = Unpacking { cursors, record, loose, flags };
            let mut walk = Walk { side, model, place: rebuilt as Place };
            walk.record()?;
            let end = walk.side.record.place;
            next_loose = walk.side.loose.place;
            bytes[rebuilt] = u8::try_from(end.wrapping_sub(rebuilt).wrapping_sub(1)).ok()?;
            starts.push(rebuilt as Place);
            rebuilt = Some(end.wrapping_add(CHECKSUM_LEN)).filter(|&it| it <= records.end)?;
        }
        if rebuilt < through {
            (rebuilt == records.end).then_some(())?;
            bytes[records.end..self.len].copy_from_slice(packed.get(self.tail.clone())?);
            rebuilt = self.len;
        }
        (self.rebuilt, self.next_loose) = (rebuilt, next_loose);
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
    cursors: &'a mut [Cursor; fields::COLUMNS],
    record: Writer<'a>,
    /// It is in the packed block, where the columns are too.
    loose: Reader<'a>,
    flags: Flags,
}

impl Side for Unpacking<'_> {
    const PACKS: bool = false;

    #[inline(always)]
    fn block(&self) -> (&Room, usize) {
        (self.record.room, self.record.place)
    }

    #[inline(always)]
    fn take_number(&mut self) -> u64 {
        0
    }

    #[inline(always)]
    fn take_word(&mut self, _: usize) -> u64 {
        0
    }

    #[inline(always)]
    fn swap(&mut self, column: Column, _: u64) -> u64 {
        self.cursors[column as usize].next(self.loose.room)
    }

    #[inline(always)]
    fn swap_flags(&mut self, mask: Flags, _: Flags) -> Flags {
        self.flags & mask
    }

    #[inline(always)]
    fn swap_word(&mut self, _: u64, len: usize) -> u64 {
        self.loose.word(len)
    }

    #[inline(always)]
    fn give_number(&mut self, number: u64) {
        self.record.number(number);
    }

    #[inline(always)]
    fn give_word(&mut self, word: u64, len: usize) {
        self.record.word(word, len);
    }

    #[inline(always)]
    fn slot(&mut self, _: Table, _: u64) -> Option<&mut Place> {
        None
    }
}
