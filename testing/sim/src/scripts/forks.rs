//! Scripts in which a leader goes back to a snapshot that includes its memory, and logs other entries under
//! the terms and indexes of those that it has forgotten.

use replication::simulation::PacketKind;

use super::duplicates::{Snapshot, quiesce_and_take_snapshot, revert};
use super::helpers::{P0, append, raft};
use super::scripts;
use crate::clock::ms;
use crate::failure::check;
use crate::faults::{BadDisk, FOR_EVER};
use crate::invariants::group;
use crate::network::Envelope;
use crate::nodes::*;
use crate::world::World;

scripts![
    reverted_leader_logs_a_transfer_before_it_hears_from_anyone,
    reverted_leader_gets_the_acknowledgements_of_forgotten_entries,
    reverted_leader_is_rebooted_before_it_notices,
    reverted_leader_of_an_idle_ledger_logs_an_entry_of_its_own_accord,
    leader_is_reverted_by_less_than_a_heartbeat,
    reverted_leader_returns_after_the_others_have_compacted_their_logs,
    followers_that_missed_the_forgotten_entries_take_the_new_ones: BareMajorities,
    followers_that_take_the_new_entries_are_a_quorum_with_the_reverted_leader: BareMajorities,
    reverted_leader_commits_before_the_second_hand_news_of_its_answers_arrives: ProductionRoles & BareMajorities,
    only_one_follower_has_second_hand_news_of_a_reverted_leader,
    only_an_acknowledgement_brings_second_hand_news_to_a_reverted_leader,
    only_the_witness_reminds_a_reverted_leader_in_an_acknowledgement: BareMajorities,
    only_the_witness_can_tell_a_candidate_that_it_is_on_the_wrong_branch: BareMajorities,
    learner_on_the_wrong_branch_asks_the_rebooted_leader_for_its_vote: BareMajorities,
    power_fails_before_anyone_has_noticed_a_fork,
];

/// a1 notices the revert and exits. But its log now has other entries than its peers' under the same
/// term and index, and Raft takes them for the same.
fn reverted_leader_logs_a_transfer_before_it_hears_from_anyone(world: &mut World) {
    let snapshot = quiesce_and_take_snapshot(world, A1);
    world.pay_until_settled(A1);
    world.cut(A1, ALL);
    world.wait(20..=30);
    revert(world, snapshot);
    world.pay(A1);
    world.wait(20..=30);
    world.reconnect(A1, ALL);
    world.reach("a1 has stopped", |world| !world.running().has(A1.id()));
    world.start(A1);
    world.expect_service();
}

fn reverted_leader_gets_the_acknowledgements_of_forgotten_entries(world: &mut World) {
    let snapshot = quiesce_and_take_snapshot(world, A1);
    world.hold(|packet| packet.goes(ALL, A1));
    let before = world.p0_replica(A2).last;
    world.pay(A1);
    world.reach("a2 has the entry", |world| world.p0_replica(A2).last > before);
    world.wait(20..=30);
    revert(world, snapshot);
    let call = world.pay(A1);
    await_an_entry_at_a1(world);
    world.release(|packet| packet.kind() == Some(PacketKind::Acknowledgement));
    world.wait(10..=15);
    check!(!world.is_answered(call), "a1 has settled a transfer that nobody else has");
    expect_a1_to_stop_and_start_it(world);
}

fn reverted_leader_is_rebooted_before_it_notices(world: &mut World) {
    fork_on_a1_alone(world);
    world.restart(A1);
    world.reconnect(A1, ALL);
    world.expect_service_at(A1);
}

/// No client calls after the revert. a1 hears of the forgotten transfer's epoch, and closes it.
fn reverted_leader_of_an_idle_ledger_logs_an_entry_of_its_own_accord(world: &mut World) {
    let snapshot = quiesce_and_take_snapshot(world, A1);
    world.pay_until_settled(A1);
    world.hold(|packet| packet.goes(ALL, A1) && packet.kind().is_some());
    world.wait(20..=30);
    revert(world, snapshot);
    await_an_entry_at_a1(world);
    expect_a1_to_stop_and_start_it(world);
}

/// a1 answers no heartbeat between the snapshot and the revert, so only the logs show what has happened.
fn leader_is_reverted_by_less_than_a_heartbeat(world: &mut World) {
    let snapshot = quiesce_and_take_snapshot(world, A1);
    world.hold(|packet| packet.goes(ALL, A1) && is_heartbeat(packet));
    world.pay_until_settled(A1);
    world.wait(10..=15);
    revert(world, snapshot);
    world.pay(A1);
    world.wait(5..=10);
    expect_a1_to_stop_and_start_it(world);
}

fn reverted_leader_returns_after_the_others_have_compacted_their_logs(world: &mut World) {
    fork_on_a1_alone(world);
    let last = world.p0_replica(A1).last.index;
    world.kill(A1);
    world.repair_links();
    let has_passed = |world: &World, it: Nodes| world.disk(it).checkpoint_index(group(P0)) > last;
    while !(DATA & world.running()).iter().all(|it| has_passed(world, it.into())) {
        world.pay_until_settled(A2);
    }
    world.restart(DATA - A1);
    world.start(A1);
    world.expect_service_at(A1);
}

/// b2 and b3 have the longest logs. The others must elect a leader of their own, and it must put those right.
fn followers_that_missed_the_forgotten_entries_take_the_new_ones(world: &mut World) {
    fork_between(world, A2 | A3 | B1, B2 | B3);
    world.kill(A1);
    world.hold(|_| false);
    world.expect_service_at(B2);
}

/// a1 gets their acknowledgements, and they get its own. Neither branch can win an election, so those on the
/// new one must pull the other from b1.
fn followers_that_take_the_new_entries_are_a_quorum_with_the_reverted_leader(world: &mut World) {
    fork_between(world, A3 | B1, A2 | B2 | B3);
    world.release(|it| it.goes(A2 | B2, A1) && it.kind() == Some(PacketKind::Acknowledgement));
    world.wait(10..=15);
    world.hold(|_| false);
    world.expect("a1 has stopped", |world| !world.running().has(A1.id()));
    world.expect_service_at(B2);
}

/// a2 and b2 have heard from the others that a1 has answered since the snapshot. Only their heartbeats
/// would tell a1, and their acknowledgements overtake those.
fn reverted_leader_commits_before_the_second_hand_news_of_its_answers_arrives(world: &mut World) {
    let (snapshot, others) = (quiesce_and_take_snapshot(world, A1), A2 | B2 | B3);
    world.cut(A1, others);
    world.hold(move |it| it.goes(ALL - others, others) && !is_heartbeat(it));
    world.pay_until_settled(A1);
    world.wait(30..=40);
    world.pause(ALL - others, FOR_EVER);
    world.wait(5..=8);
    revert(world, snapshot);
    world.hold(move |it| it.goes(others, A1) && is_heartbeat(it));
    world.reconnect(A1, others);
    world.pay(A1);
    world.wait(15..=20);
    world.hold(|_| false);
    world.expect_refusal_at(B2);
}

/// Only b2 has that news. a2 and b3 have none, and would learn of the commit from its acknowledgement.
fn only_one_follower_has_second_hand_news_of_a_reverted_leader(world: &mut World) {
    revert_a1_after_only_b2_has_heard_of_it(world, |it| it.goes(B2, A1));
    world.hold(|_| false);
    world.expect_refusal_at(B2);
}

/// The same, but a1 gets b2's acknowledgement.
fn only_an_acknowledgement_brings_second_hand_news_to_a_reverted_leader(world: &mut World) {
    revert_a1_after_only_b2_has_heard_of_it(world, |_| false);
    world.hold(|_| false);
    world.expect_refusal_at(B2);
}

/// A transfer settles on a1, a3 and b1, through the witness. Of the rest, only b2 hears their heartbeats.
/// a1 is reverted, and sends another transfer to the rest while the `late` packets are held back.
fn revert_a1_after_only_b2_has_heard_of_it(world: &mut World, late: fn(&Envelope) -> bool) {
    let (snapshot, others) = (quiesce_and_take_snapshot(world, A1), A2 | B2 | B3);
    let is_news = |it: &Envelope| is_heartbeat(it) && it.goes(ALL - A1, A1 | A2 | B3);
    world.cut(A1, others);
    world.hold(move |it| is_news(it) && !it.goes(ALL, A1));
    world.pay_until_settled(A1);
    world.wait(30..=40);
    world.pause(ALL - others, FOR_EVER);
    world.wait(5..=8);
    world.hold(move |it| is_news(it) || late(it));
    revert(world, snapshot);
    world.reconnect(A1, others);
    world.pay(A1);
    world.wait(15..=20);
}

/// A transfer settles on a1, a2 and b1. The witness has no position for it, but a1 has answered its heartbeats.
/// After the revert it would complete a quorum with b2, which has no news.
fn only_the_witness_reminds_a_reverted_leader_in_an_acknowledgement(world: &mut World) {
    let (snapshot, others) = (quiesce_and_take_snapshot(world, A1), A3 | B2 | B3);
    world.hold(move |it| {
        it.goes(ALL - others, others) && is_heartbeat(it)
            || it.goes(ALL, others | W) && it.partition() == Some(P0) && raft(it, ALL, ALL)
    });
    world.pay_until_settled(A1);
    world.wait(30..=40);
    world.cut(A2 | B1, ALL - A2 - B1);
    world.cut(A1, others | W);
    world.pause(A2 | B1, FOR_EVER);
    world.wait(5..=8);
    world.hold(|it| it.goes(W, ALL) && is_heartbeat(it));
    revert(world, snapshot);
    world.reconnect(A1, others | W);
    world.pay(A1);
    world.wait(60..=70);
    world.hold(|_| false);
    world.expect_refusal_at(B2);
    // The witness's word does not stop a1. The first heartbeat from a2 or b1 would.
    world.kill(A1);
}

/// The transfer is on b1 and the learner a3, and the witness has completed its quorum. a2 and b2 have a
/// longer log, and reach only the witness.
fn only_the_witness_can_tell_a_candidate_that_it_is_on_the_wrong_branch(world: &mut World) {
    fork_between(world, A3 | B1, A2 | B2 | B3);
    world.kill(A1);
    world.pause(A3 | B1, FOR_EVER);
    world.hold(|_| false);
    world.expect_refusal_at(B2);
    world.expect_reason(B2, "to choose a branch");
}

/// b3 is away while a1 polls the voters. Its log then reaches a1's vote floor, and b2 and the witness know
/// of neither branch.
fn learner_on_the_wrong_branch_asks_the_rebooted_leader_for_its_vote(world: &mut World) {
    fork_between(world, A2 | B1, B3);
    world.pause(B3, ms(600));
    world.hold(|packet| packet.kind().is_some() && !is_heartbeat(packet));
    world.restart(A1);
    world.reach("a1 has rejoined", |world| world.p0_replica(A1).admitted);
    world.pause(A2 | B1, FOR_EVER);
    world.hold(|_| false);
    world.expect_refusal_at(B2);
}

/// Every node polls, and a1 has the longest log. The runbook's way out is to take its disk away.
fn power_fails_before_anyone_has_noticed_a_fork(world: &mut World) {
    let snapshot = quiesce_and_take_snapshot(world, A1);
    world.hold(|packet| packet.goes(ALL, A1));
    world.pay(A1);
    world.wait(20..=30);
    world.cut(A1, ALL);
    revert_and_outgrow(world, snapshot, A1, A2);
    world.kill(ALL);
    world.repair_links();
    world.start(ALL);
    world.expect_refusal_at(DATA);
    world.expect_reason(B2, "to choose a branch");
    world.kill(ALL);
    world.swap_disk(A1.id(), BadDisk::Empty);
    world.start(ALL);
    world.expect_service();
}

/// Leaves a1 cut off, with a transfer in the place of one that has settled.
fn fork_on_a1_alone(world: &mut World) {
    let snapshot = quiesce_and_take_snapshot(world, A1);
    world.pay_until_settled(A1);
    world.cut(A1, ALL);
    world.wait(20..=30);
    revert(world, snapshot);
    world.pay(A1);
    await_an_entry_at_a1(world);
}

/// A transfer settles on a1 and the `old` nodes. a1 is then reverted, hears nothing, and gives a longer
/// branch to the `new` ones.
fn fork_between(world: &mut World, old: Nodes, new: Nodes) {
    let snapshot = quiesce_and_take_snapshot(world, A1);
    world.wait(30..=40);
    // The witness is needed unless two other voters have the transfer.
    let told = if (old & world.usual_voters(P0)).count() < 2 { old | W } else { old };
    world.hold(move |packet| append(packet, A1, ALL - told) && packet.partition() == Some(P0));
    world.pay_until_settled(A1);
    world.wait(20..=30);
    world.hold(move |packet| packet.goes(ALL, A1) || append(packet, A1, ALL - new));
    world.pause(A1, FOR_EVER);
    world.wait(5..=8);
    revert_and_outgrow(world, snapshot, new, old);
}

/// Reverts a1, which then logs transfers until the `new` nodes have longer logs than the `old` ones.
fn revert_and_outgrow(world: &mut World, snapshot: Snapshot, new: Nodes, old: Nodes) {
    let ends = |world: &World, nodes: Nodes| -> Vec<_> {
        nodes.iter().map(|it| world.p0_replica(it.into()).durable).collect()
    };
    let has_outgrown =
        |world: &World| ends(world, new).iter().min() > ends(world, old).iter().max();
    revert(world, snapshot);
    for _ in 0..20 {
        world.pay(A1);
        if world.run_until(ms(3), has_outgrown) {
            break;
        }
    }
    world.require("the new branch is the longer", has_outgrown(world));
    new.iter()
        .zip(old.iter())
        .for_each(|(one, other)| require_a_fork(world, one.into(), other.into()));
}

fn await_an_entry_at_a1(world: &mut World) {
    let before = world.p0_replica(A1).last;
    world.reach("a1 has stored an entry", |world| world.p0_replica(A1).durable > before);
    require_a_fork(world, A1, A2);
}

fn require_a_fork(world: &mut World, one: Nodes, other: Nodes) {
    let end = world.p0_replica(one).last.min(world.p0_replica(other).last).index;
    let has_forked = (end.saturating_sub(20)..=end).any(|index| {
        let [one, other] = [one, other].map(|it| world.replicator(it.id()).entry(group(P0), index));
        one.zip(other).is_some_and(|(one, other)| one.0 == other.0 && one.1 != other.1)
    });
    world.require("two logs have different entries under one term and index", has_forked);
}

fn expect_a1_to_stop_and_start_it(world: &mut World) {
    world.repair_links();
    world.expect("a1 has stopped", |world| !world.running().has(A1.id()));
    world.start(A1);
    world.expect_service_at(A1);
}

pub fn is_heartbeat(packet: &Envelope) -> bool {
    packet.kind() == Some(PacketKind::Heartbeat)
}
