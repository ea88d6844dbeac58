//! The news of a node's answers outlives the process that heard it. It must never make a node that was
//! not reverted stop.

use meridian_replication::{Address, Change, NodeId, Site};

use crate::SECOND;
use crate::world::{Disk, MS, World};

/// b3 has stored that a3 answered the others, and is down.
fn store_the_answers_of_a3_at_b3(world: &mut World) {
    world.cut(&[3], &[6]);
    world.run(300 * MS);
    world.kill(&[6]);
    world.heal();
}

fn idle_world() -> World {
    let mut world = World::founded_as_in_production();
    world.proposing = false;
    world.run(300 * MS);
    world
}

fn replace_b2(world: &mut World) {
    world.kill(&[5]);
    world.run(SECOND);
    let address = Address { api: "b2:1".into(), peer: "b2:2".into() };
    let change = Change::Replace { name: "b2".into(), since: 0, address, stopped: Vec::new() };
    world.node(1).change_machines(&change).unwrap();
    world.run(100 * MS);
    assert!(change.is_made(world.node(3).topology()), "b2 is not replaced");
    world.start_replacement(5, 1);
    world.run(SECOND);
}

#[track_caller]
fn assert_b3_returns_and_a3_runs_on(world: &mut World) {
    world.start(&[6]);
    world.run(SECOND);
    assert_eq!(world.node(3).displaced(), None, "a3 was never reverted");
    assert!(world.node(6).is_alive(NodeId(3)));
}

/// b3 starts with a later topology than its disk has, so it never sees the replacement happen.
#[test]
fn a_stored_answer_to_a_machine_that_the_cluster_file_replaces_stops_nobody() {
    let mut world = idle_world();
    store_the_answers_of_a3_at_b3(&mut world);
    replace_b2(&mut world);
    assert_b3_returns_and_a3_runs_on(&mut world);
}

/// b3 stores the claim of a3's new process at once, beside the old one's answers to b2, which is down.
#[test]
fn a_stored_answer_of_an_earlier_process_does_not_stop_the_next() {
    let mut world = idle_world();
    world.kill(&[3, 5]);
    world.run(300 * MS);
    world.start(&[3]);
    world.run(20 * MS);
    world.kill(&[6]);
    assert_b3_returns_and_a3_runs_on(&mut world);
}

/// Only a3 and b3 have kept the replacement of b2. a3 runs throughout, and goes back to the old b2 when
/// it adopts the others' topology. b3 then reminds it of its answers to the new one.
#[test]
fn a_stored_answer_to_a_machine_of_a_lost_topology_stops_nobody() {
    const OTHERS: &[u8] = &[1, 2, 4, 5, 7];
    let mut world = idle_world();
    let earlier: Vec<Disk> = OTHERS.iter().map(|&it| world.machine(it).disk.clone()).collect();
    let first_topology = world.node(1).topology().clone();
    replace_b2(&mut world);
    store_the_answers_of_a3_at_b3(&mut world);

    world.kill(OTHERS);
    OTHERS.iter().zip(earlier).for_each(|(&node, disk)| world.machine(node).disk = disk);
    world.topology = (*first_topology).clone();
    world.cut(&[3], &[1, 2, 4, 5, 7, 8]);
    world.start_without_the_learners(OTHERS);
    world.run(3 * SECOND);
    world.add("a4", Site::A);
    world.run(3 * SECOND);
    world.heal();
    world.run(SECOND);
    assert_eq!(world.node(3).displaced(), None, "the old b2 has stopped a3");
    assert!(world.node(3).topology().has(NodeId(5), 0), "a3 still has the lost topology");

    world.topology = (*first_topology).clone();
    assert_b3_returns_and_a3_runs_on(&mut world);
}
