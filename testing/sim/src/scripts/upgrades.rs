//! Scripts in which a ledger that has the first rules switches by itself, and something interrupts the
//! switch or takes it back.

use ledger::{AdminAction, AdminOp, AuditAction, CallRef, Change, Command, Rules};
use node::{CheckValue, Input, Message};
use replication::Site;
use service::{Call, Caller, Reply};

use super::helpers::{P0, P1, append, delivery};
use super::log_cuts::stop_checkpoints;
use super::recoveries::{has_given_up_commits, recover};
use super::scripts;
use crate::failure::check;
use crate::nodes::*;
use crate::world::World;

scripts![
    idle_ledger_switches_by_itself: FirstRules,
    switch_is_all_or_nothing_when_every_node_is_killed_amid_it: FirstRules,
    calls_that_arrive_before_the_switch_are_decided_after_it: FirstRules,
    switch_counts_towards_the_bound_on_unstable_epochs: FirstRules,
    switch_of_an_idle_ledger_waits_until_the_last_commands_are_stable: FirstRules,
    funding_that_the_earlier_release_left_in_the_log_gets_no_conflict: FirstRules,
    recovery_keeps_a_switch_that_both_sites_have: FirstRules & FullWitness,
    recovery_that_loses_the_switch_makes_it_again: FirstRules & FullWitness,
    recovery_that_cuts_off_a_surviving_switch_makes_it_again: FirstRules & FullWitness,
    recovery_that_cuts_just_before_the_switch_makes_it_again: FirstRules & FullWitness,
];

fn idle_ledger_switches_by_itself(world: &mut World) {
    world.quiesce();
    world.upgrade();
    expect_one_switch(world);
}

/// The checks at the end of every run compare the partitions' rules.
fn switch_is_all_or_nothing_when_every_node_is_killed_amid_it(world: &mut World) {
    world.upgrade();
    world.reach("partition 0 has a leader", |world| world.leader(P0).is_some());
    world.wait(0..=40);
    world.restart(ALL);
    world.expect_service();
    expect_one_switch(world);
}

/// Under the first rules, an operator's transfer would be missing from the audit log.
fn calls_that_arrive_before_the_switch_are_decided_after_it(world: &mut World) {
    world.quiesce();
    // Partition 0 cannot log the switch, while the others could log commands.
    world.hold(|packet| append(packet, ALL, ALL) && packet.partition() == Some(P0));
    world.upgrade();
    world.reach("partition 1 has a leader", |world| world.leader(P1).is_some());
    let mut sent = Vec::new();
    for _ in 0..20 {
        let transfer = world.clients.workload.probe_transfer(P1);
        sent.push(transfer.id);
        world.call(A1.id(), Caller::Operator, Call::Transfer(transfer));
        world.wait(4..=5);
    }
    world.require("the switch has not been made", world.rules() == Rules::V1);
    world.repair_links();
    world.wait_about_a_second();
    world.quiesce();
    sent.retain(|&id| world.decision(id).is_some());
    world.require("a transfer is decided", !sent.is_empty());
    let entries = &world.invariants.reference(P0).audit_trail.entries;
    for id in sent {
        let is_audited = entries.iter().any(
            |entry| matches!(&entry.action, AuditAction::Paid(_, payment, _) if payment.id == id),
        );
        check!(is_audited, "transfer {id:?} was decided by the first rules");
    }
}

/// With this bound, an invariant fails if any command is logged before the last ones are stable.
fn upgrade_with_one_unstable_epoch(world: &mut World) {
    world.setup.tuning.bounds.unstable_epochs = 1;
    world.upgrade();
}

fn switch_counts_towards_the_bound_on_unstable_epochs(world: &mut World) {
    world.quiesce();
    upgrade_with_one_unstable_epoch(world);
    world.reach("partition 0 has a leader", |world| world.leader(P0).is_some());
    for _ in 0..40 {
        let transfer = world.clients.workload.probe_transfer(P0);
        world.call(A1.id(), Caller::Operator, Call::Transfer(transfer));
        world.wait(1..=2);
    }
    world.expect_service();
    expect_one_switch(world);
}

/// No call asks for stability here, so the switch must.
fn switch_of_an_idle_ledger_waits_until_the_last_commands_are_stable(world: &mut World) {
    world.quiesce();
    let transfer = world.clients.workload.probe_transfer(P0);
    world.call(A1.id(), Caller::Operator, Call::Transfer(transfer));
    world.reach("the transfer is decided", |world| world.decision(transfer.id).is_some());
    let is_unstable = world.invariants.reference(P0).last_commands > world.invariants.stable();
    world.require("its epoch is not stable", is_unstable);
    upgrade_with_one_unstable_epoch(world);
    expect_one_switch(world);
}

/// Those rules let a funding have a transfer's ID, and it reserved none. An operator who was told of a
/// conflict would fund the account again.
fn funding_that_the_earlier_release_left_in_the_log_gets_no_conflict(world: &mut World) {
    world.quiesce();
    let transfer = world.clients.workload.probe_transfer(P0);
    let paid = world.call(A1.id(), Caller::Operator, Call::Transfer(transfer));
    world.reach("the transfer is decided", |world| world.is_answered(paid));
    world.quiesce();
    let op = AdminOp::new(
        transfer.id,
        AdminAction::Change(Change::Fund(transfer.credit, transfer.amount)),
    );
    // Its epoch cannot be executed while another log lacks it.
    world.hold(|packet| append(packet, ALL, ALL) && packet.partition() == Some(P1));
    let (before, batch) = (
        world.invariants.reference(P0).last_index(),
        vec![Command::AdminOp(CallRef(0), op.into())],
    );
    let check = CheckValue::of_commands(&batch);
    world.give(A1.id(), Input::Message(A2.id(), Message::Commands(P0, batch, check)));
    world.reach("the funding is committed", |world| {
        world.invariants.reference(P0).last_index() > before
    });
    world.stop_the_earlier_release();
    world.repair_links();
    world.start(ALL);

    let reply = loop {
        let call = world.call(A1.id(), Caller::Operator, Call::AdminOp(op.into()));
        world.expect("the call ends", |world| world.clients.reply(call).is_some());
        match world.clients.reply(call) {
            Some(Reply::Retry(_)) => world.wait(1..=2),
            reply => break reply.cloned(),
        }
    };
    let done = Reply::Changed { refusal: None, replayed: true, saved_at_standby: None };
    check!(reply == Some(done), "a funding that takes effect gets {reply:?}");
}

fn recovery_keeps_a_switch_that_both_sites_have(world: &mut World) {
    world.upgrade_until_normal();
    expect_one_switch(world);
    let_site_a_serve_alone(world);
    recover_site_b(world);
}

fn recovery_that_loses_the_switch_makes_it_again(world: &mut World) {
    let_site_a_serve_alone(world);
    world.hold(|packet| append(packet, A, B));
    world.upgrade();
    expect_one_switch(world);
    world.pay_until_settled(A1);
    recover_site_b(world);
    world.require("commits are given up", has_given_up_commits(world));
}

fn recovery_that_cuts_off_a_surviving_switch_makes_it_again(world: &mut World) {
    cut_off_a_surviving_switch(3, world);
}

/// The first entry after a recovery's cut is still executed, without its commands.
fn recovery_that_cuts_just_before_the_switch_makes_it_again(world: &mut World) {
    cut_off_a_surviving_switch(0, world);
}

/// Site B has the entry with the switch, but another log ends this many transfers before its epoch.
fn cut_off_a_surviving_switch(transfers: usize, world: &mut World) {
    let_site_a_serve_alone(world);
    world.hold(|packet| {
        append(packet, A, B) && packet.partition() == Some(P1) || delivery(packet, P1, P0)
    });
    (0..transfers).for_each(|_| world.pay_until_settled(A1));
    world.upgrade();
    expect_one_switch(world);
    let index = world.invariants.reference(P0).last_index();
    world.reach("site B has the switch", |world| world.p0_replica(B1).known_committed >= index);
    world.wait(100..=150);
    recover_site_b(world);
    world.require("commits are given up", has_given_up_commits(world));
}

fn let_site_a_serve_alone(world: &mut World) {
    // A recovery must refuse if every survivor has a checkpoint that depends on the lost entries.
    stop_checkpoints(world);
    world.evict(Site::B);
    world.expect_voters(A);
    world.wait_about_a_second();
}

fn recover_site_b(world: &mut World) {
    world.kill(A);
    world.hold(|_| false);
    world.clear_maintenance();
    recover(world, A);
    world.pay_until_settled(B1);
    for partition in world.setup.placement.all() {
        let found = world.executor(B1.id(), partition).map(|it| it.partition().rules());
        check!(found == Some(Rules::OLDEST_SERVED), "p{} has {found:?}", partition.0);
    }
    expect_one_switch(world);
}

fn expect_one_switch(world: &mut World) {
    world.expect("the ledger switches", |world| world.rules() == Rules::OLDEST_SERVED);
    let entries = world.invariants.reference(P0).audit_trail.entries.iter();
    let switches = entries.filter(|it| matches!(it.action, AuditAction::Upgraded { .. })).count();
    check!(switches == 1, "the audit log has {switches} switches");
}
