//! Packs the transfers that make up most of a log. A row stores only the bytes in which each of its
//! fields differs from the row before, so account numbers lose their common prefix, and a payroll's
//! rows lose their debit account and their call.
//!
//! A row begins with three bits for each field, which say how many of its lowest bytes follow.

use model::encoding::Decoder;
use model::{ArchiveOffset, Transfer, TransferId};

use crate::{CallRef, Request};

/// The number of bytes that each value of the three bits stands for.
const LENS: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, 8];
const MASKS: [u64; 8] = [0, !0 >> 56, !0 >> 48, !0 >> 40, !0 >> 32, !0 >> 24, !0 >> 16, !0];
/// Every field begins within 64 bytes, so with this room a row needs only one test for its bounds.
const ROW_ROOM: usize = 64 + 8;

/// The fields of the last row that was written or read. The first row is compared with zeros.
#[derive(Default)]
pub(crate) struct Rows([u64; 7]);

impl Rows {
    pub fn write_transfer(&mut self, transfer: &Transfer, bytes: &mut Vec<u8>) {
        self.write(fields_of(transfer), bytes);
    }

    pub fn write_request(&mut self, request: &Request, bytes: &mut Vec<u8>) {
        let [low, high, debit, credit, amount] = fields_of(&request.transfer);
        let (call, offset) = (request.origin.0, request.absent_below.0);
        self.write([low, high, debit, credit, amount, call, offset], bytes);
    }

    #[inline(always)]
    pub fn read_transfer(&mut self, decoder: &mut Decoder) -> Option<Transfer> {
        self.read::<5>(decoder)?;
        self.transfer()
    }

    #[inline(always)]
    pub fn read_request(&mut self, decoder: &mut Decoder) -> Option<Request> {
        self.read::<7>(decoder)?;
        let (origin, absent_below) = (CallRef(self.0[5]), ArchiveOffset(self.0[6]));
        Some(Request { transfer: self.transfer()?, origin, absent_below })
    }

    #[inline]
    fn transfer(&self) -> Option<Transfer> {
        let [low, high, debit, credit, amount, ..] = self.0;
        Some(Transfer::unchecked(
            TransferId(u128::from(high) << 64 | u128::from(low)),
            debit.try_into().ok()?,
            credit.try_into().ok()?,
            amount.try_into().ok()?,
        ))
    }

    #[inline]
    fn write<const N: usize>(&mut self, fields: [u64; N], bytes: &mut Vec<u8>) {
        let changes: [u64; N] = std::array::from_fn(|place| fields[place] ^ self.0[place]);
        self.0[..N].copy_from_slice(&fields);
        let codes = changes.map(|change| (8 - change.leading_zeros() as usize / 8).min(7));
        let header = codes.iter().rfold(0, |header, &code| header << 3 | code as u64);
        let (start, mut len) = (bytes.len(), header_len(N));
        bytes.extend_from_slice(&[0; ROW_ROOM]);
        let row = &mut bytes[start..][..ROW_ROOM];
        row[..8].copy_from_slice(&header.to_le_bytes());
        for place in 0..N {
            row[len % 64..][..8].copy_from_slice(&changes[place].to_le_bytes());
            len = len.wrapping_add(LENS[codes[place]]);
        }
        bytes.truncate(start + len);
    }

    #[inline(always)]
    fn read<const N: usize>(&mut self, decoder: &mut Decoder) -> Option<()> {
        let mut padded;
        let row = match decoder.0.first_chunk::<ROW_ROOM>() {
            Some(row) => row,
            None => {
                padded = [0; ROW_ROOM];
                padded[..decoder.0.len()].copy_from_slice(decoder.0);
                &padded
            }
        };
        let word_at =
            |at: usize| u64::from_le_bytes(*row[at % 64..].first_chunk().expect("it fits"));
        let (header, mut len) = (word_at(0) as usize, header_len(N));
        for place in 0..N {
            let code = header >> (3 * place) & 7;
            self.0[place] ^= word_at(len) & MASKS[code];
            len = len.wrapping_add(LENS[code]);
        }
        decoder.0 = decoder.0.get(len..)?;
        Some(())
    }
}

const fn header_len(fields: usize) -> usize {
    (3 * fields).div_ceil(8)
}

fn fields_of(&Transfer { id, debit, credit, amount, .. }: &Transfer) -> [u64; 5] {
    [id.0 as u64, (id.0 >> 64) as u64, debit.get(), credit.get(), amount.get()]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_that_differ_in_any_bits_are_read_as_they_were_written() {
        let request = |bits: u64| Request {
            transfer: Transfer::unchecked(
                TransferId(u128::from(bits) << 40),
                bits.try_into().unwrap(),
                bits.reverse_bits().try_into().unwrap(),
                (bits >> 1 | 1).try_into().unwrap(),
            ),
            origin: CallRef(!bits),
            absent_below: ArchiveOffset(bits - 1),
        };
        let requests = (0..64).flat_map(|bit| [1, 1, 1 << bit, u64::MAX >> bit]).map(request);
        let (mut rows, mut bytes) = (Rows::default(), Vec::new());
        for request in requests.clone() {
            rows.write_request(&request, &mut bytes);
            rows.write_transfer(&request.transfer, &mut bytes);
        }
        let (mut rows, mut decoder) = (Rows::default(), Decoder(&bytes));
        for request in requests {
            assert_eq!(rows.read_request(&mut decoder), Some(request));
            assert_eq!(rows.read_transfer(&mut decoder), Some(request.transfer));
        }
        assert_eq!(rows.read_transfer(&mut decoder), None);
    }
}
