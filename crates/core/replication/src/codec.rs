//! The encoding of the state and the control entries that this crate stores.

use serde::Serialize;
use serde::de::DeserializeOwned;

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
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => value,
        _ => panic!("this log was written by another release; run that release"),
    }
}
