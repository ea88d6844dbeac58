//! The wiring: a node's parts, and the order in which a turn runs them.
//!
//! The witness is a node too, with no replicas and no use for its gateway.

mod departure;
mod holdings;
mod inputs;

use std::collections::BTreeMap;
use std::mem;

use ledger::{CutTag, InspectionId, Partition, PartitionId, Register, Sample};
use replication::{NodeId, Orders, Replicator};
use service::{Call, Caller, Reply, Status};

use self::departure::Departure;
use crate::disk::{Checkpoint, Done, Job, Stored};
use crate::gateway::Gateway;
use crate::mail::Mail;
use crate::message::{Era, Work};
use crate::replica::Replica;
use crate::status::{self, Copies};
use crate::{Config, Message, Replay, Time, group, loss};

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
    pub fn start(mut config: Config, boot: u64, stored: Stored, now: Time) -> Self {
        let applied =
            stored.checkpoints.iter().map(|it| (group(it.ledger.id()), it.applied.clone())).collect();
        let (topology, tuning) = (config.topology, config.tuning.replication.clone());
        let replicator = Replicator::start(config.me, topology, tuning, boot, stored.log, applied, now);
        config.topology = replicator.topology().as_ref().clone();
        let empty =
            |id| (id, Replica::new(Partition::with_recall(id, config.placement, config.tuning.recall)));
        let mut replicas: BTreeMap<_, _> = config.partitions_held().map(empty).collect();
        for Checkpoint { ledger, .. } in stored.checkpoints {
            replicas.entry(ledger.id()).and_modify(|replica| *replica = Replica::new(ledger));
        }
        Self {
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
        self.follow_era();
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

    /// Runs one turn, and yields all that it and the steps before it have caused.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) {
        self.mail.now = now;
        self.unfinished = false;
        self.follow_era();
        self.replicate();
        self.follow_topology();
        self.apply();
        self.follow_routes();
        if now >= self.next_sweep {
            self.sweep();
        }
        // Local mail goes first, so that work for a partition led here catches this turn's entry.
        self.deliver_local();
        for replica in self.replicas.values_mut() {
            replica.follow_role(&mut self.replicator, &self.config, &mut self.mail);
            if let Some((leader, ledger)) = replica.leading() {
                leader.begin_reads(ledger, &self.replicator, &mut self.mail);
                leader.propose(ledger.id(), &mut self.replicator, &self.config, now);
            }
        }
        self.checkpoint();
        // Only now, so that this turn's questions have found the ledgers at home.
        self.lend();
        self.replicate();
        self.deliver_local();
        if !self.mail.lookups.is_empty() {
            let lookups = mem::take(&mut self.mail.lookups);
            self.mail.disk(Job::LookUp(lookups));
        }
        self.begin_readings();
        if self.replicator.is_fenced() {
            loss::withhold_answers(&mut self.mail.effects);
        }
        effects.append(&mut self.mail.effects);
    }

    /// When [`Self::poll`] is next due if no input comes.
    pub fn wake_at(&self) -> Time {
        if self.unfinished {
            return self.mail.now;
        }
        let replicas = self.replicas.values().filter_map(|it| it.wake_at(&self.replicator, self.mail.now));
        replicas.fold(self.next_sweep.min(self.replicator.wake_at()), Time::min)
    }

    pub fn status(&self) -> Status {
        status::status(
            self.replicator.overview(),
            &self.copies,
            &self.config.topology,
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

    fn replicate(&mut self) {
        let Self { replicator, replicas, config, mail, .. } = self;
        replicator.poll(mail.now, &mut self.replication_effects);
        for effect in self.replication_effects.drain(..) {
            match effect {
                replication::Effect::Send(to, packet) => mail.send(to, Message::Replication(packet)),
                replication::Effect::WriteLog(write) => mail.disk(Job::WriteLog(write)),
                replication::Effect::ReadLog(read) => mail.disk(Job::ReadLog(read)),
                replication::Effect::FetchCheckpoint { group, from } => {
                    self.copies.begin(PartitionId(group.0), mail.now);
                    mail.disk(Job::Fetch { partition: PartitionId(group.0), from });
                }
                replication::Effect::Hold(group) => mail.disk(Job::Hold(PartitionId(group.0))),
                replication::Effect::Release(group) => self.leaving.push(PartitionId(group.0)),
                replication::Effect::ReadsConfirmed { group, through } => {
                    let replica = held(replicas, PartitionId(group.0));
                    replica.follow_role(replicator, config, mail);
                    replica.reads_confirmed(through, mail);
                }
            }
        }
    }

    fn apply(&mut self) {
        let Self { replicator, gateway, config, mail, .. } = self;
        for replica in self.replicas.values_mut() {
            replica.follow_role(replicator, config, mail);
            self.unfinished |=
                replica.apply(replicator, config, mail, |ruling, mail| gateway.ruled(ruling, mail));
        }
    }

    fn lend(&mut self) {
        for replica in self.replicas.values_mut() {
            replica.lend(&mut self.replicator, &self.config, &mut self.mail);
            // A new leader is ready once it has applied the entry that opened its term.
            self.unfinished |= replica.is_due_to_lead(&self.replicator);
        }
    }

    fn follow_era(&mut self) {
        let era = Era(self.replicator.declarations());
        if mem::replace(&mut self.mail.era, era) != era {
            self.replicas.values_mut().for_each(Replica::drop_early_work);
        }
    }

    fn follow_routes(&mut self) {
        let mut changed = Vec::new();
        for partition in self.config.placement.all() {
            let route = self.replicator.route(group(partition));
            if mem::replace(&mut self.mail.routes[partition.index()], route) != route {
                changed.push(partition);
            }
        }
        if changed.is_empty() {
            return;
        }
        self.find_nearest();
        for (leader, ledger) in self.replicas.values_mut().filter_map(Replica::leading) {
            leader.routes_changed(&changed, ledger, &mut self.mail);
        }
        self.gateway.routes_changed(&changed);
    }

    fn find_nearest(&mut self) {
        for partition in self.config.placement.all() {
            let replicas =
                self.config.topology.replicas_by_distance(self.config.me, group(partition)).into_iter();
            let level = replicas.filter(|&node| self.replicator.is_level(node, group(partition)));
            self.mail.nearest[partition.index()] = level.min_by_key(|&node| self.replicator.duty(node));
        }
    }

    fn sweep(&mut self) {
        self.next_sweep = self.mail.now + self.config.tuning.sweep;
        self.follow_departure();
        self.find_nearest();
        self.gateway.sweep(&self.config, &mut self.mail);
        self.copies.announce(&self.config.topology, &mut self.mail);
        self.replicas.values_mut().for_each(|replica| replica.sweep(&self.config, &mut self.mail));
    }

    fn checkpoint(&mut self) {
        let urgency = |replica: &Replica| replica.checkpoint_urgency(&self.replicator, &self.config);
        let most_urgent = self.replicas.values_mut().max_by_key(|replica| urgency(replica));
        if let Some(replica) = most_urgent
            && urgency(replica) >= self.checkpoint_at
            && self.checkpointing.is_none()
        {
            self.checkpointing = Some(replica.id);
            replica.checkpoint(&self.replicator, &mut self.mail);
        }
    }

    fn begin_readings(&mut self) {
        if !self.mail.readings.is_empty() {
            let readings = mem::take(&mut self.mail.readings);
            self.mail.disk(Job::ReadArchive(readings));
        }
    }

    fn deliver_local(&mut self) {
        loop {
            self.gateway.start_waiting_calls(&self.config, &mut self.mail);
            if self.mail.local.is_empty() {
                return;
            }
            self.replicas.values().for_each(|replica| replica.prefetch(&self.mail.local));
            for _ in 0..self.mail.local.len() {
                let message = self.mail.local.pop_front().expect("only this loop takes any");
                self.receive(self.config.me, message);
            }
        }
    }
}

fn held(replicas: &mut BTreeMap<PartitionId, Replica>, partition: PartitionId) -> &mut Replica {
    replicas.get_mut(&partition).expect("the disk and the replicator speak only of partitions held here")
}
