//! The encoding of the state and the control entries that this crate stores.

use serde::Serialize;
use serde::de::DeserializeOwned;

const ANOTHER_FORMAT: &str = "this log was written by another release; run that release";

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

/// Decodes stored state, or returns the default if none is stored.
pub fn decode<State: DeserializeOwned + Default>(bytes: Option<&[u8]>) -> State {
    bytes.map(decode_exact).unwrap_or_default()
}

/// The store has verified the checksum, so a failure or a byte too many means another format. This
/// panics then, because a guess could pair a log with the wrong voters.
pub fn decode_exact<Value: DeserializeOwned>(bytes: &[u8]) -> Value {
    let (value, rest) = decode_first(bytes);
    assert!(rest.is_empty(), "{ANOTHER_FORMAT}");
    value
}

/// Also returns the bytes that follow the value.
pub fn decode_first<Value: DeserializeOwned>(bytes: &[u8]) -> (Value, &[u8]) {
    postcard::take_from_bytes(bytes).expect(ANOTHER_FORMAT)
}
