//! An override is interrupted: the node that was asked dies, or is not heard, at each of its steps.
//! Either the named nodes are lost from that moment, or they are not lost at all.

use replication::ChangeRefused;
use replication::simulation::PacketKind;

use super::degraded::{cut_off_site_b, lose_site_b};
use super::overrides::{declare, replace};
use super::scripts;
use crate::disk::Task;
use crate::failure::check;
use crate::faults::FOR_EVER;
use crate::nodes::*;
use crate::world::World;

scripts![
    named_site_returns_before_a_declaration_that_nobody_heard,
    coordinator_dies_before_anyone_has_pledged,
    coordinator_dies_when_some_have_pledged,
    coordinator_dies_before_it_stores_the_declaration,
    coordinator_dies_with_the_declaration_and_is_declared_lost,
    second_coordinator_gives_up_and_the_first_pledge_stands,
    ping_from_before_the_attempt_arrives_late,
    pledge_to_an_earlier_attempt_arrives_late,
    survivor_cannot_store_its_pledge,
    two_nodes_are_asked_at_once,
    grant_changes_sites_under_a_declaration_that_nobody_heard,
    dead_coordinator_is_not_replaced,
];

/// If B were let back in, it would go on alone, and a1 would return to throw that away.
fn named_site_returns_before_a_declaration_that_nobody_heard(world: &mut World) {
    lose_site_b(world);
    a1_dies_with_the_declaration(world);
    world.restart(W);
    tempt_site_b(world);
}

fn coordinator_dies_before_anyone_has_pledged(world: &mut World) {
    lose_site_b(world);
    world.cut(A1, ALL);
    attempt(world, A1, B);
    world.wait(50..=60);
    world.kill(A1);
    world.mend();
    world.start(B);
    world.expect("site B votes again", |world| world.holder().is_none());
    expect_nobody_lost(world);
}

fn coordinator_dies_when_some_have_pledged(world: &mut World) {
    lose_site_b(world);
    world.cut(A1, A3);
    attempt(world, A1, B);
    world.reach("a2 and the witness have pledged", |world| pledged(world) == A2 | W);
    world.kill(A1);
    world.mend();
    world.start(B);
    world.expect_service_at(A);
    expect_nobody_lost(world);
}

fn coordinator_dies_before_it_stores_the_declaration(world: &mut World) {
    lose_site_b(world);
    // It must wait behind another write, or the crash might let it through.
    world.reach("a1 is writing", |world| {
        world.machine(A1.id()).disk.any(|task| matches!(task, Task::WriteLog(..)))
    });
    world.hang_disk(A1.id(), FOR_EVER);
    let answer = world.declare_lost_at(A1.id(), B);
    world.require("a1 makes the declaration", answer.is_ok());
    world.kill(A1);
    world.start(B);
    world.settle();
    expect_nobody_lost(world);
}

fn coordinator_dies_with_the_declaration_and_is_declared_lost(world: &mut World) {
    lose_site_b(world);
    a1_dies_with_the_declaration(world);
    world.settle();
    let waiting_for = world.replicator(A2.id()).overview().waiting_for;
    let is_told = waiting_for.iter().any(|line| line.starts_with("a1 to say whether it has declared b1"));
    check!(is_told, "the status waits for {waiting_for:?}");
    declare(world, A1 | B);
    world.expect_service();
    world.start(A1 | B);
    world.expect_service_at(A2 | A3);
    let fenced = world.running().those(|node| world.replicator(node).is_fenced());
    check!(fenced == A1 | B & world.setup.nodes, "{fenced} are fenced");
    replace(world, A1 | B);
}

fn second_coordinator_gives_up_and_the_first_pledge_stands(world: &mut World) {
    lose_site_b(world);
    a1_dies_with_the_declaration(world);
    world.settle();
    world.hold(|packet| packet.goes(W, A2));
    attempt(world, A2, A1 | B);
    world.reach("the witness has pledged twice", |world| world.replicator(W.id()).pledges() == 2);
    world.reach("a2 gives up", |world| !world.replicator(A2.id()).is_declaring());
    world.mend();
    tempt_site_b(world);
}

/// It shows no attempt, as a ping from after one that failed would. The witness restarts between two such.
fn ping_from_before_the_attempt_arrives_late(world: &mut World) {
    lose_site_b(world);
    world.hold(|packet| packet.goes(A1, ALL) && packet.kind() == Some(PacketKind::Ping));
    world.wait(50..=60);
    world.hold(|_| false);
    let answer = world.declare_lost_at(A1.id(), B);
    world.require("a1 makes the declaration", answer.is_ok());
    world.hold(|packet| packet.declarations() > 0);
    world.wait(50..=60);
    world.kill(A1);
    world.restart(W);
    world.wait(50..=60);
    let late = world.release(|packet| packet.declarations() == 0);
    world.require("the old pings arrive", late > 0);
    world.wait(50..=60);
    check!(pledged(world) == A2 | A3 | W, "only {} keep their pledges", pledged(world));
    world.hold(|_| false);
    tempt_site_b(world);
}

/// The witness's pledge to the first attempt is void, and it has not heard of the second.
fn pledge_to_an_earlier_attempt_arrives_late(world: &mut World) {
    lose_site_b(world);
    world.hold(|packet| packet.goes(W, A1));
    attempt(world, A1, B);
    world.reach("the witness has pledged", |world| pledged(world).has(W.id()));
    world.wait(40..=45);
    world.hold(|packet| packet.goes(A1, W));
    attempt(world, A1, B);
    let late = world.release(|packet| packet.goes(W, A1));
    world.require("the old pledge arrives", late > 0);
    world.reach("the attempt ends", |world| !world.replicator(A1.id()).is_declaring());
    expect_nobody_lost(world);
}

fn survivor_cannot_store_its_pledge(world: &mut World) {
    lose_site_b(world);
    world.hang_disk(W.id(), FOR_EVER);
    attempt(world, A1, B);
    world.expect("a1 gives up", |world| !world.replicator(A1.id()).is_declaring());
    expect_nobody_lost(world);
}

fn two_nodes_are_asked_at_once(world: &mut World) {
    lose_site_b(world);
    attempt(world, A1, B);
    attempt(world, A2, B);
    world.settle();
    check!(pledged(world) == A3 | W, "{} have pledged", pledged(world));
    world.kill(A1 | A2);
    expect_nobody_lost(world);
}

/// The declaration says that A goes on alone, and by the time that it is heard B has the longer logs.
fn grant_changes_sites_under_a_declaration_that_nobody_heard(world: &mut World) {
    cut_off_site_b(world);
    world.kill(A3);
    world.mend();
    world.wait(500..=600);
    let answer = world.declare_lost_at(B3.id(), A3);
    world.require(
        "b3 makes the declaration while A holds the grant",
        answer.is_ok() && world.holder().is_some(),
    );
    world.cut(B3, ALL);
    world.wait(50..=60);
    world.kill(B3);
    world.mend();
    world.wait(4000..=4100);
    world.kill(A);
    world.settle();
    world.pay(B1);
    world.settle();
    world.start(ALL - A3);
    world.expect_service();
    replace(world, A3);
}

/// Its successor would know of no attempt, and so end the pledges.
fn dead_coordinator_is_not_replaced(world: &mut World) {
    lose_site_b(world);
    a1_dies_with_the_declaration(world);
    world.expect_service();
    let replacement = world.replacement_of(A1);
    let answer = world.ask(ALL, &replacement);
    check!(answer == Err(ChangeRefused::LossUndecided), "the answer is {answer:?}");
    tempt_site_b(world);
}

fn attempt(world: &mut World, asked: Nodes, lost: Nodes) {
    let answer = world.attempt_declaration(asked.id(), lost);
    world.require(&format!("the attempt begins: {answer:?}"), answer.is_ok());
}

fn pledged(world: &World) -> Nodes {
    world.running().those(|node| world.replicator(node).pledges() > 0)
}

fn a1_dies_with_the_declaration(world: &mut World) {
    let answer = world.declare_lost_at(A1.id(), B);
    world.require("a1 makes the declaration", answer.is_ok());
    world.cut(A1, ALL);
    world.wait(50..=60);
    world.kill(A1);
    world.mend();
    let is_unheard = world.running().iter().all(|node| world.replicator(node).declarations() == 0);
    world.require("nobody has heard", is_unheard);
}

/// Gives B the time to rejoin, and then the chance to go on alone, before a1 returns with its declaration.
fn tempt_site_b(world: &mut World) {
    world.start(B);
    world.wait(4000..=4100);
    world.kill(A);
    world.settle();
    world.pay(B1);
    world.settle();
    world.start(A);
    world.expect_service_at(A);
    check!(world.replicator(B1.id()).is_fenced(), "the declaration has not taken effect");
    replace(world, B);
}

/// Every machine returns with its disk.
fn expect_nobody_lost(world: &mut World) {
    world.heal();
    world.expect("every pledge has ended", |world| pledged(world).is_empty());
    world.expect_service();
    let is_whole = |node| world.replicator(node).declarations() == 0 && !world.replicator(node).is_fenced();
    check!(world.running().iter().all(is_whole), "a declaration was made");
}
