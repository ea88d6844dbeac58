//! Signs a document with the key of a certificate, and checks such a signature.

use std::path::{Path, PathBuf};

use crate::cert_reload::{self, provider};
use crate::error::OfFile;
use crate::{Certificate, Credentials, Error, certificate};

/// A private key that signs documents.
pub struct DocumentSigner {
    pub verifier: DocumentVerifier,
    key: Box<dyn rustls::sign::Signer>,
    files: Credentials,
}

/// The one certificate whose signatures are accepted. Whoever chose its file vouches for it, so it
/// may have expired, and its authority is not consulted.
#[derive(Clone, Debug)]
pub struct DocumentVerifier {
    pub certificate: Certificate,
    pub file: PathBuf,
    public_key: Vec<u8>,
}

impl DocumentSigner {
    pub fn load(files: &Credentials) -> Result<Self, Error> {
        let schemes = provider().signature_verification_algorithms.supported_schemes();
        let key = cert_reload::read(files)?.key.choose_scheme(&schemes);
        let key = key.ok_or("its kind is not supported").of_file("sign with", &files.key)?;
        Ok(Self { verifier: DocumentVerifier::load(&files.cert)?, key, files: files.clone() })
    }

    /// `kind` says what the document is, so that its signature is good for nothing else.
    pub fn sign(&self, kind: &str, document: &[u8]) -> Result<Vec<u8>, Error> {
        self.key.sign(&message(kind, document)).of_file("sign with", &self.files.key)
    }
}

impl DocumentVerifier {
    pub fn load(file: &Path) -> Result<Self, Error> {
        let bytes = certificate::read(file)?;
        let parsed = x509_parser::parse_x509_certificate(&bytes);
        let (_, parsed) = parsed.of_file("read the certificate", file)?;
        let public_key = parsed.public_key().subject_public_key.data.to_vec();
        Ok(Self { certificate: Certificate::load(file)?, file: file.to_owned(), public_key })
    }

    pub fn accepts(&self, kind: &str, document: &[u8], signature: &[u8]) -> bool {
        let (message, algorithms) =
            (message(kind, document), provider().signature_verification_algorithms.all);
        algorithms
            .iter()
            .any(|it| it.verify_signature(&self.public_key, &message, signature).is_ok())
    }
}

/// What TLS 1.3 signs begins with spaces, so no handshake can be made to yield this.
fn message(kind: &str, document: &[u8]) -> Vec<u8> {
    [b"meridian ", kind.as_bytes(), b"\0", document].concat()
}
