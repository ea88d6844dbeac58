//! Writes and reads the postcard encoding, in which nearly everything is stored.
//!
//! Postcard names no fields, so a stored type's fields and their order are its format. Only append
//! variants to an enum, and give a struct new fields only under a new version.

mod checksum;
mod encoder;
pub mod fixed;
mod frame;
mod weighted;

pub use self::checksum::Checksum;
pub use self::encoder::{MORE, Sink, encode, gather, spread};
pub use self::frame::{FRAME_ROOM, Frame};
pub use self::weighted::weighted_check;

use std::io;

use serde::{Deserialize, Serialize};

/// Bytes that are intact, and that this release cannot read. They are not damage: another release
/// wrote them, and its copies on the other nodes are no different. Nothing may move or replace them.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[error("it is intact, but in a format that this release cannot read ({0})")]
pub struct UnknownFormat(pub String);

impl From<UnknownFormat> for io::Error {
    fn from(error: UnknownFormat) -> Self {
        Self::new(io::ErrorKind::Unsupported, error)
    }
}

/// Reads a value that fills `bytes`. Postcard alone would pass over a field that a later release
/// has appended.
pub fn decode_exact<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, UnknownFormat> {
    Decoder(bytes).last()
}

/// Reads values that follow one another.
pub struct Decoder<'a>(pub &'a [u8]);

impl<'a> Decoder<'a> {
    pub fn take<T: Deserialize<'a>>(&mut self) -> Result<T, UnknownFormat> {
        let (value, rest) =
            postcard::take_from_bytes(self.0).map_err(|error| UnknownFormat(error.to_string()))?;
        self.0 = rest;
        Ok(value)
    }

    /// Reads what [`Sink::word`] wrote.
    #[inline]
    pub fn word(&mut self, len: usize) -> Option<u64> {
        let (bytes, rest) = self.0.split_at_checked(len)?;
        let word = match self.0.first_chunk() {
            Some(&eight) => u64::from_le_bytes(eight) & ((1_u128 << (8 * len)) - 1) as u64,
            None => bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        self.0 = rest;
        Some(word)
    }

    #[inline]
    pub fn number(&mut self) -> Option<usize> {
        let (number, rest) = postcard::take_from_bytes(self.0).ok()?;
        self.0 = rest;
        Some(number)
    }

    /// Like [`Self::number`], but quicker for one of many bytes.
    #[inline(always)]
    pub fn wide_number(&mut self) -> Option<u64> {
        let Some((&eight, &[ninth, tenth, ..])) = self.0.split_first_chunk() else {
            return self.take().ok();
        };
        let word = u64::from_le_bytes(eight);
        let (number, len) = match !word & MORE {
            0 if ninth >= 0x80 && tenth != 1 => return self.take().ok(),
            0 => (gather(word) | u64::from(ninth) << 56, 9 + usize::from(ninth >> 7)),
            ends => (gather(word & (ends ^ (ends - 1))), ends.trailing_zeros() as usize / 8 + 1),
        };
        self.0 = &self.0[len..];
        Some(number)
    }

    #[inline(always)]
    pub fn bytes(&mut self, len: usize) -> Option<&'a [u8]> {
        self.0.split_off(..len)
    }

    /// Passes over the next byte if it is this one. Returns whether it was.
    #[inline(always)]
    pub fn skip(&mut self, byte: u8) -> bool {
        self.0.strip_prefix(&[byte]).map(|rest| self.0 = rest).is_some()
    }

    /// Reads an `Option`, which is the inner one.
    #[inline(always)]
    pub fn option<T>(&mut self, some: impl FnOnce(&mut Self) -> Option<T>) -> Option<Option<T>> {
        if self.skip(1) { some(self).map(Some) } else { self.skip(0).then_some(None) }
    }

    /// Reads the length of a list whose items each have at least one byte.
    #[inline]
    pub fn list_len(&mut self) -> Option<usize> {
        self.number().filter(|&len| len <= self.0.len())
    }

    /// Reads such a length, and that many items.
    #[inline]
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let len = self.list_len()?;
        let mut items = Vec::with_capacity(len);
        for _ in 0..len {
            items.push(item(self)?);
        }
        Some(items)
    }

    pub fn last<T: Deserialize<'a>>(mut self) -> Result<T, UnknownFormat> {
        let value = self.take()?;
        match self.0.len() {
            0 => Ok(value),
            extra => Err(UnknownFormat(format!("{extra} bytes follow its end"))),
        }
    }
}

/// A check value of all that is encoded of a value of any size. It is never stored, but nodes compare it, so
/// it is part of their protocol.
#[inline]
pub fn check_value_of(value: &(impl Serialize + ?Sized)) -> u64 {
    Words::of(|words| encode(value, words))
}

/// Takes each number whole, so a flipped bit changes one word, and with it always the result.
#[derive(Default)]
pub struct Words(pub Checksum);

impl Words {
    /// The check value of what `write` gives it. Those of a list's items do not depend on each other, so the
    /// processor computes several at once.
    #[inline(always)]
    pub fn of(write: impl FnOnce(&mut Self)) -> u64 {
        let mut words = Self::default();
        write(&mut words);
        words.0.0
    }
}

impl Sink for Words {
    #[inline(always)]
    fn byte(&mut self, byte: u8) {
        self.number(byte.into());
    }

    #[inline(always)]
    fn word(&mut self, word: u64, _: usize) {
        self.number(word);
    }

    #[inline(always)]
    fn number(&mut self, number: u64) {
        self.0 = self.0.with(number);
    }
}

/// Gives `read` the bytes that `write` makes, which must be fewer than 256.
#[inline(always)]
pub(crate) fn with_frame<T>(write: impl FnOnce(&mut Frame), read: impl FnOnce(&[u8]) -> T) -> T {
    let mut frame = Frame { room: &mut [0; FRAME_ROOM], len: 0 };
    write(&mut frame);
    assert!(frame.len < 256, "the value is too long for a frame");
    read(&frame.room[..frame.len])
}

/// Appends the same bytes that `postcard::to_stdvec` returns, in a fraction of the time.
pub fn append_encoded(value: &impl Serialize, buffer: &mut Vec<u8>) {
    encode(value, buffer);
}
