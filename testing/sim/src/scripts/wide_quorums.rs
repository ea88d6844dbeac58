//! Scripts in which a machine is reverted with its memory, loses no time, and hears no news of what it has forgotten.
//! Nothing can notice that, so only the size of the quorums keeps two sides that share that machine from both
//! committing. The invariants are what fails if they do.
//!
//! The later scripts show what those quorums still survive, and where they wait.

use std::ops::RangeInclusive;

use replication::Site;

use super::degraded::lose_site_b;
use super::duplicates::{Snapshot, quiesce_and_take_snapshot, revert, take_snapshot_after};
use super::helpers::{P0, append};
use super::scripts;
use crate::clock::ms;
use crate::failure::check;
use crate::faults::{BadDisk, FOR_EVER};
use crate::nodes::*;
use crate::world::World;

scripts![
    reverted_voter_meets_only_peers_that_it_never_answered_since: ProductionRoles,
    one_machine_of_a_ledger_that_began_with_the_first_rules_is_reverted: ProductionRoles & FirstRules,
    reverted_voters_peers_freeze_before_they_tell_of_its_answers,
    reverted_voter_votes_before_the_news_of_its_answers_arrives: ProductionRoles,
    reverted_voter_takes_over_with_its_site: ProductionRoles,
    reverted_voter_takes_over_without_the_learner_that_has_the_other_copy: ProductionRoles,
    reverted_leader_meets_a_quorum_that_it_never_answered_since: ProductionRoles,
    reverted_machine_is_in_two_majorities_of_the_only_site: ProductionRoles,
    reverted_machine_is_on_both_sides_of_any_cut,
    reverted_machine_is_on_both_sides_of_any_cut_as_an_excused_learner_returns,
    machine_dies_and_then_the_other_site,
    learner_and_the_other_site_die_at_once: ProductionRoles,
    witness_dies_and_then_one_machine_in_each_site,
    witness_that_hears_both_sites_restarts_after_the_holder_has_lost_a_machine,
    learner_that_was_cut_off_stands_in_for_a_voter_without_the_witness: ProductionRoles,
    learner_is_cut_from_its_neighbours_and_then_the_other_site_dies: ProductionRoles,
    learner_that_has_returned_stands_in_for_a_voter_without_the_witness: ProductionRoles,
    reverted_leader_gives_no_early_settlement_time: ProductionRoles,
    leader_that_is_reverted_by_any_short_time_gives_no_early_one: ProductionRoles,
    site_without_its_learner_takes_over_after_a_short_absence_of_the_witness: ProductionRoles,
    site_with_a_slow_learner_takes_over_within_200_ms: ProductionRoles,
    site_whose_learner_has_crashed_takes_over_after_a_long_absence_of_the_witness: ProductionRoles,
    learner_that_was_cut_off_stands_in_soon_after_the_witness_has_crashed: ProductionRoles,
    slow_learner_stands_in_for_a_voter_without_the_witness: ProductionRoles,
    site_that_lacks_a_machine_serves_alone_on_request,
    grant_goes_to_the_whole_site,
    witness_restarts_while_a_site_has_one_machine_left,
    witness_that_has_polled_a_majority_meets_a_leader_with_its_forgotten_acknowledgement: ProductionRoles,
];

/// Sends a transfer, and returns whether it has settled in a time that is too short to count as lost.
pub(super) fn try_to_pay(world: &mut World, gateway: Nodes) -> bool {
    (0..3).any(|_| {
        let call = world.pay(gateway);
        world.run_until(ms(250), |world| world.is_answered(call))
    })
}

/// Only a1, a2 and b1 get the transfer's entry. a1 and b1 then freeze, and a2 is reverted.
fn revert_a2_after_three_voters_have_an_entry(world: &mut World, snapshot: Snapshot) -> bool {
    world.hold(|packet| append(packet, A1, A3 | B2 | B3 | W) && packet.partition() == Some(P0));
    let has_settled = try_to_pay(world, A1);
    world.pause(A1 | B1, FOR_EVER);
    world.wait(20..=30);
    revert(world, snapshot);
    has_settled
}

/// The second side must not serve if the first has. Otherwise it may, if it is a quorum.
fn expect_one_side_at_most(world: &mut World, has_first_settled: bool, gateway: Nodes) {
    if has_first_settled {
        world.expect_refusal_at(gateway);
    } else {
        world.wait_about_a_second();
        try_to_pay(world, gateway);
    }
    let_the_sides_meet(world);
}

/// The reverted process may exit when it meets the first side. The simulator counts its disk as bad until it has restarted.
pub fn let_the_sides_meet(world: &mut World) {
    world.heal();
    world.wait_about_a_second();
    world.restart(world.duplicated);
}

fn reverted_voters_peers_freeze_before_they_tell_of_its_answers(world: &mut World) {
    let (snapshot, others) = (quiesce_and_take_snapshot(world, A2), A3 | B2 | B3 | W);
    world.cut(A2, others);
    let has_settled = revert_a2_after_three_voters_have_an_entry(world, snapshot);
    world.reconnect(A2, others);
    expect_one_side_at_most(world, has_settled, B2);
}

fn reverted_voter_meets_only_peers_that_it_never_answered_since(world: &mut World) {
    let (snapshot, others) = (quiesce_and_take_snapshot(world, A2), A3 | B2 | B3 | W);
    world.cut(A1 | A2 | B1, others);
    let has_settled = revert_a2_after_three_voters_have_an_entry(world, snapshot);
    world.reconnect(A2, others);
    expect_one_side_at_most(world, has_settled, B2);
}

/// The quorums do not depend on the ledger's rules.
fn one_machine_of_a_ledger_that_began_with_the_first_rules_is_reverted(world: &mut World) {
    reverted_voter_meets_only_peers_that_it_never_answered_since(world);
}

/// b3 has the news, and is back a second after a2.
fn reverted_voter_votes_before_the_news_of_its_answers_arrives(world: &mut World) {
    let snapshot = quiesce_and_take_snapshot(world, A2);
    world.cut(A1 | A2 | B1 | B3, A3 | B2 | W);
    world.cut(A2, B3);
    world.wait(60..=70);
    let has_settled = revert_a2_after_three_voters_have_an_entry(world, snapshot);
    world.reconnect(A2, B2 | W);
    world.wait_about_a_second();
    world.reconnect(B3, A2 | B2 | W);
    expect_one_side_at_most(world, has_settled, B2);
}

/// To site B and the witness, this is the same as if site A had died, so they must serve.
fn reverted_voter_takes_over_with_its_site(world: &mut World) {
    let (snapshot, others) = (quiesce_and_take_snapshot(world, B1), B2 | B3 | W);
    world.cut(A | B1, others);
    try_to_pay(world, A1);
    world.kill(A);
    world.wait(20..=30);
    revert(world, snapshot);
    world.reconnect(B1, others);
    world.expect_service_at(B2);
    let_the_sides_meet(world);
}

fn reverted_voter_takes_over_without_the_learner_that_has_the_other_copy(world: &mut World) {
    let (snapshot, others) = (quiesce_and_take_snapshot(world, B1), B2 | W);
    world.cut(ALL - others, others);
    world.pay_until_settled(A1);
    world.kill(A | B3);
    world.wait(20..=30);
    revert(world, snapshot);
    world.reconnect(B1, others);
    world.expect_refusal_at(B2);
    let_the_sides_meet(world);
}

fn reverted_leader_meets_a_quorum_that_it_never_answered_since(world: &mut World) {
    let snapshot = quiesce_and_take_snapshot(world, A1);
    change_sides(world, (A1, snapshot), A2 | B2 | B3);
}

/// The witness hears the other side, so that neither is isolated.
fn reverted_machine_is_in_two_majorities_of_the_only_site(world: &mut World) {
    let snapshot = take_snapshot_after(world, A2, |world| {
        world.evict(Site::B);
        world.expect_voters(A);
        world.quiesce();
    });
    change_sides(world, (A2, snapshot), A3 | W);
}

fn reverted_machine_is_on_both_sides_of_any_cut(world: &mut World) {
    change_random_sides(world, |world| {
        world.quiesce();
        if world.rng.percent(25) {
            lose_site_b(world);
        }
    });
}

fn reverted_machine_is_on_both_sides_of_any_cut_as_an_excused_learner_returns(world: &mut World) {
    change_random_sides(world, |world| {
        let away = world.rng.pick(&[A2, A3, B3, A3 | B3, A1 | B3]);
        world.quiesce();
        world.cut(away, ALL);
        world.wait_about_a_second();
        world.reconnect(away, ALL);
        world.wait(0..=60);
    });
}

/// The choice of the machine must not use the random numbers, which the snapshot's twin draws too.
fn change_random_sides(world: &mut World, steps: fn(&mut World)) {
    let machine = [A1, A2, A3, B1, B2, B3][world.origin.1 as usize % 6];
    let snapshot = take_snapshot_after(world, machine, steps);
    let mut second = Nodes::default();
    while !(2..=4).contains(&second.count()) {
        second = Nodes(world.rng.nonce()) & (world.setup.nodes - machine);
    }
    change_sides(world, (machine, snapshot), second);
}

/// The machine is cut off from the `second` side, together with the rest. Those then freeze, and it is reverted and
/// joins the second side.
fn change_sides(world: &mut World, (machine, snapshot): (Nodes, Snapshot), second: Nodes) {
    world.cut(ALL - second, second);
    let has_settled = try_to_pay(world, machine);
    world.pause((ALL - second) & world.running(), FOR_EVER);
    world.wait(20..=30);
    revert(world, snapshot);
    world.reconnect(machine, second);
    world.pay(machine);
    expect_one_side_at_most(world, has_settled, machine);
}

/// Whichever role it had, it has become a learner and been excused by then.
fn machine_dies_and_then_the_other_site(world: &mut World) {
    let machine = [A1, A2, A3, B1, B2, B3][world.origin.1 as usize % 6];
    world.kill(machine);
    world.wait_about_a_second();
    world.kill(if A.has(machine.id()) { B } else { A });
    world.expect_service();
}

/// b1 and b2 see just what they do after the revert above.
fn learner_and_the_other_site_die_at_once(world: &mut World) {
    world.cut(B3, ALL);
    world.kill(A);
    world.expect_refusal_at(B);
    world.expect_reason(B1, "a1, a2, b3 to come back");
    world.reconnect(B3, ALL);
    world.expect_service();
}

fn witness_dies_and_then_one_machine_in_each_site(world: &mut World) {
    let [a, b] = [[A1, A2, A3], [B1, B2, B3]].map(|site| world.rng.pick(&site));
    for machine in [W, a, b] {
        world.kill(machine);
        world.expect_service();
    }
}

fn learner_that_has_returned_stands_in_for_a_voter_without_the_witness(world: &mut World) {
    world.kill(B3);
    world.wait_about_a_second();
    world.start(B3);
    world.reach("the cluster is back to normal", World::is_normal);
    world.wait(50..=60);
    world.kill(B2 | W);
    world.expect_service();
}

fn witness_that_hears_both_sites_restarts_after_the_holder_has_lost_a_machine(world: &mut World) {
    world.cut(B, A | W);
    world.expect_voters(A);
    world.wait(300..=320);
    world.reconnect(B, W);
    world.kill(W | A3);
    world.wait_about_a_second();
    world.start(W);
    world.expect_service_at(A);
}

fn learner_that_was_cut_off_stands_in_for_a_voter_without_the_witness(world: &mut World) {
    if world.origin.1.is_multiple_of(2) {
        world.kill(W);
    }
    world.cut(B3, ALL);
    for machine in [W, B1] {
        world.wait_about_a_second();
        world.kill(machine);
    }
    world.repair_links();
    world.expect_service();
}

fn learner_is_cut_from_its_neighbours_and_then_the_other_site_dies(world: &mut World) {
    world.cut(B3, B1 | B2);
    world.wait_about_a_second();
    world.kill(A);
    world.expect_service();
}

/// Nobody that a1 meets has heard from it since the snapshot. Only its wall clock shows that its timers have gone back.
fn reverted_leader_gives_no_early_settlement_time(world: &mut World) {
    pay_at_a_reverted_leader(world, 700..=750, |_| {});
}

pub fn pay_at_a_reverted_leader(
    world: &mut World,
    lost: RangeInclusive<u64>,
    then: fn(&mut World),
) {
    let snapshot = quiesce_and_take_snapshot(world, A1);
    world.cut(ALL, ALL);
    world.wait(lost);
    revert(world, snapshot);
    then(world);
    world.repair_links();
    world.pay_until_settled(A1);
    let_the_sides_meet(world);
}

fn leader_that_is_reverted_by_any_short_time_gives_no_early_one(world: &mut World) {
    pay_at_a_reverted_leader(world, 30..=400, |_| {});
}

/// If the witness's silence ended the learner's excuse, a new one would need a commit.
fn site_without_its_learner_takes_over_after_a_short_absence_of_the_witness(world: &mut World) {
    world.kill(B3);
    world.wait_about_a_second();
    world.cut(W, ALL);
    world.wait(400..=500);
    world.kill(A);
    world.repair_links();
    world.expect_service();
}

/// The learner keeps up, and is excused because it is sidelined.
fn site_with_a_slow_learner_takes_over_within_200_ms(world: &mut World) {
    world.slow_disks(B3, ms(60));
    world.wait(2000..=2100);
    let began = world.now;
    world.kill(A);
    world.pay_until_settled(B1);
    check!(world.now - began <= ms(200), "the takeover waits for the slow disk");
}

fn site_whose_learner_has_crashed_takes_over_after_a_long_absence_of_the_witness(
    world: &mut World,
) {
    if world.origin.1.is_multiple_of(2) {
        world.cut(W, ALL);
    }
    world.crash(B3);
    world.wait_about_a_second();
    world.cut(W, ALL);
    world.wait(2000..=2100);
    world.kill(A);
    world.repair_links();
    world.expect_service();
}

fn learner_that_was_cut_off_stands_in_soon_after_the_witness_has_crashed(world: &mut World) {
    world.cut(B3, ALL);
    world.wait_about_a_second();
    world.crash(W);
    world.wait(200..=250);
    world.kill(B1);
    world.repair_links();
    world.expect_service();
}

fn slow_learner_stands_in_for_a_voter_without_the_witness(world: &mut World) {
    world.slow_disks(B3, ms(60));
    world.wait(2000..=2100);
    world.kill(W);
    world.wait(200..=250);
    world.kill(B1);
    world.expect_service();
}

fn site_that_lacks_a_machine_serves_alone_on_request(world: &mut World) {
    world.kill(B3);
    world.restart(W);
    world.wait_about_a_second();
    world.evict(Site::A);
    world.expect("site B holds the grant", |world| world.grant(W).holder() == Some(Site::B));
    world.expect_service_at(B1);
}

/// A witness that went by majorities would give site A a grant that it could not use.
fn grant_goes_to_the_whole_site(world: &mut World) {
    world.kill(A3);
    world.cut(A, B);
    world.expect_service_at(B1);
}

/// Every wide quorum needs the witness, so its recovery entry cannot commit.
fn witness_restarts_while_a_site_has_one_machine_left(world: &mut World) {
    for machine in world.rng.pick(&[[B2, B3, W], [A1, A3, W], [W, B1, B2], [B3, W, B1]]) {
        world.kill(machine);
        world.wait_about_a_second();
    }
    if world.origin.1.is_multiple_of(2) {
        world.swap_disk(W.id(), BadDisk::Empty);
    }
    world.start(W);
    world.expect_service();
}

/// a1 has the witness's acknowledgement, and lacks only a second of site B. The invariants fail if the others drop that entry.
fn witness_that_has_polled_a_majority_meets_a_leader_with_its_forgotten_acknowledgement(
    world: &mut World,
) {
    world.quiesce();
    world.hold(|packet| append(packet, ALL, A2 | B2 | B3) && packet.partition() == Some(P0));
    world.pay(A1);
    world.wait(40..=60);
    world.cut(A1 | A3, ALL - A1 - A3);
    world.kill(W);
    world.swap_disk(W.id(), BadDisk::Empty);
    world.start(W);
    world.hold(|_| false);
    world.reach("the witness has rejoined", |world| world.p0_replica(W).admitted);
    world.wait(0..=40);
    world.reconnect(A1 | A3, B3);
    world.expect_service_at(B2);
}
