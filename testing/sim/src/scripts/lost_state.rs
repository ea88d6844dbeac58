//! Scripts in which a replica sends a vote or an acknowledgement and then loses the state behind
//! it, through a crash, a bad disk or a state transfer.
//!
//! Each script is aimed at one rule. `testing/plants/plants.toml` lists the bugs that they are
//! known to catch.

use std::time::Duration;

use replication::Site;
use replication::simulation::PacketKind;

use super::degraded::lose_site_b;
use super::helpers::REACH_WITHIN;
use super::helpers::{P0, append, raft};
use super::scripts;
use crate::clock::{ms, us};
use crate::disk::Task;
use crate::faults::FOR_EVER;
use crate::invariants::group;
use crate::network::Envelope;
use crate::nodes::*;
use crate::world::World;

scripts![
    voter_forgets_its_vote_and_a_rival_asks_for_it,
    witness_crashes_before_its_vote_is_synced: BareMajorities,
    witness_crashes_before_its_grant_is_synced,
    checkpoint_arrives_after_the_log_has_passed_it,
    old_leader_crashes_between_a_fetch_and_clearing_its_log,
    learner_has_an_entry_that_a_live_voter_lacks,
    voter_restarts_on_a_bad_disk_while_the_other_copy_is_out_of_reach,
    voter_restarts_on_a_bad_disk_before_the_third_has_heard_of_its_commit,
    voter_hears_the_recovery_entry_of_its_earlier_incarnation: BareMajorities,
];

/// b1 wins a term with the votes of b2 and the witness, and then its disk hangs, so no log shows
/// that it won. b2 loses its disk. a2 has heard nothing of that term, and asks a1 and b2 for their
/// votes in it.
fn voter_forgets_its_vote_and_a_rival_asks_for_it(world: &mut World) {
    world.quiesce();
    let term = world.p0_replica(A1).term + 1;
    let keeps_a_in_the_dark = |packet: &Envelope| raft(packet, B1, A) || raft(packet, A1, B | W);
    world.hold(move |packet| keeps_a_in_the_dark(packet) || append(packet, B1, ALL));
    world.campaign(B1, P0);
    world.reach("b2 votes for b1", |world| world.p0_replica(B2).vote == Some(B1.id()));
    world.hang_disk(B1.id(), FOR_EVER);
    world.reach("b1 leads", |world| world.p0_replica(B1).leads);
    world.restart_on_bad_disk(B2);
    world.reach("b2 has finished restart recovery", |world| world.p0_replica(B2).admitted);
    world.require("a2 has not heard of b1's term", world.p0_replica(A2).term < term);
    world.wait(10..=15);
    world.campaign(A2, P0);
    world.wait(50..=100);
    world.hang_disk(B1.id(), ms(0));
    world.resume();
}

/// b1 needs the witness's vote, and the witness crashes while it is storing that vote. The other
/// two voters then lose their disks. If b1 had won, no disk would know of its term, and a2 could
/// win the same term.
fn witness_crashes_before_its_vote_is_synced(world: &mut World) {
    world.quiesce();
    world.hold(|packet| raft(packet, B1, A) || raft(packet, A1, B | W) || append(packet, B1, ALL));
    world.cut_one_way(B1 | B2, A | B3);
    world.hang_disk(W.id(), FOR_EVER);
    world.campaign(B1, P0);
    world.reach("the witness decides for b1", |world| world.p0_replica(W).vote == Some(B1.id()));
    world.wait(10..=15);
    world.restart(W);
    world.hang_disk(W.id(), ms(0));
    world.restart_on_bad_disk(B1 | B2);
    world.reconnect(B1 | B2, A | B3);
    world.reach("all three have finished restart recovery", |world| {
        (B1 | B2 | W).iter().all(|node| world.p0_replica(node.into()).admitted)
    });
    world.wait(20..=25);
    world.campaign(A2, P0);
    world.wait(50..=100);
    world.resume();
}

/// The witness gives the grant to B, and crashes while it is storing the grant. When it is back, it
/// reaches only A.
fn witness_crashes_before_its_grant_is_synced(world: &mut World) {
    world.cut(A, B | W);
    world.reach("the witness gives B the grant", |world| world.grant(W).holder() == Some(Site::B));
    world.hang_disk(W.id(), FOR_EVER);
    world.wait(50..=150);
    world.kill(W);
    world.hang_disk(W.id(), ms(0));
    world.reconnect(A, W);
    world.cut(B, W);
    world.start(W);
    world.wait_about_a_second();
    world.resume();
}

/// b1 is too far behind for a1's log, and begins to copy a checkpoint. a2 takes over with a log
/// that reaches further back, and sends b1 all the entries. The copy finishes before b1 has written
/// those entries, when its acknowledgement of them is already queued.
fn checkpoint_arrives_after_the_log_has_passed_it(world: &mut World) {
    world.quiesce();
    let end_of_b1 = world.p0_replica(B1).last.index;
    // Both keep sending heartbeats, so the others retain their logs for them. b3 stays behind
    // throughout.
    world.hold(|packet| append(packet, ALL, B1 | B3) && packet.partition() == Some(P0));
    let is_past_b1 =
        |world: &World, node: Nodes| world.disk(node).checkpoint_index(group(P0)) > end_of_b1;
    while !is_past_b1(world, A1) {
        world.pay_until_settled(A1);
    }
    // A restart drops the part of the log that is before the checkpoint.
    world.restart(A1);
    world.reach("a1 has caught up", |world| {
        world.p0_replica(A1).durable.term > world.p0_replica(B1).last.term
    });
    world.wait(20..=30);
    world.campaign(A1, P0);
    world.reach("a1 leads again", |world| world.leader(P0) == Some(A1.id()));
    world.wait(5..=10);
    world.hold(|packet| append(packet, ALL, B3) && packet.partition() == Some(P0));
    world.reach("b1 copies a checkpoint", |world| {
        world.machine(B1.id()).disk.any(|task| matches!(task, Task::Fetch { .. }))
    });
    end_b1s_fetch_in(world, FOR_EVER);
    // a2 needs a1's vote, which a1 gives only to a log that is as long as its own.
    world.reach("a2 has all of a1's log", |world| {
        world.p0_replica(A2).durable == world.p0_replica(A1).last
    });
    // Only a1 and b1 are sent a2's first entry, so that entry can commit only with b1's
    // acknowledgement.
    world.hold(|packet| {
        packet.partition() == Some(P0)
            && (append(packet, ALL, ALL - A1 - B1) || packet.kind() == Some(PacketKind::TimeoutNow))
    });
    // The disk is busy with other partitions' entries, so these wait in memory for the next write.
    world.slow_disk(B1.id(), ms(20));
    world.start_load();
    world.campaign(A2, P0);
    world.reach("b1 has the entries after the checkpoint", |world| {
        world.p0_replica(A2).leads && world.p0_replica(B1).last == world.p0_replica(A2).last
    });
    end_b1s_fetch_in(world, ms(0));
    world.wait(100..=150);
    world.resume();
}

fn end_b1s_fetch_in(world: &mut World, span: Duration) {
    let ends = world.now + span;
    world.machine_mut(B1.id()).disk.end_fetch_at(ends);
}

/// a1 logs many entries that nobody else gets, and later copies a checkpoint of the history that
/// replaced them. When it starts again, its disk has that checkpoint and, after it, the rest of its
/// own entries.
fn old_leader_crashes_between_a_fetch_and_clearing_its_log(world: &mut World) {
    world.quiesce();
    let shared = world.p0_replica(A1).last.index;
    world.hold(|packet| {
        packet.partition() == Some(P0) && (packet.goes(A1, ALL) || packet.goes(ALL, A1))
    });
    while world.p0_replica(A1).last.index < shared + 200 {
        world.pay(A1);
        world.wait(1..=2);
    }
    world.kill(A1);
    let checkpoint_of = |world: &World, node: Nodes| world.disk(node).checkpoint_index(group(P0));
    while (world.replicas_of(P0) - A1)
        .iter()
        .any(|node| checkpoint_of(world, node.into()) <= shared + 1)
    {
        world.pay_until_settled(B1);
    }
    // A restart drops the part of the log that is before the checkpoint, so no log then reaches
    // back to where a1's log diverges.
    world.restart(ALL);
    world.repair_links();
    // a1 clears its log within microseconds of the copy, and `reach` does not look that often.
    let deadline = world.now + REACH_WITHIN;
    while checkpoint_of(world, A1) <= shared && world.now < deadline {
        world.run(us(1));
    }
    world.require("a1 has copied a checkpoint", checkpoint_of(world, A1) > shared);
    world.kill(A1);
    let after = checkpoint_of(world, A1) + 1;
    let [own, committed] =
        [world.disk(A1).entry(group(P0), after), world.invariants.reference(P0).entry(after)];
    world.require(
        "a1 has an entry of its own after the checkpoint",
        own.is_some() && own != committed,
    );
    world.start(A1);
    world.resume();
}

/// The voters are a1, a2 and the witness. a3 returns and has an entry that a2 lacks, and then a1
/// dies.
fn learner_has_an_entry_that_a_live_voter_lacks(world: &mut World) {
    lose_site_b(world);
    world.cut(A3, ALL);
    world.expect_voters(A1 | A2 | W);
    world.wait(50..=100);
    world.hold(|packet| append(packet, A1, A2) && packet.partition() == Some(P0));
    world.pay(A1);
    world.wait(5..=10);
    world.reconnect(ALL, ALL);
    world.reach("a3 is ahead of a2", |world| {
        world.p0_replica(A3).durable > world.p0_replica(A2).durable
    });
    world.wait(5..=30);
    world.kill(A1);
    world.expect_service();
}

/// While site A serves alone, a transfer is stored only on a1 and a2. a2 then loses it while a1 is
/// unreachable.
fn voter_restarts_on_a_bad_disk_while_the_other_copy_is_out_of_reach(world: &mut World) {
    lose_site_b(world);
    world.back_up();
    world.hold(|packet| append(packet, A1, A3));
    world.pay_until_settled(A1);
    world.cut(A1, ALL);
    world.restart_on_bad_disk(A2);
    world.wait_about_a_second();
    world.resume();
}

/// The same, but a3 has not heard that the transfer was committed, so it cannot tell a2 to wait.
fn voter_restarts_on_a_bad_disk_before_the_third_has_heard_of_its_commit(world: &mut World) {
    world.quiesce();
    lose_site_b(world);
    world.wait(300..=320);
    world.back_up();
    // The witness's position would tell a2 to wait too. The transfer can settle without it only if that rule is off.
    let unaware = if world.setup.tuning.replication.unwitnessed_commits { A3 | W } else { A3 };
    world.hold(move |packet| {
        let is_heartbeat = packet.kind() == Some(PacketKind::Heartbeat);
        append(packet, A1, unaware) && packet.partition() == Some(P0)
            || is_heartbeat && packet.goes(A1 | A2, A3)
    });
    world.pay_until_settled(A1);
    world.cut(A1, ALL);
    world.hold(|_| false);
    world.restart_on_bad_disk(A2);
    world.wait_about_a_second();
    world.resume();
}

/// a2 finishes restart recovery through a recovery entry, and then stores a transfer that b2 lacks.
/// It comes back with a bad disk, and the heartbeats that it receives still name that old recovery
/// entry.
fn voter_hears_the_recovery_entry_of_its_earlier_incarnation(world: &mut World) {
    world.quiesce();
    world.cut(A2, B2);
    world.restart(A2);
    world.reach("a2 finishes restart recovery through a recovery entry", |world| {
        world.p0_replica(A2).admitted
    });
    world.repair_links();
    world.quiesce();
    world.hold(|packet| raft(packet, A1, ALL - A2 - B1));
    world.pay_until_settled(A1);
    world.hold(|packet| raft(packet, A1 | B1, ALL));
    world.restart_on_bad_disk(A2);
    world.reach("a2 has finished restart recovery", |world| world.p0_replica(A2).admitted);
    world.wait(20..=40);
    world.campaign(B2, P0);
    world.wait(100..=200);
    world.resume();
}
