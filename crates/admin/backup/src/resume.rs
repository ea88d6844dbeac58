//! The note that lets an interrupted backup keep the records that it had copied.
//!
//! The next run signs whatever it keeps. Without a signed note of what was copied, anyone who can
//! write to the directory could have forged records signed, by leaving them there.

use std::io::Write;
use std::path::Path;

use anyhow::Result;
use config::DocumentSigner;
use ledger::{ArchiveDigest, ArchiveOffset, PartitionId};

use crate::archive::Archive;
use crate::directory::{Subdirectory, adopt_draft, create};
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

    /// The records must have been synced. After a failed fsync Linux keeps them readable without
    /// writing them, and the next run would keep them and report success.
    ///
    /// The note itself is not synced. If it is lost, the file is merely copied again.
    pub fn note(&self, subdirectory: &Subdirectory, signer: &DocumentSigner) -> Result<()> {
        let signature = to_hex(&signer.sign(KIND, self.claim().as_bytes())?);
        let path = subdirectory.progress(self.partition);
        let draft = path.with_extension("draft");
        create(&draft)?.write_all(format!("{} {signature}", self.end.0).as_bytes())?;
        adopt_draft(&path)
    }

    /// Returns the state after the records that this signer has noted, if they are still there and
    /// do not go beyond `limit`.
    #[expect(clippy::disallowed_methods, reason = "what cannot be read is copied again")]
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

#[expect(clippy::disallowed_methods, reason = "what cannot be read is copied again")]
fn read_note(path: &Path) -> Option<(u64, Vec<u8>)> {
    let text = std::fs::read_to_string(path).ok()?;
    let (end, signature) = text.split_once(' ')?;
    Some((end.parse().ok()?, from_hex(signature)?))
}

#[cfg(test)]
pub(crate) mod tests {
    use config::{Cluster, NodePlan, Site};
    use ledger::{ArchiveBatch, Record};

    use super::*;

    pub(crate) fn new_cluster(dir: &Path) -> Cluster {
        let plan = |name: &str| NodePlan {
            name: name.into(),
            site: name[..1].parse().unwrap_or(Site::Witness),
            api: format!("{name}:7400"),
            peer: format!("{name}:7401"),
        };
        let plans = ["a1", "a2", "a3", "b1", "b2", "b3", "witness"].map(plan).into();
        Cluster::create(&dir.join("cluster.json"), 1.try_into().unwrap(), plans).unwrap()
    }

    fn signer_of_a_new_cluster(dir: &Path) -> DocumentSigner {
        DocumentSigner::load(&new_cluster(dir).operator).unwrap()
    }

    #[test]
    fn an_interrupted_backup_keeps_only_records_that_its_own_signer_has_noted() {
        let dir = tempfile::tempdir().unwrap();
        let [ours, forger] =
            ["ours", "forger"].map(|it| signer_of_a_new_cluster(&dir.path().join(it)));
        let partial = Subdirectory(dir.path().into());
        let nothing = Copied::nothing(PartitionId(0), Default::default());
        // Every record has a valid checksum, as a forger's would.
        let leave_records = |content| {
            let (mut batch, mut copied) = (ArchiveBatch::default(), nothing.clone());
            batch.push(&Record::Index(std::array::from_fn(|_| content)));
            std::fs::write(partial.records(PartitionId(0)), &batch.bytes).unwrap();
            copied.add(&batch.bytes);
            copied
        };
        let kept = || Some(nothing.clone().resumed(&partial, &ours, ArchiveOffset(1_000))?.end);

        let copied = leave_records(1);
        assert_eq!(kept(), None, "there is no note");
        copied.note(&partial, &ours).unwrap();
        assert_eq!(kept(), Some(copied.end));
        let forged = leave_records(2);
        assert_eq!(kept(), None, "the note is of other records");
        forged.note(&partial, &forger).unwrap();
        assert_eq!(kept(), None, "the note is the forger's");
    }
}
