//! Races with a grant that the witness has issued and then forgotten, and that turns up later, and with its release.

use ledger::PartitionId;
use replication::Site;

use super::degraded::cut_off_site_b;
use super::scripts;
use super::stage::{P0, P1, P2, append, raft};
use crate::failure::check;
use crate::faults::BadDisk;
use crate::network::Envelope;
use crate::nodes::*;
use crate::world::World;

scripts![
    commit_on_a_forgotten_grant,
    shrink_on_a_forgotten_grant,
    forgotten_grant_returns,
    grant_is_held_until_its_closing_reaches_the_other_site,
    forgotten_grant_returns_while_the_witness_is_down
];

/// Only b3 will take the old boot's word, since it does not meet the new one.
fn wipe_witness_unseen_by_b3(world: &mut World) {
    world.hold(|packet| packet.goes(W, B3));
    world.spoil_disk(W.id(), BadDisk::Empty);
    world.join(ALL, ALL);
    world.cut(B3, DATA);
    world.start(W);
    world.reach("the witness has caught up", |world| world.view(W.id()).has_caught_up());
}

fn hold_grants(packet: &Envelope) -> bool {
    raft(packet, ALL, W) || packet.goes(W, ALL) && packet.epoch() > 0
}

/// The news of it is still on its way to b3.
fn witness_decides_for_b_and_forgets(world: &mut World) {
    world.cut(A, B | W);
    world.hold(hold_grants);
    world.reach("the witness decides for B", |world| world.holder() == Some(Site::B));
    world.wait(1..=2);
    wipe_witness_unseen_by_b3(world);
}

fn b3_hears_the_forgotten_grant(world: &mut World) {
    world.release(|packet| packet.goes(W, B3) && packet.holder() == Some(Site::B));
    world.reach("b3 hears that B holds the grant", |world| world.grant(B3).holder() == Some(Site::B));
}

/// A leader in B asks the witness to acknowledge what only B has, under a grant that is on no disk.
fn commit_on_a_forgotten_grant(world: &mut World) {
    witness_decides_for_b_and_forgets(world);
    world.join(B, B);
    world.wait(60..=80);
    world.cut(A, B);
    b3_hears_the_forgotten_grant(world);
    world.wait(100..=200);
    world.resume();
}

/// The witness decides for A instead. B then hears of the old grant.
fn shrink_on_a_forgotten_grant(world: &mut World) {
    witness_decides_for_b_and_forgets(world);
    world.cut(B, A | W);
    world.hold(hold_grants);
    world.reach("the witness decides for A", |world| world.holder() == Some(Site::A));
    world.cut(A, W);
    world.join(W, B3);
    b3_hears_the_forgotten_grant(world);
    // The link comes and goes, so that B could commit a shrink with A's help and without the witness's.
    for _ in 0..3 {
        world.join(DATA, DATA);
        world.wait(100..=150);
        world.cut(A, B);
        world.wait(250..=300);
    }
    world.settle();
    world.resume();
}

/// The witness gives B a second epoch and forgets it, and then gives A the same one. b3 brings up the
/// old one after A has shrunk.
fn b3_brings_up_a_forgotten_grant(world: &mut World, down: Nodes) {
    world.cut(A, B | W);
    world.expect_voters(B);
    world.mend();
    world.hold(|packet| packet.goes(ALL, A) && packet.partition() == Some(PartitionId(2)));
    world.reach("one partition has closed the epoch", |world| world.member(B2).closed == 1);
    world.cut(A, B | W);
    world.hold(|packet| packet.goes(W, ALL) && packet.epoch() > 1);
    world.reach("the witness gives B a second epoch", |world| world.disk(W).grant().epoch == 2);
    world.wait(1..=2);
    wipe_witness_unseen_by_b3(world);
    world.reach("the first epoch is released", |world| world.grant(W).released && world.grant(W).epoch == 1);
    world.cut(B, A | W);
    world.expect_voters(A);
    world.kill(down);
    world.join(B | W, B | W);
    world.release(|packet| packet.goes(W, B3) && packet.holder() == Some(Site::B));
    world.reach("b3 hears of the forgotten grant", |world| world.grant(B3).epoch >= 2);
}

fn forgotten_grant_returns(world: &mut World) {
    b3_brings_up_a_forgotten_grant(world, Nodes::default());
    world.expect_service_at(A);
}

/// If the witness believed it on starting, B would hold the grant for ever, and only A would have voters.
fn forgotten_grant_returns_while_the_witness_is_down(world: &mut World) {
    b3_brings_up_a_forgotten_grant(world, W);
    world.mend();
    world.reach("A hears of it too", |world| world.grant(A1).holder() == Some(Site::B));
    world.start(W);
    world.expect_service();
}

/// Site B votes again, but gets no more of partition 0's log. That partition commits with the witness until it logs
/// the closing of the epoch, so B lacks committed entries. A release would let B take over without them.
fn grant_is_held_until_its_closing_reaches_the_other_site(world: &mut World) {
    cut_off_site_b(world);
    world.mend();
    world.reach("site B begins to vote again", |world| world.member(A1).joint);
    world.hold(|packet| append(packet, ALL, B) && packet.partition() == Some(P0));
    world.reach("the other partitions have closed the epoch", |world| {
        [P1, P2].into_iter().all(|it| world.replica(A1.id(), it).is_some_and(|replica| replica.closed == 1))
    });
    world.wait(100..=150);
    let (committed, in_b) = (world.member(A1).committed, world.member(B1).last.index);
    world.require("site B lacks a committed entry", in_b < committed);
    check!(world.holder() == Some(Site::A), "the grant is released, and site B lacks entry {committed}");
    world.resume();
}
