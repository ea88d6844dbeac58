//! The note that lets an interrupted backup keep the records that it had copied.
//!
//! The next run signs whatever it keeps. Without a signed note of what was copied, anyone who can
//! write to the directory could have forged records signed, by leaving them there.

use std::path::Path;

use anyhow::Result;
use config::DocumentSigner;
use ledger::{ArchiveDigest, ArchiveOffset, PartitionId};

use crate::archive::Archive;
use crate::directory::Subdirectory;
use crate::hash::{Sha256, from_hex, to_hex};

const KIND: &str = "backup progress";

/// How far one partition's records have been copied.
#[derive(Clone)]
pub(crate) struct Copied {
    partition: PartitionId,
    /// Where in the archive this backup's file begins, and where it ends so far.
    from: u64,
    pub end: ArchiveOffset,
    /// Of the whole archive up to `end`.
    pub digest: ArchiveDigest,
    /// Of this backup's file.
    pub hash: Sha256,
}

impl Copied {
    pub fn nothing(partition: PartitionId, (from, digest): (u64, ArchiveDigest)) -> Self {
        Self { partition, from, end: ArchiveOffset(from), digest, hash: Sha256::new() }
    }

    pub fn add(&mut self, records: &[u8]) {
        self.end.0 += records.len() as u64;
        self.digest = self.digest.after(records);
        self.hash.update(records);
    }

    pub fn len(&self) -> u64 {
        self.end.0 - self.from
    }

    /// The note is not synced. If it is lost, the file is merely copied again.
    pub fn note(&self, subdirectory: &Subdirectory, signer: &DocumentSigner) -> Result<()> {
        let signature = to_hex(&signer.sign(KIND, self.claim().as_bytes())?);
        let path = subdirectory.progress(self.partition);
        let draft = path.with_extension("draft");
        fs_err::write(&draft, format!("{} {signature}", self.end.0))?;
        Ok(fs_err::rename(draft, path)?)
    }

    /// Returns the state after the records that this signer has noted, if they are still there and
    /// do not go beyond `limit`.
    pub fn resumed(
        mut self,
        subdirectory: &Subdirectory,
        signer: &DocumentSigner,
        limit: ArchiveOffset,
    ) -> Option<Self> {
        let (end, signature) = read_note(&subdirectory.progress(self.partition))?;
        let end = Some(end).filter(|end| (self.from..=limit.0).contains(end))?;
        for batch in
            Archive::of_file(subdirectory.records(self.partition), self.from..end).batches()
        {
            self.add(&batch.ok()?.bytes);
        }
        signer.verifier.accepts(KIND, self.claim().as_bytes(), &signature).then_some(self)
    }

    fn claim(&self) -> String {
        format!("{} {} {}", self.partition.0, self.from, self.hash.so_far())
    }
}

fn read_note(path: &Path) -> Option<(u64, Vec<u8>)> {
    let text = std::fs::read_to_string(path).ok()?;
    let (end, signature) = text.split_once(' ')?;
    Some((end.parse().ok()?, from_hex(signature)?))
}
