//! Collects the messages and effects that a node's parts produce, and finds the node to which each
//! is addressed.
//!
//! A message to this node takes the same way as any other, so no part asks whether a replica is
//! local.

use std::collections::VecDeque;

use ledger::{CallRef, PartitionId, Scan};
use replication::{NodeId, Route};

use crate::disk::{ArchiveRead, Job, Lookup};
use crate::message::{LeaderRequest, ReplicaRequest, Response, gateway_of};
use crate::{Effect, Message, Time};

pub(crate) struct Outbox {
    pub me: NodeId,
    pub now: Time,
    /// For each partition.
    pub routes: Vec<Route>,
    /// For each partition, the closest replica that is level with its log.
    pub nearest: Vec<Option<NodeId>>,
    pub local: VecDeque<Message>,
    /// They go to the disk together, at the end of the turn.
    pub lookups: Vec<Lookup>,
    pub readings: Vec<(ArchiveRead, Scan)>,
    pub effects: Vec<Effect>,
}

impl Outbox {
    pub fn new(me: NodeId, partitions: usize, now: Time) -> Self {
        Self {
            me,
            now,
            routes: vec![Route::Pending; partitions],
            nearest: vec![None; partitions],
            local: VecDeque::new(),
            lookups: Vec::new(),
            readings: Vec::new(),
            effects: Vec::new(),
        }
    }

    pub fn leader(&self, partition: PartitionId) -> Option<NodeId> {
        match self.routes[partition.index()] {
            Route::Leader { node, .. } => Some(node),
            _ => None,
        }
    }

    /// Dropped if there is no leader. Every sender starts again when a route changes.
    pub fn work(&mut self, partition: PartitionId, work: LeaderRequest) {
        if let Some(leader) = self.leader(partition) {
            self.send(leader, Message::LeaderRequest(partition, work));
        }
    }

    pub fn ask(&mut self, partition: PartitionId, origin: CallRef, question: ReplicaRequest) {
        if let Some(replica) = self.nearest[partition.index()].or(self.leader(partition)) {
            self.send(replica, Message::ReplicaRequest(partition, origin, question));
        }
    }

    pub fn answer(&mut self, origin: CallRef, answer: Response) {
        self.send(gateway_of(origin), Message::Response(origin, answer));
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        if to == self.me {
            self.local.push_back(message);
        } else {
            self.effects.push(Effect::Send(to, message));
        }
    }

    pub fn disk(&mut self, job: Job) {
        self.effects.push(Effect::Disk(job));
    }
}
