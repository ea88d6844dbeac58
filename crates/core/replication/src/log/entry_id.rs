//! The running hash that each entry carries, and that tells it from another with the same term and index.
//!
//! The leader computes it once, from the entry and the hash of the entry before. It is then stored and
//! sent with the entry, and is not replaced, so a payload in which a bit has flipped still has the
//! hash that its other copies have. `replica::log_identity` says what it is for.
//!
//! Invariant: logs that have the same hash at an index have the same entries up to it.

use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};

use crate::log::history::Fingerprint;
use crate::log_id::LogId;

/// `Entry::context` begins with the hash, and the rest of it is the entry's `Control`, if it has one.
const HASH_LEN: usize = 8;

/// An entry's position, and the hash of the log through it.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct EntryId {
    pub position: LogId,
    pub hash: Fingerprint,
}

impl EntryId {
    pub(crate) fn of(entry: &Entry) -> Self {
        let hash = entry.context.first_chunk().map(|&bytes| Fingerprint::from_bytes(bytes));
        Self { position: LogId::of(entry), hash: hash.unwrap_or_default() }
    }

    /// Whether that entry was made to follow this one.
    pub(crate) fn precedes(self, next: &Entry) -> bool {
        let (own, EntryId { position, hash }) = (self.position, Self::of(next));
        own.index + 1 == position.index
            && own.term <= position.term
            && hash == hash_of(next, self.hash)
    }

    /// Whether the two are different entries, which Raft would take for the same.
    pub(crate) fn contradicts(self, other: Self) -> bool {
        self.position == other.position && self.hash != other.hash
    }
}

pub fn context(hash: Fingerprint, control: &[u8]) -> bytes::Bytes {
    [&hash.to_bytes(), control].concat().into()
}

/// The encoded `Control`, which is empty if the entry has none.
pub fn control_of(entry: &Entry) -> &[u8] {
    entry.context.get(HASH_LEN..).unwrap_or_default()
}

/// Gives a new entry its hash, and returns it. `previous` is that of the entry before.
pub fn stamp(entry: &mut Entry, previous: Fingerprint) -> Fingerprint {
    let hash = hash_of(entry, previous);
    set_hash(entry, hash);
    hash
}

fn hash_of(entry: &Entry, previous: Fingerprint) -> Fingerprint {
    previous.mix_payload(&entry.data).mix_bytes(control_of(entry))
}

pub fn set_hash(entry: &mut Entry, hash: Fingerprint) {
    entry.context = context(hash, control_of(entry));
}
