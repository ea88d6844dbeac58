//! Operators' orders, aimed at the moments when a transfer or a cut-off is half done.

use ledger::{Action, Change, Epoch, PartitionId, Register};
use service::{Call, Caller, Reply};

use super::foresight::answer_a_credit_and_lose_its_leader;
use super::scripts;
use super::stage::P0;
use crate::nodes::*;
use crate::world::World;

scripts![
    cutoff_after_a_credit_answered_by_a_lost_leader,
    block_after_a_credit_answered_by_a_lost_leader,
    cutoff_outlives_the_site_that_began_it,
];

const P1: PartitionId = PartitionId(1);
const P2: PartitionId = PartitionId(2);

fn insist_on(world: &mut World, action: Action) {
    let call = world.clients.workload.operator.order(action);
    world.clients.insist(world.now, Caller::Operator, call);
}

/// The news of the next epoch could reach the credit's new leader before the votes do.
fn cutoff_after_a_credit_answered_by_a_lost_leader(world: &mut World) {
    answer_a_credit_and_lose_its_leader(world, P2, P1);
    insist_on(world, Action::CutOff);
    world.wait(300..=400);
    world.resume();
}

fn block_after_a_credit_answered_by_a_lost_leader(world: &mut World) {
    let account = answer_a_credit_and_lose_its_leader(world, P2, P1).credit;
    insist_on(world, Action::Change(Change::Block(account)));
    world.wait(300..=400);
    world.mend();
    world.reach("the block is answered", |world| world.clients.are_done());
    insist_on(world, Action::Change(Change::Unblock(account)));
    world.reach("the block is lifted", |world| world.clients.are_done());
    world.resume();
}

/// Nobody asks again, and the other site finishes it all the same.
fn cutoff_outlives_the_site_that_began_it(world: &mut World) {
    let call = world.clients.workload.operator.order(Action::CutOff);
    world.call(A1.id(), Caller::Operator, call);
    let keeper = |world: &World| world.audit.truth(Register::KEEPER).ledger.register().cutoff(None).is_some();
    world.reach("the next epoch has begun", |world| world.audit.truth(P0).ledger.epoch() > Epoch(1));
    world.kill(A);
    world.require("the cut-off is unfinished", !keeper(world));
    world.reach("the cut-off is finished", keeper);
    world.settle();
    let fetch = world.call(B1.id(), Caller::Operator, Call::Cutoff(None));
    world.reach("site b shows it", |world| matches!(world.clients.reply(fetch), Some(Reply::Cutoff(_))));
}
