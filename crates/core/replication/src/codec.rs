//! The encoding of the state and the control entries that this crate stores.

use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

/// Decodes stored state, or returns the default if none is stored. The store has verified the
/// checksum, so a failure means another format. It panics then, because a guess could pair a log
/// with the wrong voters.
pub fn decode<State: DeserializeOwned + Default>(bytes: Option<&[u8]>) -> State {
    let parse = |bytes| {
        postcard::from_bytes(bytes).expect("this log was written by another version of the program")
    };
    bytes.map(parse).unwrap_or_default()
}
