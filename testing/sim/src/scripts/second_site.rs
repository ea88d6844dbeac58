//! Scripts in which the second copy must be kept or brought back, and in which a site that serves alone
//! must be the right one, and go on serving.

use std::time::Duration;

use replication::Site;

use super::helpers::{P0, append};
use super::scripts;
use crate::clock::ms;
use crate::coverage::Seen;
use crate::failure::check;
use crate::network::Envelope;
use crate::nodes::*;
use crate::slow_faults::Impairment;
use crate::world::World;

scripts![
    stall_of_a_sites_disks_does_not_cost_the_second_copy,
    short_queue_on_the_link_does_not_cost_the_second_copy,
    two_very_slow_voters_of_a_site_do_not_cost_the_second_copy,
    stall_of_every_disk_of_large_sites_causes_no_grant: SixMachines,
    stall_of_every_disk_under_sparse_traffic_causes_no_grant,
    slow_site_under_the_threshold_votes_again,
    site_that_lags_now_and_then_votes_again,
    grant_goes_to_the_site_that_the_witness_hears_well,
    site_a_wins_a_cut_although_it_is_busier: ProductionRoles,
    lone_site_keeps_its_leader_while_the_witness_is_down: ProductionRoles & BareMajorities & Unwitnessed,
    handover_on_slow_disks_takes_one_election: ProductionRoles,
    witness_is_cut_from_the_only_replica_that_knows_of_a_change_of_voters: ProductionRoles & BareMajorities,
];

fn expect_no_grant(world: &mut World, fault: &str) {
    check!(world.grant(W).number == 0, "{fault} has cost the second copy");
}

fn stall_of_a_sites_disks_does_not_cost_the_second_copy(world: &mut World) {
    for site in [A, B] {
        let stall = world.rng.millis(150..=850);
        (site & world.setup.nodes).iter().for_each(|it| world.hang_disk(it, stall));
        world.wait(4000..=4100);
        expect_no_grant(world, "one stall");
    }
}

/// Round trips pass the threshold for about 400 ms.
fn short_queue_on_the_link_does_not_cost_the_second_copy(world: &mut World) {
    let delay = world.rng.millis(55..=70);
    world.impair(A, B, world.queue(delay, ms(200)));
    world.wait(550..=600);
    world.repair_links();
    world.wait_about_a_second();
    expect_no_grant(world, "a short queue");
}

/// The site's third node is healthy.
fn two_very_slow_voters_of_a_site_do_not_cost_the_second_copy(world: &mut World) {
    let sync = world.rng.millis(120..=300);
    world.slow_disks(B1 | B2, sync);
    world.wait(8000..=8100);
    check!(world.grant(W).number == 0, "a site was evicted, although two nodes would have done");
}

/// Site A meets the stall first, and no entry reaches site B afterwards.
fn stall_of_every_disk_of_large_sites_causes_no_grant(world: &mut World) {
    let stall = world.rng.millis(1200..=2500);
    for site in [A, B] {
        (site & world.setup.nodes).iter().for_each(|it| world.hang_disk(it, stall));
        world.wait(20..=50);
    }
    world.run(stall + ms(1000));
    expect_no_grant(world, "a stall of every disk");
}

/// One transfer is in both logs, and site B has stored it.
fn stall_of_every_disk_under_sparse_traffic_causes_no_grant(world: &mut World) {
    world.quiesce();
    world.wait(0..=1000);
    let stall = world.rng.millis(1200..=2500);
    (A & world.setup.nodes).iter().for_each(|it| world.hang_disk(it, stall));
    world.pay(A1);
    world.wait(20..=50);
    (B & world.setup.nodes).iter().for_each(|it| world.hang_disk(it, stall));
    world.run(stall + ms(1000));
    expect_no_grant(world, "a stall of every disk");
    world.resume();
}

/// While it votes, commits wait for it. Once they do not, its steady delay must not pass for a backlog.
fn slow_site_under_the_threshold_votes_again(world: &mut World) {
    let (threshold, delay) = (world.rng.pick(&[None, Some(ms(5000))]), world.rng.millis(300..=450));
    world.set_eviction_threshold(threshold);
    world.cut(A, B);
    world.expect_voters(A);
    world.repair_links();
    match world.rng.within(0..2) {
        0 => world.slow_disks(B, delay),
        _ => world.impair(A, B, world.queue(delay / 2 + ms(50), Duration::ZERO)),
    }
    let is_back = world.run_until(ms(15_000), |world| world.holder().is_none());
    check!(is_back, "site B does not vote again, although nothing evicts it");
}

/// It is never caught up for a whole hold-down, as on a machine that is short of CPU.
fn site_that_lags_now_and_then_votes_again(world: &mut World) {
    world.set_eviction_threshold(None);
    world.cut(A, B);
    world.expect_voters(A);
    world.repair_links();
    for _ in 0..8 {
        if world.run_until(ms(800), |world| world.holder().is_none()) {
            return;
        }
        (B & world.setup.nodes).iter().for_each(|it| world.hang_disk(it, ms(800)));
        world.run(ms(800));
    }
    check!(world.holder().is_none(), "each short lag begins the hold-down again");
}

/// The failing uplink then dies.
fn grant_goes_to_the_site_that_the_witness_hears_well(world: &mut World) {
    let failing = world.rng.pick(&[A, A, B]);
    let loss = Impairment::Loss { per_mille: 150, resent_within: ms(200) };
    world.network.change(failing, ALL - failing, |link| link.impairment = Some(loss));
    world.reach("a site serves alone", |world| world.holder().is_some());
    let holder = world.holder().map(Nodes::of_site);
    check!(holder != Some(failing), "the site whose uplink is failing has the grant");
    world.wait_about_a_second();
    world.cut(failing, ALL - failing);
    world.expect_service_at(DATA - failing);
}

/// After a hiccup, the first moments of a cut look like a link that flaps.
fn site_a_wins_a_cut_although_it_is_busier(world: &mut World) {
    world.slow_turns(A, ms(3));
    world.wait(1000..=1100);
    let hiccup = world.rng.millis(45..=60);
    world.impair(A, B, Impairment::Flapping(world.rhythm(hiccup, ms(9000))));
    world.wait(300..=600);
    world.cut(A, B);
    world.expect("a site gets the grant", |world| world.holder().is_some());
    check!(world.holder() == Some(Site::A), "site B has won the cut");
}

/// A new leader could log nothing until the witness had stored its term.
pub fn lone_site_keeps_its_leader_while_the_witness_is_down(world: &mut World) {
    world.evict(Site::B);
    world.expect_voters(A);
    world.kill(A1);
    world.expect_service_at(A2);
    world.kill(W);
    world.start(A1);
    world.wait(6000..=6100);
    world.expect_service_at(A1);
    world.drain(A2);
    world.wait(2000..=2100);
    world.expect_service_at(A1);
    world.start(W);
    world.expect("a1 leads", |world| world.leader(P0) == Some(A1.id()));
    world.expect_service_at(A1);
}

fn handover_on_slow_disks_takes_one_election(world: &mut World) {
    let sync = world.rng.millis(60..=200);
    world.slow_disks(DATA, sync);
    world.wait(3000..=3100);
    for drained in [A1, Nodes::default(), A1] {
        let before = world.trace.coverage.of(Seen::Election);
        let term = world.p0_replica(B1).last.term;
        world.drain(drained);
        world.wait(7000..=7100);
        let terms = world.p0_replica(B1).last.term - term;
        let elections = world.trace.coverage.of(Seen::Election) - before;
        check!(
            terms == 1 && elections == world.partitions().count() as u64,
            "one move has taken {terms} terms and {elections} elections"
        );
    }
}

/// Only b1 knows that b3 has taken over the vote of b2, which is dead. The witness hears only b3, so it gives
/// no grant. b3 must pull that change, although it could not yet commit under b1's voters either.
pub fn witness_is_cut_from_the_only_replica_that_knows_of_a_change_of_voters(world: &mut World) {
    world.quiesce();
    world.kill(B2);
    world.reach("b3 has the entry that ends the change", |world| {
        let b3 = world.p0_replica(B3);
        b3.joint && b3.last.index > b3.known_committed
    });
    let is_news = |packet: &Envelope| append(packet, ALL, B3) && packet.partition() == Some(P0);
    world.hold(is_news);
    world.network.hold_in_flight(is_news);
    world.reach("b1 knows that it is committed", |world| {
        let (b1, b3) = (world.p0_replica(B1), world.p0_replica(B3));
        !b1.joint && b1.committed >= b3.last.index
    });
    world.cut(B1, W);
    world.cut(A, B3);
    world.kill(A);
    world.wait(20..=30);
    let (b1, b3) = (world.p0_replica(B1), world.p0_replica(B3));
    world.require("b3 has missed the end of the change", b3.joint && b1.last > b3.last);
    world.hold(|_| false);
    world.expect_service_at(B3);
}
