//! What the gateway's and the relay's servers share: connections, bounded bodies, and errors as JSON.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{FromRequestParts, Path};
use axum::http::request::Parts;
use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use client::{CallError, ReadError};
use config::{Certificate, LedgerChanged};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::ServerConfig;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;
use uuid::Uuid;
use wire::{Class, Problem};

use crate::MESSAGE_BYTES_MAX;
use crate::shares::Shares;

const CONNECTIONS_MAX: usize = 8_192;
/// At a relay, each of a member's gateways needs one.
const CONNECTIONS_PER_HOLDER_MAX: usize = 64;
const STREAMS_PER_CONNECTION_MAX: u32 = 1_024;
/// How long a caller may take for its handshake, and for a request's body.
const SENDING_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection over HTTP/1.1 is closed after this long without a request, and one over HTTP/2 is pinged.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

/// Any answer but a success.
#[derive(Debug)]
pub enum Failure {
    Refused(Problem),
    LedgerChanged(LedgerChanged),
    /// The caller named a later ledger than this one.
    Obsolete(Uuid),
}

pub fn retry(reason: &'static str, message: impl Into<String>) -> Problem {
    Problem::new(Class::Retry, reason, message)
}

pub async fn listen(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // With a lower limit, further connections only wait.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    TcpListener::bind(address).await.with_context(|| format!("cannot listen at {address}"))
}

/// Serves for ever. A request has its caller's [`Certificate`] as an extension, if the cluster issued that.
pub async fn serve(listener: TcpListener, tls: Option<Arc<ServerConfig>>, routes: Router) -> ! {
    let routes = routes
        .fallback(async || {
            Failure::from(Problem::new(Class::NotFound, "not_found", "there is no such path"))
        })
        .method_not_allowed_fallback(async || {
            Failure::from(Problem::new(
                Class::WrongMethod,
                "method_not_allowed",
                "this path takes another method",
            ))
        });
    let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    let shares = Arc::new(Shares::new(CONNECTIONS_PER_HOLDER_MAX));
    loop {
        let place = places.clone().acquire_owned().await.expect("it is never closed");
        let (socket, peer) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                continue;
            }
        };
        let (tls, routes, shares) = (tls.clone(), routes.clone(), shares.clone());
        tokio::spawn(async move {
            let (_place, _) = (place, socket.set_nodelay(true));
            let Some(tls) = tls else { return converse(socket, None, routes).await };
            match timeout(SENDING_TIMEOUT, TlsAcceptor::from(tls).accept(socket)).await {
                Ok(Ok(secured)) => {
                    let caller = Certificate::of_peer(secured.get_ref().1);
                    match caller.as_ref().map(|it| shares.of(&it.identity).try_acquire_owned()) {
                        Some(Err(_)) => tracing::debug!("{peer} has too many connections"),
                        _share => converse(secured, caller, routes).await,
                    }
                }
                Ok(Err(error)) => tracing::debug!("the handshake with {peer} failed: {error}"),
                Err(_) => tracing::debug!("{peer} did not finish its handshake"),
            }
        });
    }
}

pub async fn converse(
    socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    caller: Option<Certificate>,
    routes: Router,
) {
    let service = service_fn(|mut request: hyper::Request<Incoming>| {
        caller.clone().map(|caller| request.extensions_mut().insert(caller));
        routes.clone().oneshot(request)
    });
    let mut server = auto::Builder::new(TokioExecutor::new());
    server.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    server
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_TIMEOUT)
        .initial_connection_window_size(wire::CONNECTION_WINDOW)
        .max_concurrent_streams(STREAMS_PER_CONNECTION_MAX);
    // A connection that breaks concerns only its caller, who sends its request again.
    let _ = server.serve_connection(TokioIo::new(socket), service).await;
}

/// Reads a message. One that says that it is too long is refused before any of it is read.
pub async fn message_in(body: Body) -> Result<Bytes, Problem> {
    let too_large = || {
        Problem::invalid(
            "body_too_large",
            format!("a message has at most {MESSAGE_BYTES_MAX} bytes"),
        )
    };
    if body.size_hint().lower() > MESSAGE_BYTES_MAX as u64 {
        return Err(too_large());
    }
    match timeout(SENDING_TIMEOUT, Limited::new(body, MESSAGE_BYTES_MAX).collect()).await {
        Ok(Ok(whole)) => Ok(whole.to_bytes()),
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(too_large()),
        _ => Err(retry("incomplete_body", "the message did not arrive whole; send it again")),
    }
}

pub fn query_of<T: DeserializeOwned>(uri: &Uri) -> Result<T, Problem> {
    serde_urlencoded::from_str(uri.query().unwrap_or_default()).map_err(|error| {
        Problem::invalid(
            "invalid_query",
            format!("the query is not valid: {:.200}", error.to_string()),
        )
    })
}

/// The variable parts of a request's path. Unlike [`Path`], it refuses with JSON.
pub struct Segments<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Segments<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        match Path::from_request_parts(parts, state).await {
            Ok(Path(segments)) => Ok(Self(segments)),
            Err(error) => Err(Problem::invalid("invalid_path", error.body_text()).into()),
        }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let changed = |body| (StatusCode::PRECONDITION_FAILED, Json(body)).into_response();
        match self {
            Self::Refused(problem) => {
                let status = StatusCode::from_u16(problem.class.http_status()).expect("it is one");
                let is_passing = matches!(problem.class, Class::Retry | Class::RateLimited);
                let retry_after = is_passing.then_some([(header::RETRY_AFTER, "1")]);
                (status, retry_after, Json(problem)).into_response()
            }
            Self::LedgerChanged(change @ LedgerChanged { new, loss, .. }) => changed(json!({
                "reason": "ledger_changed", "ledger": new, "loss": loss.name(),
                "resend_since": loss.resend_since(),
                "message": format!("{change}; take the steps in docs/ledger-change.md"),
            })),
            Self::Obsolete(ledger) => changed(json!({
                "reason": "ledger_changed", "ledger": ledger,
                "message": "this gateway's cluster file names an older ledger than the request does; nothing was done",
            })),
        }
    }
}

impl From<Problem> for Failure {
    fn from(problem: Problem) -> Self {
        Self::Refused(problem)
    }
}

impl From<CallError> for Failure {
    fn from(error: CallError) -> Self {
        match error {
            CallError::NoAnswer(why) => retry("outcome_unknown", why.to_string()).into(),
            CallError::LedgerChanged(change) => Self::LedgerChanged(change),
        }
    }
}

impl From<ReadError> for Failure {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Refused(problem) => problem.into(),
            ReadError::NoAnswer(_) => retry("unavailable", error.to_string()).into(),
            ReadError::LedgerChanged(change) => Self::LedgerChanged(change),
        }
    }
}
