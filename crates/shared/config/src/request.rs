//! Reads the public key from a member's certificate signing request.
//!
//! Invariant: a key is returned only if the code that checks TLS handshakes has verified a signature by
//! it. So no certificate is issued that the nodes could not accept.

use rcgen::SubjectPublicKeyInfo;
use x509_parser::certification_request::X509CertificationRequest;
use x509_parser::objects::{oid_registry, oid2sn};
use x509_parser::pem::Pem;
use x509_parser::prelude::FromDer;
use x509_parser::public_key::PublicKey;

use crate::cert_reload::provider;
use crate::files::text_of;

/// `file` is PEM or DER. Of the request, only the key counts, so any extension may be in it.
pub(crate) fn public_key(file: &[u8]) -> Result<SubjectPublicKeyInfo, String> {
    // Java's keytool and Windows label it NEW CERTIFICATE REQUEST.
    let text = text_of(file);
    let sections = Pem::iter_from_buffer(text.as_bytes()).map_while(Result::ok);
    let requests: Vec<_> =
        sections.filter(|it| it.label.ends_with("CERTIFICATE REQUEST")).collect();
    if requests.len() > 1 {
        return Err(format!("it holds {} requests, and must hold one", requests.len()));
    }
    let der = requests.first().map_or(file, |it| &it.contents);
    let (_, request) = X509CertificationRequest::from_der(der)
        .map_err(|_| "it is not a whole PKCS #10 request, as `openssl req -new` writes one")?;

    let signed = &request.certification_request_info;
    let (key, signature) = (&signed.subject_pki, &request.signature_value.data);
    let mut algorithms = provider().signature_verification_algorithms.all.iter();
    let is_verified = algorithms
        .any(|it| it.verify_signature(&key.subject_public_key.data, signed.raw, signature).is_ok());
    // TLS 1.3 has no compressed points.
    let is_compressed =
        matches!(key.parsed(), Ok(PublicKey::EC(it)) if it.key_size() > 0 && it.data()[0] != 4);
    let usable =
        SubjectPublicKeyInfo::from_der(key.raw).ok().filter(|_| is_verified && !is_compressed);
    usable.ok_or_else(|| {
        format!(
            "it is damaged, or of a kind that is not supported: {}. The key must be ECDSA on the named \
             curve P-256, P-384 or P-521 and not compressed, Ed25519, or plain RSA of 2048 to 8192 \
             bits, and the hash SHA-256, SHA-384 or SHA-512",
            describe(&request)
        )
    })
}

fn describe(request: &X509CertificationRequest) -> String {
    let name = |oid| oid2sn(oid, oid_registry()).map_or_else(|_| oid.to_string(), str::to_owned);
    let key = &request.certification_request_info.subject_pki;
    let bits = key.parsed().map_or(0, |it| it.key_size());
    format!(
        "its key is {}{}, and its signature {}",
        name(&key.algorithm.algorithm),
        if bits == 0 { String::new() } else { format!(" of {bits} bits") },
        name(&request.signature_algorithm.algorithm)
    )
}
