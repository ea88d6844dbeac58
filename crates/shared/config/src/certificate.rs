//! Parses the identity, serial number and expiry of a certificate.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use rustls::CommonState;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;

use crate::error::OfFile;
use crate::{Error, Identity};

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

/// A certificate's serial number, which is unique even among one holder's certificates. It is
/// formatted as `openssl` formats it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(into = "String", try_from = "String")]
pub struct Serial(pub(crate) u128);

impl Serial {
    /// Returns a random serial number. The top two bits are fixed, so that every tool shows it as
    /// 32 digits with no sign. A node's ends in a checksum: see [`Self::is_of_node`].
    #[cfg(feature = "authority")]
    pub(crate) fn random(holder: &Identity) -> Self {
        let random = Self(rand::random::<u128>() >> 2 | 1 << 126);
        if let Identity::Node(name) = holder { random.with_checksum(name) } else { random }
    }

    /// Whether the number itself shows that it was issued to this node. A node that is asked to revoke
    /// it can then tell whom that would shut out, although it has never seen the certificate. This
    /// proves nothing to anyone, and is false for certificates from before numbers were made so.
    pub fn is_of_node(self, name: &str) -> bool {
        self == self.with_checksum(name)
    }

    fn with_checksum(self, name: &str) -> Self {
        let random = self.0 >> 32 << 32;
        let checksum = crc32fast::hash(&[&random.to_be_bytes(), name.as_bytes()].concat());
        Self(random | u128::from(checksum))
    }
}

impl FromStr for Serial {
    type Err = &'static str;

    fn from_str(digits: &str) -> Result<Self, Self::Err> {
        let is_whole = digits.len() == 32 && !digits.starts_with('+');
        let number = u128::from_str_radix(digits, 16).ok().filter(|_| is_whole);
        number
            .map(Self)
            .ok_or("a serial number is 32 hexadecimal digits, as `meridian certs list` shows it")
    }
}

impl TryFrom<String> for Serial {
    type Error = &'static str;

    fn try_from(digits: String) -> Result<Self, Self::Error> {
        digits.parse()
    }
}

impl From<Serial> for String {
    fn from(serial: Serial) -> Self {
        serial.to_string()
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032X}", self.0)
    }
}
