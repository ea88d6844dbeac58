//! Random faults that wait for an event, and are then injected into the nodes that took part in it.
//!
//! Most races last about a millisecond, between two particular nodes, and a fault at a random time
//! and place almost never hits one. This module therefore provokes an event such as a vote, waits
//! until it happens, and only then draws its faults. It often goes on to a second event while the
//! first faults still last.

use std::time::Duration;

use ledger::PartitionId;
use replication::NodeId;
use replication::simulation::{Assertion, PacketKind};
use strum::{EnumIter, IntoEnumIterator};

use crate::clock::ms;
use crate::invariants::group;
use crate::network::Envelope;
use crate::nodes::{A, ALL, B, DATA, Nodes, W, name};
use crate::trace::say;
use crate::world::World;

const EVENTS_MAX: usize = 3;
/// Long enough for a failure to be detected and acted on.
const TIMEOUT: Duration = ms(400);

#[derive(Clone, Copy, Debug, EnumIter, Eq, PartialEq)]
pub enum Event {
    Candidacy,
    Vote,
    Election,
    Acknowledgement,
    /// The witness tells a node of a new grant.
    Grant,
    RestartRecoveryEnds,
    /// A write to the log begins.
    Write,
    /// A replica begins to copy a peer's checkpoint.
    Fetch,
    /// A transfer is answered before its epoch is stable.
    UnstableAnswer,
}

/// The nodes that took part in an event. The peer is the other end of a message or a state
/// transfer. For other events it is the node itself.
#[derive(Clone, Copy)]
pub struct Parties {
    node: NodeId,
    peer: NodeId,
    partition: Option<PartitionId>,
}

#[derive(Clone, Copy, Default)]
pub enum Trigger {
    #[default]
    Idle,
    Awaiting(Event),
    Fired(Parties),
}

#[derive(Clone, Copy, EnumIter)]
enum TriggeredFault {
    Restart,
    BadDisk,
    Kill,
    HangDisk,
    Pause,
    HoldOutgoing,
    HoldIncoming,
    /// Another replica starts an election.
    Rival,
}

/// Packets that are held back in one direction.
#[derive(Clone, Copy, Debug)]
struct Hold {
    from: Nodes,
    to: Nodes,
    traffic: Traffic,
}

#[derive(Clone, Copy, Debug)]
enum Traffic {
    All,
    /// Heartbeats still arrive, so no failure is detected.
    AllButHeartbeats,
    /// The receiver keeps working for a while, with outdated knowledge of the sender.
    Heartbeats,
}

impl World<'_> {
    /// Fires the trigger if it awaits this event.
    pub fn note_event(
        &mut self,
        event: Event,
        node: NodeId,
        peer: NodeId,
        partition: Option<PartitionId>,
    ) {
        if matches!(self.trigger, Trigger::Awaiting(awaited) if awaited == event) {
            say!(self, Events, "{event:?} at {}", name(node));
            self.trigger = Trigger::Fired(Parties { node, peer, partition });
        }
    }

    pub fn note_sent(&mut self, envelope: &Envelope) {
        let &Envelope { from, to, .. } = envelope;
        let event = match envelope.assertion() {
            Some(Assertion::Candidacy) => Event::Candidacy,
            Some(Assertion::Vote) => Event::Vote,
            Some(Assertion::Acknowledgement(_)) => Event::Acknowledgement,
            _ if W.has(from)
                && self.running().has(to)
                && envelope.grant_number() > self.view(to).grant.number =>
            {
                Event::Grant
            }
            _ => return,
        };
        self.note_event(event, from, to, envelope.partition());
    }

    pub fn inject_after_events(&mut self) {
        // A fetch is listed twice, because provoking one succeeds only under some of the limits
        // that a run may draw.
        let (events, mut holds): (Vec<_>, _) =
            (Event::iter().chain([Event::Fetch]).collect(), Vec::new());
        if self.rng.percent(50) {
            self.repair_links();
            self.start(ALL);
        }
        for _ in 0..self.rng.within(1..=EVENTS_MAX) {
            let event = self.rng.pick(&events);
            self.provoke(event);
            self.trigger = Trigger::Awaiting(event);
            self.run_until(TIMEOUT, |world| matches!(world.trigger, Trigger::Fired(_)));
            let Trigger::Fired(parties) = std::mem::take(&mut self.trigger) else { break };
            if event == Event::Fetch && self.rng.percent(70) {
                self.inject_during_fetch(parties, &mut holds);
                continue;
            }
            for _ in 0..self.rng.within(1..=4) {
                let fault = self.rng.pick(&TriggeredFault::iter().collect::<Vec<_>>());
                self.inject_triggered(fault, parties, &mut holds);
            }
            let longest = self.rng.pick(&[0, 5, 50]);
            self.wait(0..=longest);
        }
        while !holds.is_empty() {
            self.wait(0..=60);
            holds.swap_remove(self.rng.within(0..holds.len()));
            self.hold_only(&holds);
        }
    }

    /// Does something that is likely to cause the event. The load alone causes acknowledgements,
    /// writes and answers.
    fn provoke(&mut self, event: Event) {
        let partition = self.any_partition();
        let (replica, leader) =
            (self.any_of(self.replicas_of(partition)), Nodes::from_iter(self.leader(partition)));
        match event {
            Event::Candidacy | Event::Vote | Event::Election if self.rng.percent(70) => {
                self.campaign(replica, partition)
            }
            Event::Candidacy | Event::Vote | Event::Election => self.restart(leader),
            Event::Grant if self.rng.percent(50) => self.cut(A, B),
            Event::Grant => {
                let site = self.rng.pick(&[A, B]);
                self.cut(site, ALL - site);
            }
            Event::RestartRecoveryEnds => {
                let node = self.any_of(ALL);
                self.restart(node);
            }
            Event::Fetch => {
                // A second replica stays down, so that the others keep retaining their logs for it.
                let second = self.any_of(self.replicas_of(partition));
                self.kill(replica | second);
                self.wait(100..=400);
                // A restart drops the part of the log that is before the checkpoint, so this
                // leader's log is now shorter than the others'.
                if self.rng.percent(70) {
                    self.restart(leader);
                    self.wait(50..=100);
                    leader.iter().for_each(|node| self.campaign(node.into(), partition));
                    self.wait(10..=20);
                }
                self.start(replica);
            }
            Event::Acknowledgement | Event::Write | Event::UnstableAnswer => {}
        }
    }

    /// Makes a state transfer last until after a fault. If the replica then catches up from the log
    /// instead, the transfer ends at about the same moment.
    fn inject_during_fetch(&mut self, parties: Parties, holds: &mut Vec<Hold>) {
        let (Parties { node, peer, partition: Some(partition) }, now) = (parties, self.now) else {
            return;
        };
        let copied = self.machine(peer).disk.contents.checkpoint_index(group(partition));
        self.machine_mut(node).disk.end_fetch_at(now + TIMEOUT);
        let any = self.rng.pick(&TriggeredFault::iter().collect::<Vec<_>>());
        let fault = self.rng.pick(&[any, TriggeredFault::Rival, TriggeredFault::Rival]);
        self.inject_triggered(fault, parties, holds);
        let margin = self.rng.pick(&[0, 0, 3]);
        self.run_until(TIMEOUT, |world| {
            world.replica(node, partition).is_some_and(|it| it.last.index + margin >= copied)
        });
        let longest = self.rng.pick(&[ms(0), ms(0), ms(3)]);
        let ends = self.now + self.rng.up_to(longest);
        self.machine_mut(node).disk.end_fetch_at(ends);
    }

    fn inject_triggered(
        &mut self,
        fault: TriggeredFault,
        Parties { node, peer, partition }: Parties,
        holds: &mut Vec<Hold>,
    ) {
        let partition = partition.unwrap_or_else(|| self.any_partition());
        let leader = self.leader(partition).unwrap_or(peer);
        let target = self.rng.pick(&[node, node, peer, leader]);
        let (one, span) = (Nodes::from(target), self.rng.millis(5..=150));
        let some = Nodes(self.rng.nonce());
        let others = self.rng.pick(&[ALL, some]) & self.setup.nodes;
        let traffic = self.rng.weighted(&[
            (1, Traffic::All),
            (2, Traffic::AllButHeartbeats),
            (1, Traffic::Heartbeats),
        ]);
        match fault {
            TriggeredFault::Restart => self.restart(one),
            TriggeredFault::BadDisk => self.restart_on_any_disk(one),
            TriggeredFault::Kill => self.kill_or_crash(one),
            TriggeredFault::HangDisk => self.hang_disk(target, span),
            TriggeredFault::Pause => self.pause(one, span),
            TriggeredFault::HoldOutgoing => {
                holds.push(Hold { from: one, to: others, traffic });
                self.hold_only(holds);
            }
            TriggeredFault::HoldIncoming => {
                holds.push(Hold { from: others, to: one, traffic });
                self.hold_only(holds);
            }
            TriggeredFault::Rival => {
                let rival = self.any_of((self.replicas_of(partition) & DATA) - leader.into());
                self.campaign(rival, partition);
            }
        }
    }

    /// Holds back these packets, including those that are already on their way, and delivers all
    /// other held packets.
    fn hold_only(&mut self, holds: &[Hold]) {
        say!(self, Events, "HOLD {holds:?}");
        let holds = holds.to_vec();
        let is_held = move |packet: &Envelope| {
            let is_heartbeat = packet.kind() == Some(PacketKind::Heartbeat);
            holds.iter().filter(|hold| packet.goes(hold.from, hold.to)).any(|hold| {
                match hold.traffic {
                    Traffic::All => true,
                    Traffic::AllButHeartbeats => !is_heartbeat,
                    Traffic::Heartbeats => is_heartbeat,
                }
            })
        };
        self.hold(is_held.clone());
        self.network.hold_in_flight(&is_held);
        self.release(|packet| !is_held(packet));
    }

    fn any_partition(&mut self) -> PartitionId {
        PartitionId(self.rng.within(0..self.setup.placement.partitions.get()))
    }

    fn any_of(&mut self, nodes: Nodes) -> Nodes {
        self.rng.pick(&(nodes & self.setup.nodes).iter().collect::<Vec<_>>()).into()
    }
}
