//! The invariant checks. They run throughout a simulation and can see every replica and every disk,
//! which no client can. What clients can see for themselves (P2 to P13) is judged by the `checker`
//! crate.
//!
//! | Module | What it checks |
//! |---|---|
//! | `logs` | Elections and commits. It feeds each committed entry to `reference` |
//! | `reference` | One correct copy of each partition, with which the replicas are compared |
//! | `execution` | Each replica's results, and that only stable epochs leave its memory |
//! | `durability` | That whatever is committed or acknowledged is on enough disks (P1) |
//! | `protection` | That a lone site which is called protected could be destroyed without a loss |
//! | `protocol` | The rules behind the promises, such as that a vote is stored before it is sent |
//! | `quorums` | That a commit does not rest on an acknowledgement that a restart has outdated |
//! | `double_entry` | That the archives balance, at the end of a run |
//! | `times` | That settlement times never go back, and that one wrong clock cannot push them far |
//! | `order` | That the transfers of a chain take effect in their order |
//! | `payments` | The replies to the steps of payments |
//! | `admin` | The cut-offs and the audit log |
//! | `backups` | What a backup would hold |
//! | `verify` | What `meridian verify` would report |

mod admin;
mod audit_trail;
mod backups;
mod double_entry;
mod durability;
mod execution;
mod logs;
pub mod members;
mod order;
mod own_accounts;
mod payments;
mod protection;
mod protocol;
mod quorums;
mod reference;
mod times;
mod verify;

use std::collections::BTreeMap;
use std::sync::Arc;

use ledger::{CheckpointImage, Epoch, PartitionId};
use node::disk::Job;
use node::{Message, Time};
use replication::{LogId, NodeId, Topology};

pub use self::logs::{NodeView, group, voters};
pub use self::order::Predecessors;
pub use self::reference::{Reference, execute};
use crate::coverage::Seen;
use crate::disk::{CheckpointFile, bytes_of};
use crate::failure::{check, fail};
use crate::network::Envelope;
use crate::nodes::{W, name};
use crate::setup::Setup;
use crate::world::World;

/// Everything that the checks remember about one ledger.
pub struct Invariants {
    verify_rounds: verify::VerifyRounds,
    /// Each version of the topology, as the first node to know that version had it.
    pub topologies: BTreeMap<u64, Arc<Topology>>,
    references: Vec<Reference>,
    /// For each partition and each time at which it committed entries, the last of those entries.
    commits: BTreeMap<(PartitionId, Time), LogId>,
    /// For each epoch, when every log had committed it, in this ledger or in the one that it came from.
    executed_at: Vec<Time>,
    /// For each site, each partition's last commit as of when that site was last caught up. It is empty
    /// if the site has had a bad disk since.
    pub saved_in_site: [Vec<LogId>; 2],
    pub caught_up: Option<crate::recovery::CaughtUp>,
    /// For each partition, the last entry that committed while the witness had stored no grant.
    committed_without_grant: BTreeMap<PartitionId, u64>,
    pub protocol: protocol::ProtocolChecks,
    pub protection: protection::ProtectionChecks,
    leaders: BTreeMap<(PartitionId, u64), NodeId>,
    /// Each node's state after its last iteration.
    views: Vec<NodeView>,
    /// For each partition and log index, the first checkpoint image that any replica took there.
    images: BTreeMap<(PartitionId, u64), Vec<u8>>,
}

impl Invariants {
    pub fn new(setup: &Setup) -> Self {
        Self {
            references: setup
                .placement
                .all()
                .map(|id| Reference::new(setup.empty_ledger(id)))
                .collect(),
            verify_rounds: Default::default(),
            topologies: BTreeMap::new(),
            protocol: Default::default(),
            protection: Default::default(),
            commits: BTreeMap::new(),
            executed_at: Vec::new(),
            saved_in_site: Default::default(),
            caught_up: None,
            committed_without_grant: BTreeMap::new(),
            leaders: BTreeMap::new(),
            views: setup.possible_nodes.iter().map(|_| NodeView::default()).collect(),
            images: BTreeMap::new(),
        }
    }

    /// Returns the checks for a new ledger, which a disaster recovery has started from these logs.
    pub fn successor(&self, setup: &Setup, references: Vec<Reference>, now: Time) -> Self {
        let cut = references[0].log_cuts.last().expect("a recovery adds one").last_epoch;
        let executed_at = self.executed_at.iter().copied().take(cut as usize + 1).collect();
        let mut successor = Self { references, executed_at, ..Self::new(setup) };
        successor.execute(now);
        successor
    }

    fn execute(&mut self, now: Time) {
        reference::execute(&mut self.references);
        self.executed_at.resize(self.references[0].times.len(), now);
    }

    /// The first epoch with a settlement time in or after this Unix second, and when it was executed.
    pub fn reaching(&self, second: u64) -> (Epoch, Time) {
        let epoch = self.references[0].times.partition_point(|time| time.0 < second * 1000);
        match self.executed_at.get(epoch) {
            Some(&at) => (Epoch(epoch as u64), at),
            None => {
                fail!(Unsafe, "a recovery states the time {second}, which no epoch has reached")
            }
        }
    }

    /// The last entry that this ledger committed before that time.
    pub fn committed_before(&self, partition: PartitionId, time: Time) -> Option<LogId> {
        self.commits
            .range((partition, Time::ZERO)..(partition, time))
            .next_back()
            .map(|(_, last)| *last)
    }

    pub fn last_term_led(&self, partition: PartitionId) -> Option<u64> {
        self.leaders.keys().filter(|(of, _)| *of == partition).map(|&(_, term)| term).max()
    }

    pub fn any_leader_was_elected(&self) -> bool {
        !self.leaders.is_empty()
    }

    pub fn every_partition_has_had_a_leader(&self) -> bool {
        self.references
            .iter()
            .all(|reference| self.leaders.keys().any(|(of, _)| *of == reference.ledger().id()))
    }

    pub fn reference(&self, partition: PartitionId) -> &Reference {
        &self.references[partition.index()]
    }

    pub fn references(&self) -> &[Reference] {
        &self.references
    }

    /// Checks that all replicas' checkpoint images at one log index are the same.
    pub fn checkpoint(
        &mut self,
        partition: PartitionId,
        file: &CheckpointFile,
        image: CheckpointImage,
    ) {
        let index = file.applied.index;
        let first = self.images.entry((partition, index)).or_insert_with(|| file.image.clone());
        check!(*first == file.image, "p{}: two replicas' images at {index} differ", partition.0);
        // The real store usually writes only the changes since an earlier image, so check that
        // those changes reproduce this image.
        if let Some((_, earlier)) =
            self.images.range((partition, 0)..(partition, index)).next_back()
        {
            let read = |earlier, mut bytes: &[u8]| {
                CheckpointImage::read_over(earlier, &mut bytes).expect("it reads back")
            };
            let (earlier, mut changes) = (read(None, earlier), Vec::new());
            image.write_changes(earlier.extent(), &mut changes).expect("a vector takes any image");
            let is_same = bytes_of(read(Some(earlier), &changes)) == file.image;
            check!(
                is_same,
                "p{}: the incremental checkpoint at {index} does not reproduce the full one",
                partition.0
            );
        }
    }

    pub fn check_double_entry(&self) {
        double_entry::check_double_entry(&self.references);
        self.references.iter().for_each(times::check_archive_is_in_order_of_time);
    }
}

impl World<'_> {
    /// Checks that the witness is sent nothing about accounts or amounts.
    pub fn check_message(&self, Envelope { from, to, message, .. }: &Envelope) {
        match message {
            Message::Replication(packet) if W.has(*to) => {
                check!(packet.payload_bytes() == 0, "{} sent the witness a payload", name(*from));
            }
            Message::Replication(_)
            | Message::Copying(_)
            | Message::SiteEvidence(..)
            | Message::Clock(_) => {}
            _ => check!(!W.has(*to), "{} sent the witness {message:?}", name(*from)),
        }
    }

    pub fn check_copied_archive(&self, node: NodeId, partition: PartitionId) {
        let copy = self.machine(node).disk.contents.partitions[&partition].archive.confirmed();
        let is_true = self.invariants.reference(partition).archive.starts_with(copy);
        check!(is_true, "p{}: {} has copied an archive that differs", partition.0, name(node));
    }

    pub fn check_disk_job(&mut self, node: NodeId, job: &Job) {
        match job {
            Job::Archive(partition, batch) => self.check_archive_batch(node, *partition, batch),
            Job::Checkpoint { partition, applied, image } => {
                self.check_checkpoint(node, *partition, applied, image)
            }
            Job::WriteLog(write) => {
                for write in &write.groups {
                    let last = self.machine(node).disk.contents.last_index(write.group);
                    let overwrites = write.entries.first().is_some_and(|entry| entry.index <= last);
                    self.trace
                        .coverage
                        .note_if(overwrites && !write.clear, Seen::EntriesOverwritten);
                    self.trace.coverage.note_if(write.compact_below.is_some(), Seen::LogCompacted);
                }
            }
            _ => {}
        }
    }

    /// Checks that no call has waited past its deadline. A gateway examines a call after
    /// `resend_after` without progress, and only at a tick, so the limit allows for both.
    pub fn check_waiting_calls(&self, node: NodeId) {
        let (machine, tuning) = (self.machine(node), &self.setup.tuning);
        if let Some((call, &taken)) =
            machine.process.as_ref().and_then(|process| process.calls.first_key_value())
            && machine.clock.read(self.now)
                > taken + tuning.call_deadline + tuning.resend_after + tuning.tick
        {
            fail!(Stuck, "{} has not replied to call {} by its deadline", name(node), call.0);
        }
    }
}
