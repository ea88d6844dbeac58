//! Bytes that are read and written eight at a time, with no test of bounds.
//!
//! A place beyond the end wraps around. That gives wrong bytes and no panic, and only input that is no block gets
//! there.

use ledger::encoding::{MORE, Sink, gather};

use super::BLOCK_LEN;

const LEN: usize = BLOCK_LEN as usize;

/// A block, and room for a word that begins at its last byte.
pub type Room = [u8; LEN + 8];

/// The bytes must be no more than a block. Zeros follow them.
pub fn room_with(bytes: &[u8]) -> Box<Room> {
    let mut room = Vec::with_capacity(size_of::<Room>());
    room.extend_from_slice(bytes);
    room.resize(size_of::<Room>(), 0);
    room.try_into().expect("it has that length")
}

#[inline(always)]
pub fn word_at(room: &Room, place: usize) -> u64 {
    u64::from_le_bytes(*room[place % LEN..].first_chunk().expect("a word fits at every place"))
}

/// Keeps the lowest `len` bytes, of one to eight.
#[inline(always)]
pub fn lowest(word: u64, len: usize) -> u64 {
    word & u64::MAX.wrapping_shr((len as u32).wrapping_mul(8).wrapping_neg())
}

pub struct Reader<'a> {
    pub room: &'a Room,
    pub place: usize,
}

impl Reader<'_> {
    /// Passes over `len` bytes. The rest of the word is whatever follows them.
    #[inline(always)]
    pub fn word(&mut self, len: usize) -> u64 {
        let word = word_at(self.room, self.place);
        self.place = self.place.wrapping_add(len);
        word
    }

    /// Reads what [`Sink::number`] wrote.
    #[inline(always)]
    pub fn number(&mut self) -> u64 {
        let word = self.word(0);
        let ends = !word & MORE;
        if ends != 0 {
            self.word(ends.trailing_zeros() as usize / 8 + 1);
            return gather(word & (ends ^ ends.wrapping_sub(1)));
        }
        self.word(8);
        let ninth = self.word(0) & 0xff;
        self.word(1 + (ninth >> 7) as usize);
        gather(word) | ninth << 56
    }
}

/// It may spoil the eight bytes after its place.
pub struct Writer<'a> {
    pub room: &'a mut Room,
    pub place: usize,
}

impl Sink for Writer<'_> {
    #[inline(always)]
    fn byte(&mut self, byte: u8) {
        self.word(byte.into(), 1);
    }

    #[inline(always)]
    fn word(&mut self, word: u64, len: usize) {
        self.room[self.place % LEN..][..8].copy_from_slice(&word.to_le_bytes());
        self.place = self.place.wrapping_add(len);
    }
}
