//! Scripts in which nothing is dead, but machines or disks are very slow.

use std::time::Duration;

use super::scripts;
use crate::clock::ms;
use crate::failure::check;
use crate::nodes::*;
use crate::world::World;

scripts![
    twelve_starved_machines_answer_most_reads,
    twelve_starved_machines_decide_most_transfers_at_the_first_attempt,
    epochs_that_outlast_their_calls_are_reported,
];

/// Each epoch takes two hops between machines, which is now more than 100 ms. If the leaders started
/// epochs faster than that, a call would wait behind more of them than its deadline allows.
fn twelve_starved_machines_answer_most_reads(world: &mut World) {
    starve(world, ms(4000));
    let mut reads = Vec::new();
    for _ in 0..40 {
        let gateway = world.any_gateway().expect("every node is running");
        reads.push(world.read(gateway.into()));
        starve(world, ms(50));
    }
    starve(world, world.setup.tuning.call_deadline);
    let answered = reads.iter().filter(|&&read| world.is_answered(read)).count();
    check!(answered >= 20, "only {answered} of 40 reads were answered by the starved machines");
}

fn twelve_starved_machines_decide_most_transfers_at_the_first_attempt(world: &mut World) {
    starve(world, ms(2000));
    let mut calls = Vec::new();
    for _ in 0..40 {
        let gateway = world.any_gateway().expect("every node is running");
        calls.push(world.pay(gateway.into()));
        starve(world, ms(50));
    }
    starve(world, world.setup.tuning.call_deadline);
    let answered = calls.iter().filter(|&&call| world.is_answered(call)).count();
    check!(answered >= 20, "only {answered} of 40 transfers were decided by the starved machines");
}

/// For this long, each data node gets a core for a millisecond at a time, and then waits up to 200 ms
/// for the next.
fn starve(world: &mut World, span: Duration) {
    let end = world.now + span;
    while world.now < end {
        for node in (DATA & world.running()).iter() {
            let (now, wait) = (world.now, world.rng.up_to(ms(200)));
            let process = world.machine_mut(node).process.as_mut().expect("it is running");
            if process.paused_until < now {
                process.paused_until = now + wait;
            }
        }
        world.run(ms(1));
    }
}

/// No site is better than the other, so nothing can be done but to say so.
fn epochs_that_outlast_their_calls_are_reported(world: &mut World) {
    slow_disks(world, DATA, ms(950));
    world.expect("b2 says that it is not ready, and why", |world| {
        let status = world.node(B2.id()).expect("it is running").status();
        !status.is_ready() && status.waiting_for.iter().any(|it| it.contains("their deadline"))
    });
}

fn slow_disks(world: &mut World, nodes: Nodes, sync: Duration) {
    for node in (nodes & world.setup.nodes).iter() {
        world.slow_disk(node, sync);
        world.machine_mut(node).disk.is_steady = true;
    }
}
