//! One machine's part in a disaster recovery. It does on a simulated disk what `server::Survivor`
//! does on a real one.

use std::rc::Rc;

use ledger::{Partition, PartitionId};
use node::disk::{Checkpoint, Job, Stored};
use node::fallbacks::StoredFallback;
use recovery::{Folder, Plan, Replay, Replayed, SealedEntries, Step};
use replication::disk::{LogRead, StoredGroup};
use replication::{GroupId, NodeId, SitesKey};
use uuid::Uuid;

use super::command::{Failed, Stage};
use crate::disk::CheckpointFile;
use crate::faults::BadDisk;
use crate::machine::Machine;
use crate::nodes::{self, W, name};
use crate::trace::say;
use crate::world::World;

/// The small files in a data directory that a disaster recovery uses.
#[derive(Clone, Default)]
pub struct Metadata {
    /// `None` until a node has started on the directory.
    pub ledger: Option<Uuid>,
    pub sealed: bool,
    pub plan: Option<Rc<Plan>>,
    pub up_to_date: Option<replication::offline::UpToDate>,
    /// Whether this disk is a backup or an earlier volume that was put back. A real node cannot
    /// know that, so only the checks use it.
    pub is_earlier_copy: bool,
}

impl Machine {
    /// Whether a node could start on this disk. The store refuses a data directory that is sealed,
    /// or that belongs to a different ledger from the cluster file.
    pub fn can_start(&self) -> bool {
        let Metadata { ledger, sealed, .. } = self.disk.contents.metadata;
        !sealed && ledger.is_none_or(|ledger| ledger == self.ledger)
    }

    /// Returns the version of the topology that added this machine.
    pub fn since(&self) -> Option<u64> {
        self.topology.machine(self.id).map(|machine| machine.since)
    }
}

impl World<'_> {
    /// Updates the node's stored note of how current its disk is. Call it before each
    /// iteration.
    pub fn note_if_up_to_date(&mut self, node: NodeId) {
        let Machine { process, clock, disk, .. } = &mut self.machines[nodes::index(node)];
        let (process, reading) = (process.as_mut().expect("it is running"), clock.read(self.now));
        if let Some(note) = process.up_to_date.poll(reading, process.node.replicator()) {
            disk.contents.metadata.up_to_date = Some(note);
        }
    }

    /// Replays one partition, and checks its records and its checkpoint as those of a running node are checked.
    fn replay_sealed(
        &mut self,
        node: NodeId,
        folder: &Folder,
        replay: Replay,
        (stored, checkpoint): (StoredGroup, Option<Checkpoint>),
    ) {
        let id = PartitionId(stored.group.0);
        let (placement, window) = (self.setup.placement, self.setup.tuning.dedup_window);
        let empty = || Partition::with_dedup_window(id, placement, window);
        let replayed = replay.run(folder, stored, (checkpoint, empty), |records, _| {
            self.check_disk_job(node, &Job::Archive(id, records.clone().into()));
            self.machine_mut(node).disk.contents.files(id).archive.append(records).map_err(drop)
        });
        let Ok(Some(Replayed { applied, image, compaction })) = replayed else { return };
        say!(
            self,
            Events,
            "RECOVER on {}: p{} has replayed epoch {}",
            name(node),
            id.0,
            image.epoch()
        );
        self.check_image(node, "has replayed", &image);
        let contents = &mut self.machine_mut(node).disk.contents;
        contents.store(id, CheckpointFile::new(applied, image).into(), &replay.retention());
        contents.write(compaction);
    }

    /// Performs one step of a recovery on one machine. `goes_on` is called before each stage, and
    /// returns false if the command has been killed.
    pub(super) fn perform_step(
        &mut self,
        node: NodeId,
        step: &Step,
        goes_on: &mut dyn FnMut(Stage) -> bool,
    ) -> Result<Folder, Failed> {
        let mut begin = |world: &mut Self, stage| {
            let is_alive = goes_on(stage);
            if is_alive && stage != Stage::Inspect {
                say!(world, Events, "RECOVER on {}: {stage:?}", name(node));
                world.ledgers.is_unfinished = true;
            }
            if is_alive { Ok(()) } else { Err(Failed::Killed) }
        };
        begin(self, Stage::Inspect)?;
        // The real command refuses such a disk, and at worst the operator then empties it.
        if self.machine(node).disk.contents.has_gap_beside_files() && !matches!(step, Step::Start) {
            self.swap_disk(node, BadDisk::Damaged);
        }
        let mut folder = self.inspect_directory(node);
        if let Step::ListRequests(doubt) = step {
            let log = self.machine(node).load().log;
            folder.requests = doubt.requests(name(node), &log, &self.stored_fallbacks(node));
        }
        if let Step::ReadSealed(reads) = step {
            // Short pieces make a recovery take several.
            let contents = &self.machine(node).disk.contents;
            let piece = |&read: &LogRead| contents.read(LogRead { bytes_max: 16 << 10, ..read });
            let piece = |read: &LogRead| (read.group, SealedEntries::of(&piece(read)));
            folder.sealed_entries = reads.iter().map(piece).collect();
        }
        if !folder.needs(name(node), step).map_err(|why| Failed::Step(node, why))? {
            return Ok(folder);
        }
        step.check_cluster_file(self.machine(node).ledger)
            .map_err(|why| Failed::Step(node, why))?;
        match step {
            Step::Inspect | Step::ListRequests(_) | Step::FindCut(_) | Step::ReadSealed(_) => {}
            Step::Extend { pieces, .. } => {
                begin(self, Stage::Seal)?;
                let contents = &mut self.machine_mut(node).disk.contents;
                let stored = contents.load();
                let checkpoint_of = |group: GroupId| {
                    let mut checkpoints = stored.checkpoints.iter();
                    checkpoints.find(|it| it.ledger.id().0 == group.0).map(|it| it.applied.clone())
                };
                contents.write(folder.extension(stored.log.clone(), checkpoint_of, pieces));
            }
            Step::Replay { replay, .. } => {
                let Stored { log, mut checkpoints, .. } = self.machine(node).disk.contents.load();
                for stored in log.groups {
                    begin(self, Stage::Seal)?;
                    let id = PartitionId(stored.group.0);
                    let checkpoint = checkpoints.extract_if(.., |it| it.ledger.id() == id).next();
                    self.replay_sealed(node, &folder, *replay, (stored, checkpoint));
                }
            }
            Step::Deliver { .. } | Step::CheckDelivery { .. } => {
                unreachable!("it is given no standby")
            }
            Step::Probe | Step::Fence { .. } => unreachable!("the command reaches no lost machine"),
            Step::Start => {
                begin(self, Stage::Start)?;
                self.start(node.into());
            }
            Step::Seal { ledger, .. } => {
                begin(self, Stage::Stop)?;
                self.kill(node.into());
                begin(self, Stage::Seal)?;
                let metadata = self.metadata(node);
                (metadata.ledger, metadata.sealed) = (Some(*ledger), true);
            }
            Step::Adopt { plan, .. } => {
                begin(self, Stage::Adopt)?;
                let machine = self.machine_mut(node);
                machine.ledger = plan.ledger;
                // On an empty directory, one of the cluster's initial nodes starts with the initial
                // topology. Any other node asks a peer for the topology.
                if machine.topology.version() > 0 {
                    let own = machine.topology.machine(node).expect("it lists itself");
                    // Its own entry may be out of date, for example if it has since begun to leave.
                    let listed = plan.start.topology.machine(node);
                    let own = listed.filter(|it| it.since == own.since).unwrap_or(own).clone();
                    machine.topology = (*plan.start.topology).clone().with_replacement(node, own);
                }
            }
            Step::Store(plan) => {
                begin(self, Stage::StorePlan)?;
                self.note_conversion(node, plan);
                self.metadata(node).plan = Some(Rc::new(Plan::clone(plan)));
            }
            Step::Convert(plan) => {
                begin(self, Stage::StorePlan)?;
                self.note_conversion(node, plan);
                self.metadata(node).plan = Some(Rc::new(Plan::clone(plan)));
                if !folder.has_written(plan) {
                    for (group, number) in plan.reversions(name(node)) {
                        begin(self, Stage::WriteLog)?;
                        self.machine_mut(node).disk.contents.revert(
                            group,
                            number,
                            folder.disk.topology.is_none(),
                        );
                    }
                    begin(self, Stage::WriteLog)?;
                    let conversion =
                        self.inspect_directory(node).disk.conversion(node, &plan.start);
                    self.machine_mut(node).disk.contents.write(conversion);
                }
                let emptied = plan.start.emptied_at(node).map(|group| (group, 0));
                for (group, first) in plan.reversions(name(node)).chain(emptied) {
                    let files = self.machine_mut(node).disk.contents.files(PartitionId(group.0));
                    files.fallbacks.retain(|id, _| id.number < first);
                }
                for group in plan.start.emptied_at(node) {
                    begin(self, Stage::WriteLog)?;
                    let contents = &mut self.machine_mut(node).disk.contents;
                    contents.files(PartitionId(group.0)).checkpoint = None;
                    contents.reopen();
                }
                let contents = &mut self.machine_mut(node).disk.contents;
                let kept =
                    contents.partitions.values_mut().flat_map(|it| it.fallbacks.values_mut());
                for fallback in kept.filter(|it| it.node_state.is_some()) {
                    Rc::make_mut(fallback).node_state.clone_from(&contents.node_state);
                }
                begin(self, Stage::Unseal)?;
                let metadata = self.metadata(node);
                (metadata.ledger, metadata.sealed, metadata.is_earlier_copy) =
                    (Some(plan.ledger), false, false);
            }
        }
        Ok(self.inspect_directory(node))
    }

    pub fn inspect_directory(&self, node: NodeId) -> Folder {
        let Machine { disk, topology, process, .. } = self.machine(node);
        let (stored, metadata) = (self.machine(node).load(), &disk.contents.metadata);
        let checkpoints: Vec<_> = stored
            .checkpoints
            .iter()
            .map(|it| (GroupId(it.ledger.id().0), it.applied.clone(), it.ledger.epoch()))
            .collect();
        let has_data = stored.log.bootstrap || !checkpoints.is_empty();
        let initial_topology = (has_data && topology.version() == 0).then(|| topology.clone());
        let mut folder = Folder {
            ledger: metadata.ledger,
            sealed: metadata.sealed,
            in_use: process.is_some(),
            plan: metadata.plan.as_deref().cloned().map(Box::new),
            up_to_date: metadata.up_to_date.clone(),
            key: (!W.has(node)).then(|| SitesKey(self.setup.placement.sites_key())),
            archive_gaps: (disk.contents.partitions.iter())
                .filter_map(|(id, it)| Some((GroupId(id.0), it.archive.gap.as_ref()?.checkpoint)))
                .collect(),
            ..Folder::of_logs(stored.log, &checkpoints, W.has(node), initial_topology)
        };
        folder.add_fallbacks(self.stored_fallbacks(node));
        folder
    }

    fn stored_fallbacks(&self, node: NodeId) -> Vec<StoredFallback> {
        // The store passes over a fallback whose archive has been cut short.
        let fallbacks = self.machine(node).disk.contents.partitions.values().flat_map(|files| {
            files.fallbacks.iter().filter(|(_, it)| {
                it.checkpoint.as_ref().is_none_or(|file| file.archive_end <= files.archive.end())
            })
        });
        let fallbacks = fallbacks.map(|(&id, it)| StoredFallback {
            id,
            log: it.log.clone(),
            checkpoint: it.checkpoint.as_ref().map(|file| (file.applied.clone(), file.epoch)),
            node_state: it.node_state.clone(),
        });
        fallbacks.collect()
    }

    fn metadata(&mut self, node: NodeId) -> &mut Metadata {
        &mut self.machine_mut(node).disk.contents.metadata
    }
}
