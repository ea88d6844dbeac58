//! Random faults that wait for an event, and then strike the nodes that took part in it.
//!
//! Most races are open for about a millisecond, between two particular nodes. A fault at a random
//! time and place almost never falls there. So this move causes an event such as a vote, waits
//! until it happens, and only then draws its faults. It often goes on to a second event while the
//! first faults still last.

use std::time::Duration;

use ledger::PartitionId;
use replication::NodeId;
use replication::simulation::{Assertion, PacketKind};
use strum::{EnumIter, IntoEnumIterator};

use crate::audit::group;
use crate::dice::ms;
use crate::network::Envelope;
use crate::nodes::{A, ALL, B, DATA, Nodes, W, name};
use crate::trace::say;
use crate::world::World;

const EVENTS_MAX: usize = 3;
/// Long enough for a failure to be detected and acted on.
const PATIENCE: Duration = ms(400);

#[derive(Clone, Copy, Debug, EnumIter, Eq, PartialEq)]
pub enum Event {
    Candidacy,
    Vote,
    Election,
    Acknowledgement,
    /// The witness tells a node of a new grant.
    Grant,
    Admission,
    /// A write to the log begins.
    Write,
    /// A replica begins to copy a peer's checkpoint.
    Fetch,
    /// A transfer is answered before its credit is in the log.
    EarlyAnswer,
}

/// Who took part in an event. The peer is the other end of a message or a copy, or else the node
/// itself.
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
enum Strike {
    Restart,
    BadDisk,
    Kill,
    HangDisk,
    Pause,
    HoldOutgoing,
    HoldIncoming,
    /// Another replica campaigns.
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
    /// No failure is detected.
    AllButPings,
    /// For a while the receiver goes on working, with old news of everyone.
    Pings,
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
            say!(self, Story, "{event:?} at {}", name(node));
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
                && envelope.epoch() > self.view(to).grant.epoch =>
            {
                Event::Grant
            }
            _ => return,
        };
        self.note_event(event, from, to, envelope.partition());
    }

    pub fn strike_after_events(&mut self) {
        // A fetch is listed twice, since its cause works only under some of the bounds that a run
        // may draw.
        let (events, mut holds): (Vec<_>, _) =
            (Event::iter().chain([Event::Fetch]).collect(), Vec::new());
        if self.dice.percent(50) {
            self.mend();
            self.start(ALL);
        }
        for _ in 0..self.dice.within(1..=EVENTS_MAX) {
            let event = self.dice.pick(&events);
            self.provoke(event);
            self.trigger = Trigger::Awaiting(event);
            self.run_until(PATIENCE, |world| matches!(world.trigger, Trigger::Fired(_)));
            let Trigger::Fired(parties) = std::mem::take(&mut self.trigger) else { break };
            if event == Event::Fetch && self.dice.percent(70) {
                self.strike_during_fetch(parties, &mut holds);
                continue;
            }
            for _ in 0..self.dice.within(1..=4) {
                let strike = self.dice.pick(&Strike::iter().collect::<Vec<_>>());
                self.strike(strike, parties, &mut holds);
            }
            let longest = self.dice.pick(&[0, 5, 50]);
            self.wait(0..=longest);
        }
        while !holds.is_empty() {
            self.wait(0..=60);
            holds.swap_remove(self.dice.within(0..holds.len()));
            self.hold_only(&holds);
        }
    }

    /// Does something that tends to bring the event about. The load brings the others.
    fn provoke(&mut self, event: Event) {
        let partition = self.any_partition();
        let (replica, leader) =
            (self.any_of(self.holders(partition)), Nodes::from_iter(self.leader(partition)));
        match event {
            Event::Candidacy | Event::Vote | Event::Election if self.dice.percent(70) => {
                self.campaign(replica, partition)
            }
            Event::Candidacy | Event::Vote | Event::Election => self.restart(leader),
            Event::Grant if self.dice.percent(50) => self.cut(A, B),
            Event::Grant => {
                let site = self.dice.pick(&[A, B]);
                self.cut(site, ALL - site);
            }
            Event::Admission => {
                let node = self.any_of(ALL);
                self.restart(node);
            }
            Event::Fetch => {
                // The others go on keeping their logs for a second one that stays down.
                let second = self.any_of(self.holders(partition));
                self.kill(replica | second);
                self.wait(100..=400);
                // A start drops the log before the checkpoint, so this leader's log is now shorter
                // than the others.
                if self.dice.percent(70) {
                    self.restart(leader);
                    self.wait(50..=100);
                    leader.iter().for_each(|node| self.campaign(node.into(), partition));
                    self.wait(10..=20);
                }
                self.start(replica);
            }
            Event::Acknowledgement | Event::Write | Event::EarlyAnswer => {}
        }
    }

    /// Makes the copy outlast a fault. If the log then catches up by itself, the two end at about
    /// the same time.
    fn strike_during_fetch(&mut self, parties: Parties, holds: &mut Vec<Hold>) {
        let (Parties { node, peer, partition: Some(partition) }, now) = (parties, self.now) else {
            return;
        };
        let copied = self.machine(peer).disk.contents.checkpoint_index(group(partition));
        self.machine_mut(node).disk.end_fetch_at(now + PATIENCE);
        let any = self.dice.pick(&Strike::iter().collect::<Vec<_>>());
        let strike = self.dice.pick(&[any, Strike::Rival, Strike::Rival]);
        self.strike(strike, parties, holds);
        let margin = self.dice.pick(&[0, 0, 3]);
        self.run_until(PATIENCE, |world| {
            world.replica(node, partition).is_some_and(|it| it.last.index + margin >= copied)
        });
        let longest = self.dice.pick(&[ms(0), ms(0), ms(3)]);
        let ends = self.now + self.dice.up_to(longest);
        self.machine_mut(node).disk.end_fetch_at(ends);
    }

    fn strike(
        &mut self,
        strike: Strike,
        Parties { node, peer, partition }: Parties,
        holds: &mut Vec<Hold>,
    ) {
        let partition = partition.unwrap_or_else(|| self.any_partition());
        let leader = self.leader(partition).unwrap_or(peer);
        let victim = self.dice.pick(&[node, node, peer, leader]);
        let (one, span) = (Nodes::from(victim), self.dice.millis(5..=150));
        let some = Nodes(self.dice.nonce());
        let others = self.dice.pick(&[ALL, some]) & self.setup.nodes;
        let traffic = self.dice.weighted(&[
            (1, Traffic::All),
            (2, Traffic::AllButPings),
            (1, Traffic::Pings),
        ]);
        match strike {
            Strike::Restart => self.restart(one),
            Strike::BadDisk => self.restart_on_any_disk(one),
            Strike::Kill => self.kill(one),
            Strike::HangDisk => self.hang_disk(victim, span),
            Strike::Pause => self.pause(one, span),
            Strike::HoldOutgoing => {
                holds.push(Hold { from: one, to: others, traffic });
                self.hold_only(holds);
            }
            Strike::HoldIncoming => {
                holds.push(Hold { from: others, to: one, traffic });
                self.hold_only(holds);
            }
            Strike::Rival => {
                let rival = self.any_of((self.holders(partition) & DATA) - leader.into());
                self.campaign(rival, partition);
            }
        }
    }

    /// Holds these packets back, even if they are on their way, and delivers all others that are
    /// held.
    fn hold_only(&mut self, holds: &[Hold]) {
        say!(self, Story, "HOLD {holds:?}");
        let holds = holds.to_vec();
        let is_held = move |packet: &Envelope| {
            let is_ping = packet.kind() == Some(PacketKind::Heartbeat);
            holds.iter().filter(|hold| packet.goes(hold.from, hold.to)).any(|hold| {
                match hold.traffic {
                    Traffic::All => true,
                    Traffic::AllButPings => !is_ping,
                    Traffic::Pings => is_ping,
                }
            })
        };
        self.hold(is_held.clone());
        self.network.hold_in_flight(&is_held);
        self.release(|packet| !is_held(packet));
    }

    fn any_partition(&mut self) -> PartitionId {
        PartitionId(self.dice.within(0..self.setup.placement.partitions.get()))
    }

    fn any_of(&mut self, nodes: Nodes) -> Nodes {
        self.dice.pick(&(nodes & self.setup.nodes).iter().collect::<Vec<_>>()).into()
    }
}
