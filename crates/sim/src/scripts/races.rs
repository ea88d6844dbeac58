//! Schedules aimed at one race each, built by holding chosen packets back. Random faults seldom find
//! these. Each is the reason for a safety rule, and fails without it.

use replication::Site;
use replication::simulation::PacketKind;

use super::degraded::lose_site_b;
use super::scripts;
use super::stage::P0;
use crate::audit::{group, voters};
use crate::dice::ms;
use crate::faults::BadDisk;
use crate::network::Envelope;
use crate::nodes::*;
use crate::world::World;

scripts![
    spare_holds_the_only_full_log,
    spare_wins_with_a_forgotten_vote,
    spare_commits_with_a_forgotten_acknowledgement,
    acknowledgement_of_an_old_boot_arrives_late,
    read_at_a_leader_that_slept,
    read_at_the_losing_site,
    read_confirmed_by_a_witness_that_forgot,
    shrink_on_a_forgotten_grant,
    forgotten_grant_returns,
];

/// A packet of some group's, as opposed to the pings by which nodes know that others are alive.
fn raft(packet: &Envelope, from: Nodes, to: Nodes) -> bool {
    packet.goes(from, to) && packet.kind().is_some_and(|kind| kind != PacketKind::Ping)
}

fn append(packet: &Envelope, from: Nodes, to: Nodes) -> bool {
    packet.goes(from, to) && packet.kind() == Some(PacketKind::Append)
}

fn last_on_disk(world: &World, node: Nodes) -> u64 {
    world.disk(node).last_index(group(P0))
}

fn resume(world: &mut World) {
    world.mend();
    world.start_load();
    world.expect_service();
}

/// a2 comes back with a bad disk, unseen by a3, and is admitted by a census, which asks no spare.
fn roll_back_a2(world: &mut World) {
    world.cut(A2, A3);
    world.restart_on_bad_disk(A2);
    world.reach("a2 is admitted again", |world| world.member(A2).admitted);
}

/// a1, the spare a3 and the witness commit, and then a1 is wiped.
fn spare_holds_the_only_full_log(world: &mut World) {
    lose_site_b(world);
    world.cut(A3, ALL);
    world.expect_voters(A1 | A2 | W);
    world.wait(50..=100);
    world.cut(A2, ALL);
    world.wait(250..=300);
    let before = world.member(A1).committed;
    world.pay(A1);
    world.join(ALL - A2, ALL - A2);
    world.reach("a1 commits with a3, which does not vote", |world| {
        world.member(A1).committed > before && !voters(&world.member(A3)).has(A3.id())
    });
    world.spoil_disk(A1.id(), BadDisk::Empty);
    world.start(A1);
    resume(world);
}

/// a3 has a2's vote. a2 forgets it and helps another leader, and then a3's other votes arrive.
fn spare_wins_with_a_forgotten_vote(world: &mut World) {
    world.level_out();
    world.hold(|packet| raft(packet, A1, A3));
    world.campaign(A3, P0);
    world.reach("a3 is a candidate", |world| world.member(A3).candidate);
    world.hold(|packet| raft(packet, A3, ALL - A2) || raft(packet, A1, ALL));
    world.reach("a2 votes for a3", |world| world.member(A2).vote == Some(A3.id()));
    world.wait(2..=3);
    world.hold(|packet| raft(packet, A3, ALL) || raft(packet, A1 | A2 | B1, A3 | B2 | W));
    roll_back_a2(world);
    world.wait(40..=50);
    if world.dice.percent(50) {
        world.campaign(B1, P0);
    }
    world.wait(10..=20);
    world.release(|packet| packet.goes(A3, B2 | W));
    world.wait(200..=300);
    resume(world);
}

/// a3 leads, and has a2's acknowledgement. a2 forgets the entry, and then the other acknowledgements arrive.
fn spare_commits_with_a_forgotten_acknowledgement(world: &mut World) {
    world.level_out();
    world.hold(|packet| append(packet, A3, ALL - A2) || raft(packet, A1, A3));
    world.campaign(A3, P0);
    world.reach("a3 leads", |world| world.member(A3).leads);
    world.reach("a2 has its entry", |world| world.member(A2).durable == world.member(A3).last);
    world.wait(1..=100);
    roll_back_a2(world);
    world.release(|packet| packet.goes(ALL, B1 | B2));
    world.hold(|packet| raft(packet, A3, ALL) || raft(packet, B1 | B2, A1 | A2 | W));
    world.wait(5..=200);
    world.campaign(A1, P0);
    world.wait(200..=300);
    resume(world);
}

/// a2 acknowledges an entry that the leader has yet to sync, and forgets it. The acknowledgement arrives
/// after the leader has met a2's new boot.
fn acknowledgement_of_an_old_boot_arrives_late(world: &mut World) {
    world.level_out();
    let before = last_on_disk(world, A1);
    world.hang_disk(A1.id(), ms(150));
    world.hold(|packet| raft(packet, A1, ALL - A2) || packet.goes(A2, A1));
    world.pay(A1);
    world.reach("a2 has the entry", |world| last_on_disk(world, A2) > before);
    world.wait(20..=25);
    world.hold(|packet| raft(packet, A1, ALL));
    world.restart_on_bad_disk(A2);
    world.reach("a2 is admitted again", |world| world.member(A2).admitted);
    world.reach("a1 has synced the entry", |world| last_on_disk(world, A1) > before);
    world.release(|packet| packet.goes(ALL, B1));
    world.wait(5..=10);
    world.release(|packet| packet.goes(A2, ALL));
    world.wait(50..=100);
    world.campaign(B2, P0);
    world.wait(100..=200);
    resume(world);
}

/// The leader sleeps through an election, and wakes to a read and to the answers to its earlier ones.
fn read_at_a_leader_that_slept(world: &mut World) {
    world.hold(|packet| packet.goes(ALL, A1));
    world.read(A1);
    world.wait(5..=20);
    world.pause(A1, ms(2000));
    world.wait(1..=2);
    world.release(|_| true);
    world.pay_until_settled(B1);
    world.read(A1);
    world.pause(A1, ms(0));
    world.wait(100..=150);
    resume(world);
}

/// The old leaders in A reach the witness again: before, while or after B takes over.
fn read_at_the_losing_site(world: &mut World) {
    world.cut(A, B | W);
    world.wait(120..=350);
    world.join(A, W);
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
    world.hold(|packet| packet.goes(B, W) || append(packet, A, W));
    world.restart_on_bad_disk(W);
    world.join(A, W);
    for _ in 0..10 {
        world.wait(50..=100);
        world.read(A1);
    }
    resume(world);
}

/// Only b3 will take the old boot's word, since it does not meet the new one.
fn wipe_witness_unseen_by_b3(world: &mut World) {
    world.hold(|packet| packet.goes(W, B3));
    world.spoil_disk(W.id(), BadDisk::Empty);
    world.join(ALL, ALL);
    world.cut(B3, DATA);
    world.start(W);
    world.reach("the witness has caught up", |world| world.view(W.id()).has_caught_up());
}

/// The witness forgets a grant that B has yet to hear of, and decides for A. B then hears of the old one.
fn shrink_on_a_forgotten_grant(world: &mut World) {
    let hold_grants = |packet: &Envelope| raft(packet, ALL, W) || packet.goes(W, ALL) && packet.epoch() > 0;
    world.cut(A, B | W);
    world.hold(hold_grants);
    world.reach("the witness decides for B", |world| world.holder() == Some(Site::B));
    world.wait(1..=2);
    wipe_witness_unseen_by_b3(world);
    world.cut(B, A | W);
    world.hold(hold_grants);
    world.reach("the witness decides for A", |world| world.holder() == Some(Site::A));
    world.cut(A, W);
    world.join(W, B3);
    world.release(|packet| packet.goes(W, B3) && packet.holder() == Some(Site::B));
    world.reach("b3 hears that B holds the grant", |world| world.grant(B3).holder() == Some(Site::B));
    // The link comes and goes, so that B could commit a shrink with A's help and without the witness's.
    for _ in 0..3 {
        world.join(DATA, DATA);
        world.wait(100..=150);
        world.cut(A, B);
        world.wait(250..=300);
    }
    world.settle();
    resume(world);
}

/// The witness gives B a second epoch and forgets it, and then gives A the same one. b3 brings up the
/// old one after A has shrunk.
fn forgotten_grant_returns(world: &mut World) {
    world.cut(A, B | W);
    world.expect_voters(B);
    world.mend();
    world.hold(|packet| {
        packet.goes(ALL, A) && packet.packet().and_then(|it| it.group()).is_some_and(|it| it.0 == 2)
    });
    world.reach("one partition has closed the epoch", |world| world.member(B2).closed == 1);
    world.cut(A, B | W);
    world.hold(|packet| packet.goes(W, ALL) && packet.epoch() > 1);
    world.reach("the witness gives B a second epoch", |world| world.disk(W).grant().epoch == 2);
    world.wait(1..=2);
    wipe_witness_unseen_by_b3(world);
    world.reach("the first epoch is released", |world| world.grant(W).released && world.grant(W).epoch == 1);
    world.cut(B, A | W);
    world.expect_voters(A);
    world.join(B | W, B | W);
    world.release(|packet| packet.goes(W, B3) && packet.holder() == Some(Site::B));
    world.reach("b3 hears of the forgotten grant", |world| world.grant(B3).epoch >= 2);
    world.expect_service_at(A);
}
