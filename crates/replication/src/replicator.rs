//! One node's part in every replicated log.
//!
//! The caller reports what has happened, in any order, and then calls `poll` for what to do about it.

use std::mem::take;

use bytes::Bytes;

use crate::clock::{Clock, TICK, Time};
use crate::cluster::Cluster;
use crate::disk::{Entry, LogRead, LogWrite, StoredLog};
use crate::facts::Applied;
use crate::grant::Grant;
use crate::overview::{self, Overview};
use crate::packet::{Body, Packet, Stamp};
use crate::replica::Replica;
use crate::report::Report;
use crate::routes::{Route, Routes};
use crate::rules::Rule;
use crate::topology::{GroupId, Location, NodeId, Topology};
use crate::tuning::Tuning;
use crate::witness::Witness;
use crate::writer::{NodeState, Writer, decode, encode};

#[derive(Debug)]
pub enum Effect {
    Send(NodeId, Packet),
    /// Answer with `log_written`.
    WriteLog(LogWrite),
    /// Answer with `log_read`.
    ReadLog(LogRead),
    /// The log cannot bring this replica level. Answer with `checkpoint_fetched` or `fetch_failed`.
    /// One is in flight at a time.
    FetchCheckpoint {
        group: GroupId,
        from: NodeId,
    },
    /// Whatever was acknowledged before `confirm_read` gave out any number up to `through`, in the
    /// present term, has been handed out by `next_committed`.
    ReadsConfirmed {
        group: GroupId,
        through: u64,
    },
}

pub struct Replicator {
    pub(crate) cluster: Cluster,
    /// A data node has replicas, and the witness has none.
    pub(crate) replicas: Replicas,
    pub(crate) witness: Option<Witness>,
    clock: Clock,
    writer: Writer,
    routes: Routes,
    next_tick: Time,
    next_ping: Time,
    /// Whether to steer before the next tick, and whether to ping then too.
    should_steer: bool,
    should_ping: bool,
}

/// By group, for those that this node holds.
pub(crate) struct Replicas(Vec<Option<Replica>>);

impl Replicas {
    pub fn get(&self, group: GroupId) -> Option<&Replica> {
        self.0.get(usize::from(group.0))?.as_ref()
    }

    pub fn get_mut(&mut self, group: GroupId) -> Option<&mut Replica> {
        self.0.get_mut(usize::from(group.0))?.as_mut()
    }

    fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.0.iter().flatten()
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.0.iter_mut().flatten()
    }
}

impl Replicator {
    /// `boot` is a random number that this node has never used. A group without a checkpoint starts
    /// from the empty state.
    pub fn start(
        me: NodeId,
        topology: Topology,
        tuning: Tuning,
        boot: u64,
        mut log: StoredLog,
        checkpoints: Vec<(GroupId, Applied)>,
        now: Time,
    ) -> Self {
        let state: NodeState = decode(log.node_state.as_deref());
        let mut cluster = Cluster::new(me, boot, topology, tuning, state.grant);
        let witness =
            (cluster.topology.location(me) == Location::Witness).then(|| Witness::start(&cluster, &log));
        let replicas = cluster.topology.groups().map(|group| {
            let stored = log.groups.extract_if(.., |stored| stored.group == group).next();
            let checkpoint =
                checkpoints.iter().find(|(of, _)| *of == group).map(|(_, applied)| applied.clone());
            let held = cluster.topology.members(group).data().has(me);
            held.then(|| Replica::start(&mut cluster, group, log.founding, stored, checkpoint))
        });
        Self {
            replicas: Replicas(replicas.collect()),
            witness,
            clock: Clock::start(now),
            writer: Writer::new(state),
            routes: Routes::new(&cluster),
            next_tick: Time::ZERO,
            next_ping: Time::ZERO,
            should_steer: false,
            should_ping: false,
            cluster,
        }
    }

    pub fn receive(&mut self, now: Time, from: NodeId, packet: Packet) {
        self.cluster.now = self.clock.advance(now);
        if from == self.cluster.me || !self.cluster.topology.nodes().any(|node| node == from) {
            return;
        }
        let Some(echoed) = self.check_boot(from, &packet) else { return };
        self.learn_grant(packet.grant);
        let cluster = &mut self.cluster;
        match packet.body {
            _ if packet.to_boot != cluster.boot => {}
            Body::Ping(ping) => {
                self.should_steer |= ping.urgent || !cluster.alive.has(from);
                let now = cluster.now;
                cluster.peer_mut(from).take(ping, echoed, now);
            }
            // Across a one-way cut, the old leader would keep its followers' logs uneven.
            Body::Group { .. } if !cluster.alive.has(from) => {}
            Body::Group { group, term, message } => {
                if let Some(replica) = self.replicas.get_mut(group) {
                    replica.receive(cluster, from, term, message);
                } else if let Some(seat) =
                    self.witness.as_mut().and_then(|witness| witness.seats.get_mut(usize::from(group.0)))
                {
                    seat.receive(cluster, from, term, message);
                }
            }
        }
    }

    /// If the packet is from the sender's newest boot, returns the stamp of ours that it echoes.
    fn check_boot(&mut self, from: NodeId, packet: &Packet) -> Option<Stamp> {
        let Cluster { boot, now, stamp, .. } = self.cluster;
        let (ordered, forgets) =
            (self.cluster.tuning.keeps(Rule::BootOrder), self.cluster.tuning.keeps(Rule::Forget));
        let (peer, mut echoed) = (self.cluster.peer_mut(from), Stamp::ZERO);
        if let Body::Ping(ping) = &packet.body {
            self.should_ping |= peer.hear(packet.from_boot, ping.stamp, now);
            echoed = if ping.echo.boot == boot { ping.echo.stamp } else { Stamp::ZERO };
        }
        if packet.from_boot != peer.boot {
            if ordered && !peer.is_superseded_by(echoed) {
                return None;
            }
            peer.accept_boot(packet.from_boot, stamp);
            self.should_ping = true;
            if forgets {
                self.replicas.iter_mut().for_each(|replica| replica.forget(from));
                self.witness
                    .iter_mut()
                    .flat_map(|witness| &mut witness.seats)
                    .for_each(|seat| seat.promises.forget(from));
            }
        }
        Some(echoed)
    }

    fn learn_grant(&mut self, heard: Grant) {
        let cluster = &mut self.cluster;
        if !cluster.tuning.keeps(Rule::Grant) {
            let own = |site| Grant { epoch: 1, released: false, site, flaps: 0 };
            cluster.grant = cluster.site_of(cluster.me).map(own).unwrap_or_default();
        } else if heard > cluster.grant {
            cluster.grant =
                self.witness.as_ref().map_or(heard, |witness| witness.answer_hearsay(cluster, heard));
            self.should_steer = true;
        }
    }

    pub fn log_written(&mut self, now: Time) {
        self.cluster.now = self.clock.advance(now);
        self.writer.finish(self.cluster.now);
        self.finish_write();
    }

    pub fn log_read(&mut self, read: LogRead, entries: Vec<Entry>) {
        if let Some(replica) = self.replicas.get_mut(read.group) {
            replica.log_read(read, &entries);
        }
    }

    /// A checkpoint of the group at `index` is durable here, so the log before it may go.
    pub fn checkpointed(&mut self, group: GroupId, index: u64) {
        if let Some(replica) = self.replicas.get_mut(group) {
            replica.checkpointed(index);
        }
    }

    /// A peer's checkpoint is durable here. If this returns true, the caller must replace its state
    /// with the checkpoint's before it next calls `next_committed`.
    pub fn checkpoint_fetched(&mut self, now: Time, group: GroupId, applied: Applied) -> bool {
        self.cluster.now = self.clock.advance(now);
        self.replicas
            .get_mut(group)
            .is_some_and(|replica| replica.checkpoint_fetched(&mut self.cluster, applied))
    }

    pub fn fetch_failed(&mut self, now: Time, group: GroupId) {
        self.cluster.now = self.clock.advance(now);
        if let Some(replica) = self.replicas.get_mut(group) {
            replica.fetch_failed(&self.cluster);
        }
    }

    /// The term in which this node leads the group, once it has applied all earlier terms' entries.
    pub fn leading(&self, group: GroupId) -> Option<u64> {
        self.replicas.get(group)?.leading()
    }

    /// Whether `propose` would take a payload now.
    pub fn takes_proposals(&self, group: GroupId) -> bool {
        self.replicas.get(group).is_some_and(|replica| replica.takes_proposals(&self.cluster))
    }

    /// Appends a payload, which is not empty. It commits in order with this term's other proposals,
    /// or else neither it nor any later one does.
    pub fn propose(&mut self, group: GroupId, payload: Bytes) {
        if let Some(replica) = self.replicas.get_mut(group) {
            replica.propose(&mut self.cluster, payload);
        }
    }

    /// Starts confirming a read on the leader, and returns a number to wait for. Numbers never fall.
    /// Calls share rounds, so it is cheap to call this for each read.
    pub fn confirm_read(&mut self, group: GroupId) -> Option<u64> {
        self.replicas.get_mut(group)?.confirm_read(&self.cluster)
    }

    /// The next committed payload and its index. The caller applies it at once, and sets the pace.
    pub fn next_committed(&mut self, group: GroupId) -> Option<(u64, Bytes)> {
        self.replicas.get_mut(group)?.next_committed(&self.cluster)
    }

    /// The position after the last call of `next_committed`.
    pub fn applied(&self, group: GroupId) -> Applied {
        let origin = || Applied::origin(self.cluster.topology.members(group));
        self.replicas.get(group).map_or_else(origin, |replica| replica.log().applied().clone())
    }

    /// Runs the timers that are due, and yields all that the calls so far have caused.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) {
        let now = self.clock.advance(now);
        self.cluster.now = now;
        let tick = now >= self.next_tick;
        if tick {
            self.next_tick = now + TICK;
        }
        let news = self.replicas.iter_mut().fold(false, |news, replica| news | take(&mut replica.has_news));
        if take(&mut self.should_steer) || self.should_ping || news || tick {
            self.steer();
        }
        for replica in self.replicas.iter_mut() {
            replica.flush(&mut self.cluster, tick);
            if replica.round_due().is_some_and(|due| due <= now) {
                replica.begin_round(&mut self.cluster);
            }
        }
        if !self.writer.is_busy() {
            self.begin_write();
        }
        effects.append(&mut self.cluster.effects);
    }

    /// When `poll` is next due if nothing else happens.
    pub fn wake_at(&self) -> Time {
        self.clock
            .outside(self.replicas.iter().filter_map(Replica::round_due).fold(self.next_tick, Time::min))
    }

    /// Cheap: it is asked for every group on every turn.
    pub fn route(&self, group: GroupId) -> Route {
        self.routes.get(group)
    }

    /// Whether `node` completes round trips with this one, and is admitted and level in the group.
    pub fn is_level(&self, node: NodeId, group: GroupId) -> bool {
        overview::is_level(&self.cluster, node, group)
    }

    pub fn overview(&self) -> Overview {
        overview::overview(&self.cluster)
    }

    /// Looks at the cluster afresh, lets every group act on that, and tells the others.
    fn steer(&mut self) {
        let cluster = &mut self.cluster;
        cluster.disk = self.writer.health(cluster.now, cluster.tuning.hung_disk);
        cluster.detect_failures();
        self.renew_reports();
        self.replicas.iter_mut().for_each(|replica| replica.steer(&mut self.cluster));
        self.witness.iter_mut().for_each(|witness| witness.steer(&mut self.cluster));
        if !self.replicas.iter().any(Replica::is_fetching) {
            self.replicas.iter_mut().any(|replica| replica.start_fetch(&mut self.cluster));
        }
        self.renew_reports();
        self.announce_grant();
        self.routes.review(&self.cluster);
        self.ping();
    }

    fn renew_reports(&mut self) {
        for group in self.cluster.topology.groups() {
            let seat = || Some(self.witness.as_ref()?.seats[usize::from(group.0)].report());
            let report = self.replicas.get(group).map(|replica| replica.report(&self.cluster)).or_else(seat);
            let before = std::mem::replace(&mut self.cluster.reports[usize::from(group.0)], report);
            self.should_ping |= before.as_ref().map(Report::news) != report.as_ref().map(Report::news);
        }
    }

    fn announce_grant(&mut self) {
        let grant = if self.witness.is_some() { self.writer.durable.grant } else { self.cluster.grant };
        if std::mem::replace(&mut self.cluster.grant_told, grant) != grant {
            self.should_ping = true;
            match grant.holder() {
                Some(site) => {
                    tracing::warn!(epoch = grant.epoch, "site {site:?} holds the grant, and may commit alone")
                }
                None => tracing::info!(epoch = grant.epoch, "the grant is released: both sites serve"),
            }
        }
    }

    fn ping(&mut self) {
        let urgent = take(&mut self.should_ping);
        if urgent || self.cluster.now >= self.next_ping {
            self.next_ping = self.cluster.now + self.cluster.tuning.ping_every;
            let marker = |replica: &Replica, node, boot| Some((replica.group, replica.marker(node, boot)?));
            let markers =
                |node, boot| self.replicas.iter().filter_map(|replica| marker(replica, node, boot)).collect();
            self.cluster.ping_all(urgent, markers);
        }
    }

    fn begin_write(&mut self) {
        let state = NodeState { grant: self.cluster.grant };
        let seats = self.witness.iter_mut().flat_map(|witness| &mut witness.seats);
        let groups = self.replicas.iter_mut().filter_map(Replica::cut_write);
        let write = LogWrite {
            node_state: (state != self.writer.durable).then(|| encode(&state)),
            groups: groups.chain(seats.filter_map(|seat| seat.cut_write())).collect(),
        };
        if write.node_state.is_none() && write.groups.is_empty() {
            // All that was promised is on disk already.
            return self.finish_write();
        }
        self.writer.begin(self.cluster.now, state);
        self.cluster.effects.push(Effect::WriteLog(write));
    }

    fn finish_write(&mut self) {
        self.announce_grant();
        self.replicas.iter_mut().for_each(|replica| replica.finish_write(&mut self.cluster));
        self.witness
            .iter_mut()
            .flat_map(|witness| &mut witness.seats)
            .for_each(|seat| seat.finish_write(&mut self.cluster));
    }
}
