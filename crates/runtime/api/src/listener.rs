//! Accepts connections, learns who is calling, and decides whether they may stay.
//!
//! Strangers and callers are counted apart, and each caller by itself. So neither half-open
//! handshakes nor one member's leak can crowd out the connections of another. One that is refused
//! counts as a stranger for as long as it takes to tell it why.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use config::{Certificate, PolicyFile};
use futures_util::FutureExt;
use hyper::rt::Executor;
use rustls::ServerConfig;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tracing::{debug, warn};
use wire::Problem;

use crate::backend::Session;
use crate::callers::{Callers, ConnectionSlot};
use crate::fair_executor::Executors;
use crate::{Backend, ServedLedger, connection, http};

const HANDSHAKES_MAX: usize = 1_024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// An older handshake gives way to a newcomer when there is no room, or strangers who stall could
/// fill it.
const HANDSHAKE_GRACE: Duration = Duration::from_millis(250);
/// A client that takes nothing of what is sent to it for this long is hung up on.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Serves until it is dropped, which closes every connection. `tls` is the cluster's
/// `api_server_tls`.
pub async fn serve(
    listener: TcpListener,
    tls: Arc<ServerConfig>,
    policy: Arc<PolicyFile>,
    ledger: ServedLedger,
    backend: Arc<dyn Backend>,
) -> Infallible {
    let router = http::router(policy.clone());
    let callers = Arc::new(Callers::new(policy.clone(), backend.calls_max()));
    let (mut handshakes, mut staff) = (JoinSet::new(), Executors::default());
    let (mut latest, mut amendments) = (VecDeque::new(), policy.watch());
    loop {
        tokio::select! {
            socket = make_room(&mut latest).then(|()| accept(&listener)) => {
                let greeting = greet(socket, tls.clone().into(), callers.clone(), ledger.clone());
                latest.push_back((Instant::now(), handshakes.spawn(timeout(HANDSHAKE_TIMEOUT, greeting))));
            }
            Some(finished) = handshakes.join_next() => {
                let Ok(Ok(Some((seat, stream)))) = finished else { continue };
                let (session, clerk) = (Session::new(&seat, backend.clone()), staff.next_for(seat.caller));
                let conversation = connection::converse(stream, session, router.clone(), clerk.clone(), ledger.clone());
                clerk.execute(seat.keep_during(conversation));
            }
            _ = amendments.changed() => callers.follow_policy(),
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

async fn greet(
    socket: TcpStream,
    acceptor: TlsAcceptor,
    callers: Arc<Callers>,
    ledger: ServedLedger,
) -> Option<(ConnectionSlot, TlsStream<TcpStream>)> {
    let mut stream = handshake(socket, acceptor, &ledger).await?;
    let certificate = Certificate::of_peer(stream.get_ref().1)?;
    match callers.seat(&certificate) {
        Ok(seat) => Some((seat, stream)),
        Err(problem) => {
            debug!(%certificate.identity, problem.reason, "refused a connection");
            connection::refuse(&mut stream, problem, &ledger).await;
            connection::turn_away(stream, b"").await.ok().and(None)
        }
    }
}

async fn handshake(
    socket: TcpStream,
    acceptor: TlsAcceptor,
    ledger: &ServedLedger,
) -> Option<TlsStream<TcpStream>> {
    let address = socket.peer_addr().ok()?;
    socket.set_nodelay(true).ok()?;
    rustix::net::sockopt::set_tcp_user_timeout(&socket, SEND_TIMEOUT.as_millis() as u32).ok()?;
    let mut first = [0];
    if socket.peek(&mut first).await.is_ok() && first[0].is_ascii_uppercase() {
        let problem = Problem::invalid(
            "tls_required",
            "use https, with a member's or an operator's certificate",
        );
        return connection::turn_away(socket, &http::last_words(400, &problem, ledger.id()))
            .await
            .ok()
            .and(None);
    }
    match acceptor.accept(socket).into_fallible().await {
        Ok(stream) => Some(stream),
        Err((error, socket)) => {
            debug!(%address, %error, "a handshake failed");
            connection::turn_away(socket, b"").await.ok().and(None)
        }
    }
}
