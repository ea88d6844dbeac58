//! Scripts about gateways. In a larger cluster, a gateway may hold no replica of the partitions
//! that a call involves.

use ledger::PartitionId;
use node::{LeaderRequest, Message};
use service::{Call, Caller};

use super::helpers::P0;
use super::scripts;
use crate::clock::{ms, us};
use crate::failure::fail;
use crate::nodes::*;
use crate::world::World;

scripts![
    one_transfer_at_two_gateways_at_once,
    new_calls_do_not_crowd_out_the_lookup_of_a_chased_claim
];

/// Whichever claim wins, both calls must be answered before their gateways would resend them.
fn one_transfer_at_two_gateways_at_once(world: &mut World) {
    world.quiesce();
    let last_of =
        |site: Nodes| (site & world.setup.nodes).iter().last().expect("a site has machines");
    let (one, other) = (last_of(A), last_of(B));
    for gap in (0..20).map(|step| us(500) * step) {
        // A claim stays open only if the accounts are in another partition than the ID.
        let mut transfer = world.clients.workload.probe_transfer(PartitionId(1));
        transfer.id = world.clients.workload.probe_transfer(P0).id;
        let call = Call::Transfer(transfer);
        let first = world.call(one, Caller::Operator, call.clone());
        world.run(gap);
        let second = world.call(other, Caller::Operator, call);
        let timeout = world.setup.tuning.resend_after - ms(20);
        if !world.run_until(timeout, |world| world.is_answered(first) && world.is_answered(second))
        {
            fail!(Stuck, "of two calls {gap:?} apart, one is not told the decision");
        }
    }
}

/// If new calls could crowd out that lookup, a partition that takes no new work until its old work
/// is finished could wait for ever.
fn new_calls_do_not_crowd_out_the_lookup_of_a_chased_claim(world: &mut World) {
    world.quiesce();
    world.setup.tuning.bounds.lookups = 1;
    world.restart(ALL);
    world.reach("a1 leads again", |world| world.is_normal() && world.p0_replica(A1).leads);
    world.quiesce();
    world.hold(|packet| {
        matches!(packet.message, Message::LeaderRequest(.., LeaderRequest::Claim(..)))
    });
    let transfer = world.clients.workload.probe_transfer(P0);
    world.call(B1.id(), Caller::Operator, Call::Transfer(transfer));
    world.reach("its debit is logged", |world| {
        world.invariants.reference(P0).reserve(transfer).is_some()
    });
    world.run(world.setup.tuning.chase_after - ms(5));
    // Each of these is looked up and then forbidden, so none of them is logged.
    let other_member = Caller::Member(999.try_into().expect("a valid member"));
    let forbidden = world.clients.workload.probe_transfer(P0);
    for _ in 0..5000 {
        world.call(A1.id(), other_member, Call::Transfer(forbidden));
        world.run(us(20));
    }
    if world.invariants.reference(P0).decision(transfer.id).is_none() {
        fail!(Stuck, "the chase of its claim was dropped");
    }
}
