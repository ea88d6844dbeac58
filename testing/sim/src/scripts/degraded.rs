//! Scripts in which one site serves alone, and then something else fails.

use ledger::PartitionId;
use replication::Site;
use service::{Call, Caller, Cursor, FeedQuery, Reply};

use super::helpers::P0;
use super::recoveries::recover_every_commit;
use super::scripts;
use crate::clock::ms;
use crate::failure::{check, fail};
use crate::faults::BadDisk;
use crate::invariants::group;
use crate::nodes::*;
use crate::world::World;

scripts![
    site_dies_and_then_the_leader,
    site_dies_and_then_a_follower,
    site_dies_and_then_the_witness,
    site_dies_and_then_the_witness_and_then_a_leader,
    holder_is_cut_from_the_witness_as_a_transfer_arrives: FullWitness,
    holder_is_cut_from_the_witness_as_reads_arrive: FullWitness,
    holder_reaches_the_other_site_and_not_the_witness,
    holder_reaches_only_one_machine_of_the_other_site: FullWitness,
    lone_site_that_is_cut_from_the_witness_loses_its_leader,
    site_dies_and_then_the_leader_restarts,
    site_dies_and_then_a_leader_with_a_lagging_follower,
    voters_follow_a_machine_that_comes_and_goes,
    machine_flaps_in_the_only_site,
    link_is_cut_again_on_the_way_back,
    holder_dies: FullWitness,
    holder_dies_before_it_uses_the_grant: FullWitness,
    holder_dies_and_the_other_site_insists: FullWitness,
    holder_dies_while_the_other_site_is_evicted,
    holder_dies_in_the_hold_down,
    returning_site_catches_up_within_its_rate_limit: Unwitnessed,
    lone_site_logs_its_receipts_with_the_next_transfer: ProductionRoles,
    holders_leader_dies_as_the_link_returns,
    power_fails_in_the_only_site,
    power_fails_in_the_only_site_and_at_the_witness,
    only_site_and_the_witness_restart_and_only_the_site_reaches_the_other,
    only_site_and_the_witness_restart_and_the_other_is_given_up,
    only_site_and_the_witness_restart_and_the_other_returns_empty,
    three_voters_restart_without_the_witness,
    three_voters_restart_but_for_one,
    one_of_two_voters_restarts,
    two_voters_and_the_witness_restart,
    two_voters_restart_without_the_witness,
    power_fails_during_the_shrink,
    power_fails_during_the_way_back,
];

pub fn lose_site_b(world: &mut World) {
    world.kill(B);
    world.expect_voters(A);
    world.wait(50..=100);
}

pub fn lose_site_b_and_a3(world: &mut World) {
    lose_site_b(world);
    world.kill(A3);
    world.expect_voters(A1 | A2 | W);
    world.wait(50..=100);
}

/// Cuts the link between the sites. When both sites are healthy and reach the witness, the witness
/// gives the grant to site A.
pub fn cut_off_site_b(world: &mut World) {
    world.cut(A, B);
    world.expect_voters(A);
    world.wait(50..=100);
}

/// Starts these nodes after a power loss while site A served alone. If the witness is among them, it first
/// hears from site B, which dies again without having met site A. So site A does not wait for site B, and
/// gets no help from it either.
pub fn start_after_news_of_site_b(world: &mut World, nodes: Nodes) {
    if (nodes - world.running()).has(W.id()) && (nodes & B).is_empty() {
        world.cut(A, B);
        world.start(B | W);
        world.reach("the witness has heard from site B", |world| {
            (B & world.running()).iter().all(|node| world.replicator(W.id()).is_alive(node))
        });
        world.kill(B);
        world.wait(20..=30);
        world.reconnect(A, B);
    }
    world.start(nodes);
}

/// Site A and the witness have all restarted. They must wait until the witness has heard from all of site B.
pub fn expect_a_wait_for_news_of_site_b(world: &mut World) {
    world.expect_refusal_at(A);
    world.expect_reason(A1, "site b to say what it has");
    world.cut(A, B);
    world.start(B);
    world.reach("the witness has heard from site B", |world| {
        (B & world.running()).iter().all(|node| world.replicator(W.id()).is_alive(node))
    });
    world.kill(B);
}

fn site_dies_and_then_the_leader(world: &mut World) {
    lose_site_b(world);
    world.kill(A1);
    world.expect_service();
}

fn site_dies_and_then_a_follower(world: &mut World) {
    lose_site_b(world);
    world.kill(A2);
    world.expect_service();
}

/// Site A must wait for the witness, and even an empty one will do.
fn site_dies_and_then_the_witness(world: &mut World) {
    lose_site_b(world);
    world.kill(W);
    world.expect_refusal_in_isolation_at(A);
    world.expect_reason(A2, "contact with the witness");
    if world.rng.percent(50) {
        world.swap_disk(W.id(), BadDisk::Empty);
    }
    world.start(W);
    world.expect_service();
}

/// The site waits both for contact and for an election. Any witness ends both.
fn site_dies_and_then_the_witness_and_then_a_leader(world: &mut World) {
    lose_site_b(world);
    world.stop_load();
    world.kill(W);
    world.expect_refusal_in_isolation_at(A);
    let leader = Nodes::from(world.leader(P0).expect("site A can commit"));
    world.kill(leader);
    world.wait_about_a_second();
    for gateway in (A & world.running()).iter().map(Nodes::from) {
        let read = world.read(gateway);
        world.expect("the read has a reply", |world| world.clients.reply(read).is_some());
        let reply = world.clients.reply(read);
        check!(matches!(reply, Some(Reply::Retry(_))), "{gateway} has answered {reply:?}");
        world.expect_reason(gateway, "witness to come back: too few voters are in contact");
    }
    if world.rng.percent(50) {
        world.swap_disk(W.id(), BadDisk::Empty);
    }
    world.start(W);
    world.resume();
}

/// The transfers commit long before the failure detector notices the second cut.
fn holder_is_cut_from_the_witness_as_a_transfer_arrives(world: &mut World) {
    cut_off_site_b(world);
    world.cut(A, W);
    let calls = [A1, A2, A3].map(|gateway| world.pay(gateway));
    world.expect_refusal_in_isolation_at(DATA);
    let is_any_answered = calls.into_iter().any(|call| world.is_answered(call));
    check!(!is_any_answered, "P5: site A has answered a transfer that arrived after the cut");
    world.reconnect(A, W);
    world.expect_service_at(A);
}

/// Site A cannot know whether a recovery has given it up since the cut, so whatever it reads may be
/// stale. It has the answers long before the failure detector notices the cut.
fn holder_is_cut_from_the_witness_as_reads_arrive(world: &mut World) {
    cut_off_site_b(world);
    world.stop_load();
    let [paid, unsent] = [(); 2].map(|()| world.clients.workload.probe_transfer(P0));
    let payment = world.call(A1.id(), Caller::Operator, Call::Transfer(paid));
    world.reach("a transfer is answered", |world| world.is_answered(payment));
    let account = world.invariants.reference(P0).ledger().account(paid.credit);
    let member = account.expect("it is open").member;
    let reads = [
        Call::Balance(paid.credit),
        Call::Lookup(paid.id),
        Call::Lookup(unsent.id),
        Call::Feed(FeedQuery { member, after: Cursor::default(), limit: 1 }),
        Call::Cutoff(None),
        Call::Audit { after: 0, limit: 1 },
    ];
    world.cut(A, W);
    let calls = [A1, A2, A3]
        .map(|at| reads.clone().map(|read| world.call(at.id(), Caller::Operator, read)));
    world.expect_refusal_in_isolation_at(DATA);
    for &call in calls.as_flattened() {
        let reply = world.clients.reply(call);
        check!(matches!(reply, Some(Reply::Retry(_))), "P4: site A has answered {reply:?}");
    }
    world.reconnect(A, W);
    world.resume();
}

/// Site B is evicted, and its contact is no substitute for the witness.
fn holder_reaches_the_other_site_and_not_the_witness(world: &mut World) {
    lose_site_b(world);
    world.evict(Site::B);
    world.kill(W);
    world.start(B1);
    world.expect_refusal_in_isolation_at(A);
    world.start(B - B1);
    world.expect_refusal_in_isolation_at(A);
    world.start(W);
    world.expect_service_at(A);
    world.expect_voters(A);
}

/// To site A and b1, this is the same as if a recovery had given them up, and had converted the others.
fn holder_reaches_only_one_machine_of_the_other_site(world: &mut World) {
    world.evict(Site::B);
    world.expect_voters(A);
    world.stop_load();
    world.cut(A | B1, ALL - A - B1);
    let calls = [world.pay(A1), world.read(A2)];
    world.expect_refusal_in_isolation_at(A);
    check!(!calls.into_iter().any(|it| world.is_answered(it)), "site A has answered on b1's word");
    world.expect_reason(A1, "contact with the witness");
}

/// Site B takes over, and site A's gateways serve through it.
fn lone_site_that_is_cut_from_the_witness_loses_its_leader(world: &mut World) {
    world.evict(Site::B);
    world.expect_voters(A);
    world.cut(A, W);
    world.kill(A1);
    world.expect_service_at(A);
}

fn site_dies_and_then_the_leader_restarts(world: &mut World) {
    lose_site_b(world);
    world.kill(A1);
    world.wait(0..=200);
    world.start(A1);
    world.expect_service();
}

fn site_dies_and_then_a_leader_with_a_lagging_follower(world: &mut World) {
    lose_site_b(world);
    world.cut(A1, A2);
    world.pay_until_settled(A1);
    world.kill(A1);
    world.expect_service();
}

fn voters_follow_a_machine_that_comes_and_goes(world: &mut World) {
    let site = world.rng.pick(&[A, B]) & world.setup.nodes;
    let machine = Nodes::from(world.rng.pick(&site.iter().collect::<Vec<_>>()));
    world.kill(DATA - site);
    world.expect_voters(site);
    world.kill(machine);
    world.expect_voters((site - machine) | W);
    world.expect_service();
    world.start(machine);
    world.expect_voters(site);
    world.expect_service();
}

fn machine_flaps_in_the_only_site(world: &mut World) {
    lose_site_b(world);
    for _ in 0..6 {
        let machine = world.rng.pick(&[A1, A2, A3]);
        world.kill(machine);
        world.wait(0..=700);
        world.start(machine);
        world.wait(0..=300);
    }
    world.expect_service();
}

/// One partition has closed the grant and the others have not, so site A needs a grant with a new
/// number.
fn link_is_cut_again_on_the_way_back(world: &mut World) {
    cut_off_site_b(world);
    world.repair_links();
    world.hold(|packet| packet.goes(ALL, B) && packet.partition() == Some(PartitionId(2)));
    world.reach("one partition has closed the grant", |world| world.p0_replica(A1).closed == 1);
    world.require("the grant is still held", world.holder().is_some());
    world.cut(A, B);
    world.expect_service();
}

/// Site A dies with acknowledged transfers that exist nowhere else, so site B must refuse to serve.
fn holder_dies(world: &mut World) {
    cut_off_site_b(world);
    world.pay_until_settled(A1);
    world.kill(A);
    world.wait(150..=160);
    world.repair_links();
    world.expect_refusal_at(B);
    world.wait_about_a_second();
    world.expect_refusal_at(B);
}

/// The witness has acknowledged nothing that site B lacks, so that may take over even without any entries.
fn holder_dies_before_it_uses_the_grant(world: &mut World) {
    world.cut(A, B);
    world.reach("the grant is on the witness's disk", |world| world.holder().is_some());
    world.kill(A);
    world.expect_service_at(B);
}

/// Site B's logs get ahead of the witness's position. Site A then commits alone again and dies, and
/// every node in B starts an election. None of them may serve.
fn holder_dies_and_the_other_site_insists(world: &mut World) {
    world.cut(A, B);
    world.reach("site A holds the grant", |world| world.grant(A1).holder().is_some());
    world.wait(0..=300);
    world.repair_links();
    world.cut(A, W);
    world.wait(0..=200);
    world.cut(A, B);
    world.wait(0..=50);
    world.kill(A);
    world.repair_links();
    for node in [B1, B2, B3] {
        world.partitions().for_each(|partition| world.campaign(node, partition));
        world.wait(100..=120);
    }
    world.expect_refusal_at(B);
}

fn holder_dies_while_the_other_site_is_evicted(world: &mut World) {
    world.evict(Site::B);
    world.expect_voters(A);
    lose_the_holder_under_load(world);
}

/// Site A dies when site B has returned and caught up, but does not vote yet.
fn holder_dies_in_the_hold_down(world: &mut World) {
    cut_off_site_b(world);
    world.repair_links();
    lose_the_holder_under_load(world);
}

/// A leader sends each entry to site B before it commits the entry. Once the last packets have
/// arrived, B must therefore have every committed entry. Otherwise one of B's logs could hold the
/// effect of an entry that another of its logs lacks.
fn lose_the_holder_under_load(world: &mut World) {
    world.wait(700..=800);
    world.setup.request_gap = ms(1);
    world.wait(200..=300);
    world.require("site A votes alone", world.voters(P0) == Some(A & world.setup.nodes));
    world.kill(A);
    world.setup.request_gap = ms(20);
    world.wait(20..=30);
    for partition in world.partitions() {
        let committed = world.invariants.reference(partition).last_index();
        for node in (world.replicas_of(partition) & B).iter() {
            let last = world.disk(node.into()).last_index(group(partition));
            check!(
                last >= committed,
                "p{}: site B has {last} of {committed} committed entries",
                partition.0
            );
        }
    }
}

/// A returning site is sent new entries at once, but the entries that it has missed must stay
/// within the catch-up rate limit, so that they do not flood the link.
fn returning_site_catches_up_within_its_rate_limit(world: &mut World) {
    let partitions = u64::from(world.setup.placement.partitions.get());
    let tuning = &mut world.setup.tuning.replication;
    // Every entry counts as at least 64 bytes, so this allows each partition at most one entry in each tick of 10
    // ms, for the whole site.
    (tuning.catch_up_bytes_per_s, tuning.retain_absent_bytes) = (6400 * partitions, 1 << 20);
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    cut_off_site_b(world);
    // Each is sent once the last is decided. Its answer would also wait for the witness.
    for _ in 0..200 {
        let (_, transfer) = world.pay_as_the_owner(A1);
        world.expect("the transfer is decided", |world| world.decision(transfer.id).is_some());
    }
    world.stop_load();
    world.wait_about_a_second();
    let before = world.p0_replica(B1).last.index;
    world.repair_links();
    world.reach("b1 begins to catch up", |world| world.p0_replica(B1).last.index > before);
    // The budget takes over a second to grow to its limit, so the first 50 ticks alone would prove little.
    let size = |world: &World, index| {
        world.invariants.reference(P0).entry(index).map(|entry| entry.data.len() as u64 + 64)
    };
    let missed = |world: &World| -> u64 {
        (world.p0_replica(B1).last.index + 1..).map_while(|it| size(world, it)).sum()
    };
    for _ in 0..4 {
        let before = world.p0_replica(B1).last.index;
        world.run(ms(500));
        let sent = world.p0_replica(B1).last.index - before;
        check!(sent <= 60, "b1 was sent {sent} entries in 50 ticks");
        let sent_bytes: u64 = (before + 1..=before + sent).filter_map(|it| size(world, it)).sum();
        check!(sent_bytes <= 5000, "b1 was sent {sent_bytes} bytes in 50 ticks");
        // The size has a bound of its own, or a log that grew without need would be given more time.
        let bytes = missed(world);
        check!(bytes <= 70_000, "b1 has missed {bytes} bytes in the time of 200 transfers");
    }
    let bytes = missed(world);
    check!(bytes > 0, "b1 has caught up faster than the limit allows");
    // New entries do not count against the limit, so the load must not lengthen this time.
    let limit = ms(1000 * bytes / 6400 + 500);
    world.start_load();
    if !world.run_until(limit, |world| world.p0_replica(B1).last == world.p0_replica(A1).last) {
        world.describe();
        fail!(Stuck, "b1 has not caught up on {bytes} bytes in {limit:?} under load");
    }
}

/// Each transfer follows as the last is decided, so its entry can carry the receipt that is then due. With an
/// epoch for each receipt, there would be nearly two entries for each transfer.
fn lone_site_logs_its_receipts_with_the_next_transfer(world: &mut World) {
    cut_off_site_b(world);
    world.quiesce_among_the_running();
    let before = world.invariants.reference(P0).last_index();
    for _ in 0..100 {
        let (_, transfer) = world.pay_as_the_owner(A1);
        world.expect("the transfer is decided", |world| world.decision(transfer.id).is_some());
    }
    let entries = world.invariants.reference(P0).last_index() - before;
    check!(entries <= 150, "100 transfers in a row took {entries} entries");
}

fn holders_leader_dies_as_the_link_returns(world: &mut World) {
    cut_off_site_b(world);
    world.cut(A, W);
    world.wait(0..=300);
    world.kill(A1);
    world.repair_links();
    world.expect_service();
}

fn power_fails_in_the_only_site(world: &mut World) {
    lose_site_b(world);
    world.restart(A);
    world.expect_service();
}

fn power_fails_in_the_only_site_and_at_the_witness(world: &mut World) {
    lose_site_b(world);
    world.restart(A | W);
    expect_a_wait_for_news_of_site_b(world);
    world.expect_service();
}

fn only_site_and_the_witness_restart_and_only_the_site_reaches_the_other(world: &mut World) {
    lose_site_b(world);
    world.restart(A | W);
    world.cut(B, W);
    world.start(B);
    world.expect_service_at(A);
}

fn only_site_and_the_witness_restart_and_the_other_returns_empty(world: &mut World) {
    lose_site_b(world);
    world.restart(A | W);
    (B & world.setup.nodes).iter().for_each(|node| world.swap_disk(node, BadDisk::Empty));
    world.start(B1 | B2);
    world.expect_refusal_at(A);
    world.start(B3);
    world.expect_service_at(A);
}

fn only_site_and_the_witness_restart_and_the_other_is_given_up(world: &mut World) {
    lose_site_b(world);
    world.restart(A | W);
    world.expect_refusal_at(A);
    world.expect_reason(A2, "meridian recover --lost b");
    recover_every_commit(world, B);
    world.expect_service();
}

/// Site A cannot tell a witness that is down from one that an operator has moved to a recovered
/// ledger. It must refuse while the witness is away, and serve as soon as the witness is back and has
/// heard from site B, even with B down again.
fn three_voters_restart_without_the_witness(world: &mut World) {
    lose_site_b(world);
    world.kill(ALL);
    world.start(A);
    world.expect_refusal_at(A);
    world.start(W);
    expect_a_wait_for_news_of_site_b(world);
    world.expect_service();
}

fn three_voters_restart_but_for_one(world: &mut World) {
    lose_site_b(world);
    world.kill(A);
    world.start(A1 | A2);
    world.expect_refusal_at(A);
}

fn one_of_two_voters_restarts(world: &mut World) {
    lose_site_b_and_a3(world);
    world.restart(A1);
    world.expect_service();
}

fn two_voters_and_the_witness_restart(world: &mut World) {
    lose_site_b_and_a3(world);
    world.restart(A1 | A2 | W);
    world.expect_refusal_at(A);
    world.expect_reason(A1, "a3 to report");
    world.start(A3);
    expect_a_wait_for_news_of_site_b(world);
    world.expect_service();
}

/// a3 starts again too, but that does not help, because the third voter is the witness.
fn two_voters_restart_without_the_witness(world: &mut World) {
    lose_site_b_and_a3(world);
    world.kill(ALL);
    world.start(A);
    world.expect_refusal_at(A);
}

fn power_fails_during_the_shrink(world: &mut World) {
    world.cut(A, B);
    fail_power_during_a_change_of_voters(world);
}

fn power_fails_during_the_way_back(world: &mut World) {
    cut_off_site_b(world);
    world.repair_links();
    fail_power_during_a_change_of_voters(world);
}

fn fail_power_during_a_change_of_voters(world: &mut World) {
    let node = world.rng.pick(&[A1, A2]);
    world.reach("the old and the new voters both count", |world| {
        world.view(node.id()).is_changing_voters()
    });
    world.restart(ALL);
    world.repair_links();
    world.expect_service();
}
