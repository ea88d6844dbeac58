//! The simulated links between machines. A healthy link delivers its packets in order, as TCP
//! would. A faulty one may lose, duplicate, delay or reorder them, and a cut one delivers nothing.
//! A script can also hold back chosen packets and release them later. It chooses among their [parts](Envelope::parts).
//!
//! Connections are not simulated, but the news that a peer has refused one is.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use ledger::PartitionId;
use node::{Message, Time};
use replication::simulation::{Assertion, PacketKind};
use replication::{LogId, NodeId, Packet, Site};
use slab::Slab;
use uuid::Uuid;

use crate::clock::{ms, us};
use crate::nodes::{self, A, B, Nodes, W};
use crate::rng::SimRng;
use crate::setup::Setup;
use crate::slow_faults::Impairment;

const WITHIN_A_SITE: Duration = us(100);
const BETWEEN_SITES: Duration = ms(1);
const JITTER: Duration = us(20);
const DUPLICATE_DELAY_MAX: Duration = ms(1000);

#[derive(Clone, Debug)]
pub struct Envelope {
    pub from: NodeId,
    pub to: NodeId,
    pub message: Message,
    /// The sender's ledger ID. A real node of another ledger would refuse the connection, so the
    /// packet is not delivered to one.
    pub ledger: Uuid,
}

impl Envelope {
    fn packet(&self) -> Option<&Packet> {
        if let Message::Replication(packet) = &self.message { Some(packet) } else { None }
    }

    /// One envelope for each Raft message in this one, straight from its author to each receiver.
    /// It is empty if this one cannot be divided.
    pub fn parts(&self) -> Vec<Self> {
        let parts = self.packet().map(|it| it.parts(self.from, self.to)).unwrap_or_default();
        let seal = |(from, to, part)| Self {
            from,
            to,
            message: Message::Replication(Box::new(part)),
            ..*self
        };
        parts.into_iter().map(seal).collect()
    }

    pub fn is_forwarded(&self) -> bool {
        self.packet().is_some_and(Packet::is_forwarded)
    }

    pub fn kind(&self) -> Option<PacketKind> {
        self.packet().map(Packet::kind)
    }

    pub fn raft_message(&self) -> Option<&replication::simulation::Message> {
        Some(&self.packet()?.message()?.message)
    }

    pub fn assertion(&self) -> Option<Assertion> {
        Some(self.packet()?.assertion()?.1)
    }

    pub fn last_entry(&self) -> Option<LogId> {
        self.packet()?.last_entry()
    }

    pub fn partition(&self) -> Option<PartitionId> {
        Some(PartitionId(self.packet()?.group()?.0))
    }

    pub fn goes(&self, from: Nodes, to: Nodes) -> bool {
        from.has(self.from) && to.has(self.to)
    }

    /// Returns the version of the sender's topology.
    pub fn version(&self) -> u64 {
        self.packet().map_or(0, Packet::version)
    }

    /// Returns the number of the grant that the packet carries.
    pub fn grant_number(&self) -> u64 {
        self.packet().map_or(0, |packet| packet.grant().number)
    }

    pub fn holder(&self) -> Option<Site> {
        self.packet()?.grant().holder()
    }
}

/// The state of the link from one machine to another, in that direction only.
#[derive(Clone, Copy, Debug, Default)]
pub struct Link {
    pub cut: bool,
    pub loss_percent: u32,
    /// Each packet takes this much longer, and they keep their order.
    pub detour: Duration,
    /// Each packet is delayed by up to this much, which also reorders packets.
    pub lag: Duration,
    /// The percentage of packets that arrive a second time, up to a second later.
    pub duplicate_percent: u32,
    pub impairment: Option<Impairment>,
}

pub type Filter = Box<dyn Fn(&Envelope) -> bool>;

pub struct Network {
    nodes: Nodes,
    pub to_witness: Duration,
    /// Indexed by sender and then receiver: the link, and when the last packet sent on it arrives.
    links: Vec<Vec<(Link, Time)>>,
    /// For each packet in flight: when it arrives, its sequence number, and its key in `in_flight`.
    arrivals: BinaryHeap<Reverse<(Time, u64, usize)>>,
    in_flight: Slab<Envelope>,
    /// For each refused connection: when the dialler finds out, the peer, and the dialler.
    refusals: BinaryHeap<Reverse<(Time, NodeId, NodeId)>>,
    /// For site A, site B and the witness: until when its capped links are in use.
    busy_until: [Time; 3],
    /// The bytes that capped links have carried out of site A.
    bytes_across: u64,
    count: u64,
    last_straggler: Time,
    pub hold: Option<Filter>,
    held: Vec<Envelope>,
}

impl Network {
    pub fn new(setup: &Setup) -> Self {
        let machines = setup.possible_nodes.count();
        Self {
            nodes: setup.possible_nodes,
            to_witness: setup.to_witness,
            links: vec![vec![Default::default(); machines]; machines],
            arrivals: BinaryHeap::new(),
            in_flight: Slab::new(),
            refusals: BinaryHeap::new(),
            busy_until: Default::default(),
            bytes_across: 0,
            count: 0,
            last_straggler: Time::ZERO,
            hold: None,
            held: Vec::new(),
        }
    }

    pub fn send(&mut self, now: Time, envelope: Envelope, rng: &mut SimRng) {
        let Envelope { from, to, .. } = envelope;
        let (link, delay) = (self.link(from, to), self.delay(from, to));
        if link.cut {
            return;
        }
        // A faulty link may also treat each part differently, which sets the groups apart.
        let divides = (link.loss_percent > 0 || !link.lag.is_zero()) && rng.percent(50);
        let parts = if divides || self.hold.is_some() { envelope.parts() } else { Vec::new() };
        let is_held = |it: &Envelope| self.hold.as_ref().is_some_and(|hold| hold(it));
        if divides && !parts.is_empty() || parts.iter().any(is_held) {
            return parts.into_iter().for_each(|part| self.send(now, part, rng));
        }
        if rng.percent(link.loss_percent) {
            return;
        }
        if parts.is_empty() && is_held(&envelope) {
            return self.held.push(envelope);
        }
        let size = || {
            let bytes = postcard::to_stdvec(&envelope.message).expect("it can be encoded").len();
            self.bytes_across += if A.has(from) { bytes as u64 } else { 0 };
            bytes
        };
        let busy_until =
            &mut self.busy_until[usize::from(B.has(from)) + 2 * usize::from(W.has(from))];
        let impaired = |it: Impairment| it.delay(now, size, busy_until, rng);
        let Some(extra) = link.impairment.map_or(Some(Duration::ZERO), impaired) else { return };
        let last = &mut self.links[nodes::index(from)][nodes::index(to)].1;
        *last = (now + delay + link.detour + extra + rng.up_to(JITTER)).max(*last);
        let arrives = *last;
        if rng.percent(link.duplicate_percent) {
            self.launch_late(arrives + rng.up_to(DUPLICATE_DELAY_MAX), envelope.clone());
        }
        if link.lag.is_zero() {
            self.launch(arrives, envelope);
        } else {
            self.launch_late(arrives + rng.up_to(link.lag), envelope);
        }
    }

    pub fn bytes_across(&self) -> u64 {
        self.bytes_across
    }

    pub fn due(&self) -> Time {
        self.arrivals.peek().map_or(Time::MAX, |&Reverse((arrives, ..))| arrives)
    }

    /// Takes the next packet to arrive. Returns `None` if its link was cut while it was on its way.
    pub fn arrive(&mut self) -> Option<Envelope> {
        let Reverse((.., place)) = self.arrivals.pop()?;
        Some(self.in_flight.remove(place))
            .filter(|envelope| !self.link(envelope.from, envelope.to).cut)
    }

    /// Tells `dialler` that `peer` has refused a connection. That takes three crossings of their
    /// link, for the end of the old connection, the new one and its refusal, and then `late` more.
    pub fn refuse(
        &mut self,
        now: Time,
        (peer, dialler): (NodeId, NodeId),
        late: Duration,
        rng: &mut SimRng,
    ) {
        let link = self.link(peer, dialler);
        if self.connects(peer, dialler) && !rng.percent(link.loss_percent) {
            let arrives = now + 3 * self.delay(peer, dialler) + rng.up_to(JITTER + link.lag) + late;
            self.last_straggler = self.last_straggler.max(arrives);
            self.refusals.push(Reverse((arrives, peer, dialler)));
        }
    }

    pub fn refusal_due(&self) -> Time {
        self.refusals.peek().map_or(Time::MAX, |&Reverse((arrives, ..))| arrives)
    }

    /// Takes the next refusal to arrive, as the peer and the dialler.
    pub fn take_refusal(&mut self) -> Option<(NodeId, NodeId)> {
        self.refusals.pop().map(|Reverse((_, peer, dialler))| (peer, dialler))
    }

    /// Holds back the packets that match and are already on their way.
    pub fn hold_in_flight(&mut self, which: impl Fn(&Envelope) -> bool) {
        for Reverse((arrives, _, place)) in
            std::mem::take(&mut self.arrivals).into_sorted_vec().into_iter().rev()
        {
            let envelope = self.in_flight.remove(place);
            let parts = Some(envelope.parts()).filter(|it| !it.is_empty());
            for part in parts.unwrap_or(vec![envelope]) {
                if which(&part) {
                    self.held.push(part);
                } else {
                    self.launch(arrives, part);
                }
            }
        }
    }

    pub fn is_holding_a_packet(&self) -> bool {
        !self.held.is_empty()
    }

    /// Delivers the held packets that match, and returns how many there were.
    pub fn release(&mut self, now: Time, which: impl Fn(&Envelope) -> bool) -> usize {
        let released: Vec<_> = self.held.extract_if(.., |envelope| which(envelope)).collect();
        released.into_iter().map(|envelope| self.launch(now, envelope)).count()
    }

    /// Whether a delayed or duplicated packet is still on its way.
    pub fn has_stragglers(&self, now: Time) -> bool {
        now <= self.last_straggler
    }

    pub fn link(&self, from: NodeId, to: NodeId) -> Link {
        self.links[nodes::index(from)][nodes::index(to)].0
    }

    pub fn change(&mut self, from: Nodes, to: Nodes, change: impl Fn(&mut Link)) {
        for sender in (from & self.nodes).iter() {
            for receiver in (to & self.nodes).iter() {
                change(&mut self.links[nodes::index(sender)][nodes::index(receiver)].0);
            }
        }
    }

    pub fn connects(&self, one: NodeId, other: NodeId) -> bool {
        !self.link(one, other).cut && !self.link(other, one).cut
    }

    /// Whether nothing at all can pass between the sites.
    pub fn sites_are_cut(&self) -> bool {
        let cut = |a, b| self.link(a, b).cut && self.link(b, a).cut;
        (A & self.nodes).iter().all(|a| (B & self.nodes).iter().all(|b| cut(a, b)))
    }

    fn delay(&self, from: NodeId, to: NodeId) -> Duration {
        if W.has(from) || W.has(to) {
            self.to_witness
        } else if A.has(from) == A.has(to) {
            WITHIN_A_SITE
        } else {
            BETWEEN_SITES
        }
    }

    fn launch_late(&mut self, arrives: Time, envelope: Envelope) {
        self.last_straggler = self.last_straggler.max(arrives);
        self.launch(arrives, envelope);
    }

    fn launch(&mut self, arrives: Time, envelope: Envelope) {
        self.count += 1;
        self.arrivals.push(Reverse((arrives, self.count, self.in_flight.insert(envelope))));
    }
}
