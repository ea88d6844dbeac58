//! One peer's connection, once it is made: messages in frames over TLS, without ever blocking.
//!
//! A frame is a length and a message; TLS guards its bytes. A link may lose messages, as it does when it
//! breaks or its peer stops reading, and the node allows for that.

use std::io::{self, BufRead, Read, Write};
use std::net::TcpStream;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use node::Message;
use rustix::event::{PollFd, PollFlags};

use crate::gossip::RevocationGuard;

const FRAME_LEN_MAX: usize = 64 << 20;
const UNSENT_BYTES_MAX: usize = 32 << 20;
/// Peers ping many times a second. A cut sends no reset, and after a long one TCP would take long to
/// notice that it had healed, so a silent link is made anew.
const SILENCE_MAX: Duration = Duration::from_secs(2);

/// How long a link waits between two writes, in a cluster of this many nodes.
///
/// Every node has something for every other at each beat, so packets would grow with the square of the
/// cluster. With the gap, they grow about as the cluster does. A link that has been quiet writes at once.
pub(crate) fn write_gap(nodes: usize) -> Duration {
    const NODES_WITHOUT_A_GAP: usize = 7;
    Duration::from_micros(60) * nodes.saturating_sub(NODES_WITHOUT_A_GAP) as u32
}

pub(crate) struct Link {
    socket: TcpStream,
    tls: rustls::Connection,
    incoming: Vec<u8>,
    outgoing: Vec<u8>,
    heard: Instant,
    next_write: Instant,
    _guard: RevocationGuard,
    /// The thread that made the link waits for this to be dropped.
    _maker: mpsc::Sender<()>,
}

impl Link {
    pub fn new(
        socket: TcpStream,
        mut tls: rustls::Connection,
        guard: RevocationGuard,
        maker: mpsc::Sender<()>,
    ) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        tls.set_buffer_limit(None);
        Ok(Self {
            socket,
            tls,
            incoming: Vec::new(),
            outgoing: Vec::new(),
            heard: Instant::now(),
            next_write: Instant::now(),
            _guard: guard,
            _maker: maker,
        })
    }

    pub fn interest(&self) -> PollFd<'_> {
        let writing = if self.tls.wants_write() { PollFlags::OUT } else { PollFlags::empty() };
        PollFd::new(&self.socket, PollFlags::IN | writing)
    }

    /// Reads at most one `buffer` of the socket, so that no peer can crowd out the others.
    pub fn receive(
        &mut self,
        buffer: &mut [u8],
        now: Instant,
        deliver: impl FnMut(Message),
    ) -> io::Result<()> {
        let mut sealed = match self.socket.read(buffer) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(len) => &buffer[..len],
            Err(error) => return unless_busy(error),
        };
        self.heard = now;
        self.take_plaintext();
        while !sealed.is_empty() {
            if self.tls.read_tls(&mut sealed)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.tls.process_new_packets().map_err(io::Error::other)?;
            self.take_plaintext();
        }
        let used = read_frames(&self.incoming, deliver)?;
        self.incoming.drain(..used);
        Ok(())
    }

    fn take_plaintext(&mut self) {
        let mut reader = self.tls.reader();
        while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
            let len = chunk.len();
            self.incoming.extend_from_slice(chunk);
            reader.consume(len);
        }
    }

    pub fn queue(&mut self, message: &Message) {
        if self.outgoing.len() < UNSENT_BYTES_MAX {
            let start = self.outgoing.len() + 4;
            self.outgoing.resize(start, 0);
            postcard::to_io(message, &mut self.outgoing).expect("a vector takes any message");
            let len = (self.outgoing.len() - start) as u32;
            self.outgoing[start - 4..start].copy_from_slice(&len.to_le_bytes());
        }
    }

    /// When the messages that it holds back may go.
    pub fn due(&self) -> Option<Instant> {
        (!self.outgoing.is_empty() && !self.tls.wants_write()).then_some(self.next_write)
    }

    /// Sends as much as the socket takes, at most once in each `gap`.
    pub fn flush(&mut self, now: Instant, gap: Duration) -> io::Result<()> {
        if now > self.heard + SILENCE_MAX {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "it has gone silent"));
        }
        loop {
            if self.tls.wants_write() {
                if let Err(error) = self.tls.write_tls(&mut self.socket) {
                    return unless_busy(error);
                }
            } else if self.outgoing.is_empty() || now < self.next_write {
                return Ok(());
            } else {
                self.next_write = now + gap;
                self.tls.writer().write_all(&self.outgoing)?;
                self.outgoing.clear();
            }
        }
    }
}

/// Delivers the whole frames, and returns how many bytes they were.
pub(crate) fn read_frames(bytes: &[u8], mut deliver: impl FnMut(Message)) -> io::Result<usize> {
    let mut rest = bytes;
    while let Some((len, body)) = rest.split_first_chunk() {
        let len = u32::from_le_bytes(*len) as usize;
        if len > FRAME_LEN_MAX {
            return Err(io::Error::other(format!("a frame of {len} bytes")));
        }
        let Some((frame, after)) = body.split_at_checked(len) else { break };
        deliver(postcard::from_bytes(frame).map_err(io::Error::other)?);
        rest = after;
    }
    Ok(bytes.len() - rest.len())
}

fn unless_busy(error: io::Error) -> io::Result<()> {
    if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted) {
        Ok(())
    } else {
        Err(error)
    }
}
