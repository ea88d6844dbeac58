//! Mutual TLS between a gateway and its bank's hubs. Both ends have certificates of the bank's own.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{RootCertStore, ServerConfig};

/// PEM files.
pub struct HubTls {
    /// Whoever has a certificate from one of these authorities can pay in the bank's name.
    pub hub_ca: PathBuf,
    /// The gateway's certificate, and any that lead from it to its authority.
    pub cert: PathBuf,
    pub key: PathBuf,
}

impl HubTls {
    /// `house_ca` has signed every member's certificate, so it must not be among the hubs' authorities.
    pub(super) fn load(&self, house_ca: &Path) -> Result<Arc<ServerConfig>> {
        let (mut roots, provider) =
            (RootCertStore::empty(), Arc::new(aws_lc_rs::default_provider()));
        let of_house = certificates(house_ca)?;
        for authority in certificates(&self.hub_ca)? {
            anyhow::ensure!(
                !of_house.contains(&authority),
                "--hub-ca has the cluster's authority, with which every member could pay in your name"
            );
            roots.add(authority).with_context(|| unusable(&self.hub_ca))?;
        }
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone()).build();
        let key = PrivateKeyDer::from_pem_file(&self.key).with_context(|| unusable(&self.key))?;
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier.with_context(|| unusable(&self.hub_ca))?)
            .with_single_cert(certificates(&self.cert)?, key)
            .with_context(|| unusable(&self.cert))?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Arc::new(config))
    }
}

fn certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_file_iter(file).and_then(Iterator::collect).with_context(|| unusable(file))
}

fn unusable(file: &Path) -> String {
    format!("cannot use the PEM file {}", file.display())
}
