//! Scripts in which one of a node's stages hangs, or hears late from another.

use node::{Input, Tuning};
use replication::Maintenance;
use service::{Call, Caller, Reply};

use super::helpers::P0;
use super::scripts;
use crate::clock::ms;
use crate::failure::check;
use crate::nodes::*;
use crate::stages::Stage;
use crate::world::World;

scripts![
    execution_of_a_leader_hangs,
    replication_of_a_gateway_hangs,
    caller_is_revoked_while_its_gateway_has_an_old_view,
    gateway_of_a_leader_hangs,
    revocation_comes_with_a_drain,
    call_for_replication_keeps_its_deadline_across_a_pause,
    leaders_change_while_batches_are_on_their_way,
];

/// If its replication went on sending heartbeats, it would keep a log in which nothing is logged.
fn execution_of_a_leader_hangs(world: &mut World) {
    world.hang(A1, Stage::Execution, ms(5000));
    let Tuning { stage_lead, replication, .. } = &world.setup.tuning;
    world.run(*stage_lead + replication.failure_timeout + ms(80));
    check!(!world.replicator(B1.id()).is_alive(A1.id()), "a1 still looks healthy");
    world.expect_service_at(DATA - A1);
}

/// If the other stages went on, its peers would take it for healthy, and the gateway's queue would grow without end.
fn gateway_of_a_leader_hangs(world: &mut World) {
    world.hang(A1, Stage::Gateway, ms(5000));
    let tuning = &world.setup.tuning;
    let leads = tuning.gateway_lead() + tuning.stage_lead;
    world.run(leads + tuning.replication.failure_timeout + ms(80));
    check!(!world.replicator(B1.id()).is_alive(A1.id()), "a1 still looks healthy");
    world.expect_service_at(DATA - A1);
    world.wait(5000..=5100);
    world.expect_service_at(A1);
}

/// Its routes are from before the pause, and the caller's certificate may have been revoked since.
/// Its own replicas could answer a replay without any other node.
fn replication_of_a_gateway_hangs(world: &mut World) {
    let replay = Call::Transfer(world.clients.workload.probe_transfer(P0));
    let first = world.call(A3.id(), Caller::Operator, replay.clone());
    world.reach("the transfer has a reply", |world| world.clients.reply(first).is_some());
    world.hang(A3, Stage::Replication, ms(1000));
    world.wait(100..=110);
    let second = world.call(A3.id(), Caller::Operator, replay);
    world.wait(800..=810);
    check!(world.clients.reply(second).is_none(), "a3 has served a call by an old view");
    world.expect("the call has a reply", |world| world.clients.reply(second).is_some());
}

/// If the gateway had passed the transfer on, it could no longer take it back.
fn caller_is_revoked_while_its_gateway_has_an_old_view(world: &mut World) {
    world.quiesce();
    let stage = world.rng.pick(&[Stage::Replication, Stage::Execution]);
    world.hang(A3, stage, ms(120));
    world.wait(80..=90);
    let (call, transfer) = world.pay_as_the_owner(A3);
    world.wait(5..=10);
    world.give(A3.id(), Input::Abandon(vec![call]));
    world.wait_about_a_second();
    let found = world.reply_to(B1, Call::Lookup(transfer.id));
    check!(found == Reply::UnknownTransfer, "the transfer of a revoked caller is {found:?}");
}

/// One policy brings both. The gateway's other inputs wait until replication has taken the drain.
fn revocation_comes_with_a_drain(world: &mut World) {
    let replay = Call::Transfer(world.clients.workload.probe_transfer(P0));
    let first = world.call(A3.id(), Caller::Operator, replay.clone());
    world.reach("the transfer has a reply", |world| world.clients.reply(first).is_some());
    world.hang(A3, Stage::Gateway, ms(5));
    let mut revoked = Vec::new();
    for _ in 0..2 {
        revoked.push(world.call(A3.id(), Caller::Operator, replay.clone()));
        world.give(A3.id(), Input::Maintenance(Maintenance::default()));
    }
    world.give(A3.id(), Input::Abandon(revoked.clone()));
    for call in revoked {
        world.expect("the call has a reply", |world| world.clients.reply(call).is_some());
        let reply = world.clients.reply(call);
        check!(matches!(reply, Some(Reply::Retry(_))), "a revoked caller got {reply:?}");
    }
}

/// The gateway gets a fresh view before the answer. An invariant checks that it then ends the call, and only once.
fn call_for_replication_keeps_its_deadline_across_a_pause(world: &mut World) {
    world.quiesce();
    let pause = 2 * world.setup.tuning.call_deadline;
    for node in [W, A3] {
        world.hang(node, Stage::Execution, ms(5));
        let call = world.call(node.id(), Caller::Operator, Call::Status);
        world.wait(1..=2);
        world.require("the call has no reply", world.clients.reply(call).is_none());
        world.pause(node, pause);
        world.run(pause);
        world.expect("the call has a reply", |world| world.clients.reply(call).is_some());
    }
    world.expect_service();
}

/// Execution goes on making entries for a term that has ended. None may join a later term's log.
fn leaders_change_while_batches_are_on_their_way(world: &mut World) {
    let usual = std::mem::replace(&mut world.setup.handover, ms(15));
    for candidate in [A2, A1].into_iter().cycle().take(20) {
        for _ in 0..20 {
            world.pay(A1);
            world.pay(A2);
            world.wait(1..=2);
        }
        world.campaign(candidate, P0);
    }
    world.setup.handover = usual;
    world.expect_service();
}
