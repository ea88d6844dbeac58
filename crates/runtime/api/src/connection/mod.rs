//! Serves one connection, in a single job. Each turn takes the node's answers, reads what has come,
//! and ends with one write.

mod blocked;
mod checked;
mod mailbox;
mod requests;
mod routed;
mod shortcut;
mod watchdog;

use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Duration;

use framing::{Http1, Http2, Protocol, Socket, StreamId};
use futures_util::FutureExt;
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::server::TlsStream;
use tracing::{debug, info};
use wire::{CONNECTION_WINDOW, Problem};

use self::blocked::Blockage;
pub(crate) use self::blocked::BlockedTime;
pub(crate) use self::mailbox::Address;
use self::mailbox::Mail;
use self::requests::{Requests, Service};
pub(crate) use self::routed::{begin_response, headers_of};
use self::watchdog::{CHECK_INTERVAL, Watchdog};
use crate::backend::Session;
use crate::memory::{Charge, Memory};
use crate::{ServedLedger, fair_executor};

/// The most concurrent requests on one HTTP/2 connection. A transfer takes about 10 ms, so this
/// limits the connection to about 100,000 a second.
const REQUESTS_MAX: u32 = 1_024;
/// The same for a connection that is refused, which no budget pays for.
const REFUSED_REQUESTS_MAX: u32 = 8;
/// How long a refused client has to finish sending.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// Nothing is read while this much is waiting for the socket. Otherwise pings and refused requests
/// could make the output grow without end.
const OUTPUT_BYTES_MAX: usize = 256 << 10;
/// A turn answers for about this long, and then reads for about this long, so that other connections
/// get theirs. No count would do, because a few bytes can set off much work.
const HALF_TURN: Duration = Duration::from_micros(250);
/// No request has this ID. It is woken for what concerns the whole connection.
const WHOLE: StreamId = 0;

/// It has a box, so that each future through which it passes does not keep room for it.
pub(crate) type Stream = Box<TlsStream<TcpStream>>;

/// Why a connection is no longer served.
enum End {
    /// The protocol has written its last.
    Finished,
    /// The client has closed the connection, or it has broken.
    Left,
    /// The client is idle, or may no longer call.
    Dropped,
    /// The client has gone beyond a limit.
    Abused(&'static str),
}

/// Serves the connection until it ends, or until `invalid` finishes.
pub(crate) async fn serve(
    stream: Stream,
    session: Session,
    router: axum::Router,
    ledger: ServedLedger,
    invalid: impl Future<Output = ()>,
) {
    let (memory, caller) = (session.memory.clone(), session.caller());
    let interruption = async {
        tokio::select! {
            () = invalid => End::Dropped,
            why = memory.abused() => End::Abused(why),
        }
    };
    let requests = Requests::new(Service::Open(session, router), ledger, memory.clone());
    if let End::Abused(why) = run(stream, requests, REQUESTS_MAX, interruption).await {
        info!(?caller, "closed a connection, because {why}");
    }
}

/// Answers every request on the connection with `problem`. This tells the caller why it is refused,
/// which a failed TLS handshake would not.
pub(crate) async fn refuse(stream: Stream, problem: Problem, ledger: ServedLedger) {
    let requests = Requests::new(Service::Refused(problem), ledger, Memory::new(None));
    run(stream, requests, REFUSED_REQUESTS_MAX, std::future::pending()).await;
}

async fn run(
    stream: Stream,
    requests: Requests,
    requests_max: u32,
    interruption: impl Future<Output = End>,
) -> End {
    if stream.get_ref().1.alpn_protocol() == Some(b"h2") {
        let protocol = Http2::server(requests_max, CONNECTION_WINDOW);
        Connection::new(stream, protocol, requests).run(interruption).await
    } else {
        Connection::new(stream, Http1::default(), requests).run(interruption).await
    }
}

struct Connection<P> {
    socket: Socket<Stream>,
    protocol: P,
    requests: Requests,
    mail: Mail,
    watchdog: Watchdog,
    blockage: Blockage,
    /// What has been read and not parsed, and what has been answered and not written.
    buffers: Charge,
}

impl<P: Protocol> Connection<P> {
    fn new(stream: Stream, protocol: P, requests: Requests) -> Box<Self> {
        let (socket, buffers) = (Socket::new(stream), requests.memory.charge(0));
        let (mail, watchdog) = (Mail::default(), Watchdog::new(Instant::now()));
        let blockage =
            requests.session().map(|it| Blockage::new(it.blocked.clone())).unwrap_or_default();
        Box::new(Self { socket, protocol, requests, mail, watchdog, blockage, buffers })
    }

    /// The timer and `interruption` are polled only when they have been woken themselves. That takes
    /// locks, in memory that has left the CPU's cache by then.
    async fn run(mut self: Box<Self>, interruption: impl Future<Output = End>) -> End {
        let (mut interruption, mut timer) = (pin!(interruption), pin!(sleep(CHECK_INTERVAL)));
        let waker = self.requests.mailbox.address(WHOLE).into_waker();
        waker.wake_by_ref();
        let poll = |context: &mut Context| {
            if self.requests.has_large_input && fair_executor::steps_aside() {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            let (now, whole) = (Instant::now(), &mut Context::from_waker(&waker));
            self.requests.mailbox.take(&mut self.mail, context.waker());
            let is_concerned = self.mail.woken.contains(&WHOLE);
            // This comes first, so that no call is taken once the certificate has been revoked.
            if is_concerned && let Poll::Ready(end) = interruption.as_mut().poll(whole) {
                return Poll::Ready(end);
            }
            if let Err(end) = self.turn(context, now) {
                return Poll::Ready(end);
            }
            if is_concerned && timer.as_mut().poll(whole).is_ready() {
                match self.check(now) {
                    Ok(next) => timer.as_mut().reset(next),
                    Err(end) => return Poll::Ready(end),
                }
                // The next turn writes what the check has answered, and polls the timer again.
                waker.wake_by_ref();
            }
            Poll::Pending
        };
        let end = std::future::poll_fn(poll).await;
        if let End::Finished = end {
            drop(self.requests);
            let _ = close_gracefully(self.socket.into_inner(), b"").await;
        } else if let End::Left = end {
            // A client that has sent TLS's `close_notify` may be waiting for ours.
            self.socket.into_inner().shutdown().now_or_never();
        }
        end
    }

    fn turn(&mut self, context: &mut Context, now: Instant) -> Result<(), End> {
        let Self { socket, protocol, requests, mail, watchdog, blockage, buffers } = self;
        blockage.end(now);
        requests.deliver(mail, protocol, half_turn());
        let (has_time, mut wants_more) = (half_turn(), true);
        // The turn ends when input becomes large, so that a helper thread decodes it.
        let had_large_input = requests.has_large_input;
        let read = socket.read(context, |input| {
            wants_more = protocol.output().len() < OUTPUT_BYTES_MAX;
            while wants_more && let Some(event) = protocol.next_event(input) {
                watchdog.note_activity(now);
                requests.handle(event, protocol, now);
                wants_more = protocol.output().len() < OUTPUT_BYTES_MAX && has_time();
                wants_more &= requests.has_large_input == had_large_input;
            }
            wants_more &= input.is_empty() || has_time();
            wants_more
        });
        let written = socket.write(context, protocol.output());
        // An HTTP/1.1 client may close its own side and still want its answers: see RFC 9112, section 9.6.
        let read = read.or_else(|error| {
            let is_owed = requests.is_answering()
                || protocol.can_continue()
                || protocol.has_unsent()
                || !socket.is_flushed();
            let is_half_closed = !P::IS_MULTIPLEXED && error.kind() == io::ErrorKind::UnexpectedEof;
            if is_half_closed && is_owed { Ok(()) } else { Err(error) }
        });
        if let Err(error) = written.and(read) {
            debug!(%error, "a connection has ended");
            return Err(End::Left);
        }
        buffers.set(socket.unparsed_bytes() + protocol.held_bytes());
        if protocol.is_finished() && protocol.output().is_empty() {
            return Err(End::Finished);
        }
        if (!wants_more || protocol.can_continue()) && protocol.output().len() < OUTPUT_BYTES_MAX {
            context.waker().wake_by_ref();
        } else if protocol.has_unsent() {
            blockage.begin();
        }
        Ok(())
    }

    /// Applies the timeouts, and returns when to do that again.
    fn check(&mut self, now: Instant) -> Result<Instant, End> {
        let Self { socket, protocol, requests, watchdog, .. } = self;
        // Such a client has no way to show that it is alive while it waits.
        if !P::IS_MULTIPLEXED && (!requests.is_empty() || protocol.has_unsent()) {
            watchdog.note_activity(now);
        }
        let next = watchdog.check(protocol, socket.bytes_written(), now)?;
        Ok(requests.time_out(protocol, now).map_or(next, |deadline| deadline.min(next)))
    }
}

/// Begins half a turn, and returns what tells whether it still lasts.
fn half_turn() -> impl Fn() -> bool {
    let began = std::time::Instant::now();
    move || began.elapsed() < HALF_TURN
}

/// Sends `response`, and then reads until the client closes the connection. Closing with unread
/// data would send a TCP reset, and the client might never see why it was refused.
pub(crate) async fn close_gracefully(
    mut socket: impl AsyncRead + AsyncWrite + Unpin,
    response: &[u8],
) -> io::Result<()> {
    socket.write_all(response).await?;
    socket.shutdown().await?;
    let discard = async {
        let mut unwanted = vec![0; 32 << 10];
        while socket.read(&mut unwanted).await? > 0 {
            tokio::task::yield_now().await;
        }
        Ok(())
    };
    timeout(CLOSE_TIMEOUT, discard).await?
}
