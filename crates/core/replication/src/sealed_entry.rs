//! An entry in the form in which the witness keeps it: encrypted, with a key that only the data nodes have.
//!
//! The witness sees an entry's place, which is its term, index and running hash, and its length. Sealed with the
//! entry are the ID of the one before, and how far the leader had committed. So a replica that takes entries from
//! the witness learns nothing, not even of a commit, that a leader has not said.

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType};
use serde::{Deserialize, Serialize};

use crate::codec::encode;
use crate::log::entry_id::{self, EntryId};
use crate::sealing::Sealer;
use crate::topology::GroupId;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct SealedEntry {
    pub id: EntryId,
    pub bytes: Bytes,
}

/// What a leader has sealed.
pub struct Unsealed {
    pub previous: EntryId,
    pub entry: Entry,
    /// The log that has this entry is committed through this index, which is not beyond the entry's.
    pub committed: u64,
}

#[derive(Deserialize, Serialize)]
struct Plain<'a> {
    previous: EntryId,
    committed: u64,
    changes_voters: bool,
    control: &'a [u8],
    #[serde(serialize_with = "as_bytes")]
    payload: &'a [u8],
}

/// Serde would otherwise write a slice one byte at a time.
fn as_bytes<To: serde::Serializer>(bytes: &[u8], to: To) -> Result<To::Ok, To::Error> {
    to.serialize_bytes(bytes)
}

impl SealedEntry {
    pub fn seal(
        sealer: &Sealer,
        group: GroupId,
        previous: EntryId,
        entry: &Entry,
        committed: u64,
    ) -> Self {
        let plain = Plain {
            previous,
            committed: committed.min(entry.index),
            changes_voters: entry.entry_type == EntryType::EntryConfChangeV2,
            control: entry_id::control_of(entry),
            payload: &entry.data,
        };
        let id = EntryId::of(entry);
        Self { id, bytes: sealer.seal(&encode(&(group, id)), &encode(&plain)).into() }
    }

    /// Returns `None` unless a leader of this group and ledger sealed these very bytes for this place.
    pub fn open(&self, sealer: &Sealer, group: GroupId) -> Option<Unsealed> {
        let plain = Bytes::from(sealer.open(&encode(&(group, self.id)), &self.bytes)?);
        let Plain { previous, committed, changes_voters, control, payload } =
            postcard::from_bytes(&plain).ok()?;
        let entry = Entry {
            entry_type: if changes_voters {
                EntryType::EntryConfChangeV2
            } else {
                EntryType::EntryNormal
            },
            context: entry_id::context(self.id.hash, control),
            data: plain.slice_ref(payload),
            ..self.clone().into_stored()
        };
        Some(Unsealed { previous, entry, committed })
    }

    /// The form in which the witness's write-ahead log has it.
    pub fn into_stored(self) -> Entry {
        let Self { id: EntryId { position, hash }, bytes } = self;
        let context = entry_id::context(hash, &[]);
        Entry {
            term: position.term,
            index: position.index,
            context,
            data: bytes,
            ..Entry::default()
        }
    }

    pub fn from_stored(entry: &Entry) -> Self {
        Self { id: EntryId::of(entry), bytes: entry.data.clone() }
    }
}
