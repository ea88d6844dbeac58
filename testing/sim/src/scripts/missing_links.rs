//! Scripts in which the replica with the longest log reaches no quorum, and the one that reaches a
//! quorum needs its vote. The last ones cut links within a site.

use super::degraded::lose_site_b;
use super::helpers::{P0, append};
use super::scripts;
use crate::nodes::*;
use crate::world::World;

scripts![
    site_dies_while_a_deposed_leader_is_ahead_and_cut_from_the_witness,
    only_replica_with_a_quorum_is_far_behind,
    only_replica_with_a_quorum_has_entries_of_a_deposed_leader,
    only_replica_with_a_quorum_is_below_its_vote_floor,
    only_replica_with_a_quorum_has_missed_a_change_of_voters,
    voter_is_cut_from_its_neighbours_and_then_the_other_site_dies,
    any_link_within_a_site_is_cut_and_then_the_other_site_dies,
];

/// a2 reaches a quorum, but needs the vote of a1, whose log is longer. a1 no longer leads, so a2
/// must pull its entries.
fn site_dies_while_a_deposed_leader_is_ahead_and_cut_from_the_witness(world: &mut World) {
    world.kill(A3);
    world.cut(A1, W);
    world.wait(600..=700);
    world.hold(|packet| append(packet, ALL, ALL) && packet.partition() == Some(P0));
    world.pay(A1);
    world.wait(20..=30);
    world.campaign(B1, P0);
    world.reach("a1 is deposed", |world| !world.p0_replica(A1).leads);
    world.kill(B);
    world.wait(150..=160);
    world.repair_links();
    world.cut(A1, W);
    world.expect_service_at(A2);
}

/// a2 lacks entries that a3 has only on its disk, or has compacted away.
fn only_replica_with_a_quorum_is_far_behind(world: &mut World) {
    lose_site_b(world);
    world.hold(|packet| append(packet, ALL, A2) && packet.partition() == Some(P0));
    for _ in 0..world.rng.pick(&[10, 100]) {
        world.pay_until_settled(A1);
    }
    world.reach("a2 has lost its vote", |world| world.voters(P0) == Some(A1 | A3 | W));
    world.cut(A3, W);
    world.wait(200..=220);
    world.kill(A1);
    world.hold(|_| false);
    world.expect_service_at(A2);
}

/// a1's last entries never left it, and the other survivor has those of a later term in their place.
fn only_replica_with_a_quorum_has_entries_of_a_deposed_leader(world: &mut World) {
    lose_site_b(world);
    world.reach("a1 leads", |world| world.leader(P0) == Some(A1.id()));
    world.cut(A1, ALL);
    world.pay(A1);
    world.expect_voters(A2 | A3 | W);
    world.pay_until_settled(A2);
    let leader = Nodes::from(world.leader(P0).expect("a transfer has just settled"));
    world.cut((A2 | A3) - leader, W);
    world.wait(200..=220);
    world.kill(leader);
    world.reconnect(A1, ALL);
    world.expect_service_at(A1);
}

/// a2 has restarted and rejoined, and has yet to get the entries that would let it campaign.
fn only_replica_with_a_quorum_is_below_its_vote_floor(world: &mut World) {
    lose_site_b(world);
    world.hold(|packet| append(packet, ALL, A2) && packet.partition() == Some(P0));
    world.kill(A2);
    world.expect_voters(A1 | A3 | W);
    world.start(A2);
    world.reach("a2 has rejoined", |world| {
        world.partitions().all(|it| world.replica(A2.id(), it).is_some_and(|it| it.admitted))
    });
    world.cut(A3, W);
    world.wait(200..=220);
    world.kill(A1);
    world.hold(|_| false);
    world.expect_service_at(A2);
}

/// b3's log still says that site A votes alone, so b3 must learn from its peers that it reaches a quorum.
fn only_replica_with_a_quorum_has_missed_a_change_of_voters(world: &mut World) {
    lose_site_b(world);
    world.start(B3);
    world.reach("b3 knows that site A votes alone", |world| {
        world.replica(B3.id(), P0).is_some_and(|it| it.admitted && it.possible_voters.len() == 3)
    });
    world.hold(|packet| append(packet, ALL, B3) && packet.partition() == Some(P0));
    world.start(B1 | B2);
    world.await_that("both sites serve", |world| world.holder().is_none());
    world.cut(B1, B2);
    world.kill(A);
    world.hold(|_| false);
    world.expect_service_at(B3);
}

/// The voter keeps up with a leader in the other site, so only the cut itself can cost it its vote.
fn voter_is_cut_from_its_neighbours_and_then_the_other_site_dies(world: &mut World) {
    let (voter, site, other) =
        [(A1, A, B), (A2, A, B), (B1, B, A), (B2, B, A)][world.origin.1 as usize % 4];
    match world.rng.within(0..3) {
        0 => world.cut(voter, site - voter),
        1 => world.cut_one_way(voter, site - voter),
        _ => world.cut_one_way(site - voter, voter),
    }
    world.wait(3000..=3100);
    world.expect_reason(other & (A3 | B3), "links within site");
    world.kill(other);
    world.expect_service();
}

fn any_link_within_a_site_is_cut_and_then_the_other_site_dies(world: &mut World) {
    let links = [(A1, A2), (A1, A3), (A2, A3), (B1, B2), (B1, B3), (B2, B3)];
    let (one, neighbour) = links[world.origin.1 as usize % 6];
    let other = if A.has(one.id()) { B } else { A };
    world.cut(one, neighbour);
    world.wait(3000..=3100);
    world.expect_reason(other & (A3 | B3), "links within site");
    world.kill(other);
    world.expect_service();
}
