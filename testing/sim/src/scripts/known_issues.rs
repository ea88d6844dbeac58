//! Scripts that show a bug which is still open. The README lists each.
//!
//! Each script demands the right behaviour, and its test expects it to fail with the given text.
//! The test fails once the script passes, so whoever fixes the bug must move the script to the
//! module of its subject. `--script NAME` runs these scripts, and `--script all` leaves them out.

use replication::Site;

use super::corruptions::expect_no_wrong_balance;
use super::degraded::lose_site_b;
use super::duplicates::{
    clone_with_memory, quiesce_and_take_snapshot, revert, revert_a2_after_only_b3_has_heard_of_it,
    settle_on_three_voters_and_freeze_two,
};
use super::helpers::P0;
use super::power_losses::power_fails_and_the_witness_loses_its_last_writes;
use super::recoveries::recover_without_risk;
use crate::clock::ms;
use crate::failure::check;
use crate::faults::FOR_EVER;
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
    wiped_node_copies_the_old_history_before_it_votes => "a1 has caught up without the old history",
    power_fails_after_a_recovery_and_the_witness_loses_its_last_writes => "the ledger waits for an operator",
    node_whose_wrong_balance_fits_its_check_value_does_not_report_it => "b3 has reported a wrong balance",
    reverted_voter_meets_only_peers_that_it_never_answered_since: ProductionRoles => "without the committed entry",
    reverted_voters_peers_freeze_before_they_tell_of_its_answers => "without the committed entry",
    reverted_voter_votes_before_the_news_of_its_answers_arrives: ProductionRoles => "without the committed entry",
    reverted_voter_takes_over_with_its_site: ProductionRoles => "without the committed entry",
    reverted_leader_meets_a_quorum_that_it_never_answered_since: ProductionRoles => "differs from the reference",
    witness_is_cloned_with_its_memory_during_a_cut => "and the other replicas",
    only_site_and_the_witness_freeze_in_turn => "partitions settle transfers",
    site_with_slow_disks_pauses_the_ledger_for_at_most_200_ms => "or a gap over 200ms",
    link_that_flaps_briefly_costs_one_pause => "flaps have each held a transfer up",
    leader_that_stalls_twice_a_second_hands_over_within_500_ms => "a1 still leads",
    site_that_stays_behind_while_leaders_change_keeps_few_fallbacks: ProductionRoles => "keeps [FallbackId",
];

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

/// Each has lost time against a peer, so they all begin again. They then wait for site B, as if their
/// disks could be old.
fn only_site_and_the_witness_freeze_in_turn(world: &mut World) {
    lose_site_b(world);
    for frozen in [(A | W) - A1, A1] {
        world.pause(frozen, ms(1500));
        world.run(ms(1490));
    }
    world.wait_about_a_second();
    world.expect_service();
}

/// It stands for any corruption that every check on one machine misses. A read asks no second machine.
fn node_whose_wrong_balance_fits_its_check_value_does_not_report_it(world: &mut World) {
    expect_no_wrong_balance(world, |world, account| world.corrupt_balance(B3.id(), account));
}

/// a1 and b1 reach the others, but freeze a few milliseconds after the snapshot.
fn reverted_voters_peers_freeze_before_they_tell_of_its_answers(world: &mut World) {
    let (snapshot, others) = (quiesce_and_take_snapshot(world, A2), A3 | B2 | B3 | W);
    world.cut(A2, others);
    settle_on_three_voters_and_freeze_two(world);
    revert(world, snapshot);
    world.reconnect(A2, others);
    world.expect_refusal_at(B2);
}

/// From the snapshot until after the revert, the others hear nothing from a1, a2 and b1. To them and to
/// a2, that is the same as if a2 had only been frozen, in which case they must serve.
fn reverted_voter_meets_only_peers_that_it_never_answered_since(world: &mut World) {
    let (snapshot, others) = (quiesce_and_take_snapshot(world, A2), A3 | B2 | B3 | W);
    world.cut(A1 | A2 | B1, others);
    settle_on_three_voters_and_freeze_two(world);
    revert(world, snapshot);
    world.reconnect(A2, others);
    world.expect_refusal_at(B2);
}

/// Three of the four data voters commit, and the grant then goes to site B. To that site and the witness, this
/// is the same as if site A had died, in which case they must serve. So no larger quorum without a grant helps.
fn reverted_voter_takes_over_with_its_site(world: &mut World) {
    let (snapshot, others) = (quiesce_and_take_snapshot(world, B1), B2 | B3 | W);
    world.cut(A | B1, others);
    world.pay_until_settled(A1);
    world.kill(A);
    world.wait(20..=30);
    revert(world, snapshot);
    world.reconnect(B1, others);
    world.expect_refusal_at(B2);
}

/// b3 has the news, and is back a second after a2. Until then, the others cannot tell this from a dead b3.
fn reverted_voter_votes_before_the_news_of_its_answers_arrives(world: &mut World) {
    revert_a2_after_only_b3_has_heard_of_it(world);
    world.reconnect(A2, B2 | W);
    world.wait_about_a_second();
    world.reconnect(B3, A2 | B2 | W);
    world.expect_refusal_at(B2);
}

/// From the snapshot until after the revert, a2 and b2 hear from nobody else. To them and to a1, that is the
/// same as if a1 had only been frozen, in which case the three of them must serve.
fn reverted_leader_meets_a_quorum_that_it_never_answered_since(world: &mut World) {
    let (snapshot, others) = (quiesce_and_take_snapshot(world, A1), A2 | B2 | B3);
    world.cut(ALL - others, others);
    world.pay_until_settled(A1);
    world.pause(ALL - others, FOR_EVER);
    world.wait(20..=30);
    revert(world, snapshot);
    world.reconnect(A1, others);
    world.pay(A1);
    world.expect_refusal_at(A1);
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

/// No log closes the released grant that the recovery has made.
fn power_fails_after_a_recovery_and_the_witness_loses_its_last_writes(world: &mut World) {
    world.kill(ALL);
    recover_without_risk(world, Nodes::default());
    world.await_that("both sites serve", World::is_normal);
    power_fails_and_the_witness_loses_its_last_writes(world);
}

/// A site's first empty replica votes as soon as it has the state and the log.
fn wiped_node_copies_the_old_history_before_it_votes(world: &mut World) {
    super::backfill::make_history(world);
    super::backfill::wipe(world, A1);
    world.expect("a1 has caught up", |world| world.view(A1.id()).has_caught_up());
    crate::failure::check!(
        !world.disk(A1).lacks_history(),
        "a1 has caught up without the old history"
    );
}
