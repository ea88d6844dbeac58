//! The mutual-TLS settings of both ends of both ports. TLS 1.3 only.
//!
//! Invariant: the handshake itself keeps the two ports apart. Only nodes get into the peer port, and
//! only members and operators into the API port, so no later check can be forgotten.

use std::path::Path;
use std::sync::Arc;

use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, RootCertStore, ServerConfig,
    SignatureScheme,
};
use service::Caller;

use crate::error::OfFile;
use crate::{Cluster, Error, Identity, Node};

impl Cluster {
    pub fn api_server_tls(&self, node: &Node) -> Result<Arc<ServerConfig>, Error> {
        self.server_tls(node, Port::Api)
    }

    /// Connect with [`Node::server_name`], or with the host of the node's address.
    pub fn api_client_tls(&self, caller: Caller) -> Result<Arc<ClientConfig>, Error> {
        let credentials = self.credentials(caller)?;
        self.client_tls(&credentials.cert, &credentials.key, Port::Api)
    }

    /// After the handshake, [`Identity::of`] the peer's certificate says which node it is.
    pub fn peer_server_tls(&self, node: &Node) -> Result<Arc<ServerConfig>, Error> {
        self.server_tls(node, Port::Peer)
    }

    /// For the connections that `node` makes. Connect with the other's [`Node::server_name`].
    pub fn peer_client_tls(&self, node: &Node) -> Result<Arc<ClientConfig>, Error> {
        self.client_tls(&node.cert, &node.key, Port::Peer)
    }

    fn server_tls(&self, node: &Node, port: Port) -> Result<Arc<ServerConfig>, Error> {
        let signed = WebPkiClientVerifier::builder_with_provider(self.roots()?, provider()).build();
        let doorkeeper = Doorkeeper { port, signed: signed.of_file("trust", &self.ca)? };
        let own = certified_key(&node.cert, &node.key)?;
        doorkeeper.check_own(&own.cert[0], node).of_file("serve with the certificate", &node.cert)?;
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(Arc::new(doorkeeper))
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(own)));
        config.alpn_protocols = port.protocols();
        Ok(Arc::new(config))
    }

    fn client_tls(&self, cert: &Path, key: &Path, port: Port) -> Result<Arc<ClientConfig>, Error> {
        let mut config = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("the provider has TLS 1.3")
            .with_root_certificates(self.roots()?)
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(certified_key(cert, key)?)));
        config.alpn_protocols = port.protocols();
        Ok(Arc::new(config))
    }

    fn roots(&self) -> Result<Arc<RootCertStore>, Error> {
        let mut roots = RootCertStore::empty();
        roots.add(certificate(&self.ca)?).of_file("trust", &self.ca)?;
        Ok(Arc::new(roots))
    }
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

fn certificate(path: &Path) -> Result<CertificateDer<'static>, Error> {
    CertificateDer::from_pem_file(path).of_file("read the certificate", path)
}

fn certified_key(cert: &Path, key: &Path) -> Result<CertifiedKey, Error> {
    let secret = PrivateKeyDer::from_pem_file(key).of_file("read the key", key)?;
    CertifiedKey::from_der(vec![certificate(cert)?], secret, &provider()).of_file("use the key", key)
}

#[derive(Clone, Copy, Debug)]
enum Port {
    Api,
    Peer,
}

impl Port {
    fn admits(self, identity: &Identity) -> bool {
        match self {
            Self::Api => identity.caller().is_some(),
            Self::Peer => matches!(identity, Identity::Node(_)),
        }
    }

    /// The ports share none, so that a mistaken address fails in the handshake.
    fn protocols(self) -> Vec<Vec<u8>> {
        match self {
            Self::Api => vec![b"h2".to_vec(), b"http/1.1".to_vec()],
            Self::Peer => vec![b"meridian-peer".to_vec()],
        }
    }
}

/// Admits a certificate that this cluster signed, if it is of the kind that the port is for.
#[derive(Debug)]
struct Doorkeeper {
    port: Port,
    signed: Arc<dyn ClientCertVerifier>,
}

impl Doorkeeper {
    /// A node with a wrong certificate should say so as it starts, not leave its peers to wonder.
    fn check_own(&self, certificate: &CertificateDer, node: &Node) -> Result<(), String> {
        self.signed
            .verify_client_cert(certificate, &[], UnixTime::now())
            .map_err(|error| format!("it has expired or is another cluster's ({error})"))?;
        let is_own = Identity::of(certificate) == Some(Identity::Node(node.name.clone()));
        is_own.then_some(()).ok_or_else(|| format!("it was not issued to the node {}", node.name))
    }
}

impl ClientCertVerifier for Doorkeeper {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let verified = self.signed.verify_client_cert(certificate, intermediates, now)?;
        let admitted = Identity::of(certificate).is_some_and(|identity| self.port.admits(&identity));
        admitted.then_some(verified).ok_or(CertificateError::ApplicationVerificationFailure.into())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.signed.root_hint_subjects()
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.signed.supported_verify_schemes()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.signed.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.signed.verify_tls13_signature(message, certificate, signature)
    }
}
