//! Scripts for the commit across partitions. In most of them a transfer is answered by the only
//! node that knows its epoch to be committed, or one log stalls while the others go on.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use ledger::{Epoch, PartitionId, Period, Timestamp, Transfer};
use node::{CallId, ClockReport, Input, Message, Progress};
use replication::simulation::{Body, PacketKind};
use service::{Call, Caller, Cursor, Reply, StatementQuery};

use super::helpers::{P0, P1, P2, append};
use super::machines::make_change;
use super::scripts;
use crate::clock::ms;
use crate::failure::check;
use crate::faults::FOR_EVER;
use crate::invariants::Reference;
use crate::lifecycle::IDLE_BYTES_MAX;
use crate::network::{Envelope, Link};
use crate::nodes::*;
use crate::world::World;

scripts![
    node_reports_no_epoch_until_it_has_rejoined,
    node_reports_no_epoch_to_a_peer_of_another_history,
    epochs_of_a_node_that_nobody_has_compared_are_not_believed,
    second_read_in_a_row_needs_every_partition,
    credit_answered_by_a_lost_leader_is_read,
    credit_answered_by_a_lost_leader_is_spent,
    credit_is_answered_after_commits_have_stalled,
    read_at_a_deposed_leader_after_a_later_debit,
    read_at_a_deposed_leader_after_a_debit_that_it_logged,
    statement_follows_a_debit_answered_by_a_lost_leader,
    read_at_a_replica_that_is_one_epoch_behind,
    read_arrives_while_an_earlier_barrier_is_on_its_way_back,
    rivals_for_an_id_are_answered_after_a_stall,
    transfers_drain_through_a_leader_whose_backlog_is_full,
    logs_stop_growing_while_one_is_stalled,
    logs_stop_growing_while_no_leader_has_a_time,
    leaders_on_two_nodes_fall_silent,
    backlog_is_executed_although_it_is_larger_than_the_archives_queue,
    leader_cannot_read_the_entries_that_its_next_commit_needs,
    no_replica_can_read_the_entries_for_a_while,
    checkpoints_do_not_keep_an_idle_cluster_busy,
    log_without_commands_stays_short,
    restart_has_few_entries_to_replay_however_small_they_are,
    list_of_terms_is_not_copied_for_each_entry,
    receipts_catch_up_although_entries_have_little_room,
    leaders_do_not_race_each_other_with_receipts,
    commands_are_logged_although_stability_always_trails_by_the_bound,
    leader_that_holds_every_partition_does_not_outrun_the_others: RotatingRoles,
];

/// Has the leader of the credit's partition `to` answer a transfer, and kills it.
pub(super) fn answer_a_credit_and_lose_its_leader(
    world: &mut World,
    from: PartitionId,
    to: PartitionId,
) -> Transfer {
    world.quiesce();
    let transfer = world.clients.workload.probe_transfer_between(from, to);
    answer_and_lose_the_leader(world, transfer, to, 15);
    transfer
}

/// No node hears the partition's acknowledgements for `stall_ms`. Only its leader then does. It answers
/// the transfer at its own gateway, and dies before any other node has executed it.
fn answer_and_lose_the_leader(
    world: &mut World,
    transfer: Transfer,
    partition: PartitionId,
    stall_ms: u64,
) {
    let leader = Nodes::from_iter(world.leader(partition));
    let acknowledgements = move |packet: &Envelope| {
        packet.partition() == Some(partition) && packet.kind() == Some(PacketKind::Acknowledgement)
    };
    world.hold(acknowledgements);
    let last = |world: &World| world.replica(leader.id(), partition).map(|it| it.last);
    let (before, call) = (last(world), send(world, leader, transfer));
    // The lookup of the transfer's ID may be slow.
    world.reach("the leader logs the epoch", |world| last(world) > before);
    world.wait(stall_ms..=stall_ms + 5);
    world.hold(move |packet| packet.goes(leader, ALL) || acknowledgements(packet));
    world.release(|packet| packet.goes(ALL, leader));
    world.reach("the leader answers", |world| world.is_answered(call));
    world.kill(leader);
    let (epoch, _) = world.decision(transfer.id).expect("it has been answered");
    let mut survivors = world.running().iter().filter_map(|node| world.executor(node, partition));
    let lacks_it = survivors.all(|executor| executor.partition().epoch() < epoch);
    world.require("no survivor has executed its epoch", lacks_it);
    world.hold(move |packet| packet.goes(leader, ALL));
}

fn send(world: &mut World, gateway: Nodes, transfer: Transfer) -> CallId {
    world.call(gateway.id(), Caller::Operator, Call::Transfer(transfer))
}

fn credit_answered_by_a_lost_leader_is_read(world: &mut World) {
    answer_a_credit_and_lose_its_leader(world, P1, P0);
    let first = world.read(A2);
    world.wait(300..=400);
    let second = world.read(A2);
    world.expect("both reads are answered", |world| {
        world.is_answered(first) && world.is_answered(second)
    });
    world.resume();
}

fn credit_answered_by_a_lost_leader_is_spent(world: &mut World) {
    let credit = answer_a_credit_and_lose_its_leader(world, P1, P0);
    let account = world.invariants.reference(P0).ledger().account(credit.credit);
    let balance = account.expect("it is open").balance;
    let all = world.clients.workload.spend_probe_account(P0, P0, balance.0 as u64);
    let call = send(world, A2, all);
    world.expect("the debit is answered", |world| world.is_answered(call));
    world.resume();
}

/// The stall lasts until the gateway has sent the transfer a second time.
fn credit_is_answered_after_commits_have_stalled(world: &mut World) {
    world.quiesce();
    let transfer = world.clients.workload.probe_transfer_between(P1, P0);
    answer_and_lose_the_leader(world, transfer, P0, 250);
    let read = world.read(A2);
    world.expect("the read is answered", |world| world.is_answered(read));
    world.resume();
}

fn statement_follows_a_debit_answered_by_a_lost_leader(world: &mut World) {
    world.quiesce();
    let transfer = world.clients.workload.probe_transfer_between(P0, P1);
    answer_and_lose_the_leader(world, transfer, P0, 15);
    let query = StatementQuery {
        span: Default::default(),
        account: transfer.debit,
        period: Period::default(),
        cursor: Cursor::default(),
        limit: 1000,
    };
    let call = world.call(B1.id(), Caller::Operator, Call::Statement(query.into()));
    world.expect("the statement is answered", |world| {
        matches!(world.clients.reply(call), Some(Reply::Statement(_)))
    });
    world.resume();
}

fn read_at_a_deposed_leader_after_a_later_debit(world: &mut World) {
    let new_leader = hide_the_next_election(world);
    elect(world, new_leader);
    let transfer = pay_from_p0_to_p1(world, new_leader);
    read_at_a1_after(world, transfer);
}

/// a1 logs the debit and never hears that the entry committed.
fn read_at_a_deposed_leader_after_a_debit_that_it_logged(world: &mut World) {
    let new_leader = hide_the_next_election(world);
    let transfer = pay_from_p0_to_p1(world, new_leader);
    world.wait(15..=20);
    // The followers learn of commits without a1, so epochs go on. If a1 logged one during the
    // campaign, the candidate's log would be too short.
    world.pause(A1, FOR_EVER);
    world.wait(2..=3);
    elect(world, new_leader);
    world.pause(A1, ms(0));
    read_at_a1_after(world, transfer);
}

/// Holds back packets so that neither a1 nor the credit's leader will hear of a1's successor. New
/// epochs are therefore still announced to a1. Returns the successor.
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
    send(world, gateway, transfer);
    transfer
}

fn read_at_a1_after(world: &mut World, transfer: Transfer) {
    world.reach("the transfer commits", |world| world.decision(transfer.id).is_some());
    world.wait(5..=10);
    world.require("a1 still thinks that it leads", world.p0_replica(A1).leads);
    for account in [transfer.debit, transfer.credit] {
        world.call(A1.id(), Caller::Operator, Call::Balance(account));
    }
    world.wait(5..=10);
    world.resume();
}

/// b3 hears that its barrier has committed in partition 0, and cannot execute the epoch before it
/// for lack of partition 1's entry. That epoch holds a credit that a1 has acknowledged.
fn read_at_a_replica_that_is_one_epoch_behind(world: &mut World) {
    for round in 0..10 {
        world.quiesce();
        world.hold(|packet| append(packet, ALL, B3) && packet.partition() == Some(P1));
        let payment = if round < 5 { world.pay_as_an_operator(A1) } else { world.pay(A1) };
        world.reach("a1 answers", |world| world.is_answered(payment));
        let read = world.read(B3);
        world.wait(15..=20);
        world.repair_links();
        world.expect("b3 answers", |world| world.is_answered(read));
    }
    world.resume();
}

/// The barrier of b3's first read commits, and a1 then acknowledges a credit. b3 gets a second read
/// before it hears of either, and then hears only of the barrier.
fn read_arrives_while_an_earlier_barrier_is_on_its_way_back(world: &mut World) {
    world.quiesce();
    world.hold(|packet| packet.goes(ALL, B3) && packet.kind() != Some(PacketKind::Heartbeat));
    world.read(B3);
    world.wait(15..=20);
    let ends: Vec<_> = world.invariants.references().iter().map(Reference::last_index).collect();
    let payment = world.pay(A1);
    world.reach("a1 answers", |world| world.is_answered(payment));
    world.wait(1..=2);
    let read = world.read(B3);
    world.wait(1..=2);
    world.release(|packet| {
        let entry = packet.partition().zip(packet.last_entry());
        entry.is_none_or(|(partition, last)| last.index <= ends[partition.index()])
            && packet.kind().is_some()
    });
    world.wait(15..=20);
    world.repair_links();
    world.expect("b3 answers", |world| world.is_answered(read));
    world.resume();
}

/// Stops a log from committing. Heartbeats still arrive, so no failure is detected.
fn stall(world: &mut World, partition: PartitionId) {
    world.hold(move |packet| append(packet, ALL, ALL) && packet.partition() == Some(partition));
}

/// Two logs take requests for the same IDs while neither can be executed, and the gateway sends
/// each of them several times.
fn rivals_for_an_id_are_answered_after_a_stall(world: &mut World) {
    world.quiesce();
    stall(world, P0);
    let mut rivals = Vec::new();
    for _ in 0..80 {
        let first = world.clients.workload.probe_transfer(P1);
        let mut second = world.clients.workload.probe_transfer_between(P2, P0);
        second.id = first.id;
        rivals.push([first, second].map(|transfer| send(world, A1, transfer)));
        world.wait(4..=6);
    }
    world.repair_links();
    world.expect("one of each pair is decided, and the other is a conflict", |world| {
        let wins = |one, other| {
            world.is_answered(one) && world.clients.reply(other) == Some(&Reply::Conflict)
        };
        rivals.iter().all(|&[one, other]| wins(one, other) || wins(other, one))
    });
    world.await_quiet();
}

/// The gateway holds many times as many transfers as the leader's backlog takes.
fn transfers_drain_through_a_leader_whose_backlog_is_full(world: &mut World) {
    world.quiesce();
    let bounds = &mut world.setup.tuning.bounds;
    (bounds.backlog_weight, bounds.unexecuted_epochs) = (4, 2);
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.quiesce();
    stall(world, P0);
    let (before, mut transfers) = (world.invariants.reference(P1).logged_transfers, Vec::new());
    for _ in 0..300 {
        let transfer = world.clients.workload.probe_transfer_between(P1, P0);
        world.clients.send_until_answered(world.now, Caller::Operator, Call::Transfer(transfer));
        transfers.push(transfer);
        world.wait(1..=2);
    }
    let logged = world.invariants.reference(P1).logged_transfers - before;
    world.require("most transfers wait to be logged", logged <= 100);
    world.repair_links();
    world.expect("every transfer is decided", |world| {
        transfers.iter().all(|transfer| world.decision(transfer.id).is_some())
    });
}

/// Each leader hears of the other's epochs, and must log exactly those. a1 gets no entries of
/// partition 1, so it cannot take that log back.
fn leaders_on_two_nodes_fall_silent(world: &mut World) {
    world.stop_load();
    world.wait(300..=400);
    world.hold(|packet| append(packet, ALL, A1) && packet.partition() == Some(P1));
    world.campaign(A2, P1);
    world.reach("a2 leads partition 1", |world| world.leader(P1) == Some(A2.id()));
    world.pay_until_settled(A2);
    world.wait(300..=400);
    let logged = |world: &World| world.invariants.reference(P0).logged();
    let before = logged(world);
    world.wait(200..=300);
    world.require("the leaders are apart", world.leader(P0) != world.leader(P1));
    check!(logged(world) == before, "an idle log grows from epoch {before} to {}", logged(world));
    world.resume();
}

/// The records of the backlog can go to the archive only once all of it has been executed, because
/// their receipts are logged behind it.
fn backlog_is_executed_although_it_is_larger_than_the_archives_queue(world: &mut World) {
    world.quiesce();
    world.setup.tuning.bounds.unarchived_bytes = 2000;
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.quiesce();
    stall(world, P0);
    let mut calls = Vec::new();
    for _ in 0..40 {
        let transfer = world.clients.workload.probe_transfer(P1);
        calls.push(send(world, A1, transfer));
        world.wait(1..=2);
    }
    world.repair_links();
    world.expect("every transfer is answered", |world| {
        calls.iter().all(|&it| world.is_answered(it))
    });
    world.resume();
}

/// No entry can be executed or dropped from memory during the stall, so the leaders must stop
/// making them, although the load goes on.
fn logs_stop_growing_while_one_is_stalled(world: &mut World) {
    world.quiesce();
    world.setup.tuning.bounds.unstable_epochs = 64;
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.start_load();
    world.wait(200..=300);
    let stalled = world.rng.pick(&[P0, P1]);
    stall(world, stalled);
    let latest = |world: &World| world.invariants.references().iter().map(Reference::logged).max();
    // The stalled log's leader starts epochs too, up to the bound on unstable ones, and the others
    // follow it. The load alone may send it too few transfers to get that far in time.
    for _ in 0..100 {
        let transfer = world.clients.workload.probe_transfer(stalled);
        send(world, A1, transfer);
        world.run(ms(50));
    }
    let halfway = latest(world);
    world.run(ms(5000));
    check!(latest(world) == halfway, "the logs grow from {halfway:?} to {:?}", latest(world));
    world.resume();
}

fn leader_cannot_read_the_entries_that_its_next_commit_needs(world: &mut World) {
    damage_the_entries_that_b1_needs(world, A1);
    world.expect_service_at(A2);
}

fn no_replica_can_read_the_entries_for_a_while(world: &mut World) {
    damage_the_entries_that_b1_needs(world, A | B2);
    world.run(ms(3000));
    (A1 | A2 | A3).iter().for_each(|node| world.damage_disk(node, 0));
    world.expect_service_at(A2);
}

/// Partition 0 can then commit only once b1 has caught up, and these nodes cannot read what b1
/// lacks. They cannot replace those entries with a checkpoint, because no epoch becomes stable.
fn damage_the_entries_that_b1_needs(world: &mut World, damaged: Nodes) {
    world.quiesce();
    let tuning = &mut world.setup.tuning;
    (tuning.checkpoint_after_bytes, tuning.replication.window_bytes) = (u64::MAX / 4, 0);
    world.restart(ALL);
    world.reach("a1 leads again", |world| world.is_normal() && world.p0_replica(A1).leads);
    let lag = |nodes| move |it: &Envelope| append(it, ALL, nodes) && it.partition() == Some(P0);
    world.hold(lag(B1 | B3));
    for _ in 0..5 {
        world.pay_until_settled(A1);
    }
    (damaged & world.setup.nodes).iter().for_each(|node| world.damage_disk(node, 100));
    world.hold(lag(B2));
    world.start_load();
}

/// The entries that make one checkpoint stable are enough to call for another. The check that ends
/// every run requires the logs to stop growing.
fn checkpoints_do_not_keep_an_idle_cluster_busy(world: &mut World) {
    world.setup.tuning.checkpoint_after_bytes = 200;
    world.restart(ALL);
    world.expect_service();
}

fn restart_has_few_entries_to_replay_however_small_they_are(world: &mut World) {
    const ENTRIES: u64 = 600;
    let tuning = &mut world.setup.tuning;
    (tuning.checkpoint_after_bytes, tuning.checkpoint_after_entries) = (u64::MAX / 4, ENTRIES);
    world.restart(ALL);
    let end = world.invariants.reference(P0).last_index() + 2 * ENTRIES;
    while world.invariants.reference(P0).last_index() < end {
        world.wait(100..=100);
        for node in (DATA & world.setup.nodes).iter() {
            let disk = world.disk(node.into());
            let to_replay = |it| disk.last_index(it).saturating_sub(disk.checkpoint_index(it));
            let entries: u64 =
                world.partitions().map(crate::invariants::group).map(to_replay).sum();
            check!(entries <= ENTRIES * 3 / 2, "a restart would replay {entries} entries");
        }
    }
}

/// The other logs follow partition 0's with entries that have no commands. Checkpoints must remove
/// those too.
fn log_without_commands_stays_short(world: &mut World) {
    world.quiesce();
    let mut next = world.invariants.reference(P1).last_index() + 1;
    let mut logged = 0;
    while logged < 2 * IDLE_BYTES_MAX {
        world.pay_until_settled(A1);
        while let Some(entry) = world.invariants.reference(P1).entry(next) {
            (logged, next) = (logged + entry.data.len() as u64, next + 1);
        }
    }
    world.wait_about_a_second();
    check!(world.logs_are_short(), "a log keeps its entries without commands");
}

/// The leaders stop at the bound on unstable epochs, and can take commands again only if they log
/// receipts faster than their entries need them.
fn receipts_catch_up_although_entries_have_little_room(world: &mut World) {
    world.quiesce();
    world.setup.tuning.bounds.unstable_epochs = 16;
    let behind = fall_behind_with_receipts(world);
    world.require("the bound is reached", behind >= 16);
    world.resume();
}

/// Nothing but execution paces the epochs, which every leader may start for its receipts.
fn leaders_do_not_race_each_other_with_receipts(world: &mut World) {
    let behind = fall_behind_with_receipts(world);
    world.require("many receipts are missing", behind >= 16);
    world.stop_load();
    let before = world.invariants.reference(P0).logged();
    world.repair_links();
    world.await_quiet();
    let epochs = world.invariants.reference(P0).logged().since(before);
    check!(epochs <= 3 * behind, "it took {epochs} epochs to log the receipts of {behind}");
}

/// An epoch's receipt is in a later entry, so the last entry of a log is never stable.
fn commands_are_logged_although_stability_always_trails_by_the_bound(world: &mut World) {
    world.quiesce();
    let usual = std::mem::replace(&mut world.setup.tuning.bounds.unstable_epochs, 1);
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    for _ in 0..5 {
        world.pay_until_settled(A1);
    }
    world.setup.tuning.bounds.unstable_epochs = usual;
    world.restart(ALL);
    world.resume();
}

/// No leader has its results confirmed for a second, and an entry has the least room for receipts.
/// Returns the number of epochs that are not stable.
fn fall_behind_with_receipts(world: &mut World) -> u64 {
    let tuning = &mut world.setup.tuning;
    (tuning.epoch_interval, tuning.epoch_interval_apart) = (ms(0), ms(0));
    tuning.bounds.receipt_bytes = 1;
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.hold(|packet| matches!(packet.message, Message::Progress(..)));
    world.setup.request_gap = ms(5);
    world.start_load();
    world.wait_about_a_second();
    world.invariants.reference(P0).logged().since(world.invariants.stable())
}

/// The last reading of b3's clock is from before the jumps, and takes over half a second to expire.
fn logs_stop_growing_while_no_leader_has_a_time(world: &mut World) {
    world.expect_service();
    world.setup.request_gap = ms(5);
    world.start_load();
    world.kill(B3);
    world.setup.nodes.iter().for_each(|node| world.jump_clock(node, ms(250)));
    world.wait(300..=300);
    let before = world.invariants.reference(P0).logged();
    world.wait(200..=200);
    let epochs = world.invariants.reference(P0).logged().since(before);
    check!(epochs <= 1, "{epochs} epochs were started for commands that could not be logged");
    world.expect_service();
}

/// The list can have thousands of terms, and only a checkpoint needs a copy.
fn list_of_terms_is_not_copied_for_each_entry(world: &mut World) {
    world.setup.tuning.checkpoint_after_bytes = u64::MAX / 4;
    world.restart(A2);
    world.reach("the cluster is back to normal", World::is_normal);
    let copies = |world: &World| world.replicator(A2.id()).copies_of_terms.get();
    let (before, entries) = (copies(world), world.p0_replica(A2).applied + 20);
    world.reach("a2 takes 20 more entries", |world| world.p0_replica(A2).applied >= entries);
    check!(copies(world) < before + 10, "a2 has made {} copies", copies(world) - before);
}

/// Its epochs may be those of a lost history, which a peer that shares no group with it cannot tell.
fn node_reports_no_epoch_until_it_has_rejoined(world: &mut World) {
    world.kill(ALL);
    let has_reported = Rc::new(Cell::new(false));
    let seen = has_reported.clone();
    world.hold(move |packet| {
        seen.set(seen.get() || packet.goes(A3, ALL) && is_progress(packet));
        false
    });
    world.start(ALL - W);
    world.wait(300..=320);
    world.require("a3 has not rejoined", !world.p0_replica(A3).admitted);
    check!(!has_reported.get(), "a3 has reported its epochs");
    world.start(W);
    world.expect_service();
}

/// No run has two histories, so b3's heartbeats are made to say that a3 is of another.
fn node_reports_no_epoch_to_a_peer_of_another_history(world: &mut World) {
    let (heartbeats, has_reported) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(false)));
    let (held, seen) = (heartbeats.clone(), has_reported.clone());
    world.hold(move |packet| {
        seen.set(seen.get() || packet.goes(A3, B3) && is_progress(packet));
        let is_held = packet.goes(B3, A3) && packet.kind() == Some(PacketKind::Heartbeat);
        held.borrow_mut().extend(is_held.then(|| packet.message.clone()));
        is_held
    });
    for round in 0..100 {
        for mut message in heartbeats.take() {
            if let Message::Replication(packet) = &mut message
                && let Body::Heartbeat(heartbeat) = packet.body_mut()
            {
                let mut statuses = heartbeat.statuses.to_vec();
                statuses
                    .iter_mut()
                    .flatten()
                    .for_each(|it| it.diverged = it.diverged.with(A3.id()));
                heartbeat.statuses = statuses.into();
            }
            world.give(A3.id(), Input::Message(B3.id(), message));
        }
        // The first 200 ms are for a3 to hear it.
        has_reported.set(has_reported.get() && round > 40);
        world.run(ms(5));
    }
    let a3 = world.replicator(A3.id());
    let believes_it = a3.has_diverged_from(B3.id()) && a3.is_alive(B3.id());
    world.require("a3 believes it", believes_it);
    check!(!has_reported.get(), "a3 has reported its epochs");
    world.repair_links();
    world.expect_service();
}

/// No run has two histories, so a3's messages are made up. They are those of a node that has a long lost
/// history, and arrive before its heartbeats.
fn epochs_of_a_node_that_nobody_has_compared_are_not_believed(world: &mut World) {
    let far = Epoch(world.invariants.reference(P0).logged().0 + 5000);
    world.kill(ALL);
    world.start(ALL - A3);
    world.wait(100..=120);
    let mut progress = Progress::default();
    (progress.goals.committed, progress.goals.logged) = (far.into(), far.into());
    let (wall_clock, sent_at) = (Timestamp::default(), ms(0));
    let clock = ClockReport {
        wall_clock,
        steady_clock: wall_clock,
        sent_at,
        incarnation: 0,
        echo: None,
        is_confirmed: false,
        is_synchronized: true,
        lacks_time: false,
    };
    let progress = Message::Progress(Box::new(progress), clock);
    for message in [progress, Message::EpochStarted(far.into())] {
        world.give(A1.id(), Input::Message(A3.id(), message));
    }
    world.start(A3);
    world.reach("the cluster is back to normal", World::is_normal);
    world.pay_until_settled(B2);
    check!(world.invariants.reference(P0).logged() < far, "the ledger has followed a3's epochs");
}

fn is_progress(packet: &Envelope) -> bool {
    matches!(packet.message, Message::Progress(..))
}

/// `meridian certs revoke` relies on this to show that every partition has a quorum.
fn second_read_in_a_row_needs_every_partition(world: &mut World) {
    world.quiesce();
    world.wait_about_a_second();
    world.hold(|packet| append(packet, ALL, ALL) && packet.partition() == Some(P1));
    let first = world.read(A1);
    world.reach("the first read is answered", |world| world.is_answered(first));
    let gateway = world.rng.pick(&[A1, A3, B2]);
    let second = world.read(gateway);
    world.wait_about_a_second();
    check!(!world.is_answered(second), "two reads were answered while partition 1 was stalled");
}

/// The leader executes in memory. The others need hops for each epoch, which take longer than a commit.
fn leader_that_holds_every_partition_does_not_outrun_the_others(world: &mut World) {
    while let Some(addition) = world.addition() {
        make_change(world, &addition);
        world.await_that("the machine has its replicas", World::is_normal);
    }
    let whole = world.partitions().fold(DATA, |whole, it| whole & world.replicas_of(it));
    let leader = whole.those(|node| world.partitions().any(|it| world.leader(it) == Some(node)));
    world.require("one leader holds every partition", leader.count() == 1);
    world.kill(whole - leader);
    let others = DATA - whole;
    world.disturb(others, others, Link { detour: ms(3), ..Link::default() });
    world.wait_about_a_second();
    world.setup.request_gap = ms(2);
    world.start_load();
    world.wait_about_a_second();
    let finished = |world: &World, nodes: Nodes| {
        let replicas = (nodes & world.replicas_of(P0)).iter();
        replicas.filter_map(|it| Some(world.node(it)?.executor(P0)?.partition().epoch())).max()
    };
    let at_the_leader = finished(world, leader);
    world.wait(30..=30);
    check!(finished(world, others) >= at_the_leader, "the others are over 30 ms behind");
}
