//! Executes the witness's entries on a sealed survivor, between one piece of them and the next.
//!
//! The witness may have many gigabytes. A start, and each step of a recovery, loads every entry after a checkpoint,
//! so a survivor that only added them to its logs would run out of memory. It therefore does what a site does that
//! follows through the witness: it replays each partition from its receipts, takes a checkpoint, and drops the entries
//! before that. It also keeps a fallback of the state that it had before.
//!
//! Invariant: a checkpoint is taken only at an epoch whose receipt the survivors have committed in every partition.
//! The plan's cut and its stable epoch can then not come before it, whatever becomes of the later pieces.

use std::collections::VecDeque;

use ledger::{Advance, ArchiveBatch, CheckpointImage, Epoch, Executor, Partition, Rules};
use node::disk::Checkpoint;
use node::fallbacks::Retention;
use replication::disk::{Entry, Fallbacks, LogWrite, StoredGroup};
use replication::offline::CommittedLog;
use replication::{Applied, LogCut};
use serde::{Deserialize, Serialize};

use crate::{Epochs, Folder};

/// An epoch becomes stable a few epochs after it has been executed, and the logs must show that too.
const EPOCHS_TO_BECOME_STABLE: u64 = 16;

/// What [`crate::Step::Replay`] asks for.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Replay {
    /// No checkpoint may be of a later epoch.
    through: Epoch,
    /// See [`Fallbacks::outage`].
    outage: u64,
}

/// A new checkpoint, and the write that shortens the log once that is durable.
pub struct Replayed {
    pub applied: Applied,
    pub image: CheckpointImage,
    pub compaction: LogWrite,
}

impl Replay {
    /// The furthest that survivors may go, given the copies that they have of each partition. It is `None` unless
    /// they could be recovered at that epoch.
    pub(crate) fn allowed_by(partitions: &[Vec<&Epochs>], outage: u64) -> Option<Self> {
        let furthest = |copies: &Vec<&Epochs>| copies.iter().map(|it| it.committed_receipt).max();
        let reached = partitions.iter().map(furthest).min().flatten()?;
        let through = Epoch(reached.0.checked_sub(EPOCHS_TO_BECOME_STABLE)?);
        let covers = |it: &&Epochs| it.checkpoint <= through && reached <= it.committed_receipt;
        partitions.iter().all(|it| it.iter().any(covers)).then_some(Self { through, outage })
    }

    /// Which fallbacks the disk must keep when it stores a new checkpoint.
    pub fn retention(self) -> Retention {
        let mut retention = Retention::from(Fallbacks { outage: self.outage, are_needed: true });
        retention.recoverable = Some(self.through);
        retention
    }

    /// Replays one of the folder's partitions from its checkpoint, or else from `empty`, and gives `archive` the
    /// records. It returns `None` if it gets to no new checkpoint.
    pub fn run<E>(
        self,
        folder: &Folder,
        stored: StoredGroup,
        (checkpoint, empty): (Option<Checkpoint>, impl FnOnce() -> Partition),
        mut archive: impl FnMut(&ArchiveBatch, Rules) -> Result<(), E>,
    ) -> Result<Option<Replayed>, E> {
        let Some(topology) = &folder.disk.topology else { return Ok(None) };
        let (applied, ledger) = checkpoint.map(|it| (it.applied, it.ledger)).unzip();
        let Some(log) = CommittedLog::of(topology, applied, stored) else { return Ok(None) };
        let (cuts, mut executor) =
            (topology.log_cuts(), Executor::new(ledger.unwrap_or_else(empty)));
        let Some((index, epoch)) = self.last_entry_for_a_checkpoint(&log, cuts) else {
            return Ok(None);
        };

        // As on a running node, nothing reaches the disk until its epoch is stable.
        let (mut unstable, mut image) = (VecDeque::new(), None);
        for entry in log.entries().filter(|it| !it.data.is_empty()) {
            let is_sound = execute(&mut executor, entry, cuts, |ledger| {
                if ledger.epoch() <= epoch {
                    let (finished, rules) = (ledger.epoch(), ledger.rules());
                    unstable.extend(ledger.take_records().map(|it| (finished, rules, it)));
                }
                if ledger.epoch() == epoch {
                    image = Some(ledger.image_without_copying());
                }
            });
            // A result that differs from its receipt is left to the plan and to the nodes, as it is after a short outage.
            if !is_sound {
                break;
            }
            while let Some((_, rules, records)) =
                unstable.pop_front_if(|it| it.0 <= executor.stable())
            {
                archive(&records, rules)?;
            }
            if let Some(image) = image.take_if(|_| epoch <= executor.stable()) {
                let (applied, compaction) = log.checkpoint_at(index);
                return Ok(Some(Replayed { applied, image, compaction }));
            }
        }
        Ok(None)
    }

    /// Its index and its epoch. An earlier recovery may have cut off the entries of earlier terms, or have them
    /// executed again, so none of those will do.
    fn last_entry_for_a_checkpoint(
        self,
        log: &CommittedLog,
        cuts: &[LogCut],
    ) -> Option<(u64, Epoch)> {
        let is_fit = |it: &&Entry| !it.data.is_empty() && cuts.iter().all(|cut| cut.term < it.term);
        let place = |it: &Entry| (it.index, node::entry::decode(&it.data, it.term, cuts).epoch);
        let entries = Vec::from_iter(log.entries().filter(is_fit));
        entries.into_iter().rev().map(place).find(|&(_, epoch)| epoch <= self.through)
    }
}

/// Gives the executor one entry, and calls `at_end_of_epoch` for each epoch that it can then finish. Returns false
/// if it has met a wrong result.
fn execute(
    executor: &mut Executor,
    Entry { data, term, .. }: &Entry,
    cuts: &[LogCut],
    mut at_end_of_epoch: impl FnMut(&mut Partition),
) -> bool {
    let entry = node::entry::decode(data, *term, cuts);
    if node::entry::is_spent(&entry, *term, cuts, executor.logged()) {
        return true;
    }
    node::loss::announce(cuts, entry.epoch, executor);
    if executor.commit(entry).is_err() {
        return false;
    }
    loop {
        match executor.advance(&mut Vec::new()) {
            Ok(Advance::Finished { .. }) => at_end_of_epoch(executor.partition_mut()),
            Ok(Advance::Sent) => {}
            Ok(Advance::Blocked) => return true,
            Err(_) => return false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn through(partitions: &[&[(u64, u64)]]) -> Option<u64> {
        let copy = |&(checkpoint, receipt): &(u64, u64)| Epochs {
            checkpoint: Epoch(checkpoint),
            committed_receipt: Epoch(receipt),
            ..Epochs::default()
        };
        let copies =
            Vec::from_iter(partitions.iter().map(|it| Vec::from_iter(it.iter().map(copy))));
        let copies = Vec::from_iter(copies.iter().map(Vec::from_iter));
        Replay::allowed_by(&copies, 1).map(|it| it.through.0 + EPOCHS_TO_BECOME_STABLE)
    }

    #[test]
    fn no_partition_goes_beyond_an_epoch_at_which_the_survivors_can_be_recovered() {
        assert_eq!(through(&[&[(0, 900), (0, 40)], &[(10, 500)]]), Some(500));
        assert_eq!(through(&[&[(0, 900)], &[]]), None, "a partition has no copy");
        assert_eq!(through(&[&[(700, 900), (0, 40)], &[(0, 500)]]), None, "no copy has epoch 500");
    }
}
