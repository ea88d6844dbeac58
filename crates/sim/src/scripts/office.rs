//! Cut-offs, aimed at the moments when a transfer or the cut-off itself is half done.

use ledger::{Action, Epoch, PartitionId, Register};
use service::{Call, Caller, Reply};

use super::foresight::answer_a_credit_and_lose_its_leader;
use super::scripts;
use super::stage::P0;
use crate::nodes::*;
use crate::world::World;

scripts![cutoff_after_a_credit_answered_by_a_lost_leader, cutoff_outlives_the_site_that_began_it,];

const P1: PartitionId = PartitionId(1);
const P2: PartitionId = PartitionId(2);

/// The news of the next epoch could reach the credit's new leader before the votes do.
fn cutoff_after_a_credit_answered_by_a_lost_leader(world: &mut World) {
    answer_a_credit_and_lose_its_leader(world, P2, P1);
    let call = world.clients.workload.operator.order(Action::CutOff);
    world.clients.insist(world.now, Caller::Operator, call);
    world.wait(300..=400);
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
