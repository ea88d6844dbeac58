//! Scripts in which a ledger that has the first rules is switched to the newest, and something
//! interrupts the switch or takes it back.

use ledger::{
    AdminAction, AdminOp, AuditAction, Change, Command, Entry, Executor, Partition, Rules,
};
use node::Message;
use replication::Site;
use service::{Call, Caller, Reply};

use super::helpers::{P0, P1, append, delivery};
use super::log_cuts::stop_checkpoints;
use super::recoveries::recover;
use super::scripts;
use crate::failure::check;
use crate::nodes::*;
use crate::upgrades::to_the_newest;
use crate::world::World;

scripts![
    switch_is_all_or_nothing_when_every_node_is_killed_amid_it: FirstRules,
    funding_that_the_switch_overtakes_begins_again_and_finds_its_id_used: FirstRules,
    recovery_keeps_a_switch_that_both_sites_have: FirstRules,
    recovery_that_loses_the_switch_leaves_the_first_rules: FirstRules,
    recovery_that_cuts_off_a_surviving_switch_leaves_the_first_rules: FirstRules,
    recovery_that_cuts_just_before_the_switch_leaves_the_first_rules: FirstRules,
    restore_from_before_the_switch_leaves_the_first_rules: FirstRules,
];

/// The checks at the end of every run compare the partitions' rules.
fn switch_is_all_or_nothing_when_every_node_is_killed_amid_it(world: &mut World) {
    world.ask_for_upgrade(A1);
    world.wait(0..=8);
    world.restart(ALL);
    world.expect_service();
    switch_and_expect_one_audit_entry(world);
}

/// b3 has seen the first rules, which let a funding share a transfer's ID, and so has not reserved it.
fn funding_that_the_switch_overtakes_begins_again_and_finds_its_id_used(world: &mut World) {
    world.quiesce();
    let transfer = world.clients.workload.probe_transfer(P0);
    let paid = world.call(A1.id(), Caller::Operator, Call::Transfer(transfer));
    world.reach("the transfer is decided", |world| world.is_answered(paid));
    let funding = AdminAction::Change(Change::Fund(transfer.credit, transfer.amount));
    let fund = |world: &mut World, at: Nodes| {
        world.call(
            at.id(),
            Caller::Operator,
            Call::AdminOp(AdminOp::new(transfer.id, funding).into()),
        )
    };
    world.hold(|packet| {
        matches!(&packet.message, Message::Commands(_, it, _) if matches!(it[..], [Command::AdminOp(..), ..]))
    });
    let first = fund(world, B3);
    world.wait(100..=120);
    world.upgrade();
    let second = fund(world, A2);
    world.reach("the second call is answered", |world| world.clients.reply(second).is_some());
    world.require("the first call still waits", world.clients.reply(first).is_none());
    world.repair_links();
    world.expect("the first call is answered", |world| world.clients.reply(first).is_some());
    for reply in [first, second].map(|call| world.clients.reply(call)) {
        check!(reply == Some(&Reply::Conflict), "a funding with a transfer's ID gets {reply:?}");
    }
}

fn recovery_keeps_a_switch_that_both_sites_have(world: &mut World) {
    world.upgrade();
    let_site_a_serve_alone(world);
    recover_site_b_with(Rules::NEWEST, world);
}

fn recovery_that_loses_the_switch_leaves_the_first_rules(world: &mut World) {
    let_site_a_serve_alone(world);
    world.hold(|packet| append(packet, A, B));
    world.upgrade();
    world.pay_until_settled(A1);
    recover_site_b_with(Rules::V1, world);
}

fn recovery_that_cuts_off_a_surviving_switch_leaves_the_first_rules(world: &mut World) {
    cut_off_a_surviving_switch(3, world);
}

/// The first entry after a recovery's cut is still executed, without its commands.
fn recovery_that_cuts_just_before_the_switch_leaves_the_first_rules(world: &mut World) {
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
    let index = world.invariants.reference(P0).last_index();
    world.reach("site B has the switch", |world| world.p0_replica(B1).known_committed >= index);
    world.wait(100..=150);
    recover_site_b_with(Rules::V1, world);
}

fn restore_from_before_the_switch_leaves_the_first_rules(world: &mut World) {
    world.take_last_backup_cut();
    world.upgrade();
    world.take_last_backup_cut();
    world.quiesce();
    let epochs: Vec<_> = world.invariants.reference(P0).backup_cuts.keys().copied().collect();
    world.require("there are two cuts", epochs.len() == 2);
    for (epoch, rules) in epochs.into_iter().zip([Rules::V1, Rules::NEWEST]) {
        let restored = world.restore_cut(epoch);
        check!(restored.iter().all(|it| it.rules() == rules), "cut {epoch} lacks rules {rules}");
        let switched = switch_restored(restored).all(|it| it.rules() == Rules::NEWEST);
        check!(switched, "the ledger of cut {epoch} does not switch");
    }
}

/// Executes a restored ledger's first epoch, which has the switch in it.
fn switch_restored(partitions: Vec<Partition>) -> impl Iterator<Item = Partition> {
    const ROUNDS: usize = 8;
    let mut executors: Vec<_> = partitions.into_iter().map(Executor::new).collect();
    let mut commands = vec![Command::Upgrade(to_the_newest())];
    for executor in &mut executors {
        let (epoch, commands) = (executor.logged().next(), std::mem::take(&mut commands));
        executor.commit(Entry { epoch, commands, ..Entry::default() }).expect("it is the next");
    }
    let placement = executors[0].partition().placement();
    for to in (0..ROUNDS).flat_map(|_| placement.all()) {
        for from in placement.all() {
            if let Some(step) = executors[to.index()].awaited(from)
                && let Some(message) = executors[from.index()].message(to, step).cloned()
            {
                executors[to.index()].receive(from, step, message);
            }
        }
        executors[to.index()].advance(&mut Vec::new()).expect("the partitions agree");
    }
    executors.into_iter().map(Executor::into_partition)
}

fn let_site_a_serve_alone(world: &mut World) {
    // A recovery must refuse if every survivor has a checkpoint that depends on the lost entries.
    stop_checkpoints(world);
    world.evict(Site::B);
    world.expect_voters(A);
    world.wait_about_a_second();
}

fn recover_site_b_with(rules: Rules, world: &mut World) {
    world.kill(A);
    world.hold(|_| false);
    world.clear_maintenance();
    recover(world, A);
    world.pay_until_settled(B1);
    for partition in world.setup.placement.all() {
        let found = world.executor(B1.id(), partition).map(|it| it.partition().rules());
        check!(found == Some(rules), "p{} has {found:?}, and not {rules:?}", partition.0);
    }
    switch_and_expect_one_audit_entry(world);
    world.pay_until_settled(B1);
}

fn switch_and_expect_one_audit_entry(world: &mut World) {
    world.upgrade();
    let entries = world.invariants.reference(P0).audit_trail.entries.iter();
    let switches = entries.filter(|it| matches!(it.action, AuditAction::Upgraded { .. })).count();
    check!(switches == 1, "the audit log has {switches} switches");
}
