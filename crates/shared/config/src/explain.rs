//! Puts a failed connection in an operator's words.
//!
//! "Invalid peer certificate: UnknownIssuer" is true, but does not say which file to look at.

use std::io::{self, ErrorKind};

use rustls::{AlertDescription as Alert, CertificateError as Fault};

/// The likely cause, where there is one, and then the error itself.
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
            "its machine is down, or a firewall or a cut link is in the way"
        }
        ErrorKind::WouldBlock => {
            "it took the connection and then said nothing, so it may be frozen"
        }
        _ => return None,
    })
}

fn tls_cause(error: &rustls::Error) -> Option<&'static str> {
    use rustls::Error::{AlertReceived, InvalidCertificate, NoApplicationProtocol};
    Some(match error {
        InvalidCertificate(Fault::UnknownIssuer | Fault::BadSignature) => {
            "it belongs to another cluster, or the ca.pem here is not this cluster's"
        }
        InvalidCertificate(Fault::NotValidForNameContext { .. }) => {
            "another node answers at that address, so check the cluster file"
        }
        InvalidCertificate(Fault::ExpiredContext { .. } | Fault::NotValidYetContext { .. }) => {
            "its certificate is out of date, or this machine's clock is wrong"
        }
        AlertReceived(Alert::UnknownCA | Alert::DecryptError) => {
            "it takes the certificate in use here for another cluster's; use one of this cluster's"
        }
        AlertReceived(Alert::CertificateExpired) => {
            "the certificate in use here is out of date, or that machine's clock is wrong"
        }
        AlertReceived(Alert::AccessDenied) => {
            "the certificate in use here is not of a kind for that port"
        }
        AlertReceived(Alert::NoApplicationProtocol) | NoApplicationProtocol => {
            "the members' port and the peers' have been mixed up"
        }
        _ => return None,
    })
}
