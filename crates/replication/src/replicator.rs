//! One node's part in every replicated log.
#![allow(unused_variables, clippy::new_without_default)]

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::disk::{Entry, LogRead, LogWrite, StoredLog};
use crate::{GroupId, NodeId, Site, Topology};

/// Monotonic time since an arbitrary instant before this boot. Only speed may depend on it.
pub type Time = Duration;

#[derive(Clone, Debug, Default)]
pub struct Tuning {}

/// What one replicator tells another. It may be lost, delayed, repeated or reordered.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Packet {}

/// How far a group has been applied, and what replication knew at that point. A checkpoint stores it.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Applied {
    pub index: u64,
}

#[derive(Debug)]
pub enum Effect {
    Send(NodeId, Packet),
    /// Answer with `log_written`.
    WriteLog(LogWrite),
    /// Answer with `log_read`.
    ReadLog(LogRead),
    /// The log cannot bring this replica level. Answer with `checkpoint_fetched` or `fetch_failed`.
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

/// Where a group's work should go.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Route {
    /// A leader that this node reaches, and that can commit as far as it knows.
    Leader { node: NodeId, term: u64 },
    /// There is none, but one is likely soon: hold the work.
    Pending,
    /// The other site holds the grant and cannot be reached.
    OtherSiteServes,
    /// There has been none for longer than a failover takes.
    NoQuorum,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mode {
    Normal,
    Degraded,
    Recovering,
    Unavailable,
}

#[derive(Clone, Debug)]
pub struct Overview {
    pub mode: Mode,
    pub grant: Option<Site>,
    pub grant_epoch: u64,
    pub waiting_for: Vec<String>,
    pub nodes: Vec<NodeOverview>,
    pub groups: Vec<GroupOverview>,
}

#[derive(Clone, Debug)]
pub struct NodeOverview {
    pub node: NodeId,
    pub up: bool,
    pub ready: bool,
    pub entries_behind: u64,
}

#[derive(Clone, Debug)]
pub struct GroupOverview {
    pub group: GroupId,
    pub leader: Option<NodeId>,
    pub term: u64,
    pub voters: Vec<NodeId>,
}

pub struct Replicator {}

impl Replicator {
    /// `boot` is a random number that this node has never used. A group without a checkpoint starts
    /// from the empty state.
    pub fn start(
        me: NodeId,
        topology: Topology,
        tuning: Tuning,
        boot: u64,
        log: StoredLog,
        checkpoints: Vec<(GroupId, Applied)>,
        now: Time,
    ) -> Self {
        todo!()
    }

    pub fn receive(&mut self, now: Time, from: NodeId, packet: Packet) {
        todo!()
    }

    pub fn log_written(&mut self, now: Time) {
        todo!()
    }

    pub fn log_read(&mut self, read: LogRead, entries: Vec<Entry>) {
        todo!()
    }

    /// A checkpoint of the group at `index` is durable here, so the log before it may go.
    pub fn checkpointed(&mut self, group: GroupId, index: u64) {
        todo!()
    }

    /// A peer's checkpoint is durable here. If this returns true, the caller must replace its state
    /// with the checkpoint's before it next calls `next_committed`.
    pub fn checkpoint_fetched(&mut self, now: Time, group: GroupId, applied: Applied) -> bool {
        todo!()
    }

    pub fn fetch_failed(&mut self, now: Time, group: GroupId) {
        todo!()
    }

    /// The term in which this node leads the group, once it has applied all earlier terms' entries.
    pub fn leading(&self, group: GroupId) -> Option<u64> {
        todo!()
    }

    /// Whether `propose` would take a payload now.
    pub fn takes_proposals(&self, group: GroupId) -> bool {
        todo!()
    }

    /// Appends a payload, which is not empty. It commits in order with this term's other proposals,
    /// or else neither it nor any later one does.
    pub fn propose(&mut self, group: GroupId, payload: Bytes) {
        todo!()
    }

    /// Starts confirming a read on the leader, and returns a number to wait for. Numbers never fall.
    /// Calls share rounds, so it is cheap to call this for each read.
    pub fn confirm_read(&mut self, group: GroupId) -> Option<u64> {
        todo!()
    }

    /// The next committed payload and its index. The caller applies it at once, and sets the pace.
    pub fn next_committed(&mut self, group: GroupId) -> Option<(u64, Bytes)> {
        todo!()
    }

    /// The position after the last call of `next_committed`.
    pub fn applied(&self, group: GroupId) -> Applied {
        todo!()
    }

    /// Runs the timers that are due, and yields all that the calls so far have caused.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) {
        todo!()
    }

    /// When `poll` is next due if nothing else happens.
    pub fn wake_at(&self) -> Time {
        todo!()
    }

    /// Cheap: it is asked for every group on every turn.
    pub fn route(&self, group: GroupId) -> Route {
        todo!()
    }

    /// Whether `node` completes round trips with this one, and is admitted and level in the group.
    pub fn is_level(&self, node: NodeId, group: GroupId) -> bool {
        todo!()
    }

    pub fn overview(&self) -> Overview {
        todo!()
    }
}
