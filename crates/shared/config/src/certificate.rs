//! Parses the identity, roles, serial number and expiry of a certificate.

use std::ops::Range;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rustls::CommonState;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use service::{Role, Roles};
use time::OffsetDateTime;

use crate::error::OfFile;
use crate::files::text_of;
use crate::{Error, Identity, RootName, Serial};

const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct Certificate {
    /// Such as `member 7`, `operator alice` or `node a1`.
    #[serde(rename = "holder")]
    #[schemars(with = "String")]
    pub identity: Identity,
    #[schemars(with = "String")]
    pub serial: Serial,
    /// Written in Unix seconds.
    #[serde(with = "time::serde::timestamp")]
    #[schemars(with = "i64")]
    pub expires: OffsetDateTime,
    /// Only an operator's mean anything. They are the words of the subject's organisational unit.
    #[serde(default = "Roles::all", skip_serializing_if = "Roles::are_all")]
    #[schemars(with = "Vec<service::Role>")]
    pub roles: Roles,
    /// The root of the authority that has signed it. It is left out if that is the first.
    #[serde(default, skip_serializing_if = "RootName::is_first")]
    #[schemars(with = "String")]
    pub root: RootName,
}

impl Certificate {
    /// For the node that has this certificate.
    pub fn expiry_warning(&self, node: &str) -> Option<service::Warning> {
        (self.expires < OffsetDateTime::now_utc() + crate::EXPIRY_NOTICE).then(|| {
            let text = format!(
                "the certificate of {node} expires on {}, which shuts it out; run `meridian certs rotate --node {node}`",
                self.expires.date()
            );
            service::Warning::new(service::Topic::Certificate, node, text)
        })
    }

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

    pub fn has_role(&self, role: Role) -> bool {
        matches!(self.identity, Identity::Operator(_)) && self.roles.include(role)
    }

    /// Returns each of these once, sorted by holder and then by expiry.
    pub fn sorted(all: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|it| (it.identity.clone(), it.expires, it.serial));
        all.dedup();
        all
    }

    /// Returns once the certificate has expired by the wall clock, which `now` reads. That clock may be
    /// corrected meanwhile, so one long sleep would not do.
    pub async fn expiry(&self, now: impl Fn() -> SystemTime) {
        while let Ok(left) = SystemTime::from(self.expires).duration_since(now()) {
            tokio::time::sleep(left.min(EXPIRY_CHECK_INTERVAL)).await;
        }
    }

    pub(crate) fn parse(bytes: &CertificateDer) -> Option<Self> {
        let (_, certificate) = x509_parser::parse_x509_certificate(bytes).ok()?;
        let units = Vec::from_iter(certificate.subject().iter_organizational_unit());
        // A role that this release does not know allows nothing.
        let words = units.iter().flat_map(|unit| unit.as_str().unwrap_or_default().split(' '));
        Some(Self {
            roles: if units.is_empty() {
                Roles::all()
            } else {
                words.filter_map(Role::named).collect()
            },
            identity: Identity::parse(
                certificate.subject().iter_common_name().next()?.as_str().ok()?,
            )?,
            serial: Serial(u128::try_from(&certificate.serial).ok()?),
            expires: certificate.validity().not_after.to_datetime(),
            root: RootName::of(certificate.issuer())?,
        })
    }
}

/// When the certificate in this file is valid.
pub(crate) fn validity(path: &Path) -> Option<Range<SystemTime>> {
    let bytes = read(path).ok()?;
    let (_, certificate) = x509_parser::parse_x509_certificate(&bytes).ok()?;
    let validity = certificate.validity();
    Some(validity.not_before.to_datetime().into()..validity.not_after.to_datetime().into())
}

pub(crate) fn read(path: &Path) -> Result<CertificateDer<'static>, Error> {
    Ok(read_all(path)?.swap_remove(0))
}

/// Returns at least one.
pub(crate) fn read_all(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    read_pem(path, "read the certificate", "`openssl x509` or `openssl pkcs12`")
}

pub(crate) fn read_key(path: &Path) -> Result<PrivateKeyDer<'static>, Error> {
    Ok(read_pem(path, "read the key", "`openssl pkey` or `openssl pkcs12 -nodes`")?.swap_remove(0))
}

fn read_pem<T: PemObject>(
    path: &Path,
    action: &'static str,
    converter: &str,
) -> Result<Vec<T>, Error> {
    let file = std::fs::read(path).of_file(action, path)?;
    let text = text_of(&file);
    let explain = |error| match error {
        _ if text.contains("ENCRYPTED") => {
            "it has a passphrase; remove that with `openssl pkey`".into()
        }
        pem::Error::NoItemsFound => {
            format!("it holds none as PEM text; convert it with {converter}")
        }
        other => other.to_string(),
    };
    let all: Result<Vec<_>, _> = T::pem_slice_iter(text.as_bytes()).collect();
    let some = |all: Vec<_>| (!all.is_empty()).then_some(all).ok_or(pem::Error::NoItemsFound);
    all.and_then(some).map_err(explain).of_file(action, path)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_certificate_expires_on_time_after_a_slow_clock_has_been_corrected() {
        let (hour, start) = (Duration::from_secs(3600), SystemTime::UNIX_EPOCH);
        let identity = Identity::Node("a1".into());
        let certificate = Certificate {
            identity,
            serial: Serial(1),
            expires: (start + hour).into(),
            roles: Roles::all(),
            root: RootName::default(),
        };
        let clock = Cell::new(start);
        let mut expiry = Box::pin(certificate.expiry(|| clock.get()));
        assert!(timeout(hour / 60, &mut expiry).await.is_err());
        clock.set(start + 2 * hour);
        assert!(timeout(2 * EXPIRY_CHECK_INTERVAL, &mut expiry).await.is_ok());
    }
}
