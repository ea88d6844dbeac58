//! Writes and reads the postcard encoding, in which nearly everything is stored.
//!
//! Postcard names no fields, so a stored type's fields and their order are its format. Only append
//! variants to an enum, and give a struct new fields only under a new version.

use std::io;

use serde::{Deserialize, Serialize};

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

/// Appends the same bytes that `postcard::to_stdvec` returns.
///
/// Postcard's own writers call `memcpy` for each number of a few bytes, which would be a tenth of the
/// time that it takes to execute a transfer.
pub fn append_encoded(value: &impl Serialize, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(buffer)).expect("a vector takes any value")
}

struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        /// The longest encoding of a 64-bit number.
        const NUMBER_LEN_MAX: usize = 10;
        if bytes.len() <= NUMBER_LEN_MAX {
            bytes.iter().for_each(|&byte| self.0.push(byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
