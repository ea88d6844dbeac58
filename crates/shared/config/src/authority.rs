//! The cluster's certificate authority.
//!
//! Invariant: only a node's or a relay's certificate is valid for server authentication. A member
//! therefore cannot impersonate a node, even if it controls the network.

use std::fs;
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};
use service::Roles;
use time::{Duration, OffsetDateTime};
use uuid::Uuid;

use crate::error::OfFile;
use crate::roots::Root;
use crate::{Cluster, Error, Generations, Identity, RootName, Roots, Serial};

const AUTHORITY_LIFETIME: Duration = Duration::days(20 * 365);
/// The default lifetime of a member's or an operator's certificate, which the nodes can revoke.
const CALLER_DAYS: u16 = 5 * 365;
/// The default lifetime of a node's certificate. Clients know of no revocation, so only its expiry
/// stops the thief of a node's key from posing as that node to them.
pub(crate) const NODE_DAYS: u16 = 365;
/// One node that the ledger can do without gets this many fewer. If every warning goes unread, the first
/// sign is then one node that is down, and not a ledger that has stopped.
pub(crate) const EXPIRY_LEAD_DAYS: u16 = 10;
/// Certificates are backdated by this much, so that they are valid immediately even on a machine
/// whose clock is behind.
const BACKDATING: Duration = Duration::days(1);

pub(crate) struct Authority {
    issuer: Issuer<'static, KeyPair>,
    pub generations: Generations,
    /// Those of members and operators. They differ for a standby, whose callers must be valid in its ledger too.
    callers_generations: Generations,
    /// Those of the operators' certificates that it issues.
    pub roles: Roles,
}

/// A certificate and its private key, as PEM text.
pub(crate) struct Issued {
    pub cert: String,
    pub key: String,
}

/// P-256 is as strong as the rest of a TLS connection. The library's default, P-384, makes each
/// signature several times slower, and a handshake has three on each side.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

impl Authority {
    pub fn generate(cluster: Uuid) -> Result<(Self, Issued), Error> {
        let (issuer, issued) = new_root(format!("Meridian cluster {cluster}"), [])?;
        let [generations, callers_generations] = [(); 2].map(|()| Generations::new(cluster, []));
        Ok((Self { issuer, generations, callers_generations, roles: Roles::all() }, issued))
    }

    /// Makes a further root of the same authority.
    pub fn generate_successor(roots: &Roots, name: RootName) -> Result<Issued, Error> {
        let lineage = [
            (DnType::OrganizationName, roots.fingerprint().to_owned()),
            (DnType::OrganizationalUnitName, name.to_string()),
        ];
        Ok(new_root(roots.authority().to_owned(), lineage)?.1)
    }

    pub fn load(cluster @ Cluster { ca, ca_key, .. }: &Cluster) -> Result<Self, Error> {
        let roots = cluster.roots()?;
        let (key, root) = root_of_key(&roots, ca_key)?;
        let why = "its root is not in ca.pem; bring `authority` and ca.pem up to date";
        let root = root.ok_or(why).of_file("issue certificates with", ca_key)?;
        Ok(Self {
            issuer: Issuer::from_ca_cert_der(&root.certificate, key).of_file("use", ca)?,
            generations: cluster.generations([])?,
            callers_generations: cluster.serving_ledger().generations([])?,
            roles: Roles::all(),
        })
    }

    pub fn issue(
        &self,
        identity: &Identity,
        hosts: Vec<String>,
        days: Option<u16>,
    ) -> Result<(Serial, Issued), Error> {
        let key = new_key()?;
        let (serial, cert) = self.sign(identity, hosts, days, &key)?;
        Ok((serial, Issued { cert, key: key.serialize_pem() }))
    }

    /// A relay only serves, so its certificate has no [`Identity`], and nodes know nothing of it.
    pub fn issue_to_relay(
        &self,
        host: &str,
        names: Vec<String>,
        days: Option<u16>,
    ) -> Result<Issued, Error> {
        let (key, lifetime) = (new_key()?, Duration::days(days.unwrap_or(NODE_DAYS).into()));
        let mut params = base_params(format!("relay {host}"), names, lifetime)?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        Ok(Issued { cert: params.signed_by(&key, &self.issuer)?.pem(), key: key.serialize_pem() })
    }

    /// Signs a certificate signing request. Only the public key is taken from the request, and any
    /// name or extension that it asks for is ignored.
    pub fn sign_request(
        &self,
        identity: &Identity,
        request: &Path,
        days: Option<u16>,
    ) -> Result<(Serial, String), Error> {
        const ACTION: &str = "read the certificate request";
        let file = fs::read(request).of_file(ACTION, request)?;
        let key = crate::request::public_key(&file).of_file(ACTION, request)?;
        self.sign(identity, Vec::new(), days, &key)
    }

    fn sign(
        &self,
        identity: &Identity,
        hosts: Vec<String>,
        days: Option<u16>,
        key: &impl PublicKeyData,
    ) -> Result<(Serial, String), Error> {
        let is_node = matches!(identity, Identity::Node(_));
        let days = days.unwrap_or(if is_node { NODE_DAYS } else { CALLER_DAYS });
        let mut params = base_params(identity.to_string(), hosts, Duration::days(days.into()))?;
        if matches!(identity, Identity::Operator(_)) && !self.roles.are_all() {
            params.distinguished_name.push(DnType::OrganizationalUnitName, self.roles.to_string());
        }
        let generations = if is_node { &self.generations } else { &self.callers_generations };
        let serial = Serial::new(identity, generations.of(identity));
        params.serial_number = Some(serial.0.to_be_bytes().to_vec().into());
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if is_node {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        Ok((serial, params.signed_by(key, &self.issuer)?.pem()))
    }
}

/// Reads a key, and finds the root to which it belongs.
pub(crate) fn root_of_key<'a>(
    roots: &'a Roots,
    file: &Path,
) -> Result<(KeyPair, Option<&'a Root>), Error> {
    const ACTION: &str = "issue certificates without";
    let key = KeyPair::from_pem(&fs::read_to_string(file).of_file(ACTION, file)?);
    let key = key.of_file(ACTION, file)?;
    let root = roots.iter().find(|root| root.public_key == key.public_key_raw());
    Ok((key, root))
}

fn new_root(
    name: String,
    more_of_subject: impl IntoIterator<Item = (DnType, String)>,
) -> Result<(Issuer<'static, KeyPair>, Issued), Error> {
    let mut params = base_params(name, Vec::new(), AUTHORITY_LIFETIME)?;
    more_of_subject.into_iter().for_each(|(kind, text)| params.distinguished_name.push(kind, text));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let key = new_key()?;
    let issued = Issued { cert: params.self_signed(&key)?.pem(), key: key.serialize_pem() };
    Ok((Issuer::new(params, key), issued))
}

fn base_params(
    name: String,
    hosts: Vec<String>,
    lifetime: Duration,
) -> Result<CertificateParams, Error> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = OffsetDateTime::now_utc() - BACKDATING;
    params.not_after = OffsetDateTime::now_utc() + lifetime;
    Ok(params)
}
