//! Checks that the acknowledgements behind each commit are consistent with the restarts among their
//! senders.
//!
//! Two acknowledgements conflict if one was sent after its sender had met a later boot of the
//! other's sender. That boot may have lost the entry, and may have been told that nobody has it. A
//! commit must therefore rest on a majority without a conflict. This check needs only a restart to
//! show the bug, where losing a transfer takes two bad disks and a change of leader as well.

use std::collections::BTreeMap;

use ledger::PartitionId;
use replication::simulation::{Assertion, ReplicaProbe};
use replication::{NodeId, Packet};

use super::logs::voters;
use crate::nodes::Nodes;

#[derive(Default)]
pub struct Quorums {
    /// Counts the packets, in order to tell which of two was sent first.
    sent: u64,
    /// By node and the version of the topology that brought its machine in: its boots, in order.
    incarnations: BTreeMap<(NodeId, u64), Vec<u64>>,
    /// When one boot first addressed a packet to another.
    met_at: BTreeMap<(u64, u64), u64>,
    /// By partition and term: those that may still matter to a commit.
    acknowledgements: BTreeMap<(PartitionId, u64), Vec<Acknowledgement>>,
}

#[derive(Clone, Copy)]
struct Acknowledgement {
    machine: (NodeId, u64),
    incarnation: u64,
    index: u64,
    sent_at: u64,
}

impl Quorums {
    pub fn note_sent(&mut self, from: NodeId, packet: &Packet) {
        self.sent += 1;
        let (machine, [incarnation, to_incarnation]) =
            ((from, packet.since()), packet.incarnation_pair());
        let incarnations = self.incarnations.entry(machine).or_default();
        incarnations.extend((incarnations.last() != Some(&incarnation)).then_some(incarnation));
        self.met_at.entry((incarnation, to_incarnation)).or_insert(self.sent);
        if let (Some(group), Some((term, Assertion::Acknowledgement(index)))) =
            (packet.group(), packet.assertion())
        {
            let acknowledgement =
                Acknowledgement { machine, incarnation, index, sent_at: self.sent };
            self.acknowledgements
                .entry((PartitionId(group.0), term))
                .or_default()
                .push(acknowledgement);
        }
    }

    /// Whether a majority without a conflict has acknowledged the leader's commit index. The voters
    /// are not joint.
    pub fn supports_commit(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        leader: &ReplicaProbe,
    ) -> bool {
        let (index, voters) = (leader.known_committed, voters(leader));
        let all = self.acknowledgements.entry((partition, leader.term)).or_default();
        all.retain(|acknowledgement| acknowledgement.index >= index);
        // Of one boot's acknowledgements, the first has the fewest conflicts.
        let mut firsts: Vec<Acknowledgement> = Vec::new();
        for &next in all.iter().filter(|it| voters.has(it.machine.0)) {
            firsts.extend(
                firsts.iter().all(|first| first.incarnation != next.incarnation).then_some(next),
            );
        }
        let own = Nodes::from_iter((leader.durable.index >= index).then_some(node)) & voters;
        self.has_consistent(&firsts, voters.count() / 2 + 1 - own.count())
    }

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

    fn outdates(&self, one: &Acknowledgement, other: &Acknowledgement) -> bool {
        let mut later_incarnations = self.incarnations[&other.machine]
            .iter()
            .rev()
            .take_while(|&&incarnation| incarnation != other.incarnation);
        later_incarnations.any(|&later| {
            self.met_at.get(&(one.incarnation, later)).is_some_and(|&at| at < one.sent_at)
        })
    }
}
