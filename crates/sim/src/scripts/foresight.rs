//! A credit is answered before its partition has logged it, and then that partition's leader is lost.

use ledger::{PartitionId, Transfer};
use node::Message;
use service::{Call, Caller};

use super::scripts;
use super::stage::{P0, append};
use crate::network::Envelope;
use crate::nodes::*;
use crate::world::World;

scripts![credit_answered_by_a_lost_leader_is_read, credit_answered_by_a_lost_leader_is_spent];

const P1: PartitionId = PartitionId(1);

/// The partition `to` gets a new leader, which the votes from the partition `from` do not reach.
pub(super) fn answer_a_credit_and_lose_its_leader(
    world: &mut World,
    from: PartitionId,
    to: PartitionId,
) -> Transfer {
    world.level_out();
    let [sender, leader] = [from, to].map(|partition| Nodes::from_iter(world.leader(partition)));
    let votes = move |packet: &Envelope| {
        packet.goes(sender, ALL)
            && matches!(packet.message, Message::Work(_, partition, _) if partition == to)
    };
    let appends = move |packet: &Envelope| append(packet, leader, ALL);
    world.hold(votes);
    let transfer = world.clients.workload.probe_transfer_between(from, to);
    let call = world.call(leader.id(), Caller::Operator, Call::Transfer(transfer));
    world.reach("the credit is expected", |world| {
        world.audit.truth(to).ledger.expected().lists(transfer.credit)
    });
    world.hold(appends);
    world.release(votes);
    world.reach("the leader answers", |world| world.is_answered(call));
    world.hold(move |packet| votes(packet) || appends(packet));
    world.kill(leader);
    world.reach("another leads", |world| world.leader(to).is_some());
    world.wait(20..=30);
    world.require("the credit is not in the log", world.audit.truth(to).ruling(transfer.id).is_none());
    transfer
}

fn credit_answered_by_a_lost_leader_is_read(world: &mut World) {
    answer_a_credit_and_lose_its_leader(world, P1, P0);
    world.read(A2);
    world.wait(300..=400);
    world.read(A2);
    world.wait(20..=30);
    world.resume();
}

fn credit_answered_by_a_lost_leader_is_spent(world: &mut World) {
    let credit = answer_a_credit_and_lose_its_leader(world, P1, P0);
    let balance = world.audit.truth(P0).ledger.account(credit.credit).expect("it is open").balance;
    let all = world.clients.workload.spend_probe_account(P0, balance.0 as u64 + credit.amount.get());
    world.call(A2.id(), Caller::Operator, Call::Transfer(all));
    world.wait(50..=100);
    world.resume();
}
