//! Scripts for early acknowledgement and for the channels between partitions. In most of them a
//! transfer is answered before the credit's partition has logged it, and a leader is then lost.

use ledger::{AdminAction, Change, PartitionId, Period, Transfer};
use node::{LeaderRequest, Message};
use replication::simulation::PacketKind;
use service::{Call, Caller, Cursor, StatementQuery};

use super::helpers::{P0, P1, P2, append, delivery};
use super::scripts;
use crate::clock::ms;
use crate::coverage::Seen;
use crate::network::Envelope;
use crate::nodes::*;
use crate::world::World;

scripts![
    credit_answered_by_a_lost_leader_is_read,
    credit_answered_by_a_lost_leader_is_spent,
    credit_is_answered_after_commits_have_stalled,
    deposed_leader_hears_the_commit_of_a_later_debit,
    deposed_leader_hears_the_commit_of_a_debit_that_it_logged,
    statement_follows_a_debit_whose_commit_message_a_lost_leader_held,
    chases_do_not_outrun_a_slow_channel,
    channel_drains_into_a_leader_whose_backlog_is_full,
];

/// Has a transfer acknowledged early, and kills the leader of the credit's partition `to`. The
/// votes from the partition `from` are held back, so they do not reach the new leader.
pub(super) fn answer_a_credit_and_lose_its_leader(
    world: &mut World,
    from: PartitionId,
    to: PartitionId,
) -> Transfer {
    world.quiesce();
    let [sender, leader] = [from, to].map(|partition| Nodes::from_iter(world.leader(partition)));
    let votes = move |packet: &Envelope| {
        packet.goes(sender, ALL)
            && matches!(packet.message, Message::LeaderRequest(partition, _) if partition == to)
    };
    let appends = move |packet: &Envelope| append(packet, leader, ALL);
    world.hold(votes);
    let transfer = world.clients.workload.probe_transfer_between(from, to);
    let call = world.call(leader.id(), Caller::Operator, Call::Transfer(transfer));
    world.reach("the credit is expected", |world| {
        world.invariants.reference(to).ledger.expected().lists(transfer.credit)
    });
    world.hold(appends);
    world.release(votes);
    world.reach("the leader answers", |world| world.is_answered(call));
    world.hold(move |packet| votes(packet) || appends(packet));
    world.kill(leader);
    world.reach("another leads", |world| world.leader(to).is_some());
    world.wait(20..=30);
    world.require(
        "the credit is not in the log",
        world.invariants.reference(to).decision(transfer.id).is_none(),
    );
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
    let balance =
        world.invariants.reference(P0).ledger.account(credit.credit).expect("it is open").balance;
    let all =
        world.clients.workload.spend_probe_account(P0, P0, balance.0 as u64 + credit.amount.get());
    world.call(A2.id(), Caller::Operator, Call::Transfer(all));
    world.wait(50..=100);
    world.resume();
}

/// a1 receives no acknowledgement for long enough to age its list of expected credits several
/// times. Whatever it logs in that time commits under its successor, ahead of the credit.
fn credit_is_answered_after_commits_have_stalled(world: &mut World) {
    world.quiesce();
    let votes = |packet: &Envelope| delivery(packet, P1, P0);
    let acknowledgements = |packet: &Envelope| {
        packet.goes(ALL, A1) && packet.kind() == Some(PacketKind::Acknowledgement)
    };
    world.hold(votes);
    let transfer = world.clients.workload.probe_transfer_between(P1, P0);
    let call = world.call(A1.id(), Caller::Operator, Call::Transfer(transfer));
    world.reach("the credit is expected", |world| {
        world.invariants.reference(P0).ledger.expected().lists(transfer.credit)
    });
    world.hold(move |packet| votes(packet) || acknowledgements(packet));
    world.run(4 * world.setup.tuning.expect_for);
    world.hold(move |packet| votes(packet) || acknowledgements(packet) || append(packet, A1, ALL));
    world.release(votes);
    world.reach("a1 answers", |world| world.is_answered(call));
    world.kill(A1);
    world.reach("another leads", |world| world.leader(P0).is_some());
    world.wait(20..=30);
    world.require(
        "the credit is not in the log",
        world.invariants.reference(P0).decision(transfer.id).is_none(),
    );
    world.read(A2);
    world.wait(50..=60);
    world.resume();
}

fn deposed_leader_hears_the_commit_of_a_later_debit(world: &mut World) {
    let new_leader = hide_the_next_election(world);
    elect(world, new_leader);
    let transfer = pay_from_p0_to_p1(world, new_leader);
    let_the_commit_message_reach_a1(world, transfer);
}

/// The debit's commit message is behind a barrier's acknowledgement in its channel, so a1's
/// successor completes that barrier without having seen the commit message.
fn statement_follows_a_debit_whose_commit_message_a_lost_leader_held(world: &mut World) {
    world.quiesce();
    let transfer = world.clients.workload.probe_transfer_between(P0, P1);
    world.hold(move |packet| delivery(packet, P2, P0));
    let change = world
        .clients
        .workload
        .admin
        .new_operation(AdminAction::Change(Change::Unblock(transfer.debit)));
    world.clients.send_until_answered(world.now, Caller::Operator, change);
    world.wait(50..=60);

    world.hold(move |packet| delivery(packet, P1, P0) || delivery(packet, P2, P0));
    let call = world.call(B1.id(), Caller::Operator, Call::Transfer(transfer));
    world.reach("the transfer is answered", |world| world.is_answered(call));
    world.wait(20..=30);
    world.hold(move |packet| {
        delivery(packet, P2, P0)
            || append(packet, A1, ALL)
            || matches!(packet.message, Message::LeaderRequest(_, LeaderRequest::Query(..)))
    });
    world.release(|packet| delivery(packet, P1, P0));
    let query = StatementQuery {
        account: transfer.debit,
        period: Period::default(),
        cursor: Cursor::default(),
        limit: 1000,
    };
    world.call(B1.id(), Caller::Operator, Call::Statement(query.into()));
    world.wait(10..=20);

    world.kill(A1);
    world.hold(move |packet| delivery(packet, P1, P0));
    world.reach("another leads", |world| world.leader(P0).is_some());
    world.wait(300..=400);
    world.resume();
}

/// a1 logs the debit and never hears that the entry committed, so its successor sends the vote
/// before any barrier request.
fn deposed_leader_hears_the_commit_of_a_debit_that_it_logged(world: &mut World) {
    let new_leader = hide_the_next_election(world);
    let transfer = pay_from_p0_to_p1(world, new_leader);
    world.wait(15..=20);
    elect(world, new_leader);
    let_the_commit_message_reach_a1(world, transfer);
}

/// Holds back packets so that neither a1 nor the credit's leader will hear of a1's successor.
/// Commit messages therefore keep going to a1. Returns the successor.
fn hide_the_next_election(world: &mut World) -> Nodes {
    world.quiesce();
    let creditor = Nodes::from_iter(world.leader(P1));
    let new_leader = if creditor == B1 { B2 } else { B1 };
    world.hold(move |packet| {
        packet.goes(ALL, A1) && packet.kind().is_some()
            || packet.goes(new_leader, creditor) && packet.kind() == Some(PacketKind::Heartbeat)
    });
    new_leader
}

fn elect(world: &mut World, new_leader: Nodes) {
    world.campaign(new_leader, P0);
    world.reach("another leads", |world| world.leader(P0) == Some(new_leader.id()));
}

fn pay_from_p0_to_p1(world: &mut World, gateway: Nodes) -> Transfer {
    let transfer = world.clients.workload.probe_transfer_between(P0, P1);
    world.call(gateway.id(), Caller::Operator, Call::Transfer(transfer));
    transfer
}

fn let_the_commit_message_reach_a1(world: &mut World, transfer: Transfer) {
    world.reach("the credit commits", |world| {
        world.invariants.reference(P1).decision(transfer.id).is_some()
    });
    world.wait(5..=10);
    world.require("a1 still thinks that it leads", world.p0_replica(A1).leads);
    world.resume();
}

/// Partition 0 receives only sixteen messages in each tick. Each time it asks again for a missing
/// vote, which is called a chase, one more message joins the queue. The channel therefore drains
/// only if the chases slow down.
fn chases_do_not_outrun_a_slow_channel(world: &mut World) {
    let tuning = &mut world.setup.tuning;
    (tuning.chase_after, tuning.bounds.delivery_messages) = (ms(1), 1);
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.quiesce();
    world.hold(|packet| delivery(packet, P1, P0));
    for _ in 0..80 {
        // The second transfer loses the ID to the first, and the ID's partition refuses its claim
        // again each time it is chased.
        let first = world.clients.workload.probe_transfer(P1);
        let mut second = world.clients.workload.probe_transfer_between(P2, P0);
        second.id = first.id;
        for transfer in [first, second] {
            world.call(A1.id(), Caller::Operator, Call::Transfer(transfer));
        }
        world.wait(100..=120);
    }
    world.require("votes are chased", world.trace.coverage.of(Seen::ClaimChased) > 0);
    world.hold(|_| false);
    world.expect("no vote is unmatched", |world| {
        world.invariants.reference(P0).ledger.lone_votes().next().is_none()
    });
    world.await_quiet();
}

/// Each burst of deliveries is several times as large as partition 0's backlog. If the leader
/// dropped the excess, the channel would advance by only two messages for each timeout of its
/// sender.
fn channel_drains_into_a_leader_whose_backlog_is_full(world: &mut World) {
    let bounds = &mut world.setup.tuning.bounds;
    (bounds.backlog_bytes, bounds.backlog_bytes_for_new_work, bounds.delivery_messages) =
        (100, 100, 1);
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.quiesce();
    world.hold(|packet| delivery(packet, P1, P0));
    let unacknowledged = |world: &World| {
        let channel = world.invariants.reference(P1).ledger.channel(P0);
        channel.posted() - channel.acknowledged()
    };
    for _ in 0..300 {
        let transfer = world.clients.workload.probe_transfer_between(P1, P0);
        world.call(A1.id(), Caller::Operator, Call::Transfer(transfer));
        world.wait(1..=2);
    }
    world.require("many votes wait in the channel", unacknowledged(world) >= 200);
    world.hold(|_| false);
    world.expect("the channel is empty", |world| unacknowledged(world) == 0);
}
