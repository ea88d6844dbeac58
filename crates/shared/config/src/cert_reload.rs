//! The certificate that this process presents, which is reloaded from its files when they change.
//!
//! The files are checked at each handshake, so a node or a client rotates its certificate just by
//! replacing the two files.
//!
//! Invariant: a working certificate and key are never replaced by a pair that is half copied, or
//! that belongs to another holder.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::UnixTime;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use crate::error::OfFile;
use crate::{Certificate, Credentials, Error, Identity, Trust, certificate};

#[derive(Debug)]
pub(crate) struct OwnCertificate {
    files: Credentials,
    trust: Arc<Trust>,
    /// The versions of the files when they were last checked, and the last valid certificate and
    /// key.
    latest: Mutex<(Versions, Arc<CertifiedKey>)>,
}

/// A file's inode number and change time.
pub(crate) type FileVersion = Option<(u64, i64, i64)>;
/// `ca.pem` is among the files, because a certificate may arrive before its root.
type Versions = [FileVersion; 3];

impl OwnCertificate {
    pub fn load(files: Credentials, trust: Arc<Trust>) -> Result<Self, Error> {
        Ok(Self { latest: Mutex::new((versions(&files, &trust), read(&files)?)), files, trust })
    }

    /// Checks that the certificate is valid and was issued to `holder`. A node calls this at
    /// startup, so that it reports a wrong certificate itself instead of only being rejected by its
    /// peers.
    pub fn check_is_of(&self, holder: &Identity) -> Result<(), Error> {
        self.check(&self.current(), Some(holder))
    }

    pub fn current(&self) -> Arc<CertifiedKey> {
        let versions = versions(&self.files, &self.trust);
        let (seen, pair) = &mut *self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        if std::mem::replace(seen, versions) != versions {
            match read(&self.files)
                .and_then(|new| self.check(&new, holder_of(pair).as_ref()).map(|()| new))
            {
                Ok(new) => *pair = new,
                Err(error) => tracing::warn!("keeping the certificate that was in use: {error}"),
            }
        }
        pair.clone()
    }

    fn check(&self, pair: &CertifiedKey, holder: Option<&Identity>) -> Result<(), Error> {
        let verifier = &self.trust.current().of_clients;
        let problem =
            match (verifier.verify_client_cert(&pair.cert[0], &[], UnixTime::now()), holder) {
                (Err(error), _) => format!(
                    "it has expired or is another cluster's, or ca.pem lacks its root ({error})"
                ),
                (_, Some(holder)) if holder_of(pair).as_ref() != Some(holder) => {
                    format!("it was not issued to the {holder}")
                }
                _ => return Ok(()),
            };
        Err(problem).of_file("use the certificate", &self.files.cert)
    }
}

fn holder_of(pair: &CertifiedKey) -> Option<Identity> {
    Certificate::parse(&pair.cert[0]).map(|certificate| certificate.identity)
}

fn versions(Credentials { cert, key }: &Credentials, trust: &Trust) -> Versions {
    [cert, key, &trust.file].map(|path| version_of(path))
}

/// A pipe has none, because reading it again would block the handshake.
pub(crate) fn version_of(path: &Path) -> FileVersion {
    let file = fs::metadata(path).ok().filter(fs::Metadata::is_file)?;
    Some((file.ino(), file.ctime(), file.ctime_nsec()))
}

pub(crate) fn read(Credentials { cert, key }: &Credentials) -> Result<Arc<CertifiedKey>, Error> {
    let secret = certificate::read_key(key)?;
    let pair = CertifiedKey::from_der(vec![certificate::read(cert)?], secret, &provider());
    pair.map(Arc::new).of_file("use the key", key)
}

impl ResolvesServerCert for OwnCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current())
    }
}

impl ResolvesClientCert for OwnCertificate {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.current())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

pub(crate) fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}
