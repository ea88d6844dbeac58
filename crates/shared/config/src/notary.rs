//! Signs a text with a node's key, so that a less trusted node can pass it on and cannot alter it.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use rustls::pki_types::{CertificateDer, UnixTime};
use serde::{Deserialize, Serialize};

use crate::cert_reload::{OwnCertificate, provider};
use crate::error::OfFile;
use crate::files::{PUBLIC, replace};
use crate::{Certificate, Cluster, Error, Node, Trust};

/// Precedes every text, so that a signature is good for nothing else that the key signs.
const CONTEXT: &[u8] = b"Meridian node's statement\0";

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Signed {
    text: String,
    certificate: Vec<u8>,
    signature: Vec<u8>,
}

pub struct Notary {
    own: OwnCertificate,
    trust: Arc<Trust>,
}

impl Notary {
    pub fn new(cluster: &Cluster, node: &Node) -> Result<Self, Error> {
        let trust = Trust::load(&cluster.ca)?;
        Ok(Self { own: OwnCertificate::load(node.credentials(), trust.clone())?, trust })
    }

    pub fn sign(&self, text: String) -> Signed {
        let own = self.own.current();
        let signer =
            own.key.choose_scheme(&self.trust.latest().of_clients.supported_verify_schemes());
        let signature = signer.and_then(|it| it.sign(&[CONTEXT, text.as_bytes()].concat()).ok());
        let signature = signature.expect("a key that has been loaded can sign");
        Signed { text, certificate: own.cert[0].to_vec(), signature }
    }

    /// Returns the signer and the text, if the signature is by an unexpired certificate of this
    /// cluster. The caller must decide whether to trust that signer.
    pub fn verify<'a>(&self, signed: &'a Signed) -> Option<(Certificate, &'a str)> {
        signed.verify_with(&self.trust)
    }
}

impl Signed {
    /// Like [`Notary::verify`], for a caller that signs nothing and so needs no valid key of its own.
    pub fn verify(&self, cluster: &Cluster) -> Result<Option<(Certificate, &str)>, Error> {
        Ok(self.verify_with(&*Trust::load(&cluster.ca)?))
    }

    fn verify_with(&self, trust: &Trust) -> Option<(Certificate, &str)> {
        let certificate = CertificateDer::from(&self.certificate[..]);
        trust.current().of_clients.verify_client_cert(&certificate, &[], UnixTime::now()).ok()?;
        let (_, parsed) = x509_parser::parse_x509_certificate(&certificate).ok()?;
        let key = &parsed.public_key().subject_public_key.data;
        let message = [CONTEXT, self.text.as_bytes()].concat();
        let mut algorithms = provider().signature_verification_algorithms.all.iter();
        algorithms.find(|it| it.verify_signature(key, &message, &self.signature).is_ok())?;
        Some((Certificate::parse(&certificate)?, &self.text))
    }

    /// A missing or damaged file counts as empty. It needs no checksum, as each text is signed.
    pub fn load_all(path: &Path) -> Result<Vec<Self>, Error> {
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            bytes => Ok(serde_json::from_slice(&bytes.of_file("read", path)?).unwrap_or_default()),
        }
    }

    pub fn save_all(all: &[Self], path: &Path) -> Result<(), Error> {
        replace(path, &serde_json::to_string(all).expect("it is plain data"), PUBLIC)
    }
}
