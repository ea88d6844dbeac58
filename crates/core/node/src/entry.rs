//! The payload of a log entry: a format version, and then a [`ledger::Entry`].

use bytes::Bytes;
use ledger::Entry;

const VERSION: u8 = 4;

pub fn encode(entry: &Entry) -> Bytes {
    postcard::to_extend(entry, vec![VERSION]).expect("a vector takes any entry").into()
}

/// Panics if the entry cannot be read, because skipping it would make this replica differ from the
/// others.
pub fn decode(payload: &[u8]) -> Entry {
    let Some((&VERSION, entry)) = payload.split_first() else {
        panic!(
            "the log has an entry of version {:?}, and this program reads version {VERSION}",
            payload.first()
        );
    };
    postcard::from_bytes(entry).expect("a committed entry is well formed")
}
