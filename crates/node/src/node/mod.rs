//! The wiring: a node's parts, what goes in, and what comes out. The work is done in a `turn`.
//!
//! The witness is a node too, with no replicas and no use for its gateway.

mod departure;
mod holdings;
mod inputs;
mod turn;

use std::collections::BTreeMap;

use ledger::{CutTag, InspectionId, Partition, PartitionId, Register, Sample};
use replication::{NodeId, Orders, Replicator, Topology};
use service::{Call, Caller, Reply, Status};

use self::departure::Departure;
use crate::disk::{Checkpoint, Done, Job, Stored};
use crate::gateway::Gateway;
use crate::mail::Mail;
use crate::message::Work;
use crate::replica::Replica;
use crate::status::{self, Copies};
use crate::{Config, Message, Replay, Time, Tuning, group};

/// Chosen by whoever makes the call, to match its reply.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct CallId(pub u64);

#[derive(Debug)]
pub enum Input {
    Call(CallId, Caller, Call),
    Message(NodeId, Message),
    Disk(Done),
    Replayed(Replay),
    /// Asks for a cut, for a backup. It may be lost: look for the keeper's snapshot with this tag.
    Cut(CutTag),
    /// All that stand. They come after each start, and after each change.
    Orders(Orders),
    /// Hand everything over. See [`Node::has_stopped`].
    Stop,
    /// Has every replica in the cluster yield an [`Effect::Sample`]. It may be lost, and is safe to repeat.
    Inspect(InspectionId),
}

#[derive(Debug)]
pub enum Effect {
    Reply(CallId, Reply),
    Send(NodeId, Message),
    Disk(Job),
    /// Run it, off the node's thread, and answer with [`Input::Replayed`].
    Replay(Replay),
    /// A ledger that has been replaced. Freeing it takes long enough to be done elsewhere.
    Discard(Box<Partition>),
    /// Check it or drop it, off the node's thread.
    Sample(Box<Sample>),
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
    mail: Mail,
    replication_effects: Vec<replication::Effect>,
    next_sweep: Time,
    /// Whether the last turn left work that needs no further input.
    unfinished: bool,
    checkpointing: Option<PartitionId>,
    /// The urgency at which this node takes a checkpoint. Nodes differ, so that they do not write in step.
    checkpoint_at: u64,
}

impl Node {
    /// `boot` is a random number that this node has never used.
    /// The stored topology takes the place of the one given, unless that is later.
    pub fn start(config: Config, topology: Topology, boot: u64, stored: Stored, now: Time) -> Self {
        let applied =
            stored.checkpoints.iter().map(|it| (group(it.ledger.id()), it.applied.clone())).collect();
        let tuning = config.tuning.replication.clone();
        let replicator = Replicator::start(config.me, topology, tuning, boot, stored.log, applied, now);
        let Tuning { recall, bounds, .. } = config.tuning;
        let empty = |id| (id, Replica::new(Partition::with_recall(id, config.placement, recall), bounds));
        let mut replicas: BTreeMap<_, _> = config.partitions_held(replicator.topology()).map(empty).collect();
        for Checkpoint { ledger, .. } in stored.checkpoints {
            replicas.entry(ledger.id()).and_modify(|replica| *replica = Replica::new(ledger, bounds));
        }
        Self {
            topology_followed: replicator.topology().version(),
            replicator,
            replicas,
            leaving: Vec::new(),
            gateway: Gateway::new(config.me, boot),
            copies: Copies::default(),
            departure: Departure::NotPlanned,
            mail: Mail::new(config.me, config.placement.all().count(), now),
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
            Input::Cut(tag) => self.mail.work(Register::KEEPER, Work::Cut(tag)),
            Input::Inspect(id) => self.mail.work(Register::KEEPER, Work::Inspect(id)),
            Input::Disk(done) => self.disk_done(done),
            Input::Orders(orders) => self.replicator.obey(orders),
            Input::Stop => self.begin_departure(),
            Input::Replayed(replay) => {
                let rulings = held(&mut self.replicas, replay.partition()).take_back(replay, &mut self.mail);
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
    replicas.get_mut(&partition).expect("the disk and the replicator speak only of partitions held here")
}
