//! Turns a block into its packed form, which depends on nothing but its offset and its bytes.

use ledger::encoding::Sink;
use ledger::{ArchiveOffset, Record, record_checksum};

use super::fields::{self, Column, Flags, Side, Table, Walk};
use super::model::{Model, Place};
use super::words::{Reader, Room, Writer, room_with};
use super::{AS_IS, BLOCK_LEN, COLUMNS, CRC_LEN, Unpacker, checksum, columns, framed_len};

const SLOT_BITS: u32 = 12;

/// Keeps its buffers from one block to the next.
pub struct Packer {
    numbers: Box<Numbers>,
    flags: Box<Room>,
    loose: Box<Room>,
    bits: Vec<u8>,
}

struct Numbers {
    columns: [Vec<u64>; fields::COLUMNS],
    /// What an earlier block has left in a slot is never right, so these are not cleared.
    tables: [[Place; 1 << SLOT_BITS]; 2],
}

impl Default for Packer {
    fn default() -> Self {
        let numbers = Box::new(Numbers { columns: Default::default(), tables: [[0; _]; _] });
        Self { numbers, flags: room_with(&[]), loose: room_with(&[]), bits: Vec::new() }
    }
}

impl Packer {
    /// Packs the bytes that begin at this offset. There must be some, and no more than a block has.
    pub fn pack(&mut self, start: u64, bytes: &[u8]) -> Vec<u8> {
        assert!((1..=BLOCK_LEN as usize).contains(&bytes.len()), "that is no block");
        let seal = |mut packed: Vec<u8>| {
            let checksum = checksum(start, &packed);
            packed[..CRC_LEN].copy_from_slice(&checksum);
            packed
        };
        let is_lossless = |packed: &Vec<u8>| {
            Unpacker::new(start, packed).is_some_and(|mut it| it.read_all() == Some(bytes))
        };
        // An ID in the head can look like a record, so the first that seems to begin is only tried first.
        let heads = (0..Record::LEN_MAX).filter(|&head| begins_record(start, bytes, head));
        (heads.filter_map(|head| self.in_columns(start, bytes, head)))
            .filter(|packed| packed.len() < bytes.len())
            .map(seal)
            .find(is_lossless)
            .unwrap_or_else(|| seal([&[0; CRC_LEN][..], &[AS_IS], bytes].concat()))
    }

    fn in_columns(&mut self, start: u64, bytes: &[u8], head: usize) -> Option<Vec<u8>> {
        let Self { numbers, flags, loose, bits } = self;
        numbers.columns.iter_mut().for_each(Vec::clear);
        let (block, mut model, mut next) = (room_with(bytes), Model::new(start), head);
        let (mut flags, mut loose_len) = (Writer { room: flags, place: 0 }, 0);
        while let Some(&len) = bytes.get(next)
            && let end = next + framed_len(len)
            && end <= bytes.len()
        {
            let record = Reader { room: &block, place: next + 1 };
            let loose = Writer { room: loose, place: loose_len };
            let side = Packing { numbers, record, loose, flags: 0 };
            let mut walk = Walk { side, model: &mut model, place: next as Place };
            walk.record()?;
            let (all, is_long) = (u64::from(walk.side.flags), walk.side.flags >= 0x80);
            flags.word(
                all & 0x7f | u64::from(is_long) << 7 | all >> 7 << 8,
                1 + usize::from(is_long),
            );
            (next, loose_len) = (end, walk.side.loose.place);
        }

        let mut packed = Vec::with_capacity(bytes.len());
        packed.extend([0, 0, 0, 0, COLUMNS]);
        packed.number(bytes.len() as u64);
        let (loose, flags) = (loose.get(..loose_len)?, flags.room.get(..flags.place)?);
        for part in [&bytes[..head], &bytes[next..], loose, flags] {
            packed.number(part.len() as u64);
            packed.extend_from_slice(part);
        }
        let stored = numbers.columns.iter().zip(0..).filter(|(numbers, _)| !numbers.is_empty());
        packed.number(stored.clone().map(|(_, place)| 1 << place).sum());
        let mut bits_len = 0;
        for (numbers, _) in stored {
            bits.resize(bits.len().max(bits_len + 9 * (numbers.len() + 1)), 0);
            bits_len += columns::write(numbers, &mut packed, &mut bits[bits_len..]);
        }
        packed.extend_from_slice(&bits[..bits_len]);
        Some(packed)
    }
}

fn begins_record(start: u64, bytes: &[u8], head: usize) -> bool {
    let is_intact = || {
        let rest = bytes.get(head..)?;
        let (framed, rest) = rest.split_at_checked(1 + usize::from(*rest.first()?))?;
        // Few bytes are small enough to be a record's kind, and that is far quicker to see.
        let at = ArchiveOffset(start + head as u64);
        Some(*framed.get(1)? < 32 && *rest.first_chunk()? == record_checksum(framed, at))
    };
    is_intact() == Some(true)
}

struct Packing<'a> {
    numbers: &'a mut Numbers,
    record: Reader<'a>,
    loose: Writer<'a>,
    flags: Flags,
}

impl Side for Packing<'_> {
    const PACKS: bool = true;

    #[inline(always)]
    fn block(&self) -> (&Room, usize) {
        (self.record.room, self.record.place)
    }

    #[inline(always)]
    fn take_number(&mut self) -> u64 {
        self.record.number()
    }

    #[inline(always)]
    fn take_word(&mut self, len: usize) -> u64 {
        self.record.word(len)
    }

    #[inline(always)]
    fn swap(&mut self, column: Column, number: u64) -> u64 {
        self.numbers.columns[column as usize].push(number);
        number
    }

    #[inline(always)]
    fn swap_flags(&mut self, _: Flags, flags: Flags) -> Flags {
        self.flags |= flags;
        flags
    }

    #[inline(always)]
    fn swap_word(&mut self, word: u64, len: usize) -> u64 {
        self.loose.word(word, len);
        word
    }

    #[inline(always)]
    fn give_number(&mut self, _: u64) {}

    #[inline(always)]
    fn give_word(&mut self, _: u64, _: usize) {}

    #[inline(always)]
    fn slot(&mut self, table: Table, key: u64) -> Option<&mut Place> {
        let hash = (key ^ key >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SLOT_BITS);
        Some(&mut self.numbers.tables[table as usize][hash as usize])
    }
}
