//! Scripts for a follower that reads only when its node wakes it. `readers` checks each of its pages.

use std::cell::Cell;
use std::rc::Rc;

use node::Message;

use super::payments::{begin, begin_payments_and_quiesce};
use super::scripts;
use crate::clock::ms;
use crate::coverage::Seen;
use crate::failure::check;
use crate::nodes::*;
use crate::payment_workload::{owner, party};
use crate::world::World;

scripts![
    follower_that_keeps_up_is_woken_for_each_hold_and_causes_no_scan,
    follower_of_partitions_on_other_machines_is_woken_for_each_hold: SixMachines,
    follower_that_stalls_catches_up_from_the_archive_and_then_needs_it_no_more,
    follower_of_a_lone_site_is_woken_for_each_hold,
    follower_misses_nothing_that_its_node_takes_from_a_peers_checkpoint,
    leaders_neighbour_confirms_epochs_between_its_ticks_only_while_a_hold_is_open,
];

fn leaders_neighbour_confirms_epochs_between_its_ticks_only_while_a_hold_is_open(
    world: &mut World,
) {
    begin_payments_and_quiesce(world);
    let further_reports = |world: &mut World| {
        let count = Rc::new(Cell::new(0));
        let counted = count.clone();
        world.hold(move |packet| {
            if matches!(packet.message, Message::Progress(..)) {
                let [near, other] = [A2, A3].map(|from| i32::from(packet.goes(from, A1)));
                counted.update(|count| count + near - other);
            }
            false
        });
        (0..40).for_each(|_| world.pay_until_settled(A1));
        count.get()
    };
    world.run(ms(2_000));
    let without_a_hold = further_reports(world);
    begin(world, 0, &[(1, 1)], 60);
    let with_a_hold = further_reports(world);
    check!(with_a_hold >= 30, "a2 has sent only {with_a_hold} more reports than a3");
    check!(without_a_hold < 15, "a2 has sent {without_a_hold} more reports without a hold");
}

fn follow_the_payee(world: &mut World, gateway: Nodes) {
    world.follow_live(owner(party(1)), 5, Some(gateway.id()));
    world.run(ms(500));
}

fn expect_a_notice_of_each_hold(world: &mut World) {
    for payer in [0, 2, 3, 5, 0, 2] {
        let before = world.live_follower().notices;
        begin(world, payer, &[(1, 1)], 60);
        world.run(ms(150));
        check!(world.live_follower().notices == before + 1, "the payee has not heard of its hold");
    }
}

fn expect_notices_without_a_scan(world: &mut World) {
    let scans = world.trace.coverage.of(Seen::ArchiveScan);
    expect_a_notice_of_each_hold(world);
    check!(world.trace.coverage.of(Seen::ArchiveScan) == scans, "the archive has been scanned");
}

fn follower_that_keeps_up_is_woken_for_each_hold_and_causes_no_scan(world: &mut World) {
    begin_payments_and_quiesce(world);
    follow_the_payee(world, B2);
    expect_notices_without_a_scan(world);
}

fn follower_of_partitions_on_other_machines_is_woken_for_each_hold(world: &mut World) {
    begin_payments_and_quiesce(world);
    follow_the_payee(world, B2);
    expect_a_notice_of_each_hold(world);
}

fn follower_that_stalls_catches_up_from_the_archive_and_then_needs_it_no_more(world: &mut World) {
    world.setup.tuning.bounds.feed_tail_bytes = 16 << 10;
    world.restart(B2);
    world.await_that("the cluster is back to normal", World::is_normal);
    begin_payments_and_quiesce(world);
    follow_the_payee(world, B2);
    world.stall_live_follower(true);
    let (notices, scans) =
        (world.live_follower().notices, world.trace.coverage.of(Seen::ArchiveScan));
    (0..60).for_each(|_| _ = begin(world, 0, &[(1, 1)], 60));
    check!(world.trace.coverage.of(Seen::ArchiveScan) == scans, "a stalled follower causes work");
    world.stall_live_follower(false);
    world.run(ms(1000));
    check!(world.live_follower().notices == notices + 60, "the follower has not caught up");
    check!(world.trace.coverage.of(Seen::ArchiveScan) > scans, "its node has kept everything");
    expect_notices_without_a_scan(world);
}

fn follower_of_a_lone_site_is_woken_for_each_hold(world: &mut World) {
    begin_payments_and_quiesce(world);
    world.kill(B);
    world.expect_service_at(A);
    world.wait(1_000..=1_100);
    follow_the_payee(world, A3);
    expect_notices_without_a_scan(world);
}

/// Nothing is logged after the node has come back, so no later record shows the gap.
fn follower_misses_nothing_that_its_node_takes_from_a_peers_checkpoint(world: &mut World) {
    begin_payments_and_quiesce(world);
    follow_the_payee(world, B3);
    world.stall_live_follower(true);
    let fetched = world.trace.coverage.of(Seen::CheckpointFetched);
    world.cut(B3, ALL - B3);
    world.start_load();
    world.wait(2_500..=3_000);
    world.stop_load();
    world.repair_links();
    world.await_that("the cluster is back to normal", World::is_normal);
    world.await_quiet();
    let has_fetched = world.trace.coverage.of(Seen::CheckpointFetched) > fetched;
    world.require("the node has fetched a checkpoint", has_fetched);
    world.stall_live_follower(false);
    world.run(ms(1500));
    check!(world.live_follower().postings == world.postings_to_follow(), "postings are missing");
}
