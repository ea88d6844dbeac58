//! The proxy's connections to the nodes. Each is opened on demand, and dropped after any error.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use axum::body::{Body, Bytes, to_bytes};
use axum::http::{HeaderValue, Request, Response};
use config::{Cluster, LEDGER_HEADER, Node};
use hyper::client::conn::http2::{self, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::ClientConfig;
use service::{Caller, Status};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

const ANSWER_BYTES_MAX: usize = 8 << 20;

/// The cluster's machines, which may be added, replaced or removed while the proxy runs.
pub(crate) struct Roster {
    cluster: Cluster,
    ledger: HeaderValue,
    tls: Arc<ClientConfig>,
    upstreams: Vec<Arc<Upstream>>,
}

impl Roster {
    pub fn new(cluster: &Cluster, ledger: HeaderValue) -> Result<Self> {
        let tls = cluster.api_client_tls(Caller::Operator)?;
        let mut roster = Self { cluster: cluster.clone(), ledger, tls, upstreams: Vec::new() };
        roster.renew();
        Ok(roster)
    }

    pub fn upstreams(&self) -> Vec<Arc<Upstream>> {
        self.upstreams.clone()
    }

    /// Takes the machines from a data node's status, if its topology is newer.
    pub fn follow(&mut self, status: &Status) {
        let known = self.cluster.topology_version;
        if self.cluster.follow(status).is_ok() && self.cluster.topology_version != known {
            self.renew();
        }
    }

    fn renew(&mut self) {
        let to = |node: &Node| Upstream::new(node.clone(), self.ledger.clone(), self.tls.clone());
        self.upstreams = self.cluster.nodes.iter().map(to).map(Arc::new).collect();
    }
}

pub(crate) struct Upstream {
    pub node: Node,
    /// The ledger ID that is sent with every request, so that a machine of another ledger refuses
    /// it.
    ledger: HeaderValue,
    tls: TlsConnector,
    idle: Mutex<Option<SendRequest<Body>>>,
}

impl Upstream {
    fn new(node: Node, ledger: HeaderValue, tls: Arc<ClientConfig>) -> Self {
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
