//! The event loop. Whatever is due first happens next: a packet arrives, a client calls, a disk
//! finishes a task, or a node takes a turn. Work takes no time, and waiting takes no CPU.

use std::mem;
use std::time::Duration;

use ledger::{CheckpointImage, PartitionId};
use node::disk::{Done, Job, LookupResult};
use node::{Effect, Input, LeaderRequest, Message, Node, Time};
use replication::{Applied, Change, NodeId, Topology};

use crate::audit::Audit;
use crate::clients::Clients;
use crate::dice::{Dice, us};
use crate::disk::CheckpointFile;
use crate::failure::{check, fail};
use crate::ghost::Ghost;
use crate::machine::Machine;
use crate::network::{Envelope, Network};
use crate::nodes::{self, Nodes, name};
use crate::readers::Readers;
use crate::recovery::Ledgers;
use crate::setup::Setup;
use crate::tally::Seen;
use crate::trace::{Trace, say, take_node_log};
use crate::triggers::{Event, Trigger};

/// How often `run_until` looks.
const GLANCE: Duration = us(100);
const SLOW_REPLAY: Duration = us(20_000);
const IDLE_TURNS_MAX: u32 = 1000;

pub struct World<'run> {
    pub setup: Setup,
    /// The newest that any node has had.
    pub topology: Topology,
    pub now: Time,
    pub dice: Dice,
    pub machines: Vec<Machine>,
    pub ghost: Option<Ghost>,
    /// Those whose replacement has been asked for, and may yet come about.
    pub doomed: Nodes,
    /// The changes of machines, and the tags of the cuts and inspections, that operators have asked
    /// for.
    pub changes: Vec<Change>,
    pub tags: Vec<u64>,
    pub network: Network,
    pub clients: Clients,
    pub readers: Readers,
    pub audit: Audit,
    pub trigger: Trigger,
    pub ledgers: Ledgers,
    pub trace: &'run mut Trace,
    effects: Vec<Effect>,
}

#[derive(Clone, Copy)]
enum Next {
    Packet,
    Client,
    Disk(NodeId),
    Turn(NodeId),
    Ghost,
}

impl<'run> World<'run> {
    /// A cluster with newly formatted disks, and no process running.
    pub fn new(setup: Setup, mut dice: Dice, trace: &'run mut Trace) -> Self {
        Self {
            machines: setup
                .room
                .iter()
                .map(|id| Machine::new(id, &setup, setup.topology(), true))
                .collect(),
            ghost: None,
            doomed: Nodes::default(),
            changes: Vec::new(),
            tags: Vec::new(),
            network: Network::new(&setup),
            clients: Clients::new(&setup, &mut dice),
            readers: Readers::default(),
            audit: Audit::new(&setup),
            trigger: Trigger::Idle,
            ledgers: Ledgers::new(&setup.topology()),
            topology: setup.topology(),
            now: Time::ZERO,
            effects: Vec::new(),
            setup,
            dice,
            trace,
        }
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while let (due, next) = self.next()
            && due <= end
        {
            self.now = self.now.max(due);
            match next {
                Next::Packet => self.deliver(),
                Next::Client => self.clients_act(),
                Next::Disk(node) => {
                    self.within(self.ledger_of(node), |world| world.finish_disk_task(node))
                }
                Next::Turn(node) => self.within(self.ledger_of(node), |world| {
                    world.note_if_up_to_date(node);
                    world.turn(node);
                    world.follow_topology(node);
                    world.audit_old_ledger();
                }),
                Next::Ghost => self.ghost_acts(),
            }
        }
        self.now = end;
    }

    /// Runs until `done`, for at most `limit`. Returns whether it came true.
    pub fn run_until(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) -> bool {
        let end = self.now + limit;
        while !done(self) {
            if self.now >= end {
                return false;
            }
            self.run(self.next().0.min(end).saturating_sub(self.now).max(GLANCE));
        }
        true
    }

    pub fn machine(&self, node: NodeId) -> &Machine {
        &self.machines[nodes::index(node)]
    }

    pub fn machine_mut(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[nodes::index(node)]
    }

    pub fn node(&self, node: NodeId) -> Option<&Node> {
        self.machine(node).node()
    }

    pub fn give(&mut self, node: NodeId, input: Input) {
        let turn_by = self.now + self.dice.up_to(self.setup.reaction);
        self.machine_mut(node).give(input, turn_by);
    }

    fn next(&self) -> (Time, Next) {
        let mut first = (self.network.due(), Next::Packet);
        let mut consider = |due, next| {
            if due < first.0 {
                first = (due, next);
            }
        };
        consider(self.clients.due(), Next::Client);
        consider(self.ghost.as_ref().map_or(Time::MAX, Ghost::due), Next::Ghost);
        for machine in &self.machines {
            consider(machine.disk.due(), Next::Disk(machine.id));
            consider(machine.turn_due(), Next::Turn(machine.id));
        }
        first
    }

    fn deliver(&mut self) {
        if let Some(Envelope { from, to, message, ledger }) = self.network.arrive() {
            if ledger != self.ledger_of(to) {
                return self.trace.tally.note_if(self.node(to).is_some(), Seen::StrangerSpoke);
            }
            say!(self, Everything, "{} hears from {}: {message:?}", name(to), name(from));
            self.give(to, Input::Message(from, message));
        }
    }

    pub fn turn(&mut self, node: NodeId) {
        let mut effects = mem::take(&mut self.effects);
        let Machine { process, clock, .. } = &mut self.machines[nodes::index(node)];
        let process = process.as_mut().expect("only a process takes turns");
        let replayed = process.replays.extract_if(.., |(due, _)| *due <= self.now);
        process.inbox.extend(replayed.map(|(_, replay)| Input::Applied(replay)));
        let (reading, had_input) = (clock.read(self.now), !process.inbox.is_empty());
        for input in process.inbox.drain(..) {
            if let Input::Call(call, ..) = input {
                process.calls.insert(call, reading);
            }
            let known = process.node.replicator().topology().version();
            process.node.step(reading, input);
            let now_known = process.node.replicator().topology().version();
            let is_told = now_known == known || process.node.status().topology_version == now_known;
            check!(is_told, "a call in this turn would be told of an old topology");
        }
        process.node.poll(reading, &mut effects);
        process.turn_at = clock.when(process.node.wake_at()).max(self.now + us(1));
        for effect in effects.extract_if(.., |effect| matches!(effect, Effect::Apply(_))) {
            let Effect::Apply(mut replay) = effect else { unreachable!("it was picked out") };
            replay.run();
            let longest = if self.dice.percent(3) { SLOW_REPLAY } else { GLANCE };
            process.replays.push((self.now + us(1) + self.dice.up_to(longest), replay));
        }
        process.turn_at =
            process.replays.iter().map(|(due, _)| *due).fold(process.turn_at, Time::min);
        let spins = !had_input && effects.is_empty() && process.node.wake_at() <= reading;
        process.idle_turns = if spins { process.idle_turns + 1 } else { 0 };
        if process.idle_turns > IDLE_TURNS_MAX {
            fail!(Stuck, "{} spins: it asks for turn after turn, and does nothing", name(node));
        }
        take_node_log().lines().for_each(|line| say!(self, Calls, "{} logs {line}", name(node)));
        self.audit_turn(node);
        for effect in effects.drain(..) {
            match effect {
                Effect::Reply(call, reply) => self.replied(node, call, reply),
                Effect::Send(to, message) => {
                    self.send(Envelope { from: node, to, message, ledger: self.ledgers.active })
                }
                Effect::Disk(_) | Effect::VerifyImage(_) if self.machine(node).disk.has_failed => {}
                Effect::Disk(job) => self.begin_disk_job(node, job),
                Effect::VerifyImage(sample) => self.audit_sample(node, *sample),
                Effect::Apply(_) | Effect::Discard(_) => {}
            }
        }
        self.audit_waiting_calls(node);
        self.effects = effects;
        self.exit_if_stopped(node);
        if self.machine(node).disk.has_failed {
            say!(self, Story, "{} stops, because its archive is of another history", name(node));
            self.kill(node.into());
        }
    }

    fn send(&mut self, mut envelope: Envelope) {
        // A sample is enough to show that every kind of message survives the wire.
        if self.dice.percent(2) {
            let bytes = postcard::to_stdvec(&envelope.message).expect("a message can be encoded");
            envelope.message = postcard::from_bytes(&bytes).expect("a message can be decoded");
        }
        match envelope.message {
            Message::LeaderRequest(.., LeaderRequest::ClaimAgain(_)) => {
                self.trace.tally.note(Seen::ClaimChased)
            }
            Message::LeaderRequest(.., LeaderRequest::ReserveAgain(_)) => {
                self.trace.tally.note(Seen::ReserveChased)
            }
            _ => {}
        }
        self.audit_message(&envelope);
        self.check_sent(&envelope);
        self.note_sent(&envelope);
        if !self.divert(&envelope) {
            self.network.send(self.now, envelope, &mut self.dice);
        }
    }

    fn begin_disk_job(&mut self, node: NodeId, job: Job) {
        say!(self, Everything, "{} asks its disk: {job:?}", name(node));
        self.audit_disk_job(node, &job);
        match job {
            Job::WriteLog(_) => self.note_event(Event::Write, node, node, None),
            Job::Fetch { partition, from } => {
                self.note_event(Event::Fetch, node, from, Some(partition))
            }
            _ => {}
        }
        let offered = match job {
            Job::Fetch { partition, from } if self.serves_copies(from, node) => {
                self.machine(from).disk.offer(partition)
            }
            _ => None,
        };
        let Self { machines, dice, audit, now, trace, .. } = self;
        let disk = &mut machines[nodes::index(node)].disk;
        match job {
            Job::WriteLog(write) => disk.write_log(*now, write, dice),
            Job::ReadLog(read) => disk.read_log(*now, read, dice),
            Job::Archive(partition, batch) => disk.archive(*now, partition, &batch, dice),
            Job::LookUp(lookups) => disk.look_up(*now, lookups, dice),
            Job::ReadArchive(readings) => disk.read_archive(*now, readings, dice, &mut trace.tally),
            Job::Checkpoint { partition, applied, image } => disk.checkpoint(
                *now,
                partition,
                checkpoint_file(audit, partition, applied, image),
                dice,
            ),
            Job::Hold(partition) => disk.hold(*now, partition, dice),
            Job::Release(partition) => disk.release(*now, partition, dice),
            Job::Fetch { partition, from } => disk.fetch(*now, (partition, from), offered, dice),
        }
    }

    pub fn finish_disk_task(&mut self, node: NodeId) {
        let source = self.machine(node).disk.copying_from();
        let source_serves = source.is_some_and(|source| self.serves_copies(source, node));
        let Some(done) =
            self.machines[nodes::index(node)].disk.finish(&mut self.dice, source_serves)
        else {
            return;
        };
        say!(self, Everything, "{} hears from its disk: {done:?}", name(node));
        let tally = &mut self.trace.tally;
        match &done {
            Done::LogRead(..) => tally.note(Seen::LogReadBack),
            Done::Checkpointed { .. } => tally.note(Seen::Checkpoint),
            Done::FetchFailed(_) => tally.note(Seen::FetchFailed),
            Done::Fetched(checkpoint) => {
                tally.note(Seen::CheckpointFetched);
                let (partition, index) = (checkpoint.ledger.id().0, checkpoint.applied.index);
                say!(
                    self,
                    Story,
                    "p{partition}: {} has copied the checkpoint at {index}",
                    name(node)
                );
                self.audit_copied_archive(node, checkpoint.ledger.id());
            }
            Done::LookedUp(findings) => findings.iter().for_each(|(_, finding)| {
                tally.note_if(
                    matches!(finding, LookupResult::Decided(_)),
                    Seen::DecisionFromArchive,
                );
                tally.note_if(*finding == LookupResult::Unreadable, Seen::ArchiveUnreadable);
            }),
            _ => {}
        }
        self.give(node, Input::Disk(done));
    }

    fn serves_copies(&self, source: NodeId, to: NodeId) -> bool {
        let Machine { process, disk, .. } = self.machine(source);
        process
            .as_ref()
            .is_some_and(|process| process.paused_until.max(disk.hung_until) <= self.now)
            && self.network.connects(source, to)
            && self.is_of_active(source)
    }
}

fn checkpoint_file(
    audit: &mut Audit,
    partition: PartitionId,
    applied: Applied,
    image: CheckpointImage,
) -> CheckpointFile {
    let file = CheckpointFile::new(applied, image.clone());
    audit.checkpoint(partition, &file, image);
    file
}
