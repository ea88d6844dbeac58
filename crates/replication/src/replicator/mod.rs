//! One node's part in every replicated log.
//!
//! The caller reports what has happened, in any order, and then calls `poll` for what to do about it.

mod inbound;
mod seating;
mod turn;

use std::collections::BTreeMap;

use bytes::Bytes;

use self::seating::Remains;
use crate::causes::Cause;
use crate::clock::{Clock, Time};
use crate::cluster::Cluster;
use crate::disk::{Entry, LogRead, LogWrite, StoredLog};
use crate::duty::{Duty, Orders};
use crate::facts::{Applied, Position};
use crate::offline::UpToDate;
use crate::overview::{self, Overview};
use crate::packet::Packet;
use crate::replica::Replica;
use crate::routes::{Route, Routes};
use crate::story::Story;
use crate::topology::{GroupId, Location, NodeId, Topology};
use crate::tuning::Tuning;
use crate::witness::{Seat, Witness};
use crate::writer::{NodeState, Writer, decode};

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
    /// This node has become a member, and needs a place for the group on its disk. Answer with `held`.
    Hold(GroupId),
    /// It is no member, and whatever it has of the group is to be deleted. Answer with `released`.
    Release(GroupId),
}

pub struct Replicator {
    pub(crate) cluster: Cluster,
    /// A data node has replicas, and the witness has none.
    pub(crate) replicas: Replicas,
    pub(crate) witness: Option<Witness>,
    remains: BTreeMap<GroupId, Remains>,
    clock: Clock,
    writer: Writer,
    routes: Routes,
    story: Story,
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

fn seats(witness: &mut Option<Witness>) -> impl Iterator<Item = &mut Seat> {
    witness.iter_mut().flat_map(|witness| &mut witness.seats)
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
        let mut cluster = Cluster::new(me, boot, topology, tuning, state.clone());
        let mut remains = BTreeMap::new();
        let witness =
            (cluster.topology.location(me) == Location::Witness).then(|| Witness::start(&cluster, &log));
        let replicas = cluster.topology.groups().map(|group| {
            let stored = log.groups.extract_if(.., |stored| stored.group == group).next();
            let checkpoint =
                checkpoints.iter().find(|(of, _)| *of == group).map(|(_, applied)| applied.clone());
            let held = cluster.topology.members(group).data().has(me);
            if !held && witness.is_none() {
                remains.insert(group, if stored.is_some() { Remains::Log } else { Remains::Files });
            }
            held.then(|| Replica::start(&mut cluster, group, log.founding, stored, checkpoint))
        });
        Self {
            replicas: Replicas(replicas.collect()),
            witness,
            remains,
            clock: Clock::start(now),
            writer: Writer::new(state),
            routes: Routes::new(&cluster),
            story: Story::default(),
            next_tick: Time::ZERO,
            next_ping: Time::ZERO,
            should_steer: false,
            should_ping: false,
            cluster,
        }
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

    /// Whether the log is damaged since the last checkpoint, so that a new one is needed out of turn.
    pub fn wants_checkpoint(&self, group: GroupId) -> bool {
        self.replicas.get(group).is_some_and(Replica::wants_checkpoint)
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

    /// Whether `next_committed` has returned all that is known here to be committed.
    pub fn has_applied_all(&self, group: GroupId) -> bool {
        self.replicas.get(group).is_some_and(Replica::has_applied_all)
    }

    /// The position after the last call of `next_committed`.
    pub fn applied(&self, group: GroupId) -> Applied {
        let origin = || Applied::origin(self.cluster.topology.members(group));
        let applied = self.replicas.get(group).map_or_else(origin, |replica| replica.log().applied().clone());
        Applied { causes: self.cluster.causes.clone(), ..applied }
    }

    /// To be sent with every message by which this group's applied state is to change another group.
    pub fn cause(&self, group: GroupId) -> Cause {
        let applied = |replica: &Replica| replica.log().applied().position();
        Cause { group, position: self.replicas.get(group).map_or(Position::ORIGIN, applied) }
    }

    /// Call this before proposing such a message.
    pub fn rely_on(&mut self, cause: Cause) {
        self.cluster.causes.note(cause.group, cause.position);
    }

    /// Cheap: it is asked for every group on every turn.
    pub fn route(&self, group: GroupId) -> Route {
        self.routes.get(group)
    }

    /// Whether `node` completes round trips with this one, and is admitted and level in the group.
    pub fn is_level(&self, node: NodeId, group: GroupId) -> bool {
        overview::is_level(&self.cluster, node, group)
    }

    /// What to note as of the time `at`, if every group has a leader that can commit, and this node keeps up with
    /// those of its own groups.
    pub fn up_to_date(&self, at: u64) -> Option<UpToDate> {
        let Cluster { topology, me, .. } = &self.cluster;
        let is_led = |group| matches!(self.route(group), Route::Leader { .. });
        let own = self.replicas.iter().filter(|replica| topology.members(replica.group).data().has(*me));
        let stored = own.map(|replica| (replica.group, replica.committed_and_durable())).collect();
        (topology.groups().all(is_led) && overview::is_ready(&self.cluster, *me))
            .then_some(UpToDate { at, stored })
    }

    /// They replace the ones before, and are not stored: the caller gives them again after each start.
    pub fn obey(&mut self, orders: Orders) {
        (self.cluster.orders, self.should_steer) = (orders, true);
    }

    /// Tells the others that this process is stopping, or has stopped. There is no way back.
    pub fn announce(&mut self, duty: Duty) {
        (self.cluster.own_duty, self.should_ping) = (duty.max(self.cluster.own_duty), true);
    }

    pub fn duty(&self, node: NodeId) -> Duty {
        self.cluster.duty(node)
    }

    /// Whether callers should be sent elsewhere. Cheap enough to ask for each.
    pub fn is_draining(&self) -> bool {
        self.cluster.is_draining()
    }

    /// Whether this node leads or votes anywhere that another could.
    pub fn awaits_relief(&self) -> bool {
        self.cluster.topology.groups().any(|group| self.cluster.awaits_relief(group))
    }

    pub fn overview(&self) -> Overview {
        overview::overview(&self.cluster)
    }
}
