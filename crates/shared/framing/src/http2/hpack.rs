//! HPACK, the compression of HTTP/2's headers (RFC 7541).
//!
//! The encoder keeps no table. That costs about 90 bytes in each response, and saves reading memory
//! that has left the cache since the connection's last one.

use std::collections::VecDeque;

use super::huffman;
use crate::{Fields, HEAD_BYTES_MAX, Header};

/// The size of the peer's table, which is the protocol's default.
const TABLE_BYTES_MAX: usize = 4_096;
/// What the protocol adds to the size of each field.
const FIELD_OVERHEAD: usize = 32;
/// One byte can stand for a whole table's worth, so a head is not decoded beyond this size.
const DECODED_BYTES_MAX: usize = 16 * HEAD_BYTES_MAX;
/// Tells the peer that this end's table is empty, which satisfies any limit that it may set.
pub(super) const NO_TABLE: u8 = 0x20;

#[rustfmt::skip]
const STATIC_TABLE: [(&str, &str); 61] = [
    (":authority", ""), (":method", "GET"), (":method", "POST"), (":path", "/"),
    (":path", "/index.html"), (":scheme", "http"), (":scheme", "https"), (":status", "200"),
    (":status", "204"), (":status", "206"), (":status", "304"), (":status", "400"),
    (":status", "404"), (":status", "500"), ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"), ("accept-language", ""), ("accept-ranges", ""),
    ("accept", ""), ("access-control-allow-origin", ""), ("age", ""), ("allow", ""),
    ("authorization", ""), ("cache-control", ""), ("content-disposition", ""),
    ("content-encoding", ""), ("content-language", ""), ("content-length", ""),
    ("content-location", ""), ("content-range", ""), ("content-type", ""), ("cookie", ""),
    ("date", ""), ("etag", ""), ("expect", ""), ("expires", ""), ("from", ""), ("host", ""),
    ("if-match", ""), ("if-modified-since", ""), ("if-none-match", ""), ("if-range", ""),
    ("if-unmodified-since", ""), ("last-modified", ""), ("link", ""), ("location", ""),
    ("max-forwards", ""), ("proxy-authenticate", ""), ("proxy-authorization", ""), ("range", ""),
    ("referer", ""), ("refresh", ""), ("retry-after", ""), ("server", ""), ("set-cookie", ""),
    ("strict-transport-security", ""), ("transfer-encoding", ""), ("user-agent", ""), ("vary", ""),
    ("via", ""), ("www-authenticate", ""),
];

pub(super) struct Decoder {
    /// The newest entry is first.
    table: VecDeque<Entry>,
    size: usize,
    size_max: usize,
}

struct Entry {
    name_and_value: Vec<u8>,
    name_len: usize,
}

impl Decoder {
    pub fn new() -> Self {
        Self { table: VecDeque::new(), size: 0, size_max: TABLE_BYTES_MAX }
    }

    /// Returns the fields that fit the limit on a head, and whether those are all. After `None` the
    /// table is no longer the peer's, so the connection must end.
    pub fn decode(&mut self, mut block: &[u8]) -> Option<(Fields, bool)> {
        let (mut fields, mut size, mut text) = (Fields::new(), 0, Vec::new());
        while let Some(&first) = block.first() {
            let (name, value) = match first {
                0x80.. => self.entry(integer(&mut block, 7)?)?,
                0x20..0x40 => {
                    let is_allowed = |&it: &usize| it <= TABLE_BYTES_MAX && size == 0;
                    self.size_max = integer(&mut block, 5).filter(is_allowed)?;
                    self.evict();
                    continue;
                }
                _ => {
                    text.clear();
                    text.reserve(128);
                    match integer(&mut block, if first < 0x40 { 4 } else { 6 })? {
                        0 => string(&mut block, &mut text)?,
                        index => text.extend_from_slice(self.entry(index)?.0),
                    }
                    let name_len = text.len();
                    string(&mut block, &mut text)?;
                    text.split_at(name_len)
                }
            };
            size += name.len() + value.len() + FIELD_OVERHEAD;
            if size <= HEAD_BYTES_MAX {
                fields.push(name, value);
            } else if size > DECODED_BYTES_MAX {
                return None;
            }
            if (0x40..0x80).contains(&first) {
                let name_len = name.len();
                self.size += text.len() + FIELD_OVERHEAD;
                self.table.push_front(Entry { name_and_value: text.clone(), name_len });
                self.evict();
            }
        }
        Some((fields, size <= HEAD_BYTES_MAX))
    }

    fn entry(&self, index: usize) -> Option<(&[u8], &[u8])> {
        let index = index.checked_sub(1)?;
        if let Some((name, value)) = STATIC_TABLE.get(index) {
            return Some((name.as_bytes(), value.as_bytes()));
        }
        let entry = self.table.get(index - STATIC_TABLE.len())?;
        Some(entry.name_and_value.split_at(entry.name_len))
    }

    fn evict(&mut self) {
        while self.size > self.size_max
            && let Some(oldest) = self.table.pop_back()
        {
            self.size -= oldest.name_and_value.len() + FIELD_OVERHEAD;
        }
    }
}

/// Reads a number that begins in the lowest `bits` of the first byte.
fn integer(block: &mut &[u8], bits: u32) -> Option<usize> {
    let full = (1 << bits) - 1;
    let mut number = usize::from(*block.split_off_first()?) & full;
    if number < full {
        return Some(number);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *block.split_off_first()?;
        number += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

fn string(block: &mut &[u8], text: &mut Vec<u8>) -> Option<()> {
    let is_coded = *block.first()? >= 0x80;
    let len = integer(block, 7)?;
    let bytes = block.split_off(..len)?;
    if is_coded {
        return huffman::decode(bytes, text);
    }
    text.extend_from_slice(bytes);
    Some(())
}

pub(super) fn encode(block: &mut Vec<u8>, (name, value): Header) {
    // These are places in the static table, of the fields and names that most calls have.
    let name_index = match (name, value) {
        (":method", b"GET") => return block.push(0x80 | 2),
        (":method", b"POST") => return block.push(0x80 | 3),
        (":scheme", b"https") => return block.push(0x80 | 7),
        (":status", b"200") => return block.push(0x80 | 8),
        (":authority", _) => 1,
        (":path", _) => 4,
        (":status", _) => 8,
        ("content-length", _) => 28,
        ("content-type", _) => 31,
        ("date", _) => 33,
        _ => 0,
    };
    write_integer(block, name_index, 4);
    if name_index == 0 {
        write_string(block, name.as_bytes());
    }
    write_string(block, value);
}

fn write_string(block: &mut Vec<u8>, text: &[u8]) {
    write_integer(block, text.len(), 7);
    block.extend_from_slice(text);
}

fn write_integer(block: &mut Vec<u8>, number: usize, bits: u32) {
    let full = (1 << bits) - 1;
    block.push(number.min(full) as u8);
    if let Some(mut rest) = number.checked_sub(full) {
        while rest >= 0x80 {
            block.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        block.push(rest as u8);
    }
}
