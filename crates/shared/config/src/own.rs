//! The certificate that this end presents, which is whatever its files hold at each handshake.
//!
//! So replacing the two files is all that a rotation takes, for a node and for a client alike.
//! Invariant: a pair that is half copied, or somebody else's, never displaces one that works.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex, PoisonError};

use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use crate::error::OfFile;
use crate::{Certificate, Credentials, Error, Identity, certificate};

#[derive(Debug)]
pub(crate) struct OwnCertificate {
    files: Credentials,
    signed: Arc<dyn ClientCertVerifier>,
    /// The files as they were last seen, and the last good pair.
    latest: Mutex<(Versions, Arc<CertifiedKey>)>,
}

/// Each file's inode, and when that last changed.
type Versions = [Option<(u64, i64, i64)>; 2];

impl OwnCertificate {
    pub fn load(files: Credentials, signed: Arc<dyn ClientCertVerifier>) -> Result<Self, Error> {
        Ok(Self { latest: Mutex::new((versions(&files), read(&files)?)), files, signed })
    }

    /// A node with a wrong certificate should say so as it starts, not leave its peers to wonder.
    pub fn check_is_of(&self, holder: &Identity) -> Result<(), Error> {
        self.check(&self.current(), Some(holder))
    }

    fn current(&self) -> Arc<CertifiedKey> {
        let versions = versions(&self.files);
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
        let complaint =
            match (self.signed.verify_client_cert(&pair.cert[0], &[], UnixTime::now()), holder) {
                (Err(error), _) => format!("it has expired or is another cluster's ({error})"),
                (_, Some(holder)) if holder_of(pair).as_ref() != Some(holder) => {
                    format!("it was not issued to the {holder}")
                }
                _ => return Ok(()),
            };
        Err(complaint).of_file("use the certificate", &self.files.cert)
    }
}

fn holder_of(pair: &CertifiedKey) -> Option<Identity> {
    Certificate::parse(&pair.cert[0]).map(|certificate| certificate.identity)
}

fn versions(Credentials { cert, key }: &Credentials) -> Versions {
    [cert, key].map(|path| {
        fs::metadata(path).ok().map(|file| (file.ino(), file.ctime(), file.ctime_nsec()))
    })
}

fn read(Credentials { cert, key }: &Credentials) -> Result<Arc<CertifiedKey>, Error> {
    let secret = PrivateKeyDer::from_pem_file(key).of_file("read the key", key)?;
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
