//! Scripts that show a bug which is still open. docs/known-issues.md lists each.
//!
//! Each script demands the right behaviour, and its test expects it to fail with the given text.
//! The test fails once the script passes, so whoever fixes the bug must move the script to the
//! module of its subject. `--script NAME` runs these scripts, and `--script all` leaves them out.

use replication::Site;

use super::corruptions::expect_no_wrong_balance;
use super::degraded::lose_site_b;
use super::duplicates::{
    clone_with_memory, quiesce_and_take_snapshot, revert, take_snapshot_after, take_snapshots_after,
};
use super::helpers::P0;
use super::power_losses::power_fails_and_the_witness_loses_its_last_writes;
use crate::clock::ms;
use crate::failure::check;
use crate::faults::{BadDisk, FOR_EVER};
use crate::nodes::*;
use crate::world::World;

/// Lists the scripts for the command line, and makes a test of each that is expected to fail.
macro_rules! known_issues {
    ($($name:ident $(: $($need:ident)&+)? => $failure:literal),+ $(,)?) => {
        pub const SCRIPTS: &[$crate::Script] = &[$($crate::Script {
            name: stringify!($name),
            needs: &[$($($crate::scripts::Need::$need),+)?],
            play: $name,
        }),+];

        #[cfg(test)]
        mod tests {
            $(#[test]
            #[should_panic(expected = $failure)]
            fn $name() {
                $crate::scripts::passes(stringify!($name));
            })+
        }
    };
}

known_issues![
    power_fails_during_a_grant_and_the_witness_loses_its_last_writes => "the ledger waits for an operator",
    site_restarts_and_the_witness_starts_empty => "partitions settle transfers",
    node_whose_wrong_balance_fits_its_check_value_does_not_report_it => "b3 has reported a wrong balance",
    leader_that_is_reverted_with_its_wall_clock_gives_no_early_time: ProductionRoles => "before its transfer was sent",
    two_reverted_machines_are_all_that_two_quorums_share: ProductionRoles => "without the committed entry",
    reverted_machine_and_an_old_disk_are_all_that_two_quorums_share: ProductionRoles => "without the committed entry",
    cut_leaves_a_learner_of_the_witnesss_side_on_the_other: ProductionRoles => "partitions settle transfers",
    witness_and_a_voter_die_at_once_beside_a_slow_learner: ProductionRoles => "partitions settle transfers",
    site_with_a_silent_learner_takes_over_after_a_long_absence_of_the_witness: ProductionRoles => "partitions settle transfers",
    silent_learner_returns_after_a_voter_has_died_soon_after_the_witness: ProductionRoles => "partitions settle transfers",
    lone_site_gets_a_machine_back_while_the_witness_is_down: ProductionRoles => "partitions settle transfers and",
    site_dies_just_after_a_learner_of_the_other_has_got_a_vote: ProductionRoles => "partitions settle transfers and",
    six_nodes_serve_again_although_the_lone_sites_witness_has_died => "partitions settle transfers",
    site_serves_without_a_vouch_if_the_other_dies_while_the_witness_restarts => "partitions settle transfers",
    witness_is_cloned_with_its_memory_during_a_cut => "and the other replicas",
    site_with_slow_disks_pauses_the_ledger_for_at_most_200_ms => "or a gap over 200ms",
    link_that_flaps_briefly_costs_one_pause => "flaps have each held a transfer up",
    leader_that_stalls_twice_a_second_hands_over_within_500_ms => "a1 still leads",
    site_that_stays_behind_while_leaders_change_keeps_few_fallbacks: ProductionRoles => "keeps [FallbackId",
];

/// The witness may only be cut off, and would then be the word for disks from before what the six commit.
fn six_nodes_serve_again_although_the_lone_sites_witness_has_died(world: &mut World) {
    lose_site_b(world);
    world.kill(W);
    world.start(B);
    world.wait(3000..=3100);
    world.expect_service();
}

/// The witness may be on an earlier disk, and may have given site B a grant since.
fn site_serves_without_a_vouch_if_the_other_dies_while_the_witness_restarts(world: &mut World) {
    world.kill(W);
    world.wait_about_a_second();
    world.kill(B);
    world.start(W);
    world.wait(3000..=3100);
    world.expect_service();
}

/// Until the second stall, the first looks like a hiccup, which must cause no election.
fn leader_that_stalls_twice_a_second_hands_over_within_500_ms(world: &mut World) {
    world.stutter(A1, world.rhythm(ms(60), ms(400)));
    world.run(ms(500));
    check!(world.leader(P0) != Some(A1.id()), "a1 still leads");
}

/// No finding covers the epochs between two leaders.
fn site_that_stays_behind_while_leaders_change_keeps_few_fallbacks(world: &mut World) {
    super::long_grants::stay_behind_through_changes_of_leader(world, 6);
}

/// The first flap looks like a single stall, which must not cost the second copy.
fn link_that_flaps_briefly_costs_one_pause(world: &mut World) {
    super::gray_failures::expect_short_flaps_to_cost(world, 1);
}

/// An eviction waits for a second, so that a stall does not cost the second copy.
fn site_with_slow_disks_pauses_the_ledger_for_at_most_200_ms(world: &mut World) {
    let (site, sync) = (world.rng.pick(&Site::BOTH), world.rng.millis(100..=900));
    world.slow_disks(Nodes::of_site(site), sync);
    world.expect_eviction(Some(site), "to write faster", ms(200));
}

/// It stands for any corruption that every check on one machine misses. A read asks no second machine.
fn node_whose_wrong_balance_fits_its_check_value_does_not_report_it(world: &mut World) {
    expect_no_wrong_balance(world, |world, account| world.corrupt_balance(B3.id(), account));
}

/// Nothing on a1 shows that time has passed, until its peers' next reports arrive.
fn leader_that_is_reverted_with_its_wall_clock_gives_no_early_time(world: &mut World) {
    super::wide_quorums::pay_at_a_reverted_leader(world, 750..=750, |world| {
        let now = world.now;
        world.machine_mut(A1.id()).wall_clock.set(now, -750, 100);
    });
}

/// To a2, b1 and the three others, this is the same as if a1 and b2 had died, in which case they must serve.
fn two_reverted_machines_are_all_that_two_quorums_share(world: &mut World) {
    let (snapshots, others) =
        (take_snapshots_after(world, [A2, B1], |it| it.quiesce()), A3 | B3 | W);
    world.cut(ALL - others, others);
    world.pay_until_settled(A1);
    world.pause(A1 | B2, FOR_EVER);
    world.cut(A2, B1);
    world.wait(20..=30);
    snapshots.into_iter().for_each(|snapshot| revert(world, snapshot));
    world.reconnect(A2 | B1, A2 | B1 | others);
    world.expect_refusal_at(B3);
}

/// Only a1, a2 and the witness have the transfer. The witness's poll does not wait for a1, and a2 has forgotten.
fn reverted_machine_and_an_old_disk_are_all_that_two_quorums_share(world: &mut World) {
    let snapshot = take_snapshot_after(world, A2, |world| {
        world.quiesce();
        lose_site_b(world);
        world.wait(300..=320);
        world.back_up();
    });
    world.cut(A3, ALL);
    world.pay_until_settled(A1);
    world.pause(A1, FOR_EVER);
    world.swap_disk(W.id(), BadDisk::Old);
    world.wait(20..=30);
    revert(world, snapshot);
    world.start(W);
    world.reconnect(A3, A2 | W);
    world.expect_refusal_at(A3);
}

/// The copy has the original's claim. To it and to site B, this is the same as if the only witness had
/// been frozen and site A had died, in which case they must serve.
fn witness_is_cloned_with_its_memory_during_a_cut(world: &mut World) {
    let snapshot = quiesce_and_take_snapshot(world, W);
    world.cut(B, A | W);
    world.expect_voters(A);
    world.pay_until_settled(A1);
    clone_with_memory(world, snapshot, B);
    world.expect_refusal_at(B);
}

/// Both copies of those writes are lost. The same disks could be a site's from before it settled more, and a witness's
/// that has lost the news of that.
fn power_fails_during_a_grant_and_the_witness_loses_its_last_writes(world: &mut World) {
    world.evict(Site::B);
    world.expect_voters(A);
    power_fails_and_the_witness_loses_its_last_writes(world);
}

/// The same disks could be site B's from before it served alone.
fn site_restarts_and_the_witness_starts_empty(world: &mut World) {
    world.kill(B | W);
    world.swap_disk(W.id(), BadDisk::Empty);
    world.wait_about_a_second();
    world.start(ALL);
    world.expect_service();
}

/// A copy of a1 could be committing with a3 and site B.
fn cut_leaves_a_learner_of_the_witnesss_side_on_the_other(world: &mut World) {
    world.cut(A1 | A2 | W, A3 | B);
    world.wait_about_a_second();
    world.expect_reason(A1, "a3, b1, b2 to come back");
    world.expect_service_at(A1);
}

/// b3 is excused so that its site could take over quickly, and so cannot stand in for b1.
fn witness_and_a_voter_die_at_once_beside_a_slow_learner(world: &mut World) {
    world.slow_disks(B3, ms(60));
    world.wait(2000..=2100);
    world.kill(B1 | W);
    world.expect_service();
}

/// The excuse has ended, in case b3 had to stand in for a voter.
fn site_with_a_silent_learner_takes_over_after_a_long_absence_of_the_witness(world: &mut World) {
    world.kill(B3);
    world.cut(W, ALL);
    world.wait(2000..=2100);
    world.kill(A);
    world.repair_links();
    world.expect_service();
}

/// The excuse has yet to end, in case site B had to take over.
fn silent_learner_returns_after_a_voter_has_died_soon_after_the_witness(world: &mut World) {
    world.cut(B3, ALL);
    world.wait_about_a_second();
    world.kill(W);
    world.wait(400..=500);
    world.kill(B1);
    world.repair_links();
    world.expect_service();
}

/// a1 cannot finish restart recovery without the witness, and the other two are no wide quorum.
fn lone_site_gets_a_machine_back_while_the_witness_is_down(world: &mut World) {
    super::second_site::lone_site_keeps_its_leader_while_the_witness_is_down(world);
}

/// The dead machine has become a learner, and is not yet excused.
fn site_dies_just_after_a_learner_of_the_other_has_got_a_vote(world: &mut World) {
    super::second_site::witness_is_cut_from_the_only_replica_that_knows_of_a_change_of_voters(
        world,
    );
}
