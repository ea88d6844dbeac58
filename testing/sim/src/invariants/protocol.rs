//! Checks the replication protocol's own invariants, such as that a vote is on disk before it is
//! sent. Each is checked at the moment when it applies.
//!
//! A bug usually breaks one of these long before it breaks a promise, which takes several more
//! faults at the right moments. These checks therefore find a bug in far fewer runs. A broken
//! invariant, which the code calls a *breach*, does not end the run. It is reported at the end, and
//! only if nothing worse has happened, so a failure still shows whether a promise was broken.

use std::collections::BTreeMap;

use ledger::{Epoch, PartitionId};
use node::{Message, Time};
use replication::simulation::{Assertion, ReplicaProbe, stored_ballot};
use replication::{LogId, NodeId};

use super::logs::{group, voters};
use super::quorums::Quorums;
use crate::coverage::Seen;
use crate::network::Envelope;
use crate::nodes::{A, B, DATA, Nodes, W, name};
use crate::trace::say;
use crate::world::World;

#[derive(Default)]
pub struct ProtocolChecks {
    pub first_breach: Option<String>,
    /// For each partition, term and node, the highest index that any of the node's incarnations has
    /// acknowledged.
    acknowledged: BTreeMap<(PartitionId, u64, NodeId), u64>,
    /// For each partition, leader's term and index, the log position that was sent to the witness.
    recorded: BTreeMap<(PartitionId, u64, u64), LogId>,
    quorums: Quorums,
    /// For each gateway, when one of its barriers last committed.
    pub(super) barrier_committed_at: BTreeMap<NodeId, Time>,
}

/// What the checks remember about one replica during one incarnation of its node.
#[derive(Default)]
pub struct ReplicaRecord {
    /// The index through which the log had committed when the process started.
    committed_at_start: u64,
    /// The term in which the replica last finished restart recovery.
    admitted_in: u64,
    /// The candidate that it has voted for in each term since then.
    votes: BTreeMap<u64, NodeId>,
    /// The term and index of its highest acknowledgement since then.
    acknowledged: (u64, u64),
    /// The epoch of its last backup cut that has been checked.
    pub(super) backup_cut: Epoch,
}

/// Records a breach unless the condition holds.
macro_rules! invariant {
    ($world:expr, $condition:expr, $($message:tt)+) => {
        if !$condition && $world.invariants.protocol.first_breach.is_none() {
            let message = format!($($message)+);
            say!($world, Events, "BREACH {message}");
            $world.invariants.protocol.first_breach = Some(message);
        }
    };
}

pub(super) use invariant;

impl World<'_> {
    /// Returns the record for a replica whose process is in its first iteration.
    pub(super) fn new_replica_record(&self, partition: PartitionId) -> ReplicaRecord {
        let committed_at_start = self.invariants.reference(partition).last_index();
        ReplicaRecord { committed_at_start, ..ReplicaRecord::default() }
    }

    /// Checks a replica after each iteration of its node.
    pub(super) fn check_replica(
        &mut self,
        (node, partition): (NodeId, PartitionId),
        [before, after]: [&ReplicaProbe; 2],
        record: &mut ReplicaRecord,
    ) {
        let (p, who) = (partition.0, name(node));
        if after.admitted && !before.admitted {
            let committed_at_start = record.committed_at_start;
            *record = ReplicaRecord {
                committed_at_start,
                admitted_in: after.term,
                ..ReplicaRecord::default()
            };
            // The disk may have lost any entry that committed before the process started. Only the
            // vote floor then stops the replica from voting for a log without that entry.
            let entry = self.invariants.reference(partition).entry(committed_at_start);
            let committed =
                entry.map(|it| LogId { term: it.term, index: it.index }).unwrap_or_default();
            invariant!(
                self,
                after.floor >= committed,
                "p{p}: {who} finishes restart recovery with a vote floor below entry {}, which committed before it started",
                committed.index
            );
        }
        // The leader of that term may still count the acknowledgement, so the replica has to keep
        // the entry. Only the leader of a later term may replace it.
        let (term, index) = record.acknowledged;
        invariant!(
            self,
            !after.admitted || after.term > term || after.last.index >= index,
            "p{p}: {who} has dropped entry {index}, which it acknowledged in this term"
        );
        // No run takes a whole quorum's disks for good, so this is always a false alarm. One that lasts
        // for a moment is enough to make a node withdraw.
        invariant!(self, after.diverged.is_empty(), "p{p}: {who} sees two histories");
        let is_stopped = self.node(node).is_some_and(|node| node.replicator().is_loss_proved());
        invariant!(self, !is_stopped || self.has_made_up_a_loss, "{who} has stopped for no loss");
        let is_steady = |it: &ReplicaProbe| {
            it.leads && !it.joint && (it.term, &it.voters) == (after.term, &after.voters)
        };
        if after.known_committed > before.known_committed && is_steady(before) && is_steady(after) {
            let is_supported =
                self.invariants.protocol.quorums.supports_commit(node, partition, after);
            let index = after.known_committed;
            invariant!(
                self,
                is_supported,
                "p{p}: {who} commits entry {index} without a consistent majority"
            );
        }
    }

    /// Checks the acknowledgements behind a commit that this replica is the first to learn of.
    pub(super) fn check_learnt_quorum(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        replica: &ReplicaProbe,
    ) {
        let index = replica.learnt;
        invariant!(
            self,
            self.invariants.protocol.quorums.supports(index, node, partition, replica),
            "p{}: {} learns of entry {index} without a consistent majority",
            partition.0,
            name(node)
        );
    }

    /// Checks a message as it leaves its sender.
    pub fn check_sent(&mut self, envelope: &Envelope) {
        let (&Envelope { from, to, .. }, Message::Replication(packet)) =
            (envelope, &envelope.message)
        else {
            return;
        };
        self.invariants.protocol.quorums.note_sent(from, packet);
        self.trace.coverage.note_if(packet.reports_full_backlog(), Seen::FullBacklog);
        if W.has(from) {
            let (told, stored) = (packet.grant(), self.machine(from).disk.contents.grant());
            invariant!(
                self,
                told <= stored,
                "the witness announces a grant that is not on its disk: {told:?}"
            );
        }
        let (Some(partition), Some((term, assertion))) = (envelope.partition(), packet.assertion())
        else {
            return;
        };
        match assertion {
            Assertion::Candidacy => self.check_vote(from, partition, term, from),
            Assertion::Vote => self.check_vote(from, partition, term, to),
            Assertion::Acknowledgement(index) => {
                self.check_acknowledgement(from, partition, term, index)
            }
            Assertion::Deposit(position) => {
                self.invariants
                    .protocol
                    .recorded
                    .insert((partition, term, position.index), position);
                let holder = self.view(from).grant.holder();
                invariant!(
                    self,
                    holder.is_some_and(|site| Nodes::of_site(site).has(from)),
                    "p{}: {} sends the witness entries without the grant",
                    partition.0,
                    name(from)
                );
            }
            Assertion::Record(position) => {
                self.check_witness_append(from, partition, term, position)
            }
        }
    }

    /// Checks a linearizable read as it is answered. A barrier that committed before the read was
    /// made proves nothing about it, since a transfer may have been acknowledged in between.
    pub fn check_read(&mut self, gateway: NodeId, made_at: Time) {
        let committed_at = self.invariants.protocol.barrier_committed_at.get(&gateway).copied();
        invariant!(
            self,
            committed_at >= Some(made_at),
            "{} answers a read, and none of its barriers has committed since the read was made",
            name(gateway)
        );
    }

    /// Checks a vote as it is sent. A replica may have voted in the term in which it finished
    /// restart recovery and lost the record of that, so it must not vote in that term or an earlier
    /// one.
    fn check_vote(&mut self, voter: NodeId, partition: PartitionId, term: u64, candidate: NodeId) {
        let (p, who) = (partition.0, name(voter));
        let (stored_term, stored_vote, _) = self.stored_ballot(voter, partition);
        invariant!(
            self,
            stored_term > term || (stored_term, stored_vote) == (term, Some(candidate)),
            "p{p}: {who} sends a vote in term {term} that is not on its disk"
        );
        let record = &mut self.view_mut(voter).record[partition.index()];
        let (admitted_in, first) =
            (record.admitted_in, *record.votes.entry(term).or_insert(candidate));
        invariant!(self, first == candidate, "p{p}: {who} votes twice in term {term}");
        invariant!(
            self,
            term > admitted_in,
            "p{p}: {who} votes in term {term}, which began before it finished restart recovery"
        );
    }

    /// Checks that what a replica acknowledges is on its disk.
    fn check_acknowledgement(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        term: u64,
        index: u64,
    ) {
        let (stored_term, _, position) = self.stored_ballot(node, partition);
        let is_stored = if W.has(node) {
            self.invariants
                .protocol
                .recorded
                .get(&(partition, term, index))
                .is_some_and(|&told| position >= told)
        } else {
            let own = &mut self.view_mut(node).record[partition.index()].acknowledged;
            *own = (term, index).max(*own);
            let (disk, group) = (&self.machine(node).disk.contents, group(partition));
            index
                <= disk.last_index(group).max(disk.checkpoint_index(group)).max(LogId::ORIGIN.index)
        };
        invariant!(
            self,
            stored_term > term || stored_term == term && is_stored,
            "p{}: {} acknowledges entry {index} in term {term}, and that is not on its disk",
            partition.0,
            name(node)
        );
        let highest =
            self.invariants.protocol.acknowledged.entry((partition, term, node)).or_default();
        *highest = index.max(*highest);
    }

    /// Checks the witness gate as a leader sends a log position to the witness. The witness refuses
    /// every candidate whose log ends before that position, so the witness must not get ahead of a
    /// replica that may have to take over.
    fn check_witness_append(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        term: u64,
        position: LogId,
    ) {
        let (index, protocol) = (position.index, &mut self.invariants.protocol);
        protocol.recorded.insert((partition, term, index), position);
        let Some(leader) = self.replica(node, partition).filter(|it| index > it.known_committed)
        else {
            return;
        };
        let holders = (self.setup.possible_nodes & DATA).those(|holder| {
            let acknowledged =
                self.invariants.protocol.acknowledged.get(&(partition, term, holder));
            index
                <= if holder == node {
                    leader.durable.index
                } else {
                    acknowledged.copied().unwrap_or(0)
                }
        });
        let in_both_sites =
            holders.count() >= 3 && !(holders & A).is_empty() && !(holders & B).is_empty();
        // A voter that lacks what a majority has could not be elected anyway.
        // In the heir's site, its own replicas take the place of the other site's voters.
        let home = self.replicas_of(partition) & if A.has(node) { A } else { B };
        let is_majority = leader.halves.iter().all(|half| {
            let half = Nodes::from_iter(half.iter());
            let half = if (half & home).is_empty() { home } else { half };
            2 * (half & holders).count() > half.count()
        });
        let in_granted_site =
            self.view(node).grant.holder().map(Nodes::of_site).is_some_and(|site| {
                let live_voters = (voters(leader) & site).those(|voter| leader.up.has(voter));
                site.has(node)
                    && (holders & site).count() >= 2
                    && ((live_voters - holders).is_empty() || is_majority)
            });
        invariant!(
            self,
            in_both_sites || in_granted_site,
            "p{}: {} tells the witness of entry {index}, which only {holders} have stored",
            partition.0,
            name(node)
        );
    }

    fn stored_ballot(&self, node: NodeId, partition: PartitionId) -> (u64, Option<NodeId>, LogId) {
        let log = self.machine(node).disk.contents.logs.get(&group(partition));
        stored_ballot(log.map(|log| &log.state[..]), W.has(node))
    }
}
