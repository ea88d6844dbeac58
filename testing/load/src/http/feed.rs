//! Follows a member's live feed as Server-Sent Events over HTTP/2, as a bank does that speaks only JSON.
//!
//! Invariant: the cursor advances only when a page is returned, so a change of node neither skips nor
//! repeats a posting.

use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use framing::{Event, Http2, Protocol as _, Socket};
use model::MemberId;
use service::{Cursor, FeedPage};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::client::TlsStream;
use wire::KEEPALIVE_INTERVAL;

use super::{Endpoint, Origin, http2, json};

/// A node that sends no page for this long is left for the next.
const SILENCE: Duration = KEEPALIVE_INTERVAL.saturating_mul(3);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(10);

pub(crate) struct EventFeed {
    member: MemberId,
    /// The node in use comes first.
    nodes: Vec<Endpoint>,
    cursor: Cursor,
    connection: Option<Connection>,
}

struct Connection {
    socket: Socket<TlsStream<TcpStream>>,
    http2: Http2,
    origin: Origin,
    /// What has come of the next events.
    input: Vec<u8>,
}

impl EventFeed {
    pub fn new(member: MemberId, nodes: Vec<Endpoint>) -> Self {
        Self { member, nodes, cursor: Cursor::default(), connection: None }
    }

    /// Tries the nodes in turn until one sends a page. It fails if that page is malformed.
    pub async fn next(&mut self) -> Result<FeedPage> {
        loop {
            if let Ok(Ok(event)) = timeout(SILENCE, self.next_event()).await
                && field(&event, "event") != Some("problem")
            {
                let page = field(&event, "data").and_then(json::feed_page);
                let page = page.filter(|page| field(&event, "id") == Some(&page.next.0));
                let page = page.with_context(|| format!("a feed sent {event:.300}"))?;
                self.cursor.clone_from(&page.next);
                return Ok(page);
            }
            self.connection = None;
            self.nodes.rotate_left(1);
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }

    async fn next_event(&mut self) -> Result<String> {
        let connection = match &mut self.connection {
            Some(open) => open,
            closed => {
                closed.insert(Connection::open(&self.nodes[0], self.member, &self.cursor).await?)
            }
        };
        poll_fn(|context| connection.turn(context).transpose().map_or(Poll::Pending, Poll::Ready))
            .await
    }
}

fn field<'a>(event: &'a str, name: &str) -> Option<&'a str> {
    let value = event.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))?;
    Some(value.strip_prefix(' ').unwrap_or(value))
}

impl Connection {
    async fn open(endpoint: &Endpoint, member: MemberId, Cursor(after): &Cursor) -> Result<Self> {
        let (socket, origin) = (Socket::new(endpoint.open().await?), Origin::of(endpoint.clone()));
        let mut http2 = Http2::client(wire::CONNECTION_WINDOW);
        let headers = [("accept", &b"text/event-stream"[..]), ("last-event-id", after.as_bytes())];
        http2::request(&mut http2, &origin, "GET", &format!("/v1/members/{member}/feed"), &headers);
        Ok(Self { socket, http2, origin, input: Vec::new() })
    }

    fn turn(&mut self, context: &mut Context) -> Result<Option<String>> {
        if let Some(event) = self.take_event() {
            return Ok(Some(event));
        }
        let (Self { socket, http2, origin, input }, mut handled) = (&mut *self, Ok(()));
        socket.read(context, |bytes| {
            while handled.is_ok()
                && let Some(event) = http2.next_event(bytes)
            {
                handled = handle(event, http2, origin, input);
            }
            handled.is_ok()
        })?;
        handled?;
        ensure!(!http2.is_finished(), "the connection has ended");
        socket.write(context, http2.output())?;
        Ok(self.take_event())
    }

    fn take_event(&mut self) -> Option<String> {
        let end = memchr::memmem::find(&self.input, b"\n\n")?;
        let event = String::from_utf8(self.input.drain(..end + 2).as_slice().to_vec());
        Some(event.unwrap_or_else(|it| String::from_utf8_lossy(it.as_bytes()).into_owned()))
    }
}

fn handle(event: Event, http2: &mut Http2, origin: &Origin, input: &mut Vec<u8>) -> Result<()> {
    match event {
        Event::Head { fields, ends: false, .. } if fields.get(":status") == Some(b"200") => {
            origin.check_response(|| fields.iter())?;
        }
        Event::Data { stream, bytes, ends: false } => {
            http2.release(stream);
            input.extend_from_slice(bytes);
        }
        Event::Drained(_) | Event::Control => {}
        _ => bail!("the feed was refused, or has ended"),
    }
    Ok(())
}
