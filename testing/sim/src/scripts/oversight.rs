//! Scripts for the audit log in the archive, and for the two-person rule.

use std::sync::Arc;

use ledger::{
    AdminAction, Attribution, AuditAction, Change, Note, ProposalAnswer, ProposalRefusal,
    ProposalStep, TransferId,
};
use node::Message;
use service::{Call, Caller, Reply};

use super::helpers::{P0, P1, P2};
use super::scripts;
use crate::failure::{check, fail};
use crate::network::Envelope;
use crate::nodes::*;
use crate::workload::amount;
use crate::world::World;

scripts![
    old_admin_ids_are_found_in_the_archive_after_a_site_is_lost,
    grave_acts_wait_for_an_approval_that_outlasts_a_site,
    operators_transfer_that_is_delayed_past_the_rule_is_barred,
    approval_does_not_outlast_its_term_while_the_ledgers_time_is_early,
];

fn old_admin_ids_are_found_in_the_archive_after_a_site_is_lost(world: &mut World) {
    let funding = Change::Fund(world.clients.workload.probe_account(P1), amount(5));
    let calls = [
        change(world, funding),
        world.clients.workload.admin.new_operation(AdminAction::CutOff),
        note(0),
    ];
    let first = calls.clone().map(|call| answer(world, call));
    let later_cutoff = world.clients.workload.admin.new_operation(AdminAction::CutOff);
    for call in (1..40).map(note).chain([later_cutoff]) {
        world.call(A2.id(), Caller::Operator, call.clone());
        world.clients.send_until_answered(world.now, Caller::Operator, call);
    }
    world.wait(0..=20);
    world.kill(A);
    let notes = |world: &World| {
        let entries = world.invariants.reference(P0).audit_trail.entries.iter();
        entries.filter(|entry| matches!(entry.action, AuditAction::Noted { .. })).count()
    };
    world.expect("every note is recorded", |world| notes(world) >= 40);
    let again = calls.map(|call| answer(world, call));
    let replay = Reply::Changed { refusal: None, replayed: true, saved_at_standby: None };
    check!(again == [replay, first[1].clone(), Reply::Noted], "{first:?} became {again:?}");
    check!(notes(world) == 40, "the audit log has {} notes", notes(world));
}

fn grave_acts_wait_for_an_approval_that_outlasts_a_site(world: &mut World) {
    world.quiesce();
    turn_on(world);
    let funding = Change::Fund(world.clients.workload.probe_account(P1), amount(5));
    let transfer = Call::Transfer(world.clients.workload.probe_transfer_between(P2, P1));
    let calls = [change(world, funding), transfer, change(world, Change::SetTwoPerson(false))];
    let number = propose(world, &calls, 86_400);
    let own = answer(world, signed("alice", ProposalStep::Approve(number)));
    let refusal = Reply::Proposal(ProposalAnswer::Refused(ProposalRefusal::OwnProposal).into());
    check!(own == refusal, "alice approves her own proposal: {own:?}");
    for call in &calls {
        let reply = answer(world, call.clone());
        check!(reply == Reply::NeedsApproval(call.acts().remove(0).into()), "alone: {reply:?}");
    }
    world.call(A1.id(), Caller::Operator, signed("bob", ProposalStep::Approve(number)));
    world.wait(0..=4);
    world.kill(A);
    answer(world, signed("bob", ProposalStep::Approve(number)));
    for call in calls {
        world.call(B3.id(), Caller::Operator, call.clone());
        let reply = answer(world, call);
        let is_done = matches!(reply, Reply::Decided { .. } | Reply::Changed { refusal: None, .. });
        check!(is_done, "an approved act gets {reply:?}");
    }
    let entries = world.invariants.reference(P0).audit_trail.entries.iter();
    let approved = entries.filter(|it| it.approval.is_some_and(|it| it.proposal == number)).count();
    check!(approved == 3, "the audit log has {approved} approved acts");
    world.resume();
}

/// The gateway had let the transfer through before the rule was on.
fn operators_transfer_that_is_delayed_past_the_rule_is_barred(world: &mut World) {
    world.quiesce();
    let transfer = world.clients.workload.probe_transfer_between(P2, P1);
    let gateway = if world.leader(P2) == Some(B3.id()) { B2 } else { B3 };
    let has_it = |it: &Envelope| matches!(&it.message, Message::Commands(_, batch, _) if batch.iter().any(|it| it.payment().is_some()));
    world.hold(has_it);
    let call = world.call(gateway.id(), Caller::Operator, Call::Transfer(transfer));
    world.reach("the transfer is on its way", |world| world.network.is_holding_a_packet());
    turn_on(world);
    let delayed = world.release(has_it);
    world.require("the transfer was on its way", delayed > 0);
    world.repair_links();
    world.expect("the call ends", |world| world.clients.reply(call).is_some());
    world.wait(100..=110);
    check!(world.decision(transfer.id).is_none(), "one operator has made {transfer:?}");
    turn_off(world);
}

/// The approval ends while site B restarts, and the ledger goes by that site's time.
fn approval_does_not_outlast_its_term_while_the_ledgers_time_is_early(world: &mut World) {
    world.quiesce();
    turn_on(world);
    let transfers = [(); 2].map(|()| world.clients.workload.probe_transfer_between(P2, P1));
    let [brief, lasting] = transfers.map(Call::Transfer);
    approve_for(world, &brief, 13);
    approve_for(world, &lasting, 86_400);
    super::payments::restart_site_b_with_slow_clocks(world);
    let call = world.call(A1.id(), Caller::Operator, brief.clone());
    world.expect("the call ends", |world| world.clients.reply(call).is_some());
    let reply = world.clients.reply(call);
    check!(matches!(reply, Some(Reply::Retry(_))), "an act after its approval gets {reply:?}");
    let reply = answer(world, lasting);
    check!(matches!(reply, Reply::Decided { .. }), "an act within its approval gets {reply:?}");
    (B & world.setup.nodes).iter().for_each(|node| world.set_wall_clock(node, 0, 100));
    let reply = answer(world, brief);
    check!(matches!(reply, Reply::NeedsApproval(_)), "with right clocks, it gets {reply:?}");
    turn_off(world);
}

fn turn_off(world: &mut World) {
    let off = change(world, Change::SetTwoPerson(false));
    approve_for(world, &off, 86_400);
    answer(world, off);
    world.resume();
}

fn turn_on(world: &mut World) {
    let on = change(world, Change::SetTwoPerson(true));
    answer(world, on);
}

fn approve_for(world: &mut World, call: &Call, seconds: u32) {
    let number = propose(world, std::slice::from_ref(call), seconds);
    answer(world, signed("bob", ProposalStep::Approve(number)));
}

fn propose(world: &mut World, calls: &[Call], seconds: u32) -> u64 {
    let acts = Arc::new(calls.iter().flat_map(Call::acts).collect());
    match answer(world, signed("alice", ProposalStep::Propose { acts, seconds })) {
        Reply::Proposal(ref answer) if let ProposalAnswer::One(it) = &**answer => it.number,
        other => fail!(Unsafe, "a proposal gets {other:?}"),
    }
}

fn change(world: &mut World, change: Change) -> Call {
    world.clients.workload.admin.new_operation(AdminAction::Change(change))
}

fn signed(name: &str, step: ProposalStep) -> Call {
    let operator = name.parse().expect("it is a name");
    Call::from(step).sign(Attribution { operator, at_unix_ms: 0 })
}

fn note(id: u128) -> Call {
    let (id, attribution) = (TransferId(id), Attribution::default());
    Call::Note(Note { id, attribution, kind: "drain".into(), what: "drain a1".into() }.into())
}

/// Sends an operator's call until it has a reply other than `retry`.
fn answer(world: &mut World, call: Call) -> Reply {
    let first = world.clients.calls.len();
    world.clients.send_until_answered(world.now, Caller::Operator, call.clone());
    let reply = |world: &World| {
        let attempts = world.clients.calls[first..].iter().filter(|sent| sent.call == call);
        let mut replies = attempts.flat_map(|sent| &sent.reply).map(|(_, reply)| reply);
        replies.find(|reply| !matches!(reply, Reply::Retry(_))).cloned()
    };
    world.expect("the operator is answered", |world| reply(world).is_some());
    reply(world).expect("it was awaited")
}
