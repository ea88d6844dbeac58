//! Scripts that limit what a slow machine, disk or link may cost, and what is removed for it.
//!
//! The seed draws each fault's size and rhythm, so that no threshold can be tuned to one. Time is
//! judged by a steady stream of reads, each of which waits for a commit. Transfers would also wait for
//! the simulated disk's lookups, which are often slow.

use std::time::Duration;

use node::{CallId, Time};
use replication::Site;
use service::{Mode, Reply, Status};

use super::helpers::{P0, P1};
use super::scripts;
use crate::clock::{ms, us};
use crate::coverage::Seen;
use crate::failure::check;
use crate::nodes::*;
use crate::slow_faults::Impairment;
use crate::trace::say;
use crate::world::World;

scripts![
    machine_that_is_far_away_is_sidelined,
    machine_behind_a_growing_queue_is_sidelined,
    machine_that_is_far_from_the_other_site_is_sidelined: ProductionRoles,
    machine_with_a_slow_disk_is_sidelined,
    leaders_slow_disk_costs_at_most_250_ms,
    leaders_hung_disk_costs_at_most_250_ms,
    machine_that_stutters_is_sidelined,
    machine_that_stalls_now_and_then_is_sidelined,
    leader_that_freezes_now_and_then_does_not_lead_again: ProductionRoles,
    leader_that_keeps_crashing_does_not_lead_again: ProductionRoles,
    two_slow_machines_are_sidelined_and_no_site_is_evicted,
    two_slow_machines_of_a_site_cause_no_slow_answers: RotatingRoles,
    queue_between_the_sites_grows_until_one_is_evicted,
    site_with_slow_disks_is_evicted,
    large_site_with_slow_disks_is_evicted_as_soon: SixMachines,
    one_stall_of_a_site_or_the_link_evicts_nothing,
    failure_of_one_node_evicts_no_site,
    lossy_link_gets_a_site_evicted,
    thin_link_gets_a_site_evicted,
    link_flaps_for_less_than_the_failure_timeout,
    slowness_below_the_threshold_is_reported_and_removes_nothing,
    slowness_that_all_share_removes_nothing,
    operator_moves_the_threshold_for_evicting_a_site,
    fault_that_comes_and_goes_is_removed_ever_more_rarely: ProductionRoles,
    distance_is_no_fault,
    bursts_hiccups_and_silences_remove_nothing,
    bursts_that_keep_all_nodes_busy_remove_nothing,
    overload_of_a_lone_site_does_not_send_its_leaders_round: ProductionRoles,
    two_slow_disks_among_busy_nodes_are_sidelined,
    slow_site_among_busy_nodes_is_evicted,
    slow_disk_among_busy_nodes_is_sidelined,
    machines_that_starve_together_remove_nothing,
    machines_that_starve_for_longer_than_the_failure_timeout_remove_nothing,
    one_stall_of_one_connection_removes_nothing: ProductionRoles,
    machine_that_loses_packets_is_sidelined: ProductionRoles,
    mild_loss_removes_nothing,
    two_cuts_inside_a_large_lone_site_cost_a_short_pause: ProductionRoles & FiveMachines,
    drained_site_is_not_left_to_serve_alone,
    sidelined_node_serves_when_it_is_needed,
    power_fails_while_a_node_is_sidelined,
    slow_witness_removes_nothing,
    stalls_that_all_share_remove_nothing,
    site_votes_again_over_a_link_that_has_become_longer,
    site_that_has_just_died_gets_no_grant,
    site_with_spare_machines_that_has_just_died_gets_no_grant: SixMachines & TwoPartitions & RotatingRoles,
    dead_voters_do_not_make_their_site_slow,
    evicted_site_need_not_wait_once_the_other_is_slow: ProductionRoles,
    leaders_site_with_unevenly_slow_disks_is_evicted_as_soon,
    site_with_unevenly_slow_disks_is_evicted_as_soon: ProductionRoles,
    one_stall_beside_a_slightly_slow_link_evicts_nothing: ProductionRoles,
];

const READ_EVERY: Duration = ms(10);
const TARGET: Duration = ms(20);

fn machine_that_is_far_away_is_sidelined(world: &mut World) {
    let (node, delay) = (world.leader_or_another(), world.rng.millis(10..=55));
    world.impair(node, ALL, world.queue(delay, Duration::ZERO));
    world.expect_sidelined(node, "to answer sooner");
}

fn machine_behind_a_growing_queue_is_sidelined(world: &mut World) {
    let (node, over) = (world.leader_or_another(), world.rng.millis(1500..=6000));
    world.impair(node, ALL, world.queue(ms(500), over));
    world.expect_sidelined(node, "to answer sooner");
}

fn machine_that_is_far_from_the_other_site_is_sidelined(world: &mut World) {
    let delay = world.rng.millis(20..=55);
    world.impair(A1, B, world.queue(delay, Duration::ZERO));
    world.expect_sidelined(A1, "to hear from the other site");
}

fn machine_with_a_slow_disk_is_sidelined(world: &mut World) {
    let (node, sync) = (world.leader_or_another(), world.rng.millis(25..=400));
    world.slow_disks(node, sync);
    world.expect_sidelined(node, "to write faster");
}

fn leaders_slow_disk_costs_at_most_250_ms(world: &mut World) {
    let sync = world.rng.millis(25..=400);
    world.slow_disks(A1, sync);
    world.watch(ms(4000)).expect_at_most(ms(250), ms(250));
}

fn leaders_hung_disk_costs_at_most_250_ms(world: &mut World) {
    world.hang_disk(A1.id(), crate::faults::FOR_EVER);
    world.watch(ms(2000)).expect_at_most(ms(250), ms(250));
}

fn machine_that_stutters_is_sidelined(world: &mut World) {
    let (node, stop) = (world.leader_or_another(), world.rng.millis(20..=100));
    let run = stop / 2 + world.rng.up_to(stop / 2);
    world.stutter(node, world.rhythm(stop, run));
    world.expect_sidelined(node, "to run without stalls");
}

fn machine_that_stalls_now_and_then_is_sidelined(world: &mut World) {
    let (node, stop) = (world.leader_or_another(), world.rng.millis(20..=100));
    let run = stop + world.rng.up_to(7 * stop);
    world.stutter(node, world.rhythm(stop, run));
    world.watch(ms(4000)).expect_at_most(ms(500), ms(200));
    check!(world.sidelined() == node, "{} are sidelined", world.sidelined());
}

fn leader_that_freezes_now_and_then_does_not_lead_again(world: &mut World) {
    let (stop, run) = (world.rng.millis(155..=220), world.rng.millis(700..=1700));
    world.stutter(A1, world.rhythm(stop, run));
    let seen = world.watch(ms(8000));
    seen.expect_at_most(ms(500), ms(200));
    check!(seen.elections <= world.partitions().count() as u64, "a1 has led again: {seen:?}");
}

/// Each start wipes a1's own memory, so only its successor can hold its record against it.
fn leader_that_keeps_crashing_does_not_lead_again(world: &mut World) {
    let mut led = 0;
    for _ in 0..6 {
        led += usize::from(world.leader(P0) == Some(A1.id()));
        world.crash(A1);
        world.wait(100..=300);
        world.start(A1);
        world.wait(2000..=3000);
    }
    check!(led <= 2, "a1 has crashed {led} times while it led");
}

/// If both voters of a site pass the threshold, so do the commits that would replace them. The site is
/// then evicted, as it would be if they had died.
fn two_slow_machines_are_sidelined_and_no_site_is_evicted(world: &mut World) {
    let (slow, longest) =
        world.rng.pick(&[(A1 | A2, 45), (B1 | B2, 45), (A1 | B1, 300), (A2 | B3, 300)]);
    slow_two_machines(world, slow, longest);
    world.watch(ms(1000)).expect_at_most(Duration::ZERO, TARGET);
    check!(world.sidelined() == slow, "{} are sidelined", world.sidelined());
    check!(world.grant(W).number == 0, "a site was evicted, although two nodes would have done");
}

/// Each commit needs a second machine of that site, or the witness.
fn two_slow_machines_of_a_site_cause_no_slow_answers(world: &mut World) {
    slow_two_machines(world, A1 | A2, 45);
    (0..30).for_each(|_| world.watch(ms(1000)).expect_at_most(Duration::ZERO, TARGET));
}

fn slow_two_machines(world: &mut World, slow: Nodes, longest: u64) {
    let sync = world.rng.millis(25..=longest);
    world.slow_disks(slow, sync);
    world.watch(ms(2500));
}

/// Commits are slow from 10 ms on, and pass the threshold only once the queue is 50 ms long.
fn queue_between_the_sites_grows_until_one_is_evicted(world: &mut World) {
    let (delay, over) = (world.rng.millis(300..=900), world.rng.millis(1000..=4000));
    world.impair(A, B, world.queue(delay, over));
    world.expect_eviction(None, "the link between the sites", ms(200));
}

fn site_with_slow_disks_is_evicted(world: &mut World) {
    expect_eviction_for_slow_disks(world, 1);
}

/// b1 is over three times as fast as its neighbours, but its vote would not bring commits under the threshold.
fn site_with_unevenly_slow_disks_is_evicted_as_soon(world: &mut World) {
    expect_eviction_for_uneven_disks(world, Site::B, B1, 1);
}

/// An answer may need the commits of two machines in turn.
fn leaders_site_with_unevenly_slow_disks_is_evicted_as_soon(world: &mut World) {
    let fastest = world.rng.pick(&[A1, A2, A3]);
    expect_eviction_for_uneven_disks(world, Site::A, fastest, 2);
}

fn expect_eviction_for_uneven_disks(world: &mut World, site: Site, fastest: Nodes, writes: u32) {
    let (best, others) = (world.rng.millis(105..=120), world.rng.millis(400..=450));
    world.slow_disks(Nodes::of_site(site) - fastest, others);
    world.slow_disks(fastest, best);
    world.expect_eviction(Some(site), "to write faster", writes * others + ms(200));
}

/// Slow writes look the same as a stall that will pass, so an answer waits for those that it needs, until the eviction.
fn expect_eviction_for_slow_disks(world: &mut World, writes: u32) {
    let (site, sync) = (world.rng.pick(&Site::BOTH), world.rng.millis(100..=900));
    world.slow_disks(Nodes::of_site(site), sync);
    world.expect_eviction(Some(site), "to write faster", (writes * sync).min(ms(900)) + ms(200));
}

/// Its leaders log only two epochs ahead, and then wait. An answer may need the commits of two machines in turn.
fn large_site_with_slow_disks_is_evicted_as_soon(world: &mut World) {
    expect_eviction_for_slow_disks(world, 2);
}

/// Commits pass the threshold, but do not stay over it.
fn one_stall_of_a_site_or_the_link_evicts_nothing(world: &mut World) {
    for site in [A, B] {
        let stall = world.rng.millis(115..=130);
        (site & world.setup.nodes).iter().for_each(|it| world.hang_disk(it, stall));
        world.expect_nothing_removed(ms(3000));
    }
    let stall = world.rng.millis(100..=115);
    world.impair(A, B, Impairment::Flapping(world.rhythm(stall, ms(9000))));
    world.expect_nothing_removed(ms(1000));
}

/// The link has been late for long, but it is not what stops the commits.
fn one_stall_beside_a_slightly_slow_link_evicts_nothing(world: &mut World) {
    let (delay, stall) = (world.rng.millis(15..=25), world.rng.millis(350..=450));
    world.impair(A, B, world.queue(delay, Duration::ZERO));
    world.expect_nothing_removed(ms(2000));
    (B & world.setup.nodes).iter().for_each(|it| world.hang_disk(it, stall));
    let seen = world.watch(ms(2000));
    check!(world.grant(W).number == 0, "one stall has cost the second copy: {seen:?}");
}

/// Commits stop until the failure timeout has passed and another node leads.
fn failure_of_one_node_evicts_no_site(world: &mut World) {
    match world.rng.within(0..3) {
        0 => world.pause(A1, ms(900)),
        1 => world.cut(A1, B),
        _ => world.cut(A1, DATA),
    }
    world.watch(ms(1500));
    check!(world.grant(W).number == 0, "one failed machine has cost the second copy");
}

fn lossy_link_gets_a_site_evicted(world: &mut World) {
    let per_mille = world.rng.within(50..=150);
    world.impair(A, B, Impairment::Loss { per_mille, resent_within: ms(200) });
    world.expect_eviction(None, "is evicted", ms(200));
}

fn thin_link_gets_a_site_evicted(world: &mut World) {
    let before = world.network.bytes_across();
    world.impair(A, B, Impairment::Cap { bytes_per_s: u64::MAX });
    world.watch(ms(1000));
    let bytes_per_s = (world.network.bytes_across() - before) * world.rng.within(50..=80) / 100;
    world.impair(A, B, Impairment::Cap { bytes_per_s });
    world.expect_eviction(None, "is evicted", ms(200));
}

/// No cut lasts long enough for the failure detector. A flapping link should cost 200 ms in all.
fn link_flaps_for_less_than_the_failure_timeout(world: &mut World) {
    expect_short_flaps_to_cost(world, 2);
}

pub(super) fn expect_short_flaps_to_cost(world: &mut World, pauses: usize) {
    let mut held_up = 0;
    for _ in 0..8 {
        world.expect_service();
        world.cut(A, B);
        let calls = [A1, B1].map(|node| world.pay(node));
        world.wait(80..=80);
        held_up += usize::from(!calls.iter().any(|&call| world.is_answered(call)));
        world.repair_links();
        world.wait(400..=500);
    }
    check!(held_up <= pauses, "{held_up} of 8 flaps have each held a transfer up for 80 ms");
}

fn slowness_below_the_threshold_is_reported_and_removes_nothing(world: &mut World) {
    let (site, size) = (world.rng.pick(&[A, B]), world.rng.millis(20..=35));
    for fault in 0..3 {
        let named = match fault {
            0 => (world.slow_disks(site, size), "to write faster"),
            1 => (world.impair(A, B, world.queue(size, ms(0))), "the link between the sites"),
            _ => {
                let rhythm = world.rhythm(size + ms(20), 3 * size);
                (world.impair(A, B, Impairment::Flapping(rhythm)), "")
            }
        };
        world.expect_nothing_removed(ms(1000));
        for _ in 0..10 {
            let mode = world.status(A3).mode;
            check!(mode == Mode::Degraded, "the status is {mode:?} while calls are late");
            world.expect_reason(A3, named.1);
            let seen = world.expect_nothing_removed(ms(200));
            check!(seen.slowest < 5 * size, "the ledger has collapsed: {seen:?}");
        }
        world.heal();
        world.expect("the cluster is back to normal", World::is_normal);
    }
}

fn slowness_that_all_share_removes_nothing(world: &mut World) {
    let size = world.rng.millis(20..=300);
    world.slow_disks(DATA, size);
    world.expect_nothing_removed(ms(3000));
    world.heal();
    world.expect_nothing_removed(ms(3000));
    for node in (ALL & world.setup.nodes).iter() {
        let (stop, run) = (world.rng.millis(25..=45), world.rng.millis(20..=40));
        world.stutter(node.into(), world.rhythm(stop, run));
    }
    world.expect_nothing_removed(ms(3000));
}

fn operator_moves_the_threshold_for_evicting_a_site(world: &mut World) {
    let sync = world.rng.millis(110..=150);
    for threshold in [None, Some(ms(400))] {
        world.set_eviction_threshold(threshold);
        world.slow_disks(B, sync);
        world.expect_nothing_removed(ms(2000));
    }
    world.set_eviction_threshold(Some(ms(80)));
    world.expect_eviction(Some(Site::B), "to write faster", 3 * sync);
    world.set_eviction_threshold(None);
    world.slow_disks(B, ms(30));
    world.expect("both sites serve again", |world| world.holder().is_none());
}

/// `health::probation` tests the full ten minutes.
fn fault_that_comes_and_goes_is_removed_ever_more_rarely(world: &mut World) {
    let (slow, mut removals) = (world.rng.pick(&[A1, B]), 0);
    let is_out = |world: &World| world.holder().is_some() || !world.sidelined().is_empty();
    for _ in 0..4 {
        let (was_out, sync) = (is_out(world), world.rng.millis(120..=200));
        world.slow_disks(slow, sync);
        world.watch(ms(1000));
        removals += usize::from(!was_out && is_out(world));
        world.slow_disks(slow, world.setup.sync);
        world.wait(3000..=if slow == B { 9000 } else { 4500 });
    }
    check!((1..=2).contains(&removals), "{slow} was removed {removals} times");
}

/// The nodes start with these distances, and have never known shorter ones.
fn distance_is_no_fault(world: &mut World) {
    let (link, witness) = (world.rng.millis(4..=20), world.rng.millis(5..=40));
    world.kill(ALL);
    world.impair(A, B, world.queue(link, Duration::ZERO));
    world.impair(W, DATA, world.queue(witness, Duration::ZERO));
    world.start(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.wait(2000..=2100);
    for _ in 0..10 {
        world.expect_nothing_removed(ms(300));
        let Status { mode, waiting_for, .. } = world.status(B1);
        check!(mode == Mode::Normal && waiting_for.is_empty(), "{mode:?}: {waiting_for:?}");
    }
}

/// The hosts of virtual machines stall them, and their disks, for up to 65 ms now and then.
fn bursts_hiccups_and_silences_remove_nothing(world: &mut World) {
    for _ in 0..8 {
        let (node, stall) = (world.leader_or_another(), world.rng.millis(10..=65));
        match world.rng.within(0..3) {
            0 => world.pause(node, stall),
            1 => world.hang_disk(node.id(), stall),
            _ => world.retry_storm(200),
        }
        world.expect_nothing_removed(ms(500));
        world.stop_load();
        world.wait(500..=2000);
        world.start_load();
    }
    check!(world.status(A1).mode == Mode::Normal, "a healthy cluster is not normal");
}

/// One node has the most to execute and to write, and falls behind in each burst. Only once the others have
/// time to spare does that make it slow.
fn bursts_that_keep_all_nodes_busy_remove_nothing(world: &mut World) {
    let (busiest, longest) = (world.leader_or_another(), world.rng.millis(30..=45));
    for _ in 0..3 {
        let (usual, burst) = (world.rng.millis(2..=5), world.rng.millis(500..=2000));
        world.slow_turns(DATA, usual);
        world.slow_turns(busiest, longest);
        world.slow_disks(busiest, longest);
        world.expect_nothing_removed(burst);
        world.heal();
        world.expect_nothing_removed(ms(1200));
    }
    world.slow_turns(busiest, longest);
    world.expect("the slow node is sidelined", |world| world.sidelined() == busiest);
}

/// Whichever node leads has more work than it can do, and the others have time to spare. One change of leader shows
/// that. Leadership may also return once to the node that had it first.
fn overload_of_a_lone_site_does_not_send_its_leaders_round(world: &mut World) {
    world.kill(B);
    world.reach("site A serves alone", |world| world.holder() == Some(Site::A));
    world.wait_about_a_second();
    let (mut leaders, mut were_out, mut removals) = (Nodes::default(), Nodes::default(), 0);
    for _ in 0..200 {
        let leading: Nodes = world.partitions().filter_map(|it| world.leader(it)).collect();
        if std::mem::replace(&mut leaders, leading) != leading {
            world.slow_turns(A - leading, Duration::ZERO);
            world.slow_turns(leading, ms(40));
        }
        world.wait(50..=50);
        let out = world.sidelined();
        removals += (out - std::mem::replace(&mut were_out, out)).iter().count();
    }
    check!(removals == 1, "nodes were sidelined {removals} times");
}

/// The others execute most of the time, but keep up with ease.
fn slow_disk_among_busy_nodes_is_sidelined(world: &mut World) {
    world.slow_turns(DATA, ms(3));
    world.wait(3000..=3100);
    world.slow_disks(A1, ms(80));
    world.wait(5000..=5100);
    check!(world.sidelined() == A1, "a1 keeps its roles, although each of its writes takes 80 ms");
}

/// The others execute most of the time, but keep up with ease.
fn two_slow_disks_among_busy_nodes_are_sidelined(world: &mut World) {
    world.slow_turns(DATA, ms(3));
    world.wait(3000..=3100);
    world.slow_disks(A1 | B1, ms(80));
    world.wait(8000..=8100);
    check!(
        world.sidelined() == A1 | B1,
        "slow disks keep their roles, although each write takes 80 ms"
    );
}

fn slow_site_among_busy_nodes_is_evicted(world: &mut World) {
    world.slow_turns(DATA, ms(3));
    world.wait(3000..=3100);
    world.slow_disks(B, ms(120));
    world.wait(8000..=8100);
    check!(world.grant(W).number > 0, "site B still votes, although each write takes 120 ms");
}

/// All wait for a core, and one has the bad luck to wait far longer.
fn machines_that_starve_together_remove_nothing(world: &mut World) {
    for _ in 0..3 {
        for node in (ALL & world.setup.nodes).iter() {
            let (stop, run) = (world.rng.millis(5..=12), world.rng.up_to(ms(2)) + us(500));
            world.stutter(node.into(), world.rhythm(stop, run));
        }
        let (unlucky, stop) = (world.leader_or_another(), world.rng.millis(20..=50));
        world.stutter(unlucky, world.rhythm(stop, stop / 2));
        world.expect_nothing_removed(ms(1000));
    }
    world.heal();
    world.expect_nothing_removed(ms(1200));
}

/// A heartbeat passes several threads, each of which waits for a core. The links' stalls stand for the others' waits.
fn machines_that_starve_for_longer_than_the_failure_timeout_remove_nothing(world: &mut World) {
    for node in (DATA & world.setup.nodes).iter() {
        let (stop, run) = (world.rng.millis(35..=50), world.rng.millis(10..=30));
        world.stutter(node.into(), world.rhythm(stop, run));
    }
    world.expect_nothing_removed(ms(1000));
    for unlucky in [A1, B, A1] {
        let silence = world.rng.millis(180..=220);
        let rhythm = world.rhythm(silence, ms(9000));
        world.impair(unlucky, ALL - unlucky, Impairment::Flapping(rhythm));
        world.expect_nothing_removed(ms(1000));
    }
    world.kill(A1);
    let is_replaced = |world: &World| world.leader(P0).is_some_and(|it| it != A1.id());
    check!(world.run_until(ms(1500), is_replaced), "starving nodes keep a dead leader");
}

/// TCP waits for 200 ms if it loses the same packet twice, which at 1% happens every few seconds.
fn one_stall_of_one_connection_removes_nothing(world: &mut World) {
    for follower in [B1, B2, B3] {
        let stall = world.rng.millis(200..=230);
        world.impair(A1, follower, Impairment::Flapping(world.rhythm(stall, ms(60_000))));
        let is_out = |world: &World| world.replicator(follower.id()).is_draining();
        check!(!world.run_until(ms(1000), is_out), "{follower} has sent its clients away");
        world.expect_nothing_removed(ms(500));
    }
}

fn machine_that_loses_packets_is_sidelined(world: &mut World) {
    let per_mille = world.rng.within(20..=100);
    world.impair(B1, ALL, Impairment::Loss { per_mille, resent_within: ms(70) });
    let is_sidelined = |_| {
        world.watch(ms(200));
        world.sidelined() == B1
    };
    check!((0..15).any(is_sidelined), "b1 keeps its clients");
}

/// Each connection stalls by itself, and the node behind it lags meanwhile.
fn mild_loss_removes_nothing(world: &mut World) {
    let (per_mille, resent_within) = (world.rng.within(5..=10), world.rng.millis(40..=70));
    world.impair(A, B, Impairment::Loss { per_mille, resent_within });
    world.expect_nothing_removed(ms(10_000));
}

/// A replica that is cut from its leader falls behind, and a machine then hears too few others to compare their messages.
fn two_cuts_inside_a_large_lone_site_cost_a_short_pause(world: &mut World) {
    world.kill(B);
    world.expect_service();
    world.wait(2000..=2100);
    let mut machines: Vec<_> = (A & world.setup.nodes).iter().map(Nodes::from).collect();
    let mut draw = || machines.swap_remove(world.rng.within(0..machines.len()));
    for (one, other) in [(draw(), draw()), (draw(), draw())] {
        world.cut(one, other);
    }
    let seen = world.watch(ms(2500));
    check!(seen.gap <= ms(400), "the whole ledger has paused: {seen:?}");
}

/// An operator drains a site in order to work on it, and is told that both sites still save every transfer.
fn drained_site_is_not_left_to_serve_alone(world: &mut World) {
    let (drained, sync) = (world.rng.pick(&[B, B1 | B2]), world.rng.millis(120..=300));
    world.drain(drained);
    world.wait_about_a_second();
    world.slow_disks(A, sync);
    world.watch(ms(2000));
    check!(world.grant(W).number == 0, "site B has the grant, although {drained} are drained");
    world.drain(Nodes::default());
    world.expect("site B serves alone", |world| world.holder() == Some(Site::B));
}

/// The tests of a power loss on real processes first wait until no node is.
fn power_fails_while_a_node_is_sidelined(world: &mut World) {
    world.slow_disks(A1, ms(40));
    world.reach("a1 is sidelined", |world| world.sidelined() == A1);
    world.wait(0..=1_500);
    super::power_losses::power_fails_and_any_one_node_stays_down(world);
}

fn sidelined_node_serves_when_it_is_needed(world: &mut World) {
    let (slow, sync) = (world.rng.pick(&[A1, A2, A1 | A2]), world.rng.millis(25..=45));
    world.slow_disks(slow, sync);
    world.watch(ms(2500));
    world.require("they are sidelined", world.sidelined() == slow);
    match world.rng.within(0..3) {
        0 => world.kill(B),
        1 => world.cut(B, A | W),
        _ => world.drain(B),
    }
    world.expect_service();
    world.wait_about_a_second();
    world.kill(A3);
    world.expect_service();
}

fn slow_witness_removes_nothing(world: &mut World) {
    let size = world.rng.millis(30..=300);
    match world.rng.within(0..3) {
        0 => world.impair(W, DATA, world.queue(size, ms(500))),
        1 => world.stutter(W, world.rhythm(size, size)),
        _ => world.slow_disks(W, size),
    }
    world.expect_nothing_removed(ms(3000)).expect_at_most(Duration::ZERO, ms(200));
    world.heal();
    world.expect_nothing_removed(ms(1000));
}

/// Each is longer than the silence or the stop of commits that would count against one site.
fn stalls_that_all_share_remove_nothing(world: &mut World) {
    let threshold = world.rng.pick(&[ms(50), ms(100)]);
    world.set_eviction_threshold(Some(threshold));
    for _ in 0..5 {
        let stall = world.rng.millis(80..=400);
        match world.rng.within(0..3) {
            0 => world.pause(ALL, stall),
            1 => world.pause(DATA, stall.min(ms(110))),
            _ => (ALL & world.setup.nodes).iter().for_each(|it| world.hang_disk(it, stall)),
        }
        world.expect_nothing_removed(ms(900));
    }
}

fn site_votes_again_over_a_link_that_has_become_longer(world: &mut World) {
    world.impair(A, B, world.queue(ms(200), Duration::ZERO));
    world.watch(ms(2000));
    world.require("a site is evicted", world.holder().is_some());
    let delay = world.rng.millis(10..=30);
    world.impair(A, B, world.queue(delay, Duration::ZERO));
    world.watch(ms(6000));
    world.expect("both sites serve again", |world| world.holder().is_none());
    world.wait(3000..=3100);
    world.expect_nothing_removed(ms(2000));
}

/// With a low threshold, commits count as stopped while the site that stopped them still seems to be up.
/// The link was slow a moment ago, and so is the likely cause.
fn site_that_has_just_died_gets_no_grant(world: &mut World) {
    world.set_eviction_threshold(None);
    world.impair(A, B, world.queue(ms(100), ms(300)));
    world.watch(ms(600));
    world.repair_links();
    world.watch(ms(300));
    let threshold = world.rng.millis(25..=40);
    world.set_eviction_threshold(Some(threshold));
    world.watch(ms(50));
    world.kill(A);
    world.expect("a site gets the grant", |world| world.holder().is_some());
    check!(world.holder() == Some(Site::B), "the dead site has the grant");
}

/// A machine without a replica gets fewer heartbeats, so its silence shows later.
fn site_with_spare_machines_that_has_just_died_gets_no_grant(world: &mut World) {
    let spare = (A & world.setup.nodes) - world.replicas_of(P0) - world.replicas_of(P1);
    world.require("two machines hold no replica", spare.iter().count() >= 2);
    let threshold = world.rng.millis(20..=25);
    world.set_eviction_threshold(None);
    for _ in 0..4 {
        world.cut(A, B);
        world.wait(80..=80);
        world.repair_links();
        world.wait(400..=500);
    }
    world.set_eviction_threshold(Some(threshold));
    world.watch(ms(50));
    world.require("no site has the grant", world.holder().is_none());
    world.kill(A);
    world.expect("a site gets the grant", |world| world.holder().is_some());
    check!(world.holder() == Some(Site::B), "the dead site has the grant");
}

/// Commits stop, and the site's third node still answers.
fn dead_voters_do_not_make_their_site_slow(world: &mut World) {
    world.crash(B1 | B2);
    for _ in 0..20 {
        world.watch(ms(50));
        check!(world.status(W).slow_site.is_none(), "the witness blames slow commits");
    }
}

/// After a relapse it would otherwise stay out for 16 s, and after more for longer.
fn evicted_site_need_not_wait_once_the_other_is_slow(world: &mut World) {
    for _ in 0..2 {
        world.reach("the cluster is back to normal", World::is_normal);
        world.slow_disks(B, ms(150));
        world.watch(ms(1000));
        world.require("site B is evicted", world.holder() == Some(Site::A));
        world.slow_disks(B, world.setup.sync);
    }
    world.slow_disks(A, ms(150));
    let has_moved = world.run_until(ms(8000), |world| world.holder() == Some(Site::B));
    check!(has_moved, "the slow site still serves alone");
}

/// What the readers saw for a while.
#[derive(Debug)]
struct Watched {
    /// The tenths of a second in which over 5% of the reads that were due took 20 ms or more.
    slow: Duration,
    /// The longest time without any answer.
    gap: Duration,
    slowest: Duration,
    elections: u64,
}

impl Watched {
    fn expect_at_most(&self, slow: Duration, gap: Duration) {
        check!(
            self.slow <= slow && self.gap <= gap,
            "over {slow:?} or a gap over {gap:?}: {self:?}"
        );
    }
}

/// A read, which is sent to one node after another until it is answered.
struct Reader {
    due: Time,
    calls: Vec<CallId>,
    answered: Option<Time>,
}

impl World<'_> {
    fn leader_or_another(&mut self) -> Nodes {
        self.rng.pick(&[A1, A1, A1, A2, A3, B1, B3])
    }

    fn status(&self, node: Nodes) -> Status {
        self.node(node.id()).expect("it is running").status()
    }

    pub(super) fn sidelined(&self) -> Nodes {
        let is_sidelined =
            |it| self.replicator(it).drain_state(it) == replication::DrainState::Sidelined;
        self.running().those(is_sidelined)
    }

    fn expect_sidelined(&mut self, node: Nodes, reason: &str) {
        let asked = if node == B2 { A3 } else { B2 };
        let first = self.watch(ms(1000));
        self.expect_reason(asked, &format!("{node} {reason}"));
        first.expect_at_most(ms(500), ms(200));
        self.watch(ms(3000)).expect_at_most(ms(500) - first.slow, ms(200));
        let leaders: Nodes = self.partitions().filter_map(|it| self.leader(it)).collect();
        check!((leaders & node).is_empty(), "{node} still leads");
        check!(self.sidelined() == node, "{} are sidelined", self.sidelined());
        check!(self.grant(W).number == 0, "one slow machine has cost the second copy");
        check!(self.status(asked).mode == Mode::Normal, "the others do not serve as usual");
    }

    pub(super) fn expect_eviction(&mut self, site: Option<Site>, reason: &str, gap: Duration) {
        self.watch(ms(5000)).expect_at_most(ms(1500), gap);
        let Status { mode, slow_site, grant, .. } = self.status(W);
        let evicted = self.holder().map(Site::other);
        check!(
            evicted.is_some() && site.is_none_or(|it| evicted == Some(it)),
            "{grant:?} has the grant"
        );
        check!(
            mode == Mode::Degraded && slow_site.is_some(),
            "{mode:?}, and {slow_site:?} is slow"
        );
        check!(self.grant(W).number == 1, "the slow site has come back in between");
        self.expect_reason(W, reason);
    }

    fn expect_nothing_removed(&mut self, span: Duration) -> Watched {
        let (grant, count) = (self.grant(W).number, self.trace.coverage.of(Seen::RetryDraining));
        let seen = self.watch(span);
        check!(seen.elections == 0, "there has been an election: {seen:?}");
        check!(self.grant(W).number == grant, "a site has been evicted");
        let is_refusing = self.trace.coverage.of(Seen::RetryDraining) > count;
        check!(!is_refusing && self.sidelined().is_empty(), "a node has been sidelined");
        seen
    }

    /// Reads at every data node in turn for this long. As the clients do, it leaves a node that has
    /// answered `retry` or is silent, and tries another.
    fn watch(&mut self, span: Duration) -> Watched {
        let (began, elections) = (self.now, self.trace.coverage.of(Seen::Election));
        let is_shunned = |node| self.replicator(node).is_draining();
        let mut gateways: Vec<_> =
            (DATA & self.running()).iter().map(|it| (it, is_shunned(it))).collect();
        let (mut readers, mut open) = (Vec::<Reader>::new(), 0);
        while self.now < began + span || open < readers.len() && self.now < began + span + ms(3000)
        {
            if self.now < began + span && self.now >= began + READ_EVERY * readers.len() as u32 {
                readers.push(Reader { due: self.now, calls: Vec::new(), answered: None });
            }
            for reader in readers[open..].iter_mut().filter(|it| it.answered.is_none()) {
                if reader.calls.iter().any(|&call| self.is_answered(call)) {
                    reader.answered = Some(self.now);
                    continue;
                }
                if let Some(sent) = reader.calls.last().map(|it| &self.clients.calls[it.0 as usize])
                {
                    if !matches!(sent.reply, Some((_, Reply::Retry(_))))
                        && self.now < sent.at + ms(200)
                    {
                        continue;
                    }
                    let shunned = gateways.iter_mut().filter(|it| it.0 == sent.node);
                    shunned.for_each(|it| it.1 = true);
                }
                gateways.rotate_left(1);
                let next = gateways.iter().min_by_key(|it| it.1).expect("one runs").0;
                reader.calls.push(self.read(next.into()));
            }
            open += readers[open..].iter().take_while(|it| it.answered.is_some()).count();
            self.run(us(500));
        }
        let answered = |it: &Reader| it.answered.unwrap_or(self.now);
        let is_slow = |tenth: &&[Reader]| {
            20 * tenth.iter().filter(|it| answered(it) >= it.due + TARGET).count() > tenth.len()
        };
        let mut answers: Vec<_> = readers.iter().map(answered).chain([began]).collect();
        answers.sort_unstable();
        let per_tenth = ms(100).div_duration_f64(READ_EVERY) as usize;
        let seen = Watched {
            slow: ms(100) * readers.chunks(per_tenth).filter(is_slow).count() as u32,
            gap: answers.windows(2).map(|it| it[1] - it[0]).max().unwrap_or_default(),
            slowest: readers.iter().map(|it| answered(it) - it.due).max().unwrap_or_default(),
            elections: self.trace.coverage.of(Seen::Election) - elections,
        };
        say!(self, Events, "{seen:?}");
        seen
    }
}
