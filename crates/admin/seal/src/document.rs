//! A seal's file. The signature and the seal's hash cover its contents as compact JSON with sorted keys, so
//! a file that has been indented anew or has other line ends is the same seal.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use config::{DocumentSigner, DocumentVerifier};
use model::{CutoffNumber, MemberId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Map, Value};
use uuid::Uuid;

use crate::Hash;

const SIGNED_AS: &str = "seal";

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Contents {
    /// The one from which it was made. A seal still holds in a later ledger that has kept its cut-off.
    pub ledger: Uuid,
    #[serde(serialize_with = "as_text", deserialize_with = "from_text")]
    pub cutoff: u64,
    /// The first seal of a chain has none, and covers every period up to its own.
    pub previous: Option<Hash>,
    pub members: BTreeMap<MemberId, Hash>,
    pub audit: AuditMark,
}

/// The audit log up to a cut-off's own entry, and that cut-off.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct AuditMark {
    #[serde(serialize_with = "as_text", deserialize_with = "from_text")]
    pub through: u64,
    pub hash: Hash,
}

fn as_text<S: Serializer>(number: &u64, to: S) -> Result<S::Ok, S::Error> {
    to.collect_str(number)
}

fn from_text<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
}

impl Contents {
    fn canonical(&self) -> Vec<u8> {
        let mut json = serde_json::to_value(self).expect("it is plain data");
        json.sort_all_objects();
        json.to_string().into_bytes()
    }

    /// What the next seal names, and what people compare.
    pub fn hash(&self) -> Hash {
        Hash::of(&self.canonical())
    }

    /// The cut-offs whose postings it covers.
    pub(crate) fn periods(&self) -> RangeInclusive<CutoffNumber> {
        CutoffNumber(self.previous.map_or(0, |_| self.cutoff))..=CutoffNumber(self.cutoff)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Seal {
    #[serde(flatten)]
    pub contents: Contents,
    #[serde(with = "hex")]
    signature: Vec<u8>,
}

impl Seal {
    pub(crate) fn sign(contents: Contents, signer: &DocumentSigner) -> Result<Self> {
        Ok(Self { signature: signer.sign(SIGNED_AS, &contents.canonical())?, contents })
    }

    pub(crate) fn is_signed_by(&self, signer: &DocumentVerifier) -> bool {
        signer.accepts(SIGNED_AS, &self.contents.canonical(), &self.signature)
    }

    pub fn load(path: &Path) -> Result<Self> {
        let text = fs_err::read(path)?;
        Self::parse(&config::text_of(&text))
            .with_context(|| format!("{} is not a seal", path.display()))
    }

    pub(crate) fn parse(text: &str) -> Result<Self> {
        let mut fields: Map<String, Value> = serde_json::from_str(text)?;
        let signature =
            hex::deserialize(fields.remove("signature").context("it has no signature")?)?;
        let contents: Contents = serde_json::from_value(fields.into())?;
        ensure!(contents.cutoff > 0, "the first cut-off is 1");
        Ok(Self { contents, signature })
    }

    /// Returns false, and writes nothing, if the file exists.
    pub(crate) fn create(&self, path: &Path) -> Result<bool> {
        Ok(config::create_public(path, &(serde_json::to_string_pretty(self)? + "\n"))?)
    }
}
