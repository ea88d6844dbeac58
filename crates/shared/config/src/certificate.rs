//! What a certificate says of itself.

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
    /// The other end's. Only a finished handshake makes what it says true.
    pub fn of_peer(connection: &CommonState) -> Option<Self> {
        Self::parse(connection.peer_certificates()?.first()?)
    }

    pub fn load(path: &Path) -> Result<Self, Error> {
        Self::parse(&read(path)?)
            .ok_or("no Meridian cluster issued it")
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

/// Tells one certificate from every other, of the same holder too. It is written as `openssl`
/// writes it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(into = "String", try_from = "String")]
pub struct Serial(pub(crate) u128);

impl Serial {
    /// The first bits are fixed so that every tool shows all 32 digits, and no sign.
    #[cfg(feature = "authority")]
    pub(crate) fn random() -> Self {
        Self(rand::random::<u128>() >> 2 | 1 << 126)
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
