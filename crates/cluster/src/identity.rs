//! Whom a certificate names.

use std::fmt;

use ledger::{MemberId, OperatorName};
use rustls::pki_types::CertificateDer;
use service::Caller;

/// Written in a certificate's common name, as `member 7`, `operator alice` or `node a1`.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Identity {
    Member(MemberId),
    Operator(OperatorName),
    Node(String),
}

impl Identity {
    /// Whom the certificate claims to name. Only a finished handshake makes that true.
    pub fn of(certificate: &CertificateDer) -> Option<Self> {
        let (_, certificate) = x509_parser::parse_x509_certificate(certificate).ok()?;
        let name = certificate.subject().iter_common_name().next()?.as_str().ok()?;
        match name.split_once(' ') {
            Some(("member", number)) => number.parse::<u64>().ok()?.try_into().ok().map(Self::Member),
            Some(("node", name)) => Some(Self::Node(name.to_owned())),
            Some(("operator", name)) => name.parse().ok().map(Self::Operator),
            _ => None,
        }
    }

    /// Its rights on the API port. A node has none.
    pub fn caller(&self) -> Option<Caller> {
        match *self {
            Self::Member(member) => Some(Caller::Member(member)),
            Self::Operator(_) => Some(Caller::Operator),
            Self::Node(_) => None,
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member(member) => write!(formatter, "member {member}"),
            Self::Operator(name) => write!(formatter, "operator {name}"),
            Self::Node(name) => write!(formatter, "node {name}"),
        }
    }
}
