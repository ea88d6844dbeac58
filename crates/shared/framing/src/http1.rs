//! The server's end of HTTP/1.1 (RFC 9112). It reads a request only when the last has been answered.
//!
//! Invariant: a request whose length two programs might read differently is refused, and ends the
//! connection. A proxy could otherwise be made to pass one member's bytes off as a request of its own.

use std::io::Write;

use http::StatusCode;
use httparse::Status::{Complete, Partial};

use crate::{
    Event, Fields, Flaw, HEAD_BYTES_MAX, Header, OUTPUT_BYTES_FULL, Protocol, StreamId,
    content_length, expects_continue, has_token,
};

const HEADERS_MAX: usize = 100;

#[derive(Default)]
pub struct Http1 {
    /// The number of the latest request.
    stream: StreamId,
    reading: Reading,
    writing: Writing,
    is_version_1_0: bool,
    /// Whether the connection ends with the latest request's response.
    is_last: bool,
    /// Whether input was left because a response had not ended.
    has_left_input: bool,
    is_held_back: bool,
    pieces_sent: u64,
    output: Vec<u8>,
}

#[derive(Clone, Copy, Default, Eq, PartialEq)]
enum Reading {
    /// The latest request has been read whole.
    #[default]
    Done,
    /// This many bytes are missing.
    Body(u64),
    ChunkSize,
    Chunk(u64),
    ChunkEnd,
    Trailers,
}

#[derive(Clone, Copy, Default, Eq, PartialEq)]
enum Writing {
    #[default]
    Done,
    Head,
    Body,
    Chunks,
}

impl Http1 {
    fn read<'a>(&mut self, input: &mut &'a [u8]) -> Result<Option<Event<'a>>, Flaw> {
        let (stream, start) = (self.stream, &input[..input.len().min(HEAD_BYTES_MAX)]);
        let incomplete =
            if start.len() == HEAD_BYTES_MAX { Err(Flaw::HeadTooLarge) } else { Ok(None) };
        let (len, event) = match self.reading {
            Reading::Done => match self.read_head(start)? {
                Some(head) => head,
                None => return incomplete,
            },
            Reading::Body(missing) | Reading::Chunk(missing) => {
                let bytes = &input[..missing.min(input.len() as u64) as usize];
                self.reading = match (self.reading, missing - bytes.len() as u64) {
                    (Reading::Body(_), 0) => Reading::Done,
                    (Reading::Body(_), missing) => Reading::Body(missing),
                    (_, 0) => Reading::ChunkEnd,
                    (_, missing) => Reading::Chunk(missing),
                };
                (bytes.len(), Event::Data { stream, bytes, ends: self.reading == Reading::Done })
            }
            Reading::ChunkSize => match httparse::parse_chunk_size(start) {
                Ok(Complete((len, size))) if is_plain_size_line(&start[..len]) => {
                    self.reading = if size == 0 { Reading::Trailers } else { Reading::Chunk(size) };
                    (len, Event::Control)
                }
                Ok(Partial) => return incomplete,
                _ => return Err(Flaw::Malformed),
            },
            Reading::ChunkEnd => match start {
                [b'\r'] => return Ok(None),
                [b'\r', b'\n', ..] => {
                    self.reading = Reading::ChunkSize;
                    (2, Event::Control)
                }
                _ => return Err(Flaw::Malformed),
            },
            Reading::Trailers => {
                let mut trailers = [httparse::EMPTY_HEADER; HEADERS_MAX];
                let Complete((len, _)) = httparse::parse_headers(start, &mut trailers)? else {
                    return incomplete;
                };
                self.reading = Reading::Done;
                (len, Event::Data { stream, bytes: &[], ends: true })
            }
        };
        *input = &input[len..];
        Ok(Some(event))
    }

    /// Returns the head's length too.
    fn read_head(&mut self, input: &[u8]) -> Result<Option<(usize, Event<'static>)>, Flaw> {
        let mut headers = [const { std::mem::MaybeUninit::uninit() }; HEADERS_MAX];
        let mut request = httparse::Request::new(&mut []);
        let Complete(len) = request.parse_with_uninit_headers(input, &mut headers)? else {
            return Ok(None);
        };
        let mut fields = Fields::new();
        fields.push(b":method", request.method.unwrap_or_default().as_bytes());
        fields.push(b":path", request.path.unwrap_or_default().as_bytes());
        for header in request.headers.iter() {
            fields.push(header.name.as_bytes(), header.value).make_ascii_lowercase();
        }
        self.is_version_1_0 = request.version == Some(0);
        self.reading = self.start_of_body(&fields).ok_or(Flaw::Malformed)?;
        self.begin_request();
        self.is_last = has_token(&fields, "connection", "close")
            || self.is_version_1_0 && !has_token(&fields, "connection", "keep-alive");
        let ends = self.reading == Reading::Done;
        if !ends && !self.is_version_1_0 && expects_continue(&fields) {
            self.output.extend_from_slice(b"HTTP/1.1 100 Continue\r\n\r\n");
        }
        Ok(Some((len, Event::Head { stream: self.stream, fields, ends })))
    }

    fn start_of_body(&self, fields: &Fields) -> Option<Reading> {
        let (mut lengths, mut codings) =
            (fields.all("content-length"), fields.all("transfer-encoding"));
        match (lengths.next(), codings.next()) {
            (None, None) => Some(Reading::Done),
            (Some(length), None) if lengths.all(|other| other == length) => content_length(length)
                .map(|it| if it == 0 { Reading::Done } else { Reading::Body(it) }),
            (None, Some(coding)) if codings.next().is_none() && !self.is_version_1_0 => {
                coding.eq_ignore_ascii_case(b"chunked").then_some(Reading::ChunkSize)
            }
            _ => None,
        }
    }

    fn begin_request(&mut self) {
        self.stream = self.stream.checked_add(1).unwrap_or(1);
        self.writing = Writing::Head;
    }

    fn is_writing_body_of(&self, stream: StreamId) -> bool {
        stream == self.stream && matches!(self.writing, Writing::Body | Writing::Chunks)
    }

    fn awaits_response(&self) -> bool {
        self.reading == Reading::Done && self.writing != Writing::Done
    }

    fn has_drained(&self) -> bool {
        self.is_held_back && self.output.len() < OUTPUT_BYTES_FULL
    }

    fn write_header(&mut self, (name, value): Header) {
        for part in [name.as_bytes(), b": ", value, b"\r\n"] {
            self.output.extend_from_slice(part);
        }
    }
}

/// The parser also accepts a line without digits, and a bare line feed in an extension.
fn is_plain_size_line(line: &[u8]) -> bool {
    line[0].is_ascii_hexdigit() && !line[..line.len() - 1].contains(&b'\n')
}

impl From<httparse::Error> for Flaw {
    fn from(error: httparse::Error) -> Self {
        if error == httparse::Error::TooManyHeaders { Self::HeadTooLarge } else { Self::Malformed }
    }
}

impl Protocol for Http1 {
    const IS_MULTIPLEXED: bool = false;

    fn next_event<'a>(&mut self, input: &mut &'a [u8]) -> Option<Event<'a>> {
        if self.has_drained() {
            self.is_held_back = false;
            return Some(Event::Drained(self.stream));
        }
        self.has_left_input = !input.is_empty() && self.awaits_response();
        if input.is_empty() || self.awaits_response() || self.is_finished() {
            return None;
        }
        self.read(input).unwrap_or_else(|flaw| {
            if self.writing == Writing::Done {
                self.begin_request();
            }
            (self.reading, self.is_last) = (Reading::Done, true);
            (self.writing == Writing::Head).then_some(Event::Unreadable(self.stream, flaw))
        })
    }

    fn can_continue(&self) -> bool {
        self.has_drained() || self.has_left_input && !self.awaits_response()
    }

    fn release(&mut self, _: StreamId) {}

    fn respond<'a>(
        &mut self,
        stream: StreamId,
        status: StatusCode,
        headers: impl Iterator<Item = Header<'a>>,
        length: Option<u64>,
        ends: bool,
    ) {
        if stream != self.stream || self.writing != Writing::Head {
            return;
        }
        let reason = status.canonical_reason().unwrap_or_default();
        for part in ["HTTP/1.1 ", status.as_str(), " ", reason, "\r\n"] {
            self.output.extend_from_slice(part.as_bytes());
        }
        // The rest of a request that is answered early could not be told from the next request.
        self.is_last |= self.reading != Reading::Done;
        for header in headers {
            match header {
                ("connection", value) => self.is_last |= value == b"close",
                _ => self.write_header(header),
            }
        }
        self.writing = Writing::Body;
        match length {
            Some(length) => {
                self.write_header(("content-length", itoa::Buffer::new().format(length).as_bytes()))
            }
            None if self.is_version_1_0 => self.is_last = true,
            None => {
                self.write_header(("transfer-encoding", b"chunked"));
                self.writing = Writing::Chunks;
            }
        }
        if self.is_last {
            self.write_header(("connection", b"close"));
        } else if self.is_version_1_0 {
            self.write_header(("connection", b"keep-alive"));
        }
        self.output.extend_from_slice(b"\r\n");
        if ends {
            self.writing = Writing::Done;
        }
    }

    fn send(&mut self, stream: StreamId, bytes: &[u8], ends: bool) {
        if !self.is_writing_body_of(stream) {
            return;
        }
        if self.writing == Writing::Body {
            self.output.extend_from_slice(bytes);
        } else if !bytes.is_empty() {
            write!(self.output, "{:x}\r\n", bytes.len()).expect("a vector grows");
            self.output.extend_from_slice(bytes);
            self.output.extend_from_slice(b"\r\n");
        }
        if ends && std::mem::take(&mut self.writing) == Writing::Chunks {
            self.output.extend_from_slice(b"0\r\n\r\n");
        }
        self.is_held_back = self.output.len() >= OUTPUT_BYTES_FULL;
        self.pieces_sent += u64::from(!self.is_held_back);
    }

    /// A client that has not asked for trailers may not understand them, so they are left out.
    fn send_trailers<'a>(&mut self, stream: StreamId, _: impl Iterator<Item = Header<'a>>) {
        self.send(stream, &[], true);
    }

    fn abort(&mut self, stream: StreamId) {
        if self.is_writing_body_of(stream) {
            (self.writing, self.is_last) = (Writing::Done, true);
        }
    }

    fn is_held_back(&self, stream: StreamId) -> bool {
        stream == self.stream && self.is_held_back
    }

    fn ping(&mut self) -> bool {
        false
    }

    fn output(&mut self) -> &mut Vec<u8> {
        &mut self.output
    }

    fn has_unsent(&self) -> bool {
        !self.output.is_empty()
    }

    fn held_bytes(&self) -> usize {
        if self.output.is_empty() { 0 } else { self.output.capacity() }
    }

    fn pieces_sent(&self) -> u64 {
        self.pieces_sent
    }

    fn is_finished(&self) -> bool {
        self.is_last && self.writing == Writing::Done
    }
}
