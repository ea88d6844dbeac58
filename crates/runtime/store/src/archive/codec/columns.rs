//! A column of numbers, in a code of bits that is fitted to that column.
//!
//! A number is stored as its distance from the column's least. That distance has a *class*, which is how
//! many bits it has beyond the column's `low` ones. The class comes first, in a fixed width, and the bits below the
//! leading one follow. So a constant costs nothing, evenly spread numbers cost their width, and amounts of
//! every size cost their own length and a few bits.
//!
//! There are no tables to build, so a reader that wants only a block's first records pays only for those.

use ledger::encoding::{Decoder, Sink};

/// A reader loads eight bytes at a time, so this many must follow the last column in memory.
pub const PADDING: usize = 16;
/// Enough for all 65 classes.
const WIDTH_MAX: u32 = 7;
/// What one load is sure to hold, wherever in a byte it begins.
const LOAD_BITS: u32 = 56;
/// For each length, that many of the lowest bits. A lookup is quicker than a shift.
const MASKS: [u64; 256] = {
    let (mut masks, mut len) = ([u64::MAX; 256], 0);
    while len < 64 {
        masks[len] = (1 << len) - 1;
        len += 1;
    }
    masks
};

#[derive(Clone, Copy, Default)]
struct Code {
    least: u64,
    low: u32,
    /// The bits of a class.
    width: u32,
}

impl Code {
    /// The code that takes the fewest bits for these numbers.
    fn fit(numbers: &[u64]) -> Self {
        let (least, mut counts) = (numbers.iter().copied().min().unwrap_or(0), [0_u32; 65]);
        for number in numbers {
            let count = &mut counts[bits_in(number.wrapping_sub(least)) as usize];
            *count = count.wrapping_add(1);
        }
        let longest = counts.iter().rposition(|&it| it > 0).unwrap_or(0) as u32;
        let code =
            |width: u32| Self { least, low: longest.saturating_sub((1_u32 << width) - 1), width };
        let cost = |&Self { low, width, .. }: &Self| -> u32 {
            let each = (0..=longest).map(|len| width + low.max(len.saturating_sub(1)));
            each.zip(counts).map(|(bits, count)| bits * count).sum()
        };
        (0..=bits_in(longest.into())).map(code).min_by_key(cost).expect("there is a width of 0")
    }
}

/// Appends the column's code and length to `header`, and its bits to `body`.
pub fn write(numbers: &[u64], header: &mut Vec<u8>, body: &mut BitWriter) {
    let (Code { least, low, width }, start) = (Code::fit(numbers), body.len());
    if low + width > 0 {
        let mut bits = std::mem::take(body);
        for distance in numbers.iter().map(|it| it.wrapping_sub(least)) {
            let class = bits_in(distance).saturating_sub(low);
            let (len, class) = (low.wrapping_add(class.saturating_sub(1)), u64::from(class));
            let rest = distance & mask(len);
            match width.wrapping_add(len) {
                total @ ..=LOAD_BITS => bits.push(class | rest.wrapping_shl(width), total),
                _ => {
                    bits.push(class | (rest & mask(32)) << width, width + 32);
                    bits.push(rest >> 32, len - 32);
                }
            }
        }
        *body = bits;
    }
    body.end_byte();
    header.number(least);
    header.byte(width as u8);
    header.byte(low as u8);
    header.number((body.len() - start) as u64);
}

#[derive(Default)]
pub struct BitWriter {
    /// It goes on beyond `len`, with room for more.
    room: Vec<u8>,
    len: usize,
    /// Less than a byte.
    held: u64,
    held_len: u32,
}

impl BitWriter {
    /// Takes the lowest `len` bits, at most 56. The others must be zero.
    #[inline(always)]
    pub fn push(&mut self, bits: u64, len: u32) {
        let (all, all_len) =
            (self.held | bits.wrapping_shl(self.held_len), self.held_len.wrapping_add(len));
        if self.room.len() < self.len.wrapping_add(8) {
            self.room.resize(2 * self.len + 8, 0);
        }
        self.room[self.len..][..8].copy_from_slice(&all.to_le_bytes());
        self.len = self.len.wrapping_add(all_len as usize / 8);
        (self.held, self.held_len) = (all.wrapping_shr(all_len & !7), all_len % 8);
    }

    pub fn end_byte(&mut self) {
        self.push(0, (8 - self.held_len) % 8);
    }

    /// The bytes that are complete.
    pub fn bytes(&self) -> &[u8] {
        &self.room[..self.len]
    }

    fn len(&self) -> usize {
        self.len
    }

    pub fn clear(&mut self) {
        (self.len, self.held, self.held_len) = (0, 0, 0);
    }
}

/// A place in a column. By default it reads only zeros.
#[derive(Clone, Copy, Default)]
pub struct Cursor {
    code: Code,
    bit: usize,
}

impl Cursor {
    /// Reads what [`write()`] has put in the header, for bits that begin at byte `start`, and moves that past them.
    pub fn open(header: &mut Decoder, start: &mut usize) -> Option<Self> {
        let (least, width, low) = (header.wide_number()?, header.word(1)?, header.word(1)?);
        let code = Code { least, low: low as u32, width: width as u32 };
        let cursor = Self { code, bit: 8 * *start };
        *start += usize::from(u16::try_from(header.wide_number()?).ok()?);
        (code.low <= u64::BITS && code.width <= WIDTH_MAX).then_some(cursor)
    }

    /// For bits that begin this many bytes later.
    pub fn shift(&mut self, bytes: usize) {
        self.bit += 8 * bytes;
    }

    /// Whatever the bytes are, this returns some number.
    #[inline(always)]
    pub fn next(&mut self, bytes: &[u8]) -> u64 {
        let (Code { least, low, width }, start) = (self.code, self.bit);
        let word = load(bytes, start);
        let class = (word & mask(width)) as u32;
        let has_lead = u32::from(class > 0);
        let len = low.wrapping_add(class).wrapping_sub(has_lead);
        let total = width.wrapping_add(len);
        self.bit = start.wrapping_add(total as usize);
        let bits = match total {
            ..=LOAD_BITS => word.wrapping_shr(width),
            _ => load_long(bytes, start + width as usize),
        };
        let lead = mask(len).wrapping_add(1) & u64::from(has_lead).wrapping_neg();
        least.wrapping_add(bits & mask(len) | lead)
    }
}

/// At least 56 bits from this one on, or zeros beyond the end.
#[inline(always)]
pub fn load(bytes: &[u8], bit: usize) -> u64 {
    let eight = bytes.get(bit / 8..bit / 8 + 8).and_then(|it| it.try_into().ok());
    u64::from_le_bytes(eight.unwrap_or_default()) >> (bit % 8)
}

fn load_long(bytes: &[u8], bit: usize) -> u64 {
    load(bytes, bit) & mask(32) | load(bytes, bit + 32) << 32
}

#[inline(always)]
fn mask(len: u32) -> u64 {
    MASKS[usize::from(len as u8)]
}

#[inline(always)]
fn bits_in(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns how many bytes the numbers took.
    fn round_trip(numbers: &[u64]) -> usize {
        let (mut header, mut body, mut end) = (Vec::new(), BitWriter::default(), 0);
        write(numbers, &mut header, &mut body);
        let mut cursor = Cursor::open(&mut Decoder(&header), &mut end).unwrap();
        assert_eq!(end, body.len());
        let body = [body.bytes(), &[0xff; PADDING]].concat();
        assert_eq!(Vec::from_iter(numbers.iter().map(|_| cursor.next(&body))), numbers);
        end
    }

    #[test]
    fn numbers_of_every_spread_are_read_as_they_were_written() {
        let mut dice = mutate::Dice::seed_from_u64(1);
        for _ in 0..20_000 {
            let (least, shortest) = (dice.random::<u64>(), dice.random_range(0..64));
            let least = least.checked_shr(dice.random_range(0..128)).unwrap_or(0);
            let (longest, zeros) = (dice.random_range(0..=shortest), dice.random());
            let numbers = Vec::from_iter((0..dice.random_range(0..40)).map(|_| {
                let distance = dice.random::<u64>() >> dice.random_range(longest..=shortest);
                least.wrapping_add(if dice.random_bool(zeros) { 0 } else { distance })
            }));
            round_trip(&numbers);
        }
    }

    #[test]
    fn a_column_costs_what_its_numbers_leave_open() {
        assert_eq!(round_trip(&[u64::MAX; 800]), 0);
        assert_eq!(round_trip(&Vec::from_iter((1 << 40)..(1 << 40) + 1024)), 1024 * 10 / 8);
        assert_eq!(round_trip(&[[0; 799].as_slice(), &[1 << 40]].concat()), 800 * 6 / 8 + 5);
    }
}
