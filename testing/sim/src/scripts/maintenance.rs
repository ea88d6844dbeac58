//! Scripts for planned maintenance (stopping, draining and evicting), and for faults in the middle
//! of it.

use std::time::Duration;

use node::disk::Done;
use replication::Site;
use replication::simulation::PacketKind;
use service::{Call, Caller, Mode, Reply, RetryReason};

use super::helpers::{P0, append};
use super::scripts;
use crate::clock::ms;
use crate::disk::Task;
use crate::failure::{check, fail};
use crate::nodes::*;
use crate::world::World;

scripts![
    every_process_restarts_one_by_one_without_a_pause,
    stopping_node_answers_the_calls_that_it_holds,
    node_that_is_catching_up_sends_callers_elsewhere,
    node_that_has_yet_to_meet_its_peers_takes_no_call,
    stopping_leader_has_no_learner,
    site_stops_without_the_wait_for_its_silence,
    stopping_leader_is_cut_off,
    stopping_leaders_transferee_dies,
    stopping_leaders_transferee_stops_too,
    goodbye_arrives_after_the_restart,
    everything_stops_at_once,
    drained_node_stays_idle_through_a_restart,
    drained_site_still_saves_every_transfer,
    drained_site_takes_no_call_while_it_hands_over,
    drained_site_stands_in_for_a_dead_one,
    cut_favours_the_site_that_is_not_drained,
    everything_is_drained,
    evicted_site_stays_out_until_that_is_undone,
    evicted_site_is_slow,
    eviction_waits_for_a_site_that_could_serve_alone,
    eviction_waits_for_the_witness,
    holder_of_the_grant_is_evicted,
    eviction_comes_as_the_grant_closes,
    each_site_believes_the_other_evicted,
];

/// Shorter than the failure detector's timeout. A transfer that is answered within this time
/// has not waited for a failure to be detected.
const UNNOTICED: Duration = ms(100);

fn every_process_restarts_one_by_one_without_a_pause(world: &mut World) {
    for node in world.setup.nodes.iter().map(Nodes::from) {
        world.stop(node);
        world.expect_no_pause(world.setup.nodes - node, ms(600));
        check!(!world.running().has(node.id()), "{node} is slow to stop");
        world.start(node);
        world.expect("the cluster is back to normal", World::is_normal);
    }
    check!(world.grant(W).number == 0, "a rolling restart needed a grant");
}

fn stopping_node_answers_the_calls_that_it_holds(world: &mut World) {
    world.hold(|packet| packet.goes(DATA, A3) && packet.kind().is_none());
    let held = world.read(A3);
    world.stop(A3);
    let late = world.pay(A3);
    world.wait(500..=600);
    world.repair_links();
    world.expect("a3 exits", |world| !world.running().has(A3.id()));
    check!(world.is_answered(held), "a3 left with a call unanswered");
    check!(
        world.clients.reply(late) == Some(&Reply::Retry(RetryReason::Draining)),
        "a3 took a new call"
    );
}

fn node_that_is_catching_up_sends_callers_elsewhere(world: &mut World) {
    world.kill(A3);
    world.wait_about_a_second();
    world.hold(|packet| append(packet, DATA, A3));
    world.start(A3);
    world.expect_refusal_at(A3);
    world.repair_links();
    world.expect_service_at(A3);
}

/// A node that has just started cannot know whether it is drained, or whether other nodes are
/// serving.
fn node_that_has_yet_to_meet_its_peers_takes_no_call(world: &mut World) {
    world.drain(A3);
    world.kill(A3);
    world.cut(A3, ALL);
    world.start(A3);
    let early = world.read(A3);
    world.wait(50..=100);
    world.repair_links();
    world.expect("a3 replies", |world| world.clients.reply(early).is_some());
    check!(
        world.clients.reply(early) == Some(&Reply::Retry(RetryReason::Draining)),
        "a3 took a call"
    );
}

fn stopping_leader_has_no_learner(world: &mut World) {
    world.kill(A3);
    world.wait_about_a_second();
    world.stop(A1);
    world.expect_no_pause(A2 | B, ms(600));
    check!(!world.running().has(A1.id()), "a1 waits for a learner that is dead");
}

fn site_stops_without_the_wait_for_its_silence(world: &mut World) {
    world.stop(A);
    world.expect_no_pause(B, ms(600));
    world.expect_voters(B);
}

fn stopping_leader_is_cut_off(world: &mut World) {
    world.cut(A1, ALL);
    world.stop(A1);
    world.expect_exit(A1);
    world.expect_service();
}

fn stopping_leaders_transferee_dies(world: &mut World) {
    world.hold(|packet| packet.kind() == Some(PacketKind::TimeoutNow));
    world.stop(A1);
    world.wait(5..=15);
    world.kill(A2);
    world.repair_links();
    world.expect_exit(A1);
    world.expect_service();
}

fn stopping_leaders_transferee_stops_too(world: &mut World) {
    world.stop(A1);
    world.wait(0..=10);
    world.stop(A2);
    world.expect_exit(A1 | A2);
    world.expect_service();
}

fn goodbye_arrives_after_the_restart(world: &mut World) {
    world.hold(|packet| packet.goes(A3, B));
    world.stop(A3);
    world.expect_exit(A3);
    world.hold(|_| false);
    world.start(A3);
    world.expect("the cluster is back to normal", World::is_normal);
    let released = world.release(|_| true);
    world.require("the old incarnation's packets were held", released > 0);
    let is_missed = |world: &World| !world.replicator(B1.id()).overview().nodes[index(A3.id())].up;
    check!(
        !world.run_until(ms(100), is_missed),
        "the goodbye of an old incarnation was taken for the new one's"
    );
}

fn everything_stops_at_once(world: &mut World) {
    world.stop(ALL);
    world.expect_exit(ALL);
    world.start(ALL);
    world.expect_service();
}

fn drained_node_stays_idle_through_a_restart(world: &mut World) {
    world.drain(A1);
    world.expect_no_pause(DATA - A1, ms(300));
    world.restart(A1);
    world.wait(3000..=3100);
    world.expect_refusal_at(A1);
    check!(
        world.voters(P0) == Some(A2 | A3 | B1 | B2 | W),
        "a drained node votes, although a learner could replace it"
    );
    world.clear_maintenance();
    world.expect("a1 leads again", |world| world.leader(P0) == Some(A1.id()));
}

fn drained_site_still_saves_every_transfer(world: &mut World) {
    world.drain(A);
    world.expect_no_pause(B, ms(300));
    world.expect_leaders_in(B);
    world.expect_refusal_at(A);
    check!(world.grant(W).number == 0, "a drain needed a grant");
}

fn drained_site_takes_no_call_while_it_hands_over(world: &mut World) {
    world.drain(A);
    for _ in 0..50 {
        let call = world.pay(A3);
        world.run(ms(1));
        check!(
            world.clients.reply(call) == Some(&Reply::Retry(RetryReason::Draining)),
            "a3 took a call"
        );
    }
}

fn drained_site_stands_in_for_a_dead_one(world: &mut World) {
    world.drain(A);
    world.expect_leaders_in(B);
    world.kill(B);
    world.expect_service_at(A);
}

fn cut_favours_the_site_that_is_not_drained(world: &mut World) {
    world.drain(A);
    world.expect_leaders_in(B);
    world.cut(A, B);
    world.expect_service_at(B);
}

fn everything_is_drained(world: &mut World) {
    world.drain(DATA);
    world.expect_service();
}

fn evicted_site_stays_out_until_that_is_undone(world: &mut World) {
    world.evict(Site::A);
    world.expect_no_pause(B, ms(300));
    world.expect_voters(B);
    world.restart(ALL);
    world.wait(5000..=5100);
    world.expect_refusal_at(A);
    world.expect_service_at(B);
    check!(world.voters(P0) == Some(B & world.setup.nodes), "an evicted site votes");
    check!(
        world.node(B1.id()).is_some_and(|it| it.status().mode == Mode::Degraded),
        "it is not degraded"
    );
    world.clear_maintenance();
    world.expect("the cluster is back to normal", World::is_normal);
}

/// Site A's disks are too slow for the latency aim, but too fast for the site to be suspected of
/// failure. The operator has kept evictions out of the witness's hands.
fn evicted_site_is_slow(world: &mut World) {
    world.set_eviction_threshold(None);
    (A & world.setup.nodes).iter().for_each(|node| world.slow_disk(node, ms(60)));
    world.wait_about_a_second();
    world.require("no grant has been given", world.grant(W).number == 0);
    world.evict(Site::A);
    world.expect_voters(B);
    world.expect_leaders_in(B);
    let call = world.pay(B1);
    // The search for its ID is site B's own work, and now and then takes as long as one of site A's writes.
    world.run(ms(1));
    world.reach("b1 has looked the ID up", |world| {
        !world.machine(B1.id()).disk.any(|task| matches!(task, Task::Report(Done::LookedUp(_))))
    });
    check!(
        world.run_until(ms(40), |world| world.is_answered(call)),
        "a transfer waits for site a's disks"
    );
}

fn eviction_waits_for_a_site_that_could_serve_alone(world: &mut World) {
    world.kill(B1 | B2);
    world.wait_about_a_second();
    world.evict(Site::A);
    world.expect_service_at(A);
    world.start(B);
    world.expect_voters(B);
}

fn eviction_waits_for_the_witness(world: &mut World) {
    world.kill(W);
    world.evict(Site::A);
    world.expect_service_at(A);
    world.start(W);
    world.expect_voters(B);
}

/// The holder has commits that the other site lacks, so the grant must not pass straight to the
/// other site.
fn holder_of_the_grant_is_evicted(world: &mut World) {
    world.cut(A, B);
    world.expect_voters(A);
    world.evict(Site::A);
    world.expect_service_at(A);
    world.repair_links();
    world.expect_voters(B);
    world.expect_service_at(B);
}

fn eviction_comes_as_the_grant_closes(world: &mut World) {
    world.cut(A, B);
    world.expect_voters(A);
    world.repair_links();
    world.reach("partition 0 closes the grant", |world| world.p0_replica(A1).closed == 1);
    world.evict(Site::B);
    world.expect_voters(A);
    world.expect_service_at(A);
}

fn each_site_believes_the_other_evicted(world: &mut World) {
    world.set_maintenance(A, Nodes::default(), Some(Site::B));
    world.set_maintenance(B | W, Nodes::default(), Some(Site::A));
    world.expect_service_at(B);
    world.set_maintenance(W, Nodes::default(), Some(Site::B));
    world.expect_service();
}

impl World<'_> {
    /// For this long, transfers in every partition must be answered at these gateways without
    /// waiting for a failover.
    fn expect_no_pause(&mut self, gateways: Nodes, span: Duration) {
        let end = self.now + span;
        let gateways: Vec<_> = (gateways & DATA & self.running()).iter().collect();
        while self.now < end {
            let mut calls = Vec::new();
            for partition in self.partitions() {
                let (gateway, transfer) =
                    (self.rng.pick(&gateways), self.clients.workload.probe_transfer(partition));
                calls.push(self.call(gateway, Caller::Operator, Call::Transfer(transfer)));
            }
            // The load reuses IDs on purpose, and one of its transfers may take a probe's ID first.
            let is_final = |world: &Self, call| {
                world.is_answered(call) || world.clients.reply(call) == Some(&Reply::Conflict)
            };
            if !self.run_until(UNNOTICED, |world| calls.iter().all(|&call| is_final(world, call))) {
                self.describe();
                fail!(Stuck, "maintenance has delayed a transfer for {UNNOTICED:?}");
            }
        }
    }

    fn expect_exit(&mut self, nodes: Nodes) {
        let tuning = &self.setup.tuning;
        let limit = tuning.hand_over_within + tuning.shutdown_notice + ms(100);
        if !self.run_until(limit, |world| (world.running() & nodes).is_empty()) {
            fail!(Stuck, "{} has not stopped in {limit:?}", self.running() & nodes);
        }
    }

    fn expect_leaders_in(&mut self, site: Nodes) {
        self.expect(&format!("every leader is among {}", site & self.setup.nodes), |world| {
            world
                .partitions()
                .all(|partition| world.leader(partition).is_some_and(|it| site.has(it)))
        });
    }
}
