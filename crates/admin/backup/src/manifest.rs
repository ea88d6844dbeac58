//! A backup's manifest. It names every file that a restore needs, so a restore never reads an
//! earlier manifest.

use config::{Policy, Serial};
use ledger::{ArchiveDigest, BackupCut};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use crate::old_nodes::Address;

const FORMAT: u64 = 2;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Manifest {
    pub number: u32,
    pub cluster: Uuid,
    /// When the backup began, by the clock of the machine that took it. The backup contains
    /// everything that was acknowledged before then.
    pub begun_at: String,
    /// The fingerprint of the placement key, which identifies a ledger even across restores.
    pub(crate) ledger: u32,
    /// The authority's certificate, as PEM.
    pub(crate) authority: String,
    /// Where the nodes were, for a restore to see that they have stopped.
    pub(crate) addresses: Vec<Address>,
    /// The certificates that the nodes presented, for a restore to revoke.
    pub(crate) nodes: Vec<Serial>,
    pub(crate) partitions: Vec<PartitionEntry>,
    /// The chain of backups that hold the records, from a full backup up to this one.
    #[serde(rename = "pieces")]
    pub(crate) increments: Vec<Increment>,
    pub(crate) policy: Policy,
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

    pub(crate) fn encode(&self) -> String {
        let backup = json!(self);
        format!(
            "{:#}\n",
            json!({ "format": FORMAT, "checksum": checksum(backup.to_string()), "backup": backup })
        )
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, String> {
        let file: Value =
            serde_json::from_slice(bytes).map_err(|error| format!("it is damaged: {error}"))?;
        if file["format"] != FORMAT {
            return Err(format!(
                "it has format {}, and this program reads format {FORMAT}",
                file["format"]
            ));
        }
        let manifest = Self::deserialize(&file["backup"]).ok().filter(Self::is_well_formed);
        let is_sound = file["checksum"] == checksum(file["backup"].to_string());
        manifest.filter(|_| is_sound).ok_or_else(|| "it does not match its checksum".to_owned())
    }

    fn is_well_formed(&self) -> bool {
        let is_whole = |increment: &Increment| increment.ends.len() == self.partitions.len();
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
            snapshot_checksum: checksum(snapshot.to_bytes()),
            archive_digest: snapshot.archive_digest(),
        }
    }
}

impl Increment {
    fn bytes(&self) -> u64 {
        self.ends.iter().sum()
    }
}

pub(crate) fn checksum(bytes: impl AsRef<[u8]>) -> String {
    format!("{:016x}", xxh3_64(bytes.as_ref()))
}
