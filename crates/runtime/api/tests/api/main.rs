//! What callers see of the API, through real sockets and mutual TLS.

mod audit;
mod batches;
mod cancelled;
mod console;
mod fairness;
mod fake;
mod framing;
mod grpc;
mod http;
mod ledger_id;
mod lockouts;
mod memory;
mod ordinary_input;
mod permissions;
mod roles;
mod upgrade;

use std::sync::Arc;

use axum::body::Body;
use hyper::client::conn::http2::{self, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use meridian_api as api;
use serde_json::{Value, json};
use service::Caller;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::fake::World;

/// An HTTP/2 connection to a1, and the ID of the ledger in the cluster file.
#[derive(Clone)]
struct Connection(SendRequest<Body>, uuid::Uuid);

impl Connection {
    async fn open(world: &World, caller: Caller) -> Self {
        let stream = secure(world, caller, b"h2").await;
        let (requests, connection) = http2::handshake(TokioExecutor::new(), stream).await.unwrap();
        tokio::spawn(connection);
        Self(requests, world.cluster.id)
    }

    fn naming_ledger(&self, method: &str, path: &str) -> hyper::http::request::Builder {
        request(method, path).header("meridian-ledger", self.1.to_string())
    }

    /// Every answer but the metrics is JSON, and every error has a reason and a message.
    async fn send(&self, request: hyper::Request<Body>) -> (u16, Value) {
        let is_scrape = request.uri().path() == "/metrics";
        let (head, body) = self.0.clone().send_request(request).await.unwrap().into_parts();
        if is_scrape && head.status.is_success() {
            return (head.status.as_u16(), Value::Null);
        }
        assert_eq!(head.headers["content-type"], "application/json");
        let body = axum::body::to_bytes(Body::new(body), usize::MAX).await.unwrap();
        let json: Value = serde_json::from_slice(&body).unwrap();
        assert!(
            head.status.is_success() || (json["reason"].is_string() && json["message"].is_string()),
            "{json}"
        );
        (head.status.as_u16(), json)
    }

    async fn get(&self, path: &str) -> (u16, Value) {
        self.send(request("GET", path).body(Body::empty()).unwrap()).await
    }

    async fn post(&self, path: &str, body: impl ToString) -> (u16, Value) {
        self.send(request("POST", path).body(body.to_string().into()).unwrap()).await
    }
}

async fn secure(world: &World, caller: Caller, protocol: &[u8]) -> TokioIo<TlsStream<TcpStream>> {
    let node = &world.cluster.nodes[0];
    let mut tls = Arc::unwrap_or_clone(world.cluster.api_client_tls(caller).unwrap());
    tls.alpn_protocols = vec![protocol.to_vec()];
    let socket = TcpStream::connect(&node.api).await.unwrap();
    socket.set_nodelay(true).unwrap();
    TokioIo::new(
        TlsConnector::from(Arc::new(tls)).connect(node.server_name(), socket).await.unwrap(),
    )
}

fn allow_many_files() {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let limit = rustix::process::Rlimit { current: limit.maximum, ..limit };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
}

fn request(method: &str, path: &str) -> hyper::http::request::Builder {
    hyper::Request::builder().method(method).uri(format!("https://a1{path}"))
}

fn order(id: u128, debit: u64, credit: u64, amount: u64) -> Value {
    let id = wire::text::of_id(ledger::TransferId(id));
    json!({ "id": id, "debit": debit.to_string(), "credit": credit.to_string(), "amount": amount.to_string() })
}
