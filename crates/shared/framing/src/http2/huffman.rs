//! Decodes HPACK's Huffman code (RFC 7541, appendix B).
//!
//! The code is canonical: the codes of one length are consecutive, in the order of their bytes, and
//! follow all shorter ones. The lengths therefore define it.

/// The length in bits of each byte's code.
const LENGTHS: [u8; 256] = [
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28,
    28, 28, 28, 28, 28, 28, 28, 28, 6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5,
    5, 6, 6, 6, 6, 6, 6, 6, 7, 8, 15, 6, 12, 10, 13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7,
    7, 7, 7, 7, 7, 7, 7, 7, 8, 7, 8, 13, 19, 13, 14, 6, 15, 5, 6, 5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6,
    6, 5, 6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7, 15, 11, 14, 13, 28, 20, 22, 20, 20, 22, 22, 22, 23, 22,
    23, 23, 23, 23, 23, 24, 23, 24, 24, 22, 23, 24, 23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24, 22,
    21, 20, 22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23, 23, 21, 21, 22, 21, 23, 22, 23, 23, 20,
    22, 22, 22, 23, 22, 22, 23, 26, 26, 20, 19, 22, 23, 22, 25, 26, 26, 26, 27, 27, 26, 24, 25, 19,
    21, 26, 27, 27, 26, 27, 24, 21, 21, 26, 26, 28, 27, 27, 27, 20, 24, 20, 21, 22, 21, 21, 23, 22,
    22, 25, 25, 24, 24, 26, 23, 26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27, 27, 27, 26,
];
const SHORTEST: usize = 5;
const LONGEST: usize = 30;

struct Code {
    /// The bytes, in the order of their codes.
    bytes: [u8; 256],
    /// For each length, the number after its last code, and how many codes are no longer than it.
    ends: [(u32, u16); LONGEST + 1],
}

static CODE: Code = {
    let mut code = Code { bytes: [0; 256], ends: [(0, 0); LONGEST + 1] };
    let (mut length, mut next, mut count) = (SHORTEST, 0, 0);
    while length <= LONGEST {
        let mut byte = 0;
        while byte < 256 {
            if LENGTHS[byte] as usize == length {
                code.bytes[count] = byte as u8;
                (next, count) = (next + 1, count + 1);
            }
            byte += 1;
        }
        code.ends[length] = (next, count as u16);
        (length, next) = (length + 1, next << 1);
    }
    code
};

/// Appends the text to `plain`. Returns `None` if it is malformed.
pub(super) fn decode(mut coded: &[u8], plain: &mut Vec<u8>) -> Option<()> {
    // The highest `count` of these bits have yet to be decoded.
    let (mut bits, mut count) = (0_u64, 0);
    loop {
        while count <= 56
            && let Some(&byte) = coded.split_off_first()
        {
            (bits, count) = (bits | u64::from(byte) << (56 - count), count + 8);
        }
        let first = |length: usize| (bits >> (64 - length)) as u32;
        let Some(length) = (SHORTEST..=LONGEST.min(count)).find(|&it| first(it) < CODE.ends[it].0)
        else {
            let is_padding = count < 8 && bits.leading_ones() as usize == count;
            return is_padding.then_some(());
        };
        let (end, codes) = CODE.ends[length];
        plain.push(CODE.bytes[usize::from(codes) - (end - first(length)) as usize]);
        (bits, count) = (bits << length, count - length);
    }
}
