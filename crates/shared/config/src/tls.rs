//! The mutual-TLS settings of both ends of both ports. TLS 1.3 only.
//!
//! Invariant: the handshake itself keeps the two ports apart. Only nodes get into the peer port,
//! and only members and operators into the API port, so no later check can be forgotten. Revocation
//! is not checked here: it must end open connections too, so whoever holds one watches for it.

use std::sync::Arc;

use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, RootCertStore,
    ServerConfig, SignatureScheme,
};
use service::Caller;

use crate::error::OfFile;
use crate::own::{OwnCertificate, provider};
use crate::{Certificate, Cluster, Credentials, Error, Identity, Node, certificate};

impl Cluster {
    pub fn api_server_tls(&self, node: &Node) -> Result<Arc<ServerConfig>, Error> {
        self.server_tls(node, Port::Api)
    }

    /// Connect with [`Node::server_name`], or with the host of the node's address.
    pub fn api_client_tls(&self, caller: Caller) -> Result<Arc<ClientConfig>, Error> {
        let files = self.credentials(caller)?;
        if files.key.try_exists().is_ok_and(|exists| !exists) {
            return Err(Error::KeyElsewhere(files.key.clone()));
        }
        self.client_tls(files.clone(), Port::Api)
    }

    /// After the handshake, [`Certificate::of_peer`] says which node it is.
    pub fn peer_server_tls(&self, node: &Node) -> Result<Arc<ServerConfig>, Error> {
        self.server_tls(node, Port::Peer)
    }

    /// For the connections that `node` makes. Connect with the other's [`Node::server_name`].
    pub fn peer_client_tls(&self, node: &Node) -> Result<Arc<ClientConfig>, Error> {
        self.client_tls(node.credentials(), Port::Peer)
    }

    fn server_tls(&self, node: &Node, port: Port) -> Result<Arc<ServerConfig>, Error> {
        let (holder, signed) = (Identity::Node(node.name.clone()), self.signed()?);
        let own = OwnCertificate::load(node.credentials(), signed.clone())?;
        own.check_is_of(&holder)?;
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(Arc::new(Doorkeeper { port, signed }))
            .with_cert_resolver(Arc::new(own));
        config.alpn_protocols = port.protocols();
        // A resumed session would go on under the certificates of the first, rotated or expired
        // since.
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }

    fn client_tls(&self, files: Credentials, port: Port) -> Result<Arc<ClientConfig>, Error> {
        let mut config = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("the provider has TLS 1.3")
            .with_root_certificates(self.roots()?)
            .with_client_cert_resolver(Arc::new(OwnCertificate::load(files, self.signed()?)?));
        config.alpn_protocols = port.protocols();
        Ok(Arc::new(config))
    }

    /// Passes a certificate that this cluster signed, and that is in date.
    fn signed(&self) -> Result<Arc<dyn ClientCertVerifier>, Error> {
        let verifier = WebPkiClientVerifier::builder_with_provider(self.roots()?, provider());
        verifier.build().of_file("trust", &self.ca)
    }

    fn roots(&self) -> Result<Arc<RootCertStore>, Error> {
        let mut roots = RootCertStore::empty();
        roots.add(certificate::read(&self.ca)?).of_file("trust", &self.ca)?;
        Ok(Arc::new(roots))
    }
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

impl ClientCertVerifier for Doorkeeper {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let verified = self.signed.verify_client_cert(certificate, intermediates, now)?;
        let admitted =
            Certificate::parse(certificate).is_some_and(|it| self.port.admits(&it.identity));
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
