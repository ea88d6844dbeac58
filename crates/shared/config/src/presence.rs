//! Finds out whether a node runs, for the commands that must not give up a ledger which still serves.
//!
//! It needs no key, since the keys may have been lost or revoked. In TLS 1.3 a server proves who it is
//! before it looks at the client's certificate.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use rustls::{CertificateError, ClientConfig, ClientConnection};

use crate::{explain, server_name};

const TIMEOUT: Duration = Duration::from_secs(3);

/// What a search for evidence against an act has found. It has no default and no conversion to an
/// `Option`, so that a failure cannot pass for an absence, which permits the act.
#[derive(Clone, Debug, Eq, PartialEq)]
#[must_use]
pub enum Presence<T> {
    Present(T),
    Absent,
    /// The search has failed, for this reason.
    Unknown(String),
}

/// Whether the node `name` listens at `api`. `tls` comes from [`crate::anonymous_api_tls`].
///
/// A machine that the network does not reach counts as absent, because a dead one looks the same.
pub fn presence_of(name: &str, api: &str, tls: &Arc<ClientConfig>) -> Presence<()> {
    let addresses = match api.to_socket_addrs() {
        Ok(addresses) => addresses,
        Err(error) => return Presence::Unknown(error.to_string()),
    };
    let mut found = Presence::Absent;
    for address in addresses {
        match greet(name, address, tls) {
            Ok(()) => return Presence::Present(()),
            Err(error) if shows_absence(&error) => {}
            Err(error) => found = Presence::Unknown(explain(&error)),
        }
    }
    found
}

fn greet(name: &str, address: SocketAddr, tls: &Arc<ClientConfig>) -> io::Result<()> {
    let mut socket = TcpStream::connect_timeout(&address, TIMEOUT)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    let name = server_name(name).ok_or_else(|| io::Error::other("that is no node's name"))?;
    let mut connection = ClientConnection::new(tls.clone(), name).map_err(io::Error::other)?;
    while connection.is_handshaking() {
        // The node refuses a caller without a certificate, and that may arrive as an error here.
        if let Err(error) = connection.complete_io(&mut socket)
            && connection.is_handshaking()
        {
            return Err(error);
        }
    }
    Ok(())
}

/// Nothing listens there, or something that another authority has certified.
fn shows_absence(error: &io::Error) -> bool {
    use CertificateError::{BadSignature, UnknownIssuer};
    use ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable, TimedOut};
    let of_tls = error.get_ref().and_then(|inner| inner.downcast_ref());
    matches!(of_tls, Some(rustls::Error::InvalidCertificate(UnknownIssuer | BadSignature)))
        || matches!(
            error.kind(),
            ConnectionRefused | TimedOut | HostUnreachable | NetworkUnreachable
        )
}
