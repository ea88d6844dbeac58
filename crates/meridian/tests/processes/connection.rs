//! An HTTP/2 connection that sends any request without validating it, and waits for the whole
//! answer.

use std::sync::LazyLock;

use config::Cluster;
use http_body_util::{BodyExt, Full};
use hyper::body::Bytes;
use hyper::client::conn::http2::{self, SendRequest};
use hyper::{HeaderMap, Request};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::Value;
use service::Caller;
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio_rustls::TlsConnector;

use crate::harness::TIMEOUT;

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap());

/// The second field, if it is set, is sent as the header `Meridian-Ledger`.
pub struct Connection(SendRequest<Full<Bytes>>, Option<String>);

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    /// This includes the trailers.
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Answer {
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap_or_else(|_| panic!("not JSON: {self:?}"))
    }
}

impl Connection {
    pub fn open(cluster: &Cluster, caller: Caller, node: &str) -> Self {
        let (node, tls) = (cluster.node(node).unwrap(), cluster.api_client_tls(caller).unwrap());
        RUNTIME.block_on(async {
            let socket = TcpStream::connect(&node.api).await.unwrap();
            socket.set_nodelay(true).unwrap();
            let stream = TlsConnector::from(tls).connect(node.server_name(), socket).await.unwrap();
            let (requests, connection) =
                http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await.unwrap();
            tokio::spawn(connection);
            Self(requests, None)
        })
    }

    pub fn naming_ledger(self, ledger: impl ToString) -> Self {
        Self(self.0, Some(ledger.to_string()))
    }

    /// A path under `/meridian.` is sent as gRPC.
    pub fn send(&self, method: &str, url: &str, body: impl Into<Vec<u8>>) -> Answer {
        let media_type =
            if url.starts_with("/meridian.") { "application/grpc" } else { "application/json" };
        let request =
            Request::builder().method(&*method.to_uppercase()).uri(format!("https://node{url}"));
        let request =
            self.1.iter().fold(request, |request, id| request.header("meridian-ledger", id));
        let request = request.header("content-type", media_type).body(body.into().into()).unwrap();
        let exchange = async {
            let (head, body) = self.0.clone().send_request(request).await.unwrap().into_parts();
            let (body, mut headers) = (body.collect().await.unwrap(), head.headers);
            headers.extend(body.trailers().cloned().unwrap_or_default());
            Answer { status: head.status.as_u16(), headers, body: body.to_bytes() }
        };
        RUNTIME.block_on(async {
            tokio::time::timeout(TIMEOUT, exchange).await.expect("the node did not answer in time")
        })
    }
}
