//! Scripts in which some machines run a newer release, and all of those make the same mistake.
//!
//! The mistake is a wrong balance with a check value that fits. Every run fails if a machine without it halts, or
//! if a wrong receipt commits.

use node::Message;
use service::{Call, Caller, Reply};

use super::helpers::P0;
use super::scripts;
use crate::failure::check;
use crate::nodes::*;
use crate::world::World;

scripts![
    two_newer_machines_do_not_confirm_each_others_mistake,
    four_newer_machines_do_not_outvote_an_older_leader,
    older_machines_execute_no_message_that_only_newer_ones_have_sent: SixMachines,
    newer_machine_gives_no_member_an_answer_of_its_own,
    mixed_releases_serve_on_when_the_older_site_is_lost,
];

fn two_newer_machines_do_not_confirm_each_others_mistake(world: &mut World) {
    make_a_mistake_that_is_heard_first(world, A1 | A2);
}

fn four_newer_machines_do_not_outvote_an_older_leader(world: &mut World) {
    make_a_mistake_that_is_heard_first(world, DATA - A1 - B1);
}

fn make_a_mistake_that_is_heard_first(world: &mut World, newer: Nodes) {
    world.quiesce();
    let (newer, account) = (newer & world.running(), world.clients.workload.probe_account(P0));
    install_a_newer_release(world, newer);
    newer.iter().for_each(|node| world.corrupt_balance(node, account));
    world.hold(move |packet| {
        packet.goes(DATA - newer, ALL) && matches!(packet.message, Message::Progress(..))
    });
    world.pay_until_settled(B1);
    world.wait(30..=40);
    world.repair_links();
    go_back(world, newer);
}

/// The replicas in site A settle a transfer that the others decline, and are the nearest to half of the receivers.
fn older_machines_execute_no_message_that_only_newer_ones_have_sent(world: &mut World) {
    world.quiesce();
    let senders = world.replicas_of(P0);
    let elsewhere = world.partitions().find(|&it| (world.replicas_of(it) & senders).is_empty());
    let mut transfer =
        world.clients.workload.probe_transfer_between(P0, elsewhere.expect("it has one"));
    let ledger = world.invariants.reference(P0).ledger();
    let balance = ledger.account(transfer.debit).expect("it is open").balance.0;
    // The mistake flips one bit, so one side or the other can pay this.
    let amount = balance.max(balance ^ 1 << 20) as u64;
    transfer.amount = amount.try_into().expect("it is positive");
    let newer = senders & A;
    install_a_newer_release(world, newer);
    newer.iter().for_each(|node| world.corrupt_balance(node, transfer.debit));
    let gateway = (senders & B).iter().next().expect("both sites have replicas");
    world.call(gateway, Caller::Operator, Call::Transfer(transfer));
    world.reach("the transfer is decided", |world| world.decision(transfer.id).is_some());
    go_back(world, newer);
}

/// The newer machines disagree with the others about a balance, and about whether it covers a transfer.
fn newer_machine_gives_no_member_an_answer_of_its_own(world: &mut World) {
    world.quiesce();
    let mut transfer = world.clients.workload.probe_transfer_between(P0, P0);
    let truth =
        world.invariants.reference(P0).ledger().account(transfer.debit).expect("it is open");
    let amount = truth.balance.0.max(truth.balance.0 ^ 1 << 20) as u64;
    transfer.amount = amount.try_into().expect("it is positive");
    let newer = world.replicas_of(P0) & A;
    install_a_newer_release(world, newer);
    newer.iter().for_each(|node| world.corrupt_balance(node, transfer.debit));
    let gateway = newer.iter().next().expect("both sites have replicas");

    let read = world.call(gateway, Caller::Operator, Call::Balance(transfer.debit));
    world.expect("the balance is read", |world| world.is_answered(read));
    let reply = world.clients.reply(read);
    check!(
        matches!(reply, Some(Reply::Account(it)) if it.account == truth),
        "the answer is {reply:?}"
    );

    let call = world.call(gateway, Caller::Operator, Call::Transfer(transfer));
    world.reach("the transfer is decided", |world| world.decision(transfer.id).is_some());
    world.wait(30..=40);
    if let Some(&Reply::Decided { outcome, .. }) = world.clients.reply(call) {
        let truth = world.decision(transfer.id).map(|(_, decision)| decision.outcome);
        check!(Some(outcome) == truth, "the answer is {outcome:?}");
    }
    go_back(world, newer);
}

fn mixed_releases_serve_on_when_the_older_site_is_lost(world: &mut World) {
    install_a_newer_release(world, A);
    world.expect_service();
    world.kill(B);
    world.expect_service_at(A);
    let epoch = world.invariants.reference(P0).logged();
    world.expect("the newer machines confirm each other", |world| {
        world.executor(A1.id(), P0).is_some_and(|it| it.stable() >= epoch)
    });
}

fn install_a_newer_release(world: &mut World, newer: Nodes) {
    let releases = [DATA - newer, newer].into_iter().filter(|it| !it.is_empty());
    let releases = Vec::from_iter(releases.map(|it| it.iter().collect()));
    for node in world.running().iter() {
        let process = world.machine_mut(node).process.as_mut().expect("it is running");
        process.node.execution.note_releases(releases.clone());
    }
    world.wait(30..=40);
}

/// If the newer machines are a quorum's worth, the ledger waits for that, and the last of them never halt.
fn go_back(world: &mut World, newer: Nodes) {
    world.expect("a newer machine has halted", |world| world.running() & newer != newer);
    world.wait_about_a_second();
    world.kill(world.running() & newer);
    install_a_newer_release(world, Nodes::default());
    world.start(newer);
    world.resume();
}
