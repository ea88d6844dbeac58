//! Calls one bank's two gateways, and turns to the other whenever one gives no final answer.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(50);
/// Each message has a connection to itself while it waits, as HTTP/1.1 requires.
const MESSAGES_AT_ONCE: usize = 400;

pub struct Gateways {
    addresses: [SocketAddr; 2],
    /// The one that answered last.
    working: AtomicUsize,
    client: Client<HttpConnector, Full<Bytes>>,
    places: Semaphore,
}

impl Gateways {
    pub fn new(addresses: [SocketAddr; 2]) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        Self {
            addresses,
            working: AtomicUsize::new(0),
            client,
            places: Semaphore::new(MESSAGES_AT_ONCE),
        }
    }

    /// `first` is the gateway to begin with. By default that is the one that answered last.
    pub async fn post(&self, first: Option<usize>, xml: Bytes) -> (StatusCode, String) {
        let _place = self.places.acquire().await;
        self.call(first, Method::POST, "/iso/messages", xml).await
    }

    pub async fn get(&self, first: Option<usize>, path: &str) -> (StatusCode, String) {
        self.call(first, Method::GET, path, Bytes::new()).await
    }

    async fn call(
        &self,
        first: Option<usize>,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> (StatusCode, String) {
        let mut place = first.unwrap_or_else(|| self.working.load(Ordering::Relaxed));
        for attempt in 0_u64.. {
            let url = format!("http://{}{path}", self.addresses[place]);
            match timeout(ATTEMPT_TIMEOUT, self.attempt(method.clone(), url, body.clone())).await {
                Ok(Ok((status, text))) if !status.is_server_error() => {
                    self.working.store(place, Ordering::Relaxed);
                    return (status, text);
                }
                _ if attempt % 2 == 1 => sleep(PAUSE).await,
                _ => {}
            }
            place = 1 - place;
        }
        unreachable!("the attempts never end")
    }

    async fn attempt(
        &self,
        method: Method,
        url: String,
        body: Bytes,
    ) -> Result<(StatusCode, String)> {
        let request = Request::builder().method(method).uri(url).body(Full::new(body))?;
        let (head, body) = self.client.request(request).await?.into_parts();
        Ok((head.status, String::from_utf8(body.collect().await?.to_bytes().into())?))
    }
}
