//! What a replica hands to its disk, and when: records for the archive, and checkpoints.
//!
//! Invariant: the disk gets the records before any checkpoint or sample that counts on them.

use bytes::Bytes;
use ledger::{ArchiveOffset, Partition};
use replication::Replicator;

use super::Replica;
use crate::disk::Job;
use crate::duplicate_waiters::DuplicateWaiters;
use crate::outbox::Outbox;
use crate::{Config, Effect, group};

/// Applying waits while the disk is this far behind.
const UNARCHIVED_BYTES_MAX: u64 = 32 << 20;
/// What an entry costs the log beside its payload, and what opening an account costs a replay.
const ENTRY_OVERHEAD_BYTES: u64 = 48;
const ACCOUNT_BYTES: u64 = 32;
/// A checkpoint looks at every account, so a partition logs at least this much for each between
/// two.
const LOG_BYTES_PER_ACCOUNT: u64 = 12;

impl Replica {
    /// Also returns whether there may be more.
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

    pub(super) fn archive(&mut self, mail: &mut Outbox) {
        let Some(ledger) = &mut self.ledger else { return };
        if let Some(records) = ledger.take_records() {
            mail.disk(Job::Archive(self.id, records));
        }
        mail.effects.extend(ledger.take_verify_image().map(Effect::VerifyImage));
    }

    pub fn archived(&mut self, end: ArchiveOffset) {
        self.archived = self.archived.max(end);
    }

    /// How much there would be to replay, in hundredths of what calls for a checkpoint.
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

    pub fn checkpoint(&mut self, replicator: &Replicator, mail: &mut Outbox) {
        self.archive(mail);
        let (partition, Some(ledger)) = (self.id, &self.ledger) else { return };
        mail.disk(Job::Checkpoint {
            partition,
            applied: replicator.applied(group(partition)),
            image: ledger.image(),
        });
        (self.bytes_since_checkpoint, self.accounts_checkpointed) =
            (0, ledger.account_count() as u64);
    }

    /// Takes a peer's checkpoint in place of the present ledger.
    pub fn install(&mut self, ledger: Partition, mail: &mut Outbox) {
        self.archived(ledger.archive_end());
        (self.bytes_since_checkpoint, self.accounts_checkpointed) =
            (0, ledger.account_count() as u64);
        (self.leader, self.latecomers) = (None, DuplicateWaiters::default());
        let place = if self.ledger.is_some() { &mut self.ledger } else { &mut self.loan.successor };
        mail.effects.extend(place.replace(Box::new(ledger)).map(Effect::Discard));
    }
}
