//! Sends a client's calls to one node: on a gRPC stream, or as JSON with one request for each call.
//!
//! The generator shares its cores with the nodes, so one task drives each client's sockets directly.
//! Some banks use the Rust client's stream instead, so that every benchmark and drill tests that too.

mod feed;
mod http1;
mod http2;
mod json;

use std::sync::{Arc, LazyLock};

use anyhow::Result;
use client::KnownLedger;
use config::LEDGER_HEADER;
use http::{HeaderMap, HeaderName, HeaderValue};
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use service::{Call, Reply};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use uuid::Uuid;

pub(crate) use self::feed::EventFeed;
use crate::Protocol;

/// Handshakes have threads of their own, so that they hold up no request.
static HANDSHAKES: LazyLock<Runtime> = LazyLock::new(|| {
    let mut threads = Builder::new_multi_thread();
    threads.worker_threads(4).thread_name("load-handshake").build().expect("threads can be started")
});

/// Takes a client's calls, each with the tag that its reply will have.
pub(crate) enum Calls {
    Direct(mpsc::UnboundedSender<(u64, Call)>),
    Library(client::Calls),
}

type QueuedCalls = mpsc::UnboundedReceiver<(u64, Call)>;

/// How a caller reaches a node.
#[derive(Clone)]
pub(crate) enum Route {
    Direct(Endpoint),
    Library(client::Endpoint),
}

/// A node's address, and the certificate with which to call it.
#[derive(Clone)]
pub(crate) struct Endpoint {
    authority: Arc<str>,
    server_name: ServerName<'static>,
    tls: Arc<ClientConfig>,
    protocol: Protocol,
    ledger: KnownLedger,
}

/// An open client of one node.
pub(crate) enum Client {
    Http1(Box<http1::Pool>),
    Http2(Box<http2::Connection>),
    Library(client::Replies),
}

/// What is the same in all of a client's requests.
struct Origin {
    endpoint: Endpoint,
    ledger: Uuid,
    ledger_text: String,
}

impl Route {
    /// Returns once the node has answered a request.
    pub async fn connect(self) -> Result<(Calls, Client)> {
        match self {
            Self::Direct(endpoint) => endpoint.connect().await,
            Self::Library(endpoint) => {
                let (calls, replies) = endpoint.connect().await?;
                Ok((Calls::Library(calls), Client::Library(replies)))
            }
        }
    }
}

impl Calls {
    /// If the connection has broken, its [`Client`] reports that.
    pub fn send(&self, tag: u64, call: Call) {
        match self {
            Self::Direct(calls) => _ = calls.send((tag, call)),
            Self::Library(calls) => _ = calls.send(tag, call),
        }
    }
}

impl Endpoint {
    pub fn new(
        node: &config::Node,
        tls: &ClientConfig,
        protocol: Protocol,
        ledger: KnownLedger,
    ) -> Self {
        let mut tls = tls.clone();
        tls.alpn_protocols =
            vec![if protocol == Protocol::Http1 { "http/1.1" } else { "h2" }.into()];
        let (authority, server_name) = (node.api.as_str().into(), node.server_name());
        Self { authority, server_name, tls: tls.into(), protocol, ledger }
    }

    async fn connect(self) -> Result<(Calls, Client)> {
        let (stream, origin) = (self.open().await?, Origin::of(self));
        let (calls, queued) = mpsc::unbounded_channel();
        let client = match origin.endpoint.protocol {
            Protocol::Http1 => {
                Client::Http1(http1::Pool::open(origin, stream, queued).await?.into())
            }
            _ => Client::Http2(http2::Connection::open(origin, stream, queued).await?),
        };
        Ok((Calls::Direct(calls), client))
    }

    async fn open(&self) -> Result<TlsStream<TcpStream>> {
        let socket = TcpStream::connect(&*self.authority).await?;
        socket.set_nodelay(true)?;
        let connector = TlsConnector::from(self.tls.clone());
        let name = self.server_name.clone();
        // Dropping the set ends the handshake.
        let mut handshake = JoinSet::new();
        handshake
            .spawn_on(async move { connector.connect(name, socket).await }, HANDSHAKES.handle());
        Ok(handshake.join_next().await.expect("it has one task")??)
    }
}

impl Client {
    /// Sends calls until there are replies to return. After a failure the client is of no more use.
    pub async fn next_replies(&mut self) -> Result<Vec<(u64, Reply)>> {
        match self {
            Self::Http1(pool) => Ok(vec![pool.next_reply().await?]),
            Self::Http2(connection) => connection.next_replies().await,
            Self::Library(replies) => Ok(replies.next().await?),
        }
    }
}

impl Origin {
    fn of(endpoint: Endpoint) -> Self {
        let ledger = endpoint.ledger.id();
        Self { endpoint, ledger, ledger_text: ledger.to_string() }
    }

    #[cfg(test)]
    fn example() -> Self {
        let (ledger, roots) = (Uuid::from_u128(1), rustls::RootCertStore::empty());
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        let builder = ClientConfig::builder_with_provider(provider);
        let builder = builder.with_safe_default_protocol_versions().unwrap();
        let endpoint = Endpoint {
            authority: "a1:1".into(),
            server_name: "a1".try_into().unwrap(),
            tls: builder.with_root_certificates(roots).with_no_client_auth().into(),
            protocol: Protocol::Http,
            ledger: KnownLedger::new(ledger),
        };
        Self::of(endpoint)
    }

    /// Fails unless a response with these headers is from the ledger that the request named. If it is
    /// from a newer one, all clients learn of that.
    fn check_response<'a, I>(&self, headers: impl Fn() -> I) -> Result<()>
    where
        I: Iterator<Item = (&'a [u8], &'a [u8])>,
    {
        if headers().any(|it| it == (LEDGER_HEADER.as_bytes(), self.ledger_text.as_bytes())) {
            return Ok(());
        }
        let parse = |(name, value)| {
            HeaderName::from_bytes(name).ok().zip(HeaderValue::from_bytes(value).ok())
        };
        let headers = HeaderMap::from_iter(headers().filter_map(parse));
        Ok(self.endpoint.ledger.check_response(self.ledger, &headers)?)
    }

    /// Fails once any client has met a newer ledger. No reply may be used after that.
    fn check_is_newest(&self) -> Result<()> {
        Ok(self.endpoint.ledger.check(self.ledger)?)
    }
}
