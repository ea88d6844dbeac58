//! Checks that the acknowledgements behind each commit are consistent with their senders' restarts.
//!
//! Suppose that node X acknowledges an entry and restarts, and that node Y acknowledges the entry
//! after it has met X's new incarnation. X may have lost the entry, and Y may have told X that it
//! did not have the entry either. Those two acknowledgements *conflict*, and a commit must rest on
//! a majority that has no conflict. This check needs only one restart to reveal a bug. To lose a
//! transfer would take two bad disks and a change of leader as well.

use std::collections::BTreeMap;

use ledger::PartitionId;
use replication::simulation::{Assertion, ReplicaProbe};
use replication::{NodeId, Packet};

use super::logs::voters;
use crate::nodes::{Nodes, W};

#[derive(Default)]
pub struct Quorums {
    /// Counts the packets, in order to tell which of two was sent first.
    sent: u64,
    /// The incarnations of each machine, oldest first. A machine is identified by its node ID and
    /// the version of the topology that added it.
    incarnations: BTreeMap<(NodeId, u64), Vec<u64>>,
    /// For a pair of incarnations, the value of `sent` when the first one first addressed a packet
    /// to the second.
    met_at: BTreeMap<(u64, u64), u64>,
    /// For each incarnation, the value of `sent` at its last packet.
    last_sent_at: BTreeMap<u64, u64>,
    /// The value of `sent` when an incarnation first reported the end of its restart recovery in a
    /// partition.
    rejoined_at: BTreeMap<(u64, PartitionId), u64>,
    /// For each partition and term, the acknowledgements that may still count towards a commit.
    acknowledgements: BTreeMap<(PartitionId, u64), Vec<Acknowledgement>>,
}

#[derive(Clone, Copy)]
struct Acknowledgement {
    machine: (NodeId, u64),
    incarnation: u64,
    partition: PartitionId,
    index: u64,
    sent_at: u64,
}

impl Quorums {
    pub fn note_sent(&mut self, from: NodeId, packet: &Packet) {
        self.sent += 1;
        let (machine, [incarnation, to_incarnation]) =
            ((from, packet.since()), packet.incarnation_pair());
        let incarnations = self.incarnations.entry(machine).or_default();
        incarnations.extend((!incarnations.contains(&incarnation)).then_some(incarnation));
        self.last_sent_at.insert(incarnation, self.sent);
        self.met_at.entry((incarnation, to_incarnation)).or_insert(self.sent);
        for group in packet.rejoined_groups() {
            self.rejoined_at.entry((incarnation, PartitionId(group.0))).or_insert(self.sent);
        }
        if let (Some(group), Some((term, Assertion::Acknowledgement(index)))) =
            (packet.group(), packet.assertion())
        {
            let partition = PartitionId(group.0);
            let acknowledgement =
                Acknowledgement { machine, incarnation, partition, index, sent_at: self.sent };
            self.acknowledgements.entry((partition, term)).or_default().push(acknowledgement);
        }
    }

    /// Whether a majority without a conflict has acknowledged the leader's commit index. The leader
    /// must not be in a joint configuration.
    pub fn supports_commit(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        leader: &ReplicaProbe,
    ) -> bool {
        let index = leader.known_committed;
        let all = self.acknowledgements.entry((partition, leader.term)).or_default();
        all.retain(|acknowledgement| acknowledgement.index >= index);
        self.supports(index, node, partition, leader)
    }

    /// Whether a majority of the replica's voters has acknowledged `index` in its term, without a
    /// conflict. The replica's own disk counts in place of what it has sent.
    pub fn supports(
        &self,
        index: u64,
        node: NodeId,
        partition: PartitionId,
        replica: &ReplicaProbe,
    ) -> bool {
        let (voters, durable) = (voters(replica), replica.durable);
        let all = self.acknowledgements.get(&(partition, replica.term)).into_iter().flatten();
        // Keep only each incarnation's first acknowledgement, which has the fewest conflicts.
        let mut firsts: Vec<Acknowledgement> = Vec::new();
        for &next in
            all.filter(|it| it.index >= index && it.machine.0 != node && voters.has(it.machine.0))
        {
            firsts.extend(
                firsts.iter().all(|first| first.incarnation != next.incarnation).then_some(next),
            );
        }
        let has_own = durable.term == replica.term && durable.index >= index;
        let own = Nodes::from_iter(has_own.then_some(node)) & voters;
        self.has_consistent(&firsts, voters.count() / 2 + 1 - own.count())
    }

    /// Whether `wanted` of these acknowledgements come from different nodes and have no conflict.
    fn has_consistent(&self, acknowledgements: &[Acknowledgement], wanted: usize) -> bool {
        let Some((first, rest)) = acknowledgements.split_first().filter(|_| wanted > 0) else {
            return wanted == 0;
        };
        let fits = |other: &Acknowledgement| {
            other.machine.0 != first.machine.0
                && !self.outdates(first, other)
                && !self.outdates(other, first)
        };
        self.has_consistent(&rest.iter().copied().filter(fits).collect::<Vec<_>>(), wanted - 1)
            || self.has_consistent(rest, wanted)
    }

    /// Whether `one` was sent after its sender had met a later incarnation of the sender of
    /// `other`.
    ///
    /// One meeting is no conflict: that of the witness with a clone which has never taken part. The
    /// original has then run on and lost nothing, and the clone has no vote to misuse. The data nodes
    /// cannot tell this from a witness that has made the clone up, so they must go on counting the original.
    ///
    /// Of two copies of a machine, the one that started first can be the last to take part. A process
    /// that fell silent before the sender of `other` had rejoined is therefore not a later one.
    fn outdates(&self, one: &Acknowledgement, other: &Acknowledgement) -> bool {
        let rejoined_at = self.rejoined_at.get(&(other.incarnation, other.partition));
        let mut later_incarnations = self.incarnations[&other.machine]
            .iter()
            .rev()
            .take_while(|&&incarnation| incarnation != other.incarnation)
            .filter(|&later| rejoined_at.is_none_or(|&at| self.last_sent_at[later] > at));
        let is_idle_clone = |later, met_at| {
            W.has(one.machine.0)
                && self.last_sent_at[&other.incarnation] > met_at
                && !self.rejoined_at.contains_key(&(later, other.partition))
        };
        later_incarnations.any(|&later| {
            self.met_at
                .get(&(one.incarnation, later))
                .is_some_and(|&at| at < one.sent_at && !is_idle_clone(later, at))
        })
    }
}
