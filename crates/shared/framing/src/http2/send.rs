//! Frames heads and bodies, as far as the peer's windows and the room in the output allow.

use super::frame::{
    self, CONTINUATION, Code, DATA, END_HEADERS, END_STREAM, HEADER_LEN, HEADERS, PAYLOAD_LEN_MAX,
};
use super::{Http2, Then, Unsent, hpack};
use crate::{OUTPUT_BYTES_FULL, Protocol, StreamId};

/// Among no more streams than this, the rest of a request that has been answered is read and dropped. The
/// protocol allows a reset, but `curl` then reports that instead of the answer.
const FEW_STREAMS: usize = 16;

impl Http2 {
    pub(super) fn can_send(&self) -> bool {
        self.credit > 0 && self.output.len() < OUTPUT_BYTES_FULL
    }

    /// Sends the headers or trailers that `encode` appends.
    pub(super) fn send_head(
        &mut self,
        id: StreamId,
        ends: bool,
        encode: impl FnOnce(&mut Vec<u8>),
    ) {
        if !self.streams.contains_key(&id) {
            return;
        }
        let (start, flags) = (self.output.len(), if ends { END_STREAM } else { 0 });
        self.output.extend([0; HEADER_LEN]);
        if !std::mem::replace(&mut self.has_sent_head, true) {
            self.output.push(hpack::NO_TABLE);
        }
        encode(&mut self.output);
        let len = self.output.len() - start - HEADER_LEN;
        if len <= PAYLOAD_LEN_MAX {
            let header = frame::header(HEADERS, flags | END_HEADERS, id, len);
            self.output[start..start + HEADER_LEN].copy_from_slice(&header);
        } else {
            let block = self.output.split_off(start);
            for (index, piece) in block[HEADER_LEN..].chunks(PAYLOAD_LEN_MAX).enumerate() {
                let (kind, flags) = if index == 0 { (HEADERS, flags) } else { (CONTINUATION, 0) };
                let last = if (index + 1) * PAYLOAD_LEN_MAX >= len { END_HEADERS } else { 0 };
                frame::write(&mut self.output, kind, flags | last, id, piece);
            }
        }
        if ends {
            self.note_end_sent(id);
        }
    }

    pub(super) fn send_or_keep(&mut self, id: StreamId, bytes: &[u8], then: Then) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        if let Some(unsent) = &mut stream.unsent {
            self.unsent_bytes -= unsent.allocated_bytes();
            unsent.bytes.extend_from_slice(bytes);
            unsent.then = then;
            self.unsent_bytes += unsent.allocated_bytes();
        } else if let Err(sent) = self.send_piece(id, bytes, &then) {
            self.keep(id, Box::new(Unsent { bytes: bytes[sent..].to_vec(), sent: 0, then }));
        }
    }

    /// Sends what the streams have kept, until one of them has sent all. Returns that one.
    pub(super) fn send_waiting(&mut self) -> Option<StreamId> {
        while !self.waiting.is_empty() && self.can_send() {
            let id = *self.waiting.range(self.last_served + 1..).next().or(self.waiting.first())?;
            self.waiting.remove(&id);
            self.last_served = id;
            let unsent = self.streams.get_mut(&id).and_then(|it| it.unsent.take());
            let mut unsent = unsent.expect("a stream waits only while it has something unsent");
            self.unsent_bytes -= unsent.allocated_bytes();
            match self.send_piece(id, &unsent.bytes[unsent.sent..], &unsent.then) {
                Ok(()) => return Some(id),
                Err(sent) => unsent.sent += sent,
            }
            self.keep(id, unsent);
        }
        None
    }

    fn keep(&mut self, id: StreamId, unsent: Box<Unsent>) {
        let stream = self.streams.get_mut(&id).expect("a stream stays until its end is sent");
        self.unsent_bytes += unsent.allocated_bytes();
        stream.unsent = Some(unsent);
        if stream.credit > 0 {
            self.waiting.insert(id);
        }
    }

    /// Fails with the number of bytes that were sent, unless that is all of them.
    fn send_piece(&mut self, id: StreamId, bytes: &[u8], then: &Then) -> Result<(), usize> {
        let stream = self.streams.get_mut(&id).expect("the caller has found the stream");
        let (mut rest, ends) = (bytes, matches!(then, Then::End));
        if ends && bytes.is_empty() {
            frame::write(&mut self.output, DATA, END_STREAM, id, &[]);
        }
        while !rest.is_empty() {
            let len = self.credit.min(stream.credit).min(rest.len().min(PAYLOAD_LEN_MAX) as i64);
            if len <= 0 || self.output.len() >= OUTPUT_BYTES_FULL {
                return Err(bytes.len() - rest.len());
            }
            let payload;
            (payload, rest) = rest.split_at(len as usize);
            (self.credit, stream.credit) = (self.credit - len, stream.credit - len);
            let flags = if ends && rest.is_empty() { END_STREAM } else { 0 };
            frame::write(&mut self.output, DATA, flags, id, payload);
        }
        self.pieces_sent += u64::from(!bytes.is_empty());
        match then {
            Then::More => {}
            Then::End => self.note_end_sent(id),
            Then::Trailers(block) => self.send_head(id, true, |it| it.extend_from_slice(block)),
        }
        Ok(())
    }

    fn note_end_sent(&mut self, id: StreamId) {
        let is_among_few = self.streams.len() <= FEW_STREAMS.min(self.streams_max as usize / 2);
        let Some(stream) = self.streams.get_mut(&id) else { return };
        stream.has_sent_end = true;
        if stream.has_received_end {
            self.forget(id);
        } else if self.is_server && is_among_few {
            self.release(id);
        } else if self.is_server {
            // This tells the client that it need not send the rest of its request.
            self.reset(id, Code::NoError);
        }
    }
}
