//! Scripts that each reproduce one race, by holding chosen packets back. Random faults seldom find
//! these races. Each is the reason for a safety rule, and fails without that rule.

use replication::simulation::PacketKind;

use super::degraded::lose_site_b;
use super::helpers::{P0, append, raft};
use super::scripts;
use crate::clock::{ms, us};
use crate::faults::{BadDisk, FOR_EVER};
use crate::invariants::{group, voters};
use crate::network::Envelope;
use crate::nodes::*;
use crate::world::World;

scripts![
    each_site_asks_the_witness_for_its_vote_in_one_term,
    learner_holds_the_only_full_log,
    learner_wins_with_a_forgotten_vote,
    learner_commits_with_a_forgotten_acknowledgement,
    voter_that_lost_an_entry_is_asked_to_vote,
    acknowledgement_is_forgotten_before_the_commit,
    acknowledgement_of_an_old_incarnation_arrives_late,
    two_voters_forget_acknowledgements_that_the_leader_has,
    two_voters_forget_acknowledgements_that_arrive_late,
    voter_and_candidate_forget_an_election,
    only_the_witness_tells_a_candidate_that_a_late_vote_is_forgotten,
    read_at_a_leader_that_slept,
    read_at_the_losing_site,
    read_confirmed_by_a_witness_that_forgot,
];

fn last_on_disk(world: &World, node: Nodes) -> u64 {
    world.disk(node).last_index(group(P0))
}

/// Restarts a2 on a bad disk, without a3 noticing. a2 finishes restart recovery by polling all the
/// voters, which does not involve the learner a3.
fn roll_back_a2(world: &mut World) {
    world.cut(A2, A3);
    world.restart_on_bad_disk(A2);
    world.reach("a2 has finished restart recovery", |world| world.p0_replica(A2).admitted);
}

/// Each site has two votes of the five, so the witness decides. Both ask it before it has answered
/// either.
fn each_site_asks_the_witness_for_its_vote_in_one_term(world: &mut World) {
    world.quiesce();
    world.hold(|packet| raft(packet, A, B) || raft(packet, B, A));
    world.campaign(A2, P0);
    world.campaign(B1, P0);
    world.reach("both are candidates", |world| {
        world.p0_replica(A2).candidate && world.p0_replica(B1).candidate
    });
    world.wait(50..=100);
    world.resume();
}

/// a1, the learner a3 and the witness commit an entry, and then a1 loses its disk.
fn learner_holds_the_only_full_log(world: &mut World) {
    lose_site_b(world);
    world.cut(A3, ALL);
    world.expect_voters(A1 | A2 | W);
    world.wait(50..=100);
    world.cut(A2, ALL);
    world.wait(250..=300);
    let before = world.p0_replica(A1).committed;
    world.pay(A1);
    world.reconnect(ALL - A2, ALL - A2);
    world.reach("a1 commits with a3, which does not vote", |world| {
        world.p0_replica(A1).committed > before && !voters(&world.p0_replica(A3)).has(A3.id())
    });
    world.swap_disk(A1.id(), BadDisk::Empty);
    world.start(A1);
    world.resume();
}

/// a3 has a2's vote. a2 forgets it and helps another leader, and then a3's other votes arrive.
fn learner_wins_with_a_forgotten_vote(world: &mut World) {
    world.quiesce();
    world.hold(|packet| raft(packet, A1, A3));
    world.campaign(A3, P0);
    world.reach("a3 is a candidate", |world| world.p0_replica(A3).candidate);
    world.hold(|packet| raft(packet, A3, ALL - A2) || raft(packet, A1, ALL));
    world.reach("a2 votes for a3", |world| world.p0_replica(A2).vote == Some(A3.id()));
    world.wait(2..=3);
    world.hold(|packet| raft(packet, A3, ALL) || raft(packet, A1 | A2 | B1, A3 | B2 | W));
    roll_back_a2(world);
    world.wait(40..=50);
    if world.rng.percent(50) {
        world.campaign(B1, P0);
    }
    world.wait(10..=20);
    world.release(|packet| packet.goes(A3, B2 | W));
    world.wait(200..=300);
    world.resume();
}

/// a3 leads, and has a2's acknowledgement. a2 forgets the entry, and then the other
/// acknowledgements arrive.
fn learner_commits_with_a_forgotten_acknowledgement(world: &mut World) {
    world.quiesce();
    let timeout_now = |packet: &Envelope| packet.kind() == Some(PacketKind::TimeoutNow);
    world.hold(move |packet| {
        append(packet, A3, ALL - A2) || raft(packet, A1, A3) || timeout_now(packet)
    });
    world.campaign(A3, P0);
    world.reach("a3 leads", |world| world.p0_replica(A3).leads);
    world.reach("a2 has its entry", |world| {
        world.p0_replica(A2).durable == world.p0_replica(A3).last
    });
    world.wait(1..=100);
    roll_back_a2(world);
    world.require("a3 still leads", world.p0_replica(A3).leads);
    world.hold(|packet| raft(packet, A3, ALL) || raft(packet, B1 | B2, A1 | A2 | W));
    world.release(|packet| append(packet, A3, B1 | B2));
    world.wait(5..=50);
    world.campaign(A1, P0);
    world.wait(200..=300);
    world.resume();
}

/// a2, b2 and the witness are a majority, and with the learners a wide quorum. None of them has a transfer
/// that a2 and b2 once acknowledged.
fn voter_that_lost_an_entry_is_asked_to_vote(world: &mut World) {
    world.quiesce();
    world.hold(|packet| raft(packet, A1, ALL - A2 - B1 - B2) || append(packet, ALL, A3 | B3));
    world.pay_until_settled(A1);
    world.hold(|packet| raft(packet, A1 | B1, ALL));
    world.restart_on_bad_disk(A2 | B2);
    world.reach("both have finished restart recovery", |world| {
        world.p0_replica(A2).admitted && world.p0_replica(B2).admitted
    });
    world.require(
        "b2 lacks the transfer",
        world.p0_replica(B2).last.index < world.p0_replica(A1).committed,
    );
    elect_b2_if_it_may(world);
}

fn acknowledgement_is_forgotten_before_the_commit(world: &mut World) {
    a2_acknowledges_and_forgets(world, |packet| raft(packet, A1, ALL - A2));
    elect_b2_if_it_may(world);
}

/// The acknowledgement arrives after the leader has met a2's new incarnation.
fn acknowledgement_of_an_old_incarnation_arrives_late(world: &mut World) {
    a2_acknowledges_and_forgets(world, |packet| raft(packet, A1, ALL - A2) || packet.goes(A2, A1));
    // The heartbeats are released first, because a packet counts only after a heartbeat from the
    // same incarnation.
    world.release(|packet| packet.goes(A2, A1) && packet.kind() == Some(PacketKind::Heartbeat));
    world.run(us(10));
    let late = world.release(|packet| packet.goes(A2, A1));
    world.require("the old incarnation's packets were held", late > 0);
    elect_b2_if_it_may(world);
}

/// a2 acknowledges an entry and then loses it. The leader's disk hangs, so a2 does not learn of the
/// entry when it polls the voters. Afterwards only a1 and b1 have the entry.
fn a2_acknowledges_and_forgets(world: &mut World, hold: fn(&Envelope) -> bool) {
    world.quiesce();
    let before = last_on_disk(world, A1);
    world.hang_disk(A1.id(), FOR_EVER);
    world.hold(hold);
    world.pay(B1);
    world.reach("a2 has the entry", |world| last_on_disk(world, A2) > before);
    world.wait(20..=25);
    // If a1 first heard of the new incarnation from another node, `Rule::CompareIncarnations` would
    // discard the old incarnation's answers. That would hide the absence of the rules that these
    // scripts test.
    world.hold(|packet| raft(packet, A1, ALL) || packet.goes(ALL - A2, A1));
    world.restart_on_bad_disk(A2);
    world.reach("a2 has finished restart recovery", |world| world.p0_replica(A2).admitted);
    world.hold(|packet| raft(packet, A1, ALL));
    world.release(|packet| packet.goes(ALL - A2, A1));
    world.require("its vote floor is below the entry", world.p0_replica(A2).floor.index == before);
    world.hang_disk(A1.id(), ms(0));
    world.release(|packet| packet.goes(A1, B1));
    world.reach("a1 and b1 have the entry", |world| {
        last_on_disk(world, A1).min(last_on_disk(world, B1)) > before
    });
    world.wait(5..=10);
}

fn two_voters_forget_acknowledgements_that_the_leader_has(world: &mut World) {
    two_voters_acknowledge_and_forget(world, false);
}

fn two_voters_forget_acknowledgements_that_arrive_late(world: &mut World) {
    two_voters_acknowledge_and_forget(world, true);
}

/// a2 and b1 acknowledge a transfer and then lose it. b2 answers their new incarnations' polls, and
/// only then acknowledges the transfer. The leader's own disk hangs, so it has three
/// acknowledgements of an entry that neither poll found.
fn two_voters_acknowledge_and_forget(world: &mut World, are_late: bool) {
    let pair = A2 | B1;
    world.quiesce();
    let before = last_on_disk(world, A1);
    world.hang_disk(A1.id(), FOR_EVER);
    world.hold(move |packet| raft(packet, A1, ALL - pair) || are_late && raft(packet, pair, A1));
    world.pay(B3);
    world.reach("a2 and b1 have the entry", |world| {
        last_on_disk(world, A2).min(last_on_disk(world, B1)) > before
    });
    world.wait(5..=6);

    // In half of the runs, b2's acknowledgement is the only packet that the leader receives from a
    // node that knows the new incarnations.
    let muffled = if world.rng.percent(50) { ALL } else { pair };
    let hides_restarts = move |packet: &Envelope| {
        raft(packet, A1, ALL)
            || packet.goes(muffled, A1) && packet.kind() == Some(PacketKind::Heartbeat)
    };
    world.hold(hides_restarts);
    world.restart_on_bad_disk(pair);
    world.wait(60..=70);
    world.hold(move |packet| hides_restarts(packet) || packet.goes(B2, pair));
    world.release(|packet| append(packet, A1, B2));
    world.wait(8..=10);
    world.require("b2 has the entry", last_on_disk(world, B2) > before);
    let late = world.release(|packet| raft(packet, pair, A1));
    world.require(
        "the old incarnations' acknowledgements arrive as planned",
        (late > 0) == are_late,
    );
    world.wait(1..=2);

    world.hold(move |packet| raft(packet, A1 | B2, ALL) || packet.goes(B2, pair));
    world.reach("both have finished restart recovery", |world| {
        world.p0_replica(A2).admitted && world.p0_replica(B1).admitted
    });
    let floor = world.p0_replica(A2).floor.max(world.p0_replica(B1).floor);
    world.require(
        "a1 leads, and their vote floors are below the entry",
        world.p0_replica(A1).leads && floor.index <= before,
    );
    world.hang_disk(A1.id(), ms(0));
    world.wait(20..=30);
    world.cut(A1 | B2, ALL);
    world.wait(1500..=1600);
    world.resume();
}

fn voter_and_candidate_forget_an_election(world: &mut World) {
    a2_and_b1_forget_an_election(world, false);
}

fn only_the_witness_tells_a_candidate_that_a_late_vote_is_forgotten(world: &mut World) {
    a2_and_b1_forget_an_election(world, true);
}

/// a2 votes for b1 and forgets it. The witness answers the poll of a2's new incarnation, and only
/// then votes for b1 too. b1 then loses its own disk, so a2 never learns of that term, and could
/// vote in it again. If a2's vote is late, b1 hears nothing else from any data node.
fn a2_and_b1_forget_an_election(world: &mut World, is_late: bool) {
    world.quiesce();
    world.campaign(B1, P0);
    world.reach("b1 is a candidate", |world| world.p0_replica(B1).candidate);
    let term = world.p0_replica(B1).term;
    let muffles = move |packet: &Envelope| is_late && packet.goes(DATA, B1);
    world.hold(move |packet| {
        raft(packet, B1, ALL - A2) || raft(packet, A1, ALL - B2) || muffles(packet)
    });
    world.reach("a2 votes for b1", |world| world.p0_replica(A2).vote == Some(B1.id()));
    world.wait(3..=4);

    let hides_the_term = move |packet: &Envelope| {
        raft(packet, B1, ALL) || raft(packet, A1, ALL - B2) || muffles(packet)
    };
    world.hold(move |packet| hides_the_term(packet) || packet.goes(A2 | B1, A2 | B1));
    world.restart_on_bad_disk(A2);
    world.wait(45..=50);
    world.hold(move |packet| {
        hides_the_term(packet) || packet.goes(A2 | B1 | W, A2 | B1) && !raft(packet, W, B1)
    });
    if is_late {
        world.release(|packet| raft(packet, A2, B1));
    }
    world.release(|packet| raft(packet, B1, W));
    world.wait(12..=13);
    world.require("the witness votes for b1", world.p0_replica(W).vote == Some(B1.id()));

    world.hold(move |packet| {
        raft(packet, B1, ALL) || raft(packet, A1, ALL - B2) || packet.goes(W, A2 | B1)
    });
    world.restart_on_bad_disk(B1);
    world.reach("a2 has finished restart recovery", |world| world.p0_replica(A2).admitted);
    world.require("a2 does not know of b1's term", world.p0_replica(A2).term < term);
    elect_b2_if_it_may(world);
}

fn elect_b2_if_it_may(world: &mut World) {
    world.wait(20..=40);
    world.campaign(B2, P0);
    world.wait(100..=200);
    world.resume();
}

/// The leader is paused through an election. When it wakes, it receives a new read, and the
/// acknowledgements of the barrier for its earlier read.
fn read_at_a_leader_that_slept(world: &mut World) {
    world.hold(|packet| packet.goes(ALL, A1));
    world.read(A1);
    world.wait(5..=20);
    world.pause(A1, ms(2000));
    world.wait(1..=2);
    world.release(|_| true);
    depose_a1_and_wake_it_to_a_read(world);
}

pub fn depose_a1_and_wake_it_to_a_read(world: &mut World) {
    world.pay_until_settled(B1);
    world.require("a1 believes that it leads", world.p0_replica(A1).leads);
    world.read(A1);
    world.pause(A1, ms(0));
    world.wait(100..=150);
    world.resume();
}

/// The old leaders in A reach the witness again: before, while or after B takes over.
fn read_at_the_losing_site(world: &mut World) {
    world.cut(A, B | W);
    world.wait(120..=350);
    world.reconnect(A, W);
    for _ in 0..20 {
        world.pay(B1);
        world.read(A1);
        world.wait(10..=20);
    }
    world.expect_service();
}

/// B takes over. The witness then forgets that, and reaches only the old leaders in A.
fn read_confirmed_by_a_witness_that_forgot(world: &mut World) {
    world.cut(A, B | W);
    world.pay_until_settled(B1);
    world.require("a1 believes that it leads", world.p0_replica(A1).leads);
    world.hold(|packet| packet.goes(B, W) || append(packet, A, W));
    world.restart_on_bad_disk(W);
    world.reconnect(A, W);
    for _ in 0..10 {
        world.wait(50..=100);
        world.read(A1);
    }
    world.resume();
}
