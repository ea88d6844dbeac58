//! Moves bytes between a stream and a protocol's state machine, without waiting for either.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncBufRead, AsyncWrite};

use crate::HEAD_BYTES_MAX;

/// No more is read while this much has been left unparsed. It is more than any frame or head.
const UNPARSED_BYTES_MAX: usize = HEAD_BYTES_MAX + 1;
/// An empty buffer that is larger than this is freed.
const KEPT_BYTES_MAX: usize = 4 << 10;

pub struct Socket<S> {
    stream: S,
    unparsed: Vec<u8>,
    is_flushed: bool,
    written: u64,
}

impl<S: AsyncBufRead + AsyncWrite + Unpin> Socket<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, unparsed: Vec::new(), is_flushed: true, written: 0 }
    }

    /// Offers `parse` what it left before, and then what has arrived, for as long as it returns true.
    /// It fails at the end of the stream.
    pub fn read(
        &mut self,
        context: &mut Context,
        mut parse: impl FnMut(&mut &[u8]) -> bool,
    ) -> io::Result<()> {
        let mut wants_more = parse_kept(&mut self.unparsed, &mut parse);
        while wants_more && self.unparsed.len() < UNPARSED_BYTES_MAX {
            let Poll::Ready(mut new) = Pin::new(&mut self.stream).poll_fill_buf(context)? else {
                break;
            };
            let len = new.len();
            if len == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            } else if self.unparsed.is_empty() {
                wants_more = parse(&mut new);
                self.unparsed.extend_from_slice(new);
            } else {
                self.unparsed.extend_from_slice(new);
                wants_more = parse_kept(&mut self.unparsed, &mut parse);
            }
            Pin::new(&mut self.stream).consume(len);
        }
        Ok(())
    }

    /// Writes as much as the stream takes, and removes that from `output`.
    pub fn write(&mut self, context: &mut Context, output: &mut Vec<u8>) -> io::Result<()> {
        let mut taken = 0;
        while taken < output.len() {
            match Pin::new(&mut self.stream).poll_write(context, &output[taken..])? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(len) => (taken, self.is_flushed) = (taken + len, false),
                Poll::Pending => break,
            }
        }
        self.written += taken as u64;
        remove_front(output, taken);
        if !self.is_flushed {
            self.is_flushed = Pin::new(&mut self.stream).poll_flush(context)?.is_ready();
        }
        Ok(())
    }

    /// Whether the stream has passed on all that it has taken.
    pub fn is_flushed(&self) -> bool {
        self.is_flushed
    }

    pub fn bytes_written(&self) -> u64 {
        self.written
    }

    /// How much memory is held for what has been read and not yet parsed.
    pub fn unparsed_bytes(&self) -> usize {
        if self.unparsed.is_empty() { 0 } else { self.unparsed.capacity() }
    }

    pub fn into_inner(self) -> S {
        self.stream
    }
}

fn parse_kept(kept: &mut Vec<u8>, parse: &mut impl FnMut(&mut &[u8]) -> bool) -> bool {
    let mut rest = &kept[..];
    let wants_more = parse(&mut rest);
    let taken = kept.len() - rest.len();
    remove_front(kept, taken);
    wants_more
}

fn remove_front(buffer: &mut Vec<u8>, len: usize) {
    buffer.drain(..len);
    if buffer.capacity() > KEPT_BYTES_MAX && buffer.len() < buffer.capacity() / 4 {
        buffer.shrink_to_fit();
    }
}
