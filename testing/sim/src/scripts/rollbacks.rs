//! Scripts in which all the disks of site A are rolled back to a time when it served alone, and the
//! link between the sites is cut.
//!
//! Site A's logs then say that its own three machines are the voters. Only the witness can tell it
//! that both sites have committed more since then.

use replication::Site;

use super::damage::mount_volumes;
use super::degraded::lose_site_b;
use super::helpers::append;
use super::recoveries::recover;
use super::scripts;
use crate::faults::BadDisk;
use crate::nodes::*;
use crate::world::World;

scripts![
    site_gets_back_its_disks_from_when_it_served_alone: Unwitnessed,
    site_gets_back_its_old_disks_as_the_witness_restarts: Unwitnessed,
    site_gets_back_its_old_disks_while_the_other_site_holds_the_grant: Unwitnessed,
    site_gets_back_its_old_disks_as_it_is_given_the_grant_again: Unwitnessed,
    site_gets_back_its_disks_from_a_recovery_with_a_new_witness,
    site_gets_back_those_disks_and_then_loses_the_witness,
    site_gets_back_those_disks_and_reaches_nobody,
    site_gets_back_its_old_disks_and_the_witness_has_missed_the_release: Unwitnessed,
    site_gets_back_its_old_disks_and_the_witness_an_empty_one: Unwitnessed,
    site_gets_back_its_old_disks_and_reaches_the_witness_first: Unwitnessed,
    site_gets_back_its_old_disks_and_the_witness_has_heard_nothing_since: Unwitnessed,
    site_gets_back_its_old_disks_and_meets_only_an_empty_machine_of_the_other: Unwitnessed,
    site_gets_back_its_old_disks_and_meets_only_an_old_machine_of_the_other: Unwitnessed,
    site_gets_back_its_old_disks_and_meets_only_a_damaged_machine_of_the_other: Unwitnessed,
    two_voters_go_back_and_the_third_has_run_on_and_missed_everything,
];

fn site_gets_back_its_disks_from_when_it_served_alone(world: &mut World) {
    back_up_site_a_while_it_serves_alone(world);
    roll_back_site_a(world);
    world.expect_refusal_at(A);
    world.hold(|_| false);
    world.expect_service_at(B);
}

/// A restarted witness announces no grant at first, so site A does not hear of the release.
fn site_gets_back_its_old_disks_as_the_witness_restarts(world: &mut World) {
    back_up_site_a_while_it_serves_alone(world);
    world.kill(W);
    roll_back_site_a(world);
}

/// The witness restarts too, and reaches only site A. It must not conclude from A's logs that its
/// grant is outdated.
fn site_gets_back_its_old_disks_while_the_other_site_holds_the_grant(world: &mut World) {
    back_up_site_a_while_it_serves_alone(world);
    world.kill(A);
    world.reach("site B is given the grant", |world| world.holder() == Some(Site::B));
    world.wait(0..=200);
    world.kill(W);
    world.cut(B, W);
    roll_back_site_a(world);
    world.expect_refusal_at(A);
    end_the_wait_for_site_b_without_news(world);
    world.expect_refusal_at(A);
}

/// The grant names site A, as A's old logs do, but it has a higher number. Site A has committed
/// nothing under it.
fn site_gets_back_its_old_disks_as_it_is_given_the_grant_again(world: &mut World) {
    back_up_site_a_while_it_serves_alone(world);
    world.cut(A, B);
    world.reach("site A is given the grant again", |world| world.holder() == Some(Site::A));
    if world.rng.percent(50) {
        world.kill(W);
    }
    start_site_a_on_its_backups(world);
}

/// The grant on the old disks was made by the recovery, and not by a witness.
fn site_gets_back_its_disks_from_a_recovery_with_a_new_witness(world: &mut World) {
    back_up_site_a_after_a_recovery_with_a_new_witness(world);
    if world.rng.percent(50) {
        world.kill(W);
    }
    start_site_a_on_its_backups(world);
}

/// Site A has met the witness since it started, and must go on waiting for it after it has died.
fn site_gets_back_those_disks_and_then_loses_the_witness(world: &mut World) {
    back_up_site_a_after_a_recovery_with_a_new_witness(world);
    world.kill(ALL);
    start_site_a_on_its_backups(world);
    end_the_wait_for_site_b_without_news(world);
    world.expect_refusal_at(A);
    world.kill(W);
    world.wait(1000..=1100);
    world.expect_refusal_at(A);
}

/// Site A cannot tell this from a power failure just after the recovery, so it must wait in both.
fn site_gets_back_those_disks_and_reaches_nobody(world: &mut World) {
    back_up_site_a_after_a_recovery_with_a_new_witness(world);
    world.cut(A, W);
    roll_back_site_a(world);
    world.expect_refusal_at(A);
    world.expect_service_at(B);
}

/// The witness's disk is intact, and shows nothing later than site A's old ones.
fn site_gets_back_its_old_disks_and_the_witness_has_missed_the_release(world: &mut World) {
    commit_in_both_sites_while_the_witness_is_down(world);
    start_site_a_on_its_backups(world);
    world.expect_refusal_at(A);
    world.expect_service_at(B);
}

fn site_gets_back_its_old_disks_and_reaches_the_witness_first(world: &mut World) {
    commit_in_both_sites_while_the_witness_is_down(world);
    world.cut(B, A | W);
    (A & world.setup.nodes).iter().for_each(|node| world.swap_disk(node, BadDisk::Old));
    world.start(A | W);
    world.wait(500..=600);
    world.reconnect(B, W);
    world.expect_refusal_at(A);
}

/// To site A and the witness, this is the same as a power loss at the moment of the backups. So they
/// must wait in both.
fn site_gets_back_its_old_disks_and_the_witness_has_heard_nothing_since(world: &mut World) {
    commit_in_both_sites_while_the_witness_is_down(world);
    world.cut(B, W);
    start_site_a_on_its_backups(world);
    world.expect_refusal_at(A);
    world.expect_reason(A1, "site b to say what it has");
}

fn site_gets_back_its_old_disks_and_meets_only_an_empty_machine_of_the_other(world: &mut World) {
    meet_only_b3(world, &[BadDisk::Empty]);
}

fn site_gets_back_its_old_disks_and_meets_only_an_old_machine_of_the_other(world: &mut World) {
    meet_only_b3(world, &[BadDisk::Old]);
}

/// b3 admits a loss, and has no later checkpoint that would show what site A lacks.
fn site_gets_back_its_old_disks_and_meets_only_a_damaged_machine_of_the_other(world: &mut World) {
    meet_only_b3(world, &[BadDisk::Old, BadDisk::Truncated]);
}

/// b1 and b2 have the later transfers, and b3 cannot speak for them.
fn meet_only_b3(world: &mut World, faults: &[BadDisk]) {
    commit_in_both_sites_while_the_witness_is_down(world);
    world.kill(ALL);
    faults.iter().for_each(|&bad| world.swap_disk(B3.id(), bad));
    start_site_a_on_its_backups(world);
    world.repair_links();
    let out_of_reach = world.rng.pick(&[A, W, Nodes::default()]);
    world.cut(B3, out_of_reach);
    world.start(B3);
    world.expect_refusal_at(A);
    world.expect_reason(A1, "site b to say what it has");
    world.repair_links();
    mount_volumes(world, A & world.setup.nodes);
}

/// a3 has never stopped, which says nothing about what a1 and a2 have done since it last heard from them.
fn two_voters_go_back_and_the_third_has_run_on_and_missed_everything(world: &mut World) {
    lose_site_b(world);
    world.stop_load();
    world.wait(300..=320);
    world.back_up();
    world.cut(A3, ALL);
    world.start(B);
    world.reach("the grant is released", |world| world.holder().is_none());
    world.pay_until_settled(B1);
    world.kill(ALL - A3);
    (A1 | A2 | W).iter().for_each(|node| world.swap_disk(node, BadDisk::Old));
    world.wait(200..=300);
    world.repair_links();
    world.start(A | W);
    world.expect_refusal_at(A);
    world.expect_reason(A1, "site b to say what it has");
    mount_volumes(world, A1 | A2 | W);
}

/// That is a quorum of bad disks, so site B waits too.
fn site_gets_back_its_old_disks_and_the_witness_an_empty_one(world: &mut World) {
    back_up_site_a_while_it_serves_alone(world);
    world.hold(|_| false);
    world.swap_disk(W.id(), BadDisk::Empty);
    start_site_a_on_its_backups(world);
    world.expect_refusal_at(A);
    world.expect_reason(A1, "newest disks back");
    world.repair_links();
    mount_volumes(world, (A | W) & world.setup.nodes);
}

/// The witness hears site B on empty disks, so that only its own disk can still hold site A back.
/// Site B then dies, and gets its volumes back.
fn end_the_wait_for_site_b_without_news(world: &mut World) {
    let site_b = B & world.setup.nodes;
    site_b.iter().for_each(|node| world.swap_disk(node, BadDisk::Empty));
    world.reconnect(B, W);
    world.start(B);
    world.reach("the witness has heard from site B", |world| {
        site_b.iter().all(|node| world.replicator(W.id()).is_alive(node))
    });
    for node in site_b.iter() {
        world.swap_disk(node, BadDisk::Earlier(world.machine(node).volumes.len() - 1));
    }
}

/// The backups are from just before site B gets its votes back.
fn commit_in_both_sites_while_the_witness_is_down(world: &mut World) {
    lose_site_b(world);
    world.start(B);
    world.hold(|packet| append(packet, ALL, W));
    world.back_up();
    world.reach("a change of voters begins", |world| world.p0_replica(A1).joint);
    world.kill(W);
    world.hold(|_| false);
    world.reach("site B votes in every partition", |world| {
        world.partitions().all(|it| world.voters(it).is_some_and(|it| (it & B).count() == 2))
    });
    world.wait(200..=300);
    world.pay_until_settled(B1);
    world.wait(100..=200);
}

fn back_up_site_a_after_a_recovery_with_a_new_witness(world: &mut World) {
    world.kill(B | W);
    world.wait_about_a_second();
    recover(world, B | W);
    world.expect_service();
    world.back_up();
    world.require("site A serves alone", world.disk(A1).grant().holder() == Some(Site::A));
    world.rejoin(B);
    world.start(B);
    commit_in_both_sites(world);
}

fn back_up_site_a_while_it_serves_alone(world: &mut World) {
    lose_site_b(world);
    world.back_up();
    // No commit needs the witness from here on, so the leaders may not have told it of any of them.
    if world.rng.percent(50) {
        world.hold(|packet| append(packet, ALL, W));
    }
    world.start(B);
    commit_in_both_sites(world);
}

fn commit_in_both_sites(world: &mut World) {
    world.reach("the grant is released", |world| !world.any_grant_is_held());
    world.pay_until_settled(B1);
    world.wait(100..=200);
}

fn roll_back_site_a(world: &mut World) {
    world.require("the system promises to survive this", world.may_lose_disk(A));
    start_site_a_on_its_backups(world);
}

fn start_site_a_on_its_backups(world: &mut World) {
    world.cut(A, B);
    (A & world.setup.nodes).iter().for_each(|node| world.swap_disk(node, BadDisk::Old));
    world.start(A | W);
    world.wait(1000..=1100);
    world.pay(A1);
    world.wait(100..=200);
}
