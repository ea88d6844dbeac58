//! Calls at gateways that, in a larger cluster, hold no replica of what they ask about.

use ledger::PartitionId;
use service::{Call, Caller};

use super::scripts;
use super::stage::P0;
use crate::dice::{ms, us};
use crate::failure::fail;
use crate::nodes::*;
use crate::world::World;

scripts![one_transfer_at_two_gateways_at_once];

/// Whichever claim wins, neither call may have to wait for its gateway to ask again.
fn one_transfer_at_two_gateways_at_once(world: &mut World) {
    world.level_out();
    let last_of = |site: Nodes| (site & world.setup.nodes).iter().last().expect("a site has machines");
    let (one, other) = (last_of(A), last_of(B));
    for gap in (0..20).map(|step| us(500) * step) {
        // A claim stays open only if the accounts are in another partition than the ID.
        let mut transfer = world.clients.workload.probe_transfer(PartitionId(1));
        transfer.id = world.clients.workload.probe_transfer(P0).id;
        let call = Call::Transfer(transfer);
        let first = world.call(one, Caller::Operator, call.clone());
        world.run(gap);
        let second = world.call(other, Caller::Operator, call);
        let patience = world.setup.tuning.resend_after - ms(20);
        if !world.run_until(patience, |world| world.is_answered(first) && world.is_answered(second)) {
            fail!(Stuck, "of two calls {gap:?} apart, one is not told the ruling");
        }
    }
}
