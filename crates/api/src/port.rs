//! Accepts connections, learns who is calling, and serves HTTP on each.
//!
//! Strangers and callers are counted apart, and each caller by itself. So neither half-open handshakes
//! nor one member's leak can crowd out the connections of another.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::Request;
use axum::http::header::CONTENT_TYPE;
use cluster::Identity;
use futures_util::{FutureExt, TryFutureExt};
use hyper::body::Incoming;
use hyper::server::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::ServerConfig;
use tokio::io::{self, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tower::ServiceExt;
use tracing::{debug, warn};

use crate::backend::Session;
use crate::{Backend, CONNECTION_WINDOW, grpc, http};

const HANDSHAKES_MAX: usize = 1_024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// An older handshake gives way to a newcomer when there is no room, or strangers who stall could fill it.
const HANDSHAKE_GRACE: Duration = Duration::from_millis(250);
const CONNECTIONS_MAX: usize = 16_384;
const CALLER_CONNECTIONS_MAX: usize = 1_024;
const REQUESTS_PER_CONNECTION_MAX: u32 = 128;
/// After this long, an idle HTTP/1.1 connection is closed, and an idle HTTP/2 one must answer a ping.
const IDLE: Duration = Duration::from_secs(120);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

const PLAIN_HTTP_REFUSAL: &str = concat!(
    "HTTP/1.1 400 Bad Request\r\ncontent-type: application/json\r\nconnection: close\r\n\r\n",
    r#"{"reason":"tls_required","message":"use https, with a member's or the operator's certificate"}"#,
);

/// Serves until it is dropped, which closes every connection. `tls` is the cluster's `api_server_tls`.
pub async fn serve(listener: TcpListener, tls: Arc<ServerConfig>, backend: Arc<dyn Backend>) -> Infallible {
    let router = http::router();
    let (mut handshakes, mut connections) = (JoinSet::new(), JoinSet::new());
    let mut places = BTreeMap::new();
    let mut latest = VecDeque::new();
    loop {
        tokio::select! {
                   socket = make_room(&mut latest).then(|()| accept(&listener)), if connections.len() < CONNECTIONS_MAX => {
                       let task = handshakes.spawn(timeout(HANDSHAKE_TIMEOUT, handshake(socket, tls.clone().into())));
                       latest.push_back((Instant::now(), task));
                   }
                   Some(finished) = handshakes.join_next() => {
                       let Ok(Ok(Some((identity, stream)))) = finished else { continue };
        let Some(caller) = identity.caller() else { continue };
                       let own = places.entry(caller).or_insert_with(|| Arc::new(Semaphore::new(CALLER_CONNECTIONS_MAX)));
                       match own.clone().try_acquire_owned() {
                           Ok(place) => {
                               let session = Session::new(caller, identity, backend.clone());
                               connections.spawn(converse(stream, session, router.clone()).map(|()| drop(place)));
                           }
                           Err(_) => warn!(?caller, "closed a connection: the caller has {CALLER_CONNECTIONS_MAX}"),
                       }
                   }
                   Some(_) = connections.join_next() => {}
               }
    }
}

/// `latest` holds the handshakes that were begun last, finished or not, oldest first.
async fn make_room(latest: &mut VecDeque<(Instant, AbortHandle)>) {
    if latest.len() == HANDSHAKES_MAX {
        let (began, oldest) = &latest[0];
        if !oldest.is_finished() {
            sleep_until(*began + HANDSHAKE_GRACE).await;
            oldest.abort();
        }
        latest.pop_front();
    }
}

/// Outlasts a shortage of file descriptors.
async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(error) => warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_PAUSE).await;
    }
}

async fn handshake(socket: TcpStream, acceptor: TlsAcceptor) -> Option<(Identity, TlsStream<TcpStream>)> {
    let address = socket.peer_addr().ok()?;
    socket.set_nodelay(true).ok()?;
    let mut first = [0];
    if socket.peek(&mut first).await.is_ok() && first[0].is_ascii_uppercase() {
        let _ = turn_away(socket, PLAIN_HTTP_REFUSAL).await;
        return None;
    }
    let stream = match acceptor.accept(socket).into_fallible().await {
        Ok(stream) => stream,
        Err((error, socket)) => {
            debug!(%address, %error, "a handshake failed");
            let _ = turn_away(socket, "").await;
            return None;
        }
    };
    Some((Identity::of(stream.get_ref().1.peer_certificates()?.first()?)?, stream))
}

/// Closing with bytes unread would send a reset, and the client would never learn why it was refused.
async fn turn_away(mut socket: TcpStream, last_words: &str) -> io::Result<u64> {
    socket.write_all(last_words.as_bytes()).await?;
    socket.shutdown().await?;
    io::copy(&mut socket, &mut io::sink()).await
}

async fn converse(stream: TlsStream<TcpStream>, session: Session, router: axum::Router) {
    let speaks_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
    let grpc = grpc::service(session.clone());
    let service = hyper::service::service_fn(move |mut request: Request<Incoming>| {
        if is_grpc(&request) {
            grpc.clone().oneshot(request).map_ok(|response| response.map(Body::new)).left_future()
        } else {
            request.extensions_mut().insert(session.clone());
            router.clone().oneshot(request).right_future()
        }
    });
    let stream = TokioIo::new(stream);
    let ended = if speaks_http2 {
        let mut http = http2::Builder::new(TokioExecutor::new());
        http.timer(TokioTimer::new())
            .keep_alive_interval(IDLE)
            .initial_connection_window_size(CONNECTION_WINDOW);
        http.max_concurrent_streams(REQUESTS_PER_CONNECTION_MAX).serve_connection(stream, service).await
    } else {
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE).serve_connection(stream, service).await
    };
    if let Err(error) = ended {
        debug!(%error, "a connection broke");
    }
}

/// Anything else gets its answer, or its error, in JSON.
fn is_grpc(request: &Request<Incoming>) -> bool {
    let content_type = request.headers().get(CONTENT_TYPE);
    content_type.is_some_and(|name| name.as_bytes().starts_with(b"application/grpc"))
        && request.uri().path().starts_with("/meridian.")
}
