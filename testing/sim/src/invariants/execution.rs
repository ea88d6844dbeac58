//! Checks what each replica executes, and what it lets out of its memory.
//!
//! A replica's result for every epoch must be the reference's. Nothing may reach an archive, a
//! checkpoint, a backup or a verification before its epoch is stable, which these checks work out
//! from the committed logs themselves.

use ledger::{ArchiveBatch, CheckpointImage, Command, Epoch, PartitionId};
use replication::disk::Entry;
use replication::simulation::ReplicaProbe;
use replication::{Applied, LogId, NodeId};

use super::Invariants;
use super::logs::group;
use super::protocol::{ReplicaRecord, invariant};
use crate::coverage::Seen;
use crate::disk::bytes_of;
use crate::failure::{check, fail};
use crate::nodes::{DATA, name};
use crate::trace::say;
use crate::world::World;

/// Many times more epochs than the load of any run needs. It ends a run whose logs grow without a
/// cause, before that has used up the simulator's memory.
const EPOCHS_MAX: Epoch = Epoch(50_000);

impl Invariants {
    /// The last epoch for which every log has committed its receipt.
    pub fn stable(&self) -> Epoch {
        self.references.iter().map(|it| it.receipted()).min().expect("there is a partition")
    }
}

impl World<'_> {
    /// Adds the next entry to a partition's reference, as a replica in this term takes it as
    /// committed. From now on it must be durable, and every replica must agree with it.
    pub(super) fn take_as_committed(&mut self, partition: PartitionId, entry: Entry, term: u64) {
        let (stable, bounds) = (self.invariants.stable(), self.setup.tuning.bounds);
        self.note_if_committed_without_grant(partition, entry.index);
        let Invariants { references, protocol, commits, .. } = &mut self.invariants;
        let (reference, coverage) = (&mut references[partition.index()], &mut self.trace.coverage);
        let (previous, last_commands) = (reference.logged(), reference.last_commands);
        let mut weight = 0;
        if let Some(entry) = reference.commit(entry, term) {
            for command in &entry.commands {
                weight += command.weight();
                if let Command::Barrier(barrier) = command {
                    protocol.barrier_committed_at.insert(node::gateway_of(*barrier), self.now);
                }
            }
            coverage.note_if(weight >= bounds.full_entry_weight, Seen::FullEntry);
            coverage.note_if(entry.epoch > previous.next(), Seen::EpochSkipped);
        }
        let last = reference.last_committed_by(u64::MAX).expect("it has just committed one");
        commits.insert((partition, self.now), last);
        self.invariants.execute(self.now);
        self.note_what_both_sites_have();
        if previous > EPOCHS_MAX {
            self.describe();
            fail!(Stuck, "the logs have grown past epoch {EPOCHS_MAX}");
        }
        // Every replica keeps an epoch in memory until it is stable.
        invariant!(
            self,
            weight == 0 || last_commands.since(stable) < bounds.unstable_epochs,
            "p{}: commands follow those of epoch {last_commands}, and only epoch {stable} is stable",
            partition.0
        );
    }

    /// Takes as committed whatever a replica knows to be committed, or has given to its executor,
    /// before any replica has reported it as committed. If the reference already has the last such
    /// entry, the replica must have the same one.
    pub(super) fn check_learnt_commits(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        replica: &ReplicaProbe,
    ) {
        let (learnt, term) = (replica.learnt, replica.term);
        let known = learnt.min(self.invariants.reference(partition).last_index());
        if let Some(entry) = self.invariants.reference(partition).entry(known) {
            let position = LogId { term: entry.term, index: known };
            check!(
                self.replicator(node).holds(group(partition), position),
                "p{}: {} learns of a different entry {known} from the other replicas",
                partition.0,
                name(node)
            );
        }
        if learnt > known.max(replica.known_committed) {
            self.check_learnt_quorum(node, partition, replica);
        }
        let logged = self.executor(node, partition).map(|it| it.logged()).unwrap_or_default();
        while let reference = self.invariants.reference(partition)
            && (reference.logged() < logged || reference.last_index() < learnt)
        {
            let (group, index) = (group(partition), reference.last_index() + 1);
            let own_term = self.replicator(node).entry(group, index).map(|(term, _)| term);
            let disks = (self.setup.possible_nodes & DATA).iter().flat_map(|it| self.disks_of(it));
            let stored = disks.filter_map(|disk| disk.entry(group, index)).find(|entry| {
                Some(entry.term) == own_term && !self.replicator(node).contradicts(group, entry)
            });
            let Some(entry) = stored.cloned() else {
                fail!(
                    Unsafe,
                    "P1: {} learns of entry {index} of p{}, which is on no disk",
                    name(node),
                    partition.0
                )
            };
            self.take_as_committed(partition, entry, term);
            self.check_durable(partition, index);
        }
    }

    /// Compares a replica with the reference, after each iteration of its node.
    pub(super) fn check_execution(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        record: &mut ReplicaRecord,
    ) {
        let Some(executor) = self.executor(node, partition) else { return };
        let (p, who, reference) = (partition.0, name(node), self.invariants.reference(partition));
        let (epoch, stable) = (executor.partition().epoch(), executor.stable());
        check!(
            self.is_corrupt(node)
                || reference
                    .state_at(epoch)
                    .is_some_and(|it| it.0 == executor.partition().digest()),
            "p{p}: {who}'s result for epoch {epoch} differs from the reference's"
        );
        let cut = self.node(node).and_then(|node| node.execution.backup_cut(partition));
        if let Some(cut) = cut.filter(|cut| cut.epoch() != record.backup_cut) {
            record.backup_cut = cut.epoch();
            check!(
                reference.backup_cuts.get(&cut.epoch()).map(|it| it.to_bytes())
                    == Some(cut.to_bytes()),
                "p{p}: {who}'s backup cut at epoch {} differs from the reference's",
                cut.epoch()
            );
            self.check_stable(node, partition, "offers a backup cut of", record.backup_cut);
        }
        self.check_stable(node, partition, "takes as stable", stable);
    }

    pub(super) fn check_archive_batch(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        batch: &ArchiveBatch,
    ) {
        let (p, who, reference) = (partition.0, name(node), self.invariants.reference(partition));
        let (start, end) = (batch.start.0, batch.end().0);
        check!(
            reference.archive.get(start as usize..end as usize) == Some(&batch.bytes),
            "p{p}: {who}'s archive differs after {start}"
        );
        let stable = reference.state_at(self.invariants.stable());
        let stable_end = stable.map_or(0, |(_, image)| image.archive_end().0);
        invariant!(
            self,
            end <= stable_end,
            "p{p}: {who} archives records through {end}, and those after {stable_end} are not stable"
        );
    }

    /// Checks that a checkpoint is the state at the end of the epoch of the entry that names it.
    pub(super) fn check_checkpoint(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        applied: &Applied,
        image: &CheckpointImage,
    ) {
        let (reference, epoch) = (self.invariants.reference(partition), image.epoch());
        let entry = reference.entry(applied.index).filter(|entry| !entry.data.is_empty());
        check!(
            entry.map(|entry| node::entry::decode(&entry.data, entry.term, &[]).epoch)
                == Some(epoch),
            "p{}: {}'s checkpoint of epoch {epoch} names entry {}, which has another epoch",
            partition.0,
            name(node),
            applied.index
        );
        let has_receipt = |entry: &&Entry| {
            let receipts =
                || node::entry::decode(&entry.data, entry.term, &reference.log_cuts).receipts;
            !entry.data.is_empty() && receipts().iter().any(|receipt| receipt.epoch == epoch)
        };
        let receipt = (applied.index..).map_while(|it| reference.entry(it)).find(has_receipt);
        let disk = &self.machine(node).disk.contents;
        // Replication clears the log of a partition that has moved away before execution hears of it.
        let has_left = self.view(node).replicas.get(partition.index()).is_some_and(Option::is_none);
        let is_stored = receipt.is_none_or(|it| {
            disk.holds(group(partition), it.index, it.term)
                || has_left && disk.held_until_cleared(group(partition), it.index, it.term)
        });
        invariant!(
            self,
            is_stored,
            "p{}: {} takes a checkpoint of epoch {epoch}, and its disk lacks the receipt for it",
            partition.0,
            name(node)
        );
        self.check_image(node, "takes a checkpoint of", image);
    }

    /// Checks an image as it leaves its replica.
    pub(crate) fn check_image(&mut self, node: NodeId, action: &str, image: &CheckpointImage) {
        let (partition, epoch) = (image.partition(), image.epoch());
        let reference = self.invariants.reference(partition).state_at(epoch);
        check!(
            reference.is_some_and(|(_, it)| bytes_of(it.clone()) == bytes_of(image.clone())),
            "p{}: {} {action} epoch {epoch}, and it differs from the reference",
            partition.0,
            name(node)
        );
        self.check_stable(node, partition, action, epoch);
    }

    fn check_stable(&mut self, node: NodeId, partition: PartitionId, action: &str, epoch: Epoch) {
        invariant!(
            self,
            epoch <= self.invariants.stable(),
            "p{}: {} {action} epoch {epoch}, and some log lacks the receipt for it",
            partition.0,
            name(node)
        );
    }
}
