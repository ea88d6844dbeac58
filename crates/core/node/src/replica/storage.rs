//! What a replica sends to its disk, and when: records for the archive, and checkpoints.
//!
//! Invariant: the disk gets the records before any checkpoint or verification image that includes
//! their effects. Otherwise a restart from that checkpoint would leave a gap in the archive.

use bytes::Bytes;
use ledger::{ArchiveOffset, Partition};
use replication::Replicator;

use super::Replica;
use crate::disk::Job;
use crate::duplicate_waiters::DuplicateWaiters;
use crate::outbox::Outbox;
use crate::{Config, Effect, group};

/// Backpressure: a replica stops applying entries while its archive is this far behind.
const UNARCHIVED_BYTES_MAX: u64 = 32 << 20;
/// What a log entry counts for towards a checkpoint, in addition to its payload.
const ENTRY_OVERHEAD_BYTES: u64 = 48;
/// What a newly opened account counts for towards a checkpoint, for the work of replaying it.
const ACCOUNT_BYTES: u64 = 32;
/// The cost of a checkpoint grows with the number of accounts, so the log between two checkpoints
/// grows by this much for each account.
const LOG_BYTES_PER_ACCOUNT: u64 = 12;

impl Replica {
    /// Takes about `bytes_max` of committed entries, which the caller must apply. Also returns
    /// whether more may be waiting.
    pub(super) fn take_committed(
        &mut self,
        replicator: &mut Replicator,
        bytes_max: usize,
    ) -> (Vec<Bytes>, bool) {
        let has_room = self
            .ledger()
            .is_some_and(|it| it.archive_end().0 < self.archived.0 + UNARCHIVED_BYTES_MAX);
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while has_room
            && bytes < bytes_max
            && let Some((_, payload)) = replicator.next_committed(group(self.id))
        {
            bytes += payload.len();
            self.bytes_since_checkpoint += payload.len() as u64 + ENTRY_OVERHEAD_BYTES;
            entries.push(payload);
        }
        (entries, bytes >= bytes_max)
    }

    /// Sends the ledger's new records to the archive, and then passes on any verification image.
    pub(super) fn archive(&mut self, outbox: &mut Outbox) {
        let Some(ledger) = &mut self.ledger else { return };
        if let Some(records) = ledger.take_records() {
            outbox.disk(Job::Archive(self.id, records));
        }
        outbox.effects.extend(ledger.take_verify_image().map(Effect::VerifyImage));
    }

    pub fn archived(&mut self, end: ArchiveOffset) {
        self.archived = self.archived.max(end);
    }

    /// Returns how much a restart would have to replay, as a percentage of the amount that calls
    /// for a checkpoint. It is 0 while a checkpoint cannot be taken.
    pub fn checkpoint_urgency(&self, replicator: &Replicator, config: &Config) -> u64 {
        let Some(ledger) = self.ledger().filter(|_| replicator.holds_group(group(self.id))) else {
            return 0;
        };
        if replicator.wants_checkpoint(group(self.id)) {
            return u64::MAX;
        }
        let opened = ledger.account_count() as u64 - self.accounts_checkpointed;
        let worth = config
            .tuning
            .checkpoint_after_bytes
            .max(self.accounts_checkpointed * LOG_BYTES_PER_ACCOUNT);
        100 * (self.bytes_since_checkpoint + opened * ACCOUNT_BYTES) / worth
    }

    /// Starts a checkpoint. Call it only if [`Self::checkpoint_urgency`] is above 0.
    pub fn checkpoint(&mut self, replicator: &Replicator, outbox: &mut Outbox) {
        self.archive(outbox);
        let partition = self.id;
        // During an apply task, the applied index is ahead of any state that could be saved.
        let ledger = self.ledger().expect("no checkpoint is due during an apply task");
        outbox.disk(Job::Checkpoint {
            partition,
            applied: replicator.applied(group(partition)),
            image: ledger.image(),
        });
        (self.bytes_since_checkpoint, self.accounts_checkpointed) =
            (0, ledger.account_count() as u64);
    }

    /// Replaces the ledger with a peer's checkpoint, at once or when the apply task returns.
    pub fn install(&mut self, ledger: Partition, outbox: &mut Outbox) {
        assert_eq!(ledger.id(), self.id, "the checkpoint is of another partition");
        self.archived(ledger.archive_end());
        (self.bytes_since_checkpoint, self.accounts_checkpointed) =
            (0, ledger.account_count() as u64);
        (self.leader, self.duplicate_waiters) = (None, DuplicateWaiters::default());
        let place =
            if self.ledger.is_some() { &mut self.ledger } else { &mut self.async_apply.successor };
        outbox.effects.extend(place.replace(Box::new(ledger)).map(Effect::Discard));
    }
}
