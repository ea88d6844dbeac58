//! Scripts in which a process loses time: it is reverted to a snapshot that is some seconds old, or is frozen,
//! or a clock is wrong.
//!
//! No news of the reverted process's answers reaches it. `known_issues` has the same reverts without the delay.
//! On bare metal a freeze must cause no wait, but a restored process must be noticed. `vouches` has the same freezes on other hosts.

use super::degraded::{cut_off_site_b, lose_site_b};
use super::duplicates::{
    Snapshot, clone_with_memory, quiesce_and_take_snapshot, revert,
    settle_on_three_voters_and_freeze_two, take_snapshot_after, take_snapshots_after,
};
use super::helpers::P0;
use super::scripts;
use super::wide_quorums::try_to_pay;
use crate::clock::ms;
use crate::failure::check;
use crate::faults::{BadDisk, FOR_EVER};
use crate::nodes::*;
use crate::world::World;

scripts![
    slowly_reverted_voter_meets_only_peers_that_it_never_answered_since: ProductionRoles & BareMajorities,
    slowly_reverted_voters_peers_freeze_before_they_tell_of_its_answers: BareMajorities,
    slowly_reverted_voter_meets_a_candidate_before_the_news_of_its_answers_arrives: ProductionRoles & BareMajorities,
    slowly_reverted_leader_meets_a_quorum_that_it_never_answered_since: ProductionRoles & BareMajorities,
    witness_is_cloned_from_an_older_snapshot_during_a_cut,
    reverted_voter_has_only_its_own_clock_to_go_by: ProductionRoles & BareMajorities,
    voter_is_reverted_to_just_after_the_pause_for_its_snapshot: ProductionRoles & BareMajorities,
    frozen_node_begins_again_once,
    node_is_frozen_again_and_again,
    every_machine_is_frozen,
    every_machine_is_frozen_while_another_is_dead,
    only_site_and_the_witness_wake_one_after_another,
    site_goes_back_to_before_the_witness_froze: Unwitnessed,
    lone_site_goes_back_beside_a_witness_that_was_frozen_meanwhile: Unwitnessed,
    two_voters_go_back_beside_a_frozen_witness: ProductionRoles & FirstRules,
    two_voters_go_back_beside_a_witness_that_was_cut_off_and_then_froze: ProductionRoles & FirstRules,
    lone_site_goes_back_after_the_frozen_witness_has_heard_from_it: Unwitnessed,
    lone_site_loses_power_after_the_frozen_witness_has_heard_from_it: Unwitnessed,
    site_is_frozen_while_the_witness_is_dead,
    only_site_and_the_witness_freeze_in_turn: BareMetal,
    site_dies_while_the_witness_is_frozen: BareMetal,
    three_voters_freeze_while_a_learner_is_dead: ProductionRoles & BareMetal,
    site_on_bare_metal_is_frozen_while_the_witness_is_dead: BareMetal,
    site_goes_back_to_before_a_witness_on_bare_metal_froze: BareMetal,
    lone_site_loses_power_while_a_witness_on_bare_metal_is_frozen: BareMetal,
    two_processes_on_bare_metal_are_restored_from_checkpoints: ProductionRoles & BareMetal,
    witness_on_bare_metal_is_restored_from_a_checkpoint_during_a_cut: BareMetal,
    frozen_node_on_bare_metal_does_not_begin_again: BareMetal,
    short_stalls_during_a_cut_do_not_add_up,
    wrong_clock_keeps_no_node_from_rejoining,
    wrong_clock_at_the_witness_makes_nobody_begin_again,
];

fn revert_slowly(world: &mut World, node: Nodes, snapshot: Snapshot) {
    world.pause(node, FOR_EVER);
    world.wait(1100..=3000);
    revert(world, snapshot);
}

fn slowly_reverted_voter_meets_only_peers_that_it_never_answered_since(world: &mut World) {
    revert_a2_beside_peers_that_were_cut_from(world, A1 | A2 | B1);
}

fn slowly_reverted_voters_peers_freeze_before_they_tell_of_its_answers(world: &mut World) {
    revert_a2_beside_peers_that_were_cut_from(world, A2);
}

/// In some seeds a2 first runs alone for longer than it has lost.
fn revert_a2_beside_peers_that_were_cut_from(world: &mut World, cut_off: Nodes) {
    let (snapshot, others) = (quiesce_and_take_snapshot(world, A2), A3 | B2 | B3 | W);
    world.cut(cut_off, others);
    settle_on_three_voters_and_freeze_two(world);
    revert_slowly(world, A2, snapshot);
    let alone = world.rng.pick(&[0, 4000]);
    world.run(ms(alone));
    world.reconnect(A2, others);
    world.expect_refusal_at(B2);
    world.expect_reason(B2, "a1, b1 to report: a2 restarted or froze");
}

fn slowly_reverted_voter_meets_a_candidate_before_the_news_of_its_answers_arrives(
    world: &mut World,
) {
    let snapshot = quiesce_and_take_snapshot(world, A2);
    world.cut(A1 | A2 | B1 | B3, A3 | B2 | W);
    world.cut(A2, B3);
    settle_on_three_voters_and_freeze_two(world);
    revert_slowly(world, A2, snapshot);
    world.reconnect(A2, B2 | W);
    world.wait_about_a_second();
    world.reconnect(B3, A2 | B2 | W);
    world.expect_refusal_at(B2);
}

/// a1 logs an entry before it hears from anyone. If no node knows which branch is committed, the ledger
/// waits, so the script ends by giving up a1's as the runbook says.
fn slowly_reverted_leader_meets_a_quorum_that_it_never_answered_since(world: &mut World) {
    let (snapshot, others) = (quiesce_and_take_snapshot(world, A1), A2 | B2 | B3);
    world.cut(ALL - others, others);
    world.pay_until_settled(A1);
    world.pause(ALL - others, FOR_EVER);
    revert_slowly(world, A1, snapshot);
    world.reconnect(A1, others);
    world.pay(A1);
    world.expect_refusal_at(A1);
    world.kill(ALL);
    world.repair_links();
    world.swap_disk(A1.id(), BadDisk::Empty);
    world.start(ALL);
    world.expect_service();
}

fn witness_is_cloned_from_an_older_snapshot_during_a_cut(world: &mut World) {
    let snapshot = quiesce_and_take_snapshot(world, W);
    world.cut(B, A | W);
    world.expect_voters(A);
    world.pay_until_settled(A1);
    world.wait(1100..=3000);
    clone_with_memory(world, snapshot, B);
    world.expect_refusal_at(B);
    world.expect_service_at(A);
}

fn reverted_voter_has_only_its_own_clock_to_go_by(world: &mut World) {
    let snapshot = quiesce_and_take_snapshot(world, A2);
    revert_a2_beside_frozen_peers(world, snapshot);
}

/// The process in the snapshot has just seen its clock jump, and must believe the next jump too.
fn voter_is_reverted_to_just_after_the_pause_for_its_snapshot(world: &mut World) {
    let snapshot = take_snapshot_after(world, A2, |world| {
        freeze(world, A2, 1100);
        world.wait_about_a_second();
        world.expect_voters(world.usual_voters(P0));
        world.quiesce();
    });
    revert_a2_beside_frozen_peers(world, snapshot);
}

/// The peers that a2 meets have been frozen since the snapshot. The hypervisor moves a2's clock on.
fn revert_a2_beside_frozen_peers(world: &mut World, snapshot: Snapshot) {
    let others = A3 | B2 | B3 | W;
    world.cut(A1 | A2 | B1, others);
    settle_on_three_voters_and_freeze_two(world);
    // The others notice the cut first, so that they do not begin again themselves.
    world.pause(A2, FOR_EVER);
    world.wait(200..=210);
    world.pause(others, FOR_EVER);
    revert_slowly(world, A2, snapshot);
    world.jump_clock(A2.id(), ms(1100));
    world.pause(others, ms(0));
    world.reconnect(A2, others);
    world.expect_refusal_at(B2);
}

fn incarnations(world: &World, nodes: Nodes) -> Vec<u64> {
    (nodes & world.running()).iter().map(|node| world.replicator(node).incarnation()).collect()
}

pub(super) fn freeze(world: &mut World, nodes: Nodes, millis: u64) {
    world.pause(nodes, ms(millis));
    world.run(ms(millis));
}

fn frozen_node_begins_again_once(world: &mut World) {
    let node = world.rng.pick(&[A1, A2, A3, B1, W]);
    let (own, others) = (incarnations(world, node), incarnations(world, ALL - node));
    freeze(world, node, 900);
    world.expect_service();
    check!(incarnations(world, node) == own, "{node} has begun again after a short freeze");
    freeze(world, node, 1100);
    world.wait(30..=40);
    let next = incarnations(world, node);
    check!(next != own, "{node} has gone on after a long freeze");
    world.expect_service();
    world.expect("the cluster is back to normal", World::is_normal);
    check!(incarnations(world, node) == next, "{node} has begun again twice");
    check!(incarnations(world, ALL - node) == others, "another node has begun again");
}

/// A process that had been outbid so often would exit.
fn node_is_frozen_again_and_again(world: &mut World) {
    world.stop_load();
    let (node, mut fresh_starts) = (world.rng.pick(&[A1, W]), 0);
    for round in 0..24 {
        let before = incarnations(world, node);
        freeze(world, node, 1100);
        world.run(ms(if round % 5 == 4 { 10_500 } else { 300 }));
        fresh_starts += u32::from(incarnations(world, node) != before);
    }
    world.require("it has begun again more than 16 times", fresh_starts > 16);
    check!(world.running().has(node.id()), "{node} has stopped");
    world.resume();
}

fn every_machine_is_frozen(world: &mut World) {
    freeze(world, ALL, 3000);
    world.expect_service();
}

/// No poll of all voters could end.
fn every_machine_is_frozen_while_another_is_dead(world: &mut World) {
    let dead = world.rng.pick(&[W, B]);
    world.kill(dead);
    world.expect_service();
    freeze(world, ALL, 3000);
    world.expect_service();
}

/// The data node that wakes first has lost no time against the others, so they need not wait for site B.
fn only_site_and_the_witness_wake_one_after_another(world: &mut World) {
    lose_site_b(world);
    for node in (A | W).iter() {
        let span = ms(1500) + world.rng.up_to(ms(4500));
        world.pause(node.into(), span);
    }
    world.run(ms(6000));
    world.expect_service();
}

/// The witness has forgotten nothing, as a generation counter would confirm. But it has missed what site A settled
/// by contact with site B, so it must not vouch for site A's old disks.
fn site_goes_back_to_before_the_witness_froze(world: &mut World) {
    cut_off_site_b(world);
    world.stop_load();
    world.wait(300..=400);
    world.pause(W, ms(4000));
    // No packet waits for it to wake.
    world.cut(W, DATA);
    world.back_up();
    world.reconnect(A, B);
    world.expect_service();
    world.run(ms(1500));
    world.kill(DATA);
    let site_a = A & world.setup.nodes;
    site_a.iter().for_each(|node| world.swap_disk(node, BadDisk::Old));
    world.run(ms(4000));
    world.reconnect(W, DATA);
    world.start(A);
    world.expect_refusal_at(A);
    world.expect_reason(A1, "site b to say what it has");
    start_both_sites_on_their_newest_disks(world);
}

fn start_both_sites_on_their_newest_disks(world: &mut World) {
    for node in (A & world.setup.nodes).iter() {
        world.swap_disk(node, BadDisk::Earlier(world.machine(node).volumes.len() - 1));
    }
    world.start(DATA);
    world.expect_service();
}

/// Site B is down as the witness freezes, so the freeze does not count as a crash. Returns 2 s before it ends.
fn settle_beside_site_b_while_the_witness_is_frozen(world: &mut World) {
    lose_site_b(world);
    world.stop_load();
    world.wait(300..=400);
    let two_seconds_left = world.now + ms(3000);
    world.pause(W, ms(5000));
    // No packet waits for it to wake.
    world.cut(W, DATA);
    world.back_up();
    world.start(B);
    world.pay_until_settled(A1);
    world.run(two_seconds_left.saturating_sub(world.now));
    world.kill(B);
}

fn put_site_a_back(world: &mut World) {
    world.kill(A);
    (A & world.setup.nodes).iter().for_each(|node| world.swap_disk(node, BadDisk::Old));
}

/// Site B's disks have the transfer. Site A starts before the witness wakes in some seeds, and after that in others.
fn lone_site_goes_back_beside_a_witness_that_was_frozen_meanwhile(world: &mut World) {
    settle_beside_site_b_while_the_witness_is_frozen(world);
    put_site_a_back(world);
    world.wait(1000..=3000);
    world.reconnect(W, DATA);
    world.start(A);
    world.run(ms(1200));
    world.expect_refusal_at(A);
    world.expect_reason(A1, "site b to say what it has");
    start_both_sites_on_their_newest_disks(world);
}

/// a3 runs on, or is frozen beside the witness, and misses everything. The witness takes its word when it wakes,
/// which is right only because nothing commits while both are away.
fn two_voters_go_back_beside_a_frozen_witness(world: &mut World) {
    lose_site_b(world);
    world.stop_load();
    world.wait(300..=400);
    freeze_the_witness_and_put_two_voters_back(world);
}

fn two_voters_go_back_beside_a_witness_that_was_cut_off_and_then_froze(world: &mut World) {
    lose_site_b(world);
    world.stop_load();
    world.wait(300..=400);
    world.cut(W, DATA);
    world.wait(300..=400);
    freeze_the_witness_and_put_two_voters_back(world);
}

/// Site B must be down, and the load stopped.
fn freeze_the_witness_and_put_two_voters_back(world: &mut World) {
    world.pause(W, ms(5000));
    world.cut(W, DATA);
    world.back_up();
    world.cut(A3, ALL);
    if world.rng.pick(&[false, true]) {
        world.pause(A3, ms(5000));
    }
    world.start(B);
    world.wait_about_a_second();
    check!(!try_to_pay(world, A1), "two machines of a lone site settle without the witness");
    world.kill(DATA - A3);
    (A1 | A2).iter().for_each(|node| world.swap_disk(node, BadDisk::Old));
    world.run(ms(5000));
    world.reconnect(W, DATA);
    world.reconnect(A, A);
    world.wait(0..=1000);
    world.start(A1 | A2);
    world.run(ms(1200));
    world.repair_links();
    world.start(DATA);
    world.expect_service();
}

fn wake_the_witness_beside_site_a(world: &mut World) {
    settle_beside_site_b_while_the_witness_is_frozen(world);
    world.reconnect(W, DATA);
    world.run(ms(2500));
    world.expect_service_at(A1);
}

fn lone_site_goes_back_after_the_frozen_witness_has_heard_from_it(world: &mut World) {
    wake_the_witness_beside_site_a(world);
    put_site_a_back(world);
    world.wait(200..=300);
    world.start(A);
    world.expect_refusal_at(A);
    start_both_sites_on_their_newest_disks(world);
}

/// An earlier freeze must not make it wait for the dead site.
fn lone_site_loses_power_after_the_frozen_witness_has_heard_from_it(world: &mut World) {
    wake_the_witness_beside_site_a(world);
    world.kill(A);
    world.wait(200..=300);
    world.start(A);
    world.expect_service();
}

/// The freeze counts as a crash of two voters, so the third must come back, with its own disk.
fn site_is_frozen_while_the_witness_is_dead(world: &mut World) {
    world.kill(W);
    freeze(world, A, 1500);
    world.expect_refusal_at(DATA);
    world.expect_reason(B1, "witness to report");
    world.swap_disk(W.id(), BadDisk::Empty);
    world.start(W);
    world.expect_refusal_at(DATA);
    world.expect_reason(B1, "the witness's own disk");
    world.swap_disk(W.id(), BadDisk::Earlier(world.machine(W.id()).volumes.len() - 1));
    world.start(W);
    world.expect_service();
}

fn only_site_and_the_witness_freeze_in_turn(world: &mut World) {
    freeze_the_only_site_and_the_witness_in_turn(world);
    world.expect_service();
}

pub(super) fn freeze_the_only_site_and_the_witness_in_turn(world: &mut World) {
    lose_site_b(world);
    for frozen in [(A | W) - A1, A1] {
        world.pause(frozen, ms(1500));
        world.run(ms(1490));
    }
    world.wait_about_a_second();
}

fn site_dies_while_the_witness_is_frozen(world: &mut World) {
    world.pause(W, ms(1800));
    world.wait(300..=400);
    world.kill(if world.origin.1.is_multiple_of(2) { B } else { A });
    world.wait(3000..=3100);
    world.expect_service();
}

fn three_voters_freeze_while_a_learner_is_dead(world: &mut World) {
    world.kill(B3);
    world.wait_about_a_second();
    world.pause(A1 | A2 | W, ms(1500));
    world.wait(3000..=3100);
    world.expect_service();
}

fn site_on_bare_metal_is_frozen_while_the_witness_is_dead(world: &mut World) {
    world.kill(W);
    freeze(world, A, 1500);
    world.expect_service();
}

/// The witness has forgotten nothing, and must have missed nothing either. The invariants fail if site A has settled a
/// transfer by contact with site B, because it then resumes on disks without it.
fn site_goes_back_to_before_a_witness_on_bare_metal_froze(world: &mut World) {
    lose_site_b(world);
    world.stop_load();
    world.wait(300..=400);
    world.pause(W, ms(4000));
    world.cut(W, DATA);
    world.back_up();
    world.start(B);
    world.wait_about_a_second();
    try_to_pay(world, A1);
    world.kill(B);
    put_site_a_back(world);
    world.run(ms(3000));
    world.reconnect(W, DATA);
    world.start(A);
    world.expect_service();
}

fn lone_site_loses_power_while_a_witness_on_bare_metal_is_frozen(world: &mut World) {
    lose_site_b(world);
    world.pause(W, ms(2000));
    world.restart(A);
    world.run(ms(2000));
    world.expect_service();
}

/// a2 and b1 are all that the transfer's quorum shares with the machines that still run.
fn two_processes_on_bare_metal_are_restored_from_checkpoints(world: &mut World) {
    let (snapshots, others) =
        (take_snapshots_after(world, [A2, B1], |it| it.quiesce()), A3 | B3 | W);
    world.cut(ALL - others, others);
    world.pay_until_settled(A1);
    world.pause(ALL - others, FOR_EVER);
    world.cut(A2, B1);
    world.wait(1100..=3000);
    snapshots.into_iter().for_each(|snapshot| revert(world, snapshot));
    world.reconnect(A2 | B1, A2 | B1 | others);
    world.expect_refusal_at(B3);
}

fn witness_on_bare_metal_is_restored_from_a_checkpoint_during_a_cut(world: &mut World) {
    witness_is_cloned_from_an_older_snapshot_during_a_cut(world);
}

fn frozen_node_on_bare_metal_does_not_begin_again(world: &mut World) {
    let (node, before) = (world.rng.pick(&[A1, A2, A3, B1, W]), incarnations(world, ALL));
    for millis in [1100, 4000] {
        freeze(world, node, millis);
        world.wait(0..=30);
    }
    world.expect("the cluster is back to normal", World::is_normal);
    check!(incarnations(world, ALL) == before, "a node has begun again");
}

/// Site A is starved of CPU while it serves alone, and its timers fall seconds behind site B's.
fn short_stalls_during_a_cut_do_not_add_up(world: &mut World) {
    cut_off_site_b(world);
    let before = incarnations(world, ALL);
    for _ in 0..10 {
        freeze(world, A, 500);
        world.wait(50..=60);
    }
    world.resume();
    check!(incarnations(world, ALL) == before, "a node has begun again");
}

/// The node's clock gains over a second in each round trip, in steps that are too short to be jumps.
fn race_clock(world: &mut World, node: Nodes, millis: u64) {
    for _ in 0..millis / 2 {
        world.jump_clock(node.id(), ms(900));
        world.run(ms(2));
    }
}

fn wrong_clock_keeps_no_node_from_rejoining(world: &mut World) {
    let first = incarnations(world, ALL - B3);
    race_clock(world, B3, 1500);
    let second = incarnations(world, ALL - B3);
    world.require("the others have begun again", second != first);
    let call = world.pay(A1);
    race_clock(world, B3, 1000);
    check!(world.is_answered(call), "the wrong clock keeps the ledger from serving");
    check!(incarnations(world, ALL - B3) == second, "a node has begun again twice");
}

/// A false witness could send the same times.
fn wrong_clock_at_the_witness_makes_nobody_begin_again(world: &mut World) {
    let before = incarnations(world, DATA);
    race_clock(world, W, 500);
    world.expect_service();
    check!(incarnations(world, DATA) == before, "a node has begun again on the witness's word");
}
