//! The proxy's connection to one node. It is opened on demand, and dropped after any error.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use axum::body::{Body, Bytes, to_bytes};
use axum::http::{HeaderValue, Request, Response};
use config::{LEDGER_HEADER, Node};
use hyper::client::conn::http2::{self, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::ClientConfig;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

const ANSWER_BYTES_MAX: usize = 8 << 20;

pub(crate) struct Upstream {
    pub node: Node,
    /// The ledger ID that is sent with every request, so that a machine of another ledger refuses
    /// it.
    ledger: HeaderValue,
    tls: TlsConnector,
    idle: Mutex<Option<SendRequest<Body>>>,
}

impl Upstream {
    pub fn new(node: Node, ledger: HeaderValue, tls: Arc<ClientConfig>) -> Self {
        Self { node, ledger, tls: tls.into(), idle: Mutex::new(None) }
    }

    /// Sends a GET request. No other method is offered, so nothing that passes through the proxy
    /// can change the ledger.
    pub async fn get(&self, path: &str, limit: Duration) -> Result<Response<Bytes>> {
        timeout(limit, self.exchange(path)).await.map_err(|_| anyhow!("it does not answer"))?
    }

    async fn exchange(&self, path: &str) -> Result<Response<Bytes>> {
        let idle = self.idle.lock().await.take();
        let mut connection = match idle.filter(|connection| !connection.is_closed()) {
            Some(connection) => connection,
            None => self.connect().await?,
        };
        let request = Request::get(format!("https://{}{path}", self.node.api));
        let request = request.header(LEDGER_HEADER, &self.ledger).body(Body::empty())?;
        let (head, body) = connection.send_request(request).await?.into_parts();
        let body = to_bytes(Body::new(body), ANSWER_BYTES_MAX).await?;
        *self.idle.lock().await = Some(connection);
        Ok(Response::from_parts(head, body))
    }

    async fn connect(&self) -> Result<SendRequest<Body>> {
        let socket = TcpStream::connect(&self.node.api).await?;
        socket.set_nodelay(true)?;
        let stream = self.tls.connect(self.node.server_name(), socket).await?;
        let (requests, connection) =
            http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(requests)
    }
}
