//! Scripts in which site B catches up, and falls behind again, while site A keeps one grant. A recovery
//! must keep what site B had saved in between, and its fallbacks must not pile up meanwhile.

use node::{Message, Time};
use replication::{LogId, NodeId, Site};
use service::{Call, Caller};

use super::degraded::cut_off_site_b;
use super::fallbacks::{catch_up_in_part, hold_first_partition, lose_site_a_once_site_b_is_uneven};
use super::helpers::{P0, P1, REACH_WITHIN, append};
use super::scripts;
use crate::failure::check;
use crate::invariants::group;
use crate::network::Envelope;
use crate::nodes::*;
use crate::world::World;

scripts![
    one_grant_covers_two_outages: FullWitness,
    one_grant_covers_two_outages_of_six_machines: SixMachines & FullWitness,
    witness_misses_a_failback_and_the_site_fails_again: Unwitnessed,
    evicted_site_catches_up_and_then_fails: FullWitness,
    evicted_site_of_six_catches_up_and_then_fails: SixMachines & FullWitness,
    evicted_site_never_hears_that_it_has_caught_up: FullWitness,
    only_half_of_an_evicted_site_hears_that_it_has_caught_up: SixMachines & FullWitness,
    evicted_site_whose_halves_are_cut_apart_keeps_few_fallbacks: SixMachines & FullWitness,
    site_that_stays_behind_in_one_partition_keeps_few_fallbacks: FullWitness,
    site_that_follows_through_the_witness_keeps_few_fallbacks,
    site_of_six_that_follows_through_the_witness_keeps_few_fallbacks: SixMachines,
    renewals_add_no_fallbacks: FullWitness,
    recovery_goes_back_past_the_fallback_of_a_change_of_leader: FullWitness,
];

/// The first of the outage, the one with the last recoverable epoch, and two whose news is on its way.
const FALLBACKS_MAX: usize = 4;

/// The witness gives the grant, and never acknowledges the `Open`. So site B keeps its votes, and no
/// partition logs a `Close`.
fn one_grant_covers_two_outages(world: &mut World) {
    world.hold(|packet| append(packet, ALL, W));
    world.cut(A, B);
    world.reach("site A has the grant", |world| world.grant(A1).holder() == Some(Site::A));
    world.cut(W, DATA);
    world.reconnect(A, B);
    fail_again_after_serving_without_the_witness(world);
}

fn one_grant_covers_two_outages_of_six_machines(world: &mut World) {
    one_grant_covers_two_outages(world);
}

/// The votes go back so slowly that the leaders miss the witness before any logs its `Close`.
fn witness_misses_a_failback_and_the_site_fails_again(world: &mut World) {
    cut_off_site_b(world);
    catch_up_in_part(world);
    world.evict(Site::B);
    world.repair_links();
    world.wait(3000..=3100);
    world.cut(W, DATA);
    world.hold(|packet| append(packet, ALL, ALL));
    world.clear_maintenance();
    world.wait(250..=260);
    world.hold(|_| false);
    world.release(|_| true);
    fail_again_after_serving_without_the_witness(world);
}

fn fail_again_after_serving_without_the_witness(world: &mut World) {
    world.expect_service();
    let votes = |of| world.voters(of).is_some_and(|voters| !(voters & B).is_empty());
    world.require("site B votes in every partition", world.partitions().all(votes));
    follow_and_fail_again(world);
}

fn evicted_site_catches_up_and_then_fails(world: &mut World) {
    evict_site_b(world);
    follow_and_fail_again(world);
}

fn evicted_site_of_six_catches_up_and_then_fails(world: &mut World) {
    evicted_site_catches_up_and_then_fails(world);
}

fn evicted_site_never_hears_that_it_has_caught_up(world: &mut World) {
    world.hold(is_evidence);
    evicted_site_catches_up_and_then_fails(world);
}

/// The machines of the second partition delete their older fallbacks, and the others do not.
fn only_half_of_an_evicted_site_hears_that_it_has_caught_up(world: &mut World) {
    let deaf = B - world.replicas_of(P1);
    world.hold(move |packet| is_evidence(packet) && packet.goes(ALL, deaf));
    evicted_site_catches_up_and_then_fails(world);
}

/// Each half hears of the other only through site A.
fn evicted_site_whose_halves_are_cut_apart_keeps_few_fallbacks(world: &mut World) {
    evict_site_b(world);
    let half = B & world.replicas_of(P0);
    world.cut(half, B - half);
    expect_few_fallbacks_through_many_checkpoints(world, FALLBACKS_MAX);
    follow_and_fail_again(world);
}

fn site_that_stays_behind_in_one_partition_keeps_few_fallbacks(world: &mut World) {
    stay_behind_through_changes_of_leader(world, 0);
}

/// No finding of the leaders can reach site B. Once it is the only site left, it must still have every transfer.
fn site_that_follows_through_the_witness_keeps_few_fallbacks(world: &mut World) {
    world.cut(A, B);
    await_site_a_alone(world);
    await_checkpoints(world, 1);
    world.wait_about_a_second();
    let kept = |node: NodeId| world.disk(node.into()).partitions[&P1].fallbacks.len();
    let before = (world.replicas_of(P1) & B).iter().map(kept).max().unwrap_or(0);
    expect_few_fallbacks_through_many_checkpoints(world, before + FALLBACKS_MAX);
    world.expect_handover();
}

fn site_of_six_that_follows_through_the_witness_keeps_few_fallbacks(world: &mut World) {
    site_that_follows_through_the_witness_keeps_few_fallbacks(world);
}

pub(super) fn stay_behind_through_changes_of_leader(world: &mut World, changes: usize) {
    evict_site_b(world);
    let saved = follow(world);
    hold_first_partition(world);
    world.wait_about_a_second();
    for drained in [A1, A2].into_iter().cycle().take(changes) {
        world.drain(drained);
        world.wait(1500..=1600);
    }
    expect_few_fallbacks_through_many_checkpoints(world, FALLBACKS_MAX);
    lose_site_a_once_site_b_is_uneven(world, &saved);
}

/// The link fails each time that the second partition has closed the grant.
fn renewals_add_no_fallbacks(world: &mut World) {
    cut_off_site_b(world);
    catch_up_in_part(world);
    let saved = world.invariants.saved_in_site[Site::B as usize].clone();
    await_checkpoints(world, 2);
    let before = world.disk(B1).partitions[&P1].fallbacks.len();
    for _ in 0..2 {
        let number = world.disk(W).grant().number;
        world.reach("the second partition has closed the grant", |world| {
            world.replica(A1.id(), P1).is_some_and(|it| it.closed == number)
        });
        cut_off_site_b(world);
        world.require("the grant is renewed", world.disk(W).grant().number > number);
        world.reconnect(A, B);
        await_checkpoints(world, 3);
    }
    let after = world.disk(B1).partitions[&P1].fallbacks.len();
    check!(after < before + 2, "b1 had {before} fallbacks, and has {after}");
    lose_site_a_once_site_b_is_uneven(world, &saved);
}

/// Site B cannot rule out that it caught up between the two leaders, so it keeps a copy that does not add up.
fn recovery_goes_back_past_the_fallback_of_a_change_of_leader(world: &mut World) {
    evict_site_b(world);
    let saved = follow(world);
    hold_first_partition(world);
    world.wait_about_a_second();
    await_checkpoints(world, 2);
    world.restart(A1);
    world.wait_about_a_second();
    // The lead passes to another node and back, and a checkpoint may fall into either gap.
    expect_few_fallbacks_through_many_checkpoints(world, FALLBACKS_MAX + 2 * 2);
    lose_site_a_once_site_b_is_uneven(world, &saved);
}

fn is_evidence(packet: &Envelope) -> bool {
    matches!(packet.message, Message::SiteEvidence(..))
}

fn evict_site_b(world: &mut World) {
    world.evict(Site::B);
    await_site_a_alone(world);
}

fn await_site_a_alone(world: &mut World) {
    world.reach("site B has no vote", |world| {
        world.partitions().all(|of| world.voters(of).is_some_and(|it| (it & B).is_empty()))
    });
}

/// Site B dies after it has followed every log, and site A is lost while site B catches up.
fn follow_and_fail_again(world: &mut World) {
    let (grant, saved) = (world.disk(W).grant(), follow(world));
    world.kill(B);
    world.wait(300..=400);
    world.repair_links();
    await_site_a_alone(world);
    world.wait_about_a_second();
    world.require("the grant is still the same", world.disk(W).grant() == grant);
    hold_first_partition(world);
    world.start(B);
    lose_site_a_once_site_b_is_uneven(world, &saved);
}

/// Returns commits that site B has saved, and that its first fallbacks lack.
fn follow(world: &mut World) -> Vec<LogId> {
    await_checkpoints(world, 3);
    let last = |it| world.invariants.committed_before(it, Time::MAX).expect("it has served");
    let saved: Vec<_> = world.partitions().map(last).collect();
    world.reach("site B has saved those commits", |world| {
        world.partitions().zip(&saved).all(|(of, last)| {
            let mut disks = (world.replicas_of(of) & B).iter().map(|it| world.disk(it.into()));
            disks.all(|disk| disk.holds(group(of), last.index, last.term))
        })
    });
    saved
}

/// Waits until site B has replaced its checkpoints of the second partition this many times.
///
/// A log without commands rightly takes no checkpoint, and the load may debit none of that partition's accounts.
fn await_checkpoints(world: &mut World, count: usize) {
    for _ in 0..count {
        let (last, replicas) = (world.invariants.reference(P1).last_index(), world.replicas_of(P1));
        let is_replaced = |world: &World| {
            (replicas & B).iter().all(|it| world.disk(it.into()).checkpoint_index(group(P1)) > last)
        };
        if !world.run_until(REACH_WITHIN / 2, is_replaced) {
            let transfer = world.clients.workload.probe_transfer(P1);
            world.call(A1.id(), Caller::Operator, Call::Transfer(transfer));
            world.run_until(REACH_WITHIN / 2, is_replaced);
        }
        world.require("site B has replaced its checkpoints", is_replaced(world));
    }
}

fn expect_few_fallbacks_through_many_checkpoints(world: &mut World, at_most: usize) {
    await_checkpoints(world, 12);
    for node in (world.replicas_of(P1) & B).iter() {
        let kept: Vec<_> = world.disk(node.into()).partitions[&P1].fallbacks.keys().collect();
        check!(kept.len() <= at_most, "{} keeps {kept:?}", name(node));
    }
}
