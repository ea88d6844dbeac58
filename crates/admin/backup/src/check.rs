//! Checks a backup offline, by making of it the very ledger that a restore would start from.
//!
//! Every byte passes a checksum, the snapshots must be of one cut.
//! Then the same proof as for a live replica shows that balances follow from postings,
//! that every transfer has both its legs and its decision, and that all adds up to zero.

use anyhow::Result;
use ledger::{AuditLog, Evidence, Legs, Partition, PartitionId, Proof, Rebuild};
use serde::Serialize;

use crate::archive::Archive;
use crate::crew::Crew;
use crate::{BackupDirectory, Defect, Manifest, Progress};

/// A backup that is sound, as a ledger in memory.
pub struct Checked {
    pub manifest: Manifest,
    pub contents: Contents,
    pub(crate) ledgers: Vec<Partition>,
    pub(crate) archives: Vec<Archive>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Contents {
    pub accounts: u64,
    /// Settled or declined.
    pub transfers: u64,
    pub postings: u64,
    pub cutoffs: u64,
    pub audit_entries: u64,
    pub revocations: u64,
}

impl BackupDirectory {
    /// Whatever is wrong with the backup itself is a [`Defect`].
    pub fn check(&self, number: u32, progress: Progress) -> Result<Checked> {
        let manifest = self.manifest(number)?;
        let whole = |what: String| Defect::new(&self.place(number).0, what);
        let ids = || (0..manifest.partitions.len() as u16).map(PartitionId);
        let archives =
            ids().map(|id| Archive::open(self, &manifest, id)).collect::<Result<Vec<_>, _>>()?;

        let revive =
            |id: PartitionId, crew: &Crew| self.revive(&manifest, id, &archives[id.index()], crew);
        let revived =
            Crew::new("reading records", manifest.bytes()).run(ids(), progress, revive)?;
        let (ledgers, decided): (Vec<_>, Vec<u64>) = revived.into_iter().unzip();
        if ledgers.iter().any(|ledger| ledger.epoch() != ledgers[0].epoch()) {
            return Err(whole("the partitions' saved states are from different cuts".into()).into());
        }

        let jobs = ledgers.iter().map(Partition::image).zip(&archives);
        let prove =
            |(image, archive), crew: &Crew| prove(Proof::begin(image, || {}), archive, crew);
        let evidence =
            Crew::new("proving balances", manifest.bytes()).run(jobs, progress, prove)?;
        judge(&evidence).map_err(whole)?;

        let register = ledgers[AuditLog::ADMIN_PARTITION.index()].audit_log();
        let contents = Contents {
            accounts: evidence.iter().map(|it| it.accounts).sum(),
            transfers: decided.iter().sum(),
            postings: evidence.iter().map(|it| it.postings).sum(),
            cutoffs: register.cutoff(None).map_or(0, |latest| latest.number.0),
            audit_entries: register.entries_after(0).count() as u64,
            revocations: manifest.policy.revoked.len() as u64,
        };
        Ok(Checked { manifest, contents, ledgers, archives })
    }

    /// Also counts the decisions.
    fn revive(
        &self,
        manifest: &Manifest,
        id: PartitionId,
        archive: &Archive,
        crew: &Crew,
    ) -> Result<(Partition, u64)> {
        let defect = |why| Defect::new(&self.place(manifest.number).snapshot(id), why);
        let (mut revival, mut decided) = (Rebuild::new(self.snapshot(manifest, id)?), 0);
        for batch in archive.batches() {
            let batch = batch?;
            revival.read(&batch.bytes).map_err(defect)?;
            decided += batch.decisions.len() as u64;
            crew.advance(batch.bytes.len())?;
        }
        Ok((revival.finish().map_err(defect)?, decided))
    }
}

fn prove(mut proof: Proof, archive: &Archive, crew: &Crew) -> Result<Evidence> {
    while let Some(wanted) = proof.wanted() {
        let bytes = archive.read(wanted)?;
        proof.read(&bytes).map_err(|damaged| archive.damage(damaged.0))?;
        crew.advance(bytes.len())?;
    }
    Ok(proof.finish())
}

fn judge(evidence: &[Evidence]) -> Result<(), String> {
    let mut legs = Legs::default();
    for Evidence { partition, discrepancies, legs: share, .. } in evidence {
        discrepancies
            .first()
            .map_or(Ok(()), |flaw| Err(format!("in partition {}, {flaw}", partition.0)))?;
        legs.merge(share);
    }
    match (legs.unmatched.remainder().or(legs.undecided.remainder()), legs.net) {
        (Some(payers), _) => Err(format!("a transfer lacks a leg or its decision, from {payers}")),
        (None, 0) => Ok(()),
        (None, net) => Err(format!("the balances add up to {net}, not to zero")),
    }
}
