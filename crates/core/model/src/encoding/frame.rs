//! Writes the records that every transfer leaves, without a call or a test for room between two fields.
//!
//! The bytes are those of the derived `Serialize`, which stays the definition of the format.

use crate::encoding::encoder::Sink;
use crate::{Decision, Outcome, Posting, Transfer};

/// Enough for five words at any length that a byte can hold.
pub const FRAME_ROOM: usize = 256 + 40;

/// A short encoding in a buffer that cannot be too small.
pub struct Frame<'a> {
    pub room: &'a mut [u8; FRAME_ROOM],
    pub len: usize,
}

/// A value of over 255 bytes would overwrite its own beginning, so its writer must check `len` at the end.
impl Sink for Frame<'_> {
    #[inline(always)]
    fn byte(&mut self, byte: u8) {
        self.word(byte.into(), 1);
    }

    #[inline(always)]
    fn word(&mut self, word: u64, len: usize) {
        self.room[self.len % 256..][..8].copy_from_slice(&word.to_le_bytes());
        self.len = self.len.wrapping_add(len);
    }

    #[inline(always)]
    fn padded(&mut self, words: [u64; 5], len: usize) {
        let room = self.room[self.len % 256..][..40].as_chunks_mut().0;
        room.iter_mut().zip(words).for_each(|(bytes, word)| *bytes = word.to_le_bytes());
        self.len = self.len.wrapping_add(len);
    }
}

impl Frame<'_> {
    /// Writes a `Record::Posted`.
    #[inline(always)]
    pub fn posted(&mut self, posting: &Posting) {
        self.byte(1);
        self.posting(posting);
    }

    #[inline(always)]
    pub fn posting(&mut self, posting: &Posting) {
        let Posting {
            transfer,
            account,
            member,
            change,
            balance,
            cutoff,
            time,
            counterparty,
            previous,
            skip_link,
            mark,
        } = *posting;
        self.id(transfer.0);
        self.number(account.get());
        self.number(member.get().into());
        self.signed(change);
        self.signed(balance.0);
        self.number(cutoff.0);
        self.number(time.0);
        self.byte(counterparty.is_some().into());
        if let Some(counterparty) = counterparty {
            self.number(counterparty.get());
        }
        self.number(previous.0);
        self.number(skip_link);
        self.word(u32::from_le_bytes(mark.0).into(), 4);
    }

    /// Writes a `Record::Decided`.
    #[inline(always)]
    pub fn decided(&mut self, &Decision { transfer, outcome, time }: &Decision) {
        let Transfer { id, debit, credit, amount } = transfer;
        self.byte(2);
        self.id(id.0);
        self.number(debit.get());
        self.number(credit.get());
        self.number(amount.get());
        match outcome {
            Outcome::Settled => self.byte(0),
            Outcome::Declined(reason) => self.word((reason as u64) << 8 | 1, 2),
        }
        self.number(time.0);
    }

    #[inline(always)]
    fn signed(&mut self, number: i64) {
        self.number((number << 1 ^ number >> 63).cast_unsigned());
    }
}
