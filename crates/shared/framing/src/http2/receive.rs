//! Checks each frame that the peer sends, and acts on it. An error ends the connection. A fault that
//! concerns one stream resets only that.

use super::frame::{self, ACK, Code, END_HEADERS, END_STREAM, Frame, NUMBER_MAX};
use super::{Http2, PREFACE, Phase, Stream, UnfinishedHead, hpack};
use crate::{
    Event, Fields, Flaw, HEAD_BYTES_MAX, Protocol, StreamId, content_length, expects_continue,
};

/// A head that is too large is still decoded, so that its sender can be told. One that is larger than
/// this as it is sent ends the connection.
const BLOCK_BYTES_MAX: usize = 2 * HEAD_BYTES_MAX;

impl Http2 {
    pub(super) fn receive<'a>(&mut self, input: &mut &'a [u8]) -> Result<Option<Event<'a>>, Code> {
        if self.phase == Phase::AwaitsPreface {
            match input.strip_prefix(PREFACE) {
                Some(rest) => (*input, self.phase) = (rest, Phase::AwaitsSettings),
                None if PREFACE.starts_with(input) => return Ok(None),
                None => return Err(Code::Protocol),
            }
        }
        if self.phase == Phase::Finished {
            return Ok(None);
        }
        Frame::take(input)?.map(|frame| self.on_frame(frame)).transpose()
    }

    fn on_frame<'a>(&mut self, frame: Frame<'a>) -> Result<Event<'a>, Code> {
        if self.phase == Phase::AwaitsSettings {
            if frame.kind != frame::SETTINGS || frame.has(ACK) {
                return Err(Code::Protocol);
            }
            self.phase = Phase::Open;
            if !self.is_server {
                self.streams_max = u32::MAX;
            }
        }
        if let Some(head) = self.unfinished_head.take() {
            return self.on_continuation(head, frame);
        }
        let (id, ends) = (frame.stream, frame.has(END_STREAM));
        let was_opened = id % 2 == 1 && id <= self.newest;
        match (frame.kind, id) {
            _ if frame.depends_on_itself() => return Err(Code::Protocol),
            (frame::DATA, _) if was_opened => return self.on_data(frame),
            (frame::HEADERS, _) if was_opened || self.is_server && id % 2 == 1 => {
                let block = frame.content()?;
                if frame.has(END_HEADERS) {
                    return self.on_head(id, block, ends);
                }
                self.unfinished_head =
                    Some(UnfinishedHead { stream: id, ends, block: block.into() });
            }
            (frame::PRIORITY, 1..) => _ = frame.fixed::<{ frame::PRIORITY_LEN }>()?,
            (frame::RST_STREAM, _) if was_opened => {
                frame.fixed::<4>()?;
                self.forget(id);
                return Ok(Event::Reset(id));
            }
            (frame::SETTINGS, 0) if frame.has(ACK) => _ = frame.fixed::<0>()?,
            (frame::SETTINGS, 0) => self.on_settings(frame.payload)?,
            (frame::PING, 0) if frame.has(ACK) => _ = frame.fixed::<8>()?,
            (frame::PING, 0) => {
                frame::write(&mut self.output, frame::PING, ACK, 0, &frame.fixed::<8>()?)
            }
            (frame::GOAWAY, 0) if frame.payload.len() < 8 => return Err(Code::FrameSize),
            // A client that leaves still wants its answers, and then closes the connection.
            (frame::GOAWAY, 0) if self.is_server => {}
            (frame::GOAWAY, 0) => return Err(Code::NoError),
            (frame::WINDOW_UPDATE, _) if was_opened || id == 0 => {
                return self.on_window_update(id, u32::from_be_bytes(frame.fixed()?) & NUMBER_MAX);
            }
            (..=frame::CONTINUATION, _) => return Err(Code::Protocol),
            _unknown_kind => {}
        }
        Ok(Event::Control)
    }

    fn on_continuation(
        &mut self,
        mut head: UnfinishedHead,
        frame: Frame,
    ) -> Result<Event<'static>, Code> {
        if (frame.kind, frame.stream) != (frame::CONTINUATION, head.stream) {
            return Err(Code::Protocol);
        }
        if head.block.len() + frame.payload.len() > BLOCK_BYTES_MAX {
            return Err(Code::EnhanceYourCalm);
        }
        head.block.extend_from_slice(frame.payload);
        if frame.has(END_HEADERS) {
            return self.on_head(head.stream, &head.block, head.ends);
        }
        self.unfinished_head = Some(head);
        Ok(Event::Control)
    }

    fn on_head(&mut self, id: StreamId, block: &[u8], ends: bool) -> Result<Event<'static>, Code> {
        // Even a head that is dropped may change the table by which later ones are decoded.
        let (fields, is_whole) = self.decoder.decode(block).ok_or(Code::Compression)?;
        if id > self.newest {
            self.newest = id;
            if !self.has_room() {
                return Ok(self.reset(id, Code::RefusedStream));
            }
            self.streams.insert(id, Stream::new(self.first_credit));
        }
        let Some(stream) = self.streams.get_mut(&id) else {
            // Trailers may come late. The sender of a request would wait for ever if that were dropped.
            return match fields.get(":method") {
                None => Ok(self.refuse_unless_late(id)),
                Some(_) if id == self.newest => Err(Code::StreamClosed),
                Some(_) => Err(Code::Protocol),
            };
        };
        if stream.has_received_end {
            return Ok(self.reset(id, Code::StreamClosed));
        }
        let event = if std::mem::replace(&mut stream.has_received_head, true) {
            let are_trailers = ends && is_well_formed(&fields, &[], 0);
            are_trailers.then_some(Event::Data { stream: id, bytes: &[], ends })
        } else if !is_whole {
            Some(Event::Unreadable(id, Flaw::HeadTooLarge))
        } else if let Ok(length) = check_head(&fields, self.is_server) {
            stream.missing = length;
            if self.is_server && !ends && expects_continue(&fields) {
                self.send_head(id, false, |block| hpack::encode(block, (":status", b"100")));
            }
            Some(Event::Head { stream: id, fields, ends })
        } else {
            None
        };
        Ok(match event {
            Some(event) if ends => self.on_end(id, event),
            Some(event) => event,
            None => self.reset(id, Code::Protocol),
        })
    }

    fn on_data<'a>(&mut self, frame: Frame<'a>) -> Result<Event<'a>, Code> {
        let (id, bytes, len) = (frame.stream, frame.content()?, frame.payload.len() as u32);
        self.window.take(len)?;
        let Some(stream) = self.streams.get_mut(&id) else {
            self.window.release(len, 0, &mut self.output);
            return Ok(self.refuse_unless_late(id));
        };
        stream.held += len;
        if let Err(code) = stream.take_data(len, bytes.len() as u64) {
            return Ok(self.reset(id, code));
        }
        let event = if self.is_server && stream.has_sent_end {
            self.release(id);
            Event::Control
        } else {
            Event::Data { stream: id, bytes, ends: frame.has(END_STREAM) }
        };
        Ok(if frame.has(END_STREAM) { self.on_end(id, event) } else { event })
    }

    /// Deals with a frame on a stream that has ended. If this end may have reset that stream, the peer may
    /// not have known.
    fn refuse_unless_late(&mut self, id: StreamId) -> Event<'static> {
        if id > self.newest_reset {
            self.reset(id, Code::StreamClosed);
        }
        Event::Control
    }

    /// Returns `last`, unless the body is shorter than was announced.
    fn on_end<'a>(&mut self, id: StreamId, last: Event<'a>) -> Event<'a> {
        let stream = self.streams.get_mut(&id).expect("the caller has found the stream");
        stream.has_received_end = true;
        let is_answered = self.is_server && stream.has_sent_end;
        if !is_answered && stream.missing.is_some_and(|missing| missing > 0) {
            return self.reset(id, Code::Protocol);
        } else if stream.has_sent_end {
            self.forget(id);
        }
        last
    }

    fn on_settings(&mut self, payload: &[u8]) -> Result<(), Code> {
        let (settings, []) = payload.as_chunks::<6>() else { return Err(Code::FrameSize) };
        let before = self.first_credit;
        for &[high, low, value @ ..] in settings {
            match (u16::from_be_bytes([high, low]), u32::from_be_bytes(value)) {
                (frame::ENABLE_PUSH, 2..) | (frame::MAX_FRAME_SIZE, ..0x4000 | 0x100_0000..) => {
                    return Err(Code::Protocol);
                }
                (frame::INITIAL_WINDOW_SIZE, size @ ..=NUMBER_MAX) => {
                    self.first_credit = size.into()
                }
                (frame::INITIAL_WINDOW_SIZE, _) => return Err(Code::FlowControl),
                (frame::MAX_CONCURRENT_STREAMS, most) if !self.is_server => self.streams_max = most,
                _ => {}
            }
        }
        if self.first_credit != before {
            for (&id, stream) in &mut self.streams {
                add_credit(&mut stream.credit, self.first_credit - before)?;
                self.waiting.extend(stream.can_resume().then_some(id));
            }
        }
        frame::write(&mut self.output, frame::SETTINGS, ACK, 0, &[]);
        Ok(())
    }

    fn on_window_update(&mut self, id: StreamId, more: u32) -> Result<Event<'static>, Code> {
        let add_to = |credit: &mut i64| match more {
            0 => Err(Code::Protocol),
            _ => add_credit(credit, more.into()),
        };
        if id == 0 {
            add_to(&mut self.credit)?;
        } else if let Some(stream) = self.streams.get_mut(&id) {
            if let Err(code) = add_to(&mut stream.credit) {
                return Ok(self.reset(id, code));
            }
            self.waiting.extend(stream.can_resume().then_some(id));
        }
        Ok(Event::Control)
    }
}

impl Stream {
    fn take_data(&mut self, padded_len: u32, len: u64) -> Result<(), Code> {
        if self.has_received_end {
            return Err(Code::StreamClosed);
        } else if !self.has_received_head {
            return Err(Code::Protocol);
        } else if let Some(missing) = &mut self.missing {
            *missing = missing.checked_sub(len).ok_or(Code::Protocol)?;
        }
        self.window.take(padded_len)
    }

    fn can_resume(&self) -> bool {
        self.credit > 0 && self.unsent.is_some()
    }
}

fn add_credit(credit: &mut i64, more: i64) -> Result<(), Code> {
    *credit += more;
    if *credit > NUMBER_MAX.into() { Err(Code::FlowControl) } else { Ok(()) }
}

/// Returns the length of the body, if the head announces it.
fn check_head(fields: &Fields, is_request: bool) -> Result<Option<u64>, Flaw> {
    let is_well_formed = match is_request {
        true => is_well_formed(fields, &[b":method", b":scheme", b":path", b":authority"], 3),
        false => is_well_formed(fields, &[b":status"], 1),
    };
    let mut lengths = fields.all("content-length");
    let length = lengths.next();
    if !is_well_formed || lengths.any(|other| Some(other) != length) {
        return Err(Flaw::Malformed);
    }
    length.map(|it| content_length(it).ok_or(Flaw::Malformed)).transpose()
}

/// Applies RFC 9113, sections 8.2 and 8.3. The fields may begin with each of the `pseudo` headers once,
/// and need the first `required` of those.
fn is_well_formed(fields: &Fields, pseudo: &[&[u8]], required: usize) -> bool {
    let (mut seen, mut is_past_pseudo) = ([false; 4], false);
    let mut is_allowed = |name: &[u8], value: &[u8]| match name {
        [b':', ..] => pseudo.iter().position(|it| *it == name).is_some_and(|place| {
            let is_repeated = std::mem::replace(&mut seen[place], true);
            !is_past_pseudo && !is_repeated && (place >= required || !value.is_empty())
        }),
        b"" | b"connection" | b"keep-alive" | b"proxy-connection" | b"transfer-encoding"
        | b"upgrade" => false,
        _ => {
            is_past_pseudo = true;
            let is_plain =
                |it: &u8| it.is_ascii_graphic() && !it.is_ascii_uppercase() && *it != b':';
            name.iter().all(is_plain) && (name != b"te" || value == b"trailers")
        }
    };
    let is_one_line = |value: &[u8]| !value.iter().any(|it| matches!(it, 0 | b'\r' | b'\n'));
    fields.iter().all(|(name, value)| is_allowed(name, value) && is_one_line(value))
        && !seen[..required].contains(&false)
}
