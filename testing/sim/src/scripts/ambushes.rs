//! Chance, aimed at the one-round commit.
//!
//! Its bugs have needed one channel that lags behind the others, and a leader that is deposed
//! without knowing. Faults that strike whole machines and links almost never bring that about, so
//! here nothing else is drawn.

use std::collections::BTreeSet;

use ledger::PartitionId;
use replication::simulation::PacketKind;

use super::scripts;
use super::stage::{append, delivery};
use crate::dice::ms;
use crate::network::Envelope;
use crate::nodes::*;
use crate::trace::say;
use crate::world::World;

scripts![channels_lag_while_leaders_are_deposed_in_secret];

const MOVES: usize = 60;

/// What is held back.
#[derive(Clone, Debug, Default)]
struct Ambush {
    channels: BTreeSet<(PartitionId, PartitionId)>,
    /// It goes on leading, and hears nothing of what commits.
    deaf: Nodes,
    /// It goes on leading, and what it logs stays with it.
    stalled: Nodes,
    /// Nobody hears from it whom it leads.
    quiet: Nodes,
}

#[derive(Clone, Copy)]
enum Move {
    Lag,
    Deafen,
    Stall,
    Depose,
    Relent,
    Clear,
}

fn channels_lag_while_leaders_are_deposed_in_secret(world: &mut World) {
    world.clients.workload.operator.percent = world.dice.pick(&[0, 10, 30]);
    world.setup.request_gap = ms(2);
    let mut ambush = Ambush::default();
    for _ in 0..MOVES {
        ambush.make_a_move(world);
        say!(world, Story, "HOLD {ambush:?}");
        let held = ambush.clone();
        world.hold(move |packet| held.holds(packet));
        world.release(|packet| !ambush.holds(packet));
        world.wait(2..=30);
    }
    world.resume();
}

impl Ambush {
    fn make_a_move(&mut self, world: &mut World) {
        use Move::*;
        let partitions: Vec<_> = world.partitions().collect();
        let [partition, other] = [(); 2].map(|()| world.dice.pick(&partitions));
        let leader = Nodes::from_iter(world.leader(partition));
        match world.dice.weighted(&[
            (4, Lag),
            (1, Deafen),
            (2, Stall),
            (3, Depose),
            (3, Relent),
            (2, Clear),
        ]) {
            Lag => _ = self.channels.insert((other, partition)),
            Deafen => self.deaf = leader,
            Stall => self.stalled = leader,
            Depose => {
                let heirs: Vec<_> =
                    ((world.usual_voters(partition) & DATA) - leader).iter().collect();
                let heir = Nodes::from(world.dice.pick(&heirs));
                (self.deaf, self.quiet) =
                    (leader, if world.dice.percent(50) { heir } else { Nodes::default() });
                world.campaign(heir, partition);
            }
            Relent => self.channels.retain(|_| world.dice.percent(50)),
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
