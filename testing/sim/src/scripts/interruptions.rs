//! Scripts in which `meridian recover` is killed part of the way through. It must always be
//! possible to run it again, and nothing that it left behind may take effect later.

use node::CallId;
use recovery::{Refusal, StepRefused};
use replication::Site;
use service::{Caller, Reply};
use strum::IntoEnumIterator;

use super::degraded::{cut_off_site_b, lose_site_b};
use super::helpers::raft;
use super::machines::replace;
use super::recoveries::{
    attempt, has_given_up_commits, recover, recover_every_commit, recover_without_risk,
};
use super::scripts;
use crate::clock::ms;
use crate::failure::{check, fail};
use crate::faults::BadDisk;
use crate::nodes::*;
use crate::recovery::{Attempt, FIRST_LEDGER, Failed, Stage};
use crate::world::World;

scripts![
    recovery_killed_at_any_stage_can_be_run_again,
    recovery_killed_at_any_stage_can_be_run_again_without_one_more_machine,
    holder_that_returns_before_the_plan_is_stored_loses_nothing,
    site_and_witness_that_notice_their_freeze_do_not_serve_after_a_recovery,
    site_and_witness_that_wake_before_the_plan_is_stored_lose_nothing,
    site_and_witness_that_wake_after_the_plan_is_stored_serve_within_the_stated_risk,
    plan_that_only_a_lost_machine_stored_never_takes_effect,
    survivors_outlive_the_only_holder_of_a_plan_after_a_refused_run,
    earlier_plan_is_finished_when_the_only_holder_of_a_later_one_is_lost,
    sealed_volume_that_returns_later_takes_nothing_back,
    sealed_volume_that_the_plan_was_not_made_from_is_not_converted: FullWitness,
    survivor_on_an_empty_directory_does_not_rejoin_the_old_ledger: FullWitness,
    killed_recovery_neither_revokes_nor_hides_a_later_grant: FullWitness,
    sealed_machine_is_replaced_like_a_dead_one,
    loss_is_still_stated_when_a_second_recovery_follows_a_killed_one: FullWitness,
    ledger_that_lost_its_new_witness_before_it_served_can_be_recovered_again,
    site_that_was_given_up_does_not_resume_with_a_second_witness: FullWitness,
];

fn recovery_killed_at_any_stage_can_be_run_again(world: &mut World) {
    for stage in Stage::iter() {
        world.kill(B);
        world.expect_voters(A);
        kill_recovery_in(world, B, stage);
        recover_without_risk(world, B);
        return_to_normal(world);
    }
}

/// The machine that is now lost may be the only one that has stored the plan, or the only one with
/// some entries.
fn recovery_killed_at_any_stage_can_be_run_again_without_one_more_machine(world: &mut World) {
    for stage in Stage::iter() {
        world.quiesce();
        world.kill(B3);
        kill_recovery_in(world, B3, stage);
        let another = world.rng.pick(&[A1, A2, B1, W]);
        world.kill(another);
        world.start_load();
        recover_every_commit(world, B3 | another);
        return_to_normal(world);
    }
}

/// The command dies before it reaches the witness. The holder restarts, and settles a transfer.
fn holder_that_returns_before_the_plan_is_stored_loses_nothing(world: &mut World) {
    world.quiesce();
    cut_off_site_b(world);
    world.kill(A);
    world.repair_links();
    world.wait_about_a_second();
    kill_recovery(world, A | W, Stage::Seal, 2);
    world.start(A);
    let call = settle_one(world, A1);
    recover_without_risk(world, Nodes::default());
    expect_replay(world, call, A2);
}

/// They have lost contact with b3, so the jump of their own clocks does not make them begin again.
fn freeze_site_a_and_the_witness_without_their_noticing(world: &mut World) {
    world.quiesce();
    world.cut(A | W, B3);
    world.wait(150..=160);
    world.pause(A | W, ms(2000));
    world.reconnect(A | W, B3);
    world.wait_about_a_second();
}

/// They begin again, and then wait for site B's voters.
fn site_and_witness_that_notice_their_freeze_do_not_serve_after_a_recovery(world: &mut World) {
    world.quiesce();
    world.pause(A | W, ms(2000));
    world.wait_about_a_second();
    kill_recovery(world, A | W, Stage::WriteLog, 0);
    world.wait_about_a_second();
    world.within(FIRST_LEDGER, |world| world.expect_refusal_at(A));
    recover(world, A | W);
    world.expect_service();
}

/// Every machine in B is sealed and stopped, so the witness lets A serve alone.
fn site_and_witness_that_wake_before_the_plan_is_stored_lose_nothing(world: &mut World) {
    freeze_site_a_and_the_witness_without_their_noticing(world);
    kill_recovery(world, A | W, Stage::StorePlan, 0);
    let call = settle_one(world, A1);
    recover_without_risk(world, Nodes::default());
    expect_replay(world, call, A2);
}

/// The old ledger keeps serving, which no protocol can prevent. The plan must have said that its
/// transfers may be lost.
fn site_and_witness_that_wake_after_the_plan_is_stored_serve_within_the_stated_risk(
    world: &mut World,
) {
    freeze_site_a_and_the_witness_without_their_noticing(world);
    kill_recovery(world, A | W, Stage::WriteLog, 0);
    let call = world.within(FIRST_LEDGER, |world| {
        let call = settle_one(world, A1);
        world.clients.calls[call.0 as usize].clone()
    });
    let plan = recover(world, A | W);
    let Some((_, Reply::Decided { time, .. })) = call.reply else {
        fail!(SetupFailed, "it has no outcome")
    };
    let is_stated = plan.risk.is_some_and(|risk| risk.since <= Some(time.0 / 1000));
    check!(is_stated, "the plan does not say that a transfer at {:?} may be lost", call.at);
    world.expect_service();
    let again = world.call(B1.id(), call.caller, call.call);
    world.expect("the member sends it again, and it settles", |world| world.is_answered(again));
}

/// The first plan gives up site B. The second plan keeps site B, and gives up the one machine that
/// has stored the first plan.
fn plan_that_only_a_lost_machine_stored_never_takes_effect(world: &mut World) {
    lose_site_b(world);
    kill_recovery(world, B, Stage::StorePlan, 1);
    let converted = world.setup.nodes.those(|node| world.inspect_directory(node).plan.is_some());
    world.start(B);
    recover_every_commit(world, converted);
    world.start(converted);
    world.expect_service();
    let answer = attempt(world, Nodes::default());
    let is_told = matches!(answer, Err(Failed::Refused(Refusal::OtherLedger { .. })));
    check!(
        is_told || converted == W,
        "a recovery with the machine of the other ledger ends in {answer:?}"
    );
}

/// The second run names every other machine as lost. It converts the holder, and is then refused.
fn survivors_outlive_the_only_holder_of_a_plan_after_a_refused_run(world: &mut World) {
    world.quiesce();
    world.kill(B3);
    kill_recovery(world, B3, Stage::StorePlan, 1);
    let holder = world.holders_of_the_plan();
    let answer = world.attempt_recovery(Attempt {
        lost: ALL - holder,
        installs_no_witness: true,
        ..Attempt::default()
    });
    check!(matches!(answer, Err(Failed::Refused(_))), "it ends in {answer:?}");
    world.start_load();
    recover_every_commit(world, B3 | holder);
}

/// The two plans are each on one machine, and the second was made without the holder of the first.
fn earlier_plan_is_finished_when_the_only_holder_of_a_later_one_is_lost(world: &mut World) {
    world.quiesce();
    kill_recovery(world, Nodes::default(), Stage::StorePlan, 1);
    let (first, holder) = (world.ledgers.current, world.holders_of_the_plan());
    kill_recovery(world, holder, Stage::StorePlan, 1);
    for node in world.holders_of_the_plan().iter() {
        world.swap_disk(node, BadDisk::Empty);
    }
    world.finish_recoveries();
    check!(world.ledgers.current == first, "the first plan has not been finished");
    world.start_load();
    world.expect_service();
}

/// The sealed machine is restarted on an empty directory, and the cluster returns to normal. The
/// sealed volume comes back much later.
fn sealed_volume_that_returns_later_takes_nothing_back(world: &mut World) {
    world.quiesce();
    lose_site_b(world);
    // The first machine to be sealed may be the new witness, which is not in the cluster yet.
    while world.outsiders().is_empty() {
        kill_recovery(world, B | W, Stage::Stop, 1);
    }
    let sealed = world.outsiders();
    world.swap_disk(sealed.id(), BadDisk::Empty);
    let volume = world.machine(sealed.id()).volumes.len() - 1;
    world.start(ALL);
    world.await_that("the cluster is back to normal", World::is_normal);
    world.kill(A);
    world.swap_disk(sealed.id(), BadDisk::Earlier(volume));
    let call = settle_one(world, B1);
    world.start(A);
    check!(!world.running().has(sealed.id()), "{sealed} starts on a sealed directory");
    world.expect_service();
    expect_replay(world, call, B2);
}

/// b1's first volume has commits that the plan gives up. If that volume were converted, b1 would
/// serve a history that differs from the others'.
fn sealed_volume_that_the_plan_was_not_made_from_is_not_converted(world: &mut World) {
    cut_off_site_b(world);
    world.reconnect(A, B1);
    world.wait(500..=600);
    world.kill(A);
    world.repair_links();
    kill_recovery(world, A, Stage::Adopt, 0);
    world.swap_disk(B1.id(), BadDisk::Empty);
    let volume = world.machine(B1.id()).volumes.len() - 1;
    kill_recovery(world, A, Stage::WriteLog, 3);
    world.swap_disk(B1.id(), BadDisk::Earlier(volume));
    let answer = attempt(world, A);
    check!(
        answer == Err(Failed::Step(B1.id(), StepRefused::NotTheSealedFolder)),
        "it ends in {answer:?}"
    );
}

/// If the witness rejoined the old ledger, the lost holder could restart and serve alongside the
/// new ledger.
fn survivor_on_an_empty_directory_does_not_rejoin_the_old_ledger(world: &mut World) {
    cut_off_site_b(world);
    world.kill(A);
    world.repair_links();
    kill_recovery(world, A, Stage::WriteLog, 2);
    world.swap_disk(W.id(), BadDisk::Empty);
    world.start(A | W);
    world.within(FIRST_LEDGER, |world| world.expect_refusal_at(A));
    recover(world, A);
    world.expect_service();
}

/// The command names only a3 as lost, and is killed. Site A then serves alone, and B's machines
/// come back with whatever the command left on them.
fn killed_recovery_neither_revokes_nor_hides_a_later_grant(world: &mut World) {
    world.quiesce();
    world.kill(A3);
    world.wait_about_a_second();
    kill_recovery(world, A3, Stage::Stop, 1);
    let sealed = world.outsiders();
    if (sealed & B).is_empty() {
        world.swap_disk(sealed.id(), BadDisk::Empty);
        world.start(sealed);
        world.reach("it has caught up", |world| world.bad_disks().is_empty());
    }
    world.kill(B);
    world.expect_voters(A1 | A2 | W);
    world.cut(A, B);
    world.start(B);
    world.wait_about_a_second();
    check!(world.holder() == Some(Site::A), "the grant is revoked");
    settle_one(world, A1);
    world.kill(A);
    let plan = recover(world, A);
    world.require("commits are given up", has_given_up_commits(world));
    check!(plan.risk.is_some(), "the plan says that nothing can be lost");
    world.expect_service();
}

fn sealed_machine_is_replaced_like_a_dead_one(world: &mut World) {
    kill_recovery(world, Nodes::default(), Stage::Stop, 1);
    replace(world, world.outsiders());
    world.expect("the replacement has caught up", World::is_normal);
    world.expect_service();
}

/// The first recovery gives up commits, and its ledger never serves. The members hear only of the
/// second recovery, so that one must report the loss.
fn loss_is_still_stated_when_a_second_recovery_follows_a_killed_one(world: &mut World) {
    world.wait(2000..=2100);
    cut_off_site_b(world);
    world.wait(200..=300);
    world.kill(A);
    world.repair_links();
    kill_recovery(world, A, Stage::Start, 0);
    world.require("commits are given up", has_given_up_commits(world));
    let plan = recover(world, A | W);
    check!(plan.risk.is_some(), "the members are told that nothing is lost");
    world.expect_service();
}

/// The new witness is lost too, before any leader is elected.
fn ledger_that_lost_its_new_witness_before_it_served_can_be_recovered_again(world: &mut World) {
    world.kill(B | W);
    world.wait_about_a_second();
    world.hold(|packet| raft(packet, ALL, ALL));
    recover(world, B | W);
    world.reach("a1 has finished restart recovery", |world| world.p0_replica(A1).admitted);
    world.wait(200..=300);
    world.kill(A | W);
    world.repair_links();
    recover_every_commit(world, B | W);
}

/// The resumed recovery gives the witness's identity to a second machine, and the next recovery converts
/// only that one. Site A cannot tell the first from a witness that has restarted on an earlier disk. But
/// site B, for which they then wait, has left their ledger.
fn site_that_was_given_up_does_not_resume_with_a_second_witness(world: &mut World) {
    world.quiesce();
    kill_recovery(world, Nodes::default(), Stage::Record, 0);
    let old = recover(world, W).ledger;
    world.await_that("the cluster is back to normal", World::is_normal);
    cut_off_site_b(world);
    world.kill(A);
    recover(world, A);
    world.bring_back_lost_witness();
    world.start(A);
    world.within(old, |world| world.expect_refusal_at(A));
    world.expect_reason(A1, "site b to say what it has");
    world.kill(A | W);
    world.start(A);
    world.within(old, |world| world.expect_refusal_at(A));
}

/// Kills the command in this stage, at the first or the second machine.
fn kill_recovery_in(world: &mut World, lost: Nodes, stage: Stage) {
    let happens_once = matches!(stage, Stage::Confirm | Stage::Record);
    let done = if happens_once { 0 } else { world.rng.within(0..=1) };
    kill_recovery(world, lost, stage, done);
    world.wait(0..=500);
}

/// Kills the command when it has completed a stage `done` times, and is about to begin it again.
fn kill_recovery(world: &mut World, lost: Nodes, stage: Stage, done: usize) {
    let answer = world.attempt_recovery(Attempt {
        lost,
        killed_at: Some((stage, done)),
        ..Attempt::default()
    });
    world.require(&format!("the command is killed: {answer:?}"), answer == Err(Failed::Killed));
}

fn return_to_normal(world: &mut World) {
    world.finish_recoveries();
    world.await_that("the cluster is back to normal", World::is_normal);
    // Until a node has recorded that it is up to date, a plan counts its disk as lost.
    world.wait(1000..=1100);
}

fn settle_one(world: &mut World, gateway: Nodes) -> CallId {
    for _ in 0..20 {
        let call = world.pay(gateway);
        if world.run_until(ms(300), |world| world.is_answered(call)) {
            return call;
        }
    }
    fail!(SetupFailed, "no transfer settles at {gateway}");
}

fn expect_replay(world: &mut World, first: CallId, gateway: Nodes) {
    let again = world.call(
        gateway.id(),
        Caller::Operator,
        world.clients.calls[first.0 as usize].call.clone(),
    );
    world.expect("the same ID is answered again", |world| world.is_answered(again));
    let reply = world.clients.reply(again);
    check!(matches!(reply, Some(Reply::Decided { replayed: true, .. })), "it is told {reply:?}");
}
