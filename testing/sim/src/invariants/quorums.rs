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
use replication::{LogId, NodeId, Packet};

use crate::nodes::{Nodes, W};

#[derive(Default)]
pub struct Quorums {
    /// Counts the packets, in order to tell which of two was sent first.
    sent: u64,
    /// The incarnations of each machine, oldest first. A machine is identified by its node ID and
    /// the version of the topology that added it.
    incarnations: BTreeMap<(NodeId, u64), Vec<u64>>,
    /// For a pair of incarnations, the first packet that the first one addressed to the second.
    meetings: BTreeMap<(u64, u64), Meeting>,
    /// For each incarnation, the value of `sent` at its last packet.
    last_sent_at: BTreeMap<u64, u64>,
    /// The value of `sent` when an incarnation first reported the end of its restart recovery in a
    /// partition.
    rejoined_at: BTreeMap<(u64, PartitionId), u64>,
    /// For each partition and term, the acknowledgements that may still count towards a commit.
    acknowledgements: BTreeMap<(PartitionId, u64), Vec<Acknowledgement>>,
}

struct Meeting {
    sent_at: u64,
    claims_learnt: u64,
    /// How far the packet says that each of its sender's logs is fsynced.
    durable: BTreeMap<PartitionId, LogId>,
}

#[derive(Clone, Copy)]
struct Acknowledgement {
    machine: (NodeId, u64),
    incarnation: u64,
    partition: PartitionId,
    entry: LogId,
    sent_at: u64,
    claims_learnt: u64,
}

impl Quorums {
    pub fn note_sent(&mut self, from: NodeId, packet: &Packet) {
        self.sent += 1;
        let (machine, [incarnation, to_incarnation]) =
            ((from, packet.since()), packet.incarnation_pair());
        let incarnations = self.incarnations.entry(machine).or_default();
        incarnations.extend((!incarnations.contains(&incarnation)).then_some(incarnation));
        self.last_sent_at.insert(incarnation, self.sent);
        let (sent_at, claims_learnt) = (self.sent, packet.claims_learnt());
        self.meetings.entry((incarnation, to_incarnation)).or_insert_with(|| {
            let ends = packet.durable_ends().map(|(group, end)| (PartitionId(group.0), end));
            Meeting { sent_at, claims_learnt, durable: ends.collect() }
        });
        for group in packet.rejoined_groups() {
            self.rejoined_at.entry((incarnation, PartitionId(group.0))).or_insert(self.sent);
        }
        if let (Some(group), Some((term, Assertion::Acknowledgement(index)))) =
            (packet.group(), packet.assertion())
        {
            let (partition, entry) = (PartitionId(group.0), LogId { term, index });
            let acknowledgement =
                Acknowledgement { machine, incarnation, partition, entry, sent_at, claims_learnt };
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
        all.retain(|acknowledgement| acknowledgement.entry.index >= index);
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
        let (voters, durable) = (Nodes::from_iter(replica.own_voters.iter()), replica.durable);
        let all = self.acknowledgements.get(&(partition, replica.term)).into_iter().flatten();
        // Keep only each incarnation's first acknowledgement, which has the fewest conflicts.
        let mut firsts: Vec<Acknowledgement> = Vec::new();
        for &next in all.filter(|it| {
            it.entry.index >= index && it.machine.0 != node && voters.has(it.machine.0)
        }) {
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

    /// Whether `one` was made after its sender had met a later incarnation of the sender of `other`.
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
        later_incarnations.any(|&later| {
            self.meetings.get(&(one.incarnation, later)).is_some_and(|meeting| {
                meeting.precedes(one) && !self.is_idle_clone(later, meeting, [one, other])
            })
        })
    }

    /// Whether `later` is a clone that has never taken part, and that the sender of `one` need not heed.
    /// The original has then run on and lost nothing, and the clone has no vote to misuse.
    ///
    /// The data nodes cannot tell a witness's meeting with such a clone from a witness that has made it up,
    /// so they must go on counting the original. And a data node that meets the original only after the
    /// clone has learnt that the original's claim is the greater.
    fn is_idle_clone(
        &self,
        later: u64,
        meeting: &Meeting,
        [one, other]: [&Acknowledgement; 2],
    ) -> bool {
        let with_original = self.meetings.get(&(one.incarnation, other.incarnation));
        let has_moved_on =
            with_original.is_some_and(|it| (meeting.sent_at..one.sent_at).contains(&it.sent_at));
        (W.has(one.machine.0) || has_moved_on)
            && self.last_sent_at[&other.incarnation] > meeting.sent_at
            && !self.rejoined_at.contains_key(&(later, other.partition))
    }
}

impl Meeting {
    /// A heartbeat with the news of a claim leaves ahead of the packets that were made before it. Such an
    /// acknowledgement has the older header, and the heartbeat has told the new incarnation of its entry,
    /// so the vote floor covers that entry.
    fn precedes(&self, acknowledgement: &Acknowledgement) -> bool {
        let has_overtaken = acknowledgement.claims_learnt < self.claims_learnt
            && self.durable.get(&acknowledgement.partition) >= Some(&acknowledgement.entry);
        self.sent_at < acknowledgement.sent_at && !has_overtaken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const P: PartitionId = PartitionId(0);
    const ENTRY: LogId = LogId { term: 3, index: 53 };
    /// The incarnations: Y's only one, X's that acknowledged the entry, and X's other.
    const Y: u64 = 1;
    const X: u64 = 2;
    const X_LATER: u64 = 3;

    fn acknowledgement(incarnation: u64, sent_at: u64, claims_learnt: u64) -> Acknowledgement {
        let machine = (NodeId(incarnation as u8), 0);
        Acknowledgement { machine, incarnation, partition: P, entry: ENTRY, sent_at, claims_learnt }
    }

    fn meeting(sent_at: u64, index: u64) -> Meeting {
        Meeting { sent_at, claims_learnt: 11, durable: [(P, LogId { index, ..ENTRY })].into() }
    }

    /// X has acknowledged the entry at 10, and Y has met its other incarnation at 20.
    fn after_a_restart(told: u64) -> Quorums {
        Quorums {
            incarnations: [((NodeId(X as u8), 0), vec![X, X_LATER])].into(),
            last_sent_at: [(X, 10), (X_LATER, 15)].into(),
            meetings: [((Y, X), meeting(5, 0)), ((Y, X_LATER), meeting(20, told))].into(),
            ..Quorums::default()
        }
    }

    #[test]
    fn an_overtaken_acknowledgement_is_no_conflict_only_if_the_heartbeat_told_of_its_entry() {
        let outdates = |told, claims_learnt| {
            let ours = acknowledgement(Y, 30, claims_learnt);
            after_a_restart(told).outdates(&ours, &acknowledgement(X, 10, 0))
        };
        assert!(!outdates(53, 10));
        assert!(outdates(52, 10), "an old header alone excuses nothing");
        assert!(outdates(53, 11), "nor does a report alone");
    }

    #[test]
    fn a_data_node_may_pass_over_a_clone_only_if_it_is_idle_and_was_met_before_the_original() {
        let outdates = |change: fn(&mut Quorums)| {
            let mut quorums = after_a_restart(0);
            quorums.meetings.insert((Y, X), meeting(25, 0));
            quorums.last_sent_at.insert(X, 40);
            change(&mut quorums);
            quorums.outdates(&acknowledgement(Y, 30, 11), &acknowledgement(X, 10, 0))
        };
        assert!(!outdates(|_| {}));
        assert!(outdates(|it| _ = it.rejoined_at.insert((X_LATER, P), 22)), "it has taken part");
        assert!(outdates(|it| _ = it.last_sent_at.insert(X, 10)), "the original has ended");
        assert!(outdates(|it| _ = it.meetings.insert((Y, X), meeting(5, 0))), "it was met last");
    }
}
