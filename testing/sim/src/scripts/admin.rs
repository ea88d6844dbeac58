//! Scripts that send admin operations at the moments when a transfer, or the operation itself, is
//! half done.

use ledger::{AdminAction, AuditLog, Change, CutoffNumber};
use service::{Call, Caller, Reply};

use super::epochs::answer_a_credit_and_lose_its_leader;
use super::helpers::{P0, P1, P2, append};
use super::scripts;
use crate::failure::check;
use crate::nodes::*;
use crate::world::World;

scripts![
    cutoff_after_a_credit_answered_by_a_lost_leader,
    cutoff_outlives_the_site_that_began_it,
    account_is_emptied_and_closed_while_a_replica_lags
];

/// The cut-off must hold the credit, although no survivor knew that its epoch had committed.
fn cutoff_after_a_credit_answered_by_a_lost_leader(world: &mut World) {
    answer_a_credit_and_lose_its_leader(world, P2, P1);
    let call = world.clients.workload.admin.new_operation(AdminAction::CutOff);
    world.clients.send_until_answered(world.now, Caller::Operator, call);
    world.wait(300..=400);
    world.resume();
}

/// The operator does not ask again, and the other site must finish the cut-off anyway.
fn cutoff_outlives_the_site_that_began_it(world: &mut World) {
    let call = world.clients.workload.admin.new_operation(AdminAction::CutOff);
    world.call(A1.id(), Caller::Operator, call);
    let is_finished = |world: &World| {
        !world.invariants.reference(AuditLog::ADMIN_PARTITION).audit_trail.cutoffs.is_empty()
    };
    world.reach("the next cut-off period has begun", |world| {
        world.invariants.reference(P0).ledger().closed_cutoff() > CutoffNumber(0)
    });
    world.kill(A);
    world.require("the cut-off is unfinished", !is_finished(world));
    world.reach("the cut-off is finished", is_finished);
    world.wait_about_a_second();
    let fetch = world.call(B1.id(), Caller::Operator, Call::Cutoff(None));
    world.reach("site b shows it", |world| {
        matches!(world.clients.reply(fetch), Some(Reply::Cutoff(_)))
    });
}

/// The closing is sent to a node whose replica of the account has not seen it emptied.
fn account_is_emptied_and_closed_while_a_replica_lags(world: &mut World) {
    world.quiesce();
    let account = world.clients.workload.probe_account(P0);
    world.hold(|packet| append(packet, ALL, B3) && packet.partition() == Some(P0));
    let balance =
        world.invariants.reference(P0).ledger().account(account).expect("it is open").balance;
    let all = world.clients.workload.spend_probe_account(P0, P1, balance.0 as u64);
    let emptying = world.call(B1.id(), Caller::Operator, Call::Transfer(all));
    world.reach("the transfer is answered", |world| world.is_answered(emptying));
    let close =
        world.clients.workload.admin.new_operation(AdminAction::Change(Change::Close(account)));
    let closing = world.call(B3.id(), Caller::Operator, close);
    world.wait(50..=60);
    world.repair_links();
    world.expect("the closing is answered", |world| world.clients.reply(closing).is_some());
    let reply = world.clients.reply(closing);
    check!(
        matches!(reply, Some(Reply::Changed { refusal: None, .. })),
        "the closing is told {reply:?}"
    );
    world.resume();
}
