//! A connection to one relay, for a gateway or another relay.
//!
//! A task keeps it open, and HTTP/2's own pings find a relay that is dead, frozen or cut off. Calls then fail
//! at once, so that no payment waits for that relay.
//!
//! Invariant: each [`Lane`] has a bounded number of calls in flight, and a call's time begins only when it is
//! sent. So a long queue on this side, as for a backlog on a thin line, is never taken for a failed relay.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use config::Site;
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http2::{self, SendRequest};
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use model::MemberId;
use rustls::ClientConfig;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsConnector;

use super::protocol::{CATCHING_UP, Listing, Position};

const USUAL_PORT: u16 = 7501;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// All lanes' longest messages pass a line of 10 Mbit/s within this time.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A ping is sent only when nothing has arrived for this long, so a busy line needs none.
const PING_AFTER: Duration = Duration::from_millis(250);
const PING_TIMEOUT: Duration = Duration::from_secs(2);
/// A relay that has given no answer for this long may still give one, but callers look elsewhere too.
pub const STALLED_AFTER: Duration = Duration::from_millis(200);
/// A relay that has taken that long over a call is asked last for this long.
const SLOWNESS_REMEMBERED_FOR: Duration = Duration::from_secs(60);
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// A message, or a page of a listing.
const ANSWER_BYTES_MAX: usize = 1 << 20;

// The calls in flight. Together they stay below the 1,024 streams that a relay allows a connection.
const WRITES_MAX: usize = 768;
const READS_FOR_PAYMENTS_MAX: usize = 128;
const READS_IN_BACKGROUND_MAX: usize = 32;

/// The queue in which a read waits for its turn.
#[derive(Clone, Copy, Debug)]
pub enum Lane {
    /// For whatever a payment waits for, which includes all of an inbox's page.
    Payments,
    /// For what does not expire, such as statements and recalls. It is narrow, so that it cannot fill the line.
    Background,
}

/// The places of the reads that are in flight.
pub struct Lanes([Arc<Semaphore>; 2]);

impl Default for Lanes {
    fn default() -> Self {
        Self([READS_FOR_PAYMENTS_MAX, READS_IN_BACKGROUND_MAX].map(|it| Semaphore::new(it).into()))
    }
}

impl Lanes {
    pub fn of(&self, lane: Lane) -> &Arc<Semaphore> {
        &self.0[lane as usize]
    }
}

/// What one relay says about a message.
#[derive(Debug)]
pub enum Answer {
    Has(Bytes),
    Lacks,
    /// It lacks the message, but has yet to copy what its peers have.
    LacksSoFar,
}

type Requests = SendRequest<Full<Bytes>>;
/// The connection and the relay's site, or else why there is none. It is `None` until the first attempt has ended.
type State = Option<Result<(Requests, Option<Site>), String>>;

#[derive(Clone)]
pub struct Link {
    pub address: Arc<str>,
    state: watch::Receiver<State>,
    traffic: Arc<Traffic>,
}

struct Traffic {
    writes: Arc<Semaphore>,
    reads: Lanes,
    /// When a read last ended that had been in flight for [`STALLED_AFTER`].
    was_slow_at: Mutex<Option<Instant>>,
    /// Since when someone has waited for a message without any arriving.
    silent_since: Mutex<Option<Instant>>,
    /// Whether the last listing failed, so that only the first failure of a series is logged.
    cannot_list: AtomicBool,
}

impl Traffic {
    fn silent_since(&self) -> MutexGuard<'_, Option<Instant>> {
        self.silent_since.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn was_slow_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.was_slow_at.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn note_read(&self, sent_at: Instant, has_answer: bool) {
        self.silent_since().take_if(|_| has_answer);
        if sent_at.elapsed() >= STALLED_AFTER {
            *self.was_slow_at() = Some(Instant::now());
        }
    }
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
        Ok(Self::new(address, state))
    }

    fn new(address: Arc<str>, state: watch::Receiver<State>) -> Self {
        let traffic = Traffic {
            writes: Semaphore::new(WRITES_MAX).into(),
            reads: Lanes::default(),
            was_slow_at: Mutex::default(),
            silent_since: Mutex::default(),
            cannot_list: AtomicBool::new(false),
        };
        Self { address, state, traffic: traffic.into() }
    }

    /// Returns once the relay has been reached, or has been found to be down.
    pub async fn first_attempt(&self) {
        let _ = self.state.clone().wait_for(Option::is_some).await;
    }

    pub fn is_up(&self) -> bool {
        matches!(*self.state.borrow(), Some(Ok(_)))
    }

    /// The site in which the relay says that it stands, if it is up and says so.
    pub fn site(&self) -> Option<Site> {
        self.state.borrow().as_ref()?.as_ref().ok()?.1
    }

    /// When the relay was last slow to answer a read, unless that is long ago.
    pub fn was_slow_at(&self) -> Option<Instant> {
        self.traffic.was_slow_at().filter(|at| at.elapsed() < SLOWNESS_REMEMBERED_FOR)
    }

    /// Await this beside [`Self::get`]. It returns once the relay has answered no such call for a while.
    /// It does not return while a queue moves, however long that is, since asking a second relay over the same
    /// line would only double the traffic.
    pub async fn stall(&self) {
        loop {
            let at = *self.traffic.silent_since().get_or_insert_with(Instant::now) + STALLED_AFTER;
            if at <= Instant::now() {
                return;
            }
            sleep_until(at).await;
        }
    }

    /// Returns whether the relay has these bytes under the key, and not others.
    pub async fn put(&self, key: &str, to: MemberId, message: Bytes) -> Result<bool> {
        let path = format!("/v1/messages/{key}?to={to}");
        match self.call(&self.traffic.writes, (Method::PUT, path, message), |_, _, _| {}).await? {
            (StatusCode::CONFLICT, _) => Ok(false),
            answer => success(answer).map(|_| true),
        }
    }

    pub async fn get(&self, sender: MemberId, key: &str, lane: Lane) -> Result<Answer> {
        let request = read(format!("/v1/messages/{sender}/{key}"));
        match self.call(self.traffic.reads.of(lane), request, Traffic::note_read).await? {
            (StatusCode::NOT_FOUND, _) => Ok(Answer::Lacks),
            (StatusCode::SERVICE_UNAVAILABLE, body) if json_in(&body)["reason"] == CATCHING_UP => {
                Ok(Answer::LacksSoFar)
            }
            answer => success(answer).map(Answer::Has),
        }
    }

    /// `what` is `recalls` or `messages`.
    pub async fn list(&self, what: &str, after: Position) -> Result<Listing> {
        let request = read(format!("/v1/{what}?after={}", after.0));
        let answer = self
            .call(self.traffic.reads.of(Lane::Background), request, |_, _, _| {})
            .await
            .and_then(success);
        let was_failing = self.traffic.cannot_list.swap(answer.is_err(), Relaxed);
        if let (Err(why), false, true) = (&answer, was_failing, self.is_up()) {
            tracing::warn!("the relay at {} does not list its {what}: {why:#}", self.address);
        }
        Ok(serde_json::from_slice(&answer?)?)
    }

    /// Whether the relay would now store a message, by its own word.
    pub async fn takes_messages(&self) -> bool {
        let Ok(requests) = self.requests() else { return false };
        let status = exchange(requests, read("/v1/status".into()), PING_TIMEOUT).await;
        // A relay of release 9 does not say.
        status.and_then(success).is_ok_and(|body| json_in(&body)["takes_messages"] != false)
    }

    /// A call that is dropped in the queue is never sent. One that has been sent runs to its end and keeps its
    /// place until then, so a slow relay still gets its copy and the bound holds.
    async fn call(
        &self,
        places: &Arc<Semaphore>,
        request: Call,
        on_end: fn(&Traffic, Instant, bool),
    ) -> Result<(StatusCode, Bytes)> {
        let place = places.clone().acquire_owned().await?;
        let (requests, traffic) = (self.requests()?, self.traffic.clone());
        let call = async move {
            let (_place, sent_at) = (place, Instant::now());
            let answer = exchange(requests, request, CALL_TIMEOUT).await;
            on_end(&traffic, sent_at, answer.is_ok());
            answer
        };
        tokio::spawn(call).await?
    }

    fn requests(&self) -> Result<Requests> {
        let state = self.state.borrow().clone();
        state.context("it has not been reached yet")?.map(|it| it.0).map_err(|why| anyhow!(why))
    }
}

#[cfg(test)]
impl Link {
    pub fn down() -> Self {
        Self::new("down".into(), watch::channel(Some(Err("it is down".into()))).1)
    }

    /// A link to these routes, in memory.
    pub async fn to_routes(routes: axum::Router, site: Option<Site>) -> Self {
        let (near, far) = tokio::io::duplex(ANSWER_BYTES_MAX);
        tokio::spawn(crate::http::converse(far, None, routes));
        let handshake = http2::handshake(TokioExecutor::new(), TokioIo::new(near));
        let (requests, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        Self::new("up".into(), watch::channel(Some(Ok((requests, site)))).1)
    }
}

async fn keep_open(address: Arc<str>, tls: Arc<ClientConfig>, publisher: watch::Sender<State>) {
    while !publisher.is_closed() {
        let Err(error) = stay_connected(&address, tls.clone(), &publisher).await;
        let why = format!("{error:#}");
        if !matches!(publisher.send_replace(Some(Err(why.clone()))), Some(Err(_))) {
            tracing::warn!(event = "relay_down", "the relay at {address} does not serve: {why}");
        }
        sleep(REDIAL_AFTER).await;
    }
}

async fn stay_connected(
    address: &str,
    tls: Arc<ClientConfig>,
    publisher: &watch::Sender<State>,
) -> Result<Infallible> {
    let dial = async {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        TlsConnector::from(tls).connect(config::relay_server_name(), socket).await
    };
    let secured = timeout(CONNECT_TIMEOUT, dial).await.context("it does not answer")?;
    let secured = secured.map_err(|error| anyhow!(config::explain(&error)))?;
    let (requests, connection) = http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_AFTER)
        .keep_alive_timeout(PING_TIMEOUT)
        .keep_alive_while_idle(true)
        .handshake(TokioIo::new(secured))
        .await?;
    let connection = tokio::spawn(connection);
    // With TLS 1.3, only a first request shows whether the relay accepts this certificate.
    let first = exchange(Requests::clone(&requests), read("/v1/site".into()), CONNECT_TIMEOUT);
    let site = match first.await? {
        // A relay of release 9 does not say.
        (StatusCode::NOT_FOUND, _) => None,
        answer => json_in(&success(answer)?)["site"].as_str().and_then(|it| it.parse().ok()),
    };
    publisher.send_replace(Some(Ok((requests, site))));
    tracing::info!(event = "relay_up", "the relay at {address} serves");
    connection.await??;
    bail!("it closed the connection, or answered no ping")
}

/// A request's method, path and body.
type Call = (Method, String, Bytes);

fn read(path: String) -> Call {
    (Method::GET, path, Bytes::new())
}

async fn exchange(
    mut requests: Requests,
    (method, path, body): Call,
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
        json_in(&body)["message"].as_str().unwrap_or(status.as_str())
    );
    Ok(body)
}

fn json_in(body: &[u8]) -> serde_json::Value {
    serde_json::from_slice(body).unwrap_or_default()
}
