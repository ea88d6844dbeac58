//! Puts a backup's old records where a cluster needs them: into object storage, for a restored cluster or in place
//! of a lost object, or into the gap in a node's archive.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use config::Cluster;
use ledger::{Partition, PartitionId, Record, Rules, Uploaded};
use objects::{Name, SEGMENT_LEN, Series};
use store::offline::Claim;

use crate::archive::Archive;
use crate::parallel::WorkerPool;
use crate::{BackupDirectory, Checked, Progress, Trust};

impl Checked {
    /// Uploads all but the newest records under the cluster's new ID, and raises the ledgers' watermarks.
    /// Returns each partition's uploads. No object of the old ledger is trusted.
    pub(crate) fn upload_old_records(
        &mut self,
        cluster: &Cluster,
        progress: Progress,
    ) -> Result<Vec<Vec<Uploaded>>> {
        let (Some(stores), Some(history)) = (server::open_stores(cluster, None)?, &cluster.history)
        else {
            return Ok(vec![Vec::new(); self.ledgers.len()]);
        };
        let share = history.keep_local.0 / self.ledgers.len() as u64;
        let job = |ledger: &Partition| {
            let old = ledger.archive_end().0.saturating_sub(share) / SEGMENT_LEN;
            let series = Series { ledger: cluster.id, partition: ledger.id().0 };
            (series, if ledger.rules() >= Rules::OBJECT_STORAGE { old } else { 0 })
        };
        let jobs: Vec<_> = self.ledgers.iter().map(job).zip(&self.archives).collect();
        let total = jobs.iter().map(|((_, segments), _)| segments * SEGMENT_LEN).sum();
        let upload = |((series, segments), archive): (_, &Archive), pool: &WorkerPool| {
            store::upload_segments(&stores, series, 0..segments, archive.batches_counted_by(pool))
        };
        let uploads =
            WorkerPool::new("uploading old records", total).run(jobs, progress, upload)?;
        for (ledger, uploads) in self.ledgers.iter_mut().zip(&uploads) {
            uploads.iter().for_each(|&it| ledger.note_upload(it));
        }
        Ok(uploads)
    }
}

impl BackupDirectory {
    /// Gives a stopped node the old records that it has yet to copy. Returns each partition that lacked some, with
    /// how many bytes it has got, or why it has got none.
    pub fn fill_gaps(
        &self,
        number: u32,
        trust: &Trust,
        data: &Path,
    ) -> Result<Vec<(PartitionId, Result<u64, store::offline::Unfilled>)>> {
        let has_data = store::offline::read(data)?.identity.is_some();
        ensure!(has_data, "{} holds no node's data; check --data", data.display());
        let (manifest, claim) = (self.manifest(number, trust)?, Claim::new(data)?);
        let fill = |gap: store::offline::OpenGap| {
            let partition = gap.partition;
            ensure!(
                partition.index() < manifest.partitions.len(),
                "this is another ledger's backup"
            );
            let archive = Archive::open(self, &manifest, partition)?.files_with(&gap.wanted());
            let filled = gap.fill(archive.batches().map(|batch| anyhow::Ok(batch?)))?;
            Ok((partition, filled.map(|()| gap.missing.end - gap.missing.start)))
        };
        claim.gaps()?.into_iter().map(fill).collect()
    }

    /// Gives each of the cluster's stores the object with this name, unless it has an intact one.
    pub fn upload_object(
        &self,
        number: u32,
        trust: &Trust,
        cluster: &Cluster,
        name: &str,
    ) -> Result<()> {
        let Name { series, segment } = name.parse().map_err(anyhow::Error::msg)?;
        let (manifest, partition) = (self.manifest(number, trust)?, PartitionId(series.partition));
        // Another ledger may have other records in that place, and no object is ever replaced. Only a
        // recovered ledger goes on using earlier ones' objects, and the cluster file may have missed a later.
        let is_inherited = manifest.cluster == cluster.id
            && series.ledger < cluster.id
            && cluster.origin.is_none();
        ensure!(
            manifest.cluster == series.ledger || is_inherited,
            "this is a backup of ledger {}; use one of the ledger in the object's name, or of one that was \
             recovered from it, with its cluster file",
            manifest.cluster
        );
        ensure!(partition.index() < manifest.partitions.len(), "the backup has no such partition");
        let stores = server::open_stores(cluster, None)?
            .context("the cluster file names no object store")?;
        let start = segment * SEGMENT_LEN;
        let wanted = start.saturating_sub(Record::LEN_MAX as u64)..start + SEGMENT_LEN;
        // The files are read to their ends, where their hashes are checked, before anything is uploaded.
        let archive = Archive::open(self, &manifest, partition)?.files_with(&wanted);
        let is_wanted =
            |it: &ledger::ArchiveBatch| it.start.0 < wanted.end && it.end().0 > wanted.start;
        let batches = archive.batches().filter(|it| it.as_ref().map_or(true, is_wanted));
        let batches = batches.collect::<Result<Vec<_>, _>>()?.into_iter().map(anyhow::Ok);
        let uploads = store::upload_segments(&stores, series, segment..segment + 1, batches)?;
        ensure!(!uploads.is_empty(), "the backup ends before that object does; use a later one");
        Ok(())
    }
}
