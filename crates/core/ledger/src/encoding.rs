//! Appends a value's postcard encoding to a buffer.
//!
//! Postcard's own writers call `memcpy` for each number of a few bytes. Those calls were a tenth of
//! the time that it takes to execute a transfer.

use serde::Serialize;

/// Appends the same bytes that `postcard::to_stdvec` returns.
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
