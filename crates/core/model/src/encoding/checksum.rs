//! The checksum of encoded values. Receipts and checkpoints store it, so it must never change.

use serde::Serialize;

use crate::encoding::encoder::{Sink, encode};

/// A fast checksum that detects accidents. It is no defence against a forger.
#[derive(Clone, Copy, Debug, Default)]
pub struct Checksum(pub u64);

impl Checksum {
    pub fn of(value: &impl Serialize) -> u64 {
        Self::default().after(value)
    }

    pub fn after(mut self, value: &impl Serialize) -> u64 {
        encode(value, &mut self);
        self.0
    }

    #[inline]
    pub fn with(self, word: u64) -> Self {
        Self((self.0 ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29).wrapping_add(1))
    }
}

impl Sink for Checksum {
    #[inline]
    fn byte(&mut self, byte: u8) {
        *self = self.with(byte.into());
    }

    /// The derived encoding gives these one at a time.
    #[inline(always)]
    fn fixed(&mut self, word: u64) {
        *self = word.to_le_bytes().into_iter().map(u64::from).fold(*self, Self::with);
    }

    #[inline]
    fn word(&mut self, word: u64, len: usize) {
        if len > 0 {
            *self = self.with(word.swap_bytes() >> (64 - 8 * len));
        }
    }
}
