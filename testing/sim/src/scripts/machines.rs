//! Scripts in which machines are replaced, added and removed. They cover a replaced machine that
//! keeps running, operators who race each other, and faults while a replica is moving.

use replication::{Change, ChangeRefused, Site};
use service::{Call, MachineChange, Reply};

use super::helpers::{P0, append};
use super::scripts;
use crate::clock::ms;
use crate::failure::{check, fail};
use crate::faults::BadDisk;
use crate::invariants::group;
use crate::nodes::{A, A1, A2, A3, ALL, B, B1, B2, B3, DATA, Nodes, W};
use crate::world::World;

pub const A4: Nodes = Nodes(1 << 8);

scripts![
    dead_node_is_replaced_and_then_needed,
    replaced_witness_runs_on_beside_the_other_site,
    replaced_leader_runs_on_with_a_peer_that_has_not_heard,
    replaced_node_returns_to_peers_with_old_disks,
    replaced_node_starts_again_beside_its_successor,
    stored_answer_to_a_replaced_machine_stops_nobody,
    machine_that_a_partition_waits_for_is_not_replaced: RotatingRoles,
    two_operators_replace_one_machine_at_two_leaders,
    whole_site_is_replaced_while_the_other_serves_alone,
    site_fails_in_the_middle_of_a_move,
    link_is_cut_in_the_middle_of_a_move,
    power_fails_at_every_step_of_a_move,
    dead_machine_is_removed_only_once_there_is_a_fourth,
    removal_is_repeated_after_its_machine_has_been_replaced,
    node_sleeps_through_every_change,
    status_never_has_an_older_topology_than_its_node,
];

/// The call arrives before execution has been handed the news.
fn status_never_has_an_older_topology_than_its_node(world: &mut World) {
    let asked = world.rng.pick(&[A1, A2, B1]);
    let version = |world: &World| world.replicator(asked.id()).topology().version();
    world.kill(B3);
    world.wait_about_a_second();
    let (before, change) = (version(world), world.replacement_of(B3));
    let is_accepted = world.ask(A1, &change).is_ok();
    world.require("the change is accepted", is_accepted);
    world.reach("the node knows of it", |world| version(world) > before);
    let reply = world.reply_to(asked, Call::Status);
    let is_new = matches!(&reply, Reply::Status(status) if status.topology_version > before);
    check!(is_new, "the status has an old topology: {reply:?}");
}

/// No replica moves while site B is down, so the replacement is still leaving.
fn removal_is_repeated_after_its_machine_has_been_replaced(world: &mut World) {
    world.kill(B);
    world.expect_voters(A);
    while let Some(addition) = world.addition() {
        make_change(world, &addition);
    }
    let removal = world.removal_of(B1);
    make_change(world, &removal);
    replace(world, B1);
    let repeat = MachineChange::Remove { name: "b1".to_owned(), since: 0 };
    let reply = world.reply_to(A1, Call::ChangeMachines(repeat.into()));
    check!(
        matches!(reply, Reply::MachinesChanged(_)),
        "a removal that is under way gets {reply:?}"
    );
}

fn dead_node_is_replaced_and_then_needed(world: &mut World) {
    let early = world.replacement_of(A2);
    check!(
        matches!(world.ask(ALL, &early), Err(ChangeRefused::StillAnswering(_))),
        "a live node is replaced"
    );
    world.kill(A1);
    replace(world, A1);
    world.expect("the replacement has caught up", World::is_normal);
    world.kill(B);
    world.expect_voters(A);
    world.kill(A2);
    world.expect_service();
}

/// Site A reaches the new witness and site B reaches the old one, so each site has a witness that
/// might give it the grant.
fn replaced_witness_runs_on_beside_the_other_site(world: &mut World) {
    world.cut(W | B2, ALL - W - B2);
    replace(world, W);
    world.cut(W, B2);
    world.reach("the new witness  has caught up", |world| world.view(W.id()).has_caught_up());
    world.wait(600..=700);
    world.cut(B, A | W);
    world.reconnect(B, B);
    world.connect_zombie(B);
    world.expect_service_at(A);
    world.expect_refusal_at(B);
}

fn replaced_leader_runs_on_with_a_peer_that_has_not_heard(world: &mut World) {
    world.cut(A1 | B2, ALL - A1 - B2);
    replace(world, A1);
    world.cut(A1, B2);
    world.reach("the new a1  has caught up", |world| world.view(A1.id()).has_caught_up());
    // The old a1, b2 and the witness would be a majority, and so are the new a1, a2 and b1.
    world.reconnect(B2, W);
    world.connect_zombie(B2 | W);
    world.expect_service_at(A | B1);
}

fn replaced_node_returns_to_peers_with_old_disks(world: &mut World) {
    world.kill(A1);
    replace(world, A1);
    world.reach("the replacement has caught up", World::is_normal);
    world.cut(B1 | B2, ALL - B1 - B2);
    world.swap_disk(B1.id(), BadDisk::Old);
    world.swap_disk(B2.id(), BadDisk::Old);
    world.start(B1 | B2);
    world.connect_zombie(B1 | B2);
    world.expect_refusal_at(B1 | B2);
}

/// b3 has stored that a2 answered a1, which a2 rightly forgets when a1 is replaced. b3 is killed either
/// before it hears of the replacement, or as soon as it has stored it.
fn stored_answer_to_a_replaced_machine_stops_nobody(world: &mut World) {
    world.cut(A2, B3);
    world.wait(200..=300);
    world.kill(A1);
    if world.rng.percent(50) {
        world.kill(B3);
    }
    replace(world, A1);
    world.wait(30..=40);
    world.restart(B3);
    world.repair_links();
    world.wait_about_a_second();
    check!(world.running().has(A2.id()), "a2 has stopped, and it was never reverted");
    world.expect_service();
}

/// A start outbids every claim that it hears of, so only the topology keeps the old machine out.
fn replaced_node_starts_again_beside_its_successor(world: &mut World) {
    world.kill(A1);
    replace(world, A1);
    world.reach("the replacement has caught up", World::is_normal);
    world.connect_zombie(ALL);
    world.wait_about_a_second();
    check!(world.running().has(A1.id()), "the replaced machine has displaced its successor");
    world.expect_service_at(A1);
}

/// Partition 0 serves, and partition 1 has lost three of its five voters.
fn machine_that_a_partition_waits_for_is_not_replaced(world: &mut World) {
    world.kill(W | A3 | B3);
    world.wait_about_a_second();
    let replacement = world.replacement_of(W);
    let refusal = world.ask(ALL, &replacement);
    check!(matches!(refusal, Err(ChangeRefused::StillNeeded { .. })), "the answer is {refusal:?}");
}

fn two_operators_replace_one_machine_at_two_leaders(world: &mut World) {
    world.kill(B3);
    world.wait_about_a_second();
    let [first, second] = [(); 2].map(|()| world.replacement_of(B3));
    // In some seeds the first entry reaches the next leader, and in others it does not.
    let reached = world.rng.pick(&[Nodes::default(), A2, A2 | B1]);
    world.hold(move |packet| append(packet, A1, DATA - reached) && packet.partition() == Some(P0));
    check!(world.ask(A1, &first).is_ok(), "the first is refused");
    world.wait(1..=10);
    world.cut(A1, ALL);
    world.wait_about_a_second();
    let answer = ask_until_answered(world, &second);
    world.resume();
    let made = [&first, &second].map(|change| change.is_made(&world.topology));
    check!(
        made == [answer.is_err(), answer.is_ok()],
        "{made:?} are made, and the second heard {answer:?}"
    );
    check!(
        ask_until_answered(world, &first).is_ok() == made[0],
        "the first operator is given the wrong answer"
    );
    let winner = world.topology.machine(B3.id()).and_then(|it| it.address.clone());
    let address = winner.expect("a replacement has an address");
    let twin = Change::Add { name: "a4".into(), site: Site::A, address };
    check!(
        ask_until_answered(world, &twin) == Err(ChangeRefused::AddressTaken("b3".into())),
        "two machines share an address"
    );
}

fn whole_site_is_replaced_while_the_other_serves_alone(world: &mut World) {
    world.kill(B);
    world.expect_voters(A);
    [B1, B2, B3].into_iter().for_each(|node| replace(world, node));
    world.await_that("the new site votes", World::is_normal);
    world.kill(A);
    world.expect_service();
}

fn site_fails_in_the_middle_of_a_move(world: &mut World) {
    begin_moves(world);
    let site = world.rng.pick(&[A, B]);
    world.kill(site);
    world.expect_service();
    world.heal();
    expect_removal(world);
}

fn link_is_cut_in_the_middle_of_a_move(world: &mut World) {
    begin_moves(world);
    world.cut(A, B);
    world.reach("a site has the grant", |world| world.holder().is_some());
    world.expect_service_at(if world.holder() == Some(Site::A) { A } else { B });
    world.heal();
    expect_removal(world);
}

fn power_fails_at_every_step_of_a_move(world: &mut World) {
    begin_moves(world);
    while world.setup.nodes.has(A1.id()) {
        let version = world.topology.version();
        world.restart(ALL);
        world.await_that("there is a next step", |world| world.topology.version() > version);
    }
}

fn dead_machine_is_removed_only_once_there_is_a_fourth(world: &mut World) {
    world.kill(A1);
    world.wait_about_a_second();
    let refusals = [A1, W].map(|node| ask_until_answered(world, &world.removal_of(node)));
    check!(
        refusals == [Err(ChangeRefused::TooFewLeft(Site::A)), Err(ChangeRefused::Witness)],
        "{refusals:?}"
    );
    add_a4_and_remove_a1(world);
    check!(
        ask_until_answered(world, &world.removal_of(A2)).is_err(),
        "a machine that is leaving counts as one of three"
    );
    expect_removal(world);
    world.kill(B);
    world.expect_voters(A);
    world.kill(A3);
    world.expect_service_at(A2 | A4);
}

/// b3 is cut off while a1 is removed and added again. It returns to find that a1's node ID belongs
/// to another machine.
fn node_sleeps_through_every_change(world: &mut World) {
    world.cut(B3, ALL);
    add_a4_and_remove_a1(world);
    world.cut(B3, ALL);
    world.await_that("a1 is removed", |world| !world.setup.nodes.has(A1.id()));
    let addition = world.addition().expect("an ID is free");
    check!(
        ask_until_answered(world, &addition).is_ok(),
        "the removed machine's name cannot be used again"
    );
    world.connect_zombie(B3);
    world.expect_service_at(A);
}

pub fn ask_until_answered(world: &mut World, change: &Change) -> Result<(), ChangeRefused> {
    for _ in 0..100 {
        if change.is_made(&world.topology) {
            return Ok(());
        }
        world.ask(ALL, change)?;
        world.run_until(ms(30), |world| change.is_made(&world.topology));
    }
    fail!(Stuck, "{change:?} is neither made nor refused");
}

pub fn replace(world: &mut World, node: Nodes) {
    world.wait_about_a_second();
    let replacement = world.replacement_of(node);
    let answer = ask_until_answered(world, &replacement);
    world.require(&format!("{node} is replaced: {answer:?}"), answer.is_ok());
}

pub fn make_change(world: &mut World, change: &Change) {
    let answer = ask_until_answered(world, change);
    world.require(&format!("{change:?} is made: {answer:?}"), answer.is_ok());
}

pub fn add_a4_and_remove_a1(world: &mut World) {
    for change in [world.addition().expect("there is room"), world.removal_of(A1)] {
        make_change(world, &change);
    }
}

/// Adds a4 and removes a1, and returns at a random moment soon after a replica has begun to move.
pub fn begin_moves(world: &mut World) {
    add_a4_and_remove_a1(world);
    world.reach("a replica is to move", |world| {
        world.partitions().any(|it| world.topology.moving(group(it)).is_some())
    });
    let longest = world.rng.pick(&[5, 30, 100]);
    world.wait(0..=longest);
}

pub fn expect_removal(world: &mut World) {
    world.await_that("a1 is removed", |world| !world.setup.nodes.has(A1.id()) && world.is_normal());
}
