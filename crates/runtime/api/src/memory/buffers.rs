//! Estimates what a connection holds inside the HTTP/2 library, which does not say.
//!
//! The library keeps whatever arrives for a stream that is not being read, up to 8 MiB on each
//! connection. Charging every connection for that would shut out honest members with many. So this
//! module counts the bytes that come from the socket, and notes which bodies have data waiting.
//! Everything that has come since the oldest of those fell behind counts as held, except what that
//! body has taken. Other streams' bytes count too, because a small frame keeps alive the whole
//! buffer into which it was read.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};

use bytes::Bytes;
use futures_util::task::AtomicWaker;
use hyper::body::{Body, Frame, Incoming};
use slab::Slab;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Memory;
use crate::connection::REQUESTS_MAX;

/// What waits for a stream may be trailers. Each of their bytes can decode to a whole header, up to
/// the limit on a request's head.
const TRAILERS_FACTOR: usize = 128;
const TRAILERS_BYTES_MAX: usize = 256 << 10;
/// What the library keeps of a response that has ended, until the socket takes its headers.
const RESPONSE_HEAD_BYTES: usize = 2 << 10;
/// After a poll that has read less than this, the estimate can wait until the next one.
const STALE_BYTES_MAX: usize = 1 << 10;

#[derive(Debug, Default)]
pub(super) struct Buffers(Mutex<Counts>);

#[derive(Debug, Default)]
struct Counts {
    /// How many bytes have come from the socket, in all and before the connection's latest poll.
    received: usize,
    received_before: usize,
    /// For each body that may have data waiting, how many of the received bytes cannot be among it.
    behind: Slab<usize>,
    /// Whether the socket refused a write in the latest poll, and how many responses have ended since
    /// it last took everything.
    is_blocked: bool,
    responses: usize,
}

impl Buffers {
    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn note_response(&self) {
        self.counts().responses += 1;
    }
}

impl Counts {
    /// Returns the estimate, and begins a poll of the connection.
    fn begin_poll(&mut self) -> usize {
        if !std::mem::take(&mut self.is_blocked) {
            self.responses = 0;
        }
        self.received_before = self.received;
        let oldest = self.behind.iter().map(|(_, &since)| since).min();
        let unread = oldest.map_or(0, |since| self.received.saturating_sub(since));
        let trailers = (unread * TRAILERS_FACTOR).min(self.behind.len() * TRAILERS_BYTES_MAX);
        unread + trailers + self.responses.min(REQUESTS_MAX as usize) * RESPONSE_HEAD_BYTES
    }
}

impl Memory {
    /// How many bytes have come from the connection's [`CountedStream`].
    pub fn bytes_received(&self) -> usize {
        self.buffers.counts().received
    }

    /// Runs a connection whose socket is a [`CountedStream`], and charges for its buffers.
    ///
    /// It estimates them before each poll. The requests that the last poll woke have run by then, so
    /// data counts only if its request has left it waiting.
    pub async fn meter_buffers<F: Future>(self: &Arc<Self>, connection: F) -> F::Output {
        let (mut connection, charge) = (pin!(connection), self.charge(0));
        let poll = |context: &mut Context| {
            charge.set(self.buffers.counts().begin_poll());
            let polled = connection.as_mut().poll(context);
            let counts = self.buffers.counts();
            if counts.received - counts.received_before > STALE_BYTES_MAX {
                context.waker().wake_by_ref();
            }
            polled
        };
        std::future::poll_fn(poll).await
    }
}

/// A request's body, which notes whether it has data waiting.
pub(super) struct WatchedBody {
    body: Incoming,
    watch: Arc<Watch>,
}

/// The library wakes this when data arrives for a body that had none.
struct Watch {
    memory: Arc<Memory>,
    /// The body's key in `Counts::behind`, while it has one.
    key: Mutex<Option<usize>>,
    reader: AtomicWaker,
}

impl WatchedBody {
    pub fn new(body: Incoming, memory: Arc<Memory>) -> Self {
        let watch = Arc::new(Watch { memory, key: Mutex::default(), reader: AtomicWaker::new() });
        watch.fall_behind(0);
        Self { body, watch }
    }

    pub fn poll_frame(&mut self, context: &Context) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.watch.reader.register(context.waker());
        let waker = Waker::from(self.watch.clone());
        let polled = Pin::new(&mut self.body).poll_frame(&mut Context::from_waker(&waker));
        match &polled {
            Poll::Ready(Some(Ok(frame))) if frame.is_data() => {
                self.watch.fall_behind(frame.data_ref().map_or(0, Bytes::len))
            }
            _ => self.watch.catch_up(),
        }
        polled
    }
}

impl Watch {
    /// Notes that the body may have data waiting, after it has taken this many bytes.
    fn fall_behind(&self, taken: usize) {
        let mut key = self.key.lock().unwrap_or_else(PoisonError::into_inner);
        let Counts { behind, received_before, .. } = &mut *self.memory.buffers.counts();
        let key = *key.get_or_insert_with(|| behind.insert(*received_before));
        behind[key] += taken;
    }

    fn catch_up(&self) {
        if let Some(key) = self.key.lock().unwrap_or_else(PoisonError::into_inner).take() {
            self.memory.buffers.counts().behind.remove(key);
        }
    }
}

impl Wake for Watch {
    fn wake(self: Arc<Self>) {
        self.fall_behind(0);
        self.reader.wake();
    }
}

impl Drop for WatchedBody {
    fn drop(&mut self) {
        self.watch.catch_up();
    }
}

/// The library may wake a body that has been dropped, and then drops the waker.
impl Drop for Watch {
    fn drop(&mut self) {
        self.catch_up();
    }
}

/// A connection's socket, which counts what comes from it and notes when it takes no more.
pub(crate) struct CountedStream<'a, S> {
    pub stream: S,
    pub memory: &'a Memory,
}

impl<S: Unpin> CountedStream<'_, S> {
    fn write<T>(&mut self, write: impl FnOnce(Pin<&mut S>) -> Poll<T>) -> Poll<T> {
        let polled = write(Pin::new(&mut self.stream));
        if polled.is_pending() {
            self.memory.buffers.counts().is_blocked = true;
        }
        polled
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for CountedStream<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        let polled = Pin::new(&mut self.stream).poll_read(context, into);
        self.memory.buffers.counts().received += into.filled().len() - before;
        polled
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CountedStream<'_, S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.write(|stream| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.write(|stream| stream.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.write(|stream| stream.poll_flush(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.write(|stream| stream.poll_shutdown(context))
    }
}
