//! Puts outgoing messages into packets.
//!
//! The groups on a machine append, fsync and acknowledge together. Their messages to one peer therefore share a
//! packet, whose header is built, sent and checked once.
//!
//! Invariant: a message joins a packet only if its own header would have said the same. Otherwise an
//! acknowledgement could travel under a header from before its sender heard of a restart or a revert.

use std::time::Duration;

use super::ClusterView;
use crate::answer::Relayed;
use crate::effect::Effect;
use crate::packet::{Append, Body, GroupMessage, Hop, Message, Packet};
use crate::rules::Rule;
use crate::topology::voters::NodeSet;
use crate::topology::{GroupId, NodeId};

/// The last packet to a peer, while more messages may join it.
pub(super) struct OpenPacket {
    to: NodeId,
    /// Its place among the effects.
    place: usize,
    payload_bytes: usize,
}

impl ClusterView {
    pub fn send(&mut self, to: NodeId, group: GroupId, term: u64, message: Message) {
        let message = GroupMessage { group, term, message };
        match message.message {
            Message::RequestVote { .. } | Message::Vote { .. } => {
                let reminders = self.election_reminders(to, &message);
                self.emit_packet(
                    to,
                    Packet { reminders, ..self.packet(to, Body::Groups(vec![message])) },
                );
            }
            // An acknowledgement reminds the leader of its answers. One that has been reverted could otherwise
            // commit before the next heartbeat stops it, with followers that lack the entries which it has forgotten.
            Message::AppendAck { .. } => self.bundle(
                to,
                Hop::Direct,
                message,
                self.tuning.keeps(Rule::FreshAcknowledgements),
            ),
            _ => self.bundle(to, Hop::Direct, message, false),
        }
    }

    /// Sends an acknowledgement to a replica that only learns of commits, and so needs no reminders.
    pub fn send_to_follower(&mut self, to: NodeId, group: GroupId, term: u64, message: Message) {
        self.bundle(to, Hop::Direct, GroupMessage { group, term, message }, false);
    }

    /// Sends an append that `to` is to forward to `others`, which are the group's replicas in its site.
    pub fn send_append(
        &mut self,
        to: NodeId,
        others: NodeSet,
        (group, term): (GroupId, u64),
        append: Append,
    ) {
        let mut named = others.iter().map(|node| (node, self.peers.get(node).incarnation));
        let also_for = std::array::from_fn(|_| named.next());
        let hop = if others.is_empty() { Hop::Direct } else { Hop::AlsoFor(also_for) };
        self.bundle(to, hop, GroupMessage { group, term, message: Message::Append(append) }, false);
    }

    pub fn send_body(&mut self, to: NodeId, body: Body) {
        self.emit_packet(to, self.packet(to, body));
    }

    /// The nodes to send a heartbeat to now. Those that share no group with this one are in none of its quorums, and
    /// their number grows with the cluster. So unless there is news, they get only enough to stay in contact.
    pub(super) fn due_a_heartbeat(&mut self, urgent: bool) -> NodeSet {
        let all = self.topology.nodes().collect::<NodeSet>().without(self.me);
        if urgent || self.now() >= self.next_heartbeat_to_all {
            self.next_heartbeat_to_all = self.now() + self.rest_between_heartbeats_to_all();
            return all;
        }
        all - (self.peers.fresh() - self.close_peers())
    }

    /// The longest time between two heartbeats of a healthy peer.
    pub(super) fn heartbeat_interval_of(&self, node: NodeId) -> Duration {
        let is_distant = !self.close_peers().has(node);
        self.tuning.heartbeat_interval
            + self.rest_between_heartbeats_to_all() * u32::from(is_distant)
    }

    fn rest_between_heartbeats_to_all(&self) -> Duration {
        self.tuning.failure_timeout / 5
    }

    pub(super) fn close_peers(&self) -> NodeSet {
        self.topology.sharing_a_group(self.me).with(self.witness())
    }

    /// Lets no more messages join the packets so far. It must be called whenever a packet arrives, which may change
    /// what this node knows of its peers' answers.
    pub fn close_packets(&mut self) {
        self.open_packets.clear();
    }

    fn bundle(&mut self, to: NodeId, hop: Hop, message: GroupMessage, reminds: bool) {
        let is_append = matches!(message.message, Message::Append(_));
        let bytes = message.message.appended_bytes();
        let blank = Packet { hop, ..self.packet(to, Body::Groups(Vec::new())) };
        let has_room = |it: &OpenPacket| it.payload_bytes < self.tuning.append_bytes_max as usize;
        let fits = |it: &OpenPacket| matches!(&self.effects[it.place], Effect::Send(_, open) if open.has_fencing_of(&blank));
        let found = self.open_packets.iter().position(|it| it.to == to && has_room(it) && fits(it));
        let found = found.unwrap_or_else(|| {
            let place = self.effects.len();
            self.emit_packet(to, blank);
            self.open_packets.push(OpenPacket { to, place, payload_bytes: 0 });
            self.open_packets.len() - 1
        });
        let open = &mut self.open_packets[found];
        open.payload_bytes += bytes;
        let Effect::Send(_, Packet { heard, reminders, body: Body::Groups(messages), .. }) =
            &mut self.effects[open.place]
        else {
            unreachable!("only packets of Raft messages are opened");
        };
        if is_append && heard.is_empty() {
            *heard = self.peers.last_heard(self.topology.nodes());
        }
        if reminds && reminders.is_empty() {
            reminders.push(self.peers.answers_of(to));
        }
        if messages.is_empty() {
            messages.reserve(self.statuses.len().min(8));
        }
        messages.push(message);
    }

    /// It closes the peer's last packet, so that the messages to one peer keep their order.
    fn emit_packet(&mut self, to: NodeId, packet: Packet) {
        self.open_packets.retain(|it| it.to != to);
        self.emit(Effect::Send(to, packet));
    }

    fn packet(&self, to: NodeId, body: Body) -> Packet {
        Packet {
            from_incarnation: self.peers.own_incarnation(),
            to_incarnation: self.peers.get(to).incarnation,
            ran_for: self.clock.ran_for(),
            claims_learnt: self.peers.claims_learnt(),
            heard: Vec::new(),
            version: self.topology.version(),
            since: self.since,
            grant: self.announced_grant,
            reminders: Vec::new(),
            hop: Hop::Direct,
            body,
        }
    }

    /// A candidate and a voter remind each other of their answers. A pre-vote also tells the candidate of
    /// the other voters' answers, so its request for their votes has all that a quorum knew by then.
    fn election_reminders(&self, to: NodeId, sent: &GroupMessage) -> Vec<Relayed> {
        let about = match sent.message {
            Message::Vote { granted: false, .. } => NodeSet::EMPTY,
            Message::Vote { pre_vote: true, .. } => self.group_config(sent.group).all(),
            _ => NodeSet::EMPTY.with(to),
        };
        let known = about.without(self.me).iter().map(|node| self.peers.answers_of(node));
        known.filter(|_| self.tuning.keeps(Rule::RemindInElections)).collect()
    }
}
