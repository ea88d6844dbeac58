//! A connection to one relay, for a gateway or another relay.
//!
//! A task keeps it open, and probes it. While the relay is dead, frozen or cut off, calls fail at once, so
//! that no payment waits for it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http2::{self, SendRequest};
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo};
use model::MemberId;
use rustls::ClientConfig;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;

use super::protocol::{CATCHING_UP, Listing, Position};

const USUAL_PORT: u16 = 7501;
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A relay that has been down for longer is not about to restart.
const RESTARTS_WITHIN: Duration = Duration::from_secs(5);
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// A message, or a page of a listing.
const ANSWER_BYTES_MAX: usize = 1 << 20;

type Requests = SendRequest<Full<Bytes>>;
/// The connection, or else why there is none and since when. It is `None` until the first attempt has ended.
type State = Option<Result<Requests, (String, Instant)>>;

#[derive(Clone)]
pub struct Link {
    pub address: Arc<str>,
    state: watch::Receiver<State>,
}

impl Link {
    /// `address` may leave the port out.
    pub fn open(address: &str, tls: Arc<ClientConfig>) -> Result<Self> {
        let with_port = [address.to_owned(), format!("{address}:{USUAL_PORT}")];
        let found = with_port.into_iter().find(|it| config::check_address("", it).is_ok());
        let address: Arc<str> =
            found.with_context(|| format!("{address:?} is not HOST or HOST:PORT"))?.into();
        let (publisher, state) = watch::channel(None);
        tokio::spawn(keep_open(address.clone(), tls, publisher));
        Ok(Self { address, state })
    }

    /// Returns once the relay has been reached, or has been found to be down.
    pub async fn first_attempt(&self) {
        let _ = self.state.clone().wait_for(Option::is_some).await;
    }

    pub fn is_up(&self) -> bool {
        matches!(*self.state.borrow(), Some(Ok(_)))
    }

    pub fn is_worth_waiting_for(&self) -> bool {
        !matches!(*self.state.borrow(), Some(Err((_, since))) if since.elapsed() > RESTARTS_WITHIN)
    }

    /// Returns whether the relay has these bytes under the key, and not others.
    pub async fn put(&self, key: &str, to: MemberId, message: Bytes) -> Result<bool> {
        match self.call(Method::PUT, &format!("/v1/messages/{key}?to={to}"), message).await? {
            (StatusCode::CONFLICT, _) => Ok(false),
            answer => success(answer).map(|_| true),
        }
    }

    /// `None` means that this relay lacks the message now.
    pub async fn get(&self, sender: MemberId, key: &str) -> Result<Option<Bytes>> {
        match self.call(Method::GET, &format!("/v1/messages/{sender}/{key}"), Bytes::new()).await? {
            (StatusCode::NOT_FOUND, _) => Ok(None),
            (StatusCode::SERVICE_UNAVAILABLE, body)
                if problem_in(&body)["reason"] == CATCHING_UP =>
            {
                Ok(None)
            }
            answer => success(answer).map(Some),
        }
    }

    /// `what` is `recalls` or `messages`.
    pub async fn list(&self, what: &str, after: Position) -> Result<Listing> {
        let path = format!("/v1/{what}?after={}", after.0);
        Ok(serde_json::from_slice(&success(self.call(Method::GET, &path, Bytes::new()).await?)?)?)
    }

    async fn call(&self, method: Method, path: &str, body: Bytes) -> Result<(StatusCode, Bytes)> {
        let state = self.state.borrow().clone();
        let requests =
            state.context("it has not been reached yet")?.map_err(|(why, _)| anyhow!(why))?;
        exchange(requests, method, path, body, CALL_TIMEOUT).await
    }
}

#[cfg(test)]
impl Link {
    pub fn down_from_now() -> Self {
        let state = watch::channel(Some(Err(("it is down".into(), Instant::now())))).1;
        Self { address: "down".into(), state }
    }

    /// A link to these routes, in memory.
    pub async fn to_routes(routes: axum::Router) -> Self {
        let (near, far) = tokio::io::duplex(ANSWER_BYTES_MAX);
        tokio::spawn(crate::http::converse(far, None, routes));
        let handshake = http2::handshake(TokioExecutor::new(), TokioIo::new(near));
        let (requests, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        Self { address: "up".into(), state: watch::channel(Some(Ok(requests))).1 }
    }
}

async fn keep_open(address: Arc<str>, tls: Arc<ClientConfig>, publisher: watch::Sender<State>) {
    while !publisher.is_closed() {
        let Err(error) = stay_connected(&address, tls.clone(), &publisher).await;
        let why = format!("{error:#}");
        let down_since = publisher.borrow().as_ref().and_then(|it| Some(it.as_ref().err()?.1));
        if down_since.is_none() {
            tracing::warn!(event = "relay_down", "the relay at {address} does not serve: {why}");
        }
        publisher.send_replace(Some(Err((why, down_since.unwrap_or_else(Instant::now)))));
        sleep(REDIAL_AFTER).await;
    }
}

async fn stay_connected(
    address: &str,
    tls: Arc<ClientConfig>,
    publisher: &watch::Sender<State>,
) -> Result<std::convert::Infallible> {
    let dial = async {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        TlsConnector::from(tls).connect(config::relay_server_name(), socket).await
    };
    let secured = timeout(CALL_TIMEOUT, dial).await.context("it does not answer")?;
    let secured = secured.map_err(|error| anyhow!(config::explain(&error)))?;
    let builder = http2::Builder::new(TokioExecutor::new());
    let (requests, connection) = builder.handshake(TokioIo::new(secured)).await?;
    let probe = async |within| {
        let answer =
            exchange(Requests::clone(&requests), Method::GET, "/livez", Bytes::new(), within);
        success(answer.await?)
    };
    // The connection's own task outlives a failed probe, so calls that are under way can still end well.
    let connection = tokio::spawn(connection);
    let probes = async {
        probe(CALL_TIMEOUT).await?;
        publisher.send_replace(Some(Ok(requests.clone())));
        tracing::info!(event = "relay_up", "the relay at {address} serves");
        loop {
            sleep(PROBE_INTERVAL).await;
            probe(PROBE_TIMEOUT).await?;
        }
    };
    tokio::select! {
        _ = connection => bail!("it closed the connection"),
        failed = probes => failed,
    }
}

async fn exchange(
    mut requests: Requests,
    method: Method,
    path: &str,
    body: Bytes,
    within: Duration,
) -> Result<(StatusCode, Bytes)> {
    let request = Request::builder().method(method).uri(format!("https://relay{path}"));
    let answer = async {
        let (head, body) =
            requests.send_request(request.body(Full::new(body))?).await?.into_parts();
        let body =
            Limited::new(body, ANSWER_BYTES_MAX).collect().await.map_err(|it| anyhow!(it))?;
        Ok((head.status, body.to_bytes()))
    };
    timeout(within, answer).await.map_err(|_| anyhow!("it gave no answer within {within:?}"))?
}

fn success((status, body): (StatusCode, Bytes)) -> Result<Bytes> {
    ensure!(
        status.is_success(),
        "{}",
        problem_in(&body)["message"].as_str().unwrap_or(status.as_str())
    );
    Ok(body)
}

fn problem_in(body: &[u8]) -> serde_json::Value {
    serde_json::from_slice(body).unwrap_or_default()
}
