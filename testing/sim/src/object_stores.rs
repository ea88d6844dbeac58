//! Two simulated object stores, and the steps by which nodes move old records to them.
//!
//! A step takes effect when it begins, and is reported later, so a crash may lose the report. A disk keeps
//! the bytes below its watermark for the checks, but shows them to no reader while both stores are down.

use std::collections::BTreeMap;

use ledger::{ArchiveOffset, PartitionId, Record, Uploaded, Watermark};
use node::disk::Done;
use node::offloading::{Outcome, Settings, Step};
use replication::NodeId;

use crate::clock::ms;
use crate::coverage::Seen;
use crate::failure::check;
use crate::nodes::{location, name};
use crate::rng::Purpose;
use crate::world::World;

const SEGMENT_LEN: usize = 2 * Record::LEN_MAX;

/// The ledger ID, the partition and the segment.
type Name = (u128, PartitionId, u64);

#[derive(Default)]
pub struct ObjectStores {
    objects: [BTreeMap<Name, Vec<u8>>; 2],
    pub are_down: [bool; 2],
    /// How many of the other requests fail.
    pub failing_percent: u32,
}

impl ObjectStores {
    pub fn can_be_read(&self) -> bool {
        self.are_down.contains(&false)
    }

    pub fn count(&self) -> usize {
        self.objects[1].len()
    }

    fn check_hold(
        &self,
        partition: PartitionId,
        watermark: &Watermark,
        archive: &[u8],
        whose: &str,
    ) {
        let below = &archive[..watermark.offset().0 as usize];
        for (segment, bytes) in (0..).zip(below.chunks(SEGMENT_LEN)) {
            let name = watermark.uploader_of(segment).map(|ledger| (ledger, partition, segment));
            let holds = |store: &BTreeMap<Name, Vec<u8>>| {
                name.and_then(|it| store.get(&it)).is_some_and(|it| it.starts_with(bytes))
            };
            check!(
                self.objects.iter().all(holds),
                "p{}: segment {segment} is below {whose}'s watermark, and a store lacks those records",
                partition.0
            );
        }
    }
}

impl World<'_> {
    /// Gives object stores to the processes that start from now on.
    pub fn add_object_stores(&mut self) {
        let (segment_len, rng) = (SEGMENT_LEN as u64, self.streams.of(Purpose::ObjectStores));
        let keep_local = rng.pick(&[0, 3 * segment_len]);
        self.object_stores.failing_percent = rng.pick(&[0, 10]);
        self.setup.tuning.offloading =
            Some(Settings { keep_local, segment_len, retry_after: ms(20) });
    }

    pub fn take_offload_step(&mut self, node: NodeId, step: Step) {
        let deferred = || "the simulator has put it off".to_owned();
        let outcome = match step {
            Step::Upload { partition, after, ledger, peer } => {
                check!(
                    location(peer) != location(node),
                    "{} compares a segment within its site",
                    name(node)
                );
                let uploaded = self.upload(
                    [node, peer],
                    (ledger, partition, after.segments()),
                    after.offset(),
                );
                Outcome::Uploaded(partition, uploaded.ok_or_else(deferred))
            }
            Step::Delete(partition, watermark) => {
                if (self.checkpointed(node, partition).len() as u64) < watermark.offset().0 {
                    let (now, wish) = (self.now, Outcome::NeedsCheckpoint(partition));
                    self.machine_mut(node).disk.report(now, Done::Offloaded(wish));
                }
                let deleted = self.delete(node, partition, watermark).ok_or_else(deferred);
                Outcome::Deleted(partition, self.local_from(node, partition), deleted)
            }
            Step::Inspect(_) => Outcome::Inspected(Default::default()),
        };
        let ends = self.now + self.streams.of(Purpose::ObjectStores).millis(1..=30);
        self.machine_mut(node).disk.report(ends, Done::Offloaded(outcome));
    }

    pub fn local_from(&self, node: NodeId, partition: PartitionId) -> ArchiveOffset {
        let files = self.machine(node).disk.contents.partitions.get(&partition);
        files.map(|it| it.watermark.offset()).unwrap_or_default()
    }

    fn store_answers(&mut self, store: usize) -> Option<()> {
        let ObjectStores { are_down, failing_percent, .. } = self.object_stores;
        (!are_down[store] && !self.streams.of(Purpose::ObjectStores).percent(failing_percent))
            .then_some(())
    }

    fn checkpointed(&self, node: NodeId, partition: PartitionId) -> &[u8] {
        let files = self.machine(node).disk.contents.partitions.get(&partition);
        files.map_or(&[], |it| &it.archive.confirmed()[..it.synced_end().0 as usize])
    }

    fn upload(
        &mut self,
        [node, peer]: [NodeId; 2],
        name: Name,
        from: ArchiveOffset,
    ) -> Option<Uploaded> {
        let (ledger, partition, segment) = name;
        let range = segment as usize * SEGMENT_LEN..(segment as usize + 1) * SEGMENT_LEN;
        let ours = self.checkpointed(node, partition).get(..range.end)?;
        let theirs = self.checkpointed(peer, partition).get(range.clone());
        let bytes =
            theirs.filter(|&it| *it == ours[range] && self.serves_copies(peer, node))?.to_vec();
        let mut to = from;
        while let Ok((_, len)) = Record::decode(&ours[to.0 as usize..], to) {
            to.0 += len as u64;
        }
        for store in 0..2 {
            self.store_answers(store)?;
            let object =
                self.object_stores.objects[store].entry(name).or_insert_with(|| bytes.clone());
            check!(
                *object == bytes,
                "p{}: one ledger has uploaded two segments {segment}",
                partition.0
            );
        }
        Some(Uploaded::new(ledger, from, to))
    }

    fn delete(&mut self, node: NodeId, partition: PartitionId, watermark: Watermark) -> Option<()> {
        let committed =
            self.executor(node, partition).map(|it| it.partition().watermark().offset());
        check!(
            Some(watermark.offset()) <= committed,
            "{} deletes what its log has not let go",
            name(node)
        );
        (0..2).try_for_each(|store| self.store_answers(store))?;
        let files = self.machine(node).disk.contents.partitions.get(&partition)?;
        (watermark.offset() <= files.synced_end() && files.fallbacks.is_empty()).then_some(())?;
        self.object_stores.check_hold(partition, &watermark, files.archive.confirmed(), name(node));
        if watermark.offset() > files.watermark.offset() {
            self.machine_mut(node).disk.contents.files(partition).watermark = watermark;
            self.trace.coverage.note(Seen::SegmentOffloaded);
        }
        Some(())
    }

    /// Waits until all that may leave the disks has left, and checks that the stores have it.
    pub fn await_offloading(&mut self) {
        let Some(Settings { keep_local, .. }) = self.setup.tuning.offloading else { return };
        (self.object_stores.are_down, self.object_stores.failing_percent) = Default::default();
        self.await_that("old records have left the disks", |world| {
            world.partitions().all(|partition| {
                let (ledger, replicas) =
                    (world.invariants.reference(partition).ledger(), world.replicas_of(partition));
                let (watermark, covered) =
                    (ledger.watermark(), |node| world.checkpointed(node, partition).len() as u64);
                let next_end = (watermark.segments() + 1) * SEGMENT_LEN as u64;
                let is_due = next_end + keep_local <= ledger.archive_end().0
                    && replicas.iter().all(|node| next_end <= covered(node));
                let has_deleted = |node| world.local_from(node, partition) >= watermark.offset();
                !is_due && replicas.iter().all(has_deleted)
            })
        });
        self.await_quiet();
        for partition in self.partitions() {
            let logged = self.invariants.reference(partition).ledger().watermark();
            for node in self.replicas_of(partition).iter() {
                let files = &self.machine(node).disk.contents.partitions[&partition];
                for (watermark, whose) in [(logged, "the log"), (&files.watermark, name(node))] {
                    self.object_stores.check_hold(
                        partition,
                        watermark,
                        files.archive.confirmed(),
                        whose,
                    );
                }
            }
        }
    }
}
