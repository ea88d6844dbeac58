//! Either end of HTTP/2 (RFC 9113), without server push and priorities.
//!
//! Invariant: whatever the peer sends, this holds only its open streams, and
//! what [`Protocol::held_bytes`] counts. Nothing is remembered of a stream that has ended. The caller
//! bounds the output, by not reading while there is much of it.

mod frame;
mod hpack;
mod huffman;
mod receive;
mod send;
mod window;

use std::collections::{BTreeMap, BTreeSet};

use http::StatusCode;

use self::frame::Code;
use self::window::Window;
use crate::{Event, HEAD_BYTES_MAX, Header, Protocol, StreamId};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// The size of every window until its owner says otherwise.
const DEFAULT_WINDOW: u32 = 65_535;
const STREAM_WINDOW: u32 = 1 << 20;
/// About what a stream takes, apart from its data.
const STREAM_BYTES: usize = 256;

pub struct Http2 {
    is_server: bool,
    phase: Phase,
    streams: BTreeMap<StreamId, Stream>,
    /// The server's limit on open streams.
    streams_max: u32,
    /// The newest stream that the client has opened, and the newest that this end has reset.
    newest: StreamId,
    newest_reset: StreamId,
    decoder: hpack::Decoder,
    has_sent_head: bool,
    unfinished_head: Option<UnfinishedHead>,
    window: Window,
    /// How much this end may still send, and how much on a new stream.
    credit: i64,
    first_credit: i64,
    /// The streams that have something unsent, unless they are known to lack credit. They take turns.
    waiting: BTreeSet<StreamId>,
    last_served: StreamId,
    /// The sum of the streams' [`Unsent::allocated_bytes`].
    unsent_bytes: usize,
    pieces_sent: u64,
    output: Vec<u8>,
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum Phase {
    AwaitsPreface,
    AwaitsSettings,
    Open,
    Finished,
}

struct UnfinishedHead {
    stream: StreamId,
    ends: bool,
    block: Vec<u8>,
}

struct Stream {
    window: Window,
    /// How much has come and has not been released.
    held: u32,
    /// How much of the length that the peer announced has yet to come.
    missing: Option<u64>,
    has_received_head: bool,
    has_received_end: bool,
    has_sent_end: bool,
    credit: i64,
    unsent: Option<Box<Unsent>>,
}

/// What a stream that is held back has yet to send.
struct Unsent {
    bytes: Vec<u8>,
    /// How many of those have been sent.
    sent: usize,
    then: Then,
}

/// What follows a piece of a body.
enum Then {
    More,
    End,
    /// These encoded trailers, which end it.
    Trailers(Vec<u8>),
}

impl Http2 {
    /// `window` is how much the peer may have sent, on all streams, that has not been released.
    pub fn server(streams_max: u32, window: u32) -> Self {
        Self::new(true, streams_max, window)
    }

    /// It opens one stream at a time until the server has sent its settings.
    pub fn client(window: u32) -> Self {
        Self::new(false, 1, window)
    }

    fn new(is_server: bool, streams_max: u32, window: u32) -> Self {
        let settings = [
            if is_server {
                (frame::MAX_CONCURRENT_STREAMS, streams_max)
            } else {
                (frame::ENABLE_PUSH, 0)
            },
            (frame::INITIAL_WINDOW_SIZE, STREAM_WINDOW),
            (frame::MAX_HEADER_LIST_SIZE, HEAD_BYTES_MAX as u32),
        ];
        let settings =
            settings.map(|(id, value)| [&id.to_be_bytes()[..], &value.to_be_bytes()].concat());
        let mut output = if is_server { Vec::new() } else { PREFACE.to_vec() };
        frame::write(&mut output, frame::SETTINGS, 0, 0, &settings.concat());
        assert!(window > DEFAULT_WINDOW, "a connection's window can only grow");
        frame::write(
            &mut output,
            frame::WINDOW_UPDATE,
            0,
            0,
            &(window - DEFAULT_WINDOW).to_be_bytes(),
        );
        Self {
            is_server,
            phase: if is_server { Phase::AwaitsPreface } else { Phase::AwaitsSettings },
            streams: BTreeMap::new(),
            streams_max,
            newest: 0,
            newest_reset: 0,
            decoder: hpack::Decoder::new(),
            has_sent_head: false,
            unfinished_head: None,
            window: Window::new(window),
            credit: DEFAULT_WINDOW.into(),
            first_credit: DEFAULT_WINDOW.into(),
            waiting: BTreeSet::new(),
            last_served: 0,
            unsent_bytes: 0,
            pieces_sent: 0,
            output,
        }
    }

    /// Whether the server's limit allows another stream.
    pub fn has_room(&self) -> bool {
        self.streams.len() < self.streams_max as usize && self.phase != Phase::Finished
    }

    /// Begins a request, at a client that has room. The connection ends when its IDs run out.
    pub fn request<'a>(
        &mut self,
        fields: impl Iterator<Item = Header<'a>>,
        ends: bool,
    ) -> StreamId {
        self.newest = (self.newest + 1) | 1;
        if self.newest > frame::NUMBER_MAX {
            self.finish(Code::NoError);
        } else {
            self.streams.insert(self.newest, Stream::new(self.first_credit));
            self.send_head(self.newest, ends, |block| {
                fields.for_each(|it| hpack::encode(block, it))
            });
        }
        self.newest
    }

    fn forget(&mut self, id: StreamId) {
        let Some(stream) = self.streams.remove(&id) else { return };
        self.window.release(stream.held, 0, &mut self.output);
        if let Some(unsent) = stream.unsent {
            self.unsent_bytes -= unsent.allocated_bytes();
            self.waiting.remove(&id);
        }
    }

    fn reset(&mut self, id: StreamId, code: Code) -> Event<'static> {
        frame::write(&mut self.output, frame::RST_STREAM, 0, id, &(code as u32).to_be_bytes());
        self.newest_reset = self.newest_reset.max(id);
        self.forget(id);
        Event::Reset(id)
    }

    fn finish(&mut self, code: Code) {
        let last = if self.is_server { self.newest } else { 0 };
        let payload = [last.to_be_bytes(), (code as u32).to_be_bytes()];
        frame::write(&mut self.output, frame::GOAWAY, 0, 0, payload.as_flattened());
        (self.phase, self.unsent_bytes) = (Phase::Finished, 0);
        self.streams.clear();
        self.waiting.clear();
    }
}

impl Stream {
    fn new(credit: i64) -> Self {
        Self {
            window: Window::new(STREAM_WINDOW),
            held: 0,
            missing: None,
            has_received_head: false,
            has_received_end: false,
            has_sent_end: false,
            credit,
            unsent: None,
        }
    }
}

impl Unsent {
    fn allocated_bytes(&self) -> usize {
        STREAM_BYTES + self.bytes.capacity()
    }
}

impl Protocol for Http2 {
    const IS_MULTIPLEXED: bool = true;

    fn next_event<'a>(&mut self, input: &mut &'a [u8]) -> Option<Event<'a>> {
        if let Some(stream) = self.send_waiting() {
            return Some(Event::Drained(stream));
        }
        self.receive(input).map_err(|code| self.finish(code)).ok()?
    }

    fn can_continue(&self) -> bool {
        !self.waiting.is_empty() && self.can_send()
    }

    fn release(&mut self, id: StreamId) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        let len = std::mem::take(&mut stream.held);
        self.window.release(len, 0, &mut self.output);
        if !stream.has_received_end {
            stream.window.release(len, id, &mut self.output);
        }
    }

    fn respond<'a>(
        &mut self,
        id: StreamId,
        status: StatusCode,
        headers: impl Iterator<Item = Header<'a>>,
        length: Option<u64>,
        ends: bool,
    ) {
        self.send_head(id, ends, |block| {
            hpack::encode(block, (":status", status.as_str().as_bytes()));
            headers.filter(|it| it.0 != "connection").for_each(|it| hpack::encode(block, it));
            if let Some(length @ 1..) = length {
                hpack::encode(
                    block,
                    ("content-length", itoa::Buffer::new().format(length).as_bytes()),
                );
            }
        });
    }

    fn send(&mut self, id: StreamId, bytes: &[u8], ends: bool) {
        self.send_or_keep(id, bytes, if ends { Then::End } else { Then::More });
    }

    fn send_trailers<'a>(&mut self, id: StreamId, trailers: impl Iterator<Item = Header<'a>>) {
        let mut block = Vec::new();
        trailers.for_each(|it| hpack::encode(&mut block, it));
        self.send_or_keep(id, &[], Then::Trailers(block));
    }

    fn abort(&mut self, id: StreamId) {
        if self.streams.contains_key(&id) {
            self.reset(id, Code::Internal);
        }
    }

    fn is_held_back(&self, id: StreamId) -> bool {
        self.unsent_bytes > 0 && self.streams.get(&id).is_some_and(|it| it.unsent.is_some())
    }

    fn ping(&mut self) -> bool {
        if self.phase == Phase::Open {
            frame::write(&mut self.output, frame::PING, 0, 0, &[0; 8]);
        }
        self.phase == Phase::Open
    }

    fn output(&mut self) -> &mut Vec<u8> {
        &mut self.output
    }

    fn has_unsent(&self) -> bool {
        self.unsent_bytes > 0 || !self.output.is_empty()
    }

    fn held_bytes(&self) -> usize {
        let head = self.unfinished_head.as_ref().map_or(0, |it| it.block.capacity());
        self.unsent_bytes + head + if self.output.is_empty() { 0 } else { self.output.capacity() }
    }

    fn pieces_sent(&self) -> u64 {
        self.pieces_sent
    }

    fn is_finished(&self) -> bool {
        self.phase == Phase::Finished
    }
}
