//! Scripts with disks that are old, empty, slow or hung, and with interrupted state transfers.

use service::Mode;

use super::degraded::{cut_off_site_b, lose_site_b, lose_site_b_and_a3};
use super::helpers::{P0, P1, append};
use super::scripts;
use crate::clock::ms;
use crate::coverage::Seen;
use crate::disk::Task;
use crate::faults::{BadDisk, FOR_EVER};
use crate::invariants::group;
use crate::nodes::*;
use crate::world::World;

scripts![
    leader_has_a_bad_disk,
    witness_has_a_bad_disk,
    two_voters_have_bad_disks,
    voter_and_witness_have_bad_disks,
    only_sites_leader_has_a_bad_disk,
    witness_forgets_the_grant,
    witness_forgets_the_grant_of_a_dead_holder,
    three_voters_restart_and_one_has_a_bad_disk,
    empty_disks_never_bootstrap_a_cluster,
    node_crashes_while_it_copies_a_checkpoint,
    source_crashes_while_its_checkpoint_is_copied,
    logs_keep_nothing_that_every_checkpoint_holds,
    learner_catches_up_from_a_log_that_grows_by_several_appends_a_tick,
    learners_keep_up_with_a_log_that_grows_by_more_in_a_tick_than_may_be_in_flight,
    replica_whose_backlog_fills_for_moments_gets_its_role_back,
    learner_catches_up_although_each_copy_outlasts_the_retained_log,
    leaders_leave_a_slow_disk,
    leaders_leave_a_hung_disk,
    leader_has_a_stalled_archive,
    replica_with_a_stalled_archive_is_elected,
    only_other_replica_has_a_stalled_archive,
    leader_is_copying_another_partition,
    unreadable_archive_doubles_nothing,
    expired_lookups_double_nothing,
    leaders_gateway_serves_although_its_archive_is_unreadable,
    gateway_serves_although_its_archive_is_stalled,
    lookups_pass_over_a_replica_that_is_copying,
];

fn leader_has_a_bad_disk(world: &mut World) {
    world.restart_on_bad_disk(A1);
    expect_recovery(world);
}

fn witness_has_a_bad_disk(world: &mut World) {
    world.restart_on_bad_disk(W);
    expect_recovery(world);
}

/// A transfer is acknowledged when only the four data voters have it, and then two of them lose it.
fn two_voters_have_bad_disks(world: &mut World) {
    world.hold(|packet| append(packet, ALL, A3 | B3));
    world.pay_until_settled(A1);
    world.require(
        "b3 lacks the transfer",
        world.p0_replica(B3).last.index < world.p0_replica(A1).committed,
    );
    let two = world.rng.pick(&[A1 | A2, A1 | B1, A2 | B1, A1 | B2, A2 | B2, B1 | B2]);
    world.restart_on_bad_disk(two);
    world.repair_links();
    expect_recovery(world);
}

fn voter_and_witness_have_bad_disks(world: &mut World) {
    world.restart_on_bad_disk(A1 | W);
    expect_recovery(world);
}

fn only_sites_leader_has_a_bad_disk(world: &mut World) {
    cut_off_site_b(world);
    world.restart_on_bad_disk(A1);
    expect_recovery(world);
}

fn witness_forgets_the_grant(world: &mut World) {
    cut_off_site_b(world);
    world.restart_on_bad_disk(W);
    expect_recovery(world);
    world.expect_refusal_at(B);
}

/// Site B never heard of the grant either, and looks healthy to the witness. It must still not be
/// allowed to serve.
fn witness_forgets_the_grant_of_a_dead_holder(world: &mut World) {
    world.cut(B, A | W);
    world.expect_voters(A);
    world.pay_until_settled(A1);
    world.kill(A);
    world.restart_on_bad_disk(W);
    world.repair_links();
    world.expect_refusal_at(B);
}

/// The site must refuse until it has reached a witness that has heard from site B, and must then serve
/// although B is down again.
fn three_voters_restart_and_one_has_a_bad_disk(world: &mut World) {
    lose_site_b(world);
    world.kill(ALL);
    world.restart_on_bad_disk(A1);
    world.start(A);
    world.expect_refusal_at(A);
    super::degraded::start_after_news_of_site_b(world, W);
    expect_recovery(world);
}

/// Every volume fails to mount. The nodes must wait for their data, and not start a new ledger.
fn empty_disks_never_bootstrap_a_cluster(world: &mut World) {
    world.quiesce();
    world.kill(ALL);
    let disks: Vec<_> =
        world.machines.iter().map(|machine| machine.disk.contents.clone()).collect();
    world.setup.nodes.iter().for_each(|node| world.swap_disk(node, BadDisk::Empty));
    world.start(ALL);
    world.expect_refusal_at(DATA);
    world.kill(ALL);
    world.machines.iter_mut().zip(disks).for_each(|(machine, disk)| machine.disk.contents = disk);
}

fn expect_recovery(world: &mut World) {
    world.expect_service();
    world.expect("every node with a bad disk has caught up", |world| world.bad_disks().is_empty());
}

fn node_crashes_while_it_copies_a_checkpoint(world: &mut World) {
    begin_copy_to_b1(world);
    for _ in 0..3 {
        world.restart(B1);
        world.run_until(ms(500), is_b1_copying);
        world.wait(0..=20);
    }
    expect_recovery(world);
}

fn source_crashes_while_its_checkpoint_is_copied(world: &mut World) {
    begin_copy_to_b1(world);
    let copies_from = |node| {
        world
            .machine(B1.id())
            .disk
            .any(|it| matches!(it, Task::Fetch { from, .. } if *from == node))
    };
    world.kill(DATA.those(copies_from));
    expect_recovery(world);
}

fn begin_copy_to_b1(world: &mut World) {
    world.reach("the logs have been compacted", |world| {
        (world.replicas_of(P0) - B1)
            .iter()
            .all(|node| world.disk(node.into()).entry(group(P0), 2).is_none())
    });
    world.swap_disk(B1.id(), BadDisk::Empty);
    world.start(B1);
    world.reach("b1 copies a checkpoint", is_b1_copying);
}

fn is_b1_copying(world: &World) -> bool {
    world.machine(B1.id()).disk.any(|task| matches!(task, Task::Fetch { .. }))
}

/// Compaction must not keep even the last entry that every checkpoint covers, because an entry may
/// be of any size.
fn logs_keep_nothing_that_every_checkpoint_holds(world: &mut World) {
    (0..60).for_each(|_| world.pay_until_settled(A1));
    world.quiesce();
    let holders = world.replicas_of(P0);
    let held = holders
        .iter()
        .map(|node| world.disk(node.into()).checkpoint_index(group(P0)))
        .min()
        .unwrap_or(0);
    world.require("every node has a checkpoint", held > 0);
    world.expect("every log begins after the oldest checkpoint", |world| {
        holders.iter().all(|node| world.disk(node.into()).entry(group(P0), held).is_none())
    });
    world.restart(ALL);
    world.resume();
}

/// The leader reads entries from its disk for the learner once a tick. If it read only enough for
/// one append each time, the learner would never catch up.
fn learner_catches_up_from_a_log_that_grows_by_several_appends_a_tick(world: &mut World) {
    let tuning = &mut world.setup.tuning.replication;
    (tuning.append_bytes_max, tuning.window_bytes, tuning.retain_absent_bytes) = (100, 0, u64::MAX);
    world.setup.request_gap = ms(3);
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.kill(A3);
    world.wait_about_a_second();
    let read_back = world.trace.coverage.of(Seen::LogReadBack);
    world.start(A3);
    world.reach("a leader reads its log back", |world| {
        world.trace.coverage.of(Seen::LogReadBack) > read_back
    });
    world.expect("a3 is caught up under the load", World::is_normal);
}

/// The voters are sent the in-flight limit in each round trip. A learner that was sent that much
/// only once a tick would fall further and further behind.
fn learners_keep_up_with_a_log_that_grows_by_more_in_a_tick_than_may_be_in_flight(
    world: &mut World,
) {
    let tuning = &mut world.setup.tuning.replication;
    (tuning.in_flight_bytes_max, tuning.append_bytes_max) = (200, 100);
    (tuning.window_bytes, tuning.retain_absent_bytes) = (0, u64::MAX);
    world.setup.request_gap = ms(2);
    world.restart(ALL);
    world.wait(2000..=2100);
    world.expect("the learners are caught up under the load", World::is_normal);
}

/// A few entries are enough to fill a follower's backlog until it next applies them. A replica gets
/// its role back only after it has been caught up for a second, so those moments must not reset
/// that time.
fn replica_whose_backlog_fills_for_moments_gets_its_role_back(world: &mut World) {
    let tuning = &mut world.setup.tuning.replication;
    (tuning.large_backlog_bytes, tuning.full_backlog_bytes) = (100, 200);
    tuning.retain_absent_bytes = u64::MAX;
    world.setup.request_gap = ms(2);
    world.restart(ALL);
    world.reach("a backlog is full", |world| world.trace.coverage.of(Seen::FullBacklog) > 0);
    world.kill(A1);
    world.wait_about_a_second();
    world.start(A1);
    world.expect("a1 leads again", |world| world.leader(P0) == Some(A1.id()));
}

/// While the learner copies a checkpoint, the log grows by many times the amount that is retained,
/// and the leader writes newer checkpoints.
fn learner_catches_up_although_each_copy_outlasts_the_retained_log(world: &mut World) {
    let tuning = &mut world.setup.tuning;
    (tuning.replication.retain_absent_bytes, tuning.replication.retain_bytes_max) = (500, 500);
    tuning.checkpoint_after_bytes = 500;
    world.setup.request_gap = ms(2);
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.kill(A3);
    world.wait(1000..=1100);
    world.start(A3);
    let is_copying =
        |world: &World| world.machine(A3.id()).disk.any(|task| matches!(task, Task::Fetch { .. }));
    world.reach("a3 copies a checkpoint", is_copying);
    let mut copies = 0;
    while copies < 20 && world.run_until(ms(500), is_copying) {
        let ends = world.now + ms(100);
        world.machine_mut(A3.id()).disk.end_fetch_at(ends);
        world.run(ms(100));
        copies += 1;
    }
    world.expect("a3 is caught up after a few copies", |world| copies < 20 && world.is_normal());
}

fn leaders_leave_a_slow_disk(world: &mut World) {
    world.slow_disk(A1.id(), ms(80));
    expect_a1_to_lead_nothing(world);
}

fn leaders_leave_a_hung_disk(world: &mut World) {
    world.hang_disk(A1.id(), FOR_EVER);
    expect_a1_to_lead_nothing(world);
}

fn expect_a1_to_lead_nothing(world: &mut World) {
    let others_lead =
        |world: &World| world.partitions().all(|it| world.leader(it).is_some_and(|it| !A1.has(it)));
    world.expect("others lead all that a1 led", others_lead);
    world.expect_service_at(DATA - A1);
    world.expect("they still do", others_lead);
}

/// a1 can still commit, but it executes nothing and so logs no receipts.
fn leader_has_a_stalled_archive(world: &mut World) {
    stall_execution(world, A1, 4);
    world.expect_service_at(DATA - A1);
    world.expect_service_at(DATA - A1);
}

/// a2 wins an election, and cannot take the entries of earlier terms that it needs in order to serve.
/// The usual leader is down, so a2 has no other reason to step down.
fn replica_with_a_stalled_archive_is_elected(world: &mut World) {
    stall_execution(world, A2, 20);
    world.kill(A1);
    elect_in_p0(world, A2);
    world.expect_service_at(DATA - A1 - A2);
}

/// Every partition has a leader that can commit, but no receipt can be logged. An operator must be
/// able to see that the ledger has stopped, and why.
fn only_other_replica_has_a_stalled_archive(world: &mut World) {
    let bounds = &mut world.setup.tuning.bounds;
    (bounds.unarchived_bytes, bounds.unstable_epochs) = (2000, 64);
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    lose_site_b_and_a3(world);
    world.stall_archive(A2.id(), ms(10_000));
    expect_wait_for_a_confirmation(world, A2);
}

pub fn expect_wait_for_a_confirmation(world: &mut World, asked: Nodes) {
    world.expect("the status says that a result is not confirmed", |world| {
        let status = world.node(asked.id()).expect("it is running").status();
        status.mode == Mode::Unavailable
            && status.waiting_for.iter().any(|line| line.contains("to confirm"))
    });
}

/// Stalls the node's archive for longer than the script lasts, and runs until its replica of partition
/// 0 is this many epochs behind b1's because of that.
fn stall_execution(world: &mut World, node: Nodes, epochs: u64) {
    world.quiesce();
    world.setup.tuning.bounds.unarchived_bytes = 2000;
    world.restart(ALL);
    world.reach("a1 leads again", |world| world.is_normal() && world.p0_replica(A1).leads);
    world.stall_archive(node.id(), ms(10_000));
    let executed = |world: &World, node: Nodes| {
        let executor = world.node(node.id()).and_then(|node| node.executor(P0));
        executor.expect("it is running").partition().epoch()
    };
    world.start_load();
    for _ in 0..100 {
        let ahead = executed(world, B1);
        world.pay(B1);
        world.run(ms(30));
        if ahead.since(executed(world, node)) >= epochs {
            return;
        }
    }
    world.require("the replica stops executing", false);
}

/// The load pauses, because a candidate whose log is an entry short would lose.
fn elect_in_p0(world: &mut World, node: Nodes) {
    world.stop_load();
    for _ in 0..20 {
        world.wait(40..=50);
        world.campaign(node, P0);
        if world.run_until(ms(50), |world| world.p0_replica(node).leads) {
            return world.start_load();
        }
    }
    world.require("the candidate is elected", false);
}

/// a1 leads partition 0, and must take partition 1's messages from another machine.
fn leader_is_copying_another_partition(world: &mut World) {
    world.setup.tuning.replication.retain_absent_bytes = 500;
    world.setup.tuning.checkpoint_after_bytes = 500;
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.kill(A1);
    world.wait(2000..=2100);
    // A node copies one partition at a time, so partition 0 must not have to wait for partition 1.
    world.hold(|packet| append(packet, ALL, A1) && packet.partition() == Some(P1));
    let behind = world.p0_replica(A2).last;
    world.start(A1);
    world.reach("a1 catches up in partition 0", |world| world.p0_replica(A1).last >= behind);
    world.repair_links();
    let is_copying = |world: &World| {
        world.machine(A1.id()).disk.any(|task| matches!(task, Task::Fetch { partition: P1, .. }))
    };
    world.reach("a1 copies partition 1", is_copying);
    let ends = world.now + ms(8000);
    world.machine_mut(A1.id()).disk.end_fetch_at(ends);
    // If a3 leads by now, it keeps its vote and a2 stays a learner.
    world.reach("a1 votes in partition 0", |world| {
        let usual = world.usual_voters(P0);
        [Some(usual), Some((usual - A2) | A3)].contains(&world.voters(P0))
    });
    elect_in_p0(world, A1);
    world.expect_service_at(DATA - A1);
    world.require("a1 still leads, and copies", world.p0_replica(A1).leads && is_copying(world));
}

fn unreadable_archive_doubles_nothing(world: &mut World) {
    world.setup.nodes.iter().for_each(|node| world.damage_disk(node, 50));
    for _ in 0..10 {
        world.retry_storm(30);
        world.wait(50..=150);
    }
    world.require("a lookup has failed", world.trace.coverage.of(Seen::ArchiveUnreadable) > 0);
}

fn expired_lookups_double_nothing(world: &mut World) {
    world.setup.nodes.iter().for_each(|node| world.overload_disk(node, 50));
    for _ in 0..10 {
        world.retry_storm(30);
        world.wait(50..=150);
    }
    world.require("a lookup has expired", world.trace.coverage.of(Seen::LookupExpired) > 0);
}

fn leaders_gateway_serves_although_its_archive_is_unreadable(world: &mut World) {
    world.damage_disk(A1.id(), 100);
    world.expect_service_at(A1);
}

/// b3 goes on executing, but its archive ends before its dedup window begins, so it cannot show that
/// an ID is unused.
fn gateway_serves_although_its_archive_is_stalled(world: &mut World) {
    // A simulated checkpoint would write the stalled records too.
    world.setup.tuning.checkpoint_after_bytes = u64::MAX / 4;
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.stall_archive(B3.id(), ms(8000));
    world.run(ms(4000));
    world.expect_service_at(B3);
}

/// The nearest other replica to b2 is b3, which has an empty disk. Its lookups are true, but are too
/// old to show that an ID is new.
fn lookups_pass_over_a_replica_that_is_copying(world: &mut World) {
    world.setup.tuning.replication.retain_absent_bytes = 500;
    world.setup.tuning.checkpoint_after_bytes = 500;
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.kill(B3);
    world.wait(3000..=3100);
    world.swap_disk(B3.id(), BadDisk::Empty);
    world.start(B3);
    let is_copying =
        |world: &World| world.machine(B3.id()).disk.any(|task| matches!(task, Task::Fetch { .. }));
    world.reach("b3 copies a partition", is_copying);
    let ends = world.now + ms(4000);
    world.machine_mut(B3.id()).disk.end_fetch_at(ends);
    world.damage_disk(B2.id(), 100);
    world.expect_service_at(B2);
    world.require("b3 still copies", is_copying(world));
}
