//! What a replica sends to its disk, and when: records for the archive, scans, and checkpoints.
//!
//! Invariant: nothing leaves the replica for the archive, a checkpoint, a backup or a verification
//! until its epoch is stable. A checkpoint of a later epoch would skip messages that another
//! partition may still need after a power loss. See [`ledger::Receipt`].
//!
//! Invariant: the disk gets the records before anything that depends on them. Otherwise a scan would
//! miss them, and a restart from a checkpoint would leave a gap in the archive.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use ledger::{
    ArchiveBatch, ArchiveOffset, BackupCut, CheckpointImage, Entry, Epoch, EpochEnd, FeedNews,
    FeedRequest, FeedScan, Partition, PartitionId, Scan, StandbyCut, VerifyImage, Watermark,
};
use replication::Applied;

use super::Replica;
use crate::disk::{ArchiveRead, FinishedScan, Job, Replayed, WaitingScan};
use crate::outbox::Outbox;
use crate::proxy::ReplicatorProxy;
use crate::{Effect, Time, Tuning, group};

/// What a log entry counts for towards a checkpoint, in addition to its payload.
const ENTRY_OVERHEAD_BYTES: u64 = 48;
/// Entries without commands count towards a checkpoint only once a command follows them, or once
/// there is this much of them. A checkpoint needs such entries in every log to become stable, so
/// checkpoints could otherwise keep causing each other in an idle cluster.
const IDLE_BYTES_MAX: u64 = 64 << 10;
/// What a newly opened account counts for towards a checkpoint, for the work of replaying it.
const ACCOUNT_BYTES: u64 = 32;
/// The cost of a checkpoint grows with the number of accounts, so the log between two checkpoints
/// grows by this much for each account.
const LOG_BYTES_PER_ACCOUNT: u64 = 8;
/// While the disks are down to their reserve, all of a node's logs together have about this much after
/// their checkpoints. The files of a log that holds only barriers take five times as much.
const LOG_BYTES_OUT_OF_SPACE: u64 = 32 << 20;
/// A checkpoint that cannot be taken within this time gives way to those of other partitions.
const CHECKPOINT_PATIENCE: Time = Time::from_secs(2);

#[derive(Debug)]
pub(super) struct Storage {
    /// What waits for its epoch to become stable, in the order in which it must reach the disk.
    unstable: VecDeque<(Epoch, Output)>,
    /// Where the last stable epoch has ended, and where each later one has.
    stable_end: EpochEnd,
    unstable_ends: VecDeque<(Epoch, EpochEnd)>,
    /// Whether the new records should be taken as soon as no epoch is half executed.
    is_flush_due: bool,
    /// How much of the archive has been sent to the disk, and how much the disk has written.
    submitted: ArchiveOffset,
    archived: ArchiveOffset,
    /// The log index of the last entry that the executor has been given.
    last_index: u64,
    stored_epochs: StoredEpochs,
    checkpoint: Checkpoint,
    /// When the last checkpoint was asked for, if it has not been written.
    checkpoint_asked_at: Option<Time>,
    /// Whether the disk has asked for a checkpoint.
    is_checkpoint_wanted: bool,
    log_places: LogPlaces,
    /// The number of accounts in the last checkpoint, and the end of its records.
    accounts_checkpointed: u64,
    archive_checkpointed: ArchiveOffset,
    backup_cut: Option<Arc<BackupCut>>,
    /// The watermark of the last finished epoch, and of the last stable one.
    uploaded: ArchiveOffset,
    stable_watermark: Watermark,
}

/// The epochs whose receipts this replica has written to its log, one after another.
#[derive(Clone, Copy, Debug, Default)]
struct StoredEpochs {
    /// The epoch of the checkpoint that it started from, or that it last fetched.
    after: Epoch,
    through: Epoch,
    /// A log index that is not durable yet, and what `through` becomes once it is.
    next: (u64, Epoch),
}

/// A place in the log, counted from where this replica started.
#[derive(Clone, Copy, Debug, Default)]
struct LogPlace {
    bytes: u64,
    entries: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct LogPlaces {
    /// The end of the entries that the executor has taken.
    taken: LogPlace,
    /// The end of those that count towards a checkpoint: see [`IDLE_BYTES_MAX`].
    counted: LogPlace,
    /// The end of the entry of the latest checkpoint that was attempted, and of the last that went
    /// to the disk.
    attempted: LogPlace,
    checkpointed: LogPlace,
}

#[derive(Debug)]
enum Output {
    Records(ArchiveBatch),
    Scan(WaitingScan),
    VerifyImage(Box<VerifyImage>),
    BackupCut(Box<BackupCut>),
    StandbyCut(Box<StandbyCut>),
    Watermark(Watermark),
}

/// The steps of a checkpoint. It is taken at the end of an epoch in which the log has an entry, so
/// that a log index names the same state on every replica.
#[derive(Debug, Default)]
enum Checkpoint {
    #[default]
    None,
    AwaitsEntry,
    AwaitsExecution(Epoch, Applied),
    AwaitsStability(Applied, CheckpointImage),
    /// The entries that made the epoch stable were executed without waiting for this node's disk.
    /// The log must reach this index first, or a crash could leave a checkpoint of an epoch that the
    /// log beside it does not show to be stable.
    AwaitsLog(u64, Applied, CheckpointImage),
    Writing,
}

impl Storage {
    pub fn new(ledger: &Partition) -> Self {
        Self {
            unstable: VecDeque::new(),
            stable_end: ledger.epoch_end(),
            unstable_ends: VecDeque::new(),
            is_flush_due: false,
            submitted: ledger.archive_end(),
            archived: ledger.archive_end(),
            last_index: 0,
            stored_epochs: StoredEpochs { after: ledger.epoch(), ..StoredEpochs::default() },
            checkpoint: Checkpoint::None,
            checkpoint_asked_at: None,
            is_checkpoint_wanted: false,
            log_places: LogPlaces::default(),
            accounts_checkpointed: ledger.account_count() as u64,
            archive_checkpointed: ledger.archive_end(),
            backup_cut: None,
            uploaded: ledger.watermark().offset(),
            stable_watermark: ledger.watermark().clone(),
        }
    }
}

/// The archive and the gateway's live feeds share the batch.
fn submit(partition: PartitionId, records: ArchiveBatch, outbox: &mut Outbox) {
    let records = Arc::new(records);
    outbox.feed_news(partition, FeedNews::Records(records.clone()));
    outbox.disk(Job::Archive(partition, records));
}

impl Replica {
    /// Starts again from a peer's checkpoint, which came with all the records up to it.
    pub(super) fn replace_storage(&mut self, ledger: &Partition, outbox: &mut Outbox) {
        self.drop_waiting_scans(outbox);
        let replaced = mem::replace(&mut self.storage, Storage::new(ledger));
        if matches!(replaced.checkpoint, Checkpoint::Writing) {
            self.storage.checkpoint = Checkpoint::Writing;
        }
    }

    /// The disk has installed a peer's checkpoint of this epoch, perhaps before the log reached it.
    pub fn note_unused_fetch(&mut self, epoch: Epoch) {
        self.storage.stored_epochs.after = epoch;
    }

    /// A recovery could start this replica from any epoch after the first of these and through the
    /// second, if its disk kept every copy that it replaced.
    pub fn stored_epochs(&self) -> (Epoch, Epoch) {
        (self.storage.stored_epochs.after, self.storage.stored_epochs.through)
    }

    /// The index of the last entry that has been handed to the executor.
    pub fn last_index(&self) -> u64 {
        self.storage.last_index
    }

    pub(super) fn note_stored_epochs(&mut self, replicator: &ReplicatorProxy) {
        let Storage { stored_epochs: stored, last_index, .. } = &mut self.storage;
        let (index, epoch) = stored.next;
        if index <= replicator.committed_and_durable(group(self.id)) {
            (stored.through, stored.next) = (epoch, (*last_index, self.executor.receipted()));
        }
    }

    /// Gives up the scans that wait for an epoch to become stable, which may never happen here.
    pub fn drop_waiting_scans(&mut self, outbox: &mut Outbox) {
        for (epoch, output) in mem::take(&mut self.storage.unstable) {
            match output {
                Output::Scan(scan) => self.scan_finished(FinishedScan::new(scan.0, None), outbox),
                other => self.storage.unstable.push_back((epoch, other)),
            }
        }
    }

    /// The epoch that must become stable for everything here to reach the disk.
    pub(super) fn stable_epoch_for_storage(&self) -> Option<Epoch> {
        let for_checkpoint = match &self.storage.checkpoint {
            Checkpoint::None
            | Checkpoint::AwaitsExecution(..)
            | Checkpoint::AwaitsLog(..)
            | Checkpoint::Writing => None,
            Checkpoint::AwaitsEntry => Some(self.ledger().epoch().next()),
            Checkpoint::AwaitsStability(_, image) => Some(image.epoch()),
        };
        self.storage.unstable.back().map(|&(epoch, _)| epoch).max(for_checkpoint)
    }

    /// Records that are not stable do not count, because only executing makes them stable.
    pub(super) fn is_archive_behind(&self, replicator: &ReplicatorProxy) -> bool {
        let unarchived = self.storage.submitted.0.saturating_sub(self.storage.archived.0);
        unarchived >= self.bounds.unarchived_bytes
            || unarchived >= self.bounds.unarchived_bytes_catching_up && replicator.is_draining()
    }

    /// Sends the disk the stable records of a replay. They may share a batch with an epoch that this log never makes
    /// stable, and the replica may be stuck in the middle of a later one.
    pub fn store_replayed(&mut self, outbox: &mut Outbox) -> Replayed {
        if self.executor.is_between_epochs() {
            self.take_records();
        } else if let Some(records) = self.executor.partition_mut().take_finished_records() {
            self.storage.unstable.push_back((self.ledger().epoch(), Output::Records(records)));
        }
        self.release_stable(outbox);
        self.submit_stable_part(outbox);
        Replayed { epoch: self.ledger().epoch(), archive_end: self.storage.submitted }
    }

    /// Where the records end that are stable, and have been sent to the disk.
    pub(super) fn stable_archive_end(&self) -> ArchiveOffset {
        self.storage.submitted
    }

    pub fn archived(&mut self, end: ArchiveOffset) {
        self.storage.archived = self.storage.archived.max(end);
    }

    /// This replica's part of the latest backup cut, unless it has loaded a checkpoint since.
    pub fn backup_cut(&self) -> Option<&Arc<BackupCut>> {
        self.storage.backup_cut.as_ref()
    }

    pub fn stable_watermark(&self) -> &Watermark {
        &self.storage.stable_watermark
    }

    pub(super) fn note_committed(
        &mut self,
        index: u64,
        entry: &Entry,
        len: usize,
        replicator: &ReplicatorProxy,
    ) {
        self.storage.last_index = index;
        let LogPlaces { taken, counted, attempted, .. } = &mut self.storage.log_places;
        taken.bytes += len as u64 + ENTRY_OVERHEAD_BYTES;
        taken.entries += 1;
        if !entry.commands.is_empty() || taken.bytes >= counted.bytes + IDLE_BYTES_MAX {
            *counted = *taken;
        }
        if matches!(self.storage.checkpoint, Checkpoint::AwaitsEntry)
            && let Some(applied) = replicator.applied(group(self.id))
        {
            *attempted = *taken;
            self.storage.checkpoint = Checkpoint::AwaitsExecution(entry.epoch, applied);
        }
    }

    pub(super) fn store_finished_epoch(&mut self, outbox: &mut Outbox) {
        let ledger = self.executor.partition_mut();
        self.storage.unstable_ends.push_back((ledger.epoch(), ledger.epoch_end()));
        self.followers.note_finished(ledger.epoch(), ledger.epoch_end());
        let uploaded = ledger.watermark().offset();
        let has_risen = mem::replace(&mut self.storage.uploaded, uploaded) < uploaded;
        let images = [
            has_risen.then(|| Output::Watermark(ledger.watermark().clone())),
            ledger.take_verify_image().map(Output::VerifyImage),
            ledger.take_backup_cut().map(Output::BackupCut),
            ledger.take_standby_cut().map(Output::StandbyCut),
        ];
        images.into_iter().flatten().for_each(|image| self.push_after_records(image));
        if let Checkpoint::AwaitsExecution(epoch, applied) = &self.storage.checkpoint
            && *epoch == self.ledger().epoch()
        {
            let applied = applied.clone();
            self.take_records();
            let image = self.executor.partition_mut().image_without_copying();
            self.storage.checkpoint = Checkpoint::AwaitsStability(applied, image);
        }
        if self.storage.is_flush_due {
            self.take_records();
        }
        self.release_stable(outbox);
        self.push_to_followers(outbox);
    }

    /// Takes the new records about once in each tick, so that the disk gets them in large batches.
    pub(super) fn tick_storage(&mut self, outbox: &mut Outbox) {
        self.storage.is_flush_due = true;
        if self.executor.is_between_epochs() {
            self.take_records();
            self.release_stable(outbox);
        }
        self.push_to_followers(outbox);
        let Storage { checkpoint, checkpoint_asked_at, .. } = &mut self.storage;
        if checkpoint_asked_at.is_some_and(|at| outbox.now >= at + CHECKPOINT_PATIENCE) {
            *checkpoint = Checkpoint::None;
        }
    }

    pub(super) fn submit_scan(&mut self, read: ArchiveRead, scan: Scan, outbox: &mut Outbox) {
        self.take_records();
        let epoch = self.storage.unstable.back().map(|&(epoch, _)| epoch).unwrap_or_default();
        self.storage.unstable.push_back((epoch, Output::Scan((read, scan).into())));
        self.release_stable(outbox);
    }

    /// Plans a scan of the feed's stable part, and sends the disk the records that it lacks for that. The
    /// scan need not wait for anything.
    pub(super) fn plan_stable_feed(
        &mut self,
        feed: FeedRequest,
        outbox: &mut Outbox,
    ) -> Option<FeedScan> {
        self.take_records();
        self.submit_stable_part(outbox)?;
        let Storage { unstable, stable_end, .. } = &self.storage;
        self.executor.partition().plan_feed_until(*stable_end, feed, |at| {
            unstable.iter().find_map(|(_, output)| match output {
                Output::Records(records) => records.record_at(at),
                _ => None,
            })
        })
    }

    /// Tells the gateway how far its live feeds may be read, and first sends the records for that if they are due.
    fn push_to_followers(&mut self, outbox: &mut Outbox) {
        let stable_end = self.storage.stable_end;
        if self.followers.take_turn(stable_end, outbox.now) {
            let Storage { unstable, submitted, .. } = &self.storage;
            let are_taken = *submitted >= stable_end.offset || !unstable.is_empty();
            if !are_taken && self.executor.is_between_epochs() {
                self.take_records();
                self.release_stable(outbox);
            }
            self.submit_stable_part(outbox);
        }
        if self.storage.submitted == stable_end.offset {
            self.followers.announce(self.id, stable_end, outbox);
        }
    }

    /// Splits the stable records off the oldest batch. It fails if something else must reach the disk first.
    fn submit_stable_part(&mut self, outbox: &mut Outbox) -> Option<()> {
        let Storage { unstable, submitted, stable_end, .. } = &mut self.storage;
        if *submitted < stable_end.offset {
            let (_, Output::Records(oldest)) = unstable.front_mut()? else { return None };
            submit(self.id, oldest.take_before(stable_end.offset), outbox);
            *submitted = stable_end.offset;
            if oldest.bytes.is_empty() {
                unstable.pop_front();
            }
        }
        Some(())
    }

    fn push_after_records(&mut self, output: Output) {
        self.take_records();
        self.storage.unstable.push_back((self.executor.partition().epoch(), output));
    }

    fn take_records(&mut self) {
        let ledger = self.executor.partition_mut();
        let records = ledger.take_records().map(|it| (ledger.epoch(), Output::Records(it)));
        self.storage.unstable.extend(records);
        self.storage.is_flush_due = false;
    }

    fn release_stable(&mut self, outbox: &mut Outbox) {
        let (stable, storage) = (self.executor.stable(), &mut self.storage);
        while let Some((_, end)) = storage.unstable_ends.pop_front_if(|it| it.0 <= stable) {
            storage.stable_end = end;
        }
        while let Some((_, output)) = storage.unstable.pop_front_if(|(epoch, _)| *epoch <= stable) {
            match output {
                Output::Records(records) => {
                    storage.submitted = records.end();
                    submit(self.id, records, outbox);
                }
                Output::Scan(scan) => outbox.scans.push(scan),
                Output::VerifyImage(image) => outbox.effects.push(Effect::VerifyImage(image)),
                Output::BackupCut(cut) => storage.backup_cut = Some(cut.into()),
                Output::StandbyCut(cut) => outbox.effects.push(Effect::StandbyCut(cut)),
                Output::Watermark(watermark) => storage.stable_watermark = watermark,
            }
        }
        storage.checkpoint = match mem::take(&mut storage.checkpoint) {
            Checkpoint::AwaitsStability(applied, image) if image.epoch() <= stable => {
                Checkpoint::AwaitsLog(storage.last_index, applied, image)
            }
            other => other,
        };
    }

    /// Writes the checkpoint that waits for this node's log, if the log has got far enough.
    pub(super) fn write_checkpoint(&mut self, replicator: &ReplicatorProxy, outbox: &mut Outbox) {
        let (durable, storage) =
            (replicator.committed_and_durable(group(self.id)), &mut self.storage);
        storage.checkpoint = match mem::take(&mut storage.checkpoint) {
            Checkpoint::AwaitsLog(index, applied, image) if index <= durable => {
                storage.log_places.checkpointed = storage.log_places.attempted;
                (storage.checkpoint_asked_at, storage.is_checkpoint_wanted) = (None, false);
                storage.accounts_checkpointed = image.account_count() as u64;
                storage.archive_checkpointed = image.archive_end();
                outbox.disk(Job::Checkpoint { partition: self.id, applied: applied.into(), image });
                Checkpoint::Writing
            }
            other => other,
        };
    }

    /// Returns how much a restart would have to replay, as a percentage of the amount that calls
    /// for a checkpoint. It is 0 for a while after an attempt that gave up.
    pub fn checkpoint_urgency(
        &self,
        replicator: &ReplicatorProxy,
        tuning: &Tuning,
        partitions_here: usize,
        &Outbox { now, is_out_of_space, .. }: &Outbox,
    ) -> u64 {
        let Storage { checkpoint_asked_at, accounts_checkpointed, log_places, .. } = self.storage;
        if !replicator.holds_group(group(self.id))
            || checkpoint_asked_at.is_some_and(|at| now < at + 2 * CHECKPOINT_PATIENCE)
        {
            return 0;
        }
        if replicator.wants_checkpoint(group(self.id)) || self.storage.is_checkpoint_wanted {
            return u64::MAX;
        }
        let opened = self.ledger().account_count() as u64 - accounts_checkpointed;
        let worth =
            tuning.checkpoint_interval_bytes().max(accounts_checkpointed * LOG_BYTES_PER_ACCOUNT);
        let room = LOG_BYTES_OUT_OF_SPACE / partitions_here as u64;
        let worth = if is_out_of_space { worth.min(room) } else { worth };
        let LogPlaces { counted, checkpointed, .. } = log_places;
        let bytes = counted.bytes.saturating_sub(checkpointed.bytes) + opened * ACCOUNT_BYTES;
        // Every log has an entry in nearly every epoch.
        let entries = counted.entries.saturating_sub(checkpointed.entries) * partitions_here as u64;
        let to_replay = 100 * bytes / worth + 100 * entries / tuning.checkpoint_after_entries;
        let uncovered = self.ledger().archive_end().0 - self.storage.archive_checkpointed.0;
        let allowed = tuning.offloading.map_or(u64::MAX, |it| it.checkpoint_every(partitions_here));
        to_replay.max(100 * uncovered / allowed)
    }

    pub fn want_checkpoint(&mut self) {
        self.storage.is_checkpoint_wanted = true;
    }

    pub fn is_checkpointing(&self) -> bool {
        !matches!(self.storage.checkpoint, Checkpoint::None)
    }

    /// Whether a checkpoint waits for the next entry that comes with its [`Applied`].
    pub fn awaits_applied(&self) -> bool {
        matches!(self.storage.checkpoint, Checkpoint::AwaitsEntry)
    }

    pub(super) fn is_writing_checkpoint(&self) -> bool {
        matches!(self.storage.checkpoint, Checkpoint::Writing)
    }

    pub fn begin_checkpoint(&mut self, now: Time) {
        self.storage.checkpoint = Checkpoint::AwaitsEntry;
        self.storage.checkpoint_asked_at = Some(now);
    }

    pub fn checkpoint_written(&mut self) {
        assert!(self.is_writing_checkpoint(), "the disk finished a checkpoint that was not begun");
        self.storage.checkpoint = Checkpoint::None;
    }
}
