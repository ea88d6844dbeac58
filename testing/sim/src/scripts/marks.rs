//! Scripts in which a site and the witness restart together, so that only the mark can say whether their disks are old.
//!
//! The checks of every run fail if the ledger resumes without a commit.

use super::damage::mount_volumes;
use super::degraded::cut_off_site_b;
use super::helpers::P0;
use super::scripts;
use crate::failure::check;
use crate::faults::BadDisk;
use crate::mark::MarkService;
use crate::nodes::*;
use crate::world::World;

scripts![
    power_fails_and_the_mark_lets_the_ledger_resume,
    power_fails_in_both_sites_beside_a_running_witness_while_the_mark_is_down,
    power_fails_while_the_mark_is_down_and_the_ledger_waits_for_it_or_a_vouch,
    every_disk_goes_back_behind_the_mark,
    every_disk_goes_back_while_the_mark_is_down,
    mark_is_no_word_although_some_machines_have_not_noted_that_it_was_behind,
    witness_that_ran_on_is_no_word_if_the_disks_say_that_it_was_behind,
    every_disk_goes_back_to_a_copy_that_was_taken_during_the_last_stop,
    site_that_served_alone_goes_back_with_the_witness_while_the_other_runs_on,
    heir_that_took_over_goes_back_with_the_witness_while_the_former_holder_runs_on,
    mark_that_hangs_delays_no_payment_and_no_failover,
];

fn keep_a_mark(world: &mut World) {
    world.keep_a_true_mark();
    world.wait(1100..=1200);
}

fn put_back(world: &mut World, nodes: Nodes) -> Nodes {
    let nodes = nodes & world.setup.nodes;
    world.kill(nodes);
    nodes.iter().for_each(|node| world.swap_disk(node, BadDisk::Old));
    world.repair_links();
    world.start(nodes);
    world.wait_about_a_second();
    nodes
}

/// No vouch is advised, and none helps. Nothing is written meanwhile, so the right disks can still be mounted.
fn expect_a_wait_for_the_newest_disks(world: &mut World, old: Nodes) {
    world.expect_refusal_at(DATA);
    world.expect_reason(B1, "a lost log");
    let lines = world.node(B1.id()).expect("it is running").status().waiting_for;
    check!(lines.iter().all(|line| !line.contains("vouch")), "the status says {lines:?}");
    world.vouch(ALL);
    world.expect_refusal_at(DATA);
    mount_volumes(world, old);
}

fn power_fails_and_the_mark_lets_the_ledger_resume(world: &mut World) {
    keep_a_mark(world);
    for _ in 0..3 {
        world.kill(ALL);
        world.start_one_by_one(ALL);
        world.wait(0..=1500);
    }
    world.expect_service();
}

fn power_fails_in_both_sites_beside_a_running_witness_while_the_mark_is_down(world: &mut World) {
    world.mark_store.service = MarkService::Down;
    world.restart(DATA);
    world.expect_service();
}

fn power_fails_while_the_mark_is_down_and_the_ledger_waits_for_it_or_a_vouch(world: &mut World) {
    keep_a_mark(world);
    let ends: [fn(&mut World); 2] = [keep_a_mark, |world| world.vouch(ALL)];
    for end_the_wait in ends {
        world.mark_store.service = MarkService::Down;
        world.restart(ALL);
        world.wait_about_a_second();
        world.expect_refusal_at(DATA);
        world.expect_reason(B1, "a current mark");
        world.expect_reason(B1, "`meridian vouch ");
        end_the_wait(world);
        world.expect_service();
    }
}

fn settle_after_a_backup(world: &mut World) {
    keep_a_mark(world);
    world.quiesce();
    world.pay_until_settled(A1);
    world.wait(1100..=1200);
}

fn every_disk_goes_back_behind_the_mark(world: &mut World) {
    settle_after_a_backup(world);
    let old = put_back(world, ALL);
    expect_a_wait_for_the_newest_disks(world, old);
}

fn every_disk_goes_back_while_the_mark_is_down(world: &mut World) {
    settle_after_a_backup(world);
    world.mark_store.service = MarkService::Down;
    let old = put_back(world, ALL);
    world.expect_refusal_at(DATA);
    keep_a_mark(world);
    expect_a_wait_for_the_newest_disks(world, old);
}

/// The learners were down while the store failed.
fn mark_is_no_word_although_some_machines_have_not_noted_that_it_was_behind(world: &mut World) {
    keep_a_mark(world);
    world.kill(ALL);
    world.mark_store.noted_by = DATA - A3 - B3;
    world.start(ALL);
    expect_a_wait_for_a_vouch(world);
}

fn witness_that_ran_on_is_no_word_if_the_disks_say_that_it_was_behind(world: &mut World) {
    world.kill(DATA);
    (world.mark_store.service, world.mark_store.witness_noted_by) = (MarkService::Down, DATA);
    world.start(DATA);
    expect_a_wait_for_a_vouch(world);
}

fn expect_a_wait_for_a_vouch(world: &mut World) {
    world.wait_about_a_second();
    world.expect_refusal_at(DATA);
    world.expect_reason(B1, "a current mark");
    world.expect_reason(B1, "`meridian vouch ");
    world.vouch(ALL);
    world.expect_service();
    (world.mark_store.noted_by, world.mark_store.witness_noted_by) = Default::default();
}

/// The store is slow to take the first mark after the start, and a payer is quick.
fn every_disk_goes_back_to_a_copy_that_was_taken_during_the_last_stop(world: &mut World) {
    keep_a_mark(world);
    world.quiesce();
    world.kill(ALL);
    world.back_up();
    world.mark_store.service = MarkService::Hangs;
    world.start(ALL);
    world.reach("partition 0 has a leader", |world| world.leader(P0).is_some());
    world.expect_refusal_at(DATA);
    world.mark_store.service = MarkService::Works;
    world.pay_until_settled(A1);
    let old = put_back(world, ALL);
    expect_a_wait_for_the_newest_disks(world, old);
}

/// Site A has never stopped, and knows nothing of the grant.
fn site_that_served_alone_goes_back_with_the_witness_while_the_other_runs_on(world: &mut World) {
    keep_a_mark(world);
    world.quiesce();
    world.cut(A, B | W);
    world.pay_until_settled(B1);
    world.wait(1100..=1200);
    let old = put_back(world, B | W);
    expect_a_wait_for_the_newest_disks(world, old);
}

fn heir_that_took_over_goes_back_with_the_witness_while_the_former_holder_runs_on(
    world: &mut World,
) {
    keep_a_mark(world);
    cut_off_site_b(world);
    world.reach("site B could take over", |world| world.p0_replica(B1).own_voters.len() == 3);
    world.stop_load();
    world.wait(100..=200);
    world.cut(A, W);
    world.wait(20..=30);
    world.back_up();
    world.pay_until_settled(B1);
    world.wait(20..=30);
    let old = put_back(world, B | W);
    expect_a_wait_for_the_newest_disks(world, old);
}

fn mark_that_hangs_delays_no_payment_and_no_failover(world: &mut World) {
    keep_a_mark(world);
    world.mark_store.service = MarkService::Hangs;
    world.wait(1100..=1200);
    world.restart(A1);
    world.expect_service();
    world.kill(A);
    world.expect_service();
    world.mark_store.service = MarkService::Works;
}
