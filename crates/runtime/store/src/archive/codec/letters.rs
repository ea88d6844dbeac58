//! Shortens eight letters of a reference at once: to four bits each if all are hexadecimal digits in lower case,
//! and otherwise to the seven of ASCII.

use ledger::encoding::{gather, spread};

const ONES: u64 = 0x0101_0101_0101_0101;

/// A byte of the result is zero where the word has such a digit.
#[inline(always)]
pub fn other_than_digits(letters: u64) -> u64 {
    digits_of(values_of(letters)) ^ letters
}

/// How many bytes this many letters take.
#[inline(always)]
pub fn shortened_len(len: usize, are_digits: bool) -> usize {
    if are_digits { len.div_ceil(2) } else { len.wrapping_sub(len / 8) }
}

#[inline(always)]
pub fn shorten(letters: u64, are_digits: bool) -> u64 {
    if !are_digits {
        return gather(letters);
    }
    let bits = values_of(letters);
    let bits = (bits | bits >> 4) & 0x00ff_00ff_00ff_00ff;
    let bits = (bits | bits >> 8) & 0x0000_ffff_0000_ffff;
    bits | bits >> 16
}

#[inline(always)]
pub fn restore(bits: u64, are_digits: bool) -> u64 {
    if !are_digits {
        return spread(bits);
    }
    let bits = bits & 0xffff_ffff;
    let bits = (bits | bits << 16) & 0x0000_ffff_0000_ffff;
    let bits = (bits | bits << 8) & 0x00ff_00ff_00ff_00ff;
    digits_of((bits | bits << 4) & (15 * ONES))
}

/// A digit's value is its lowest four bits, and nine more if it is a letter.
#[inline(always)]
fn values_of(digits: u64) -> u64 {
    (digits & (15 * ONES)).wrapping_add((digits >> 6 & ONES).wrapping_mul(9)) & (15 * ONES)
}

#[inline(always)]
fn digits_of(values: u64) -> u64 {
    let are_letters = values.wrapping_add(6 * ONES) >> 4 & ONES;
    let skipped = are_letters.wrapping_mul((b'a' - b'0' - 10).into());
    values.wrapping_add(u64::from(b'0') * ONES).wrapping_add(skipped)
}
