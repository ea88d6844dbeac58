//! A quick check value for a value of fixed size that lies in memory. It is never stored or sent.
//!
//! A step is compared with its check value about ten times on its way through the passes. A [`Checksum`](super::Checksum)
//! must finish one word's multiplication before it can begin the next. Here no multiplication waits for another.

/// They are odd, so no change within one word is lost. They differ, so exchanging two words shows too. They fit in 31
/// bits, so that each is a part of its instruction.
const FACTORS: [u64; 20] = [
    0x7fe1_b5a3,
    0x4f1b_bcdd,
    0x6a09_e667,
    0x5be0_cd19,
    0x510e_527f,
    0x7137_4491,
    0x59f1_11f1,
    0x428a_2f99,
    0x550c_7dc3,
    0x72be_5d75,
    0x4a74_84ab,
    0x5cb0_a9dd,
    0x76f9_88db,
    0x4d2c_6dfd,
    0x5338_0d13,
    0x650a_7355,
    0x766a_0abb,
    0x4ed8_aa4b,
    0x682e_6ff3,
    0x748f_82ef,
];

/// A change of any one word always changes the result, and so does any other change but for chance.
#[inline(always)]
pub fn weighted_check<const N: usize>(words: [u64; N]) -> u64 {
    const { assert!(N <= FACTORS.len()) };
    // It does not begin at zero, so that memory which has been zeroed does not fit its check value.
    let mut sum = 0x243f_6a89_u64;
    for place in 0..N {
        // A product loses high bits. Without the rotation, flips of the highest bit in two words would cancel out.
        sum = sum.rotate_left(23).wrapping_add(words[place].wrapping_mul(FACTORS[place]));
    }
    // Callers add these results up, or weigh them again. Without this reversible step, a change in one value
    // could be made up for by the opposite change in another.
    let mixed = sum.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    mixed ^ mixed >> 32
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_factors_are_odd_and_differ() {
        assert!(FACTORS.iter().all(|it| it % 2 == 1 && *it < 1 << 31));
        assert_eq!(BTreeSet::from(FACTORS).len(), FACTORS.len());
    }

    #[test]
    fn a_sum_of_check_values_shows_a_word_that_has_gone_to_another_value() {
        let sum = |one, other| weighted_check(one).wrapping_add(weighted_check(other));
        for id in 2..1_000 {
            assert_ne!(sum([1, 0], [id, 1]), sum([1, 1], [id, 0]));
        }
    }
}
