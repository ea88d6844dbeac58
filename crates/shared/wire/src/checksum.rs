//! Checksums from a client's encoder to the node's parser, and from the node's encoder to the client's parser.
//!
//! TLS protects a message only on the wire. Its bytes then wait in buffers, and a bit that flipped there would
//! be logged as another payment, on which every replica agrees. So the sender adds a CRC-32 as it encodes, and the
//! receiver compares that once it has parsed, when the bytes are needed no more.
//!
//! A request asks for this with [`HEADER`], and the response has that header if the node takes part. Both ends then
//! demand every checksum, so no flip can make a message pass for one that has none.

use bytes::{Buf, BufMut, Bytes};
use prost::Message;
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};

/// Over gRPC its value is [`ALGORITHM`], and over HTTP it is what [`of_http`] gives.
pub const HEADER: &str = "meridian-checksum";
pub const ALGORITHM: &str = "crc32";
/// The key of the field 2047, a `fixed32`. A parser that knows nothing of checksums skips it.
const FIELD_KEY: [u8; 2] = [0xfd, 0x7f];
const TRAILER_LEN: usize = 6;

/// What follows these bytes of a gRPC message.
pub fn trailer(message: &[u8]) -> [u8; TRAILER_LEN] {
    let ([k0, k1], [c0, c1, c2, c3]) = (FIELD_KEY, crc32fast::hash(message).to_le_bytes());
    [k0, k1, c0, c1, c2, c3]
}

/// Encodes a gRPC message with its trailer.
pub fn encode(message: &impl Message) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(message.encoded_len() + TRAILER_LEN);
    message.encode(&mut bytes).expect("a vector grows");
    bytes.extend(trailer(&bytes));
    bytes
}

/// Decodes a gRPC message, which must end with its trailer if the stream `is_checked`.
pub fn decode<M: Message + Default>(bytes: Bytes, is_checked: bool) -> Result<M, Status> {
    let len = bytes.len().saturating_sub(if is_checked { TRAILER_LEN } else { 0 });
    let message = M::decode(bytes.slice(..len));
    if is_checked && bytes[len..] != trailer(&bytes[..len]) {
        return Err(Status::data_loss(MISMATCH));
    }
    message.map_err(|error| Status::internal(error.to_string()))
}

/// The CRC-32 of a request's path and query, or of a response's three digits of status, and then of the body.
pub fn of_http(start: &[u8], body: &[u8]) -> String {
    let mut crc = crc32fast::Hasher::new();
    crc.update(start);
    crc.update(body);
    format!("{:08x}", crc.finalize())
}

pub const MISMATCH: &str = "a message does not fit its checksum, and was not used. If that \
    happens again, have the memory of both machines checked";

/// Passes gRPC messages through as bytes, for [`encode`] and [`decode`].
#[derive(Clone, Copy, Debug)]
pub struct RawCodec;

impl Codec for RawCodec {
    type Encode = Vec<u8>;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for RawCodec {
    type Item = Vec<u8>;
    type Error = Status;

    fn encode(&mut self, message: Vec<u8>, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        buffer.put_slice(&message);
        Ok(())
    }
}

impl Decoder for RawCodec {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(buffer.copy_to_bytes(buffer.remaining())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proto::{Call, Calls, Transfer, call};

    #[test]
    fn no_flipped_bit_and_no_cut_passes_the_checksum() {
        let transfer = Transfer { id: vec![7; 16].into(), debit: 12, credit: 34, amount: 500 };
        let call = Call { tag: 1, kind: Some(call::Kind::Transfer(transfer)) };
        let calls = Calls { calls: vec![call; 2] };
        let bytes = encode(&calls);
        for is_checked in [true, false] {
            assert_eq!(decode::<Calls>(bytes.clone().into(), is_checked).unwrap(), calls);
        }
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            for spoiled in [flipped, bytes[..bit / 8].to_vec()] {
                assert!(decode::<Calls>(spoiled.into(), true).is_err(), "bit {bit}");
            }
        }
    }
}
