//! Parses the identity, serial number and expiry of a certificate.

use std::path::Path;

use rustls::CommonState;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use time::OffsetDateTime;

use crate::error::OfFile;
use crate::{Error, Identity, Serial};

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Certificate {
    pub identity: Identity,
    pub serial: Serial,
    pub expires: OffsetDateTime,
}

impl Certificate {
    /// Returns the certificate that the other end of the connection presented. It is authenticated
    /// only after the handshake has finished.
    pub fn of_peer(connection: &CommonState) -> Option<Self> {
        Self::parse(connection.peer_certificates()?.first()?)
    }

    pub fn load(path: &Path) -> Result<Self, Error> {
        Self::parse(&read(path)?)
            .ok_or("it was not issued by a Meridian cluster")
            .of_file("read the certificate", path)
    }

    pub(crate) fn parse(bytes: &CertificateDer) -> Option<Self> {
        let (_, certificate) = x509_parser::parse_x509_certificate(bytes).ok()?;
        Some(Self {
            identity: Identity::parse(
                certificate.subject().iter_common_name().next()?.as_str().ok()?,
            )?,
            serial: Serial(u128::try_from(&certificate.serial).ok()?),
            expires: certificate.validity().not_after.to_datetime(),
        })
    }
}

pub(crate) fn read(path: &Path) -> Result<CertificateDer<'static>, Error> {
    CertificateDer::from_pem_file(path).of_file("read the certificate", path)
}
