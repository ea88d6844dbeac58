//! Scripts in which the ledger waits for absent nodes, and operators vouch for the disks of the others.
//!
//! The first ones must then resume. In the later ones the word is false or out of date, or silence is not all that the
//! ledger waits for, and it must go on waiting.

use super::damage::mount_volumes;
use super::degraded::lose_site_b;
use super::helpers::P0;
use super::lost_time::{freeze, freeze_the_only_site_and_the_witness_in_turn};
use super::scripts;
use crate::clock::ms;
use crate::failure::check;
use crate::faults::BadDisk;
use crate::nodes::*;
use crate::world::World;

scripts![
    vouch_ends_the_wait_for_a_site_that_died_while_the_witness_rebooted,
    vouch_ends_the_wait_for_a_site_that_died_while_the_witness_was_stopped,
    vouch_ends_the_wait_for_a_site_that_died_while_the_witness_was_frozen,
    vouch_ends_the_wait_for_the_witness_after_a_site_has_frozen,
    vouch_ends_the_wait_for_the_witness_after_a_site_has_rebooted,
    vouch_ends_the_wait_for_a_machine_after_three_voters_have_frozen: ProductionRoles,
    vouch_ends_the_wait_for_any_node_after_a_power_loss,
    vouch_ends_the_wait_of_a_lone_site_that_has_restarted_with_the_witness,
    vouch_ends_the_wait_of_a_lone_site_whose_machines_froze_in_turn,
    vouch_ends_the_wait_for_the_witnesss_lost_disk,
    started_witness_cannot_tell_a_dead_site_from_one_that_has_its_forgotten_grant,
    vouch_for_less_than_a_quorum_changes_nothing,
    vouch_does_not_outlive_a_start,
    vouch_does_not_outlive_a_freeze,
    vouch_does_not_override_a_held_grant,
    vouch_does_not_override_a_commit_that_a_replica_has_heard_of: ProductionRoles,
    vouch_does_not_override_a_commit_that_the_witness_has_stored: FullWitness,
    false_vouch_loses_nothing_whose_entry_the_witness_has,
    vouch_does_not_override_a_commit_that_only_the_witness_has_heard_of: ProductionRoles,
    vouch_does_not_cover_an_empty_disk,
    vouch_does_not_stand_in_for_the_witness_of_a_lone_site,
    false_vouch_loses_nothing_that_a_running_replica_has: ProductionRoles,
];

/// The ledger must wait, and name exactly these machines. It must serve once they are vouched for.
fn expect_a_wait_until_vouched_for(world: &mut World, nodes: Nodes) {
    world.wait_about_a_second();
    world.expect_refusal_at(DATA);
    let names = Vec::from_iter((nodes & world.running()).iter().map(name)).join(" ");
    for node in (DATA & world.running()).iter() {
        world.expect_reason(node.into(), &format!("`meridian vouch {names}`"));
    }
    world.vouch(nodes);
    world.expect_service();
}

/// The status must not advise a vouch, and one for every running node must change nothing.
fn expect_a_vouch_to_be_in_vain(world: &mut World) {
    world.wait_about_a_second();
    for node in (DATA & world.running()).iter() {
        let lines = world.node(node).expect("it is running").status().waiting_for;
        check!(lines.iter().all(|line| !line.contains("vouch")), "the status says {lines:?}");
    }
    world.vouch(ALL);
    world.expect_refusal_at(DATA);
}

fn either_site(world: &World) -> Nodes {
    if world.origin.1.is_multiple_of(2) { A } else { B }
}

fn lose_a_site_and_start_the_witness(world: &mut World) {
    world.wait_about_a_second();
    world.kill(either_site(world));
    world.wait(300..=400);
    world.start(W);
}

fn vouch_ends_the_wait_for_a_site_that_died_while_the_witness_rebooted(world: &mut World) {
    world.kill(W);
    lose_a_site_and_start_the_witness(world);
    expect_a_wait_until_vouched_for(world, W);
}

fn vouch_ends_the_wait_for_a_site_that_died_while_the_witness_was_stopped(world: &mut World) {
    world.stop(W);
    world.reach("the witness has stopped", |world| !world.running().has(W.id()));
    lose_a_site_and_start_the_witness(world);
    expect_a_wait_until_vouched_for(world, W);
}

fn vouch_ends_the_wait_for_a_site_that_died_while_the_witness_was_frozen(world: &mut World) {
    world.pause(W, ms(1800));
    world.wait(300..=400);
    world.kill(either_site(world));
    world.run(ms(1500));
    expect_a_wait_until_vouched_for(world, W);
}

fn vouch_ends_the_wait_for_the_witness_after_a_site_has_frozen(world: &mut World) {
    let site = either_site(world);
    world.kill(W);
    world.wait_about_a_second();
    freeze(world, site, 1500);
    expect_a_wait_until_vouched_for(world, site);
}

fn vouch_ends_the_wait_for_the_witness_after_a_site_has_rebooted(world: &mut World) {
    let site = either_site(world);
    world.kill(W);
    world.wait_about_a_second();
    world.restart(site);
    expect_a_wait_until_vouched_for(world, site);
}

/// They are a quorum that may have been reverted, and b3 may have the last copy of what it had committed.
fn vouch_ends_the_wait_for_a_machine_after_three_voters_have_frozen(world: &mut World) {
    world.kill(B3);
    world.wait_about_a_second();
    freeze(world, A1 | A2 | W, 1500);
    expect_a_wait_until_vouched_for(world, A1 | A2 | W);
}

fn vouch_ends_the_wait_for_any_node_after_a_power_loss(world: &mut World) {
    let absent = world.rng.pick(&[A1, A2, A3, B1, B3, W]);
    world.request(20);
    world.wait(0..=10);
    world.kill(ALL);
    world.start_one_by_one(ALL - absent);
    expect_a_wait_until_vouched_for(world, ALL);
}

fn vouch_ends_the_wait_of_a_lone_site_that_has_restarted_with_the_witness(world: &mut World) {
    lose_site_b(world);
    world.kill(A | W);
    let started = world.rng.pick(&[A | W, (A | W) - A1, (A | W) - A3]);
    world.start(started);
    expect_a_wait_until_vouched_for(world, started);
}

/// Each has lost time against a peer, so they all begin again.
fn vouch_ends_the_wait_of_a_lone_site_whose_machines_froze_in_turn(world: &mut World) {
    freeze_the_only_site_and_the_witness_in_turn(world);
    world.expect_reason(A1, "`meridian vouch ");
    world.vouch(ALL);
    world.expect_service();
}

/// Site B's own logs show that it has not served alone.
fn vouch_ends_the_wait_for_the_witnesss_lost_disk(world: &mut World) {
    world.kill(B | W);
    world.swap_disk(W.id(), BadDisk::Empty);
    world.wait_about_a_second();
    world.start(ALL);
    expect_a_wait_until_vouched_for(world, B);
}

/// Site A and the witness see just what they do in the first script. Only an operator can tell the two apart.
fn started_witness_cannot_tell_a_dead_site_from_one_that_has_its_forgotten_grant(
    world: &mut World,
) {
    world.cut(A, W);
    world.back_up();
    world.wait_about_a_second();
    world.cut(A, B);
    world.expect_voters(B);
    world.pay_until_settled(B1);
    world.swap_disk(W.id(), BadDisk::Old);
    world.cut(B, W);
    world.wait(300..=400);
    world.reconnect(A, W);
    world.start(W);
    world.expect_refusal_at(A);
}

/// b1 and b2 lack the transfer, and would take their own logs as their floors.
fn vouch_for_less_than_a_quorum_changes_nothing(world: &mut World) {
    world.cut(B1 | B2, ALL);
    world.pay_until_settled(A1);
    world.kill(ALL);
    world.repair_links();
    world.start(B1 | B2);
    expect_a_vouch_to_be_in_vain(world);
    check!(!world.p0_replica(B1).admitted, "b1 has rejoined");
}

/// Vouches for a witness that runs, and returns that word.
fn vouch_for_the_running_witness(world: &mut World) -> replication::Vouches {
    let vouches = world.starts_of(W);
    world.tell_of_vouches(&vouches);
    world.wait(50..=60);
    vouches
}

/// The policy keeps the word, and gives it to the next process too.
fn vouch_does_not_outlive_a_start(world: &mut World) {
    let vouches = vouch_for_the_running_witness(world);
    world.kill(W);
    lose_a_site_and_start_the_witness(world);
    world.tell_of_vouches(&vouches);
    expect_a_wait_until_vouched_for(world, W);
}

fn vouch_does_not_outlive_a_freeze(world: &mut World) {
    vouch_for_the_running_witness(world);
    vouch_ends_the_wait_for_a_site_that_died_while_the_witness_was_frozen(world);
}

fn vouch_does_not_override_a_held_grant(world: &mut World) {
    world.cut(A, B);
    world.reach("the grant is on the witness's disk", |world| world.holder().is_some());
    // Once site A has used the grant, the witness's position keeps site B waiting too.
    if world.origin.1.is_multiple_of(2) {
        world.pay_until_settled(A1);
    }
    world.kill(ALL);
    world.start(B | W);
    expect_a_vouch_to_be_in_vain(world);
    check!(!world.p0_replica(W).admitted, "the witness has rejoined without the holder");
}

/// Only the disk of a3 is true. It lacks the transfer, and has stored that the others had committed it.
fn vouch_does_not_override_a_commit_that_a_replica_has_heard_of(world: &mut World) {
    world.quiesce();
    world.hold(|packet| super::helpers::append(packet, ALL, A3) && packet.partition() == Some(P0));
    world.pay_until_settled(A1);
    world.wait(150..=200);
    world.kill(ALL);
    let old = (ALL - A1 - A3) & world.setup.nodes;
    old.iter().for_each(|node| world.swap_disk(node, BadDisk::Old));
    world.repair_links();
    world.start(ALL - A1);
    expect_a_vouch_to_be_in_vain(world);
    mount_volumes(world, old);
}

/// Returns the nodes whose disks are old.
fn restart_the_witness_and_put_the_only_site_back(world: &mut World) -> Nodes {
    lose_site_b(world);
    world.stop_load();
    world.wait(300..=320);
    world.back_up();
    world.pay_until_settled(A1);
    world.wait(300..=320);
    world.kill(ALL);
    let old = A & world.setup.nodes;
    old.iter().for_each(|node| world.swap_disk(node, BadDisk::Old));
    world.start(A | W);
    old
}

fn vouch_does_not_override_a_commit_that_the_witness_has_stored(world: &mut World) {
    let old = restart_the_witness_and_put_the_only_site_back(world);
    expect_a_vouch_to_be_in_vain(world);
    mount_volumes(world, old);
}

/// The invariants fail unless site A pulls the transfer before it serves.
fn false_vouch_loses_nothing_whose_entry_the_witness_has(world: &mut World) {
    restart_the_witness_and_put_the_only_site_back(world);
    expect_a_wait_until_vouched_for(world, A | W);
}

/// Site A and the witness go back to when that site served alone. b1 tells the witness of later commits, and dies.
fn vouch_does_not_override_a_commit_that_only_the_witness_has_heard_of(world: &mut World) {
    lose_site_b(world);
    world.stop_load();
    world.wait(300..=320);
    world.back_up();
    world.start(B);
    world.reach("the cluster is back to normal", World::is_normal);
    world.pay_until_settled(A1);
    world.kill(ALL);
    let old = (A | W) & world.setup.nodes;
    old.iter().for_each(|node| world.swap_disk(node, BadDisk::Old));
    world.start(B1 | B2 | W);
    world
        .reach("the witness has heard from b1", |world| world.replicator(W.id()).is_alive(B1.id()));
    world.wait(50..=60);
    world.kill(B);
    world.wait(200..=210);
    world.start(A);
    world.wait_about_a_second();
    world.vouch(ALL);
    world.expect_refusal_at(A);
    mount_volumes(world, old);
}

fn vouch_does_not_cover_an_empty_disk(world: &mut World) {
    world.swap_disk(W.id(), BadDisk::Empty);
    lose_a_site_and_start_the_witness(world);
    expect_a_vouch_to_be_in_vain(world);
}

/// A recovery may have given this site up, and then has its witness.
fn vouch_does_not_stand_in_for_the_witness_of_a_lone_site(world: &mut World) {
    lose_site_b(world);
    world.kill(A | W);
    world.start(A);
    expect_a_vouch_to_be_in_vain(world);
    check!(!world.p0_replica(A1).admitted, "a1 has rejoined without the witness");
}

/// b1 and b2 go back unnoticed, and with the witness they are a quorum. The invariants fail if a2's log is passed over.
fn false_vouch_loses_nothing_that_a_running_replica_has(world: &mut World) {
    world.quiesce();
    world.pay_until_settled(A1);
    world.kill(ALL);
    ((B | W) & world.setup.nodes).iter().for_each(|node| world.swap_disk(node, BadDisk::Old));
    world.start(ALL - A1);
    world.wait_about_a_second();
    world.vouch(B | W);
    world.wait(2000..=2100);
    world.start(A1);
    world.expect_service();
}
