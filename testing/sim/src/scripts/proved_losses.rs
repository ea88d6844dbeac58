//! Scripts in which a follower or a standby has more than the ledger.
//!
//! No run may lose a commit, so no disk goes back here. The evidence is made up instead, which looks the same to the nodes.

use ledger::{ArchiveOffset, MemberId};
use node::{CallId, Input};
use service::{
    Call, Caller, Cursor, FeedQuery, PartitionPosition, Reply, StandbyPosition, StandbyReport,
    StandbyStop,
};
use uuid::Uuid;

use super::helpers::P0;
use super::recoveries::{recover, recover_without_risk};
use super::scripts;
use crate::clock::ms;
use crate::failure::{check, fail};
use crate::faults::BadDisk;
use crate::mark::MarkService;
use crate::nodes::*;
use crate::world::World;

scripts![
    follower_stops_a_ledger_that_has_resumed_on_a_mark_that_went_back_too,
    follower_stops_a_ledger_whose_partitions_are_apart: SixMachines,
    follower_stops_a_lone_site_and_the_other_when_it_returns,
    follower_stops_a_ledger_whose_recovery_has_claimed_to_lose_nothing,
    named_follower_stops_the_ledger_however_late_it_comes,
    ledger_resumes_only_once_every_named_member_has_sent_a_cursor_from_before_the_stop: SixMachines,
    second_follower_of_a_named_member_stops_the_ledger_after_the_first_has_found_no_loss,
    member_that_only_one_node_names_is_awaited_until_operators_vouch_for_every_disk,
    node_that_restarts_alone_does_not_wait_for_followers_or_the_standby,
    ledger_resumes_after_a_full_stop_only_once_its_standby_has_reported,
    empty_machine_of_the_standby_does_not_speak_for_its_site,
    empty_site_of_the_standby_does_not_end_the_wait,
    standby_and_named_follower_each_stand_in_for_a_mark,
    standby_does_not_stand_in_for_a_mark_that_is_only_out_of_reach,
    site_that_ran_on_and_saw_nothing_does_not_end_the_wait_for_the_standby,
    named_follower_is_not_awaited_at_the_first_start_after_a_recovery,
    operators_who_vouch_for_every_disk_end_the_wait_for_one_machine_of_the_standby,
    operators_who_vouch_for_every_disk_end_the_wait_for_a_silent_standby,
    standby_that_has_more_keeps_the_ledger_from_resuming_and_then_stops_it,
    ledger_that_passes_the_standbys_epoch_with_fewer_records_stops,
    ledger_that_serves_stops_only_once_two_of_the_standbys_machines_see_another_history,
    standby_that_has_more_of_one_partition_keeps_every_machine_waiting: SixMachines,
];

fn data_nodes(world: &World) -> Nodes {
    world.running() & DATA
}

fn stop_everything(world: &mut World) {
    world.setup.tuning.await_followers_for = node::Tuning::default().await_followers_for;
    world.stop_load();
    world.await_quiet();
    world.kill(ALL);
}

fn is_stopped(world: &World) -> bool {
    data_nodes(world).iter().all(|node| world.replicator(node).is_loss_proved())
}

fn present_a_cursor(world: &mut World, gateway: Nodes) {
    present_a_cursor_of(world, world.machine(gateway.id()).ledger, gateway);
}

fn present_a_cursor_of(world: &mut World, ledger: Uuid, gateway: Nodes) {
    world.has_made_up_a_loss = true;
    let member = world.openings()[0].member;
    let config = world.setup.config(gateway.id(), ledger);
    let query =
        FeedQuery { member, after: node::cursor_of_a_lost_history(&config, member), limit: 9 };
    world.call(gateway.id(), Caller::Member(member), Call::LiveFeed(query, Default::default()));
}

fn check_that_none_is_answered(world: &World, calls: &[CallId]) {
    let answer = calls
        .iter()
        .filter_map(|&call| world.clients.reply(call))
        .find(|reply| !matches!(reply, Reply::Retry(_)));
    check!(answer.is_none(), "the ledger has answered {answer:?}");
}

/// A payer tries every 20 ms at every node, and the follower only every 800 ms, at one.
fn race_a_follower_against_a_payer(world: &mut World) {
    let (mut calls, phase) = (Vec::new(), world.rng.within(0..40));
    for round in 0..400 {
        for node in data_nodes(world).iter() {
            calls.extend([world.pay(node.into()), world.read(node.into())]);
        }
        if round % 40 == phase {
            present_a_cursor(world, A2);
        }
        world.run(ms(20));
        check_that_none_is_answered(world, &calls);
        if is_stopped(world) {
            return;
        }
    }
    check!(false, "the cursor has not stopped the ledger");
}

/// Only a recovery ends the stop, and it announces a loss of any age.
fn expect_a_stop_until_a_recovery(world: &mut World, reason: &str) {
    world.expect_refusal_at(DATA);
    world.kill(ALL);
    world.swap_disk(A2.id(), BadDisk::Empty);
    world.start(ALL);
    world.wait_about_a_second();
    world.expect_refusal_at(DATA);
    data_nodes(world).iter().for_each(|node| world.expect_reason(node.into(), reason));
    world.expect_reason(W, "to take calls");
    (world.has_standby, world.setup.awaited_followers) = Default::default();
    let risk = recover(world, Nodes::default()).risk;
    check!(
        risk.as_ref().is_some_and(|risk| risk.since.is_none()),
        "the recovery's risk is {risk:?}"
    );
}

/// A follower that is not named is not awaited. The scripts in `marks` show what keeps the ledger from resuming.
fn follower_stops_a_ledger_that_has_resumed_on_a_mark_that_went_back_too(world: &mut World) {
    stop_everything(world);
    world.start(ALL);
    world.expect_service();
    present_a_cursor(world, A2);
    world.expect("the ledger has stopped", is_stopped);
    expect_a_stop_until_a_recovery(world, "a feed cursor of member");
}

fn follower_stops_a_ledger_whose_partitions_are_apart(world: &mut World) {
    follower_stops_a_ledger_that_has_resumed_on_a_mark_that_went_back_too(world);
}

fn follower_stops_a_lone_site_and_the_other_when_it_returns(world: &mut World) {
    super::degraded::lose_site_b(world);
    world.stop_load();
    present_a_cursor(world, A2);
    world.expect("the ledger has stopped", is_stopped);
    world.start(B);
    expect_a_stop_until_a_recovery(world, "a feed cursor of member");
}

fn follower_stops_a_ledger_whose_recovery_has_claimed_to_lose_nothing(world: &mut World) {
    let earlier = world.ledgers.current;
    world.kill(ALL);
    recover_without_risk(world, Nodes::default());
    world.stop_load();
    present_a_cursor_of(world, earlier, A2);
    world.expect("the ledger has stopped", is_stopped);
    expect_a_stop_until_a_recovery(world, "a feed cursor of member");
}

fn member_without_accounts() -> MemberId {
    999.try_into().expect("it is a member's number")
}

/// Returns the cursor that follows one page.
fn read_a_page(
    world: &mut World,
    node: Nodes,
    caller: Caller,
    member: MemberId,
    after: Cursor,
) -> Cursor {
    let call = world.call(
        node.id(),
        caller,
        Call::LiveFeed(FeedQuery { member, after, limit: 2 }, Default::default()),
    );
    world.expect("the feed is answered", |world| world.clients.reply(call).is_some());
    match world.clients.reply(call) {
        Some(Reply::Feed(page)) => page.next.clone(),
        reply => fail!(Stuck, "a follower is told {reply:?}"),
    }
}

fn follow(world: &mut World, node: Nodes, member: MemberId, after: Cursor) -> Cursor {
    read_a_page(world, node, Caller::Member(member), member, after)
}

fn expect_a_wait_for(world: &mut World, member: MemberId) {
    world.wait(2_000..=2_100);
    world.expect_refusal_at(DATA);
    for node in data_nodes(world).iter() {
        world.expect_reason(node.into(), &format!("member {member} to follow the feed"));
        check!(
            world.node(node).is_some_and(|it| it.status().is_ready()),
            "a load balancer would keep followers from {node:?}"
        );
    }
}

/// Names the member, and returns its follower's cursor from before the stop.
fn name_a_member(world: &mut World, member: MemberId) -> Cursor {
    world.setup.awaited_followers.push(member);
    follow(world, A1, member, Cursor::default())
}

fn restart_without_the_named_follower(world: &mut World) -> (MemberId, Cursor) {
    let member = world.openings()[0].member;
    let cursor = name_a_member(world, member);
    stop_everything(world);
    world.start(ALL);
    expect_a_wait_for(world, member);
    (member, cursor)
}

fn named_follower_stops_the_ledger_however_late_it_comes(world: &mut World) {
    restart_without_the_named_follower(world);
    race_a_follower_against_a_payer(world);
    expect_a_stop_until_a_recovery(world, "a feed cursor of member");
}

fn ledger_resumes_only_once_every_named_member_has_sent_a_cursor_from_before_the_stop(
    world: &mut World,
) {
    let other = member_without_accounts();
    let others_cursor = name_a_member(world, other);
    stop_everything(world);
    world.start(ALL);
    expect_a_wait_for(world, other);
    // Neither a reader that has seen nothing, nor an operator, speaks for the member's follower.
    (0..3).fold(Cursor::default(), |after, _| follow(world, A2, other, after));
    read_a_page(world, A2, Caller::Operator, other, others_cursor.clone());
    expect_a_wait_for(world, other);
    follow(world, B2, other, others_cursor.clone());
    world.resume();

    // Each stop needs every member's word again, and each may give it to another node.
    world.setup.awaited_followers.clear();
    let member = world.openings()[0].member;
    let cursor = name_a_member(world, member);
    world.setup.awaited_followers.push(other);
    stop_everything(world);
    world.start(ALL);
    expect_a_wait_for(world, other);
    follow(world, A3, other, others_cursor);
    expect_a_wait_for(world, member);
    follow(world, B1, member, cursor);
    world.resume();
}

fn second_follower_of_a_named_member_stops_the_ledger_after_the_first_has_found_no_loss(
    world: &mut World,
) {
    let (member, cursor) = restart_without_the_named_follower(world);
    follow(world, B1, member, cursor);
    race_a_follower_against_a_payer(world);
    expect_a_stop_until_a_recovery(world, "a feed cursor of member");
}

fn member_that_only_one_node_names_is_awaited_until_operators_vouch_for_every_disk(
    world: &mut World,
) {
    stop_everything(world);
    world.start(ALL - B3);
    world.setup.awaited_followers.push(member_without_accounts());
    world.start(B3);
    expect_a_wait_for(world, member_without_accounts());
    world.vouch(ALL - B3);
    world.expect_refusal_at(DATA);
    world.vouch(ALL);
    world.resume();
}

fn node_that_restarts_alone_does_not_wait_for_followers_or_the_standby(world: &mut World) {
    world.setup.awaited_followers.push(member_without_accounts());
    (world.setup.tuning.await_followers_for, world.has_standby) = (ms(3_600_000), true);
    for node in (DATA & world.setup.nodes).iter() {
        world.restart(node.into());
        world.expect_service_at(node.into());
        world.reach("the cluster is back to normal", World::is_normal);
    }
}

/// Every data node hears of a standby that has all the ledger's records, and `more` bytes of the last partition's.
fn report(world: &mut World, machine: &str, more: u64, stopped: Option<StandbyStop>) {
    let position = position(world, more);
    tell_every_data_node(world, machine, Some(position), stopped);
}

fn position(world: &World, more: u64) -> StandbyPosition {
    let position = |partition| {
        let archive_end = world.invariants.reference(partition).ledger().archive_end();
        let (archive_digest, digest) = Default::default();
        PartitionPosition { archive_end, archive_digest, digest }
    };
    let mut partitions: Vec<_> = world.partitions().map(position).collect();
    let last = &mut partitions.last_mut().expect("there is a partition").archive_end;
    *last = ArchiveOffset(last.0 + more);
    let ledger = world.invariants.reference(P0).ledger();
    StandbyPosition { epoch: ledger.epoch(), time: ledger.time(), partitions }
}

fn tell_every_data_node(
    world: &mut World,
    machine: &str,
    position: Option<StandbyPosition>,
    stopped: Option<StandbyStop>,
) {
    world.has_made_up_a_loss |= stopped.is_some();
    let site = ["1", "2", "3"].map(|number| format!("{}{number}", &machine[..1]));
    let neighbours = site.into_iter().filter(|it| it != machine).collect();
    let ((standby, saved_policy, expires), machine) = (Default::default(), machine.to_owned());
    let report = StandbyReport {
        standby,
        machine,
        neighbours,
        position,
        stopped,
        saved_policy,
        expires,
        newest_rules: ledger::Rules::NEWEST.get(),
    };
    for node in data_nodes(world).iter() {
        world.give(node, Input::StandbyReport(report.clone().into()));
    }
}

fn restart_beside_a_silent_standby(world: &mut World) {
    stop_everything(world);
    world.has_standby = true;
    world.start(ALL);
    world.wait(2_000..=2_100);
    world.expect_refusal_at(DATA);
    world.expect_reason(B1, "the standby to say what it has");
}

fn ledger_resumes_after_a_full_stop_only_once_its_standby_has_reported(world: &mut World) {
    restart_beside_a_silent_standby(world);
    for machine in ["a1", "a2", "a3"] {
        report(world, machine, 0, None);
    }
    world.resume();
}

fn restart_beside_a_standby_that_lacks_a_machine(world: &mut World) {
    restart_beside_a_silent_standby(world);
    tell_every_data_node(world, "a1", None, None);
    report(world, "a2", 0, None);
    world.wait(1_000..=1_100);
    world.expect_refusal_at(DATA);
    world.expect_reason(B1, "has not heard from a3.");
}

fn empty_machine_of_the_standby_does_not_speak_for_its_site(world: &mut World) {
    restart_beside_a_standby_that_lacks_a_machine(world);
    report(world, "a3", 1, None);
    report(world, "a3", 1, Some(StandbyStop::OtherHistory));
    expect_a_stop_until_a_recovery(world, "promote the standby");
}

fn empty_site_of_the_standby_does_not_end_the_wait(world: &mut World) {
    restart_beside_a_silent_standby(world);
    ["b1", "b2", "b3"].into_iter().for_each(|it| tell_every_data_node(world, it, None, None));
    world.wait(1_000..=1_100);
    world.expect_refusal_at(DATA);
    ["a1", "a2", "a3"].into_iter().for_each(|machine| report(world, machine, 0, None));
    world.resume();
}

fn standby_and_named_follower_each_stand_in_for_a_mark(world: &mut World) {
    world.mark_store.service = MarkService::Absent;
    ledger_resumes_after_a_full_stop_only_once_its_standby_has_reported(world);
    world.has_standby = false;
    let (member, cursor) = restart_without_the_named_follower(world);
    follow(world, B1, member, cursor);
    world.resume();
}

fn standby_does_not_stand_in_for_a_mark_that_is_only_out_of_reach(world: &mut World) {
    stop_everything(world);
    (world.mark_store.service, world.has_standby) = (MarkService::Down, true);
    world.start(ALL);
    for _ in 0..3 {
        world.wait_about_a_second();
        ["x1", "x2", "x3"].into_iter().for_each(|machine| report(world, machine, 0, None));
    }
    world.expect_refusal_at(DATA);
    world.expect_reason(B1, "a current mark");
    (world.mark_store.service, world.has_standby) = (MarkService::Forgets, false);
    world.resume();
}

/// Site B has taken calls all along, and its link to the witness returns before that to site A.
fn site_that_ran_on_and_saw_nothing_does_not_end_the_wait_for_the_standby(world: &mut World) {
    world.cut(B, A | W);
    world.expect_service_at(A);
    world.stop_load();
    world.kill(A | W);
    (world.mark_store.service, world.has_standby) = (MarkService::Absent, true);
    world.repair_links();
    world.cut(A, B);
    world.start(A | W);
    world.wait(3000..=3100);
    world.repair_links();
    world.wait(3000..=3100);
    world.expect_refusal_at(DATA);
    (world.mark_store.service, world.has_standby) = (MarkService::Forgets, false);
    world.resume();
}

/// Nobody can have a cursor of the new ledger yet.
fn named_follower_is_not_awaited_at_the_first_start_after_a_recovery(world: &mut World) {
    stop_everything(world);
    world.setup.awaited_followers.push(member_without_accounts());
    recover_without_risk(world, Nodes::default());
    world.resume();
    world.setup.awaited_followers.clear();
}

fn operators_who_vouch_for_every_disk_end_the_wait_for_one_machine_of_the_standby(
    world: &mut World,
) {
    restart_beside_a_standby_that_lacks_a_machine(world);
    world.vouch(ALL);
    world.resume();
}

fn operators_who_vouch_for_every_disk_end_the_wait_for_a_silent_standby(world: &mut World) {
    restart_beside_a_silent_standby(world);
    world.vouch(ALL - B3);
    world.expect_refusal_at(DATA);
    world.vouch(ALL);
    world.resume();
}

/// The operators' word stands in only for a standby that is silent.
fn standby_that_has_more_keeps_the_ledger_from_resuming_and_then_stops_it(world: &mut World) {
    restart_beside_a_silent_standby(world);
    report(world, "a1", 1, None);
    world.vouch(ALL);
    world.expect_refusal_at(DATA);
    world.expect_reason(B1, "as much as the standby has");
    report(world, "a1", 1, Some(StandbyStop::OtherHistory));
    expect_a_stop_until_a_recovery(world, "promote the standby");
}

fn standby_that_has_more_of_one_partition_keeps_every_machine_waiting(world: &mut World) {
    standby_that_has_more_keeps_the_ledger_from_resuming_and_then_stops_it(world);
}

fn ledger_that_serves_stops_only_once_two_of_the_standbys_machines_see_another_history(
    world: &mut World,
) {
    for _ in 0..2 {
        report(world, "a1", 1, Some(StandbyStop::OtherHistory));
        report(world, "a2", 0, Some(StandbyStop::Unsound));
    }
    for machine in ["b1", "b2"] {
        tell_every_data_node(world, machine, None, Some(StandbyStop::OtherHistory));
    }
    world.expect_service();
    world.stop_load();
    report(world, "a3", 0, Some(StandbyStop::OtherHistory));
    expect_a_stop_until_a_recovery(world, "promote the standby");
}

/// The standby's own cuts move the epochs on. It cannot check them, since its copy would first have to be audited.
fn ledger_that_passes_the_standbys_epoch_with_fewer_records_stops(world: &mut World) {
    restart_beside_a_silent_standby(world);
    let mut position = position(world, 1);
    (position.epoch, world.has_made_up_a_loss) = (position.epoch.previous(), true);
    tell_every_data_node(world, "a1", Some(position), None);
    expect_a_stop_until_a_recovery(world, "promote the standby");
}
