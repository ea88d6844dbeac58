//! Turns a block into its packed form, which depends on nothing but its offset and its bytes.

use ledger::encoding::{Decoder, Sink};
use ledger::{ArchiveOffset, CHECKSUM_LEN, Record, record_checksum};

use super::columns::BitWriter;
use super::fields::{self, Column, Model, Place, Side, Table, Walk};
use super::{
    AS_IS, BLOCK_LEN, COLUMNS, CRC_LEN, HEADER_LEN, LETTERS_AT_ONCE, Unpacker, checksum, columns,
    framed_len, letter_width,
};

const SLOT_BITS: u32 = 12;

/// Keeps its buffers from one block to the next.
pub struct Packer {
    columns: [Vec<u64>; fields::COLUMNS],
    loose: Vec<u8>,
    letters: Vec<u8>,
    choices: BitWriter,
    bits: BitWriter,
    /// What an earlier block has left in a slot is never right, so these are not cleared.
    tables: Box<[[Place; 1 << SLOT_BITS]; 2]>,
}

impl Default for Packer {
    fn default() -> Self {
        let (columns, loose, letters, choices, bits) = Default::default();
        Self { columns, loose, letters, choices, bits, tables: Box::new([[0; _]; _]) }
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
            Unpacker::new(start, packed.clone()).is_some_and(|mut it| it.read_all() == Some(bytes))
        };
        // An ID in the head can look like a record, so the first that seems to begin is only tried first.
        let heads = (0..Record::LEN_MAX).filter(|&head| begins_record(start, bytes, head));
        (heads.filter_map(|head| self.in_columns(start, bytes, head)))
            .filter(|packed| packed.len() < HEADER_LEN + bytes.len())
            .map(seal)
            .find(is_lossless)
            .unwrap_or_else(|| seal([&[0; CRC_LEN][..], &[AS_IS], bytes].concat()))
    }

    fn in_columns(&mut self, start: u64, bytes: &[u8], head: usize) -> Option<Vec<u8>> {
        self.columns.iter_mut().for_each(Vec::clear);
        self.loose.clear();
        self.letters.clear();
        self.choices.clear();
        let (mut model, mut next) = (Model::default(), head);
        while let Some(&len) = bytes.get(next)
            && let end = next + framed_len(len)
            && end <= bytes.len()
        {
            // A number is read faster if more bytes follow it, so the body's end is checked afterwards.
            let (body, beyond) = (Decoder(&bytes[next + 1..]), bytes.len() - end + CHECKSUM_LEN);
            let side = Packing { packer: self, body, beyond, choices: 0, chosen: 0 };
            let mut walk = Walk { side, model: &mut model, at: start + next as u64 };
            walk.record().filter(|()| walk.side.body.0.len() == beyond)?;
            let Packing { choices, chosen, .. } = walk.side;
            self.choices.push(choices, chosen);
            next = end;
        }
        self.choices.end_byte();
        let alphabet = self.write_letters();
        let mut packed = Vec::with_capacity(bytes.len());
        packed.extend([0, 0, 0, 0, COLUMNS]);
        packed.number(bytes.len() as u64);
        let (choices, letters) = (self.choices.bytes(), self.bits.bytes());
        for part in [&bytes[..head], &bytes[next..], &self.loose, choices, &alphabet, letters] {
            packed.number(part.len() as u64);
            packed.extend_from_slice(part);
        }
        self.bits.clear();
        let stored = self.columns.iter().zip(0..).filter(|it| it.0.iter().any(|&it| it != 0));
        packed.number(stored.clone().map(|(_, place)| 1 << place).sum());
        stored.for_each(|(numbers, _)| columns::write(numbers, &mut packed, &mut self.bits));
        packed.extend_from_slice(self.bits.bytes());
        Some(packed)
    }

    /// Leaves each letter's place in the returned alphabet in `bits`.
    fn write_letters(&mut self) -> Vec<u8> {
        let (mut is_used, mut places) = ([false; 256], [0; 256]);
        self.letters.iter().for_each(|&it| is_used[usize::from(it)] = true);
        let alphabet = Vec::from_iter((0..=u8::MAX).filter(|&it| is_used[usize::from(it)]));
        alphabet.iter().zip(0..).for_each(|(&letter, place)| places[usize::from(letter)] = place);
        let width = letter_width(alphabet.len());
        self.bits.clear();
        for group in self.letters.chunks(LETTERS_AT_ONCE) {
            let bits = group.iter().rfold(0, |bits, &it| bits << width | places[usize::from(it)]);
            self.bits.push(bits, group.len() as u32 * width);
        }
        self.bits.end_byte();
        alphabet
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
    packer: &'a mut Packer,
    body: Decoder<'a>,
    /// How many of those bytes follow the record's body.
    beyond: usize,
    choices: u64,
    chosen: u32,
}

impl Side for Packing<'_> {
    const PACKS: bool = true;

    #[inline(always)]
    fn take_number(&mut self) -> Option<u64> {
        self.body.wide_number()
    }

    #[inline(always)]
    fn take_bytes(&mut self, bytes: &mut [u8]) -> Option<()> {
        self.body.bytes(bytes.len()).map(|taken| bytes.copy_from_slice(taken))
    }

    fn untaken(&self) -> &[u8] {
        &self.body.0[..self.body.0.len().saturating_sub(self.beyond)]
    }

    #[inline(always)]
    fn swap(&mut self, column: Column, number: u64) -> u64 {
        self.packer.columns[column as usize].push(number);
        number
    }

    #[inline(always)]
    fn choose(&mut self, choice: bool) -> bool {
        self.choices |= u64::from(choice).wrapping_shl(self.chosen);
        self.chosen = self.chosen.wrapping_add(1);
        choice
    }

    #[inline(always)]
    fn swap_bytes(&mut self, bytes: &mut [u8]) -> Option<()> {
        self.packer.loose.extend_from_slice(bytes);
        Some(())
    }

    #[inline(always)]
    fn swap_letters(&mut self, letters: &mut [u8]) {
        self.packer.letters.extend_from_slice(letters);
    }

    fn give_number(&mut self, _: u64) {}

    fn give_bytes(&mut self, _: &[u8]) {}

    fn given_len(&self) -> usize {
        0
    }

    #[inline(always)]
    fn slot(&mut self, table: Table, key: u64) -> Option<&mut Place> {
        let hash = (key ^ key >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SLOT_BITS);
        Some(&mut self.packer.tables[table as usize][hash as usize])
    }
}
