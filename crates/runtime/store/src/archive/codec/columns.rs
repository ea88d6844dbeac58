//! A column of numbers, in a code of bits that is fitted to that column.
//!
//! A number is stored as its distance from the column's least, plus `2^low`. That sum has a *class*, which is how
//! far its leading one lies above bit `low`. The class comes first, in a fixed width, and the bits below the
//! leading one follow. So a constant costs nothing, evenly spread numbers cost their width, and amounts of
//! every size cost their own length and a few bits. A *stray*, which is far from the others, has the highest
//! class and all its 64 bits.
//!
//! There are no tables to build, so a reader that wants only a block's first records pays only for those.

use ledger::encoding::{Decoder, Sink};

use super::words::{Room, word_at};

/// A number is a stray if it is this far from a typical one. Any other fits in one load with its class.
const STRAY_FROM: u64 = 1 << 47;
/// Enough for the classes of all those, and of strays.
const WIDTH_MAX: u8 = 6;
/// How many numbers decide a code's width.
const SAMPLE_LEN: usize = 32;
const NO_CLASS: u8 = u8::MAX;

#[derive(Clone, Copy, Default)]
struct Code {
    /// The least number, less `2^low`.
    base: u64,
    low: u8,
    /// The bits of a class, and a mask of them.
    width: u8,
    classes: u8,
    stray_class: u8,
}

impl Code {
    fn new(least: u64, low: u8, width: u8, has_strays: bool) -> Self {
        let classes = (1 << width) - 1;
        let stray_class = if has_strays { classes } else { NO_CLASS };
        Self { base: least.wrapping_sub(1 << low), low, width, classes, stray_class }
    }

    /// Returns a short code for these numbers, their least, and the greatest distance of one that is no stray.
    fn fit(numbers: &[u64]) -> (Self, u64, u64) {
        let mut three = [0, numbers.len() / 2, numbers.len() - 1].map(|it| numbers[it]);
        three.sort_unstable();
        let origin = three[1].wrapping_sub(STRAY_FROM);
        let places = numbers.iter().map(|it| it.wrapping_sub(origin));
        let (first, mut last) =
            places.clone().fold((u64::MAX, 0), |(first, last), it| (it.min(first), it.max(last)));
        let has_strays = last >= 2 * STRAY_FROM;
        if has_strays {
            last = places.filter(|&it| it < 2 * STRAY_FROM).fold(first, u64::max);
        }
        let (least, longest) = (origin.wrapping_add(first), bits_in(last - first));

        let mut lens = [0; SAMPLE_LEN];
        for (place, len) in lens.iter_mut().enumerate() {
            let number = numbers[place.wrapping_mul(numbers.len()) / SAMPLE_LEN];
            *len = bits_in(number.wrapping_sub(least) / 2);
        }
        let low = |width: u8| longest.saturating_sub((1 << width) - 1 - u8::from(has_strays));
        let cost = |&width: &u8| {
            let low = low(width);
            let bits = lens.iter().map(|&it| u16::from(it.max(low).wrapping_add(width)));
            bits.fold(0, u16::wrapping_add)
        };
        let width = (u8::from(has_strays)..=WIDTH_MAX).min_by_key(cost).expect("there are some");
        (Self::new(least, low(width), width, has_strays), least, last - first)
    }
}

/// Appends the column's code and length to `header`, and writes its bits at the start of `body`. Returns how many
/// bytes those take. There must be numbers, and nine bytes of room for each and for one more.
pub fn write(numbers: &[u64], header: &mut Vec<u8>, body: &mut [u8]) -> usize {
    let (Code { base, low, width, stray_class, .. }, least, distance_max) = Code::fit(numbers);
    let mut bits = BitWriter { body, len: 0, held: 0, held_len: 0 };
    let (low_bits, width_bits) = (u32::from(low), u32::from(width));
    for &number in if low + width > 0 { numbers } else { &[] } {
        if number.wrapping_sub(least) > distance_max {
            std::hint::cold_path();
            bits.push(u64::from(stray_class) | number << 32 >> 32 << width, width_bits + 32);
            bits.push(number >> 32, 32);
            continue;
        }
        let sum = number.wrapping_sub(base);
        let len = (sum | 1).ilog2();
        let class = u64::from(len.wrapping_sub(low_bits));
        bits.push(class | (sum ^ 1 << len).wrapping_shl(width_bits), len.wrapping_add(width_bits));
    }
    let len = bits.len + usize::from(bits.held_len > 0);
    header.number(least);
    header.byte(width << 1 | u8::from(stray_class != NO_CLASS));
    header.byte(low);
    header.number(len as u64);
    len
}

struct BitWriter<'a> {
    body: &'a mut [u8],
    /// The bytes that are complete.
    len: usize,
    /// Less than a byte, which has been written too.
    held: u64,
    held_len: u32,
}

impl BitWriter<'_> {
    /// Takes the lowest `len` bits, at most 56. The others must be zero.
    #[inline(always)]
    fn push(&mut self, bits: u64, len: u32) {
        let (all, all_len) =
            (self.held | bits.wrapping_shl(self.held_len), self.held_len.wrapping_add(len));
        self.body[self.len..self.len.wrapping_add(8)].copy_from_slice(&all.to_le_bytes());
        self.len = self.len.wrapping_add(all_len as usize / 8);
        (self.held, self.held_len) = (all.wrapping_shr(all_len & !7), all_len % 8);
    }
}

/// A place in a column.
#[derive(Clone, Copy, Default)]
pub struct Cursor {
    code: Code,
    bit: usize,
}

impl Cursor {
    /// Reads what [`write()`] has put in the header, for bits that begin at byte `start`, and moves that past them.
    pub fn open(header: &mut Decoder, start: &mut usize) -> Option<Self> {
        let (least, form, low) = (header.wide_number()?, header.word(1)?, header.word(1)?);
        let (width, low, bit) = (form as u8 >> 1, low as u8, 8 * *start);
        *start += usize::from(u16::try_from(header.wide_number()?).ok()?);
        (low < 64 && width <= WIDTH_MAX)
            .then(|| Self { code: Code::new(least, low, width, form & 1 == 1), bit })
    }

    /// For bits that begin this many bytes later.
    pub fn shift(&mut self, bytes: usize) {
        self.bit += 8 * bytes;
    }

    /// Whatever the bytes are, this returns some number.
    #[inline(always)]
    pub fn next(&mut self, bytes: &Room) -> u64 {
        let Code { base, low, width, classes, stray_class } = self.code;
        let word = load(bytes, self.bit);
        let class = word as u8 & classes;
        if class == stray_class {
            return self.next_stray(bytes);
        }
        let len = low.wrapping_add(class);
        self.bit = self.bit.wrapping_add(len.wrapping_add(width).into());
        let lead = 1_u64.wrapping_shl(len.into());
        base.wrapping_add(word.wrapping_shr(width.into()) & lead.wrapping_sub(1) | lead)
    }

    #[cold]
    fn next_stray(&mut self, bytes: &Room) -> u64 {
        let start = self.bit + usize::from(self.code.width);
        self.bit = start + 64;
        load(bytes, start) << 32 >> 32 | load(bytes, start + 32) << 32
    }
}

/// At least 56 bits from this one on.
#[inline(always)]
fn load(bytes: &Room, bit: usize) -> u64 {
    word_at(bytes, bit / 8) >> (bit % 8)
}

#[inline(always)]
fn bits_in(number: u64) -> u8 {
    (u64::BITS - number.leading_zeros()) as u8
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns how many bytes the numbers took.
    fn round_trip(numbers: &[u64]) -> usize {
        let (mut header, mut body, mut end) = (Vec::new(), [0xff; size_of::<Room>()], 0);
        let len = write(numbers, &mut header, &mut body[..9 * (numbers.len() + 1)]);
        let mut cursor = Cursor::open(&mut Decoder(&header), &mut end).unwrap();
        assert_eq!(end, len);
        body[len..].fill(0xff);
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
            let numbers = Vec::from_iter((0..dice.random_range(1..40)).map(|_| {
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
        assert_eq!(round_trip(&[[1 << 60; 799].as_slice(), &[7]].concat()), 800 / 8 + 8);
    }
}
