//! HTTP/2, HTTP/1.1 and gRPC's framing, as state machines that turn bytes into [`Event`]s and
//! responses into bytes. They have no task, lock, channel or timer, so one task can serve a whole
//! connection, and knows exactly how much memory it holds.
//!
//! journal/decisions/237-one-state-machine-for-a-connection.md says why `hyper` does not do this.

mod fields;
pub mod grpc;
mod http1;
mod http2;
mod socket;

use http::StatusCode;

pub use fields::Fields;
pub use http1::Http1;
pub use http2::Http2;
pub use socket::Socket;

/// The size limit for a request's line and headers together.
pub const HEAD_BYTES_MAX: usize = 64 << 10;
/// A body is held back while this much output is waiting for the socket.
const OUTPUT_BYTES_FULL: usize = 64 << 10;

/// Identifies a request and its response within one connection. It is never 0.
pub type StreamId = u32;
/// A header's name, in lower case, and its value. Neither may hold a line break.
pub type Header<'a> = (&'a str, &'a [u8]);

#[derive(Debug, Eq, PartialEq)]
pub enum Event<'a> {
    /// The start of a request, or at a client of a response. `ends` means that it has no body.
    Head { stream: StreamId, fields: Fields, ends: bool },
    /// A piece of a body. Trailers are dropped, and come as an empty last piece.
    Data { stream: StreamId, bytes: &'a [u8], ends: bool },
    /// A request cannot be read, and needs a response that says so.
    Unreadable(StreamId, Flaw),
    /// The stream has ended early. Whatever is sent on it is now dropped.
    Reset(StreamId),
    /// The stream is no longer held back.
    Drained(StreamId),
    /// Something has come that concerns only the protocol.
    Control,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Flaw {
    Malformed,
    HeadTooLarge,
}

/// One end of a connection.
pub trait Protocol {
    /// Whether it carries many requests at once, each of which may be answered while it is being sent.
    const IS_MULTIPLEXED: bool;

    /// Takes the next event off the front of `input`. What is left must be offered again.
    fn next_event<'a>(&mut self, input: &mut &'a [u8]) -> Option<Event<'a>>;

    /// Whether [`Self::next_event`] can now get further without new input.
    fn can_continue(&self) -> bool;

    /// Says that the stream's data so far has been dealt with, so that the peer may send more.
    fn release(&mut self, stream: StreamId);

    /// Begins a response whose body has this length, if that is known. `ends` means that no
    /// body follows.
    fn respond<'a>(
        &mut self,
        stream: StreamId,
        status: StatusCode,
        headers: impl Iterator<Item = Header<'a>>,
        length: Option<u64>,
        ends: bool,
    );

    /// Sends a piece of a body. What cannot go yet is kept, and the stream is then held back.
    fn send(&mut self, stream: StreamId, bytes: &[u8], ends: bool);

    /// Ends a body with trailers.
    fn send_trailers<'a>(&mut self, stream: StreamId, trailers: impl Iterator<Item = Header<'a>>);

    /// Ends a body in a way that shows the peer that it is incomplete.
    fn abort(&mut self, stream: StreamId);

    /// Whether the stream's sender should wait for [`Event::Drained`].
    fn is_held_back(&self, stream: StreamId) -> bool;

    /// Asks the peer for a sign of life. Returns false if that is not possible.
    fn ping(&mut self) -> bool;

    /// What is to be written to the socket. The caller removes what it has written.
    fn output(&mut self) -> &mut Vec<u8>;

    /// Whether anything is waiting to be written.
    fn has_unsent(&self) -> bool;

    /// How much memory is held for that, and for a head that has come in part.
    fn held_bytes(&self) -> usize;

    /// How many pieces of bodies have gone to the output whole.
    fn pieces_sent(&self) -> u64;

    /// Whether the connection must be closed once its output has been written.
    fn is_finished(&self) -> bool;
}

/// Parses a `content-length`, which has only digits.
fn content_length(text: &[u8]) -> Option<u64> {
    str::from_utf8(text).ok().filter(|it| !it.starts_with('+'))?.parse().ok()
}

fn has_token(fields: &Fields, name: &'static str, token: &str) -> bool {
    let mut tokens = fields.all(name).flat_map(|value| value.split(|&byte| byte == b','));
    tokens.any(|it| it.trim_ascii().eq_ignore_ascii_case(token.as_bytes()))
}

/// Whether the client sends its body only after an interim response.
fn expects_continue(fields: &Fields) -> bool {
    has_token(fields, "expect", "100-continue")
}
