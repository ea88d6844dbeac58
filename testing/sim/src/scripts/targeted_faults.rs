//! Random faults that are aimed at early acknowledgement.
//!
//! The bugs in that path have needed one channel that lags behind the others, and a leader that has
//! been deposed without knowing it. Faults of whole machines and links almost never produce that
//! state, so this script injects nothing else.

use std::collections::BTreeSet;

use ledger::PartitionId;
use replication::simulation::PacketKind;

use super::helpers::{append, delivery};
use super::scripts;
use crate::clock::ms;
use crate::network::Envelope;
use crate::nodes::*;
use crate::trace::say;
use crate::world::World;

scripts![channels_lag_while_leaders_are_deposed_without_knowing];

const ACTIONS: usize = 60;

/// Which packets are being held back.
#[derive(Clone, Debug, Default)]
struct Holds {
    channels: BTreeSet<(PartitionId, PartitionId)>,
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
    ReleaseSomeChannels,
    Clear,
}

fn channels_lag_while_leaders_are_deposed_without_knowing(world: &mut World) {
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
            (3, ReleaseSomeChannels),
            (2, Clear),
        ]) {
            Lag => _ = self.channels.insert((other, partition)),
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
            ReleaseSomeChannels => self.channels.retain(|_| world.rng.percent(50)),
            Clear => *self = Self::default(),
        }
    }

    fn holds(&self, packet: &Envelope) -> bool {
        self.channels.iter().any(|&(from, to)| delivery(packet, from, to))
            || packet.goes(ALL, self.deaf) && packet.kind().is_some()
            || append(packet, self.stalled, ALL)
            || packet.goes(self.quiet, ALL) && packet.kind() == Some(PacketKind::Heartbeat)
    }
}
