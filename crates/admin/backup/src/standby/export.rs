//! Gives a standby's newest cut to a recovery of its ledger. No step changes a cut or a record.

use anyhow::{Context, Result, bail};
use ledger::ArchiveOffset;

use super::promotion::has_lost_answers;
use super::{Candidate, Exported, Halt, Machines, Place, Step};

impl Machines<'_> {
    /// Fails if the standby knows something that the survivors' history cannot be joined to.
    pub fn ensure_continues_its_ledger(&self) -> Result<()> {
        for (name, found) in &self.found {
            if found.is_converted {
                bail!(
                    "{name} of the standby has been promoted, so a recovery would make a second ledger. Keep the \
                     survivors off, and finish `meridian standby promote`"
                );
            } else if let Some(Halt::Replaced(by)) = found.halt {
                bail!(
                    "{name} of the standby has heard that ledger {by} has replaced this one; get the current cluster \
                     file. If nothing is left of that ledger, promote the standby"
                );
            } else if has_lost_answers(found) {
                bail!(
                    "{name} of the standby has answers that the ledger's history lacks, and only a promotion keeps \
                     them. Switch the survivors off, and run `meridian standby promote`"
                );
            }
        }
        Ok(())
    }

    /// Has the machine with the newest cut check its books, and write its accounts to files. That stops it. It also
    /// reads each partition's records from its offset in `starts`, which may lie before those that the books need. If it
    /// proves damaged, the next is tried.
    pub fn export(&mut self, starts: &[ArchiveOffset]) -> Result<Candidate> {
        loop {
            let machine = self.candidate()?.machine;
            let found = (self.perform)(&machine, &Step::Export);
            let found = found.with_context(|| format!("on {machine} of the standby"))?;
            if let Some(damage) = found.damage {
                self.damaged.insert(machine, damage);
                continue;
            }
            self.found.insert(machine.clone(), found);
            self.check_records(&machine, starts.to_vec())?;
            let candidate = self.candidate()?;
            if candidate.machine == machine {
                return Ok(candidate);
            }
        }
    }

    /// Gives `take` the whole of that export in turn, with each partition's records from its offset in `starts`.
    pub fn read_export(
        &self,
        machine: &str,
        starts: &[ArchiveOffset],
        mut take: impl FnMut(&[Place], &[Exported]) -> Result<()>,
    ) -> Result<()> {
        let mut places = Vec::from_iter(starts.iter().map(|&records| Place { image: 0, records }));
        loop {
            let found = (self.perform)(machine, &Step::ReadExport(places.clone()));
            let exported = found.with_context(|| format!("on {machine} of the standby"))?.exported;
            let mut parts = exported.iter().map(Exported::parts);
            if parts.all(|(image, records)| image.is_empty() && records.is_empty()) {
                return Ok(());
            }
            take(&places, &exported)?;
            for (place, (image, records)) in
                places.iter_mut().zip(exported.iter().map(Exported::parts))
            {
                place.image += image.len() as u64;
                place.records.0 += records.len() as u64;
            }
        }
    }
}
