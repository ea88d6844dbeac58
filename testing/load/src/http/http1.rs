//! A client's pool of HTTP/1.1 connections.
//!
//! It grows while requests are waiting for a connection, and that wait counts in their latency. As in
//! Go's and Java's clients, it opens a connection for each waiting request.

use std::collections::VecDeque;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use config::LEDGER_HEADER;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http::StatusCode;
use service::{Call, Reply};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio_rustls::client::TlsStream;

use super::{Origin, QueuedCalls, json};

/// The most connections that one client opens to one node.
const POOL_MAX: usize = 512;
/// How many connections may be opening at once, for all pools and for one. Without a limit, a stall
/// makes every pool grow, and the handshakes prolong the stall.
static GROWING: Semaphore = Semaphore::const_new(64);
const POOL_OPENING_MAX: usize = 8;
/// A node closes a connection that has been idle for a little longer than this.
const IDLE_MAX: Duration = Duration::from_secs(100);
const HEADERS_MAX: usize = 16;

pub(crate) struct Pool {
    origin: Arc<Origin>,
    queued: QueuedCalls,
    waiting: VecDeque<(u64, Call)>,
    idle: Vec<Connection>,
    sent: FuturesUnordered<BoxFuture<'static, Result<(u64, Reply, Connection)>>>,
    opening: FuturesUnordered<BoxFuture<'static, Result<Connection>>>,
}

struct Connection {
    stream: Box<TlsStream<TcpStream>>,
    buffer: Vec<u8>,
    usable_until: Instant,
}

impl Pool {
    pub(super) async fn open(
        origin: Origin,
        stream: TlsStream<TcpStream>,
        queued: QueuedCalls,
    ) -> Result<Self> {
        let mut first = Connection::new(stream);
        first.send(&origin, "/livez", None).await?;
        let (waiting, sent, opening) = Default::default();
        Ok(Self { origin: origin.into(), queued, waiting, idle: vec![first], sent, opening })
    }

    pub async fn next_reply(&mut self) -> Result<(u64, Reply)> {
        loop {
            self.send_waiting();
            tokio::select! {
                biased;
                Some(answered) = self.sent.next() => {
                    let (tag, reply, connection) = answered?;
                    self.idle.push(connection);
                    return Ok((tag, reply));
                }
                Some(opened) = self.opening.next() => match opened {
                    Ok(connection) => self.idle.push(connection),
                    Err(error) if self.sent.is_empty() && self.idle.is_empty() => return Err(error),
                    Err(_) => {}
                },
                call = self.queued.recv() => self.waiting.push_back(call.context("it is closed")?),
            }
        }
    }

    fn send_waiting(&mut self) {
        let Self { origin, waiting, idle, sent, opening, .. } = self;
        while !waiting.is_empty()
            && let Some(connection) = idle.pop()
        {
            if Instant::now() < connection.usable_until
                && let Some((tag, call)) = waiting.pop_front()
            {
                sent.push(connection.exchange(origin.clone(), tag, call).boxed());
            }
        }
        while opening.len() < waiting.len().min(POOL_OPENING_MAX)
            && sent.len() + opening.len() < POOL_MAX
        {
            let (permit, origin) = (GROWING.try_acquire(), origin.clone());
            // A pool that has lost all its connections has no reply to wait for.
            if permit.is_err() && sent.len() + opening.len() > 0 {
                break;
            }
            let opened = async move { origin.endpoint.open().await.map(Connection::new) };
            opening.push(opened.inspect(|_| drop(permit)).boxed());
        }
    }
}

impl Connection {
    fn new(stream: TlsStream<TcpStream>) -> Self {
        Self {
            stream: stream.into(),
            buffer: Vec::with_capacity(1 << 10),
            usable_until: Instant::now() + IDLE_MAX,
        }
    }

    async fn exchange(
        mut self,
        origin: Arc<Origin>,
        tag: u64,
        call: Call,
    ) -> Result<(u64, Reply, Self)> {
        let (path, body) = json::request(&call);
        let (status, body) = self.send(&origin, &path, body).await?;
        Ok((tag, json::reply(&call, status, body), self))
    }

    /// Returns the response's status and body.
    async fn send(
        &mut self,
        origin: &Origin,
        path: &str,
        body: Option<Vec<u8>>,
    ) -> Result<(StatusCode, &[u8])> {
        let Self { stream, buffer, .. } = self;
        let (host, ledger) = (&origin.endpoint.authority, &origin.ledger_text);
        let method = if body.is_some() { "POST" } else { "GET" };
        buffer.clear();
        write!(
            buffer,
            "{method} {path} HTTP/1.1\r\nhost: {host}\r\n{LEDGER_HEADER}: {ledger}\r\n"
        )?;
        if let Some(body) = &body {
            write!(buffer, "content-type: application/json\r\ncontent-length: {}\r\n", body.len())?;
        }
        buffer.extend(b"\r\n");
        buffer.extend(body.unwrap_or_default());
        stream.write_all(buffer).await?;
        stream.flush().await?;

        buffer.clear();
        loop {
            ensure!(stream.read_buf(buffer).await? > 0, "the node has closed the connection");
            if let Some(head) = Head::parse(buffer, origin)?
                && buffer.len() >= head.len + head.body_len
            {
                origin.check_is_newest()?;
                self.usable_until =
                    Instant::now() + if head.closes { Duration::ZERO } else { IDLE_MAX };
                // Bytes beyond the stated length spoil the answer too.
                let body = Some(&buffer[head.len..]).filter(|it| it.len() == head.body_len);
                return Ok((head.status, body.unwrap_or_default()));
            }
        }
    }
}

struct Head {
    status: StatusCode,
    len: usize,
    body_len: usize,
    closes: bool,
}

impl Head {
    fn parse(bytes: &[u8], origin: &Origin) -> Result<Option<Self>> {
        let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
        let mut response = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(len) = response.parse(bytes)? else { return Ok(None) };
        let headers = || response.headers.iter().map(|it| (it.name.as_bytes(), it.value));
        origin.check_response(headers)?;
        // A node always states the length. A response without one is passed on with no body, which no call
        // accepts, so that the run fails. A retry would hide the fault.
        let stated = headers().find(|it| it.0 == b"content-length");
        let body_len = stated.and_then(|it| str::from_utf8(it.1).ok()?.parse().ok());
        Ok(Some(Self {
            status: response.code.unwrap_or_default().try_into()?,
            len,
            body_len: body_len.unwrap_or(0),
            closes: body_len.is_none() || headers().any(|it| it == (b"connection", b"close")),
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_without_a_length_is_a_wrong_answer_and_not_a_broken_connection() {
        let origin = Origin::example();
        for length in ["", "content-length: many\r\n"] {
            let ledger = origin.ledger;
            let response = format!("HTTP/1.1 200 OK\r\n{LEDGER_HEADER}: {ledger}\r\n{length}\r\n");
            let head = Head::parse(response.as_bytes(), &origin).unwrap().unwrap();
            assert!(head.body_len == 0 && head.closes);
        }
    }
}
