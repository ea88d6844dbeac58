//! Scripts in which a site takes over, and then loses its disks together with the witness.
//!
//! The former holder's log is then the newest that is left, and it still gives every vote to the former holder. The
//! checks of every run fail if that site serves again without the transfer that the other has settled.

use super::damage::mount_volumes;
use super::degraded::cut_off_site_b;
use super::scripts;
use crate::faults::BadDisk;
use crate::nodes::*;
use crate::world::World;

scripts![
    heir_that_took_over_and_the_witness_start_on_empty_disks,
    heir_that_took_over_goes_back_and_the_witness_starts_empty,
    former_holder_restarts_and_is_vouched_for_beside_an_emptied_heir_and_witness,
    vouch_ends_the_wait_for_an_heir_that_restarted_as_the_witness_lost_its_disk,
];

/// Every disk is backed up just before the handover, of which site A hears nothing.
fn let_site_b_take_over_and_settle(world: &mut World) {
    cut_off_site_b(world);
    world.reach("site B could take over", |world| world.p0_replica(B1).own_voters.len() == 3);
    world.stop_load();
    world.wait(100..=200);
    world.cut(A, W);
    world.wait(20..=30);
    world.back_up();
    world.pay_until_settled(B1);
    world.kill(B | W);
}

fn start_site_b_and_an_empty_witness(world: &mut World, disks_of_b: BadDisk) {
    (B & world.setup.nodes).iter().for_each(|node| world.swap_disk(node, disks_of_b));
    world.swap_disk(W.id(), BadDisk::Empty);
    world.repair_links();
    world.start(B | W);
    world.wait_about_a_second();
}

fn expect_a_wait_for_the_volumes(world: &mut World, reason: &str) {
    world.expect_refusal_at(DATA);
    [A1, B1].into_iter().for_each(|node| world.expect_reason(node, reason));
    mount_volumes(world, (B | W) & world.setup.nodes);
}

fn heir_that_took_over_and_the_witness_start_on_empty_disks(world: &mut World) {
    let_site_b_take_over_and_settle(world);
    start_site_b_and_an_empty_witness(world, BadDisk::Empty);
    expect_a_wait_for_the_volumes(world, "the disks of b1, b2, b3, witness");
}

/// Nothing on site B's disks shows that they are old.
fn heir_that_took_over_goes_back_and_the_witness_starts_empty(world: &mut World) {
    let_site_b_take_over_and_settle(world);
    start_site_b_and_an_empty_witness(world, BadDisk::Old);
    expect_a_wait_for_the_volumes(world, "Mount the witness's volume");
}

/// The word is true of site A's disks, and says nothing of what site B has done.
fn former_holder_restarts_and_is_vouched_for_beside_an_emptied_heir_and_witness(world: &mut World) {
    let_site_b_take_over_and_settle(world);
    world.restart(A);
    start_site_b_and_an_empty_witness(world, BadDisk::Empty);
    world.vouch(ALL);
    expect_a_wait_for_the_volumes(world, "the disks of b1, b2, b3, witness");
}

/// No handover has happened here, but the nodes see just what they do in the second script.
fn vouch_ends_the_wait_for_an_heir_that_restarted_as_the_witness_lost_its_disk(world: &mut World) {
    cut_off_site_b(world);
    world.reach("site B could take over", |world| world.p0_replica(B1).own_voters.len() == 3);
    world.kill(B | W);
    world.swap_disk(W.id(), BadDisk::Empty);
    world.repair_links();
    world.start(B | W);
    world.wait_about_a_second();
    world.expect_refusal_at(DATA);
    world.expect_reason(A1, "`meridian vouch b1 b2 b3`");
    world.vouch(B);
    world.expect_service();
}
