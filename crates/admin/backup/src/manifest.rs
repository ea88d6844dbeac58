//! What one backup consists of. It names every file that a restore needs, so no earlier manifest
//! is.

use config::{Policy, Serial};
use ledger::{ArchiveDigest, BackupCut};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

const FORMAT: u64 = 1;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Manifest {
    pub number: u32,
    pub cluster: Uuid,
    /// It holds all that was acknowledged before this instant, by the clock of the machine that
    /// took it.
    pub begun_at: String,
    /// The fingerprint of the placement key, which a ledger keeps through restores.
    pub(crate) ledger: u32,
    /// The checksum of the authority's certificate.
    pub(crate) authority: String,
    /// The certificates that the nodes presented, for a restore to revoke.
    pub(crate) nodes: Vec<Serial>,
    pub(crate) partitions: Vec<Part>,
    /// From a full backup to this one.
    pub(crate) pieces: Vec<Piece>,
    pub(crate) policy: Policy,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Part {
    pub snapshot_checksum: String,
    pub archive_digest: ArchiveDigest,
}

/// The records in one backup's directory.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Piece {
    pub backup: u32,
    /// Where they end in each partition's archive.
    pub ends: Vec<u64>,
}

impl Manifest {
    /// The earlier backups whose records it needs.
    pub fn builds_on(&self) -> Vec<u32> {
        self.pieces
            .iter()
            .map(|piece| piece.backup)
            .filter(|&backup| backup != self.number)
            .collect()
    }

    /// Of all the records that a restore reads.
    pub fn bytes(&self) -> u64 {
        self.pieces.last().map_or(0, Piece::bytes)
    }

    /// Of those in its own directory.
    pub fn new_bytes(&self) -> u64 {
        self.bytes().saturating_sub(self.pieces.iter().nth_back(1).map_or(0, Piece::bytes))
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
        let is_whole = |piece: &Piece| piece.ends.len() == self.partitions.len();
        let grows =
            |pair: &[Piece]| pair[0].ends.iter().zip(&pair[1].ends).all(|(one, next)| one <= next);
        !self.partitions.is_empty()
            && !self.pieces.is_empty()
            && self.pieces.iter().all(is_whole)
            && self.pieces.windows(2).all(grows)
    }
}

impl Part {
    pub fn of(snapshot: &BackupCut) -> Self {
        Self {
            snapshot_checksum: checksum(snapshot.to_bytes()),
            archive_digest: snapshot.archive_digest(),
        }
    }
}

impl Piece {
    fn bytes(&self) -> u64 {
        self.ends.iter().sum()
    }
}

pub(crate) fn checksum(bytes: impl AsRef<[u8]>) -> String {
    format!("{:016x}", xxh3_64(bytes.as_ref()))
}
