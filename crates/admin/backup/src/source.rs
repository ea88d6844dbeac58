//! Reads from the running cluster for a backup or a standby. It uses one node until that node fails, and
//! then moves to the next.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use client::{BackupClient, Endpoint};
use ledger::{ArchiveBatch, ArchiveOffset, AuditLog, BackupCut, CutTag, Epoch, PartitionId};
use tokio::runtime::Handle;

use crate::Progress;
use crate::turns::{RETRY_PAUSE, Turns};

/// A cut normally takes milliseconds. After this long, the request is assumed to have been lost or
/// superseded by another cut, and a new one is requested.
const CUT_TIMEOUT: Duration = Duration::from_secs(1);
/// How often one attempt goes over to a later cut.
const ADOPTIONS_MAX: usize = 8;
/// How many nodes must report no valid record at an offset before the backup concludes that the
/// histories differ. One replica may be damaged there.
const MISSES_MIN: usize = 2;
/// How long a standby waits for one node before it turns to the next. The wait grows for a slow link.
const ATTEMPT_TIMEOUT_MIN: Duration = Duration::from_millis(450);
const ATTEMPT_TIMEOUT_MAX: Duration = Duration::from_secs(30);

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
    /// Only a standby has one. A backup is in no hurry, and leaves that to its client.
    attempt_timeout: Option<Duration>,
}

impl Source {
    pub fn new(runtime: Handle, nodes: &[Endpoint], turns: Turns, timeout: Duration) -> Self {
        Self {
            runtime,
            clients: nodes.iter().cloned().map(BackupClient::new).collect(),
            turns,
            timeout,
            attempt_timeout: None,
        }
    }

    /// A standby's source, which asks the node in place `first` first, and each node at least once.
    pub fn of_standby(runtime: Handle, nodes: &[Endpoint], first: usize) -> Self {
        Self {
            runtime,
            clients: nodes.iter().cloned().map(BackupClient::of_standby).collect(),
            turns: Turns::new(vec![true; nodes.len()], first % nodes.len()),
            timeout: CUT_TIMEOUT,
            attempt_timeout: Some(ATTEMPT_TIMEOUT_MIN),
        }
    }

    /// Returns the epoch of a standby's cut that was made after this call began.
    pub fn make_cut(&mut self) -> Result<Epoch> {
        self.try_each_node(Duration::ZERO, Duration::ZERO, async |client| {
            Ok(client.make_cut().await?)
        })
    }

    /// Returns the partition's part of that cut.
    pub fn part(&mut self, partition: PartitionId, epoch: Epoch) -> Result<BackupCut> {
        self.try_each_node(Duration::ZERO, Duration::ZERO, async |client| {
            let part = BackupCut::from_bytes(&client.part(partition, epoch).await?)?;
            ensure!((part.partition(), part.epoch()) == (partition, epoch), "it sent another cut");
            Ok(part)
        })
    }

    /// Returns every partition's snapshot of one cut. Everything that was acknowledged before this
    /// call has committed in that cut.
    pub fn cut(
        &mut self,
        operator: ledger::OperatorName,
        progress: Progress,
    ) -> Result<Vec<BackupCut>> {
        let (started, mut tag) = (Instant::now(), CutTag(rand::random()).marked_by(operator));
        loop {
            tag = tag.of_next_attempt();
            let error = match self.try_cut(tag) {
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
            // Two backups that ask in step would keep replacing each other's cuts.
            sleep(RETRY_PAUSE * rand::random_range(1..=10));
        }
    }

    fn try_cut(&mut self, tag: CutTag) -> Result<Vec<BackupCut>> {
        self.try_each_node(CUT_TIMEOUT, CUT_TIMEOUT, async |client| {
            Ok(client.begin_cut(tag).await?)
        })?;
        let admin = self.snapshot(AuditLog::ADMIN_PARTITION, |snapshot| snapshot.tag() == tag)?;
        let partitions = admin.placement().all().collect::<Vec<_>>();
        gather(&partitions, admin, BackupCut::epoch, |partition, cut| {
            self.snapshot(partition, |snapshot| snapshot.epoch() >= cut)
        })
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
        let mut misses = Misses::default();
        let batch = self.try_each_node(Duration::ZERO, self.timeout, async |client| {
            let bytes = client.records(partition, from..to).await?;
            let batch = Some(store::sound_records(from, bytes)).filter(|batch| batch.end() > from);
            ensure!(
                batch.is_some() || misses.show_another_history(&client.node.name),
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
            let attempt = within(self.attempt_timeout.as_mut(), ask(client));
            self.runtime.block_on(attempt).map_err(|error| match client.node.ledger.change() {
                Some(change) => anyhow!(config::Error::LedgerChanged(change)),
                None => anyhow!("{}: {error}", client.node.name),
            })
        })
    }
}

/// Gives up on an attempt after `limit`, which follows the time that answers take.
async fn within<T>(
    limit: Option<&mut Duration>,
    attempt: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (Some(limit), began) = (limit, Instant::now()) else { return attempt.await };
    let answer = tokio::time::timeout(*limit, attempt).await;
    let next = match &answer {
        Ok(Ok(_)) => (3 * began.elapsed()).max(limit.mul_f32(0.8)),
        Ok(Err(_)) => *limit,
        Err(_) => limit.mul_f32(1.25),
    };
    *limit = next.clamp(ATTEMPT_TIMEOUT_MIN, ATTEMPT_TIMEOUT_MAX);
    answer.unwrap_or_else(|_| bail!("it did not answer in time"))
}

/// Collects one cut's snapshots, given the first partition's. `fetch` returns one of that cut or a later.
///
/// A replica keeps only its latest cut, so another backup's may replace this one. That serves as well,
/// and asking for a third would spoil the other backup's in turn.
fn gather<T, E: Copy + Ord>(
    partitions: &[PartitionId],
    first: T,
    epoch_of: impl Fn(&T) -> E,
    mut fetch: impl FnMut(PartitionId, E) -> Result<T>,
) -> Result<Vec<T>> {
    let mut cut = epoch_of(&first);
    let mut snapshots = vec![first];
    for &partition in &partitions[1..] {
        snapshots.push(fetch(partition, cut)?);
        cut = snapshots.iter().map(&epoch_of).fold(cut, E::max);
    }
    for _ in 0..ADOPTIONS_MAX {
        for (snapshot, &partition) in snapshots.iter_mut().zip(partitions) {
            if epoch_of(snapshot) < cut {
                *snapshot = fetch(partition, cut)?;
                cut = epoch_of(snapshot);
            }
        }
        if snapshots.iter().all(|it| epoch_of(it) == cut) {
            return Ok(snapshots);
        }
    }
    bail!("other backups keep asking for new cuts")
}

/// The nodes that have no valid record at some offset.
#[derive(Default)]
struct Misses(BTreeSet<String>);

impl Misses {
    /// Notes one. If it has missed before, every other node has had its turn since.
    fn show_another_history(&mut self, node: &str) -> bool {
        !self.0.insert(node.to_owned()) && self.0.len() >= MISSES_MIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_damaged_replica_does_not_pass_for_another_history_however_often_it_is_asked() {
        let mut misses = Misses::default();
        assert!((0..100).all(|_| !misses.show_another_history("a1")));
        assert!(!misses.show_another_history("a2"), "a3 has not been asked since");
        assert!(misses.show_another_history("a1"));
    }

    #[test]
    fn a_backup_whose_cut_is_replaced_takes_the_later_one_whole() {
        let partitions = [0, 1, 2, 3].map(PartitionId);
        let mut latest = [5, 9, 9, 12].into_iter().chain(std::iter::repeat(12));
        let fetch = |partition, _| Ok((partition, latest.next().unwrap()));
        let snapshots = gather(&partitions, (partitions[0], 5), |it| it.1, fetch).unwrap();
        assert_eq!(snapshots, partitions.map(|it| (it, 12)));
    }
}
