//! gRPC's framing of the messages in a body.

use prost::Message;

/// A message begins with a flag for compression, and with its length in four bytes.
pub const PREFIX_LEN: usize = 5;

/// The message is compressed, which neither end of the API offers.
#[derive(Debug, Eq, PartialEq)]
pub struct Compressed;

/// The length of the message that begins `body`, without its prefix, once that prefix has come.
pub fn announced_len(body: &[u8]) -> Result<Option<usize>, Compressed> {
    match body.first_chunk::<PREFIX_LEN>() {
        Some(&[0, len @ ..]) => Ok(Some(u32::from_be_bytes(len) as usize)),
        Some(_) => Err(Compressed),
        None => Ok(None),
    }
}

/// Encodes a message with its prefix.
pub fn encode(message: &impl Message) -> Vec<u8> {
    encode_with_trailer(message, |_| [])
}

/// The same, but the message ends with what `trailer` makes of its other bytes.
pub fn encode_with_trailer<const N: usize>(
    message: &impl Message,
    trailer: impl FnOnce(&[u8]) -> [u8; N],
) -> Vec<u8> {
    let len = message.encoded_len() + N;
    let mut bytes = Vec::with_capacity(PREFIX_LEN + len);
    bytes.push(0);
    bytes.extend((len as u32).to_be_bytes());
    message.encode(&mut bytes).expect("a vector grows");
    bytes.extend(trailer(&bytes[PREFIX_LEN..]));
    bytes
}
