//! The wiring: a node's parts, what goes in, and what comes out. The work is done in a `poll`.
//!
//! The witness is a node too, with no replicas and no use for its gateway.

mod hosted_partitions;
mod inputs;
mod poll;
mod shutdown;

use std::collections::BTreeMap;

use ledger::{AuditLog, CutTag, Partition, PartitionId, VerifyId, VerifyImage};
use replication::{Maintenance, NodeId, Replicator, Topology};
use service::{Call, Caller, Reply, Status};

use self::shutdown::Departure;
use crate::disk::{Checkpoint, Done, Job, Stored};
use crate::gateway::Gateway;
use crate::message::LeaderRequest;
use crate::outbox::Outbox;
use crate::replica::Replica;
use crate::status::{self, Copies};
use crate::{ApplyTask, Config, Message, Time, Tuning, group};

/// Chosen by whoever makes the call, to match its reply.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct CallId(pub u64);

#[derive(Debug)]
pub enum Input {
    Call(CallId, Caller, Call),
    Message(NodeId, Message),
    Disk(Done),
    Applied(ApplyTask),
    /// Asks for a cut, for a backup. It may be lost: look for the keeper's snapshot with this tag.
    Cut(CutTag),
    /// All that stand. They come after each start, and after each change.
    Maintenance(Maintenance),
    /// Hand everything over. See [`Node::has_stopped`].
    Stop,
    /// Has every replica in the cluster yield an [`Effect::VerifyImage`]. It may be lost, and is
    /// safe to repeat.
    Verify(VerifyId),
}

#[derive(Debug)]
pub enum Effect {
    Reply(CallId, Reply),
    Send(NodeId, Message),
    Disk(Job),
    /// Run it, off the node's thread, and answer with [`Input::Applied`].
    Apply(ApplyTask),
    /// A ledger that has been replaced. Freeing it takes long enough to be done elsewhere.
    Discard(Box<Partition>),
    /// Check it or drop it, off the node's thread.
    VerifyImage(Box<VerifyImage>),
}

pub struct Node {
    config: Config,
    replicator: Replicator,
    /// Its version, as of the last turn.
    topology_followed: u64,
    replicas: BTreeMap<PartitionId, Replica>,
    /// The partitions that are no longer this node's, until the disk is told.
    leaving: Vec<PartitionId>,
    gateway: Gateway,
    copies: Copies,
    departure: Departure,
    mail: Outbox,
    replication_effects: Vec<replication::Effect>,
    next_sweep: Time,
    /// Whether the last turn left work that needs no further input.
    unfinished: bool,
    checkpointing: Option<PartitionId>,
    /// The urgency at which this node takes a checkpoint. Nodes differ, so that they do not write
    /// in step.
    checkpoint_at: u64,
}

impl Node {
    /// `boot` is a random number that this node has never used.
    /// The stored topology takes the place of the one given, unless that is later.
    pub fn start(config: Config, topology: Topology, boot: u64, stored: Stored, now: Time) -> Self {
        let applied = stored
            .checkpoints
            .iter()
            .map(|it| (group(it.ledger.id()), it.applied.clone()))
            .collect();
        let tuning = config.tuning.replication.clone();
        let replicator =
            Replicator::start(config.me, topology, tuning, boot, stored.log, applied, now);
        let Tuning { dedup_window: recall, bounds, .. } = config.tuning;
        let empty = |id| {
            (id, Replica::new(Partition::with_dedup_window(id, config.placement, recall), bounds))
        };
        let mut replicas: BTreeMap<_, _> =
            config.partitions_held(replicator.topology()).map(empty).collect();
        for Checkpoint { ledger, .. } in stored.checkpoints {
            replicas
                .entry(ledger.id())
                .and_modify(|replica| *replica = Replica::new(ledger, bounds));
        }
        Self {
            topology_followed: replicator.topology().version(),
            replicator,
            replicas,
            leaving: Vec::new(),
            gateway: Gateway::new(config.me, boot),
            copies: Copies::default(),
            departure: Departure::NotPlanned,
            mail: Outbox::new(config.me, config.placement.all().count(), now),
            replication_effects: Vec::new(),
            next_sweep: now,
            unfinished: true,
            checkpointing: None,
            checkpoint_at: 70 + boot % 31,
            config,
        }
    }

    /// Call [`Self::poll`] after any number of these.
    pub fn step(&mut self, now: Time, input: Input) {
        self.mail.now = now;
        match input {
            Input::Call(id, caller, call) => self.call(id, caller, call),
            Input::Message(from, message) => self.receive(from, message),
            Input::Cut(tag) => self.mail.work(AuditLog::ADMIN_PARTITION, LeaderRequest::Cut(tag)),
            Input::Verify(id) => {
                self.mail.work(AuditLog::ADMIN_PARTITION, LeaderRequest::Verify(id))
            }
            Input::Disk(done) => self.disk_done(done),
            Input::Maintenance(orders) => self.replicator.set_maintenance(orders),
            Input::Stop => self.begin_departure(),
            Input::Applied(replay) => {
                let rulings =
                    held(&mut self.replicas, replay.partition()).take_back(replay, &mut self.mail);
                rulings.for_each(|ruling| self.gateway.ruled(ruling, &mut self.mail));
            }
        }
    }

    pub fn status(&self) -> Status {
        status::status(
            self.replicator.overview(),
            &self.copies,
            self.replicator.topology(),
            self.config.me,
            self.mail.now,
        )
    }

    /// `None` also while it is lent out.
    pub fn ledger(&self, partition: PartitionId) -> Option<&Partition> {
        self.replicas.get(&partition)?.ledger()
    }

    pub fn replicator(&self) -> &Replicator {
        &self.replicator
    }

    #[cfg(feature = "simulation")]
    pub fn replicator_mut(&mut self) -> &mut Replicator {
        &mut self.replicator
    }
}

fn held(replicas: &mut BTreeMap<PartitionId, Replica>, partition: PartitionId) -> &mut Replica {
    replicas
        .get_mut(&partition)
        .expect("the disk and the replicator speak only of partitions held here")
}
