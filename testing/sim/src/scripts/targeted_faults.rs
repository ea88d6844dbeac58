//! Random faults that are aimed at the commit across partitions.
//!
//! A wrong answer would need a node on which one partition lags behind the others, or a leader that
//! has been deposed without knowing it. Faults of whole machines and links almost never produce
//! those states, so this script injects nothing else.

use std::collections::BTreeSet;

use ledger::PartitionId;
use replication::NodeId;
use replication::simulation::PacketKind;

use super::helpers::{append, delivery};
use super::scripts;
use crate::clock::ms;
use crate::network::Envelope;
use crate::nodes::*;
use crate::trace::say;
use crate::world::World;

scripts![partitions_lag_while_leaders_are_deposed_without_knowing];

const ACTIONS: usize = 60;

/// Which packets are being held back.
#[derive(Clone, Debug, Default)]
struct Holds {
    /// The messages from one partition to another, where they cross the network.
    streams: BTreeSet<(PartitionId, PartitionId)>,
    /// The appends to these replicas, which then take no part in their own node's execution.
    replicas: BTreeSet<(NodeId, PartitionId)>,
    /// A leader that receives no replication packets, so it does not learn what commits.
    deaf: Nodes,
    /// A leader whose appends reach nobody.
    stalled: Nodes,
    /// A node whose heartbeats reach nobody, so that others do not learn what it leads.
    quiet: Nodes,
}

#[derive(Clone, Copy)]
enum Action {
    Lag,
    Deafen,
    Stall,
    Depose,
    CatchUp,
    Clear,
}

fn partitions_lag_while_leaders_are_deposed_without_knowing(world: &mut World) {
    world.clients.workload.admin.percent = world.rng.pick(&[0, 10, 30]);
    world.setup.request_gap = ms(2);
    let mut holds = Holds::default();
    for _ in 0..ACTIONS {
        holds.change_at_random(world);
        say!(world, Events, "HOLD {holds:?}");
        let held = holds.clone();
        world.hold(move |packet| held.holds(packet));
        world.release(|packet| !holds.holds(packet));
        world.wait(2..=30);
    }
    world.resume();
}

impl Holds {
    fn change_at_random(&mut self, world: &mut World) {
        use Action::*;
        let partitions: Vec<_> = world.partitions().collect();
        let [partition, other] = [(); 2].map(|()| world.rng.pick(&partitions));
        let leader = Nodes::from_iter(world.leader(partition));
        match world.rng.weighted(&[
            (4, Lag),
            (1, Deafen),
            (2, Stall),
            (3, Depose),
            (3, CatchUp),
            (2, Clear),
        ]) {
            Lag => {
                self.streams.insert((other, partition));
                self.replicas.extend(world.any_gateway().map(|node| (node, other)));
            }
            Deafen => self.deaf = leader,
            Stall => self.stalled = leader,
            Depose => {
                let candidates: Vec<_> =
                    ((world.usual_voters(partition) & DATA) - leader).iter().collect();
                let new_leader = Nodes::from(world.rng.pick(&candidates));
                (self.deaf, self.quiet) =
                    (leader, if world.rng.percent(50) { new_leader } else { Nodes::default() });
                world.campaign(new_leader, partition);
            }
            CatchUp => {
                self.streams.retain(|_| world.rng.percent(50));
                self.replicas.retain(|_| world.rng.percent(50));
            }
            Clear => *self = Self::default(),
        }
    }

    fn holds(&self, packet: &Envelope) -> bool {
        self.streams.iter().any(|&(from, to)| delivery(packet, from, to))
            || append(packet, ALL, ALL)
                && packet.partition().is_some_and(|it| self.replicas.contains(&(packet.to, it)))
            || packet.goes(ALL, self.deaf) && packet.kind().is_some()
            || append(packet, self.stalled, ALL)
            || packet.goes(self.quiet, ALL) && packet.kind() == Some(PacketKind::Heartbeat)
    }
}
