//! Scripts about the commits that a replica learns of by counting the voters' acknowledgements. All
//! but the last tempt a replica to count acknowledgements that prove nothing.

use replication::simulation::PacketKind;

use super::helpers::{P0, append, raft};
use super::scripts;
use crate::clock::ms;
use crate::failure::{check, fail};
use crate::faults::FOR_EVER;
use crate::invariants::group;
use crate::network::Envelope;
use crate::nodes::*;
use crate::world::World;

scripts![
    replica_with_a_replaced_entry_hears_the_next_terms_acknowledgements,
    entry_of_an_earlier_term_reaches_three_voters_and_is_replaced,
    new_leader_remembers_acknowledgements_of_the_last_term,
    only_the_leader_and_the_learners_have_an_entry: BareMajorities,
    replica_with_a_stalled_disk_hears_from_a_former_voter: BareMajorities,
    three_voters_of_one_site_acknowledge_during_a_change_of_voters,
    learner_misses_the_restart_of_a_voter_that_forgot: BareMajorities,
    transfers_are_answered_while_the_leaders_disk_stalls,
];

fn in_p0(packet: &Envelope) -> bool {
    packet.partition() == Some(P0) && packet.kind() != Some(PacketKind::Heartbeat)
}

/// Has a1 log a transfer, and waits until these nodes have it on their disks. Returns its index.
fn log_a_transfer(world: &mut World, holders: Nodes) -> u64 {
    let index = world.p0_replica(A1).last.index + 1;
    world.pay(B2);
    world.reach(&format!("{holders} have the entry"), |world| {
        holders
            .iter()
            .all(|node| world.disk(Nodes::from_iter([node])).last_index(group(P0)) >= index)
    });
    world.wait(3..=4);
    index
}

fn elect(world: &mut World, candidate: Nodes) {
    let term = world.p0_replica(candidate).term;
    world.campaign(candidate, P0);
    world.reach(&format!("{candidate} leads"), |world| {
        world.p0_replica(candidate).leads && world.p0_replica(candidate).term > term
    });
}

/// Elects a leader that lacks the entries which have been held back, and lets it replace them.
fn replace_the_entry(world: &mut World, candidate: Nodes) {
    elect(world, candidate);
    world.wait(20..=30);
    world.resume();
}

/// a3 keeps a1's entry, while three voters acknowledge the entry that b1 has put in its place.
fn replica_with_a_replaced_entry_hears_the_next_terms_acknowledgements(world: &mut World) {
    world.quiesce();
    world.hold(|packet| in_p0(packet) && packet.goes(A1, ALL - A3));
    log_a_transfer(world, A1 | A3);
    world.hold(|packet| in_p0(packet) && (packet.goes(A1, ALL) || append(packet, ALL, A3)));
    replace_the_entry(world, B1);
}

/// This is figure 8 of the Raft paper. a1's entry reaches every data voter in a later term of a1's,
/// and b3 can still replace it with the entry that it made in the term between.
fn entry_of_an_earlier_term_reaches_three_voters_and_is_replaced(world: &mut World) {
    // Each append now carries one entry, so that the old entry can travel without a new one.
    world.setup.tuning.replication.append_bytes_max = 1;
    world.restart(A1);
    world.reach("a1 leads again", |world| world.p0_replica(A1).leads && world.is_normal());
    world.quiesce();
    let appends_nothing = |packet: &Envelope| {
        in_p0(packet) && (append(packet, ALL, ALL) || packet.kind() == Some(PacketKind::TimeoutNow))
    };
    world.hold(appends_nothing);
    let index = log_a_transfer(world, A1);
    let term = world.p0_replica(A1).term;
    elect(world, B3);
    world.wait(8..=10);
    world.hold(move |packet| {
        let is_new = packet.last_entry().is_some_and(|entry| entry.term > term);
        appends_nothing(packet) && (is_new || !packet.goes(A1, A2 | B1 | B2))
    });
    elect(world, A1);
    world.reach("every data voter has the old entry", |world| {
        [A2, B1, B2].map(|node| world.p0_replica(node).durable.index) == [index; 3]
    });
    world.wait(3..=4);
    world.hold(|packet| in_p0(packet) && packet.goes(A1, ALL));
    replace_the_entry(world, B3);
}

/// b1 has heard a1 and a2 acknowledge an index at which it then logs an entry of its own.
fn new_leader_remembers_acknowledgements_of_the_last_term(world: &mut World) {
    world.quiesce();
    world.hold(|packet| in_p0(packet) && append(packet, A1, B | W));
    log_a_transfer(world, A1 | A2);
    world.hold(|packet| in_p0(packet) && (raft(packet, A, B | W) || raft(packet, B, A)));
    replace_the_entry(world, B1);
}

/// The three copies span both sites, but the other voters can elect a leader without them.
fn only_the_leader_and_the_learners_have_an_entry(world: &mut World) {
    world.quiesce();
    world.hold(|packet| in_p0(packet) && packet.goes(A1, ALL - A3 - B3));
    log_a_transfer(world, A1 | A3 | B3);
    replace_the_entry(world, B1);
}

/// a3 takes a2's vote, but that cannot take effect on b3 before it is on b3's disk. a1, a2 and b2
/// then acknowledge an entry, and a3, b1 and the witness elect a leader without it.
fn replica_with_a_stalled_disk_hears_from_a_former_voter(world: &mut World) {
    world.quiesce();
    world.hang_disk(B3.id(), FOR_EVER);
    world.drain(A2);
    world.reach("a3 votes in a2's place", |world| world.voters(P0) == Some(A1 | A3 | B1 | B2 | W));
    world.wait(40..=50);
    world.hold(|packet| in_p0(packet) && packet.goes(A1, A3 | B1 | W));
    let index = log_a_transfer(world, A1 | A2 | B2);
    let b3 = world.p0_replica(B3);
    world.require(
        "b3 has the entry, and takes a2 for a voter",
        b3.last.index >= index && b3.voters.contains(&A2.id()),
    );
    elect(world, B1);
    world.hang_disk(B3.id(), ms(0));
    world.drain(Nodes::default());
    world.resume();
}

/// While a3 takes a2's vote, both are voters, so site A has three.
fn three_voters_of_one_site_acknowledge_during_a_change_of_voters(world: &mut World) {
    world.quiesce();
    world.drain(A2);
    world.reach("a1 is in the joint configuration", |world| world.p0_replica(A1).joint);
    let leaves_the_site = |packet: &Envelope| in_p0(packet) && append(packet, A1, B | W);
    world.network.hold_in_flight(leaves_the_site);
    world.hold(leaves_the_site);
    log_a_transfer(world, A1 | A2 | A3);
    world.require("a1 is still in the joint configuration", world.p0_replica(A1).joint);
    world.drain(Nodes::default());
    world.resume();
}

/// b3 has a2's acknowledgement. a2 loses the entry, and finishes restart recovery by a poll, in
/// which b3 takes no part. Only then do a1 and b1 store the entry and acknowledge it.
fn learner_misses_the_restart_of_a_voter_that_forgot(world: &mut World) {
    world.quiesce();
    world.hang_disk(A1.id(), FOR_EVER);
    world.hold(|packet| in_p0(packet) && append(packet, A1, ALL - A2 - B3));
    let index = log_a_transfer(world, A2 | B3);
    world.hold(|packet| in_p0(packet) && append(packet, A1, ALL));
    world.cut(A2, B3);
    world.restart_on_bad_disk(A2);
    world.reach("a2 has finished restart recovery", |world| world.p0_replica(A2).admitted);
    world.require("its vote floor is below the entry", world.p0_replica(A2).floor.index < index);
    world.hang_disk(A1.id(), ms(0));
    // b3 counts their acknowledgements only if it has the later entries that they name too.
    world.release(|packet| packet.goes(A1, B1 | B3));
    world.reach("a1 and b1 have the entry", |world| {
        [A1, B1].iter().all(|&node| world.p0_replica(node).durable.index >= index)
    });
    world.wait(3..=4);
    replace_the_entry(world, B2);
}

/// The other three data voters are enough. a1's own gateway answers reads, but no transfers, whose
/// IDs it would have to look up on its disk. a1 then dies with none of those entries stored.
fn transfers_are_answered_while_the_leaders_disk_stalls(world: &mut World) {
    world.quiesce();
    let before = world.p0_replica(A1);
    world.hang_disk(A1.id(), FOR_EVER);
    for gateway in [A2, A3, B1, B2, B3] {
        let transfer = world.pay(gateway);
        world.expect("the transfer is answered", |world| world.is_answered(transfer));
        let read = world.read(A1);
        world.expect("the read is answered", |world| world.is_answered(read));
    }
    let after = world.p0_replica(A1);
    if !after.leads || after.term != before.term {
        fail!(Stuck, "the transfers waited for another leader");
    }
    check!(after.durable == before.durable, "a1 takes a write for finished, and its disk hangs");
    world.kill(A1);
    world.hang_disk(A1.id(), ms(0));
    world.start(A1);
    world.resume();
}
