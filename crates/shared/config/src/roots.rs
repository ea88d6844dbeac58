//! The roots of the cluster's certificate authority, as `ca.pem` lists them.
//!
//! An authority begins with one root, and has two while that is being replaced. All of its roots have one
//! common name, which no other authority has. A later root's subject also has its [`RootName`], and the
//! first root's fingerprint. So a root tells whose it is, also after the others have been retired.

use std::fmt;
use std::path::Path;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use x509_parser::x509::{AttributeTypeAndValue, X509Name};

use crate::error::OfFile;
use crate::{Cluster, Error, certificate};

/// It is written as `1` for the first root, and as in `2-9f3a61c0` for a later one. Later roots compare as greater.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(into = "String", try_from = "String")]
pub struct RootName {
    predecessors: u16,
    /// It tells apart the roots that two admin hosts have added, each without knowing of the other's.
    tag: u32,
}

impl RootName {
    pub fn is_first(&self) -> bool {
        self.predecessors == 0
    }

    #[cfg(feature = "authority")]
    pub(crate) fn next(self) -> Self {
        Self { predecessors: self.predecessors.saturating_add(1), tag: rand::random() }
    }

    /// The root that has this subject, or has signed the certificate that has this issuer.
    pub(crate) fn of(name: &X509Name) -> Option<Self> {
        match first_text(name.iter_organizational_unit()) {
            Some(unit) => unit.to_owned().try_into().ok(),
            None => Some(Self::default()),
        }
    }
}

impl fmt::Display for RootName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.predecessors {
            0 => formatter.pad("1"),
            earlier => formatter.pad(&format!("{}-{:08x}", u32::from(earlier) + 1, self.tag)),
        }
    }
}

impl From<RootName> for String {
    fn from(name: RootName) -> Self {
        name.to_string()
    }
}

impl TryFrom<String> for RootName {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let (number, tag) = text.split_once('-').unwrap_or((&text, "0"));
        let predecessors = number.parse::<u16>().ok().and_then(|number| number.checked_sub(1));
        let parts = predecessors.zip(u32::from_str_radix(tag, 16).ok());
        let name = parts.map(|(predecessors, tag)| Self { predecessors, tag });
        name.filter(|name| name.to_string() == text).ok_or("expected the name of a root")
    }
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub(crate) struct Root {
    pub name: RootName,
    pub certificate: CertificateDer<'static>,
    pub public_key: Vec<u8>,
    authority: String,
    fingerprint: String,
}

impl Root {
    pub fn parse(certificate: CertificateDer<'static>) -> Option<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(&certificate).ok()?;
        let own_fingerprint = || {
            let digest = Sha256::digest(&certificate);
            format!("{:032x}", u128::from_be_bytes(*digest.first_chunk().expect("it has 32 bytes")))
        };
        let subject = parsed.subject();
        Some(Self {
            name: RootName::of(subject).filter(|_| parsed.is_ca())?,
            public_key: parsed.public_key().subject_public_key.data.to_vec(),
            authority: first_text(subject.iter_common_name())?.to_owned(),
            fingerprint: first_text(subject.iter_organization())
                .filter(|text| text.bytes().all(|byte| byte.is_ascii_hexdigit()))
                .map_or_else(own_fingerprint, str::to_owned),
            certificate: certificate.clone(),
        })
    }
}

/// One or more roots of one authority, oldest first.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Roots(Vec<Root>);

impl Roots {
    pub fn load(file: &Path) -> Result<Self, Error> {
        Self::of(certificate::read_all(file)?).of_file("trust", file)
    }

    /// Reads the text of a `ca.pem`.
    pub fn parse(pem: &str) -> Result<Self, Error> {
        let certificates = CertificateDer::pem_slice_iter(pem.as_bytes());
        let name = Path::new("ca.pem");
        Self::of(certificates.collect::<Result<_, _>>().of_file("trust", name)?)
            .of_file("trust", name)
    }

    fn of(certificates: Vec<CertificateDer<'static>>) -> Result<Self, &'static str> {
        let roots: Option<Vec<_>> = certificates.into_iter().map(Root::parse).collect();
        let mut roots = roots.ok_or("it holds a certificate that is no root of a cluster")?;
        roots.sort_by_key(|root| root.name);
        roots.dedup();
        let first = roots.first().ok_or("it holds no certificate")?;
        if roots.iter().any(|root| root.authority != first.authority) {
            return Err("it holds the roots of two clusters");
        }
        Ok(Self(roots))
    }

    pub fn names(&self) -> Vec<RootName> {
        self.0.iter().map(|root| root.name).collect()
    }

    pub(crate) fn oldest(&self) -> RootName {
        self.0[0].name
    }

    pub fn newest(&self) -> RootName {
        self.0.last().expect("there is a root").name
    }

    /// Whether both are of one authority. They need have no root in common.
    pub fn is_same_authority(&self, other: &Self) -> bool {
        self.authority() == other.authority()
    }

    /// Whether the certificate claims to be from some root of this authority. No signature is checked.
    pub(crate) fn is_named_as_issuer_of(&self, certificate: &CertificateDer) -> bool {
        x509_parser::parse_x509_certificate(certificate).is_ok_and(|(_, parsed)| {
            first_text(parsed.issuer().iter_common_name()) == Some(self.authority())
        })
    }

    /// The common name of every root.
    pub(crate) fn authority(&self) -> &str {
        &self.0[0].authority
    }

    pub(crate) fn fingerprint(&self) -> &str {
        &self.0[0].fingerprint
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Root> {
        self.0.iter()
    }
}

impl Cluster {
    pub fn roots(&self) -> Result<Roots, Error> {
        Roots::load(&self.ca)
    }

    /// Tells this cluster from others in every file that describes it, also after a recovery, a restore or
    /// a change of root.
    pub fn authority_fingerprint(&self) -> Result<String, Error> {
        Ok(self.roots()?.fingerprint().to_owned())
    }
}

/// Whether these texts of a `ca.pem` are of one authority.
pub fn is_same_authority(one: &str, other: &str) -> bool {
    let both = Roots::parse(one).ok().zip(Roots::parse(other).ok());
    both.is_some_and(|(one, other)| one.is_same_authority(&other))
}

fn first_text<'a>(
    mut values: impl Iterator<Item = &'a AttributeTypeAndValue<'a>>,
) -> Option<&'a str> {
    values.next()?.as_str().ok()
}
