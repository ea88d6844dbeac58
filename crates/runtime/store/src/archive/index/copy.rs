//! Copies a peer's runs. They are a seventh of the packed archive's size, and need no merging, so a new replica can
//! tell new IDs from old ones long before it has the old records.
//!
//! Invariant: a run is given and taken only if all that it covers is confirmed, on both sides. It must follow
//! one of the chain's runs, or else replace the whole chain.

use std::io;
use std::ops::Range;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use ledger::ArchiveOffset;
use serde::{Deserialize, Serialize};

use super::Memtable;
use super::run::{Run, remove};
use crate::archive::Archive;
use crate::error::is_damage;
use crate::files::STEP_LEN;

/// The extension of the one run that is being copied, which a start keeps.
pub(super) const EXTENSION: &str = "copy";

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct RunOffer {
    pub(super) key: [u64; 2],
    pub(super) lineage: [u64; 2],
    pub span: Range<ArchiveOffset>,
    /// It is random, and so names the file.
    pub salt: u64,
    pub len: u64,
}

/// A peer's run, of which the first `len` bytes have arrived.
pub struct RunCopy {
    file: File,
    pub len: u64,
}

impl RunCopy {
    /// Takes at most one step. Its fsync leaves only that much for a crash to tear.
    pub fn push(&mut self, step: &[u8]) -> io::Result<()> {
        self.file.write_all_at(step, self.len)?;
        self.len += step.len() as u64;
        self.file.sync_data()
    }
}

impl Archive {
    /// The runs that a peer may copy, oldest first.
    pub fn offer_runs(&self) -> io::Result<Vec<RunOffer>> {
        let confirmed = self.confirmed();
        let mut offers = self.index.runs.read().map(Run::offer)?;
        offers.retain(|offer| offer.span.end <= confirmed);
        Ok(offers)
    }

    /// One step of a run's file. It is empty if the run is damaged, or has been merged since its offer.
    pub fn read_run(&self, salt: u64, from: u64) -> Vec<u8> {
        let read = |run: &Run| (run.salt() == salt).then(|| run.read_checked(from)).transpose();
        let steps = self.index.runs.read().map(read).inspect_err(|it| self.index.mark_corrupt(it));
        steps.unwrap_or_default().into_iter().flatten().next().unwrap_or_default()
    }

    /// The newest of a peer's runs that joins the index, if with those after it the index would grow.
    pub fn choose_run(&self, offers: &[RunOffer]) -> Option<RunOffer> {
        let (runs, confirmed) = (self.index.runs.read(), self.confirmed());
        let usable = &offers[..offers.partition_point(|offer| offer.span.end <= confirmed)];
        usable.last().filter(|last| last.span.end > self.index.through())?;
        usable.iter().rfind(|offer| runs.is_joined_by(offer)).cloned()
    }

    /// Goes on with an earlier copy of the same run, if there is one.
    pub fn begin_run_copy(&self, offer: &RunOffer) -> io::Result<RunCopy> {
        let path = self.index.runs.read().path_of_copy()?;
        let is_same = match Run::open(path.clone()) {
            Err(error) if !is_damage(&error) => return Err(error),
            earlier => earlier.is_ok_and(|run| run.salt() == offer.salt),
        };
        let file = File::options().write(true).create(true).truncate(!is_same).open(path)?;
        let whole_steps = file.metadata()?.len().saturating_sub(1) / STEP_LEN as u64;
        Ok(RunCopy { file, len: whole_steps * STEP_LEN as u64 })
    }

    /// Makes a whole copy the last run of the index. Returns false, and deletes the copy, if it is damaged or no
    /// longer joins.
    pub fn finish_run_copy(&self, copy: RunCopy) -> io::Result<bool> {
        let _maintenance = self.index_maintenance.lock();
        // The run may reach beyond the checkpoint, and a start trusts the segments under the whole index.
        self.sync(self.confirmed())?;
        let mut runs = self.index.runs.write();
        let adopted = runs.adopt(copy.file.path());
        *self.index.memtable.lock() = Memtable::after(runs.through(), Memtable::room());
        match adopted {
            Err(error) if !is_damage(&error) => Err(error),
            adopted => remove(copy.file.path()).map(|()| matches!(adopted, Ok(true))),
        }
    }

    pub fn abandon_run_copy(&self) -> io::Result<()> {
        remove(&self.index.runs.read().path_of_copy()?)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering;

    use ledger::{ArchiveBatch, PartitionId, Record};

    use super::*;
    use crate::archive::Runs;
    use crate::data_dir::DataDir;
    use crate::files::Reaper;

    /// A start takes the segments for durable as far as the index reaches.
    #[test]
    fn the_records_that_a_copied_run_covers_are_synced() {
        let mut batch = ArchiveBatch::at(ArchiveOffset(0));
        batch.push(&Record::Index([1; _]));
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [source, archive] = dirs.each_ref().map(|dir| {
            let (data_dir, partition) = (DataDir::unlocked(dir.path()), PartitionId(0));
            let runs = Runs::open(data_dir.index(partition), Reaper::start().unwrap()).unwrap();
            let archive = Archive::open(&data_dir, partition, ArchiveOffset(0), runs).unwrap();
            archive.append(&batch).map(|()| archive).unwrap()
        });
        assert!(source.store_index_through(batch.end()).unwrap());
        let offer = source.offer_runs().unwrap().remove(0);
        let mut copy = archive.begin_run_copy(&offer).unwrap();
        copy.push(&source.read_run(offer.salt, 0)).unwrap();
        assert!(archive.finish_run_copy(copy).unwrap());
        assert_eq!(archive.index.stored_through(), batch.end());
        assert_eq!(archive.synced.load(Ordering::SeqCst), batch.end().0);
    }
}
