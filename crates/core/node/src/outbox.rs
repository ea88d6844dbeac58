//! Collects the messages and effects that a node's parts produce, and finds the node to which each
//! message must go.
//!
//! A message to this same node is queued and then handled like any other, so no part needs to know
//! whether a replica is local.

use std::collections::VecDeque;

use ledger::{CallRef, PartitionId, Scan};
use replication::{NodeId, Route};

use crate::disk::{ArchiveRead, Job, Lookup};
use crate::message::{LeaderRequest, ReplicaRequest, Response, gateway_of};
use crate::{Effect, Message, Time};

pub(crate) struct Outbox {
    pub me: NodeId,
    pub now: Time,
    /// For each partition, its leader or the reason why there is none.
    pub routes: Vec<Route>,
    /// For each partition, the closest replica that is caught up. Drained replicas are chosen last.
    pub nearest: Vec<Option<NodeId>>,
    /// The messages that this node has sent to itself.
    pub local: VecDeque<Message>,
    /// The ID lookups and the archive scans that go to the disk as two batches, at the end of the
    /// poll.
    pub lookups: Vec<Lookup>,
    pub scans: Vec<(ArchiveRead, Scan)>,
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
            scans: Vec::new(),
            effects: Vec::new(),
        }
    }

    pub fn leader(&self, partition: PartitionId) -> Option<NodeId> {
        match self.routes[partition.index()] {
            Route::Leader { node, .. } => Some(node),
            _ => None,
        }
    }

    /// Drops the request if the partition has no leader. Senders retry when a route changes.
    pub fn send_to_leader(&mut self, partition: PartitionId, request: LeaderRequest) {
        if let Some(leader) = self.leader(partition) {
            self.send(leader, Message::LeaderRequest(partition, request));
        }
    }

    /// Sends the request to the nearest replica that is caught up, or else to the leader.
    pub fn send_to_replica(
        &mut self,
        partition: PartitionId,
        origin: CallRef,
        request: ReplicaRequest,
    ) {
        if let Some(replica) = self.nearest[partition.index()].or(self.leader(partition)) {
            self.send(replica, Message::ReplicaRequest(partition, origin, request));
        }
    }

    /// Sends the response to the gateway that `origin` names.
    pub fn respond(&mut self, origin: CallRef, response: Response) {
        self.send(gateway_of(origin), Message::Response(origin, response));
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
