//! Scripts about gateways. In a larger cluster, a gateway may hold no replica of the partitions
//! that a call involves.

use std::cell::Cell;
use std::rc::Rc;

use ledger::PartitionId;
use service::{Call, Caller, MemberCall, MemberReply, OwnRefusal, Reply, RetryReason};

use super::helpers::{P0, P1, append};
use super::scripts;
use crate::clock::{ms, us};
use crate::failure::{check, fail};
use crate::network::Envelope;
use crate::nodes::*;
use crate::workload::open_new_accounts;
use crate::world::World;

scripts![
    copies_of_calls_do_not_keep_a_leaders_backlog_full,
    one_transfer_at_two_gateways_at_once,
    new_calls_do_not_hold_up_a_transfer_that_is_logged,
    slow_commit_logs_a_transfer_once,
    unanswered_opening_is_sent_ever_more_seldom,
    transfers_that_a_leader_drops_are_sent_again,
    transfer_that_a_link_drops_unnoticed_gets_retry_by_its_deadline: ProductionRoles,
    gateway_that_has_no_other_work_keeps_the_deadlines: ProductionRoles,
    slow_commits_do_not_cap_the_rate,
    slow_commits_do_not_cap_the_rate_of_transfers: LongDedupWindow,
    flood_of_replays_does_not_take_one_whole_poll,
    opening_with_a_copy_in_the_log_is_not_told_of_a_refusal,
    opening_is_told_of_its_refusal_although_every_commit_is_slow,
];

/// A replay needs neither a log nor a disk, so nothing else would interrupt the flood.
fn flood_of_replays_does_not_take_one_whole_poll(world: &mut World) {
    world.quiesce();
    world.setup.tuning.bounds.local_messages = 40;
    world.restart(ALL);
    world.reach("a1 leads again", |world| world.is_normal() && world.p0_replica(A1).leads);
    world.quiesce();
    let transfer = Call::Transfer(world.clients.workload.probe_transfer(P0));
    let first = world.reply_to(A1, transfer.clone());
    world.require("it is decided", matches!(first, Reply::Decided { .. }));
    world.run(ms(20));
    // A delayed batch reaches the gateway together with the next ones, and several polls would then look like one.
    world.setup.handover = us(0);
    let calls = [(); 200].map(|()| world.call(A1.id(), Caller::Operator, transfer.clone()));
    let answered = |world: &World| calls.iter().filter(|&&it| world.is_answered(it)).count();
    // Polls follow each other by a microsecond, so a step of that length would see two, and a stray packet adds a third.
    for _ in 0..20_000 {
        let before = answered(world);
        world.run(us(1) / 2);
        let at_once = answered(world) - before;
        check!(at_once <= 80, "{at_once} replays were answered at once");
    }
    world.expect("all are answered", |world| answered(world) == calls.len());
}

/// The member has no quota.
fn opening_over_the_quota() -> Call {
    let member = 999.try_into().expect("it is a member's number");
    let open = MemberCall::Open(987_654.try_into().expect("it is an account's number"));
    Call::Member(member, open.into())
}

/// The quota could be raised between the two copies, and the second would then open the account.
fn opening_with_a_copy_in_the_log_is_not_told_of_a_refusal(world: &mut World) {
    world.quiesce();
    let commands = |it: &Envelope| it.goes(B3, ALL) && it.message.has_commands();
    let sent = Rc::new(Cell::new(0));
    let counted = sent.clone();
    world.hold(move |packet| {
        counted.set(counted.get() + u32::from(commands(packet)));
        commands(packet)
    });
    let call = world.call(B3.id(), Caller::Operator, opening_over_the_quota());
    world.reach("it has been sent twice", |_| sent.get() > 1);
    world.release(commands);
    world.expect("the gateway replies", |world| world.clients.reply(call).is_some());
    let reply = world.clients.reply(call);
    check!(reply == Some(&Reply::Retry(RetryReason::OutcomeUnknown)), "it got {reply:?}");
}

fn opening_is_told_of_its_refusal_although_every_commit_is_slow(world: &mut World) {
    world.quiesce();
    world.slow_disks(DATA, ms(220));
    let replies = [(); 6].map(|()| world.reply_to(B3, opening_over_the_quota()));
    let refusal = Reply::from(MemberReply::Refused(OwnRefusal::OverQuota));
    check!(replies.contains(&refusal), "it got {replies:?}");
}

/// A cut or lossy link tells the gateway at once. A real one whose queue is full does not.
fn transfer_that_a_link_drops_unnoticed_gets_retry_by_its_deadline(world: &mut World) {
    world.quiesce();
    world.hold(|it| it.goes(B3, ALL) && it.message.has_commands());
    let (call, transfer) = world.pay_as_the_owner(B3);
    world.run(world.setup.tuning.call_deadline + ms(50));
    let reply = world.clients.reply(call);
    check!(reply == Some(&Reply::Retry(RetryReason::OutcomeUnknown)), "it got {reply:?}");
    world.hold(|_| false);
    let reply = world.reply_to(B3, Call::Transfer(transfer));
    check!(matches!(reply, Reply::Decided { .. }), "the second attempt got {reply:?}");
}

/// Every run checks the deadlines after each turn of a gateway, and so cannot see one that is given no turn.
fn gateway_that_has_no_other_work_keeps_the_deadlines(world: &mut World) {
    world.setup.tuning.tick = ms(10);
    world.restart(ALL);
    world.expect_service();
    world.quiesce();
    world.hold(|it| it.goes(B3, ALL) && it.message.has_commands());
    let calls = [(); 6].map(|()| {
        world.wait(9..=9);
        world.pay_as_the_owner(B3).0
    });
    let limit = world.setup.tuning.call_deadline + 2 * world.setup.tuning.tick;
    let limit = limit + 2 * world.setup.handover;
    world.run(limit);
    for sent in calls.map(|call| &world.clients.calls[call.0 as usize]) {
        let waited = sent.reply.as_ref().map(|(at, _)| *at - sent.at);
        check!(waited.is_some_and(|it| it <= limit), "a call has waited for {waited:?}");
    }
    world.hold(|_| false);
}

fn slow_commit_logs_a_transfer_once(world: &mut World) {
    world.quiesce();
    let logged = |world: &World| world.invariants.reference(P0).logged_transfers;
    let before = logged(world);
    world.slow_disks(DATA, ms(300));
    let call = world.pay(B3);
    world.run(world.setup.tuning.resend_after + ms(50));
    world.require("it is overdue", world.clients.reply(call).is_none());
    world.expect("the transfer is answered", |world| world.is_answered(call));
    world.await_quiet();
    check!(logged(world) == before + 1, "it was logged {} times", logged(world) - before);
}

/// The copies could otherwise fill a slow leader's queue, until each waited for longer than its call.
fn unanswered_opening_is_sent_ever_more_seldom(world: &mut World) {
    world.quiesce();
    let sent = Rc::new(Cell::new(0));
    let counted = sent.clone();
    world.hold(move |packet| {
        let is_opening = packet.goes(B3, ALL) && packet.message.has_commands();
        counted.set(counted.get() + u32::from(is_opening));
        is_opening
    });
    let opening = world.openings()[0];
    let call = world.call(B3.id(), Caller::Operator, open_new_accounts(vec![opening]));
    world.expect("it is refused", |world| world.clients.reply(call).is_some());
    let tuning = &world.setup.tuning;
    let most = 2 + (tuning.call_deadline.as_millis() / tuning.resend_after.as_millis()).ilog2();
    check!((2..=most).contains(&sent.get()), "it was sent {} times", sent.get());
}

/// Four calls at a time, of 80 ms or more each, would be a tenth of what arrives. They are reads that
/// are forbidden after their barrier, because the simulator's small dedup window would cap transfers.
fn slow_commits_do_not_cap_the_rate(world: &mut World) {
    begin_with_four_calls_at_a_time_and_slow_disks(world);
    let read = Call::Balance(world.clients.workload.probe_account(P0));
    let strangers =
        (1000..1750_u64).map(|it| Caller::Member(it.try_into().expect("a valid member")));
    let call = |stranger| {
        world.run(ms(2));
        world.call(B3.id(), stranger, read.clone())
    };
    let calls = strangers.map(call).collect::<Vec<_>>().split_off(500);
    world.wait(600..=610);
    let is_answered = |&&call: &&_| world.clients.reply(call) == Some(&Reply::Forbidden);
    let answered = calls.iter().filter(is_answered).count();
    check!(answered == calls.len(), "only {answered} of {} calls were answered", calls.len());
}

fn slow_commits_do_not_cap_the_rate_of_transfers(world: &mut World) {
    begin_with_four_calls_at_a_time_and_slow_disks(world);
    let pay = |_| {
        world.run(ms(2));
        world.pay_as_the_owner(B3).0
    };
    let calls = (0..750).map(pay).collect::<Vec<_>>().split_off(500);
    world.wait(600..=610);
    let answered = calls.iter().filter(|&&call| world.is_answered(call)).count();
    check!(answered == calls.len(), "only {answered} of {} calls were answered", calls.len());
}

fn begin_with_four_calls_at_a_time_and_slow_disks(world: &mut World) {
    world.quiesce();
    world.setup.tuning.concurrency_min = 4;
    world.restart(ALL);
    world.reach("a1 leads again", |world| world.is_normal() && world.p0_replica(A1).leads);
    world.quiesce();
    (DATA & world.setup.nodes).iter().for_each(|node| world.slow_disk(node, ms(80)));
}

/// Nothing but the leader's word tells the gateways that they must.
fn transfers_that_a_leader_drops_are_sent_again(world: &mut World) {
    world.quiesce();
    world.setup.tuning.bounds.backlog_weight = 1;
    world.restart(ALL);
    world.reach("a1 leads again", |world| world.is_normal() && world.p0_replica(A1).leads);
    world.quiesce();
    let pay = |gateway| {
        world.run(us(150));
        world.pay(gateway)
    };
    let calls: Vec<_> = [B1, B2, B3].into_iter().cycle().take(12).map(pay).collect();
    world.wait(100..=110);
    world.require("one was dropped", !calls.iter().all(|&call| world.is_answered(call)));
    world.expect("all are answered", |world| calls.iter().all(|&call| world.is_answered(call)));
}

/// Whichever request is executed first, both calls must be answered before their gateways would resend them.
fn one_transfer_at_two_gateways_at_once(world: &mut World) {
    world.quiesce();
    let last_of =
        |site: Nodes| (site & world.setup.nodes).iter().last().expect("a site has machines");
    let (one, other) = (last_of(A), last_of(B));
    for gap in (0..20).map(|step| us(500) * step) {
        // The ID belongs to another partition than the accounts.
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

/// A transfer that is in its log must be decided even while new calls take every lookup.
fn new_calls_do_not_hold_up_a_transfer_that_is_logged(world: &mut World) {
    world.quiesce();
    world.setup.tuning.bounds.lookups = 1;
    world.restart(ALL);
    world.reach("a1 leads again", |world| world.is_normal() && world.p0_replica(A1).leads);
    world.quiesce();
    let before = world.invariants.reference(P0).logged_transfers;
    let transfer = world.clients.workload.probe_transfer(P0);
    let call = world.call(B1.id(), Caller::Operator, Call::Transfer(transfer));
    world.hold(|packet| append(packet, ALL, ALL) && packet.partition() == Some(P1));
    world.reach("it is logged", |world| world.invariants.reference(P0).logged_transfers > before);
    world.require("it is not decided", world.decision(transfer.id).is_none());
    world.repair_links();
    // Each of these is looked up and then forbidden, so none of them is logged.
    let other_member = Caller::Member(999.try_into().expect("a valid member"));
    let forbidden = world.clients.workload.probe_transfer(P0);
    for _ in 0..5000 {
        world.call(A1.id(), other_member, Call::Transfer(forbidden));
        world.run(us(20));
    }
    if !world.is_answered(call) {
        fail!(Stuck, "the transfer is not answered");
    }
}

/// A gateway sends a member's opening again while it has no answer. With tiny entries those copies are more than the
/// leader can log, so if it queued them all, no call would ever be answered in time.
fn copies_of_calls_do_not_keep_a_leaders_backlog_full(world: &mut World) {
    let tuning = &mut world.setup.tuning;
    (tuning.resend_after, tuning.bounds.full_entry_weight) = (ms(25), 1);
    (tuning.epoch_interval, tuning.epoch_interval_apart) = (ms(8), ms(8));
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.quiesce();
    let member = 1.try_into().expect("it is a member's number");
    let open = MemberCall::Open(987_654.try_into().expect("it is an account's number"));
    for _ in 0..80 {
        let (now, call) = (world.now, Call::Member(member, open.clone().into()));
        world.clients.send_until_answered(now, Caller::Member(member), call);
        world.wait(3..=5);
    }
    world.expect("every call is answered", |world| world.clients.are_done());
}
