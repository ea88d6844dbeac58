//! Scripts in which the witness of a lone site fills up, or loses entries.
//!
//! The checks of every run see to it that each answer was at the witness or in both sites, and that the site is called
//! protected only while it is.

use replication::Site;
use replication::simulation::PacketKind;
use service::{Mode, Topic};

use super::degraded::{cut_off_site_b, lose_site_b};
use super::full_disks::expect_disk_full_at;
use super::handovers::{is_pulled_from_witness, keep_long_logs};
use super::helpers::P0;
use super::recoveries::recover_every_commit;
use super::scripts;
use crate::clock::ms;
use crate::failure::check;
use crate::faults::BadDisk;
use crate::invariants::group;
use crate::nodes::*;
use crate::recovery::{Attempt, Failed, Stage};
use crate::world::World;

scripts![
    holder_is_lost_while_the_witness_is_full,
    lone_site_fills_its_witness_and_is_destroyed,
    recovery_that_is_killed_as_it_replays_the_witnesss_entries_loses_nothing,
    lone_site_answers_reads_until_the_witness_is_wholly_full,
    full_witness_that_restarts_makes_room_as_the_heir_follows,
    other_sites_return_ends_the_wait_for_a_witness_whose_disk_is_full,
    witness_whose_disk_was_full_has_every_answer,
    witness_in_its_reserve_stops_new_transfers_only_while_a_site_is_alone,
    witness_in_its_reserve_evicts_no_site,
    site_that_returns_beside_a_witness_in_its_reserve_votes_at_once,
    one_machine_of_the_other_site_does_not_make_a_site_protected_again,
    waiver_lets_a_lone_site_outrun_its_witness_and_discards_nothing,
    witness_finds_an_entry_damaged_that_nobody_asks_for,
    lone_site_waits_if_the_witness_has_lost_entries_that_no_log_has,
    emptied_witness_protects_a_cut_site_whose_logs_have_moved_on,
    leader_on_a_new_disk_fills_an_emptied_witness,
    site_is_protected_although_the_other_lost_the_witness_before_it_died,
    site_is_protected_although_its_logs_begin_after_the_others_last_heartbeats,
    site_is_not_protected_once_the_other_has_lost_its_disks,
    site_is_not_protected_once_the_others_machines_are_replaced,
    restarted_witness_promises_no_handover_and_an_empty_one_no_protection,
    deposed_leader_does_not_keep_the_heir_from_taking_over,
];

const SPACE: u64 = 400_000;
const WAY_OUT: &str = "restart the witness with `witness_space_mib: 0`";

fn give_the_witness(world: &mut World, bytes: u64) {
    world.setup.tuning.replication.witness_bytes_max = bytes;
    world.restart(W);
}

fn begin_with_a_small_witness(world: &mut World) {
    world.setup.tuning.replication.witness_bytes_max = SPACE;
    keep_long_logs(world);
}

/// Site B must be getting no entries.
fn fill_the_witness(world: &mut World) {
    world.setup.request_gap = ms(5);
    world.reach("the witness is full", |world| world.protection().is_full);
    world.setup.request_gap = ms(30);
    world.wait(200..=300);
    expect_disk_full_at(world, A1);
    world.expect_reason(A1, WAY_OUT);
    let protection = world.protection();
    check!(protection.is_protected, "the status says {protection:?}");
    check!(protection.bytes < SPACE * 5 / 4, "the witness keeps {} bytes", protection.bytes);
}

/// Leaves site A with logs that begin at new checkpoints, beyond what it has heard of site B.
fn forget_old_entries_in_site_a(world: &mut World) {
    let lacked = world.p0_replica(A1).last.index;
    world.reach("site A has new checkpoints", |world| {
        [A1, A2, A3].into_iter().all(|it| world.disk(it).checkpoint_index(group(P0)) > lacked)
    });
    for node in [A3, A2, A1] {
        world.restart(node);
        world.reach("the node is back", |world| world.view(node.id()).has_caught_up());
        world.expect_service_at(A);
    }
}

fn holder_is_lost_while_the_witness_is_full(world: &mut World) {
    begin_with_a_small_witness(world);
    world.hold(is_pulled_from_witness);
    cut_off_site_b(world);
    fill_the_witness(world);
    world.kill(A);
    world.network.hold = None;
    world.expect_service();
}

fn lone_site_fills_its_witness_and_is_destroyed(world: &mut World) {
    begin_with_a_small_witness(world);
    lose_site_b(world);
    fill_the_witness(world);
    world.kill(A);
    let plan = recover_every_commit(world, A);
    check!(plan.risk.is_none(), "the recovery warns of {:?}", plan.risk);
}

/// The survivors must not keep all the entries in their logs. The command is killed at any point of that work, and one
/// of them is then lost too.
fn recovery_that_is_killed_as_it_replays_the_witnesss_entries_loses_nothing(world: &mut World) {
    keep_long_logs(world);
    lose_site_b(world);
    let lacked = world.disk(A1).last_index(group(P0));
    world.setup.request_gap = ms(5);
    world.reach("the witness has many pieces", |world| world.protection().bytes > 3 * SPACE);
    world.setup.request_gap = ms(30);
    world.kill(A);
    for killed_at in [(Stage::Seal, world.rng.within(4..12)), (Stage::Adopt, 0)] {
        let attempt = Attempt { lost: A, killed_at: Some(killed_at), ..Attempt::default() };
        let answer = world.attempt_recovery(attempt);
        world.require(&format!("the command is killed: {answer:?}"), answer == Err(Failed::Killed));
    }
    let has_replayed = |node| world.disk(node).checkpoint_index(group(P0)) > lacked;
    check!([B1, B2, B3].into_iter().any(has_replayed), "no survivor has a later checkpoint");
    let another = world.rng.pick(&[B1, B2, B3]);
    recover_every_commit(world, A | another);
}

fn lone_site_answers_reads_until_the_witness_is_wholly_full(world: &mut World) {
    world.setup.tuning.replication.witness_bytes_max = 2 * SPACE;
    keep_long_logs(world);
    lose_site_b(world);
    world.setup.request_gap = ms(5);
    world.reach("new work is refused", |world| world.protection().room_bytes == 0);
    world.stop_load();
    world.wait(50..=60);
    expect_disk_full_at(world, A1);
    let read = world.read(A1);
    world.expect("a read is answered", |world| world.is_answered(read));
    world.start(B);
    world.expect_service_at(A);
}

fn full_witness_that_restarts_makes_room_as_the_heir_follows(world: &mut World) {
    begin_with_a_small_witness(world);
    world.hold(is_pulled_from_witness);
    cut_off_site_b(world);
    fill_the_witness(world);
    world.restart(W);
    world.network.hold = None;
    world.expect_service_at(A);
    world.expect("site B is the heir", |world| world.protection().has_heir);
    world.expect_handover();
}

fn other_sites_return_ends_the_wait_for_a_witness_whose_disk_is_full(world: &mut World) {
    lose_site_b(world);
    world.set_witness_disk_full(true);
    world.reach("the witness is full", |world| world.protection().is_full);
    world.wait_about_a_second();
    expect_disk_full_at(world, A1);
    world.start(B);
    world.expect("both sites vote again", |world| world.holder().is_none());
    world.expect_service();
}

fn witness_whose_disk_was_full_has_every_answer(world: &mut World) {
    lose_site_b(world);
    for _ in 0..3 {
        world.set_witness_disk_full(true);
        world.wait(0..=700);
        world.set_witness_disk_full(false);
        world.expect_service_at(A);
    }
    check!(world.protection().is_protected, "the status says {:?}", world.protection());
    world.kill(A);
    recover_every_commit(world, A);
}

fn witness_in_its_reserve_stops_new_transfers_only_while_a_site_is_alone(world: &mut World) {
    world.report_space(W);
    world.expect_service();
    lose_site_b(world);
    world.report_space(W);
    expect_disk_full_at(world, A1);
    world.expect_reason(A1, "free space on the disk of the witness");
    let read = world.read(A1);
    world.expect("a read is answered", |world| world.is_answered(read));
    world.report_space(Nodes::default());
    world.expect_service_at(A);
}

fn witness_in_its_reserve_evicts_no_site(world: &mut World) {
    world.report_space(W);
    world.evict(Site::B);
    world.report_space(W);
    check!(world.holder().is_none(), "site B has been evicted");
    world.expect_service_at(A);
    world.report_space(Nodes::default());
    world.expect("site B is evicted", |world| world.holder() == Some(Site::A));
}

/// The hold-down is 2 s at first, and would double with each of these cuts.
fn site_that_returns_beside_a_witness_in_its_reserve_votes_at_once(world: &mut World) {
    for _ in 0..3 {
        cut_off_site_b(world);
        world.report_space(W);
        world.repair_links();
        (0..3).for_each(|_| world.report_space(W));
        check!(world.holder().is_none(), "new transfers are still refused");
        world.expect_service();
    }
}

fn one_machine_of_the_other_site_does_not_make_a_site_protected_again(world: &mut World) {
    cut_off_site_b(world);
    world.kill(B2 | B3);
    forget_old_entries_in_site_a(world);
    world.swap_disk(W.id(), BadDisk::Empty);
    world.start(W);
    world.wait(2000..=2100);
    check!(!world.protection().is_protected, "the status says {:?}", world.protection());
}

fn waiver_lets_a_lone_site_outrun_its_witness_and_discards_nothing(world: &mut World) {
    let is_shown = |world: &World| {
        let mut status = world.node(A1.id()).expect("it runs").status();
        status.judge();
        status.protection_waived && status.warnings.iter().any(|it| it.topic == Topic::Witness)
    };
    begin_with_a_small_witness(world);
    lose_site_b(world);
    fill_the_witness(world);
    let kept = world.protection().bytes;
    give_the_witness(world, 0);
    world.expect_service_at(A);
    let protection = world.protection();
    check!(!protection.is_protected && protection.bytes == kept, "the status says {protection:?}");
    check!(is_shown(world), "the status does not show the waiver");

    give_the_witness(world, 100 * SPACE);
    world.expect_service_at(A);
    check!(world.protection().is_protected && !is_shown(world), "the waiver has not ended");
    world.kill(A);
    recover_every_commit(world, A);
}

fn witness_finds_an_entry_damaged_that_nobody_asks_for(world: &mut World) {
    keep_long_logs(world);
    lose_site_b(world);
    world.wait(200..=300);
    let has_rotted = world.rot_witness_entry(P0);
    world.require("the witness had an entry", has_rotted);
    world.expect("the witness has found the damage", |world| !world.protection().is_protected);
    world.expect("it has been sent the entries again", |world| world.protection().is_protected);
    world.expect_service_at(A);
    world.kill(A);
    recover_every_commit(world, A);
}

fn lone_site_waits_if_the_witness_has_lost_entries_that_no_log_has(world: &mut World) {
    lose_site_b(world);
    forget_old_entries_in_site_a(world);
    if world.rng.percent(50) {
        world.swap_disk(W.id(), BadDisk::Empty);
        world.start(W);
    } else {
        world.rot_witness_entry(P0);
    }
    world.wait(3000..=3100);
    check!(!world.protection().is_protected, "the status says {:?}", world.protection());
    expect_disk_full_at(world, A1);
    world.expect_reason(A1, "entries that the witness has lost");
    let mode = world.node(A1.id()).map(|it| it.status().mode);
    check!(mode == Some(Mode::Unavailable), "the mode is {mode:?}");
    if world.rng.percent(50) {
        give_the_witness(world, 0)
    } else {
        world.start(B)
    }
    world.expect_service_at(A);
}

fn emptied_witness_protects_a_cut_site_whose_logs_have_moved_on(world: &mut World) {
    // With a checkpoint among the last entries, no log might have what site B lacks.
    world.setup.tuning.replication.retain_absent_bytes = 1 << 20;
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    cut_off_site_b(world);
    forget_old_entries_in_site_a(world);
    world.wait(200..=300);
    world.hold(is_pulled_from_witness);
    world.pay_until_settled(A1);
    world.swap_disk(W.id(), BadDisk::Empty);
    world.start(W);
    world.network.hold = None;
    world.expect_service_at(A);
    world.expect("site B is the heir", |world| world.protection().has_heir);
    world.expect_handover();
}

/// Only its peers remember how far site B has got.
fn leader_on_a_new_disk_fills_an_emptied_witness(world: &mut World) {
    keep_long_logs(world);
    lose_site_b(world);
    world.swap_disk(A1.id(), BadDisk::Empty);
    world.start(A1);
    world.reach("a1 leads again", |world| world.leader(P0) == Some(A1.id()));
    world.swap_disk(W.id(), BadDisk::Empty);
    world.start(W);
    world.wait(3000..=3100);
    // A log that was filled from a checkpoint may not reach back to site B's. The site must then wait.
    let waits = world.node(A1.id()).is_some_and(|it| it.status().mode == Mode::Unavailable);
    check!(waits || world.protection().is_protected, "the status says {:?}", world.protection());
    world.start(B);
    world.expect_service();
}

fn site_is_protected_although_the_other_lost_the_witness_before_it_died(world: &mut World) {
    world.cut(B, W);
    world.wait_about_a_second();
    lose_site_b(world);
    world.expect_service_at(A);
    check!(world.protection().is_protected, "the status says {:?}", world.protection());
}

/// Site B goes on storing entries while its heartbeats are late, and site A keeps no log before its checkpoints.
fn site_is_protected_although_its_logs_begin_after_the_others_last_heartbeats(world: &mut World) {
    let tuning = &mut world.setup.tuning;
    (tuning.replication.retain_absent_bytes, tuning.checkpoint_after_entries) = (1, 2);
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.setup.request_gap = ms(3);
    world.wait(300..=400);
    world.hold(|packet| packet.goes(B, A | W) && packet.kind() == Some(PacketKind::Heartbeat));
    world.wait(90..=100);
    world.setup.request_gap = ms(30);
    world.kill(B);
    world.expect_service_at(A);
    check!(world.protection().is_protected, "the status says {:?}", world.protection());
}

/// Site B's machines say so to the witness or to site A, and are then gone again.
fn site_is_not_protected_once_the_other_has_lost_its_disks(world: &mut World) {
    lose_site_b(world);
    world.require("site A is protected at first", world.protection().is_protected);
    let unheard_by = world.rng.pick(&[A, W]);
    world.cut(B, unheard_by);
    world.hold(|packet| packet.goes(ALL, B) && packet.raft_message().is_some());
    (B & world.setup.nodes).iter().for_each(|node| world.swap_disk(node, BadDisk::Empty));
    world.start(B);
    world.expect("site A is not protected", |world| !world.protection().is_protected);
    world.wait(50..=60);
    world.kill(B);
    world.wait(300..=400);
    world.restart(W);
    world.expect_service_at(A);
    check!(!world.protection().is_protected, "the status says {:?}", world.protection());
}

fn site_is_not_protected_once_the_others_machines_are_replaced(world: &mut World) {
    lose_site_b(world);
    for node in [B1, B2, B3] {
        world.cut(node, ALL - node);
        super::machines::replace(world, node);
        world.kill(node);
    }
    world.expect_service_at(A);
    check!(!world.protection().is_protected, "the status says {:?}", world.protection());
}

/// Site A is out of the witness's reach by then, so the witness cannot finish its restart recovery.
fn restarted_witness_promises_no_handover_and_an_empty_one_no_protection(world: &mut World) {
    let seen_by = |world: &World, node: Nodes| world.replicator(node.id()).overview().protection;
    cut_off_site_b(world);
    world.hold(is_pulled_from_witness);
    world.pay_until_settled(A1);
    world.cut(A, W);
    world.restart(W);
    world.wait(500..=600);
    let seen = seen_by(world, B1);
    check!(seen.is_some_and(|it| it.is_protected && !it.has_heir), "the status says {seen:?}");

    world.swap_disk(W.id(), BadDisk::Empty);
    world.start(W);
    world.wait(500..=600);
    for node in [A1, B1, W] {
        let seen = seen_by(world, node);
        check!(!seen.is_some_and(|it| it.is_protected), "the status at {node} says {seen:?}");
    }
}

/// Only a1 reaches site B, where it goes on saying that it leads.
fn deposed_leader_does_not_keep_the_heir_from_taking_over(world: &mut World) {
    cut_off_site_b(world);
    world.reach("site B is the heir", |world| world.protection().has_heir);
    world.require("a1 leads", world.leader(P0) == Some(A1.id()));
    world.cut(A1, (A | W) - A1);
    world.expect_service_at(A2 | A3);
    world.reconnect(A1, B);
    world.pay_until_settled(A2);
    world.wait_about_a_second();
    world.kill(A - A1);
    world.expect("site B holds the grant", |world| world.holder() == Some(Site::B));
    world.expect_service_at(B);
}
