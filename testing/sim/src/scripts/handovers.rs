//! Scripts in which the site that holds the grant is lost, and the other takes over with the witness's entries, or
//! must not.
//!
//! The checks of every run see to it that the new leader has each committed entry, and that each answer was in both
//! sites or at the witness.

use replication::simulation::Message;
use replication::{Protection, Site};
use service::{Call, Caller, Reply};

use super::degraded::{cut_off_site_b, lose_site_b};
use super::helpers::{P0, append};
use super::scripts;
use crate::clients::Sent;
use crate::clock::ms;
use crate::disk::Task;
use crate::failure::check;
use crate::faults::{BadDisk, FOR_EVER};
use crate::invariants::group;
use crate::network::Envelope;
use crate::nodes::*;
use crate::world::World;

scripts![
    holder_is_destroyed_just_after_it_gets_the_grant,
    holder_is_destroyed_while_the_voters_shrink,
    holder_whose_learner_lags_is_destroyed_as_the_voters_shrink: ProductionRoles,
    holder_is_destroyed_after_a_long_cut,
    holder_is_destroyed_while_its_heir_is_far_behind,
    holder_is_destroyed_after_it_has_lost_its_leader,
    holder_is_destroyed_and_its_heir_lacks_a_machine,
    holder_is_destroyed_while_the_other_site_catches_up,
    holder_is_destroyed_while_the_other_site_copies_checkpoints,
    holder_is_destroyed_while_the_voters_grow,
    holder_is_destroyed_when_one_partition_has_closed_the_grant: RotatingRoles,
    site_that_slowness_has_left_alone_is_destroyed,
    grant_is_handed_to_and_fro_during_one_cut,
    holder_that_was_cut_off_answers_nothing_and_rejoins,
    heir_whose_clock_is_slow_answers_nothing_that_it_learns_through_the_witness,
    holder_returns_as_the_grant_is_handed_over,
    holder_keeps_the_grant_while_its_heir_lacks_entries,
    new_holder_is_sent_the_end_of_its_inheritance,
    heir_has_entries_of_a_deposed_leader, heir_that_lacks_entries_campaigns, lone_site_replaces_a_dead_witness,
    witness_restarts_before_the_holder_is_destroyed,
    witness_loses_its_disk_before_the_holder_is_destroyed,
    witness_loses_an_entry_before_the_holder_is_destroyed,
    witness_restarts_on_any_disk_after_the_holder_is_lost,
    witness_forgets_a_handover_and_meets_the_former_holder,
    witness_restarts_as_the_heir_dies,
    witness_restarts_before_the_heir_is_elected,
    holder_is_lost_while_the_other_site_is_down,
    status_promises_no_handover_to_a_site_whose_machines_reach_only_the_witness,
    only_the_witness_has_the_last_entries_after_a_power_loss,
    only_the_witness_has_the_last_entries_of_a_dead_leader,
    lone_site_goes_back_beside_a_witness_that_has_missed_everything,
    lone_site_commits_in_one_round_trip_to_the_witness: ProductionRoles,
    lone_site_that_is_overloaded_answers_some_calls_in_time: ProductionRoles,
];

impl World<'_> {
    pub(super) fn protection(&self) -> Protection {
        self.replicator(W.id()).overview().protection.expect("a site holds the grant")
    }

    /// Destroys the site that holds the grant, and expects the other to serve by itself.
    pub(super) fn expect_handover(&mut self) {
        let holder = self.holder().expect("a site holds the grant");
        self.kill(Nodes::of_site(holder));
        self.expect_service();
        check!(self.holder() == Some(holder.other()), "site {holder} still holds the grant");
    }
}

/// Keeps the witness's entries from those who ask for them.
pub(super) fn is_pulled_from_witness(packet: &Envelope) -> bool {
    matches!(packet.raft_message(), Some(Message::PulledSealed { .. }))
}

/// As in production, a log keeps what an absent site has missed in minutes, and the witness can be sent that again.
pub(super) fn keep_long_logs(world: &mut World) {
    world.setup.tuning.replication.retain_absent_bytes = 1 << 20;
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.wait_about_a_second();
}

/// Either site may get the grant.
fn cut_the_link(world: &mut World) -> Nodes {
    let loser = world.rng.pick(&[A, B]);
    world.cut(loser, ALL - loser);
    world.reach("a site holds the grant", |world| world.holder().is_some());
    world.reconnect(loser, W);
    (DATA - loser) & world.setup.nodes
}

fn holder_is_destroyed_just_after_it_gets_the_grant(world: &mut World) {
    world.cut(A, B);
    world.reach("a site holds the grant", |world| world.holder().is_some());
    world.wait(0..=150);
    world.expect_handover();
}

fn holder_is_destroyed_while_the_voters_shrink(world: &mut World) {
    world.cut(A, B);
    world.reach("the old and the new voters both count", |world| world.p0_replica(A1).joint);
    world.wait(0..=12);
    world.expect_handover();
}

/// The holder's first entries need its learner, and the one that names the heir must still come before the shrink.
fn holder_whose_learner_lags_is_destroyed_as_the_voters_shrink(world: &mut World) {
    world.slow_disk(A3.id(), ms(200));
    world.wait(0..=150);
    world.cut(A, B);
    world.reach("the voters have shrunk", |world| {
        world.p0_replica(A1).voters.iter().all(|&voter| !B.has(voter))
    });
    world.expect_handover();
}

/// The other site follows through the witness, which therefore keeps next to nothing.
fn holder_is_destroyed_after_a_long_cut(world: &mut World) {
    let holder = cut_the_link(world);
    world.expect_voters(holder);
    world.setup.request_gap = ms(5);
    world.wait(4000..=5000);
    for partition in world.partitions() {
        let lag = world.invariants.reference(partition).last_index()
            - world
                .replica((DATA - holder).iter().next().expect("a site"), partition)
                .map_or(0, |it| it.committed);
        check!(lag < 50, "p{}: the other site is {lag} entries behind", partition.0);
    }
    let Protection { is_protected, has_heir, .. } = world.protection();
    check!(is_protected && has_heir, "the status says {:?}", world.protection());
    world.expect_handover();
}

fn holder_is_destroyed_while_its_heir_is_far_behind(world: &mut World) {
    world.hold(is_pulled_from_witness);
    cut_off_site_b(world);
    world.setup.request_gap = ms(5);
    world.wait(3000..=4000);
    world.kill(A);
    world.network.hold = None;
    world.expect_service();
}

fn holder_is_destroyed_after_it_has_lost_its_leader(world: &mut World) {
    cut_off_site_b(world);
    world.kill(A1);
    world.expect_service_at(A);
    world.expect_handover();
}

fn holder_is_destroyed_and_its_heir_lacks_a_machine(world: &mut World) {
    cut_off_site_b(world);
    let machine = world.rng.pick(&[B1, B2, B3]);
    world.kill(machine);
    world.wait(0..=300);
    world.expect_handover();
}

/// Site B has been down, and gets none of what it has missed from site A.
fn holder_is_destroyed_while_the_other_site_catches_up(world: &mut World) {
    lose_site_b(world);
    world.wait(1000..=1500);
    world.hold(|packet| append(packet, A, B));
    world.start(B);
    world.reach("site B is the heir", |world| world.protection().has_heir);
    world.wait(30..=60);
    world.expect_handover();
}

/// The witness has all that site B lacks. That site must not wait for the copies that have begun, which end only with
/// their connections' timeouts.
fn holder_is_destroyed_while_the_other_site_copies_checkpoints(world: &mut World) {
    world.setup.tuning.replication.replay_bytes_max = 8000;
    keep_long_logs(world);
    lose_site_b(world);
    world.wait(2000..=2500);
    // Without b3, the site needs the machine whose copy hangs.
    let returning = world.rng.pick(&[B, B - B3]);
    world.start(returning);
    let copying = |world: &World| {
        let is_across = |task: &Task| matches!(task, Task::Fetch { from, .. } if A.has(*from));
        (B & world.setup.nodes).those(|node| world.machine(node).disk.any(is_across))
    };
    world.reach("a copy crosses the link", |world| !copying(world).is_empty());
    if world.rng.percent(50) {
        world.wait(0..=60);
    }
    let ends = world.now + ms(6000);
    copying(world).iter().for_each(|node| world.machine_mut(node).disk.end_fetch_at(ends));
    world.reach("site B is the heir", |world| world.protection().has_heir);
    world.wait(30..=60);
    world.expect_handover();
}

fn holder_is_destroyed_while_the_voters_grow(world: &mut World) {
    cut_off_site_b(world);
    world.repair_links();
    world.reach("site B begins to vote again", |world| world.p0_replica(A1).joint);
    world.wait(0..=12);
    world.kill(A);
    world.expect_service();
}

fn holder_is_destroyed_when_one_partition_has_closed_the_grant(world: &mut World) {
    cut_off_site_b(world);
    world.repair_links();
    world.hold(|packet| packet.goes(A, B) && packet.partition() == Some(super::helpers::P2));
    world.reach("one partition has closed the grant", |world| world.p0_replica(A1).closed == 1);
    world.expect_handover();
}

/// Site B runs throughout, and is only too slow to be waited for.
fn site_that_slowness_has_left_alone_is_destroyed(world: &mut World) {
    world.impair(A, B, world.queue(ms(600), ms(100)));
    world.expect_voters(A);
    world.pay_until_settled(A1);
    world.cut(A, B);
    world.kill(A);
    world.wait_about_a_second();
    world.repair_links();
    world.expect_service();
}

/// Each holder in turn loses its link to the witness, and comes back as the heir.
fn grant_is_handed_to_and_fro_during_one_cut(world: &mut World) {
    let mut holder = cut_the_link(world);
    for _ in 0..4 {
        world.expect_voters(holder);
        world.reach("the other site is the heir", |world| world.protection().has_heir);
        world.wait(30..=200);
        world.cut(holder, W);
        world.expect_service_at(DATA - holder);
        world.reconnect(holder, W);
        holder = (DATA - holder) & world.setup.nodes;
    }
}

/// Site A logs transfers that the witness never gets, and site B puts others in their place.
fn holder_that_was_cut_off_answers_nothing_and_rejoins(world: &mut World) {
    cut_off_site_b(world);
    world.cut(A, W);
    let mut calls = Vec::new();
    for _ in 0..3 {
        calls.extend([A1, A2, A3].into_iter().flat_map(|at| [world.pay(at), world.read(at)]));
        world.wait(20..=30);
    }
    world.expect_service_at(B);
    world.pay_until_settled(B1);
    calls.extend([A1, A2, A3].map(|at| world.read(at)));
    world.expect_refusal_at(A);
    world.reconnect(A, W);
    world.expect_refusal_at(A);
    check!(!calls.into_iter().any(|call| world.is_answered(call)), "site A has answered");
    world.repair_links();
    world.expect("both sites vote again", |world| world.holder().is_none());
    world.expect_service_at(A);
}

/// b3 takes seconds to notice the cut, so it accepts a call, and holds it until its replica has the outcome.
fn heir_whose_clock_is_slow_answers_nothing_that_it_learns_through_the_witness(world: &mut World) {
    world.set_clock_rate(B3.id(), 5);
    world.cut(A, B);
    world.expect_voters(A);
    let transfer = Call::Transfer(world.clients.workload.probe_transfer(P0));
    let at_heir = world.call(B3.id(), Caller::Operator, transfer.clone());
    world.wait(30..=40);
    let reply = world.reply_to(A1, transfer);
    world.require("site A decides the transfer", matches!(reply, Reply::Decided { .. }));
    world.wait(2000..=2100);
    check!(!world.is_answered(at_heir), "b3 has answered {:?}", world.clients.reply(at_heir));
}

/// Its leaders still lead then, and every replica is in their reach.
fn holder_returns_as_the_grant_is_handed_over(world: &mut World) {
    cut_off_site_b(world);
    world.cut(A, W);
    world.reach("site B gets the grant", |world| world.grant(W).holder() == Some(Site::B));
    world.wait(0..=30);
    world.repair_links();
    world.expect_service();
}

/// A grant that site B could not use would shut out the only site that can serve.
fn holder_keeps_the_grant_while_its_heir_lacks_entries(world: &mut World) {
    cut_off_site_b(world);
    world.hold(is_pulled_from_witness);
    world.pay_until_settled(A1);
    world.cut(A, W);
    world.expect_refusal_at(B);
    world.reconnect(A, W);
    world.expect_service_at(A);
}

/// Site A ends the inheritance, and that entry reaches site B only after the witness has handed the grant over.
fn new_holder_is_sent_the_end_of_its_inheritance(world: &mut World) {
    cut_off_site_b(world);
    world.reach("site B is the heir", |world| world.protection().has_heir);
    world.hold(|packet| append(packet, A, W));
    world.cut(B, W);
    world.wait(600..=700);
    world.cut(A, W);
    world.reconnect(B, W);
    world.reach("site B gets the grant", |world| world.grant(W).holder() == Some(Site::B));
    world.cut(B, W);
    world.network.hold_in_flight(|packet| packet.goes(W, B));
    world.wait(1..=5);
    world.reconnect(A, B);
    world.reach("site B has the entry", |world| {
        let last = world.p0_replica(A1).last;
        [B1, B2, B3].into_iter().all(|node| world.p0_replica(node).last == last)
    });
    world.repair_links();
    world.expect_service();
}

/// Its own three votes must not be enough.
fn heir_that_lacks_entries_campaigns(world: &mut World) {
    cut_off_site_b(world);
    world.reach("site B could take over", |world| world.p0_replica(B1).own_voters.len() == 3);
    world.hold(is_pulled_from_witness);
    world.pay_until_settled(A1);
    for node in [B1, B2, B3] {
        world.campaign(node, P0);
        world.wait(100..=120);
    }
    world.expect_refusal_at(B);
}

/// Site B's return has put entries into the logs that wait for the dead witness.
fn lone_site_replaces_a_dead_witness(world: &mut World) {
    lose_site_b(world);
    world.kill(W);
    world.wait(300..=400);
    world.start(B);
    world.expect_refusal_in_isolation_at(A);
    super::machines::replace(world, W);

    world.expect_service();
}

/// b1 leads as the link is cut, and goes on logging for a moment.
fn heir_has_entries_of_a_deposed_leader(world: &mut World) {
    world.drain(A);
    world.reach("b1 leads", |world| world.leader(P0) == Some(B1.id()));
    world.clear_maintenance();
    world.wait(30..=40);
    world.cut(A, B);
    world.pay(B1);
    world.expect_voters(A);
    world.pay_until_settled(A1);
    world.expect_handover();
}

fn witness_restarts_before_the_holder_is_destroyed(world: &mut World) {
    cut_off_site_b(world);
    world.restart(W);
    world.expect_service_at(A);
    world.expect_handover();
}

/// Site B has none of the entries, so site A must send them all again.
fn witness_loses_its_disk_before_the_holder_is_destroyed(world: &mut World) {
    world.hold(is_pulled_from_witness);
    cut_off_site_b(world);
    world.back_up();
    world.pay_until_settled(A1);
    world.restart_on_bad_disk(W);
    world.expect_service_at(A);
    world.kill(A);
    world.network.hold = None;
    world.expect_service();
}

/// The witness finds out only when site B asks for the entry.
fn witness_loses_an_entry_before_the_holder_is_destroyed(world: &mut World) {
    keep_long_logs(world);
    world.hold(is_pulled_from_witness);
    cut_off_site_b(world);
    world.wait(200..=300);
    let index = world.disk(W).last_index(group(P0)) - 1;
    world.require("site B lacks the entry", world.p0_replica(B1).last.index < index);
    world.swap_disk(W.id(), BadDisk::DamagedEntryAt(P0, index));
    world.start(W);
    world.network.hold = None;
    world.expect("the witness has found the damage", |world| {
        world.grant(W).holder().is_some()
            && world.view(W.id()).has_caught_up()
            && !world.protection().is_protected
    });
    world.expect("site B has the entry", |world| world.p0_replica(B1).committed >= index);
    world.expect_handover();
}

/// Even its own disk might be one from before site A's last answers.
fn witness_restarts_on_any_disk_after_the_holder_is_lost(world: &mut World) {
    cut_off_site_b(world);
    world.back_up();
    world.hold(is_pulled_from_witness);
    world.pay_until_settled(A1);
    world.cut(A, W);
    world.kill(W);
    world.network.hold = None;
    match world.rng.percent(30) {
        true => world.start(W),
        false => world.restart_on_bad_disk(W),
    }
    world.wait_about_a_second();
    world.expect_refusal_at(B);
    world.expect_reason(B1, "site b cannot take over: the witness has restarted");
    world.reconnect(A, W);
    world.expect_service_at(A);
}

fn witness_restarts_as_the_heir_dies(world: &mut World) {
    cut_off_site_b(world);
    world.wait(100..=200);
    world.kill(B | W);
    world.start(W);
    world.expect_refusal_at(A);
    world.expect_reason(A1, "b1, b2, b3 to report to the witness");
    world.expect_reason(A1, "`meridian vouch witness`");
    world.vouch(W);
    world.expect_service_at(A);
}

/// To site A and the witness, it looks as if the witness had merely been down.
fn witness_forgets_a_handover_and_meets_the_former_holder(world: &mut World) {
    cut_off_site_b(world);
    world.stop_load();
    world.wait(100..=200);
    world.cut(A, W);
    world.wait(20..=30);
    world.back_up();
    world.pay_until_settled(B1);
    world.cut(B, W);
    world.restart_on_bad_disk(W);
    world.reconnect(A, W);
    world.wait_about_a_second();
    world.expect_refusal_at(A);
    world.reconnect(B, W);
    world.expect_service_at(B);
}

/// The witness's new vote floor is in entries that only site A has, so the grant must go back.
fn witness_restarts_before_the_heir_is_elected(world: &mut World) {
    cut_off_site_b(world);
    world.hold(|packet| matches!(packet.raft_message(), Some(Message::RequestVote { .. })));
    world.cut(A, W);
    world.pay(A1);
    world.reach("site B holds the grant", |world| world.holder() == Some(Site::B));
    world.reconnect(A, W);
    world.reach("site A knows that", |world| world.grant(A1).holder() == Some(Site::B));
    world.wait(50..=60);
    world.restart(W);
    world.network.hold = None;
    world.expect("the grant goes back", |world| world.holder() == Some(Site::A));
    world.expect_service_at(A);
}

/// Site B was no heir, so a restarted witness could have let site A go on without hearing from it.
fn holder_is_lost_while_the_other_site_is_down(world: &mut World) {
    world.cut(B, A | W);
    world.expect_voters(A);
    world.pay_until_settled(A1);
    world.kill(A);
    world.reconnect(B, W);
    world.wait_about_a_second();
    world.expect_refusal_at(B);
    world.expect_reason(B1, "site b cannot take over: it was not the heir");
    let (committed, last) =
        (world.invariants.reference(P0).last_index(), world.p0_replica(B1).last);
    check!(last.index + 2 >= committed, "site B has pulled only {last:?} of {committed} entries");
}

fn get_the_witness_ahead_of_site_a(world: &mut World) {
    world.pay(A1);
    world.reach("only the witness has stored an entry", |world| {
        let is_behind = |node: Nodes| world.p0_replica(node).durable < world.p0_replica(W).durable;
        [A1, A2, A3].into_iter().all(is_behind)
    });
}

fn only_the_witness_has_the_last_entries_after_a_power_loss(world: &mut World) {
    lose_site_b(world);
    [A1, A2, A3].into_iter().for_each(|node| world.slow_disk(node.id(), ms(50)));
    get_the_witness_ahead_of_site_a(world);
    world.kill(A);
    world.heal_but_for(B);
    world.expect_service();
}

fn only_the_witness_has_the_last_entries_of_a_dead_leader(world: &mut World) {
    lose_site_b(world);
    world.hang_disk(A1.id(), FOR_EVER);
    world.hold(|packet| append(packet, A1, A));
    get_the_witness_ahead_of_site_a(world);
    world.kill(A1);
    world.expect_service();
}

/// To site A and the witness, this is a power loss of the only site, after which it must serve. So site A must have
/// answered nothing that the witness has missed, although all of site B was in contact.
fn lone_site_goes_back_beside_a_witness_that_has_missed_everything(world: &mut World) {
    lose_site_b(world);
    world.stop_load();
    world.wait(300..=320);
    world.cut(DATA, W);
    world.wait(100..=120);
    world.back_up();
    world.start(B);
    world.expect_refusal_in_isolation_at(A);
    world.cut(A, B);
    (A & world.setup.nodes).iter().for_each(|node| world.swap_disk(node, BadDisk::Old));
    world.wait(200..=300);
    world.reconnect(A, W);
    world.start(A);
    world.expect_service_at(A);
}

/// The local disks are as slow as the way to the witness and back, so a serial path would take twice as long.
fn lone_site_commits_in_one_round_trip_to_the_witness(world: &mut World) {
    cut_off_site_b(world);
    world.stop_load();
    [A1, A2, A3].into_iter().for_each(|node| world.slow_disk(node.id(), ms(10)));
    for _ in 0..10 {
        world.wait(100..=120);
        let (durable, call) = (world.p0_replica(A1).durable, world.pay(A1));
        world.reach("the witness has the entry", |world| world.p0_replica(W).last > durable);
        let stored = [A1, A2, A3].map(|node| world.p0_replica(node).durable);
        world.expect("the transfer is answered", |world| world.is_answered(call));
        if stored.iter().all(|&it| it == durable) {
            return;
        }
    }
    check!(false, "the witness never gets an entry before site A has stored it");
}

/// With tiny entries and a distant witness, the leaders log fewer calls than the gateways admit.
fn lone_site_that_is_overloaded_answers_some_calls_in_time(world: &mut World) {
    let tuning = &mut world.setup.tuning;
    (tuning.call_deadline, tuning.resend_after, tuning.calls_max) = (ms(250), ms(25), 6);
    (tuning.bounds.full_entry_weight, tuning.bounds.threaded_weight) = (1, 1);
    tuning.bounds.unstable_epochs = 4;
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.network.to_witness = ms(25);
    lose_site_b(world);
    world.setup.request_gap = ms(3);
    world.wait(3000..=3100);
    let first = world.clients.calls.len();
    world.wait(3000..=3100);
    let is_decided =
        |sent: &&Sent| matches!(sent.reply, Some((_, Reply::Decided { replayed: false, .. })));
    let decided = world.clients.calls[first..].iter().filter(is_decided).count();
    check!(decided >= 12, "only {decided} new transfers are answered");
}

fn status_promises_no_handover_to_a_site_whose_machines_reach_only_the_witness(world: &mut World) {
    let is_promised = |world: &World| {
        ((A | W) & world.setup.nodes)
            .iter()
            .filter_map(|node| world.node(node))
            .map(|node| node.status().protection.is_some_and(|it| it.automatic_handover))
            .collect::<Vec<_>>()
    };
    cut_off_site_b(world);
    world.reach("a handover is promised", |world| !is_promised(world).contains(&false));
    world.cut(B1, B2 | B3);
    world.cut(B2, B3);
    world.wait_about_a_second();
    check!(!is_promised(world).contains(&true), "a handover is promised to a site that is split");
    check!(world.protection().is_protected, "the status says {:?}", world.protection());
    world.reconnect(B2, B3);
    world.expect("a handover is promised again", |world| !is_promised(world).contains(&false));
    world.expect_handover();
}
