//! Explains a failed connection in terms that an operator can act on.
//!
//! For example, "Invalid peer certificate: UnknownIssuer" is accurate, but does not say which file
//! to check.

use std::io::{self, ErrorKind};

use rustls::{AlertDescription as Alert, CertificateError as Fault};

/// Returns the likely cause, if one is known, followed by the error itself.
pub fn explain(error: &io::Error) -> String {
    let of_tls = error.get_ref().and_then(|inner| inner.downcast_ref()).and_then(tls_cause);
    match of_tls.or_else(|| network_cause(error.kind())) {
        Some(cause) => format!("{cause} ({error})"),
        None => error.to_string(),
    }
}

fn network_cause(kind: ErrorKind) -> Option<&'static str> {
    Some(match kind {
        ErrorKind::ConnectionRefused => "it is not running, or is still reading its disk",
        ErrorKind::TimedOut | ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable => {
            "its machine is down, or a firewall or a network failure is blocking the connection"
        }
        ErrorKind::WouldBlock => {
            "it accepted the connection but did not respond, so it may be frozen"
        }
        _ => return None,
    })
}

fn tls_cause(error: &rustls::Error) -> Option<&'static str> {
    use rustls::Error::{AlertReceived, InvalidCertificate, NoApplicationProtocol};
    Some(match error {
        InvalidCertificate(Fault::UnknownIssuer | Fault::BadSignature) => {
            "it belongs to another cluster, or the ca.pem here is not this cluster's latest"
        }
        InvalidCertificate(Fault::NotValidForNameContext { .. }) => {
            "another node answers at that address, or a load balancer does; give each node's own address"
        }
        InvalidCertificate(Fault::ExpiredContext { .. } | Fault::NotValidYetContext { .. }) => {
            "its certificate has expired or is not valid yet, or this machine's clock is wrong"
        }
        AlertReceived(Alert::UnknownCA | Alert::DecryptError) => {
            "it rejected the certificate in use here as another cluster's; use one of this \
             cluster's certificates, from a root that has not been retired"
        }
        AlertReceived(Alert::CertificateExpired) => {
            "the certificate in use here has expired, or that machine's clock is wrong"
        }
        AlertReceived(Alert::AccessDenied) => {
            "the certificate in use here is the wrong kind for that port"
        }
        AlertReceived(Alert::NoApplicationProtocol) | NoApplicationProtocol => {
            "the API port and the peer port have been mixed up"
        }
        _ => return None,
    })
}
