//! The form in which the log hands everything to the engine: as records that say what they are, and
//! have a checksum of their own.
//!
//! The engine checks a whole batch at once, and cannot read past one that it cannot parse. A record
//! can be found and trusted without any of the bytes around it, which is what [`super::salvage`] does.
//!
//! ```text
//! MAGIC (8 bytes), length (4 bytes), CRC-32 (4 bytes), mask (8 bytes), serial number, label, payload
//!                                                      \________ under the length and the CRC _______/
//! ```
//!
//! All that follows the mask is XORed with it. Members choose much of a payload, and the log's bytes
//! are searched for records and for batches ([`super::tail`]). Without the random mask a member could
//! forge either. This is not encryption: it only keeps callers from choosing the stored bytes.

use std::io;
use std::ops::Range;

use ledger::UnknownFormat;
use replication::disk::{Entry, EntryType};
use replication::{GroupId, LogId};
use serde::{Deserialize, Serialize};

use crate::error::damage;

const MAGIC: [u8; 8] = *b"\xf3MRDlog\x01";
const HEADER_LEN: usize = 16;
const MASK_LEN: usize = 8;
const ENTRY_TYPES: [EntryType; 3] =
    [EntryType::EntryNormal, EntryType::EntryConfChange, EntryType::EntryConfChangeV2];

#[derive(Clone, Copy, Deserialize, Eq, PartialEq, Serialize)]
pub enum Label {
    /// The payload is the entry's context, and then its data.
    Entry {
        group: GroupId,
        id: LogId,
        entry_type: usize,
        context_len: usize,
    },
    NodeState,
    Manifest,
}

#[derive(Clone)]
pub struct Record {
    /// The number of the write that stored it. Each write has the next number.
    pub serial: u64,
    pub label: Label,
    pub payload: Vec<u8>,
}

pub fn encode(serial: u64, label: Label, payload: &[&[u8]]) -> Vec<u8> {
    let mask: [u8; MASK_LEN] = rand::random();
    let mut bytes = Vec::with_capacity(64 + payload.iter().map(|part| part.len()).sum::<usize>());
    bytes.extend([MAGIC, [0; 8], mask].as_flattened());
    let mut bytes = postcard::to_extend(&(serial, label), bytes).expect("a vector takes any label");
    payload.iter().for_each(|part| bytes.extend_from_slice(part));
    let (header, body) = bytes.split_at_mut(HEADER_LEN);
    apply(mask, &mut body[MASK_LEN..]);
    let fields = [body.len() as u32, crc32fast::hash(body)].map(u32::to_le_bytes);
    header[MAGIC.len()..].copy_from_slice(fields.as_flattened());
    bytes
}

/// The entry as the engine stores it. The engine needs only the index.
pub fn wrap(serial: u64, group: GroupId, entry: &Entry) -> Entry {
    let label = Label::Entry {
        group,
        id: LogId { term: entry.term, index: entry.index },
        entry_type: entry.entry_type as usize,
        context_len: entry.context.len(),
    };
    let data = encode(serial, label, &[&entry.context, &entry.data]).into();
    Entry { index: entry.index, data, ..Entry::default() }
}

/// The entry in the record that these bytes begin with.
pub fn unwrap(bytes: &[u8]) -> io::Result<Entry> {
    let Some(Record { label: Label::Entry { id, entry_type, context_len, .. }, payload, .. }) =
        Record::decode(bytes)
    else {
        return Err(damage("a log entry is damaged"));
    };
    let (LogId { term, index }, entry_type) = (id, ENTRY_TYPES[entry_type]);
    let mut entry = Entry { term, index, entry_type, data: payload.into(), ..Entry::default() };
    entry.context = entry.data.split_to(context_len);
    Ok(entry)
}

impl Record {
    /// The record that these bytes begin with, if it is intact.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        Self::with_len(bytes).map(|(record, _)| record)
    }

    /// Every intact record among these bytes, with its place.
    pub fn all_in(bytes: &[u8]) -> impl Iterator<Item = (Self, Range<usize>)> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let (at, (record, len)) =
                (next..bytes.len()).find_map(|at| Some((at, Self::with_len(&bytes[at..])?)))?;
            next = at + len;
            Some((record, at..next))
        })
    }

    /// Fails if an intact record among these bytes has a label that this release does not know.
    /// [`Self::all_in`] passes over such a record, as if it were damaged.
    pub fn check_labels(bytes: &[u8]) -> Result<(), UnknownFormat> {
        let mut bodies = (0..bytes.len()).filter_map(|at| Self::unmasked(&bytes[at..]));
        match bodies.all(|(body, _)| postcard::take_from_bytes::<(u64, Label)>(&body).is_ok()) {
            true => Ok(()),
            false => Err(UnknownFormat("the log has an unknown kind of record".into())),
        }
    }

    fn with_len(bytes: &[u8]) -> Option<(Self, usize)> {
        let (mut payload, len) = Self::unmasked(bytes)?;
        let ((serial, label), rest) = postcard::take_from_bytes(&payload).ok()?;
        payload.drain(..payload.len() - rest.len());
        Some((Self { serial, label, payload }, len))
    }

    /// What follows the mask of an intact record, and the record's whole length.
    fn unmasked(bytes: &[u8]) -> Option<(Vec<u8>, usize)> {
        let (&len, rest) = bytes.strip_prefix(&MAGIC)?.split_first_chunk()?;
        let (&checksum, rest) = rest.split_first_chunk()?;
        let body = rest.get(..u32::from_le_bytes(len) as usize)?;
        if crc32fast::hash(body) != u32::from_le_bytes(checksum) {
            return None;
        }
        let (&mask, masked) = body.split_first_chunk()?;
        let mut payload = masked.to_vec();
        apply(mask, &mut payload);
        Some((payload, HEADER_LEN + body.len()))
    }
}

fn apply(mask: [u8; MASK_LEN], bytes: &mut [u8]) {
    for word in bytes.chunks_mut(MASK_LEN) {
        word.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    }
}
