//! What the log stores: records that say what they are, and have a checksum of their own. So a record
//! can be found and trusted without any of the bytes around it.
//!
//! ```text
//! MAGIC (8 bytes), length (4 bytes), CRC-32 (4 bytes), mask (8 bytes), serial number, label, payload
//!                                                      \________ under the length and the CRC _______/
//! ```
//!
//! All that follows the mask is XORed with it. Members choose much of a payload, and the bytes after
//! damage are searched for records. Without the random mask a member could forge one. This is not
//! encryption: it only keeps callers from choosing the stored bytes.

use std::ops::Range;

use ledger::UnknownFormat;
use replication::disk::{Entry, EntryType};
use replication::{GroupId, LogId};
use serde::{Deserialize, Serialize};

const MAGIC: [u8; 8] = *b"\xf3MRDlog\x01";
const HEADER_LEN: usize = 16;
const MASK_LEN: usize = 8;
/// No serial number and label are longer together.
const LABEL_LEN_MAX: usize = 64;

#[derive(Clone, Copy, Deserialize, Eq, PartialEq, Serialize)]
pub enum Label {
    /// The payload is the entry's context, and then its data.
    Entry {
        group: GroupId,
        id: LogId,
        kind: Kind,
        context_len: usize,
    },
    NodeState,
    Manifest,
}

#[derive(Clone, Copy, Deserialize, Eq, PartialEq, Serialize)]
pub enum Kind {
    Normal,
    SimpleChange,
    JointChange,
}

#[derive(Clone)]
pub struct Record {
    /// The number of the write that first stored it. Each write has a greater number than the last.
    pub serial: u64,
    pub label: Label,
    pub payload: Vec<u8>,
}

/// An intact record that a search has found, without its payload.
pub struct Found {
    pub serial: u64,
    pub label: Label,
    pub bytes: Range<usize>,
}

/// Appends a record, and returns its place.
pub fn push(stream: &mut Vec<u8>, serial: u64, label: Label, payload: &[&[u8]]) -> Range<usize> {
    let (start, mask) = (stream.len(), rand::random::<u64>().to_le_bytes());
    stream.extend([MAGIC, [0; 8], mask].as_flattened());
    let buffer = &mut [0; LABEL_LEN_MAX];
    stream.extend_from_slice(postcard::to_slice(&(serial, label), buffer).expect("any label fits"));
    payload.iter().for_each(|part| stream.extend_from_slice(part));
    let (header, body) = stream[start..].split_at_mut(HEADER_LEN);
    apply(mask, &mut body[MASK_LEN..]);
    let fields = [body.len() as u32, crc32fast::hash(body)].map(u32::to_le_bytes);
    header[MAGIC.len()..].copy_from_slice(fields.as_flattened());
    start..stream.len()
}

pub fn push_entry(
    stream: &mut Vec<u8>,
    serial: u64,
    group: GroupId,
    entry: &Entry,
) -> Range<usize> {
    let kind = match entry.entry_type {
        EntryType::EntryNormal => Kind::Normal,
        EntryType::EntryConfChange => Kind::SimpleChange,
        EntryType::EntryConfChangeV2 => Kind::JointChange,
    };
    let id = LogId { term: entry.term, index: entry.index };
    let label = Label::Entry { group, id, kind, context_len: entry.context.len() };
    push(stream, serial, label, &[&entry.context, &entry.data])
}

/// Every intact record among these bytes. It fails if one has a label that this release does not know.
pub fn search(bytes: &[u8]) -> Result<Vec<Found>, UnknownFormat> {
    let (mut found, mut at) = (Vec::new(), 0);
    while let Some(skipped) = bytes[at..].iter().position(|&byte| byte == MAGIC[0]) {
        at += skipped;
        let Some((mask, masked)) = intact(&bytes[at..]) else {
            at += 1;
            continue;
        };
        let (serial, label, _) = label_of(mask, masked)
            .ok_or_else(|| UnknownFormat("the log has an unknown kind of record".into()))?;
        let end = at + HEADER_LEN + MASK_LEN + masked.len();
        found.push(Found { serial, label, bytes: at..end });
        at = end;
    }
    Ok(found)
}

/// The bytes after the first record, if that is intact.
pub fn after_first(bytes: &[u8]) -> Option<&[u8]> {
    intact(bytes).map(|(_, masked)| &bytes[HEADER_LEN + MASK_LEN + masked.len()..])
}

/// Whether these bytes could be the beginning of a write: intact records, and then perhaps part of one more.
///
/// A bit that flips in memory, after a record got its checksum and before its sector did, leaves valid sectors.
/// If it is in the manifest, only this tells the complete write from a torn one.
pub fn could_be_torn(mut bytes: &[u8]) -> bool {
    while let Some(rest) = after_first(bytes) {
        bytes = rest;
    }
    let Some((header, body)) = bytes.split_first_chunk::<HEADER_LEN>() else {
        return MAGIC.starts_with(&bytes[..bytes.len().min(MAGIC.len())]);
    };
    let [len, checksum] = [2, 3].map(|field| u32::from_le_bytes(header.as_chunks().0[field]));
    // If the length is what has flipped, the record is intact under a shorter one, and ends in the last sector.
    let (start, last) = body.split_at(body.len().saturating_sub(super::sector::BODY_LEN));
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(start);
    let mut ends_with = |byte: &u8| {
        hasher.update(&[*byte]);
        hasher.clone().finalize() == checksum
    };
    header.starts_with(&MAGIC) && len as usize > body.len() && !last.iter().any(&mut ends_with)
}

impl Record {
    /// The record that these bytes begin with, if it is intact.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut mask, masked) = intact(bytes)?;
        let (serial, label, label_len) = label_of(mask, masked)?;
        let mut payload = masked[label_len..].to_vec();
        mask.rotate_left(label_len % MASK_LEN);
        apply(mask, &mut payload);
        Some(Self { serial, label, payload })
    }

    /// `None` unless it is this entry of this group.
    pub fn into_entry(self, wanted: (GroupId, LogId)) -> Option<Entry> {
        let Label::Entry { group, id, kind, context_len } = self.label else { return None };
        let entry_type = match kind {
            Kind::Normal => EntryType::EntryNormal,
            Kind::SimpleChange => EntryType::EntryConfChange,
            Kind::JointChange => EntryType::EntryConfChangeV2,
        };
        let (LogId { term, index }, data) = (id, self.payload.into());
        let mut entry = Entry { term, index, entry_type, data, ..Entry::default() };
        ((group, id) == wanted && context_len <= entry.data.len()).then(|| {
            entry.context = entry.data.split_to(context_len);
            entry
        })
    }
}

/// The mask and what follows it, if these bytes begin with an intact record.
fn intact(bytes: &[u8]) -> Option<([u8; MASK_LEN], &[u8])> {
    let (&len, rest) = bytes.strip_prefix(&MAGIC)?.split_first_chunk()?;
    let (&checksum, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(len) as usize)?;
    let (&mask, masked) = body.split_first_chunk()?;
    (crc32fast::hash(body) == u32::from_le_bytes(checksum)).then_some((mask, masked))
}

/// The serial number and the label, and how many bytes they take.
fn label_of(mask: [u8; MASK_LEN], masked: &[u8]) -> Option<(u64, Label, usize)> {
    let head = &mut [0; LABEL_LEN_MAX][..masked.len().min(LABEL_LEN_MAX)];
    head.copy_from_slice(&masked[..head.len()]);
    apply(mask, head);
    let ((serial, label), rest) = postcard::take_from_bytes(head).ok()?;
    Some((serial, label, head.len() - rest.len()))
}

fn apply(mask: [u8; MASK_LEN], bytes: &mut [u8]) {
    let (words, rest) = bytes.as_chunks_mut();
    for word in words {
        *word = (u64::from_ne_bytes(*word) ^ u64::from_ne_bytes(mask)).to_ne_bytes();
    }
    rest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}
