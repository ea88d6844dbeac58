//! Reads from the running cluster for a backup. It uses one node until that node fails, and then
//! moves to the next.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use client::{BackupClient, Endpoint};
use ledger::{ArchiveBatch, ArchiveOffset, AuditLog, BackupCut, CutTag, PartitionId};
use tokio::runtime::Handle;

use crate::Progress;
use crate::turns::{RETRY_PAUSE, Turns};

/// A cut normally takes milliseconds. After this long, the request is assumed to have been lost or
/// superseded by another cut, and a new one is requested.
const CUT_TIMEOUT: Duration = Duration::from_secs(1);
/// How many times nodes may report no valid record at an offset before the backup concludes that
/// the histories differ. One replica may be damaged there, but this many are unlikely to be.
const MISSES_MAX: usize = 3;

/// The error for a cluster whose archive does not continue from the records that were already
/// copied.
#[derive(Debug, thiserror::Error)]
#[error("the records of partition {} do not match its snapshot; run `meridian verify`", .0.0)]
pub(crate) struct OtherHistory(pub PartitionId);

pub(crate) struct Source {
    runtime: Handle,
    clients: Vec<BackupClient>,
    turns: Turns,
    timeout: Duration,
}

impl Source {
    pub fn new(runtime: Handle, nodes: &[Endpoint], turns: Turns, timeout: Duration) -> Self {
        Self {
            runtime,
            clients: nodes.iter().cloned().map(BackupClient::new).collect(),
            turns,
            timeout,
        }
    }

    /// Returns every partition's snapshot of one cut. Everything that was acknowledged before this
    /// call has committed in that cut.
    pub fn cut(&mut self, progress: Progress) -> Result<Vec<BackupCut>> {
        let started = Instant::now();
        loop {
            let error = match self.try_cut() {
                Ok(cut) => return Ok(cut),
                // Retrying cannot help if the cluster file names an old ledger.
                Err(error) if error.is::<config::Error>() => return Err(error),
                Err(error) => error,
            };
            ensure!(
                started.elapsed() < self.timeout,
                error.context("the cluster did not make a backup cut; see `meridian status`")
            );
            progress(&format!("waiting for a cut: {error}"));
            // Try another node, because one that is cut off from the others accepts the request but
            // cannot forward it.
            self.turns.begin_at_random();
            sleep(RETRY_PAUSE);
        }
    }

    fn try_cut(&mut self) -> Result<Vec<BackupCut>> {
        let tag = CutTag(rand::random());
        self.try_each_node(CUT_TIMEOUT, CUT_TIMEOUT, async |client| {
            Ok(client.begin_cut(tag).await?)
        })?;
        let admin = self.snapshot(AuditLog::ADMIN_PARTITION, |snapshot| snapshot.tag() == tag)?;
        let (partitions, cut) = (admin.placement().all(), admin.epoch());
        let others =
            partitions.skip(1).map(|it| self.snapshot(it, |snapshot| snapshot.epoch() == cut));
        std::iter::once(Ok(admin)).chain(others).collect()
    }

    fn snapshot(
        &mut self,
        partition: PartitionId,
        is_wanted: impl Fn(&BackupCut) -> bool,
    ) -> Result<BackupCut> {
        self.try_each_node(CUT_TIMEOUT, CUT_TIMEOUT, async |client| {
            let snapshot = BackupCut::from_bytes(&client.snapshot(partition).await?)?;
            ensure!(
                is_wanted(&snapshot),
                "its replica of partition {} has not reached the cut",
                partition.0
            );
            Ok(snapshot)
        })
    }

    /// Fetches at least one valid record that starts at `from`, and none beyond `to`.
    pub fn records(
        &mut self,
        partition: PartitionId,
        from: ArchiveOffset,
        to: ArchiveOffset,
    ) -> Result<ArchiveBatch> {
        let mut misses = 0;
        let batch = self.try_each_node(Duration::ZERO, self.timeout, async |client| {
            let bytes = client.records(partition, from..to).await?;
            let batch = Some(store::sound_records(from, bytes)).filter(|batch| batch.end() > from);
            misses += usize::from(batch.is_none());
            ensure!(
                batch.is_some() || misses > MISSES_MAX,
                "it has no sound record at byte {}",
                from.0
            );
            Ok(batch)
        });
        batch
            .map_err(|it| {
                it.context(format!("no node could serve the archive of partition {}", partition.0))
            })?
            .ok_or_else(|| anyhow!(OtherHistory(partition)))
    }

    /// Asks each node at most once, because the backup is sound whether or not one hears of it.
    pub fn finish(&mut self, tag: CutTag) -> Result<()> {
        self.try_each_node(Duration::ZERO, Duration::ZERO, async |client| {
            Ok(client.finish(tag).await?)
        })
    }

    /// See [`Turns::try_each`].
    fn try_each_node<T>(
        &mut self,
        patience: Duration,
        timeout: Duration,
        mut ask: impl AsyncFnMut(&mut BackupClient) -> Result<T>,
    ) -> Result<T> {
        self.turns.try_each(patience, timeout, |node| {
            let client = &mut self.clients[node];
            self.runtime.block_on(ask(client)).map_err(|error| match client.node.ledger.change() {
                Some(change) => anyhow!(config::Error::LedgerChanged(change)),
                None => anyhow!("{}: {error}", client.node.name),
            })
        })
    }
}
