//! Scripts in which nothing is dead, but machines or disks are very slow.

use std::time::Duration;

use ledger::Period;
use replication::Site;
use service::{Call, Caller, Cursor, FeedQuery, Reply, RetryReason, StatementQuery};

use super::helpers::P0;
use super::scripts;
use crate::clock::ms;
use crate::failure::check;
use crate::network::Link;
use crate::nodes::*;
use crate::world::World;

scripts![
    twelve_starved_machines_answer_most_reads: SixMachines,
    twelve_starved_machines_decide_most_transfers_at_the_first_attempt: SixMachines,
    epochs_that_outlast_their_calls_are_reported,
    site_with_very_slow_disks_only_slows_the_answers,
    site_with_very_slow_disks_votes_again_only_once_they_are_repaired,
    site_has_very_slow_disks_while_the_other_is_not_fast,
    very_slow_disks_cause_no_grant_unless_it_helps,
    stall_of_every_disk_is_no_longer_for_the_members,
    stall_of_every_disk_causes_no_grant,
    site_dies_during_a_stall_of_every_disk,
    disk_that_is_short_of_reads_is_reported,
    disk_on_which_only_scans_fail_is_reported,
    lookups_go_to_disks_that_have_time_or_are_refused,
    disk_that_cannot_read_stops_no_feed_or_statement: SixMachines,
    site_whose_disks_cannot_read_serves_feeds_from_the_other,
    leadership_leaves_a_node_that_hears_no_second_clock,
];

/// Each epoch takes two hops between machines, which is now more than 100 ms. If the leaders started
/// epochs faster than that, a call would wait behind more of them than its deadline allows.
fn twelve_starved_machines_answer_most_reads(world: &mut World) {
    starve(world, ms(4000));
    let mut reads = Vec::new();
    for _ in 0..40 {
        let gateway = world.any_gateway().expect("every node is running");
        reads.push(world.read(gateway.into()));
        starve(world, ms(50));
    }
    starve(world, world.setup.tuning.call_deadline);
    let answered = reads.iter().filter(|&&read| world.is_answered(read)).count();
    check!(answered >= 20, "only {answered} of 40 reads were answered by the starved machines");
}

fn twelve_starved_machines_decide_most_transfers_at_the_first_attempt(world: &mut World) {
    starve(world, ms(2000));
    let mut calls = Vec::new();
    for _ in 0..40 {
        let gateway = world.any_gateway().expect("every node is running");
        calls.push(world.pay(gateway.into()));
        starve(world, ms(50));
    }
    starve(world, world.setup.tuning.call_deadline);
    let answered = calls.iter().filter(|&&call| world.is_answered(call)).count();
    check!(answered >= 20, "only {answered} of 40 transfers were decided by the starved machines");
}

/// For this long, each data node gets a core for a millisecond at a time, and then waits up to 200 ms
/// for the next.
fn starve(world: &mut World, span: Duration) {
    let end = world.now + span;
    while world.now < end {
        for node in (DATA & world.running()).iter() {
            let (now, wait) = (world.now, world.rng.up_to(ms(200)));
            let process = world.machine_mut(node).process.as_mut().expect("it is running");
            if process.paused_until < now {
                process.paused_until = now + wait;
            }
        }
        world.run(ms(1));
    }
}

/// No site is better than the other, so nothing can be done but to say so.
fn epochs_that_outlast_their_calls_are_reported(world: &mut World) {
    world.slow_disks(DATA, ms(950));
    world.expect("b2 says that it is not ready, and why", |world| {
        let status = world.node(B2.id()).expect("it is running").status();
        !status.is_ready() && status.waiting_for.iter().any(|it| it.contains("their deadline"))
    });
}

/// Each fsync of site B takes 900 ms, which is just less than the time after which a disk counts
/// as hung. Site A and the witness are healthy.
fn site_with_very_slow_disks_only_slows_the_answers(world: &mut World) {
    world.slow_disks(B, ms(900));
    world.wait(2000..=2100);
    expect_every_read_to_be_answered(world, A1);
}

/// Site A's disks are slow too, but it could answer every read by itself.
fn site_has_very_slow_disks_while_the_other_is_not_fast(world: &mut World) {
    world.slow_disks(A, ms(200));
    world.slow_disks(B, ms(900));
    world.wait(3000..=3100);
    expect_every_read_to_be_answered(world, A3);
}

fn expect_every_read_to_be_answered(world: &mut World, gateway: Nodes) {
    let mut reads = Vec::new();
    for _ in 0..20 {
        reads.push(world.read(gateway));
        world.run(ms(300));
    }
    world.run(world.setup.tuning.call_deadline);
    let unanswered = reads.iter().filter(|&&read| !world.is_answered(read)).count();
    check!(unanswered == 0, "{unanswered} of 20 reads were not answered");
}

/// The slow site leads. The cluster is idle when its disks are repaired, so only a write of a node's
/// own state shows that.
fn site_with_very_slow_disks_votes_again_only_once_they_are_repaired(world: &mut World) {
    let sync = world.rng.millis(600..=950);
    world.slow_disks(A, sync);
    world.wait(3000..=3100);
    expect_every_read_to_be_answered(world, B1);
    world.stop_load();
    world.await_quiet();
    world.wait(6000..=6100);
    check!(world.holder() == Some(Site::B) && world.grant(W).number == 1, "site A has voted again");
    world.expect_reason(B2, "a1, a2, a3 to write faster");
    world.slow_disks(A, world.setup.sync);
    world.expect("the cluster is back to normal", World::is_normal);
    world.start_load();
}

/// A grant leaves each transfer in one site, so it must be worth that.
fn very_slow_disks_cause_no_grant_unless_it_helps(world: &mut World) {
    for slow in [B1, DATA] {
        world.slow_disks(slow, ms(600));
        world.wait(3000..=3100);
        check!(world.grant(W).number == 0, "the disks of {slow} have caused a grant");
        world.heal();
        world.expect("the cluster is back to normal", World::is_normal);
    }
}

/// The disks resume a little apart, as they do if they share one storage system.
fn stall_of_every_disk_is_no_longer_for_the_members(world: &mut World) {
    for millis in [300..=1000, 1000..=2000, 1900..=2000, 5000..=5100] {
        let (stall, spread) = (world.rng.millis(millis), world.rng.pick(&[ms(0), ms(20), ms(200)]));
        for node in (world.rng.pick(&[ALL, DATA]) & world.setup.nodes).iter() {
            let early = world.rng.up_to(spread);
            world.hang_disk(node, stall - early);
        }
        world.run(stall);
        let (end, mut reads) = (world.now + ms(400), Vec::new());
        while !reads.iter().any(|&read| world.is_answered(read)) {
            check!(world.now < end, "no read is answered 400 ms after a stall of {stall:?}");
            reads.push(world.read(A2));
            world.run(ms(20));
        }
    }
    world.expect_service();
}

/// The disks stall and resume a little apart.
fn stall_every_disk(world: &mut World, span: Duration) {
    for node in (DATA & world.setup.nodes).iter() {
        let late = world.rng.up_to(ms(50));
        world.hang_disk(node, span + late);
        world.wait(0..=5);
    }
}

fn stall_of_every_disk_causes_no_grant(world: &mut World) {
    stall_every_disk(world, ms(1500));
    world.run(ms(2000));
    check!(world.grant(W).number == 0, "a stall of every disk has caused a grant");
    world.expect_service();
}

/// If the site had been given the grant when the disks began to count as hung, the other would wait for it.
fn site_dies_during_a_stall_of_every_disk(world: &mut World) {
    stall_every_disk(world, ms(1500));
    world.run(ms(1200));
    let site = if world.holder() == Some(Site::B) { B } else { A };
    world.kill(site);
    world.run(ms(400));
    world.expect_service_at(DATA - site);
}

fn disk_on_which_only_scans_fail_is_reported(world: &mut World) {
    world.quiesce();
    world.overload_disk(B3.id(), 100);
    let account = world.clients.workload.probe_account(P0);
    let member =
        world.invariants.reference(P0).ledger().account(account).expect("it is open").member;
    for _ in 0..20 {
        let feed = FeedQuery { member, after: Cursor::default(), limit: 10 };
        world.call(B3.id(), service::Caller::Operator, Call::Feed(feed));
        world.run(ms(100));
    }
    world.expect_reason(A1, "b3 to keep up with scans");
    world.heal();
    world.expect("the status no longer names b3", |world| {
        world.node(A1.id()).is_some_and(|it| it.status().waiting_for.is_empty())
    });
    world.resume();
}

fn disk_that_is_short_of_reads_is_reported(world: &mut World) {
    world.overload_disk(B3.id(), 100);
    let reports = |world: &World| {
        let lines = world.node(A1.id()).expect("it is running").status().waiting_for;
        lines.iter().any(|line| line.contains("b3 to read faster"))
    };
    for _ in 0..20 {
        world.pay(B3);
        world.run(ms(100));
    }
    check!(reports(world), "the status says nothing of b3's disk");
    world.heal();
    world.expect("the status no longer names b3", |world| !reports(world));
}

fn lookups_go_to_disks_that_have_time_or_are_refused(world: &mut World) {
    world.quiesce();
    let replies = |world: &mut World| {
        let calls: Vec<_> = (0..10).map(|_| world.pay(B3)).collect();
        world.run(ms(1_000));
        Vec::from_iter(calls.into_iter().map(|call| world.clients.reply(call).cloned()))
    };
    world.overload_disk(B3.id(), 100);
    for reply in replies(world) {
        check!(matches!(reply, Some(Reply::Decided { .. })), "one busy disk caused {reply:?}");
    }
    (DATA & world.setup.nodes).iter().for_each(|node| world.overload_disk(node, 100));
    for reply in replies(world) {
        check!(reply == Some(Reply::Retry(RetryReason::Overloaded)), "a call got {reply:?}");
    }
    world.heal();
    world.resume();
}

/// a3 executes on time, so it remains the nearest replica for itself and for another machine.
fn disk_that_cannot_read_stops_no_feed_or_statement(world: &mut World) {
    world.quiesce();
    world.overload_disk(A3.id(), 100);
    let mut calls = Vec::new();
    for partition in world.partitions().collect::<Vec<_>>() {
        let account = world.clients.workload.probe_account(partition);
        let ledger = world.invariants.reference(partition).ledger();
        let member = ledger.account(account).expect("it is open").member;
        for gateway in (DATA & world.setup.nodes).iter() {
            let feed = FeedQuery { member, after: Cursor::default(), limit: 10 };
            let (period, cursor) = (Period::default(), Cursor::default());
            let statement =
                StatementQuery { account, period, span: Default::default(), cursor, limit: 10 };
            for call in [Call::Feed(feed), Call::Statement(statement.into())] {
                calls.push(world.call(gateway, Caller::Operator, call));
            }
        }
        world.run(ms(500));
        let has_page =
            |call| matches!(world.clients.reply(call), Some(Reply::Feed(_) | Reply::Statement(_)));
        check!(calls.drain(..).all(has_page), "a feed or a statement waits for a3's disk");
    }
    world.heal();
    world.resume();
}

fn site_whose_disks_cannot_read_serves_feeds_from_the_other(world: &mut World) {
    world.quiesce();
    (A & world.setup.nodes).iter().for_each(|node| world.overload_disk(node, 100));
    let account = world.clients.workload.probe_account(P0);
    let member =
        world.invariants.reference(P0).ledger().account(account).expect("it is open").member;
    for gateway in [A1, A2, A3] {
        let feed = FeedQuery { member, after: Cursor::default(), limit: 10 };
        let reply = world.reply_to(gateway, Call::Feed(feed));
        check!(matches!(reply, Reply::Feed(_)), "a feed got {reply:?}");
    }
    world.heal();
    world.resume();
}

/// a1's links to the other data nodes slow down gradually, so that it is never taken for dead.
fn leadership_leaves_a_node_that_hears_no_second_clock(world: &mut World) {
    world.quiesce();
    for step in 1..=12 {
        let link = Link { detour: ms(10 * step), ..Link::default() };
        world.disturb(A1, DATA, link);
        world.disturb(DATA, A1, link);
        world.run(ms(100));
    }
    world.run(ms(3000));
    world.expect_service_at(A2);
    check!(world.leader(P0) != Some(A1.id()), "a1 leads without a second clock");
    world.resume();
}
