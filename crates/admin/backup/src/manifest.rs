//! A backup's manifest. It names every file that a restore needs, so a restore never reads an
//! earlier manifest.

use std::collections::BTreeMap;

use config::{Certificate, DocumentSigner, DocumentVerifier, Policy, Serial};
use ledger::{ArchiveDigest, BackupCut};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use uuid::Uuid;

use crate::hash::{Sha256, from_hex, to_hex};
use crate::old_nodes::Address;
use crate::unsigned::{self, UNSIGNED_FORMAT};

pub const FORMAT: u64 = 4;
const SIGNED_AS: &str = "backup manifest";

/// Whose signature a manifest must have.
#[derive(Clone, Debug)]
pub enum Trust {
    Signer(DocumentVerifier),
    /// The signature is not checked, so damage is found and a forgery is not.
    Anyone,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Manifest {
    pub number: u32,
    pub cluster: Uuid,
    /// When the backup began, by the earlier of the ledger's clock and that of the machine that took
    /// it. The backup contains everything that was acknowledged before then.
    pub begun_at: String,
    /// The certificate that signed this. It is only a claim until the signature has been checked.
    /// It is `None` in the unsigned format.
    pub signer: Option<Serial>,
    /// The fingerprint of the placement key, which identifies a ledger even across restores.
    pub(crate) ledger: u32,
    /// The authority's roots, as PEM. The unsigned format has only its checksum.
    pub(crate) authority: String,
    /// Whether the cluster was a rehearsal, whose transfers were only for practice.
    pub(crate) is_of_rehearsal: bool,
    /// Whether the ledger had lost a history, and had yet to announce that. Transfers from before `begun_at`
    /// may then be missing too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub follows_a_loss: bool,
    /// Where the nodes were, for a restore to see that they have stopped.
    pub(crate) addresses: Vec<Address>,
    /// The certificates that the nodes presented, for a restore to revoke.
    pub(crate) nodes: Vec<Serial>,
    /// The certificates that the nodes had seen or the admin host knew of. They stay valid after a
    /// restore, so its operator must be able to list them.
    #[serde(default)]
    pub(crate) certificates: Vec<Certificate>,
    pub(crate) partitions: Vec<PartitionEntry>,
    /// The chain of backups that hold the records, from a full backup up to this one.
    #[serde(rename = "pieces")]
    pub(crate) increments: Vec<Increment>,
    pub(crate) policy: Policy,
    /// As in the cluster file. A restore from an older file would otherwise accept an abandoned ledger's keys.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) recoveries: BTreeMap<Uuid, Uuid>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct PartitionEntry {
    pub snapshot_checksum: String,
    pub archive_digest: ArchiveDigest,
}

/// The records in one backup's directory.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Increment {
    pub backup: u32,
    /// The offset at which these records end in each partition's archive.
    pub ends: Vec<u64>,
    /// The SHA-256 of each partition's file.
    pub hashes: Vec<String>,
}

impl Manifest {
    /// Returns the numbers of the earlier backups whose records this one needs.
    pub fn builds_on(&self) -> Vec<u32> {
        self.increments
            .iter()
            .map(|increment| increment.backup)
            .filter(|&backup| backup != self.number)
            .collect()
    }

    /// Returns the size of all the records that a restore reads.
    pub fn bytes(&self) -> u64 {
        self.increments.last().map_or(0, Increment::bytes)
    }

    /// Returns the size of the records in this backup's own directory.
    pub fn new_bytes(&self) -> u64 {
        self.bytes().saturating_sub(self.increments.iter().nth_back(1).map_or(0, Increment::bytes))
    }

    pub(crate) fn encode(&self, signer: &DocumentSigner) -> Result<String, config::Error> {
        let backup = json!(self);
        let text = backup.to_string();
        let (checksum, signature) = (Sha256::of(&text), signer.sign(SIGNED_AS, text.as_bytes())?);
        let file = json!({
            "format": FORMAT, "checksum": checksum, "signature": to_hex(&signature), "backup": backup
        });
        Ok(format!("{file:#}\n"))
    }

    #[expect(clippy::disallowed_methods, reason = "it refuses the manifest")]
    pub(crate) fn decode(bytes: &[u8], trust: &Trust) -> Result<Self, String> {
        let file: Value =
            serde_json::from_slice(bytes).map_err(|error| format!("it is damaged: {error}"))?;
        if file["format"] == UNSIGNED_FORMAT {
            return unsigned::decode(file, trust);
        }
        if file["format"] != FORMAT {
            return Err(format!(
                "it has format {}, and this program reads formats {UNSIGNED_FORMAT} and {FORMAT}",
                file["format"]
            ));
        }
        let manifest = Self::deserialize(&file["backup"]).ok().filter(Self::is_well_formed);
        let text = file["backup"].to_string();
        let manifest = manifest
            .filter(|_| file["checksum"] == Sha256::of(&text))
            .ok_or("it does not match its checksum")?;
        let claimed = manifest.signer.ok_or("it names no signer")?;
        let Trust::Signer(verifier) = trust else { return Ok(manifest) };
        let signature = file["signature"].as_str().and_then(from_hex).unwrap_or_default();
        let trusted = &verifier.certificate;
        if verifier.accepts(SIGNED_AS, text.as_bytes(), &signature) {
            Ok(manifest)
        } else if claimed == trusted.serial {
            Err("it does not match its signature, so it has been altered".into())
        } else {
            Err(format!(
                "it is not signed with the certificate {} of {}, and names {claimed} instead. If you \
                 trust that one, and its key has never been stolen, give its file with --signer",
                trusted.serial, trusted.identity
            ))
        }
    }

    pub(crate) fn checksum_of(&self, snapshot: &[u8]) -> String {
        if self.signer.is_some() { Sha256::of(snapshot) } else { unsigned::checksum(snapshot) }
    }

    pub(crate) fn has_authority(&self, pem: &str) -> bool {
        config::is_same_authority(&self.authority, pem)
            || self.signer.is_none() && self.authority == unsigned::checksum(pem)
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        let hashes = if self.signer.is_some() { self.partitions.len() } else { 0 };
        let is_whole =
            |it: &Increment| [it.ends.len(), it.hashes.len()] == [self.partitions.len(), hashes];
        let grows = |pair: &[Increment]| {
            pair[0].ends.iter().zip(&pair[1].ends).all(|(one, next)| one <= next)
        };
        !self.partitions.is_empty()
            && !self.increments.is_empty()
            && self.increments.iter().all(is_whole)
            && self.increments.windows(2).all(grows)
    }
}

impl PartitionEntry {
    pub fn of(snapshot: &BackupCut) -> Self {
        Self {
            snapshot_checksum: Sha256::of(snapshot.to_bytes()),
            archive_digest: snapshot.archive_digest(),
        }
    }
}

impl Increment {
    fn bytes(&self) -> u64 {
        self.ends.iter().sum()
    }
}
