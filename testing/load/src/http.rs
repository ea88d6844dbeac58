//! Sends a client's calls as HTTP and JSON, with one request for each call.
//!
//! Over HTTP/2 a client has one connection. Over HTTP/1.1 it has a pool, which grows while requests
//! are waiting for a connection. That wait counts in their latency. As in Go's and Java's clients, it
//! opens a connection for each waiting request, and the handshakes hold up no other request.

mod json;

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use anyhow::Result;
use client::KnownLedger;
use config::LEDGER_HEADER;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http_body_util::{BodyExt, Full};
use hyper::body::Bytes;
use hyper::client::conn::http1;
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, HOST, HeaderName, HeaderValue};
use hyper::http::uri::{Authority, Scheme};
use hyper::{Method, Request, Response, Uri};
use hyper_util::rt::TokioIo;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use service::{Call, Reply};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;
use uuid::Uuid;

use crate::Protocol;

/// The most HTTP/1.1 connections that one client opens to one node.
const POOL_MAX: usize = 512;
/// How many connections may be opening at once, for all pools and for one. Without a limit, a stall
/// makes every pool grow, and the handshakes prolong the stall.
static GROWING: Semaphore = Semaphore::const_new(64);
const POOL_OPENING_MAX: usize = 8;
static HANDSHAKES: LazyLock<Runtime> = LazyLock::new(|| {
    let mut threads = Builder::new_multi_thread();
    threads.worker_threads(4).thread_name("load-handshake").build().expect("threads can be started")
});

/// A node's address, and the certificate with which to call it.
#[derive(Clone)]
pub(crate) struct Endpoint {
    authority: Authority,
    server_name: ServerName<'static>,
    tls: Arc<ClientConfig>,
    protocol: Protocol,
    ledger: KnownLedger,
}

/// An open client of one node.
pub(crate) struct Client {
    endpoint: Endpoint,
    first: Connection,
}

enum Connection {
    Http1(http1::SendRequest<Full<Bytes>>),
    Http2(h2::client::SendRequest<Bytes>),
}

/// What is the same in all of a client's requests.
struct Origin {
    endpoint: Endpoint,
    ledger: Uuid,
    headers: [(HeaderName, HeaderValue); 2],
}

impl Endpoint {
    pub fn new(
        node: &config::Node,
        tls: &ClientConfig,
        protocol: Protocol,
        ledger: KnownLedger,
    ) -> Result<Self> {
        let mut tls = tls.clone();
        tls.alpn_protocols =
            vec![if protocol == Protocol::Http1 { "http/1.1" } else { "h2" }.into()];
        let (authority, server_name) = (node.api.parse()?, node.server_name());
        Ok(Self { authority, server_name, tls: tls.into(), protocol, ledger })
    }

    /// Returns once the node has answered a request, as a gRPC stream does when it opens.
    pub async fn connect(self) -> Result<Client> {
        let origin = Origin::new(self.clone())?;
        let mut first = self.open().await?;
        first.send(origin.request("/livez".into(), None)?).await?;
        Ok(Client { endpoint: self, first })
    }

    async fn open(&self) -> Result<Connection> {
        let socket = TcpStream::connect(self.authority.as_str()).await?;
        socket.set_nodelay(true)?;
        let connector = TlsConnector::from(self.tls.clone());
        let name = self.server_name.clone();
        // Dropping the set ends the handshake.
        let mut handshake = JoinSet::new();
        handshake
            .spawn_on(async move { connector.connect(name, socket).await }, HANDSHAKES.handle());
        let secured = handshake.join_next().await.expect("it has one task")??;
        if self.protocol == Protocol::Http1 {
            let (requests, connection) = http1::handshake(TokioIo::new(secured)).await?;
            tokio::spawn(connection);
            return Ok(Connection::Http1(requests));
        }
        let (requests, connection) = h2::client::Builder::new()
            .initial_connection_window_size(wire::CONNECTION_WINDOW)
            .initial_window_size(wire::CONNECTION_WINDOW)
            .handshake(secured)
            .await?;
        tokio::spawn(connection);
        Ok(Connection::Http2(requests))
    }
}

impl Client {
    /// Sends the tagged calls and passes on their replies, until a request fails.
    pub async fn serve<F: Future>(
        self,
        mut calls: mpsc::UnboundedReceiver<(u64, Call)>,
        on_reply: impl Fn(u64, Reply) -> F,
    ) -> Result<()> {
        let origin = &Origin::new(self.endpoint)?;
        let (mut idle, mut waiting) = (vec![self.first], VecDeque::new());
        let (mut sent, mut opening) = (FuturesUnordered::new(), FuturesUnordered::new());
        loop {
            tokio::select! {
                biased;
                Some(answered) = sent.next() => {
                    let (tag, reply, connection) = answered?;
                    idle.extend(Some(connection).filter(|it| matches!(it, Connection::Http1(_))));
                    on_reply(tag, reply).await;
                }
                Some(opened) = opening.next() => match opened {
                    Ok(connection) => idle.push(connection),
                    Err(error) if sent.is_empty() && idle.is_empty() => return Err(error),
                    Err(_) => {}
                },
                call = calls.recv() => match call {
                    Some(call) => waiting.push_back(call),
                    None => return Ok(()),
                },
            }
            while !waiting.is_empty()
                && let Some(connection) = take_connection(&mut idle)
                && let Some((tag, call)) = waiting.pop_front()
            {
                sent.push(origin.exchange(connection, tag, call));
            }
            while opening.len() < waiting.len().min(POOL_OPENING_MAX)
                && sent.len() + opening.len() < POOL_MAX
            {
                let permit = GROWING.try_acquire();
                // A pool that has lost all its connections has no reply to wait for.
                if permit.is_err() && sent.len() + opening.len() > 0 {
                    break;
                }
                opening.push(origin.endpoint.open().inspect(|_| drop(permit)));
            }
        }
    }
}

/// Returns a connection that can take a request. An HTTP/2 connection stays among the idle ones.
fn take_connection(idle: &mut Vec<Connection>) -> Option<Connection> {
    loop {
        match idle.last()? {
            Connection::Http2(shared) => return Some(Connection::Http2(shared.clone())),
            // The node closes a connection that has been idle for long.
            Connection::Http1(own) if own.is_closed() => drop(idle.pop()),
            Connection::Http1(_) => return idle.pop(),
        }
    }
}

impl Origin {
    fn new(endpoint: Endpoint) -> Result<Self> {
        let ledger = endpoint.ledger.id();
        let headers = [
            (LEDGER_HEADER.parse()?, ledger.to_string().try_into()?),
            (CONTENT_TYPE, HeaderValue::from_static("application/json")),
        ];
        Ok(Self { endpoint, ledger, headers })
    }

    async fn exchange(
        &self,
        mut connection: Connection,
        tag: u64,
        call: Call,
    ) -> Result<(u64, Reply, Connection)> {
        let (path, body) = json::request(&call);
        let response = connection.send(self.request(path, body)?).await?;
        self.endpoint.ledger.check_response(self.ledger, response.headers())?;
        Ok((tag, json::reply(&call, response.status(), response.body()), connection))
    }

    fn request(&self, path: Bytes, body: Option<Bytes>) -> Result<Request<Bytes>> {
        let Endpoint { authority, protocol, .. } = &self.endpoint;
        let [ledger, content_type] = self.headers.clone();
        let mut request = Request::builder().header(ledger.0, ledger.1);
        let mut uri = Uri::from_maybe_shared(path)?.into_parts();
        if *protocol == Protocol::Http1 {
            request = request.header(HOST, authority.as_str());
        } else {
            (uri.scheme, uri.authority) = (Some(Scheme::HTTPS), Some(authority.clone()));
        }
        if let Some(body) = &body {
            request = request
                .method(Method::POST)
                .header(content_type.0, content_type.1)
                .header(CONTENT_LENGTH, body.len());
        }
        Ok(request.uri(uri).body(body.unwrap_or_default())?)
    }
}

impl Connection {
    async fn send(&mut self, request: Request<Bytes>) -> Result<Response<Vec<u8>>> {
        match self {
            Self::Http1(requests) => {
                requests.ready().await?;
                let (head, body) =
                    requests.send_request(request.map(Full::new)).await?.into_parts();
                Ok(Response::from_parts(head, body.collect().await?.to_bytes().into()))
            }
            // This uses `h2` directly, because hyper would add a task and two channels to each request.
            Self::Http2(requests) => {
                let (head, body) = request.into_parts();
                let (response, mut upload) =
                    requests.send_request(Request::from_parts(head, ()), body.is_empty())?;
                if !body.is_empty() {
                    upload.send_data(body, true)?;
                }
                let ((head, mut chunks), mut body) = (response.await?.into_parts(), Vec::new());
                while let Some(chunk) = chunks.data().await.transpose()? {
                    chunks.flow_control().release_capacity(chunk.len())?;
                    body.extend_from_slice(&chunk);
                }
                Ok(Response::from_parts(head, body))
            }
        }
    }
}
