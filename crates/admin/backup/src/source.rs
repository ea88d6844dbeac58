//! The running cluster, as a backup reads it: from one node for as long as that obliges, and then
//! from the next.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use client::{BackupLine, Endpoint};
use ledger::{ArchiveBatch, ArchiveOffset, AuditLog, BackupCut, CutTag, PartitionId};
use tokio::runtime::Handle;

use crate::Progress;

/// A cut takes milliseconds. After this it was lost, or overtaken by another, and a new one is
/// asked for.
const CUT_PATIENCE: Duration = Duration::from_secs(1);
const ROUND_GAP: Duration = Duration::from_millis(100);
/// One replica may be damaged where it is asked, but not so many.
const DENIALS_MAX: usize = 3;

/// The archive of the cluster does not go on from what has been copied.
#[derive(Debug, thiserror::Error)]
#[error("the records of partition {} do not lead to its snapshot; run `meridian verify`", .0.0)]
pub(crate) struct OtherHistory(pub PartitionId);

pub(crate) struct Source {
    runtime: Handle,
    lines: Vec<BackupLine>,
    current: usize,
    patience: Duration,
}

impl Source {
    pub fn new(runtime: Handle, nodes: &[Endpoint], first: usize, patience: Duration) -> Self {
        Self {
            runtime,
            lines: nodes.iter().cloned().map(BackupLine::new).collect(),
            current: first,
            patience,
        }
    }

    /// Every partition's snapshot of a cut that holds all that was acknowledged before this call.
    pub fn cut(&mut self, progress: Progress) -> Result<Vec<BackupCut>> {
        let started = Instant::now();
        loop {
            let trouble = match self.try_cut() {
                Ok(cut) => return Ok(cut),
                // Waiting does not cure a cluster file that names an old ledger.
                Err(trouble) if trouble.is::<config::Error>() => return Err(trouble),
                Err(trouble) => trouble,
            };
            ensure!(
                started.elapsed() < self.patience,
                trouble.context("the cluster makes no cut; see `meridian status`")
            );
            progress(&format!("waiting for a cut: {trouble}"));
            // A node that is cut off from the others takes the request, and cannot pass it on.
            self.current = rand::random_range(0..self.lines.len());
            sleep(ROUND_GAP);
        }
    }

    fn try_cut(&mut self) -> Result<Vec<BackupCut>> {
        let tag = CutTag(rand::random());
        self.insist(CUT_PATIENCE, async |line| Ok(line.begin_cut(tag).await?))?;
        let keeper = self.snapshot(AuditLog::ADMIN_PARTITION, |snapshot| snapshot.tag() == tag)?;
        let (partitions, cut) = (keeper.placement().all(), keeper.epoch());
        let others =
            partitions.skip(1).map(|it| self.snapshot(it, |snapshot| snapshot.epoch() == cut));
        std::iter::once(Ok(keeper)).chain(others).collect()
    }

    fn snapshot(
        &mut self,
        partition: PartitionId,
        is_wanted: impl Fn(&BackupCut) -> bool,
    ) -> Result<BackupCut> {
        self.insist(CUT_PATIENCE, async |line| {
            let snapshot = BackupCut::from_bytes(&line.snapshot(partition).await?)?;
            ensure!(
                is_wanted(&snapshot),
                "its partition {} has had no part in the cut",
                partition.0
            );
            Ok(snapshot)
        })
    }

    /// At least one sound record, and none beyond `to`.
    pub fn records(
        &mut self,
        partition: PartitionId,
        from: ArchiveOffset,
        to: ArchiveOffset,
    ) -> Result<ArchiveBatch> {
        let mut denials = 0;
        let batch = self.insist(self.patience, async |line| {
            let bytes = line.records(partition, from..to).await?;
            let batch = Some(store::sound_records(from, bytes)).filter(|batch| batch.end() > from);
            denials += usize::from(batch.is_none());
            ensure!(
                batch.is_some() || denials > DENIALS_MAX,
                "it has no sound record at byte {}",
                from.0
            );
            Ok(batch)
        });
        batch
            .map_err(|it| {
                it.context(format!("no node gives the archive of partition {}", partition.0))
            })?
            .ok_or_else(|| anyhow!(OtherHistory(partition)))
    }

    /// Goes round the nodes until one obliges. It gives up only at the end of a round.
    fn insist<T>(
        &mut self,
        patience: Duration,
        mut ask: impl AsyncFnMut(&mut BackupLine) -> Result<T>,
    ) -> Result<T> {
        let (started, mut troubles) = (Instant::now(), BTreeMap::new());
        loop {
            for _ in 0..self.lines.len() {
                self.current %= self.lines.len();
                let line = &mut self.lines[self.current];
                match self.runtime.block_on(ask(line)) {
                    Ok(answer) => return Ok(answer),
                    Err(trouble) => {
                        troubles.insert(self.current, format!("{}: {trouble}", line.node.name))
                    }
                };
                if let Some(change) = line.node.ledger.change() {
                    bail!(config::Error::LedgerChanged(change));
                }
                self.current += 1;
            }
            if started.elapsed() >= patience {
                bail!(troubles.into_values().collect::<Vec<_>>().join("; "));
            }
            sleep(ROUND_GAP);
        }
    }
}
