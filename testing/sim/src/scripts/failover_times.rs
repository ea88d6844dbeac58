//! Scripts that limit how long a failover takes, and what a false alarm may cost.
//!
//! Computation takes no simulated time, so each limit is lower than that of the drill for the same
//! fault.

use std::time::Duration;

use service::{Call, Caller, Reply};

use super::helpers::append;
use super::scripts;
use crate::clock::ms;
use crate::coverage::Seen;
use crate::failure::{check, fail};
use crate::faults::FOR_EVER;
use crate::invariants::group;
use crate::nodes::*;
use crate::trace::say;
use crate::world::World;

scripts![
    crashed_leader_is_replaced_without_a_timeout,
    crashed_leader_leaves_logs_of_different_lengths,
    candidates_hear_of_a_crash_in_any_order,
    crashed_site_is_replaced_without_a_timeout,
    sites_processes_crash_one_by_one,
    one_follower_is_falsely_refused_by_the_leader,
    every_node_is_falsely_refused_by_the_leader,
    every_connection_between_the_sites_is_falsely_refused,
    refusals_arrive_after_the_restart,
    frozen_leader_is_replaced_soon_after_the_timeout,
    silent_site_is_replaced_soon_after_the_timeout,
    cut_link_is_given_up_soon_after_the_timeout,
    short_stalls_cause_no_election,
    replica_catches_up_from_a_slow_disk_although_the_log_outgrows_the_budget: ProductionRoles,
    node_that_is_far_behind_sends_its_clients_elsewhere,
    returning_node_sends_its_clients_elsewhere_until_its_archive_has_caught_up,
];

/// Too short for the failure timeout, and for the second attempt after a split vote.
const ONE_ELECTION: Duration = ms(25);
/// A grant and an election, for which the witness must answer several times.
const ONE_GRANT: Duration = ms(80);
/// How long a refusal takes to reach the other site.
const REFUSAL_ARRIVES: Duration = ms(4);
/// A simulated disk sometimes takes 50 ms to look an ID up, and a resent transfer is looked up again.
const SLOW_LOOKUPS: Duration = ms(100);

fn crashed_leader_is_replaced_without_a_timeout(world: &mut World) {
    world.get_busy();
    world.crash(A1);
    world.expect_answers_within(ONE_ELECTION, DATA - A1);
}

/// The leader's last appends reach only some followers, which must all agree on who campaigns.
fn crashed_leader_leaves_logs_of_different_lengths(world: &mut World) {
    world.get_busy();
    let missed = Nodes(world.rng.nonce());
    world.hold(move |packet| packet.goes(A1, missed));
    world.pay(A1);
    world.wait(0..=3);
    world.crash(A1);
    world.expect_answers_within(ONE_ELECTION, DATA - A1);
}

/// Usually a2 hears first, and has won before the others campaign. On busy machines it has no such
/// head start, and the candidates must still not split the vote.
fn candidates_hear_of_a_crash_in_any_order(world: &mut World) {
    world.get_busy();
    world.kill(A1);
    world.refuse(A1, B | W, ms(1));
    world.wait(2..=3);
    world.refuse(A1, A, ms(1));
    world.expect_answers_within(ONE_ELECTION, DATA - A1);
}

fn crashed_site_is_replaced_without_a_timeout(world: &mut World) {
    let site = world.rng.pick(&[A, B]);
    world.get_busy();
    world.crash(site);
    world.expect_answers_within(ONE_GRANT, DATA - site);
}

/// a2 may be elected just before it crashes too, and site B must then wait out an election's backoff.
fn sites_processes_crash_one_by_one(world: &mut World) {
    world.get_busy();
    for node in [A1, A2, A3] {
        world.wait(0..=15);
        world.crash(node);
    }
    world.expect_answers_within(2 * ONE_GRANT, B);
}

fn one_follower_is_falsely_refused_by_the_leader(world: &mut World) {
    let (follower, elections) = (world.rng.pick(&[A2, B1, B2]), world.elections());
    world.get_busy();
    world.refuse(A1, follower, Duration::ZERO);
    world.run(REFUSAL_ARRIVES);
    world.expect_answers_within(ONE_ELECTION, DATA);
    world.expect_service();
    check!(world.elections() == elections, "one false refusal has caused an election");
}

fn every_node_is_falsely_refused_by_the_leader(world: &mut World) {
    world.get_busy();
    world.refuse(A1, ALL, Duration::ZERO);
    world.run(REFUSAL_ARRIVES);
    world.expect_answers_within(2 * ONE_GRANT, DATA);
    world.expect_service();
    check!(world.grant(W).number == 0, "false refusals by one node have caused a grant");
}

/// This may cost a needless grant, which the cluster must then give back by itself.
fn every_connection_between_the_sites_is_falsely_refused(world: &mut World) {
    world.get_busy();
    world.refuse(A, B, Duration::ZERO);
    world.refuse(B, A, Duration::ZERO);
    world.run(REFUSAL_ARRIVES);
    world.expect_answers_within(2 * ONE_GRANT, A);
    world.expect("the cluster is back to normal", World::is_normal);
    world.expect_service();
}

fn refusals_arrive_after_the_restart(world: &mut World) {
    world.restart(A1);
    world.refuse(A1, ALL, ms(1500));
    world.wait(1500..=1600);
    world.expect_service();
    world.expect("the cluster is back to normal", World::is_normal);
}

fn frozen_leader_is_replaced_soon_after_the_timeout(world: &mut World) {
    world.get_busy();
    world.pause(A1, FOR_EVER);
    world.expect_answers_within(ms(145), DATA - A1);
}

fn silent_site_is_replaced_soon_after_the_timeout(world: &mut World) {
    let site = world.rng.pick(&[A, B]);
    world.get_busy();
    world.kill(site);
    world.expect_answers_within(ms(190), DATA - site);
}

fn cut_link_is_given_up_soon_after_the_timeout(world: &mut World) {
    world.get_busy();
    world.cut(A, B);
    world.expect_answers_within(ms(190), A);
}

/// The hosts of virtual machines stall them for up to 65 ms. `pause` adds up to 10 ms to that. The rest have
/// their stall next, because a machine that stalls far more often than the others must give up its roles.
fn short_stalls_cause_no_election(world: &mut World) {
    let elections = world.elections();
    for _ in 0..20 {
        let some = Nodes(world.rng.nonce());
        let stalled = world.rng.pick(&[A1, A, B, some]);
        for stalled in [stalled, ALL - stalled] {
            world.pause(stalled, ms(65));
            world.wait(150..=200);
        }
    }
    check!(world.elections() == elections, "a short stall has caused an election");
    check!(world.grant(W).number == 0, "a short stall has caused a grant");
}

/// A read of the leader's log often outlasts a tick.
fn replica_catches_up_from_a_slow_disk_although_the_log_outgrows_the_budget(world: &mut World) {
    let (tuning, usual) = (&mut world.setup.tuning.replication, replication::Tuning::default());
    (tuning.catch_up_bytes_per_s, tuning.append_bytes_max) = (30_000, 100);
    tuning.retain_absent_bytes = usual.retain_absent_bytes;
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.slow_disks(DATA, ms(8));
    world.kill(B3);
    (0..10).for_each(|_| world.get_busy());
    world.start(B3);
    let deadline = world.now + ms(15_000);
    while !world.partitions().all(|it| world.replicator(A1.id()).is_caught_up(B3.id(), group(it))) {
        check!(world.now < deadline, "b3 does not catch up while the load lasts");
        world.get_busy();
    }
}

/// The node has not restarted. Its clients' calls would wait behind its replay.
fn node_that_is_far_behind_sends_its_clients_elsewhere(world: &mut World) {
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    let is_draining = |world: &World| world.replicator(B3.id()).is_draining();
    world.require("b3 serves", !is_draining(world));
    world.hold(|packet| append(packet, ALL, B3));
    world.expect("b3 is draining", is_draining);
    world.repair_links();
    world.expect("b3 is no longer draining", |world| !is_draining(world));
    world.expect_service_at(B3);
}

/// Until then it could call no ID new, and each of their transfers would have to be sent again.
fn returning_node_sends_its_clients_elsewhere_until_its_archive_has_caught_up(world: &mut World) {
    let (tuning, usual) = (&mut world.setup.tuning, replication::Tuning::default());
    tuning.bounds.unarchived_bytes_catching_up = 2000;
    tuning.replication.retain_absent_bytes = usual.retain_absent_bytes;
    tuning.replication.retain_bytes_max = usual.retain_bytes_max;
    // Replay takes no simulated time, and records go to the disk only once in a tick.
    tuning.replication.catch_up_bytes_per_s = 1_000_000;
    // Entries count as executed once they are handed over, and the usual window would hold them all.
    tuning.replication.large_backlog_bytes = 8000;
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.kill(B3);
    (0..20).for_each(|_| world.get_busy());
    world.start(B3);
    world.stall_archive(B3.id(), ms(3000));
    world.run(ms(2500));
    let is_draining = |world: &World| world.replicator(B3.id()).is_draining();
    check!(is_draining(world), "b3 serves, although its archive is far behind");
    world.expect("b3 is no longer draining", |world| !is_draining(world));
    world.expect_service_at(B3);
}

impl World<'_> {
    fn elections(&self) -> u64 {
        self.trace.coverage.of(Seen::Election)
    }

    /// Keeps the logs growing for longer than a heartbeat interval, so that the last heartbeats
    /// understate every log.
    fn get_busy(&mut self) {
        for _ in 0..self.rng.within(25..=50) {
            self.request(2);
            self.wait(1..=1);
        }
    }

    /// Sends a transfer of each partition to each of these gateways now. Each partition must decide
    /// one within `limit`, and the rest must follow without waiting for their gateways' timers.
    fn expect_answers_within(&mut self, limit: Duration, gateways: Nodes) {
        let (began, mut calls) = (self.now, Vec::new());
        for gateway in (gateways & self.running()).iter() {
            for partition in self.partitions() {
                let transfer = Call::Transfer(self.clients.workload.probe_transfer(partition));
                calls.push((partition, self.call(gateway, Caller::Operator, transfer)));
            }
        }
        let serves = |world: &Self| {
            let is_served =
                |of| calls.iter().any(|&(it, call)| it == of && world.is_answered(call));
            world.partitions().all(is_served)
        };
        if !self.run_until(limit, serves) {
            self.describe();
            fail!(Stuck, "a partition has decided no transfer for {limit:?}");
        }
        say!(self, Events, "every partition has answered after {:?}", self.now - began);
        // The load reuses IDs on purpose, and one of its transfers may take a probe's ID first.
        let is_final = |world: &Self, call| {
            world.is_answered(call) || world.clients.reply(call) == Some(&Reply::Conflict)
        };
        if !self.run_until(SLOW_LOOKUPS, |world| calls.iter().all(|it| is_final(world, it.1))) {
            self.describe();
            fail!(Stuck, "a gateway has been slow to send a transfer again");
        }
    }
}
