//! Scripts in which disks are down to their reserve. Each script makes the reports that a real node's
//! monitor would.

use ledger::OpeningResult;
use replication::{GroupId, Site};
use service::{Call, Caller, MemberCall, Mode, Reply, RetryReason};

use super::helpers::P0;
use super::scripts;
use crate::clock::ms;
use crate::failure::check;
use crate::nodes::*;
use crate::workload::open_new_accounts;
use crate::world::World;

scripts![
    full_disks_refuse_only_new_transfers_until_they_are_freed,
    full_disks_refuse_a_members_new_account,
    one_full_disk_stops_nothing,
    full_site_stops_new_transfers_until_it_is_evicted,
    sidelined_node_with_room_lets_the_ledger_spare_a_full_one,
    full_disks_keep_their_reserve_although_they_are_slow,
    full_disks_answer_the_replay_of_an_opening,
    node_that_exited_for_space_leaves_no_other_to_spare,
    full_disks_keep_no_log_for_an_absent_node,
];

pub(super) fn expect_disk_full_at(world: &mut World, gateway: Nodes) {
    let transfer = Call::Transfer(world.clients.workload.probe_transfer(P0));
    let reply = world.reply_to(gateway, transfer);
    check!(reply == Reply::Retry(RetryReason::DiskFull), "a new transfer got {reply:?}");
}

fn full_disks_refuse_only_new_transfers_until_they_are_freed(world: &mut World) {
    let decided = Call::Transfer(world.clients.workload.probe_transfer(P0));
    let first = world.reply_to(A1, decided.clone());
    check!(matches!(first, Reply::Decided { .. }), "a healthy cluster answered {first:?}");
    for _ in 0..3 {
        world.report_space(ALL);
    }
    let archive_end =
        |world: &World| world.executor(A1.id(), P0).map(|it| it.partition().archive_end());
    let before = archive_end(world);
    for gateway in [A1, A3, B2] {
        expect_disk_full_at(world, gateway);
        let replay = world.reply_to(gateway, decided.clone());
        check!(matches!(replay, Reply::Decided { .. }), "a replay got {replay:?}");
        let read = world.read(gateway);
        world.expect("a read is answered", |world| world.is_answered(read));
        world.expect_reason(gateway, "free space");
        let mode = world.node(gateway.id()).map(|it| it.status().mode);
        check!(mode == Some(Mode::Degraded), "the mode is {mode:?} while transfers are refused");
    }
    world.report_space(ALL);
    check!(archive_end(world) == before, "the archive grew within the reserve");
    world.report_space(W);
    world.expect_service();
}

fn full_disks_refuse_a_members_new_account(world: &mut World) {
    let member = 1.try_into().expect("it is a member's number");
    let open = MemberCall::Open(987_654.try_into().expect("it is an account's number"));
    world.report_space(ALL);
    let call = world.call(A1.id(), Caller::Member(member), Call::Member(member, open.into()));
    world.expect("the gateway replies", |world| world.clients.reply(call).is_some());
    let reply = world.clients.reply(call);
    check!(reply == Some(&Reply::Retry(RetryReason::DiskFull)), "the opening got {reply:?}");
    world.report_space(W);
}

fn one_full_disk_stops_nothing(world: &mut World) {
    world.report_space(A1);
    world.expect_service_at(A1);
    world.kill(A1);
    world.expect_service();
}

fn full_site_stops_new_transfers_until_it_is_evicted(world: &mut World) {
    world.report_space(B);
    expect_disk_full_at(world, A1);
    world.evict(Site::B);
    world.expect("site A serves alone", |world| world.holder() == Some(Site::A));
    world.report_space(B);
    world.expect_service_at(A);
}

fn sidelined_node_with_room_lets_the_ledger_spare_a_full_one(world: &mut World) {
    world.kill(B);
    world.expect_service_at(A);
    world.slow_disks(A3, ms(60));
    world.reach("a3 is sidelined", |world| world.sidelined() == A3);
    world.report_space(A2);
    world.require("a3 is still sidelined", world.sidelined() == A3);
    let transfer = Call::Transfer(world.clients.workload.probe_transfer(P0));
    let reply = world.reply_to(A1, transfer);
    check!(reply != Reply::Retry(RetryReason::DiskFull), "one full disk has stopped the ledger");
}

/// A disk that is nearly full is often slow. Only an operator may give it up.
fn full_disks_keep_their_reserve_although_they_are_slow(world: &mut World) {
    let full = world.rng.pick(&[A3 | B3, B]);
    world.slow_disks(full, ms(150));
    world.reach("they are removed", |world| world.sidelined() == full || world.holder().is_some());
    world.report_space(full);
    world.report_space(full);
    expect_disk_full_at(world, A1);
    world.report_space(W);
}

fn full_disks_answer_the_replay_of_an_opening(world: &mut World) {
    let opening = open_new_accounts(vec![world.openings()[0]]);
    world.report_space(ALL);
    let reply = world.reply_to(B2, opening);
    check!(reply == Reply::Opened(vec![OpeningResult::Opened]), "the replay got {reply:?}");
    world.report_space(W);
}

/// Even a gateway that has restarted since refuses.
fn node_that_exited_for_space_leaves_no_other_to_spare(world: &mut World) {
    world.report_space(B3);
    world.kill(B3);
    (0..6).for_each(|_| world.report_space(W));
    world.expect_service_at(A1);
    world.restart(A3);
    (0..6).for_each(|_| world.report_space(B2));
    expect_disk_full_at(world, A1);
    expect_disk_full_at(world, A3);
    world.start(B3);
    (0..6).for_each(|_| world.report_space(B2));
    world.expect_service_at(A1);
    world.report_space(W);
}

/// Reads go on, and each logs a barrier.
fn full_disks_keep_no_log_for_an_absent_node(world: &mut World) {
    let tuning = &mut world.setup.tuning;
    (tuning.replication.retain_absent_bytes, tuning.replication.retain_bytes_max) =
        (1 << 20, 1 << 20);
    tuning.checkpoint_after_bytes = 500;
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.quiesce();
    world.kill(B3);
    let missed = world.disk(A1).last_index(GroupId(0)) + 1;
    for _ in 0..8 {
        world.report_space(ALL);
        for _ in 0..20 {
            let read = world.read(A1);
            world.expect("a read is answered", |world| world.is_answered(read));
        }
    }
    for node in [A1, A2, A3, B1, B2] {
        let is_kept = world.disk(node).entry(GroupId(0), missed).is_some();
        check!(!is_kept, "{} keeps its log for b3", name(node.id()));
    }
    world.start(B3);
    world.report_space(W);
    world.expect("b3 catches up", World::is_normal);
}
