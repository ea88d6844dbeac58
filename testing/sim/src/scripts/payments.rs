//! Scripts for payments. Each switches to their rules under load. `invariants::payments` judges every
//! reply, so a script need only bring its race about, and say which side must win.

use std::time::Duration;

use ledger::DeclineReason::{AccountBlocked, AccountClosed, InsufficientFunds, Overflow};
use ledger::StepOutcome::{self, Declined, Expired, Held, Settled, Voided};
use ledger::{
    AdminAction, AdminOp, BadStep, Change, Command, Deadline, FollowUp, Payment, PaymentStep,
    Refusal, ReturnId, Transfer, TransferId,
};
use node::{CallId, Message};
use service::{
    Call, Caller, Chain, Cursor, FeedQuery, PaymentCall, PaymentHistory, PaymentReply, Reply,
};

use super::helpers::append;
use super::scripts;
use crate::clock::{WallClock, ms};
use crate::failure::check;
use crate::network::{Envelope, Link};
use crate::nodes::*;
use crate::payment_workload::{owner, party};
use crate::workload::amount;
use crate::world::World;

scripts![
    post_and_void_race_through_two_gateways,
    post_races_its_expiry,
    chain_of_pays_and_holds_across_accounts_is_decided_in_one_epoch,
    chain_of_holds_goes_on_across_machines_and_a_lost_leader: SixMachines,
    post_is_delayed_until_its_hold_has_expired,
    post_comes_before_its_hold,
    post_meets_a_replica_that_lacks_its_hold,
    post_that_overtakes_its_hold_does_not_wait_for_its_barrier,
    live_feed_shows_what_is_stable_and_does_not_wait_for_the_rest,
    returns_race_for_one_number,
    accounts_change_under_their_holds: FirstPayments,
    posts_compete_for_the_room_in_an_account: FirstPayments,
    hold_is_posted_or_voided_although_the_disks_are_full,
    many_holds_expire_at_once_in_an_idle_cluster,
    one_sites_wrong_clocks_change_no_steps_outcome,
    steps_that_depend_on_the_time_wait_while_every_clock_has_jumped,
    site_that_starts_alone_with_fast_clocks_expires_no_hold,
    machines_that_all_boot_with_one_wrong_time_expire_no_hold_and_decide_no_deadline,
    reverted_leader_settles_no_late_payment: ProductionRoles,
    site_that_was_suspended_with_its_clocks_posts_no_expired_hold: ProductionRoles,
    payment_that_is_nearly_due_settles_beside_a_wrong_clock_and_a_dead_node: ProductionRoles,
    site_that_starts_fast_beside_a_slow_witness_ends_no_hold_early: Unwitnessed,
    ledger_of_an_earlier_release_ends_no_hold_early: FirstPayments & Unwitnessed,
    gateway_that_does_not_hear_the_slow_clocks_lets_no_deadline_pass,
    gateway_that_hears_one_of_the_slow_clocks_lets_no_deadline_pass,
    payment_that_is_held_up_beyond_its_deadline_does_not_settle_by_slow_clocks,
    wrong_clock_at_the_witness_is_reported_and_stops_no_hold_after_a_restart,
    lone_site_that_was_suspended_lets_no_deadline_pass,
    lone_site_on_bare_metal_takes_one_trip_to_the_witness_for_a_step: BareMetal,
    lone_site_of_virtual_machines_takes_two_trips_to_the_witness_for_a_step,
    hold_outlasts_a_power_loss_and_a_site,
    old_transfer_is_returned_from_the_archive,
    plain_transfer_and_lookup_meet_the_id_of_a_hold,
];

const POST: FollowUp = FollowUp::Post(None);

fn post_and_void_race_through_two_gateways(world: &mut World) {
    begin_payments_and_quiesce(world);
    for _ in 0..10 {
        let id = begin(world, 0, &[(1, 10), (2, 1)], 9);
        let post = follow(world, A2, id, POST);
        world.wait(0..=2);
        let calls = [
            post,
            follow(world, B1, id, FollowUp::Void(Default::default())),
            follow(world, B2, id, POST),
        ];
        let outcomes = calls.map(|call| outcome(world, call));
        let fair = [[Some(Settled), None, Some(Settled)], [None, Some(Voided), None]];
        check!(fair.contains(&outcomes), "the rivals get {outcomes:?}");
    }
}

/// Party 4 has nothing but what each of its rows has just brought in.
fn send_a_chain_across_accounts(world: &mut World, gateway: Nodes) -> (CallId, Vec<TransferId>) {
    let rows = [(0, 4, 0), (4, 1, 0), (2, 4, 0), (4, 3, 60), (1, 4, 0), (4, 0, 60)];
    let steps = rows.map(|(payer, payee, seconds)| {
        let payments = world.clients.payments.as_mut().expect("the script has begun payments");
        let reference = "INV 7".parse().expect("a valid reference");
        let payment = Payment { reference, ..payments.payment(payer, &[(payee, 5)]) };
        payments.begin(payment, Deadline::default(), seconds)
    });
    let call = Call::PaymentChain(Chain::new(steps.into()).expect("the steps form a chain"));
    world.clients.send_until_answered(world.now + ms(500), Caller::Operator, call.clone());
    (world.call(gateway.id(), Caller::Operator, call), steps.map(|it| it.payment.id).into())
}

fn expect_the_chain_to_succeed(world: &mut World, ids: &[TransferId]) {
    world.expect("the chain is decided", |world| {
        ids.iter().all(|&id| !world.steps(id).1.is_empty())
    });
    let outcomes = Vec::from_iter(ids.iter().map(|&id| world.steps(id).1[0].outcome));
    check!(outcomes == [Settled, Settled, Settled, Held, Settled, Held], "it gets {outcomes:?}");
}

fn chain_of_pays_and_holds_across_accounts_is_decided_in_one_epoch(world: &mut World) {
    begin_payments_and_quiesce(world);
    let (call, ids) = send_a_chain_across_accounts(world, B1);
    reply(world, call);
    expect_the_chain_to_succeed(world, &ids);
    let epochs = Vec::from_iter(ids.iter().map(|&id| world.steps(id).0[0]));
    check!(epochs.iter().all(|&it| it == epochs[0]), "its rows have the epochs {epochs:?}");
}

fn chain_of_holds_goes_on_across_machines_and_a_lost_leader(world: &mut World) {
    begin_payments_and_quiesce(world);
    let leader = world.leader(world.setup.placement.of_account(party(0)));
    let (_, ids) = send_a_chain_across_accounts(world, follower(world));
    world.wait(1..=6);
    world.crash(leader.into_iter().collect());
    expect_the_chain_to_succeed(world, &ids);
}

/// The posts span the instant at which their holds expire, so some must win and some must lose.
fn post_races_its_expiry(world: &mut World) {
    begin_payments_and_quiesce(world);
    let ids = holds_with_one_deadline(world, 40);
    let expires = world.steps(ids[0]).1[0].expires().expect("it is held");
    world.reach("the holds are about to expire", |it| WallClock::lead_ms(expires, it.now) < 80);
    let mut calls = Vec::new();
    for id in ids {
        calls.push(follow(world, B1, id, POST));
        world.run(ms(4));
    }
    let mut outcomes = Vec::from_iter(calls.into_iter().map(|call| outcome(world, call)));
    outcomes.sort_by_key(|&it| it != Some(Settled));
    outcomes.dedup();
    check!(outcomes == [Some(Settled), Some(Expired)], "the posts get {outcomes:?}");
}

fn post_is_delayed_until_its_hold_has_expired(world: &mut World) {
    begin_payments_and_quiesce(world);
    let id = begin(world, 0, &[(1, 1_000)], 1);
    let leader = world.leader(world.setup.placement.of_account(party(0)));
    let gateway = if leader == Some(B1.id()) { B2 } else { B1 };
    let commands = |packet: &Envelope| packet.message.has_commands();
    world.wait(700..=800);
    world.hold(commands);
    let call = follow(world, gateway, id, POST);
    world.expect("the hold expires", |world| world.steps(id).1.len() == 2);
    let delayed = world.release(commands);
    world.require("the post was on its way", delayed > 0);
    expect_outcome(world, call, Expired);
}

fn post_comes_before_its_hold(world: &mut World) {
    begin_payments_and_quiesce(world);
    let hold = first_step(world, 0, &[(1, 10)], Deadline::default(), 9);
    let early = follow(world, B1, hold.payment.id, POST);
    expect_reply(world, early, PaymentReply::Invalid(BadStep::UnknownTransfer).into());
    let call = send(world, A1, PaymentCall::Begin(hold));
    expect_outcome(world, call, Held);
    let call = follow(world, B1, hold.payment.id, POST);
    expect_outcome(world, call, Settled);
}

/// The gateway's own replica is behind. It would say that there is no such transfer, that it has not
/// settled, or that a rival post is for too much.
fn post_meets_a_replica_that_lacks_its_hold(world: &mut World) {
    begin_payments_and_quiesce(world);
    let behind = follower(world);
    let appends = move |packet: &Envelope| append(packet, ALL, behind);
    let hold = first_step(world, 0, &[(1, 10)], Deadline::default(), 9);
    let other = begin(world, 0, &[(1, 10)], 9);
    let (third, too_much) = (begin(world, 0, &[(1, 10)], 9), FollowUp::Post(Some(amount(11))));
    for (earlier, id, later) in [
        (PaymentCall::Begin(hold), hold.payment.id, POST),
        (PaymentCall::FollowUp(other, POST), other, give_back(1, 10)),
        (PaymentCall::FollowUp(third, POST), third, too_much),
    ] {
        world.quiesce();
        world.hold(appends);
        let call = send(world, A1, earlier);
        outcome(world, call);
        let call = follow(world, behind, id, later);
        world.wait(8..=12);
        world.repair_links();
        if later == too_much {
            expect_reply(world, call, Reply::Conflict);
        } else {
            expect_outcome(world, call, Settled);
        }
    }
}

fn post_that_overtakes_its_hold_does_not_wait_for_its_barrier(world: &mut World) {
    begin_payments_and_quiesce(world);
    let behind = follower(world);
    // A gateway's first payment asks for the rules, which takes a barrier of its own.
    let earlier = begin(world, 0, &[(1, 10)], 9);
    let call = follow(world, behind, earlier, POST);
    expect_outcome(world, call, Settled);
    world.quiesce();
    let appends = move |packet: &Envelope| append(packet, ALL, behind);
    world.hold(appends);
    let id = begin(world, 0, &[(1, 10)], 9);
    world.hold(|packet: &Envelope| {
        matches!(&packet.message, Message::Commands(_, it, _) if matches!(it[..], [Command::Barrier(_)]))
    });
    let call = follow(world, behind, id, POST);
    world.run(ms(2));
    world.release(appends);
    expect_outcome(world, call, Settled);
    world.repair_links();
}

/// No epoch becomes stable while the replicas cannot confirm each other's results.
fn live_feed_shows_what_is_stable_and_does_not_wait_for_the_rest(world: &mut World) {
    begin_payments_and_quiesce(world);
    let holds = |world: &mut World, count| {
        Vec::from_iter((0..count).map(|_| begin(world, 0, &[(1, 1)], 9)))
    };
    let mut after = Cursor::default();
    let mut expect_page = |world: &mut World, expected: Vec<TransferId>| {
        let query = FeedQuery { member: owner(party(1)), after: after.clone(), limit: 1_000 };
        let call = world.call(A1.id(), Caller::Operator, Call::LiveFeed(query, Default::default()));
        let Reply::Feed(page) = reply(world, call) else { panic!("the feed is refused") };
        let own = page.notices.iter().filter(|it| it.account == party(1));
        let shown = Vec::from_iter(own.map(|it| it.hold.transfer));
        check!(shown == expected, "the feed shows {shown:?}, and not {expected:?}");
        after = page.next;
    };
    // The sixteenth notice brings an index record, which covers the stable ones too.
    let stable = holds(world, 15);
    world.quiesce();
    world.hold(|packet: &Envelope| matches!(packet.message, Message::Progress(..)));
    let unstable = holds(world, 2);
    expect_page(world, stable);
    world.repair_links();
    world.quiesce();
    expect_page(world, unstable);
}

/// A node of site B that leads no partition.
fn follower(world: &World) -> Nodes {
    let leaders = Nodes::from_iter(world.partitions().filter_map(|it| world.leader(it)));
    ((B & world.running()) - leaders)
        .iter()
        .last()
        .expect("some node of site B does not lead")
        .into()
}

/// Three of the four fit. One of them is sent to two gateways.
fn returns_race_for_one_number(world: &mut World) {
    begin_payments_and_quiesce(world);
    let id = begin(world, 0, &[(1, 100)], 0);
    let rivals = [(A1, 1), (B1, 2), (A2, 3), (B2, 4), (B3, 1)];
    let calls =
        rivals.map(|(gateway, return_id)| follow(world, gateway, id, give_back(return_id, 30)));
    let outcomes = calls.map(|call| outcome(world, call));
    let settled = outcomes[..4].iter().filter(|&&it| it == Some(Settled)).count();
    check!(settled == 3 && outcomes[0] == outcomes[4], "the returns get {outcomes:?}");
}

/// The holds are an earlier release's, and so have reserved no room.
fn accounts_change_under_their_holds(world: &mut World) {
    begin_payments_and_quiesce(world);
    let limit = |units: u64| Change::SetLimit(party(4), units.try_into().expect("a valid limit"));
    change(world, limit(50), None);
    let [posted, voided, to_closed] =
        [(4, 1), (4, 1), (0, 4)].map(|(payer, payee)| begin(world, payer, &[(payee, 20)], 9));
    world.upgrade_until_normal();
    change(world, limit(39), Some(Refusal::FundsHeld));
    change(world, Change::Close(party(4)), Some(Refusal::FundsHeld));
    change(world, Change::Block(party(4)), None);
    let calls = [
        follow(world, B1, posted, POST),
        follow(world, A2, voided, FollowUp::Void(Default::default())),
    ];
    expect_outcome(world, calls[0], Declined(AccountBlocked));
    expect_outcome(world, calls[1], Voided);
    change(world, Change::Close(party(4)), None);
    let call = follow(world, B1, to_closed, POST);
    expect_outcome(world, call, Declined(AccountClosed));
}

/// Whichever post is postponed must get a final answer from the same call.
/// The holds are an earlier release's, and so have reserved no room.
fn posts_compete_for_the_room_in_an_account(world: &mut World) {
    begin_payments_and_quiesce(world);
    let ids = [70, 60].map(|units| begin(world, 0, &[(5, units)], 9));
    world.upgrade_until_normal();
    let outcomes = ids.map(|id| follow(world, B1, id, POST)).map(|call| outcome(world, call));
    let has_both = [Settled, Declined(Overflow)].iter().all(|&it| outcomes.contains(&Some(it)));
    check!(has_both, "the posts get {outcomes:?}");
}

/// It would otherwise expire meanwhile.
fn hold_is_posted_or_voided_although_the_disks_are_full(world: &mut World) {
    begin_payments_and_quiesce(world);
    let [posted, voided] = [(); 2].map(|()| begin(world, 0, &[(1, 10)], 9));
    world.report_space(ALL);
    for (id, ending, outcome) in
        [(posted, POST, Settled), (voided, FollowUp::Void(Default::default()), Voided)]
    {
        let call = follow(world, B1, id, ending);
        expect_outcome(world, call, outcome);
    }
    let call = follow(world, B1, posted, give_back(1, 1));
    world.expect("the return is answered", |world| world.clients.reply(call).is_some());
    let reply = world.clients.reply(call);
    check!(reply == Some(&Reply::Retry(service::RetryReason::DiskFull)), "a return gets {reply:?}");
    world.report_space(W);
}

const DAY_MS: i64 = 86_400_000;

fn pay_within(world: &mut World, from_now_ms: i64) -> CallId {
    pay_at_within(world, A1, from_now_ms)
}

fn pay_at_within(world: &mut World, gateway: Nodes, from_now_ms: i64) -> CallId {
    let now = WallClock::synchronized(0).shows(world.now);
    let deadline = Deadline::at(ledger::Timestamp(now.0.saturating_add_signed(from_now_ms)));
    let step = first_step(world, 0, &[(1, 1)], deadline.expect("a valid deadline"), 0);
    send(world, gateway, PaymentCall::Begin(step))
}

/// With a3 down, they are most of the clocks.
fn one_sites_wrong_clocks_change_no_steps_outcome(world: &mut World) {
    begin_payments_and_quiesce(world);
    world.kill(A3);
    for lead_ms in [DAY_MS, -DAY_MS] {
        let id = begin(world, 0, &[(1, 10)], 60);
        (B & world.setup.nodes).iter().for_each(|node| world.set_wall_clock(node, lead_ms, 100));
        world.run(ms(2_500));
        let late = Declined(ledger::DeclineReason::DeadlinePassed);
        for (from_now_ms, outcome) in [(-500, late), (60_000, Settled)] {
            let call = pay_within(world, from_now_ms);
            expect_outcome(world, call, outcome);
        }
        let call = follow(world, B1, id, POST);
        expect_outcome(world, call, Settled);
    }
    (B & world.setup.nodes).iter().for_each(|node| world.set_wall_clock(node, 0, 100));
}

fn steps_that_depend_on_the_time_wait_while_every_clock_has_jumped(world: &mut World) {
    begin_payments_and_quiesce(world);
    let id = begin(world, 0, &[(1, 10)], 60);
    let set_clocks = |world: &mut World, lead_ms| {
        world.setup.nodes.iter().for_each(|node| world.set_wall_clock(node, lead_ms, 100));
        world.run(ms(1_500));
    };
    set_clocks(world, DAY_MS);
    let waits = Reply::Retry(service::RetryReason::ClocksInDoubt);
    for call in [follow(world, B1, id, POST), pay_within(world, 60_000)] {
        world.expect("the call is answered", |world| world.clients.reply(call).is_some());
        let reply = world.clients.reply(call);
        check!(reply == Some(&waits), "a step that depends on the time gets {reply:?}");
    }
    world.expect_reason(A1, "the clocks to be set right");
    begin(world, 0, &[(1, 1)], 0);
    set_clocks(world, 0);
    for call in [follow(world, B1, id, POST), pay_within(world, 60_000)] {
        expect_outcome(world, call, Settled);
    }
}

fn site_that_starts_alone_with_fast_clocks_expires_no_hold(world: &mut World) {
    super::degraded::lose_site_b(world);
    world.begin_payments();
    world.stop_load();
    world.wait_about_a_second();
    let (id, site) = (begin(world, 0, &[(1, 10)], 60), A & world.setup.nodes);
    world.kill(site);
    site.iter().for_each(|node| world.set_wall_clock(node, DAY_MS, 100));
    world.start(site);
    world.pay_until_settled(A1);
    check!(world.steps(id).1.len() == 1, "the hold has expired early");
    world.expect_reason(A1, "the clocks to agree");
    site.iter().for_each(|node| world.set_wall_clock(node, 0, 100));
    world.run(ms(1_500));
    let call = follow(world, A1, id, POST);
    expect_outcome(world, call, Settled);
}

/// The witness's answers fit the fast clocks as well as right ones. By those, the second hold is overdue when the first is ended.
/// Its own rules would end a hold by the epoch's time, which is too late.
fn ledger_of_an_earlier_release_ends_no_hold_early(world: &mut World) {
    world.upgrade_until_normal();
    site_that_starts_fast_beside_a_slow_witness_ends_no_hold_early(world);
}

fn site_that_starts_fast_beside_a_slow_witness_ends_no_hold_early(world: &mut World) {
    super::degraded::lose_site_b(world);
    world.begin_payments();
    world.stop_load();
    world.wait_about_a_second();
    let true_time = |world: &World| WallClock::synchronized(0).shows(world.now);
    let (began, site) = (true_time(world), A & world.setup.nodes);
    let holds = [15_000, 15_600].map(|lasts_ms| {
        let expires = ledger::Timestamp(began.0 + lasts_ms);
        let deadline = Deadline::at(expires).expect("a valid deadline");
        let step = first_step(world, 0, &[(1, 10)], deadline, 60);
        let call = send(world, A1, PaymentCall::Begin(step));
        expect_outcome(world, call, Held);
        (step.payment.id, expires)
    });
    world.kill(site);
    site.iter().for_each(|node| world.set_wall_clock(node, 900, 100));
    world.disturb(A, W, Link { detour: ms(1_200), ..Link::default() });
    world.start(site);
    world.run(ms(6_000));
    let call = world.pay(A1);
    world.expect("a transfer settles", |world| world.is_answered(call));
    world.expect_reason(A1, "a prompt report");
    world.require("the holds are not due yet", true_time(world).0 + 2_000 < holds[0].1.0);
    world.run(ms(holds[0].1.0 - true_time(world).0 - 2_000));
    for (id, expires) in holds {
        world.expect("the hold ends", |world| world.steps(id).1.len() == 2);
        let early_ms = expires.0.saturating_sub(true_time(world).0);
        check!(early_ms <= 200, "a hold has ended {early_ms} ms early");
    }
    site.iter().for_each(|node| world.set_wall_clock(node, 0, 100));
}

/// The leaders go by site B's time, and a3 has lost sight of that.
fn gateway_that_does_not_hear_the_slow_clocks_lets_no_deadline_pass(world: &mut World) {
    begin_payments_and_quiesce(world);
    let site = B & world.setup.nodes;
    world.kill(ALL);
    site.iter().for_each(|node| world.set_wall_clock(node, -3_000, 100));
    world.run(ms(3_500));
    world.start(ALL);
    world.wait(2_000..=2_100);
    world.expect_reason(A1, "the clocks to agree");
    world.cut(A3, site);
    world.wait(1_500..=1_600);
    let call = pay_at_within(world, A3, -500);
    world.expect("the call is answered", |world| world.clients.reply(call).is_some());
    let reply = world.clients.reply(call);
    check!(matches!(reply, Some(Reply::Retry(_))), "a payment after its deadline gets {reply:?}");
    site.iter().for_each(|node| world.set_wall_clock(node, 0, 100));
}

/// The ledger is idle for long enough that site B's time is not behind its own.
pub(super) fn restart_site_b_with_slow_clocks(world: &mut World) {
    world.wait(6_500..=6_600);
    world.kill(B);
    (B & world.setup.nodes).iter().for_each(|node| world.set_wall_clock(node, -6_000, 100));
    world.start(B);
    world.wait(8_000..=8_100);
    world.expect_reason(A1, "the clocks to agree");
}

/// To a3, b1's looks like one wrong clock.
fn gateway_that_hears_one_of_the_slow_clocks_lets_no_deadline_pass(world: &mut World) {
    begin_payments_and_quiesce(world);
    world.cut(A3, B - B1);
    restart_site_b_with_slow_clocks(world);
    let call = pay_at_within(world, A3, -500);
    world.expect("the call is answered", |world| world.clients.reply(call).is_some());
    let reply = world.clients.reply(call);
    check!(matches!(reply, Some(Reply::Retry(_))), "a payment after its deadline gets {reply:?}");
    (B & world.setup.nodes).iter().for_each(|node| world.set_wall_clock(node, 0, 100));
}

fn payment_that_is_held_up_beyond_its_deadline_does_not_settle_by_slow_clocks(world: &mut World) {
    begin_payments_and_quiesce(world);
    restart_site_b_with_slow_clocks(world);
    let leader = world.leader(world.setup.placement.of_account(party(0)));
    let gateway = if leader == Some(A1.id()) { A2 } else { A1 };
    let deadline = Deadline::at(WallClock::synchronized(0).shows(world.now + ms(3_500)));
    let step = first_step(world, 0, &[(1, 1)], deadline.expect("a valid deadline"), 0);
    let commands = |packet: &Envelope| packet.message.has_commands();
    world.hold(commands);
    send(world, gateway, PaymentCall::Begin(step));
    world.wait(4_000..=4_100);
    let delayed = world.release(commands);
    world.require("the payment was on its way", delayed > 0);
    world.wait_about_a_second();
    let steps = world.steps(step.payment.id).1;
    check!(steps.iter().all(|it| it.outcome != Settled), "it has settled after its deadline");
    (B & world.setup.nodes).iter().for_each(|node| world.set_wall_clock(node, 0, 100));
}

fn wrong_clock_at_the_witness_is_reported_and_stops_no_hold_after_a_restart(world: &mut World) {
    super::degraded::lose_site_b(world);
    world.begin_payments();
    world.stop_load();
    for lead_ms in [3_600_000, -60_000] {
        world.set_wall_clock(W.id(), lead_ms, 100);
        world.wait(1_500..=1_600);
        let status = world.node(A1.id()).expect("it is running").status();
        let offset =
            status.nodes.iter().find(|it| it.site == "witness").and_then(|it| it.clock_offset_ms);
        check!(offset.is_some_and(|it| it.abs_diff(lead_ms) < 1_000), "its offset is {offset:?}");
        world.restart(A & world.setup.nodes);
        world.pay_until_settled(A1);
        let id = begin(world, 0, &[(1, 10)], 60);
        let call = follow(world, A1, id, POST);
        expect_outcome(world, call, Settled);
    }
    world.set_wall_clock(W.id(), 0, 100);
}

/// Its machines' clocks all but stand still, so they notice nothing.
fn lone_site_that_was_suspended_lets_no_deadline_pass(world: &mut World) {
    super::degraded::lose_site_b(world);
    world.begin_payments();
    world.stop_load();
    world.wait_about_a_second();
    let set_clocks = |world: &mut World, lead_ms, percent: u32| {
        for node in (A & world.setup.nodes).iter() {
            world.set_clock_rate(node, percent);
            world.set_wall_clock(node, lead_ms, percent.into());
        }
    };
    set_clocks(world, 0, 1);
    world.pause(A, ms(900));
    world.run(ms(900));
    set_clocks(world, -891, 100);
    let call = pay_at_within(world, A1, -300);
    world.expect("the call is answered", |world| world.clients.reply(call).is_some());
    if !matches!(world.clients.reply(call), Some(Reply::Retry(_))) {
        expect_outcome(world, call, Declined(ledger::DeclineReason::DeadlinePassed));
    }
    set_clocks(world, 0, 100);
    world.run(ms(1_500));
    let call = pay_at_within(world, A1, 60_000);
    expect_outcome(world, call, Settled);
}

fn lone_site_on_bare_metal_takes_one_trip_to_the_witness_for_a_step(world: &mut World) {
    expect_trips_to_the_witness(world, 1);
}

/// The first trip shows that the site has not been suspended, which the second could no longer undo.
fn lone_site_of_virtual_machines_takes_two_trips_to_the_witness_for_a_step(world: &mut World) {
    expect_trips_to_the_witness(world, 2);
}

/// The witness is so far away that all else in a hold or a post takes less than one more round trip.
fn expect_trips_to_the_witness(world: &mut World, trips: u32) {
    super::degraded::lose_site_b(world);
    world.begin_payments();
    world.stop_load();
    world.impair(A, W, world.queue(ms(30), Duration::ZERO));
    world.wait(2000..=2100);
    let round_trip = 2 * (world.setup.to_witness + ms(30));
    let step = first_step(world, 0, &[(1, 10)], Deadline::default(), 60);
    let post = PaymentCall::FollowUp(step.payment.id, POST);
    for (call, outcome) in [(PaymentCall::Begin(step), Held), (post, Settled)] {
        let call = send(world, A2, call);
        expect_outcome(world, call, outcome);
        let sent = &world.clients.calls[call.0 as usize];
        let took = sent.reply.as_ref().expect("it has an outcome").0 - sent.at;
        let is_right = (trips * round_trip..(trips + 1) * round_trip).contains(&took);
        check!(is_right, "a step took {took:?}, and a round trip takes {round_trip:?}");
        world.wait(300..=400);
    }
}

fn machines_that_all_boot_with_one_wrong_time_expire_no_hold_and_decide_no_deadline(
    world: &mut World,
) {
    begin_payments_and_quiesce(world);
    let (id, lead_ms) = (begin(world, 0, &[(1, 10)], 60), world.rng.pick(&[DAY_MS, -DAY_MS]));
    world.kill(ALL);
    world.setup.nodes.iter().for_each(|node| world.set_wall_clock(node, lead_ms, 100));
    world.unsynchronized = ALL;
    world.run(ms(1_000));
    world.start(ALL);
    world.pay_until_settled(A1);
    let hold = first_step(world, 0, &[(1, 1)], Deadline::default(), 60);
    let hold = send(world, B1, PaymentCall::Begin(hold));
    for call in
        [hold, follow(world, B1, id, POST), pay_within(world, 60_000), pay_within(world, -500)]
    {
        world.expect("the call is answered", |world| world.clients.reply(call).is_some());
        let reply = world.clients.reply(call);
        check!(
            matches!(reply, Some(Reply::Retry(_))),
            "a step that depends on the time gets {reply:?}"
        );
    }
    world.expect_reason(A1, "the clocks to be synchronized");
    world.synchronize_clocks(ALL);
    world.run(ms(1_500));
    for call in [follow(world, B1, id, POST), pay_within(world, 60_000)] {
        expect_outcome(world, call, Settled);
    }
}

#[track_caller]
fn expect_no_settlement(world: &mut World, call: CallId) {
    world.expect("the call is answered", |world| world.clients.reply(call).is_some());
    if !matches!(world.clients.reply(call), Some(Reply::Retry(_))) {
        check!(outcome(world, call) != Some(Settled), "a step has settled after its time");
    }
}

/// Nothing on a1 shows that time has passed, until the other machines' next reports arrive.
fn reverted_leader_settles_no_late_payment(world: &mut World) {
    let snapshot = super::duplicates::take_snapshot_after(world, A1, begin_payments_and_quiesce);
    world.cut(ALL, ALL);
    world.run(ms(750));
    super::duplicates::revert(world, snapshot);
    world.set_wall_clock(A1.id(), -750, 100);
    world.repair_links();
    let call = pay_at_within(world, A1, -300);
    expect_no_settlement(world, call);
    world.set_wall_clock(A1.id(), 0, 100);
    super::wide_quorums::let_the_sides_meet(world);
}

/// The leader's neighbours have lost the same time, and so would vouch for it.
fn site_that_was_suspended_with_its_clocks_posts_no_expired_hold(world: &mut World) {
    begin_payments_and_quiesce(world);
    let id = begin(world, 0, &[(1, 10)], 1);
    world.run(ms(600));
    let set_clocks = |world: &mut World, lead_ms, percent: u32| {
        for node in (A & world.setup.nodes).iter() {
            world.set_clock_rate(node, percent);
            world.set_wall_clock(node, lead_ms, percent.into());
        }
    };
    world.cut(ALL, ALL);
    set_clocks(world, 0, 1);
    world.pause(A, ms(700));
    world.run(ms(700));
    set_clocks(world, -693, 100);
    world.repair_links();
    let call = follow(world, A1, id, POST);
    expect_no_settlement(world, call);
    set_clocks(world, 0, 100);
}

fn payment_that_is_nearly_due_settles_beside_a_wrong_clock_and_a_dead_node(world: &mut World) {
    begin_payments_and_quiesce(world);
    let lead_ms = world.rng.pick(&[900, -900, DAY_MS]);
    world.kill(B2);
    world.set_wall_clock(B2.id(), lead_ms, 100);
    world.start(B2);
    world.reach("the cluster is back to normal", World::is_normal);
    for dead in [Nodes::default(), B3] {
        world.kill(dead);
        let call = pay_at_within(world, A2, 500);
        expect_outcome(world, call, Settled);
    }
    world.set_wall_clock(B2.id(), 0, 100);
}

fn many_holds_expire_at_once_in_an_idle_cluster(world: &mut World) {
    begin_payments_and_quiesce(world);
    let ids = holds_with_one_deadline(world, 120);
    world.expect("every hold expires", |world| ids.iter().all(|&id| world.steps(id).1.len() == 2));
    let mut epochs = Vec::from_iter(ids.iter().map(|&id| world.steps(id).0[1]));
    epochs.dedup();
    check!(epochs.len() == 2, "120 expiries, at 80 a tick, take the epochs {epochs:?}");
}

fn hold_outlasts_a_power_loss_and_a_site(world: &mut World) {
    begin_payments_and_quiesce(world);
    let id = begin(world, 3, &[(1, 200)], 60);
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.kill(A);
    world.expect_service_at(B);
    let step = first_step(world, 3, &[(1, 1)], Deadline::default(), 0);
    let call = send(world, B1, PaymentCall::Begin(step));
    expect_outcome(world, call, Declined(InsufficientFunds));
    let call = follow(world, B2, id, POST);
    expect_outcome(world, call, Settled);
}

/// The transfer is a plain one, and has left the dedup window. Its ID cannot be used for a hold either.
fn old_transfer_is_returned_from_the_archive(world: &mut World) {
    begin_payments_and_quiesce(world);
    let id = begin(world, 0, &[(1, 100)], 0);
    let home = world.setup.placement.of_id(id);
    while world.invariants.reference(home).ledger().recent_decision(id).is_some() {
        begin(world, 2, &[(1, 1)], 0);
    }
    world.quiesce();
    let payment = Payment { id, ..world.steps(id).1[0].step.payment };
    let hold = PaymentStep::first(payment, Deadline::default(), 1.try_into().ok());
    let call = send(world, A2, PaymentCall::Begin(hold.expect("it is valid")));
    expect_reply(world, call, Reply::Conflict);
    let call = follow(world, B1, id, give_back(1, 100));
    expect_outcome(world, call, Settled);
}

fn plain_transfer_and_lookup_meet_the_id_of_a_hold(world: &mut World) {
    begin_payments_and_quiesce(world);
    let id = begin(world, 0, &[(1, 10)], 9);
    let transfer = Transfer::new(id, party(0), party(1), amount(10)).expect("the accounts differ");
    let steps = PaymentReply::History(PaymentHistory::of(&world.steps(id).1)).into();
    for (call, expected) in [(Call::Transfer(transfer), Reply::Conflict), (Call::Lookup(id), steps)]
    {
        let call = world.call(B1.id(), Caller::Member(owner(party(0))), call);
        expect_reply(world, call, expected);
    }
}

/// The load makes no payment, so the accounts have their opening balances.
pub(super) fn begin_payments_and_quiesce(world: &mut World) {
    world.begin_payments();
    world.quiesce();
}

fn give_back(return_id: u8, units: u64) -> FollowUp {
    FollowUp::Return(ReturnId([return_id; 16]), amount(units), Default::default())
}

pub(super) fn first_step(
    world: &mut World,
    payer: u64,
    legs: &[(u64, u64)],
    deadline: Deadline,
    seconds: u32,
) -> PaymentStep {
    let payments = world.clients.payments.as_mut().expect("the script has begun payments");
    payments.begin(payments.payment(payer, legs), deadline, seconds)
}

/// Pays if `seconds` is 0, and otherwise holds. That must succeed.
pub(super) fn begin(
    world: &mut World,
    payer: u64,
    legs: &[(u64, u64)],
    seconds: u32,
) -> TransferId {
    let step = first_step(world, payer, legs, Deadline::default(), seconds);
    let call = Call::Payment(PaymentCall::Begin(step).into());
    let call = world.call(A1.id(), Caller::Member(owner(party(payer))), call);
    expect_outcome(world, call, if seconds == 0 { Settled } else { Held });
    step.payment.id
}

fn holds_with_one_deadline(world: &mut World, count: usize) -> Vec<TransferId> {
    let deadline = Deadline::at(WallClock::synchronized(0).shows(world.now + ms(900)));
    let deadline = deadline.expect("a valid deadline");
    let steps = Vec::from_iter((0..count).map(|_| first_step(world, 0, &[(1, 1)], deadline, 9)));
    for call in Vec::from_iter(steps.iter().map(|&it| send(world, A1, PaymentCall::Begin(it)))) {
        expect_outcome(world, call, Held);
    }
    steps.iter().map(|step| step.payment.id).collect()
}

fn send(world: &mut World, gateway: Nodes, call: PaymentCall) -> CallId {
    world.call(gateway.id(), Caller::Operator, Call::Payment(call.into()))
}

fn follow(world: &mut World, gateway: Nodes, id: TransferId, follow_up: FollowUp) -> CallId {
    send(world, gateway, PaymentCall::FollowUp(id, follow_up))
}

fn change(world: &mut World, change: Change, refusal: Option<Refusal>) {
    let id = TransferId(u128::MAX - world.clients.calls.len() as u128);
    let call = Call::AdminOp(AdminOp::new(id, AdminAction::Change(change)).into());
    let call = world.call(A1.id(), Caller::Operator, call);
    expect_reply(world, call, Reply::Changed { refusal, replayed: false, saved_at_standby: None });
}

/// The call must get a final answer, without a `retry`.
pub(super) fn reply(world: &mut World, call: CallId) -> Reply {
    world.expect("the call is answered", |world| world.clients.reply(call).is_some());
    let reply = world.clients.reply(call).expect("it is answered").clone();
    check!(!matches!(reply, Reply::Retry(_)), "call {} gets {reply:?}", call.0);
    reply
}

/// `None` for a conflict, or for a step that is invalid.
fn outcome(world: &mut World, call: CallId) -> Option<StepOutcome> {
    match reply(world, call) {
        Reply::Decided { outcome, .. } => Some(outcome.into()),
        Reply::Payment(told) if let PaymentReply::Decided { result, .. } = *told => {
            Some(result.outcome)
        }
        _ => None,
    }
}

fn expect_reply(world: &mut World, call: CallId, expected: Reply) {
    let reply = reply(world, call);
    check!(reply == expected, "call {} gets {reply:?}, and not {expected:?}", call.0);
}

fn expect_outcome(world: &mut World, call: CallId, expected: StepOutcome) {
    let is_right = outcome(world, call) == Some(expected);
    check!(is_right, "call {} gets {:?}, and not {expected:?}", call.0, reply(world, call));
}
