//! Scripts about a leader's check of its time against a clock that was read after the call arrived.

use node::Message;

use super::degraded::lose_site_b;
use super::duplicates::{quiesce_and_take_snapshot, revert};
use super::scripts;
use super::wide_quorums::{let_the_sides_meet, pay_at_a_reverted_leader};
use crate::clock::ms;
use crate::failure::check;
use crate::nodes::*;
use crate::world::World;

scripts![
    leader_that_is_reverted_with_its_wall_clock_gives_no_early_time: ProductionRoles,
    leader_that_is_reverted_with_its_wall_clock_beside_a_dead_machine_gives_no_early_time: ProductionRoles,
    jump_of_both_clocks_of_one_peer_delays_no_transfer: ProductionRoles,
    jump_of_both_clocks_of_the_only_peer_causes_no_pause: ProductionRoles,
    leader_sends_no_probe_until_the_rules_are_switched: FirstRules,
];

/// Nothing on a1 shows that time has passed.
fn leader_that_is_reverted_with_its_wall_clock_gives_no_early_time(world: &mut World) {
    pay_at_a_reverted_leader(world, 750..=750, |world| {
        let now = world.now;
        world.machine_mut(A1.id()).wall_clock.set(now, -750, 100);
    });
}

/// a1 has a reading of that machine's clock, which seems fresh and is never renewed.
fn leader_that_is_reverted_with_its_wall_clock_beside_a_dead_machine_gives_no_early_time(
    world: &mut World,
) {
    let snapshot = quiesce_and_take_snapshot(world, A1);
    let (dead, lost) = (world.rng.pick(&[A2, A3, B1, B3]), world.rng.millis(100..=750));
    world.cut(ALL, ALL);
    world.kill(dead);
    world.run(lost);
    revert(world, snapshot);
    let now = world.now;
    world.machine_mut(A1.id()).wall_clock.set(now, -(lost.as_millis() as i64), 100);
    world.repair_links();
    world.pay_until_settled(A1);
    let_the_sides_meet(world);
}

fn jump_of_both_clocks_of_one_peer_delays_no_transfer(world: &mut World) {
    world.quiesce();
    let peer = world.rng.pick(&[A2, A3, B1]);
    jump_both_clocks(world, peer);
    expect_prompt_transfers(world, 20);
}

/// No clock is left to agree with a1's.
fn jump_of_both_clocks_of_the_only_peer_causes_no_pause(world: &mut World) {
    lose_site_b(world);
    world.kill(A3);
    world.wait_about_a_second();
    world.quiesce_among_the_running();
    jump_both_clocks(world, A2);
    expect_prompt_transfers(world, 100);
}

/// Nothing waits for the answers yet, so each probe would stay open for ever.
fn leader_sends_no_probe_until_the_rules_are_switched(world: &mut World) {
    world.network.hold =
        Some(Box::new(|it| matches!(it.message, Message::Clock(_)) && it.goes(DATA, DATA)));
    world.pay_until_settled(A1);
    world.network.hold = None;
    let probes = world.network.release(world.now, |_| true);
    check!(probes == 0, "{probes} probes were sent under rules {}", world.rules());
}

fn jump_both_clocks(world: &mut World, node: Nodes) {
    world.jump_clock(node.id(), ms(500));
    world.set_wall_clock(node.id(), 500, 100);
}

/// The simulated disk adds up to 50 ms to some lookups of an ID.
fn expect_prompt_transfers(world: &mut World, within_ms: u64) {
    for _ in 0..30 {
        let began = world.now;
        world.pay_until_settled(A1);
        let took = world.now - began;
        check!(took <= ms(within_ms + 50), "a transfer has taken {took:?}");
    }
}
