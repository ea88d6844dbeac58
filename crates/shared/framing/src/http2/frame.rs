//! The layout of HTTP/2's frames (RFC 9113, sections 4 and 6).

use crate::StreamId;

pub(super) const HEADER_LEN: usize = 9;
/// The protocol's default limit. This end neither raises it, nor uses a higher one of the peer's.
pub(super) const PAYLOAD_LEN_MAX: usize = 16_384;
/// The greatest stream ID, and the greatest window.
pub(super) const NUMBER_MAX: u32 = (1 << 31) - 1;

pub(super) const DATA: u8 = 0;
pub(super) const HEADERS: u8 = 1;
pub(super) const PRIORITY: u8 = 2;
pub(super) const RST_STREAM: u8 = 3;
pub(super) const SETTINGS: u8 = 4;
pub(super) const PING: u8 = 6;
pub(super) const GOAWAY: u8 = 7;
pub(super) const WINDOW_UPDATE: u8 = 8;
pub(super) const CONTINUATION: u8 = 9;

pub(super) const END_STREAM: u8 = 1;
pub(super) const ACK: u8 = 1;
pub(super) const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const HAS_PRIORITY: u8 = 0x20;
pub(super) const PRIORITY_LEN: usize = 5;

pub(super) const ENABLE_PUSH: u16 = 2;
pub(super) const MAX_CONCURRENT_STREAMS: u16 = 3;
pub(super) const INITIAL_WINDOW_SIZE: u16 = 4;
pub(super) const MAX_FRAME_SIZE: u16 = 5;
pub(super) const MAX_HEADER_LIST_SIZE: u16 = 6;

/// Why a stream or the connection is ended.
#[derive(Clone, Copy, Debug)]
pub(super) enum Code {
    NoError = 0,
    Protocol = 1,
    Internal = 2,
    FlowControl = 3,
    StreamClosed = 5,
    FrameSize = 6,
    RefusedStream = 7,
    Compression = 9,
    EnhanceYourCalm = 11,
}

#[derive(Clone, Copy)]
pub(super) struct Frame<'a> {
    pub kind: u8,
    pub flags: u8,
    pub stream: StreamId,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Takes a frame off the front of `input`, if it has come whole.
    pub fn take(input: &mut &'a [u8]) -> Result<Option<Self>, Code> {
        let Some((header, rest)) = input.split_first_chunk::<HEADER_LEN>() else { return Ok(None) };
        let [high, middle, low, kind, flags, stream @ ..] = *header;
        let len = u32::from_be_bytes([0, high, middle, low]) as usize;
        if len > PAYLOAD_LEN_MAX {
            return Err(Code::FrameSize);
        }
        let Some((payload, rest)) = rest.split_at_checked(len) else { return Ok(None) };
        *input = rest;
        Ok(Some(Self { kind, flags, stream: u32::from_be_bytes(stream) & NUMBER_MAX, payload }))
    }

    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// The payload of DATA or HEADERS, without its padding and its priority.
    pub fn content(&self) -> Result<&'a [u8], Code> {
        let mut rest = self.payload;
        let padding = if self.has(PADDED) { rest.split_off_first().copied() } else { Some(0) };
        if self.kind == HEADERS && self.has(HAS_PRIORITY) {
            rest.split_off(..PRIORITY_LEN).ok_or(Code::FrameSize)?;
        }
        let len = rest.len().checked_sub(padding.ok_or(Code::FrameSize)?.into());
        Ok(&rest[..len.ok_or(Code::Protocol)?])
    }

    /// Whether it is HEADERS or PRIORITY, and makes its stream wait for itself.
    pub fn depends_on_itself(&self) -> bool {
        let priority = match self.kind {
            HEADERS if self.has(HAS_PRIORITY) => self.payload.get(self.has(PADDED).into()..),
            PRIORITY => Some(self.payload),
            _ => None,
        };
        let parent = priority.and_then(<[u8]>::first_chunk);
        parent.is_some_and(|&it| u32::from_be_bytes(it) & NUMBER_MAX == self.stream)
    }

    /// The payload of a kind of frame that has a fixed length.
    pub fn fixed<const LEN: usize>(&self) -> Result<[u8; LEN], Code> {
        self.payload.try_into().map_err(|_| Code::FrameSize)
    }
}

pub(super) fn header(kind: u8, flags: u8, stream: StreamId, len: usize) -> [u8; HEADER_LEN] {
    let ([_, high, middle, low], [a, b, c, d]) = ((len as u32).to_be_bytes(), stream.to_be_bytes());
    [high, middle, low, kind, flags, a, b, c, d]
}

pub(super) fn write(output: &mut Vec<u8>, kind: u8, flags: u8, stream: StreamId, payload: &[u8]) {
    output.extend_from_slice(&header(kind, flags, stream, payload.len()));
    output.extend_from_slice(payload);
}
