//! Writes and reads the postcard encoding, in which nearly everything is stored.
//!
//! Postcard names no fields, so a stored type's fields and their order are its format. Only append
//! variants to an enum, and give a struct new fields only under a new version.

mod encoder;

use std::io;

use serde::{Deserialize, Serialize};

pub(crate) use self::encoder::{Sink, encode};

/// Bytes that are intact, and that this release cannot read. They are not damage: another release
/// wrote them, and its copies on the other nodes are no different. Nothing may move or replace them.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[error("it is intact, but in a format that this release cannot read ({0})")]
pub struct UnknownFormat(pub String);

impl From<UnknownFormat> for io::Error {
    fn from(error: UnknownFormat) -> Self {
        Self::new(io::ErrorKind::Unsupported, error)
    }
}

/// Reads a value that fills `bytes`. Postcard alone would pass over a field that a later release
/// has appended.
pub fn decode_exact<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, UnknownFormat> {
    Decoder(bytes).last()
}

/// Reads values that follow one another.
pub(crate) struct Decoder<'a>(pub &'a [u8]);

impl<'a> Decoder<'a> {
    pub fn take<T: Deserialize<'a>>(&mut self) -> Result<T, UnknownFormat> {
        let (value, rest) =
            postcard::take_from_bytes(self.0).map_err(|error| UnknownFormat(error.to_string()))?;
        self.0 = rest;
        Ok(value)
    }

    pub fn last<T: Deserialize<'a>>(mut self) -> Result<T, UnknownFormat> {
        let value = self.take()?;
        match self.0.len() {
            0 => Ok(value),
            extra => Err(UnknownFormat(format!("{extra} bytes follow its end"))),
        }
    }
}

/// Appends the same bytes that `postcard::to_stdvec` returns, in a fraction of the time.
pub fn append_encoded(value: &impl Serialize, buffer: &mut Vec<u8>) {
    encode(value, buffer);
}
