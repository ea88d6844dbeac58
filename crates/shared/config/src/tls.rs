//! The mutual-TLS settings for clients and servers of the API port and the peer port. Only TLS 1.3
//! is used.
//!
//! Invariant: the handshake itself enforces who may use each port. Only nodes can connect to the
//! peer port, and only members and operators to the API port, so there is no later check that could
//! be forgotten. Revocation is not checked here. It must also close connections that are already
//! open, so the owner of each connection watches for it.

use std::sync::Arc;
use std::time::SystemTime;

use rustls::client::WantsClientCert;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ParsedCertificate, ResolvesServerCert};
use rustls::sign::SingleCertAndKey;
use rustls::{
    CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct, DistinguishedName,
    ServerConfig, SignatureScheme,
};
use service::Caller;

use crate::cert_reload::{self, OwnCertificate, provider};
use crate::{Certificate, Cluster, Credentials, Error, Identity, Node, PeerClock, Roots, Trust};

impl Cluster {
    pub fn api_server_tls(&self, node: &Node) -> Result<Arc<ServerConfig>, Error> {
        self.server_tls(node, Port::Api)
    }

    /// Returns the settings for calling the API as `caller`. Connect with [`Node::server_name`], or
    /// with the host of the node's address.
    pub fn api_client_tls(&self, caller: Caller) -> Result<Arc<ClientConfig>, Error> {
        let files = self.credentials(caller)?;
        if files.key.try_exists().is_ok_and(|exists| !exists) {
            return Err(Error::KeyElsewhere(files.key.clone()));
        }
        self.client_tls(files.clone(), Port::Api)
    }

    /// Returns the settings for `node`'s peer port. After the handshake, [`Certificate::of_peer`]
    /// says which node has connected.
    pub fn peer_server_tls(&self, node: &Node) -> Result<Arc<ServerConfig>, Error> {
        let mut config = self.server_tls(node, Port::Peer)?;
        Arc::make_mut(&mut config).time_provider = Arc::new(PeerClock::new(node, SystemTime::now));
        Ok(config)
    }

    /// Returns the settings for the connections that `node` makes to its peers. Connect with the
    /// peer's [`Node::server_name`].
    pub fn peer_client_tls(&self, node: &Node) -> Result<Arc<ClientConfig>, Error> {
        let mut config = self.client_tls(node.credentials(), Port::Peer)?;
        Arc::make_mut(&mut config).time_provider = Arc::new(PeerClock::new(node, SystemTime::now));
        Ok(config)
    }

    fn server_tls(&self, node: &Node, port: Port) -> Result<Arc<ServerConfig>, Error> {
        let (holder, trust) = (Identity::Node(node.name.clone()), Trust::load(&self.ca)?);
        let own = OwnCertificate::load(node.credentials(), trust.clone())?;
        own.check_is_of(&holder)?;
        Ok(port.serve(Arc::new(own), trust))
    }

    /// Returns the settings of the ISO 20022 relay at this host, which admits the API's callers.
    pub fn relay_server_tls(&self, host: &str) -> Result<Arc<ServerConfig>, Error> {
        let own = SingleCertAndKey::from(cert_reload::read(&self.files_of_relay(host)?)?);
        Ok(Port::Api.serve(Arc::new(own), Trust::load(&self.ca)?))
    }

    fn client_tls(&self, files: Credentials, port: Port) -> Result<Arc<ClientConfig>, Error> {
        let trust = Trust::load(&self.ca)?;
        let own = Arc::new(OwnCertificate::load(files, trust.clone())?);
        let mut config = ServerVerifier::Trusted(trust).client().with_client_cert_resolver(own);
        config.alpn_protocols = port.protocols();
        Ok(Arc::new(config))
    }
}

/// Returns settings with no certificate of their own. They suffice to see whether a node of this
/// authority, whose roots are given as PEM, listens on an API port. They authenticate nobody.
pub fn anonymous_api_tls(authority: &str) -> Result<Arc<ClientConfig>, Error> {
    let mut config =
        ServerVerifier::Claimed(Roots::parse(authority)?).client().with_no_client_auth();
    config.alpn_protocols = Port::Api.protocols();
    Ok(Arc::new(config))
}

#[derive(Debug)]
enum ServerVerifier {
    /// Accepts a certificate that one of the trusted roots has signed.
    Trusted(Arc<Trust>),
    /// Accepts one that names this authority as its issuer. A backup knows nothing of a later root, and a
    /// node that has moved to it would otherwise pass for stopped, so that a restore makes a second ledger.
    Claimed(Roots),
}

impl ServerVerifier {
    fn client(self) -> ConfigBuilder<ClientConfig, WantsClientCert> {
        ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(self))
    }
}

/// The part of a verifier that checks a handshake's signature, and so needs no root.
macro_rules! verify_signatures {
    () => {
        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            provider().signature_verification_algorithms.supported_schemes()
        }

        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            let algorithms = provider().signature_verification_algorithms;
            rustls::crypto::verify_tls12_signature(message, certificate, signature, &algorithms)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            let algorithms = provider().signature_verification_algorithms;
            rustls::crypto::verify_tls13_signature(message, certificate, signature, &algorithms)
        }
    };
}

impl ServerCertVerifier for ServerVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        match self {
            Self::Trusted(trust) => {
                let verifier = &trust.current().of_servers;
                verifier.verify_server_cert(certificate, intermediates, name, ocsp, now)
            }
            Self::Claimed(roots) if roots.is_named_as_issuer_of(certificate) => {
                let parsed = ParsedCertificate::try_from(certificate)?;
                rustls::client::verify_server_name(&parsed, name)?;
                Ok(ServerCertVerified::assertion())
            }
            Self::Claimed(_) => Err(CertificateError::UnknownIssuer.into()),
        }
    }

    verify_signatures!();
}

#[derive(Clone, Copy, Debug)]
enum Port {
    Api,
    Peer,
}

impl Port {
    fn serve(self, own: Arc<dyn ResolvesServerCert>, trust: Arc<Trust>) -> Arc<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(Arc::new(PortVerifier { port: self, trust }))
            .with_cert_resolver(own);
        config.alpn_protocols = self.protocols();
        // Session resumption is disabled, because a resumed session would keep using the original
        // certificates even if they had since been rotated or had expired.
        config.send_tls13_tickets = 0;
        Arc::new(config)
    }

    fn admits(self, identity: &Identity) -> bool {
        match self {
            Self::Api => identity.caller().is_some(),
            Self::Peer => matches!(identity, Identity::Node(_)),
        }
    }

    /// Returns the port's ALPN protocols. The two ports have none in common, so connecting to the
    /// wrong one fails in the handshake.
    fn protocols(self) -> Vec<Vec<u8>> {
        match self {
            Self::Api => vec![b"h2".to_vec(), b"http/1.1".to_vec()],
            Self::Peer => vec![b"meridian-peer".to_vec()],
        }
    }
}

/// Accepts a certificate that this cluster signed, if its holder may use the port.
#[derive(Debug)]
struct PortVerifier {
    port: Port,
    trust: Arc<Trust>,
}

impl ClientCertVerifier for PortVerifier {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let verified =
            self.trust.current().of_clients.verify_client_cert(certificate, intermediates, now)?;
        let admitted =
            Certificate::parse(certificate).is_some_and(|it| self.port.admits(&it.identity));
        admitted.then_some(verified).ok_or(CertificateError::ApplicationVerificationFailure.into())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.trust.current().of_clients.root_hint_subjects()
    }

    verify_signatures!();
}
