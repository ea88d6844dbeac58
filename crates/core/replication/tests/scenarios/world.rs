//! Seven replicators on a fake network and fake disks, each proposing numbered payloads when it
//! leads.
//!
//! This is for scripted scenarios. Random schedules and narrow races belong to the simulator.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use bytes::Bytes;
use meridian_replication::disk::{Entry, LogRead, LogWrite, StoredGroup, StoredLog};
use meridian_replication::offline::{DiskSummary, GroupStart, LogSummary, NewStart, NodeSet};
use meridian_replication::*;

pub const MS: Duration = Duration::from_millis(1);
pub const SITE_A: &[u8] = &[1, 2, 3];
pub const SITE_B: &[u8] = &[4, 5, 6];
pub const WITNESS: &[u8] = &[7];
pub const ALL: &[u8] = &[1, 2, 3, 4, 5, 6, 7];
pub const GROUPS: u16 = 6;

const STEP: Duration = Duration::from_micros(250);
const PROPOSE_EVERY: Duration = Duration::from_millis(4);
const CHECKPOINT_EVERY: u64 = 200;

/// The payloads that a replica has applied.
type Archive = Vec<Bytes>;

#[derive(Clone, Default, PartialEq)]
pub struct Disk {
    founding: bool,
    /// Whether its history is no longer the cluster's.
    pub given_up: bool,
    node_state: Option<Vec<u8>>,
    pub logs: BTreeMap<GroupId, (Vec<u8>, Vec<Entry>)>,
    pub checkpoints: BTreeMap<GroupId, (Applied, Archive)>,
}

impl Disk {
    fn write(&mut self, write: LogWrite) {
        self.node_state = write.node_state.or(self.node_state.take());
        for write in write.groups {
            let (state, entries) = self.logs.entry(write.group).or_default();
            let replaced = if write.clear {
                0
            } else {
                write.entries.first().map_or(u64::MAX, |first| first.index)
            };
            entries.truncate(entries.partition_point(|entry| entry.index < replaced));
            entries.extend(write.entries);
            entries
                .drain(..entries.partition_point(|entry| Some(entry.index) < write.compact_below));
            *state = write.state;
        }
    }

    /// Makes the write of a disaster recovery that keeps this disk's logs, and its voters.
    pub fn convert(&mut self, me: NodeId) {
        let disk = self.summaries();
        let old = disk.topology.clone().unwrap();
        let term = 1 + disk.logs.values().map(|log| log.term).max().unwrap();
        let keep = |log: &LogSummary| GroupStart {
            after: log.last,
            hash: log.last_hash(),
            old_voters: log.voters,
            voters: log.voters.incoming,
            emptied: NodeSet::EMPTY,
            reverted: NodeSet::EMPTY,
            term_ends: Default::default(),
        };
        let machines = old.nodes().map(|node| (node, old.machine(node).unwrap().clone()));
        let start = NewStart::new(
            disk.grant,
            LogCut { term, ..LogCut::default() },
            disk.logs.values().map(keep).collect(),
            (&old, machines.collect(), old.version() + 1),
        );
        self.write(disk.conversion(me, &start));
    }

    /// The first group's log, as a disaster recovery reads it.
    pub fn summary(&self) -> LogSummary {
        self.summaries().logs[&GroupId(0)].clone()
    }

    pub fn summaries(&self) -> DiskSummary {
        let checkpoints: Vec<_> = self
            .checkpoints
            .iter()
            .map(|(&group, (applied, _))| (group, applied.clone()))
            .collect();
        DiskSummary::of(self.stored(), &checkpoints, false, None)
    }

    fn stored(&self) -> StoredLog {
        let groups = self.logs.iter().map(|(&group, (state, entries))| {
            let from = self.checkpoints.get(&group).map_or(0, |(applied, _)| applied.index);
            let entries = entries.iter().filter(|entry| entry.index >= from).cloned().collect();
            StoredGroup { group, state: state.clone(), entries }
        });
        StoredLog {
            bootstrap: self.founding,
            node_state: self.node_state.clone(),
            groups: groups.collect(),
            ..StoredLog::default()
        }
    }
}

#[derive(Default)]
pub struct Machine {
    replicator: Option<Replicator>,
    pub disk: Disk,
    pub sync_time: Duration,
    pub paused: bool,
    pub writes: u64,
    pub applied: BTreeMap<GroupId, Archive>,
    events: BTreeMap<(Time, u64), Event>,
}

enum Event {
    Packet(NodeId, Packet),
    Write(Time, LogWrite),
    Read(LogRead),
    Fetch(GroupId, NodeId),
    Hold(GroupId),
    Release(GroupId),
}

/// A test of a packet, given its sender and its receiver.
type Filter = Box<dyn Fn(u8, u8, &Packet) -> bool>;
/// Changes a packet on its way, given its sender and its receiver.
type Forger = Box<dyn FnMut(u8, u8, &mut Packet)>;

/// The link from site A to site B, of which only the payloads take any room.
#[derive(Default)]
pub struct SiteLink {
    pub bytes_per_s: Option<u64>,
    pub bytes: u64,
    pub longest_queue: Duration,
    /// Every packet takes this much longer, and up to `jitter` more, by an amount that changes every 10 ms.
    pub detour: Duration,
    pub jitter: Duration,
    free_at: Time,
    /// When the last packet has waited enough. None overtakes it.
    arrives_at: Time,
}

impl SiteLink {
    /// Returns how long the packet waits.
    fn queue(&mut self, now: Time, from: Location, packet: &Packet) -> Duration {
        if from != Location::Site(Site::A) {
            return Duration::ZERO;
        }
        let bytes = packet.payload_bytes() as u64;
        let takes = self.bytes_per_s.map_or(0, |rate| bytes * 1_000_000_000 / rate);
        self.free_at = self.free_at.max(now) + Duration::from_nanos(takes);
        self.bytes += bytes;
        self.longest_queue = self.longest_queue.max(self.free_at - now);
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(now.as_millis() / 10);
        let delay = self.detour + self.jitter * (hash % 100) as u32 / 100;
        self.arrives_at = self.arrives_at.max(self.free_at + delay);
        self.arrives_at - now
    }
}

pub struct World {
    pub now: Time,
    pub tuning: Tuning,
    pub to_witness: Duration,
    /// What the packets from one node to another spend in a queue.
    pub queued: BTreeMap<(u8, u8), Duration>,
    pub link: SiteLink,
    /// The least length of a payload.
    pub payload_len: usize,
    pub fetch_time: Duration,
    pub fetches_fail: bool,
    pub proposing: bool,
    pub checkpointing: bool,
    /// Whether a fetch compares the two archives, as the store's does. It is off so that it hides no
    /// failure to tell two histories apart by their logs.
    pub compares_archives: bool,
    /// The topology that a node is given at its start.
    pub topology: Topology,
    /// The nodes that are in this one are given it instead.
    pub earlier_file: Option<Topology>,
    machines: Vec<Machine>,
    cuts: BTreeSet<(u8, u8)>,
    is_lost: Option<Filter>,
    forger: Option<Forger>,
    serial: u64,
    /// For each group: every payload that anyone has applied, and when the first did.
    ledgers: BTreeMap<GroupId, Vec<(Bytes, Time)>>,
    pub fetches: Vec<(NodeId, NodeId)>,
    pub log_reads: usize,
}

impl World {
    /// A cluster that was created a moment ago, and serves.
    pub fn founded(tuning: Tuning) -> Self {
        Self::unformatted(tuning).found()
    }

    /// The same with the roles placed as in production, where they do not rotate.
    pub fn founded_as_in_production() -> Self {
        Self { topology: Self::topology(), ..Self::unformatted(Tuning::default()) }.found()
    }

    /// The same with six machines in a site, of which nodes 8 to 13 share no group with nodes 1 to 6.
    pub fn founded_with_twelve_machines() -> Self {
        let mut world = Self::unformatted(Tuning::default());
        let first = world.topology.nodes().map(|node| world.topology.machine(node).unwrap());
        let more = [("a", Site::A), ("b", Site::B)].into_iter().flat_map(|(name, site)| {
            (4..=6).map(move |number| (format!("{name}{number}"), Location::Site(site)))
        });
        let nodes = first.map(|it| (it.name.clone(), it.location)).chain(more).collect();
        world.topology = Topology::new(nodes, GROUPS).unwrap();
        world.machines.resize_with(13, || Machine { sync_time: MS / 2, ..Machine::default() });
        world.found()
    }

    fn found(mut self) -> Self {
        self.machines.iter_mut().for_each(|machine| machine.disk.founding = true);
        self.start(&Vec::from_iter(1..=self.machines.len() as u8));
        self.run(1500 * MS);
        self
    }

    fn topology() -> Topology {
        let sites = [("a", Site::A), ("b", Site::B)];
        let site = |(name, site)| {
            (1..=3).map(move |number| (format!("{name}{number}"), Location::Site(site)))
        };
        let nodes =
            sites.into_iter().flat_map(site).chain([("witness".to_owned(), Location::Witness)]);
        Topology::new(nodes.collect(), GROUPS).unwrap()
    }

    pub fn unformatted(tuning: Tuning) -> Self {
        Self {
            now: Time::ZERO,
            tuning,
            to_witness: 5 * MS,
            queued: BTreeMap::new(),
            link: SiteLink::default(),
            payload_len: 0,
            fetch_time: 100 * MS,
            fetches_fail: false,
            proposing: true,
            checkpointing: true,
            compares_archives: false,
            earlier_file: None,
            topology: Self::topology().with_rotating_roles(),
            machines: ALL
                .iter()
                .map(|_| Machine { sync_time: MS / 2, ..Machine::default() })
                .collect(),
            cuts: BTreeSet::new(),
            is_lost: None,
            forger: None,
            serial: 0,
            ledgers: (0..GROUPS).map(|group| (GroupId(group), Vec::new())).collect(),
            fetches: Vec::new(),
            log_reads: 0,
        }
    }

    pub fn machine(&mut self, node: u8) -> &mut Machine {
        &mut self.machines[usize::from(node) - 1]
    }

    pub fn node(&mut self, node: u8) -> &mut Replicator {
        self.machine(node).replicator.as_mut().expect("the node runs")
    }

    pub fn start(&mut self, nodes: &[u8]) {
        for &node in nodes {
            self.serial += 1;
            let disk = self.machine(node).disk.clone();
            let checkpoints = disk
                .checkpoints
                .iter()
                .map(|(&group, (applied, _))| (group, applied.clone()))
                .collect();
            let earlier =
                self.earlier_file.as_ref().filter(|it| it.machine(NodeId(node)).is_some());
            let (topology, tuning) =
                (earlier.unwrap_or(&self.topology).clone(), self.tuning.clone());
            let replicator = Replicator::start(
                NodeId(node),
                topology,
                tuning,
                Start { incarnation: self.serial, unix_ms: self.now.as_millis() as u64 },
                disk.stored(),
                checkpoints,
                self.now,
            );
            let machine = self.machine(node);
            machine.applied = disk
                .checkpoints
                .into_iter()
                .map(|(group, (_, archive))| (group, archive))
                .collect();
            machine.replicator = Some(replicator);
            machine.events.clear();
        }
    }

    /// Starts them without the rule that they wait for every learner. That stands for learners that run on
    /// empty or old disks for a moment, and leaves the processes of the real ones as they are.
    pub fn start_without_the_learners(&mut self, nodes: &[u8]) {
        let before = self.tuning.removed.replace(simulation::Rule::WaitForLearners);
        self.start(nodes);
        self.tuning.removed = before;
    }

    /// Delivers a packet at once.
    pub fn inject(&mut self, from: u8, to: u8, packet: Packet) {
        self.schedule(NodeId(to), Duration::ZERO, Event::Packet(NodeId(from), packet));
    }

    /// Adds a4 as node 8, and starts it.
    pub fn add_a4(&mut self) {
        self.add("a4", Site::A);
    }

    pub fn add(&mut self, name: &str, site: Site) {
        let address = Address { api: format!("{name}:1"), peer: format!("{name}:2") };
        let change = Change::Add { name: name.into(), site, address };
        self.node(1).change_machines(&change).unwrap();
        self.run(100 * MS);
        self.topology = Topology::clone(self.node(1).topology());
        self.machines.push(Machine { sync_time: MS / 2, ..Machine::default() });
        self.start(&[self.machines.len() as u8]);
    }

    /// Starts the machine that has replaced `node`, with an empty disk and the topology of `asked`.
    pub fn start_replacement(&mut self, node: u8, asked: u8) {
        self.topology = Topology::clone(self.node(asked).topology());
        self.machine(node).disk = Disk::default();
        self.start(&[node]);
    }

    pub fn kill(&mut self, nodes: &[u8]) {
        nodes.iter().for_each(|&node| self.machine(node).replicator = None);
    }

    /// The next applied payloads follow the first `counts` of each group, and the rest are forgotten.
    pub fn rewind_history(&mut self, counts: &[usize]) {
        self.ledgers.values_mut().zip(counts).for_each(|(ledger, &count)| ledger.truncate(count));
    }

    pub fn history_lengths(&self) -> Vec<usize> {
        self.ledgers.values().map(Vec::len).collect()
    }

    pub fn cut(&mut self, one: &[u8], other: &[u8]) {
        self.cuts
            .extend(one.iter().flat_map(|&a| other.iter().flat_map(move |&b| [(a, b), (b, a)])));
    }

    /// From now on, the network loses the packets that match.
    pub fn lose(&mut self, which: impl Fn(u8, u8, &Packet) -> bool + 'static) {
        self.is_lost = Some(Box::new(which));
    }

    /// From now on, this sees every packet before the network does.
    pub fn forge(&mut self, forger: impl FnMut(u8, u8, &mut Packet) + 'static) {
        self.forger = Some(Box::new(forger));
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
    }

    /// Returns the longest time for which some group committed nothing.
    pub fn run(&mut self, time: Duration) -> Duration {
        let start = self.now;
        while self.now < start + time {
            self.now += STEP;
            (1..=self.machines.len() as u8).for_each(|node| self.turn(NodeId(node)));
        }
        let silences = self.ledgers.values().flat_map(|ledger| {
            let commits = ledger.iter().map(|&(_, at)| at).filter(|&at| at > start);
            commits
                .clone()
                .chain([self.now])
                .zip([start].into_iter().chain(commits))
                .map(|(later, earlier)| later - earlier)
        });
        silences.max().unwrap()
    }

    pub fn serves(&mut self) -> bool {
        self.run(200 * MS) < 50 * MS
    }

    fn turn(&mut self, me: NodeId) {
        let (now, machine) = (self.now, self.machine(me.0));
        let paused = machine.paused;
        let Some(mut replicator) = machine.replicator.take_if(|_| !paused) else { return };
        while let Some(event) =
            self.machine(me.0).events.first_entry().filter(|event| event.key().0 <= now)
        {
            let event = event.remove();
            self.handle(me, &mut replicator, event);
        }
        for group in self.topology.groups() {
            self.apply(me, &mut replicator, group);
            if self.proposing
                && now.as_micros() % PROPOSE_EVERY.as_micros() == 0
                && replicator.takes_proposals(group)
            {
                self.serial += 1;
                replicator.propose(group, format!("{:1$}", self.serial, self.payload_len).into());
            }
        }
        if replicator.mark_to_raise().is_some() {
            replicator.mark_raised(meridian_replication::MarkFound::of_nothing());
        }
        let mut effects = Vec::new();
        replicator.poll(now, &mut effects);
        effects.into_iter().for_each(|effect| self.carry_out(me, effect));
        self.machine(me.0).replicator = Some(replicator);
    }

    fn apply(&mut self, me: NodeId, replicator: &mut Replicator, group: GroupId) {
        let (machine, ledger) =
            (&mut self.machines[usize::from(me.0) - 1], self.ledgers.get_mut(&group).unwrap());
        while let Some((_, payload)) = replicator.next_committed(group) {
            let archive = machine.applied.entry(group).or_default();
            archive.push(payload.clone());
            if machine.disk.given_up {
                continue;
            }
            match ledger.get(archive.len() - 1) {
                Some((first, _)) => {
                    assert_eq!(*first, payload, "{me:?} applied another history in {group:?}")
                }
                None => ledger.push((payload, self.now)),
            }
        }
        let applied = replicator.applied_position(group);
        let last = machine.disk.checkpoints.get(&group);
        let is_due = replicator.wants_checkpoint(group)
            || applied.index >= last.map_or(0, |(last, _)| last.index) + CHECKPOINT_EVERY;
        if is_due && self.checkpointing && replicator.committed_and_durable(group) >= applied.index
        {
            let applied = replicator.applied(group);
            replicator.checkpointed(group, applied.index);
            machine
                .disk
                .checkpoints
                .insert(group, (applied, machine.applied.get(&group).cloned().unwrap_or_default()));
        }
    }

    fn carry_out(&mut self, me: NodeId, mut effect: Effect) {
        if let Effect::Send(to, packet) = &mut effect {
            // A test that looks at packets is shown each Raft message by itself.
            let parts = packet.parts(me, *to);
            if (self.is_lost.is_some() || self.forger.is_some()) && !parts.is_empty() {
                let send = |(from, to, part)| self.carry_out(from, Effect::Send(to, part));
                return parts.into_iter().for_each(send);
            }
            self.forger.iter_mut().for_each(|forger| forger(me.0, to.0, packet));
        }
        let (at, delay, event) = match effect {
            Effect::Send(to, _) if self.topology.machine(to).is_none() => return,
            Effect::Send(to, _) if self.cuts.contains(&(me.0, to.0)) => return,
            Effect::Send(to, packet) if self.is_lost.iter().any(|it| it(me.0, to.0, &packet)) => {
                return;
            }
            Effect::Send(to, packet) => {
                let delay = match (self.topology.location(me), self.topology.location(to)) {
                    (Location::Witness, _) | (_, Location::Witness) => self.to_witness,
                    (here, there) if here == there => STEP,
                    (here, _) => MS + self.link.queue(self.now, here, &packet),
                };
                let queued = self.queued.get(&(me.0, to.0)).copied().unwrap_or_default();
                (to, delay + queued, Event::Packet(me, packet))
            }
            Effect::WriteLog(write) => (me, STEP, Event::Write(self.now, write)),
            Effect::ReadLog(read) => (me, MS, Event::Read(read)),
            Effect::FetchCheckpoint { group, from, .. } => {
                (me, self.fetch_time, Event::Fetch(group, from))
            }
            Effect::Hold(group) => (me, MS, Event::Hold(group)),
            Effect::Release(group) => (me, MS, Event::Release(group)),
        };
        self.schedule(at, delay, event);
    }

    fn schedule(&mut self, node: NodeId, delay: Duration, event: Event) {
        self.serial += 1;
        let key = (self.now + delay, self.serial);
        self.machine(node.0).events.insert(key, event);
    }

    /// Whether the source's checkpoint has another payload in the place of one that `me` has applied.
    fn contradicts(&self, source: NodeId, me: NodeId, group: GroupId) -> bool {
        let [source, me] = [source, me].map(|node| &self.machines[usize::from(node.0) - 1]);
        let own = me.applied.get(&group).into_iter().flatten();
        own.zip(&source.disk.checkpoints[&group].1).any(|(own, theirs)| own != theirs)
    }

    fn handle(&mut self, me: NodeId, replicator: &mut Replicator, event: Event) {
        let now = self.now;
        match event {
            Event::Packet(from, packet) => replicator.receive(now, from, packet),
            Event::Write(began, _) if now - began < self.machine(me.0).sync_time => {
                self.schedule(me, STEP, event)
            }
            Event::Write(began, write) => {
                self.machine(me.0).writes += 1;
                self.machine(me.0).disk.write(write);
                replicator.log_written(now, now - began);
            }
            Event::Read(read) => {
                self.log_reads += 1;
                let stored = self.machine(me.0).disk.logs[&read.group].1.iter();
                let wanted = stored
                    .skip_while(|entry| entry.index != read.from)
                    .take_while(|entry| entry.index < read.to);
                replicator.log_read(read, wanted.take(50).cloned().collect());
            }
            Event::Hold(group) => _ = replicator.held(group),
            Event::Release(group) => {
                self.machine(me.0).disk.checkpoints.remove(&group);
                self.machine(me.0).applied.remove(&group);
                replicator.released(group);
            }
            Event::Fetch(group, from)
                if self.compares_archives && self.contradicts(from, me, group) =>
            {
                replicator.fetch_contradicted(now, group, from)
            }
            Event::Fetch(group, _) if self.fetches_fail => replicator.fetch_failed(now, group),
            Event::Fetch(group, from) => {
                self.fetches.push((me, from));
                let (applied, archive) = self.machine(from.0).disk.checkpoints[&group].clone();
                self.machine(me.0)
                    .disk
                    .checkpoints
                    .insert(group, (applied.clone(), archive.clone()));
                if replicator.checkpoint_fetched(now, group, applied) {
                    self.machine(me.0).applied.insert(group, archive);
                }
            }
        }
    }
}
