//! Read access to internal state for the simulator, which uses it to aim faults at particular races
//! and to check invariants that no client can see.

use bytes::Bytes;
use raft::StateRole;

pub use crate::answer::{Answer, Relayed};
use crate::claim::Claim;
use crate::codec::decode;
use crate::disk::Entry;
use crate::failover::witness::WitnessState;
pub use crate::grant::Grant;
use crate::log::config::Applied;
pub use crate::log::entry_id::EntryId;
use crate::log_id::LogId;
pub use crate::packet::{Body, GroupMessage, Message};
use crate::packet::{Hop, Packet};
use crate::replica::GroupState;
use crate::replica_status::{Backlog, ReplicaStatus};
use crate::replicator::Replicator;
pub use crate::rules::Rule;
use crate::topology::group_config::Move;
use crate::topology::voters::NodeSet;
use crate::topology::{GroupId, Machine, NodeId, Topology};

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum PacketKind {
    Heartbeat,
    /// Entries or a commit index for a replica, or a position for the witness.
    Append,
    /// An answer to an append, for or against.
    Acknowledgement,
    RequestVote,
    Vote,
    TimeoutNow,
}

/// What a packet asserts, in the term that it carries.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Assertion {
    /// The sender has voted for itself.
    Candidacy,
    /// The sender has voted for the receiver.
    Vote,
    /// The sender has stored the leader's log through this index.
    Acknowledgement(u64),
    /// The witness may count the leader's log through this position.
    Record(LogId),
    /// The witness may keep the leader's entries through this position.
    Deposit(LogId),
}

impl Packet {
    /// The packets that would have carried this one's Raft messages one by one, and with no forwarder, each with
    /// its sender and its receiver. It is empty if this is such a packet.
    pub fn parts(&self, from: NodeId, to: NodeId) -> Vec<(NodeId, NodeId, Packet)> {
        let Body::Groups(messages) = &self.body else { return Vec::new() };
        if messages.len() == 1 && self.hop == Hop::Direct {
            return Vec::new();
        }
        let from = if let Hop::ForwardedFrom(leader) = self.hop { leader } else { from };
        let mut parts = Vec::new();
        for message in messages {
            let is_ack = matches!(message.message, Message::AppendAck { .. });
            let part = Packet {
                heard: self.heard.clone(),
                reminders: if is_ack { self.reminders.clone() } else { Vec::new() },
                body: Body::Groups(vec![message.clone()]),
                ..*self
            };
            parts.extend(part.copies(Hop::Direct).map(|(to, copy)| (from, to, copy)));
            parts.push((from, to, Packet { hop: Hop::Direct, ..part }));
        }
        parts
    }

    pub fn is_forwarded(&self) -> bool {
        matches!(self.hop, Hop::ForwardedFrom(_))
    }

    /// Makes the packet claim to be another node's.
    pub fn pose_as(&mut self, leader: NodeId) {
        self.hop = Hop::ForwardedFrom(leader);
    }

    /// Its Raft message. The methods that use this are for a packet that has no `parts`.
    pub fn message(&self) -> Option<&GroupMessage> {
        let Body::Groups(messages) = &self.body else { return None };
        assert_eq!(messages.len(), 1, "a test must look at each part of a packet");
        messages.first()
    }

    pub fn assertion(&self) -> Option<(u64, Assertion)> {
        let GroupMessage { term, message, .. } = self.message()?;
        let assertion = match *message {
            Message::RequestVote { pre_vote: false, .. } => Assertion::Candidacy,
            Message::Vote { pre_vote: false, granted: true, .. } => Assertion::Vote,
            Message::AppendAck { index, .. } => Assertion::Acknowledgement(index),
            Message::WitnessAppend { position, .. } => Assertion::Record(position),
            Message::WitnessEntries { ref append, .. } => Assertion::Deposit(
                append.entries.last().map_or(append.previous, |entry| entry.id).position,
            ),
            _ => return None,
        };
        Some((*term, assertion))
    }

    pub fn kind(&self) -> PacketKind {
        let Some(GroupMessage { message, .. }) = self.message() else {
            return PacketKind::Heartbeat;
        };
        match message {
            Message::Append(_)
            | Message::Commit(_)
            | Message::WitnessAppend { .. }
            | Message::WitnessEntries { .. }
            | Message::PulledSealed { .. }
            | Message::Pull { .. }
            | Message::Remnants(_)
            | Message::Pulled { .. } => PacketKind::Append,
            Message::AppendAck { .. } | Message::AppendReject { .. } => PacketKind::Acknowledgement,
            Message::RequestVote { .. } => PacketKind::RequestVote,
            Message::Vote { .. } => PacketKind::Vote,
            Message::TimeoutNow => PacketKind::TimeoutNow,
        }
    }

    pub fn group(&self) -> Option<GroupId> {
        Some(self.message()?.group)
    }

    pub fn grant(&self) -> Grant {
        self.grant
    }

    pub fn grant_mut(&mut self) -> &mut Grant {
        &mut self.grant
    }

    /// Gives a heartbeat a claim for `node` that no start can outbid.
    pub fn make_greatest_claim(&mut self, node: NodeId) {
        if let Body::Heartbeat(heartbeat) = &mut self.body {
            let claim = Claim { number: u64::MAX, incarnation: u64::MAX };
            heartbeat.claims.set(node, claim);
        }
    }

    pub fn reminders_mut(&mut self) -> &mut Vec<Relayed> {
        &mut self.reminders
    }

    pub fn body_mut(&mut self) -> &mut Body {
        &mut self.body
    }

    /// The sender's incarnation, and the receiver's as far as the sender knows.
    pub fn incarnation_pair(&self) -> [u64; 2] {
        [self.from_incarnation, self.to_incarnation]
    }

    pub fn claims_learnt(&self) -> u64 {
        self.claims_learnt
    }

    /// Whether this is a heartbeat in which some replica reports a full backlog.
    pub fn reports_full_backlog(&self) -> bool {
        let Body::Heartbeat(heartbeat) = &self.body else { return false };
        heartbeat.statuses.iter().flatten().any(|status| status.backlog == Backlog::Full)
    }

    /// The groups in which this heartbeat's sender has finished restart recovery.
    pub fn rejoined_groups(&self) -> impl Iterator<Item = GroupId> {
        self.statuses().filter(|(_, it)| it.rejoined).map(|(group, _)| group)
    }

    /// How far this heartbeat's sender has fsynced each group's log, which is what a poll goes by.
    pub fn durable_ends(&self) -> impl Iterator<Item = (GroupId, LogId)> {
        self.statuses().map(|(group, it)| (group, it.durable))
    }

    fn statuses(&self) -> impl Iterator<Item = (GroupId, &ReplicaStatus)> {
        let statuses = if let Body::Heartbeat(it) = &self.body { &it.statuses[..] } else { &[] };
        (0..).map(GroupId).zip(statuses).filter_map(|(group, it)| Some((group, it.as_deref()?)))
    }

    pub fn since(&self) -> u64 {
        self.since
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// The position of the last entry in an append, if it has any.
    pub fn last_entry(&self) -> Option<LogId> {
        let Message::Append(append) = &self.message()?.message else { return None };
        let index = append.previous.position.index + append.entries.len() as u64;
        Some(LogId::of(&append.entries.last()?.clone().into_entry(index)))
    }

    /// Spoils several bytes of each payload that it appends. Returns whether it has any.
    pub fn spoil_payloads(&mut self) -> bool {
        let Body::Groups(messages) = &mut self.body else { return false };
        for GroupMessage { message, .. } in messages {
            let Message::Append(append) = message else { continue };
            append.entries.iter_mut().for_each(|it| it.payload = spoiled(&it.payload));
        }
        self.payload_bytes() > 0
    }

    pub fn payload_bytes(&self) -> usize {
        let Body::Groups(messages) = &self.body else { return 0 };
        let bytes = |it: &GroupMessage| match &it.message {
            Message::Append(append) => append.payload_bytes(),
            _ => 0,
        };
        messages.iter().map(bytes).sum()
    }
}

/// The payload with its last four bytes inverted.
pub fn spoiled(payload: &[u8]) -> bytes::Bytes {
    let mut payload = payload.to_vec();
    payload.iter_mut().rev().take(4).for_each(|byte| *byte = !*byte);
    payload.into()
}

/// The state of one replica. The witness knows nothing of commits or voters.
#[derive(Clone, Debug, Default)]
pub struct ReplicaProbe {
    pub admitted: bool,
    pub leads: bool,
    pub candidate: bool,
    pub term: u64,
    pub vote: Option<NodeId>,
    pub last: LogId,
    pub durable: LogId,
    pub lost_end: Option<LogId>,
    pub floor: LogId,
    pub committed: u64,
    pub applied: u64,
    /// Whether it reports a large backlog of entries to apply, and whether one so large that it is
    /// sent no more.
    pub backlog_is_large: bool,
    pub backlog_is_full: bool,
    /// The commit index, including entries that are not on this disk yet.
    pub known_committed: u64,
    /// The same, or a higher index that it has learnt from the voters' acknowledgements.
    pub learnt: u64,
    /// The peers that it counts on for commits.
    pub up: NodeSet,
    /// The voters, including the outgoing ones if the configuration is joint.
    pub voters: Vec<NodeId>,
    pub joint: bool,
    /// The incoming and the outgoing voters. The second set is empty unless the configuration is joint.
    pub halves: [NodeSet; 2],
    /// Whether a site without votes may take over.
    pub has_heir: bool,
    /// At the witness: see `WitnessReport`.
    pub is_full: bool,
    pub is_protected: bool,
    /// The voters of whom it needs a majority, which in an heir's site are that site's replicas.
    pub own_voters: NodeSet,
    /// The nodes that it would poll after a restart, which include those that have only just lost their votes.
    pub possible_voters: NodeSet,
    /// Whether raft-rs counts other voters than those.
    pub miscounts: bool,
    /// The grant number in the newest `Close` of its log.
    pub closing: u64,
    /// The grant number in the newest committed `Close`.
    pub closed: u64,
    /// The peers whose logs it takes to be of another history.
    pub diverged: NodeSet,
}

impl Replicator {
    pub fn grant(&self) -> Grant {
        self.cluster.grant()
    }

    /// Campaigns at once, unless a safety rule forbids it.
    pub fn campaign(&mut self, group: GroupId) {
        let allowed = self
            .inspect(group)
            .is_some_and(|member| member.admitted && member.durable >= member.floor);
        if let Some(replica) = self.replicas.get_mut(group).filter(|_| allowed) {
            replica.campaign(&mut self.cluster);
        }
    }

    /// Whether the replica's log has this entry. What lies before its checkpoint is taken on trust.
    pub fn holds(&self, group: GroupId, position: LogId) -> bool {
        let log = self.replicas.get(group).map(|replica| replica.log());
        log.is_some_and(|log| position.index < log.base().index || log.holds(position))
    }

    /// Whether the replica's log has another entry with the same term and index.
    pub fn contradicts(&self, group: GroupId, entry: &Entry) -> bool {
        self.replicas.get(group).is_some_and(|it| it.log().contradicts(EntryId::of(entry)))
    }

    pub fn last_entry(&self, group: GroupId) -> Option<EntryId> {
        Some(self.replicas.get(group)?.log().last_entry())
    }

    /// The term and payload of an entry that is still in memory. Control entries have no payload.
    pub fn entry(&self, group: GroupId, index: u64) -> Option<(u64, Option<Bytes>)> {
        let log = self.replicas.get(group)?.log();
        let in_memory = (log.window_start()..=log.last().index).contains(&index);
        let entry = in_memory.then(|| log.entries_from(index).next())??;
        Some((entry.term, Some(entry.data.clone()).filter(|payload| !payload.is_empty())))
    }

    pub fn inspect(&self, group: GroupId) -> Option<ReplicaProbe> {
        let (status, restart_recovery, vote, last, candidate) = if let Some(witness) = &self.witness
        {
            let witness_replica = &witness.replicas[usize::from(group.0)];
            (
                witness_replica.status(&self.cluster),
                &witness_replica.restart_recovery,
                witness_replica.state.vote,
                witness_replica.state.position,
                false,
            )
        } else {
            let replica = self.replicas.get(group)?;
            let vote = Some(NodeId(replica.raft.vote as u8)).filter(|vote| vote.0 > 0);
            let candidate = replica.raft.state == StateRole::Candidate;
            (
                replica.status(&self.cluster),
                &replica.restart_recovery,
                vote,
                replica.log().last(),
                candidate,
            )
        };
        Some(ReplicaProbe {
            admitted: status.rejoined,
            leads: status.leads,
            candidate,
            term: status.term,
            vote,
            last,
            durable: status.durable,
            lost_end: status.lost_end,
            floor: restart_recovery.vote_floor(),
            committed: status.committed.index,
            applied: status.applied,
            backlog_is_large: status.backlog != Backlog::Small,
            backlog_is_full: status.backlog == Backlog::Full,
            known_committed: self
                .replicas
                .get(group)
                .map_or(0, |replica| replica.raft.raft_log.committed),
            learnt: self.replicas.get(group).map_or(0, |it| it.known_committed(&self.cluster)),
            up: status.up,
            voters: status.voters.all().iter().collect(),
            joint: status.voters.is_joint(),
            halves: [status.voters.incoming, status.voters.outgoing],
            has_heir: status.voters.has_heir,
            is_full: status.witness.is_full,
            is_protected: status.witness.is_protected,
            own_voters: self
                .replicas
                .get(group)
                .map(|it| it.own_voters().all())
                .unwrap_or_default(),
            possible_voters: status.possible_voters,
            miscounts: self.replicas.get(group).is_some_and(|replica| {
                let counts =
                    |node: NodeId| replica.raft.prs().conf().voters().contains(node.0.into());
                self.cluster
                    .topology()
                    .nodes()
                    .any(|node| counts(node) != replica.own_voters().all().has(node))
            }),
            closing: status.closing,
            closed: status.closed,
            diverged: status.diverged,
        })
    }
}

/// The term, the vote and the witness's position in a `GroupWrite::state`.
pub fn stored_ballot(state: Option<&[u8]>, of_witness: bool) -> (u64, Option<NodeId>, LogId) {
    if of_witness {
        let WitnessState { term, vote, position, .. } = WitnessState::decode(state);
        return (term, vote, position);
    }
    let GroupState { term, vote, .. } = decode(state);
    (term, Some(NodeId(vote as u8)).filter(|vote| vote.0 > 0), LogId::default())
}

/// The grant in a `LogWrite::node_state`. It comes first, so the rest need not be decoded.
pub fn stored_grant(node_state: &[u8]) -> Grant {
    postcard::take_from_bytes(node_state).expect("a node's state begins with its grant").0
}

impl Claim {
    pub fn incarnation(self) -> u64 {
        self.incarnation
    }
}

impl Applied {
    /// Makes a checkpoint look as if its term were the oldest that it could keep.
    pub fn forget_earlier_terms(&mut self) {
        self.samples.unpin();
        self.forget_unpinned_terms();
    }

    /// The same, but it keeps what it has pinned for the replicas that are away.
    pub fn forget_unpinned_terms(&mut self) {
        self.history.forget_earlier_terms(&self.samples.pinned());
    }

    /// Flips a bit in the checkpoint's sample of this entry.
    pub fn corrupt_sample(&mut self, index: u64) {
        self.samples.corrupt(self.index, index);
    }
}

impl Topology {
    /// This topology as a machine sees it that has replaced `node` in its own cluster file alone.
    pub fn with_replacement(mut self, node: NodeId, machine: Machine) -> Self {
        self.version = self.version.max(machine.since);
        self.machines.insert(node, machine);
        self
    }

    /// The next version, in which a replica has moved although no log has let it go.
    pub fn with_move(&self, group: GroupId, from: NodeId, to: NodeId) -> Self {
        let (mut next, before) = (self.successor(), self.group_config(group));
        next.groups[usize::from(group.0)] =
            before.after(Move { from, to, begun: self.version }, before.changed_at);
        next
    }
}
