//! Scripts in which a start finds one checkpoint or some of the log corrupt.
//!
//! The rest of that disk is intact, and may have the last copy of an acknowledged transfer. The
//! cluster must use it, and must not merely wait.

use replication::disk::LogWrite;
use replication::simulation::Rule;

use super::degraded::start_after_news_of_site_b;
use super::forks::is_heartbeat;
use super::helpers::{P0, P1, append, raft};
use super::machines::{A4, make_change};
use super::moves::add_a4;
use super::recoveries::{has_given_up_commits, recover, recover_every_commit};
use super::scripts;
use crate::failure::check;
use crate::faults::BadDisk::{
    self, DamagedCheckpoint, DamagedEnd, DamagedEntry, DamagedEntryAt, Earlier, Empty,
    MissingLogFile, Old, Truncated,
};
use crate::invariants::group;
use crate::network::Envelope;
use crate::nodes::*;
use crate::world::World;

scripts![
    last_copies_are_beside_damaged_checkpoints_of_different_partitions: FullWitness,
    last_copies_both_follow_a_damaged_checkpoint: FullWitness,
    last_copies_wait_for_the_only_intact_checkpoint: FullWitness,
    log_outlives_a_restart_so_that_an_older_checkpoint_can_replace_its_own,
    every_voter_has_a_damaged_checkpoint,
    leader_with_a_damaged_entry_does_not_hold_up_the_others,
    two_voters_with_damaged_entries_catch_up_from_the_third,
    power_fails_again_after_two_voters_have_given_up_their_damaged_logs,
    voters_that_have_given_up_their_logs_wait_for_the_last_copy,
    voters_that_have_given_up_their_logs_also_lose_their_last_writes,
    voters_go_back_to_disks_on_which_they_had_given_up_their_logs,
    ledger_is_recovered_after_two_voters_have_given_up_their_logs,
    replicas_move_after_two_voters_have_given_up_their_logs,
    last_copies_have_different_damaged_entries,
    only_copy_of_an_entry_comes_before_a_damaged_one,
    last_copies_are_both_damaged_in_several_places,
    damaged_logs_are_pieced_together_after_a_peers_checkpoint,
    gap_is_closed_with_a_peers_checkpoint_and_then_its_entries,
    gap_is_not_closed_with_an_entry_that_was_never_committed,
    gap_is_closed_although_the_first_source_had_a_replaced_entry,
    last_copies_are_both_at_a_damaged_end: BareMajorities & Unwitnessed,
    last_copies_are_both_in_a_damaged_last_write: BareMajorities & Unwitnessed,
    last_copies_are_both_in_a_missing_log_file: BareMajorities & Unwitnessed,
    nodes_that_have_caught_up_after_a_missing_log_file_count_again,
    last_copies_and_the_witness_all_lose_the_ends_of_their_logs: ProductionRoles & BareMajorities,
    two_voters_and_the_witness_lose_the_ends_of_their_logs_while_the_learner_is_down: ProductionRoles & BareMajorities,
    two_voters_and_the_witness_lose_all_that_their_site_logged_alone,
    last_two_machines_and_the_witness_lose_the_ends_of_their_logs,
    witness_admits_its_loss_until_its_disk_has_reached_its_floor,
    witness_counts_as_a_bad_disk_for_as_long_as_its_disk_admits_a_loss,
    witness_forgets_its_loss_in_an_idle_ledger_and_beside_a_site_that_serves_alone,
    emptied_witness_has_rejoined_without_a_position_when_two_voters_lose_their_disks: ProductionRoles & BareMajorities,
    truncated_voter_has_half_caught_up_when_the_other_two_lose_their_disks: ProductionRoles & BareMajorities,
    emptied_voter_has_half_caught_up_when_the_power_fails_and_the_other_two_lose_their_disks: ProductionRoles & BareMajorities,
    old_and_damaged_disk_fetches_a_checkpoint_while_the_other_two_are_empty: BareMajorities,
    old_and_damaged_disk_loses_its_power_after_it_has_fetched_a_checkpoint: BareMajorities,
    last_copy_is_beside_a_damaged_end: FullWitness,
    two_voters_with_damaged_ends_catch_up_from_the_third,
    recovery_warns_although_the_witness_lost_a_grant_that_it_had_not_noted,
    recovery_gives_up_the_log_of_a_partition_whose_files_are_missing,
];

fn last_copies_are_beside_damaged_checkpoints_of_different_partitions(world: &mut World) {
    settle_on_two_voters_and_lose_power(world);
    world.swap_disk(A1.id(), DamagedCheckpoint(P0));
    world.swap_disk(A2.id(), DamagedCheckpoint(P1));
    world.start(ALL);
    world.expect_service();
}

fn last_copies_both_follow_a_damaged_checkpoint(world: &mut World) {
    settle_on_two_voters_and_lose_power(world);
    damage_checkpoints(world, A1 | A2);
    start_after_news_of_site_b(world, A | W);
    world.expect_service();
}

/// The nodes restart while they wait, and must still have their entries afterwards.
fn last_copies_wait_for_the_only_intact_checkpoint(world: &mut World) {
    settle_on_two_voters_and_lose_power(world);
    damage_checkpoints(world, A1 | A2);
    start_after_news_of_site_b(world, A1 | A2 | W);
    world.expect_refusal_at(DATA);
    world.expect_reason(A1, "a1, a2 to fetch a checkpoint");
    world.restart(A1 | A2);
    world.start(A3);
    world.expect_service();
}

/// The learner a3 is down while the others take newer checkpoints, and they restart.
fn log_outlives_a_restart_so_that_an_older_checkpoint_can_replace_its_own(world: &mut World) {
    let replication = &mut world.setup.tuning.replication;
    (replication.retain_absent_bytes, replication.retain_bytes_max) = (1 << 20, 1 << 20);
    world.restart(ALL);
    world.expect_service();
    reach_compacted_logs(world);
    world.kill(A3);
    world.reach("a3 votes nowhere", |world| {
        world.partitions().all(|it| world.voters(it).is_some_and(|voters| !voters.has(A3.id())))
    });
    world.wait_about_a_second();
    let checkpoint = |world: &World, node| world.disk(node).checkpoint_index(group(P0));
    let newer = checkpoint(world, A3).max(world.disk(A3).last_index(group(P0))) + 1;
    pay_until(world, |world| {
        (world.replicas_of(P0) - A3).iter().all(|it| checkpoint(world, it.into()) > newer)
    });
    world.remove_rule(Rule::WaitForLearners);
    world.restart(ALL - A3);
    world.expect_service();
    world.kill(ALL);
    damage_checkpoints(world, DATA - A3);
    world.start(ALL);
    world.expect_service();
}

fn every_voter_has_a_damaged_checkpoint(world: &mut World) {
    reach_compacted_logs(world);
    world.kill(ALL);
    damage_checkpoints(world, DATA - B3);
    world.start(ALL);
    world.expect_service();
}

/// a1's log is the longest, and no checkpoint closes its gap. Its last entries were never committed.
fn leader_with_a_damaged_entry_does_not_hold_up_the_others(world: &mut World) {
    log_without_checkpoints(world);
    world.hold(|packet| append(packet, A1, ALL));
    world.pay(A1);
    world.reach("a1 is ahead", |world| world.p0_replica(A1).durable > world.p0_replica(A2).last);
    world.kill(ALL);
    world.repair_links();
    world.swap_disk(A1.id(), DamagedEntry(P0));
    world.start(ALL);
    world.expect_service();
}

/// Site A serves alone, so a3 cannot be elected until one of the other two has rejoined.
fn two_voters_with_damaged_entries_catch_up_from_the_third(world: &mut World) {
    log_without_checkpoints(world);
    super::degraded::lose_site_b(world);
    world.quiesce_among_the_running();
    world.kill(ALL);
    (A1 | A2).iter().for_each(|node| world.swap_disk(node, DamagedEntry(P0)));
    start_after_news_of_site_b(world, A | W);
    world.expect_service();
}

/// a3 has every entry throughout. The other two have cleared their logs, and have been sent nothing yet.
fn power_fails_again_after_two_voters_have_given_up_their_damaged_logs(world: &mut World) {
    cut_the_power_once_a1_and_a2_have_given_up_their_logs(world);
    start_after_news_of_site_b(world, A | W);
    world.expect_service();
}

/// The ends that a1 and a2 have stored must not stand in for the entries.
fn voters_that_have_given_up_their_logs_wait_for_the_last_copy(world: &mut World) {
    cut_the_power_once_a1_and_a2_have_given_up_their_logs(world);
    world.swap_disk(A3.id(), Empty);
    start_after_news_of_site_b(world, A | W);
    world.expect_refusal_at(A);
    mount_volumes(world, A3);
}

/// An unknown end overrides the stored one.
fn voters_that_have_given_up_their_logs_also_lose_their_last_writes(world: &mut World) {
    cut_the_power_once_a1_and_a2_have_given_up_their_logs(world);
    world.back_up();
    start_after_news_of_site_b(world, A | W);
    world.expect_service();
    world.kill(ALL);
    expect_a_wait_after_truncation(world, A1 | A2, A | W);
}

/// a3 has recorded that both have since committed more than their stored ends.
fn voters_go_back_to_disks_on_which_they_had_given_up_their_logs(world: &mut World) {
    cut_the_power_once_a1_and_a2_have_given_up_their_logs(world);
    world.back_up();
    start_after_news_of_site_b(world, A | W);
    world.expect_service();
    world.quiesce_among_the_running();
    world.kill(ALL);
    (A1 | A2).iter().for_each(|node| world.swap_disk(node, Old));
    start_after_news_of_site_b(world, A | W);
    world.expect_refusal_at(A);
    mount_volumes(world, A1 | A2);
}

fn ledger_is_recovered_after_two_voters_have_given_up_their_logs(world: &mut World) {
    cut_the_power_once_a1_and_a2_have_given_up_their_logs(world);
    let lost = B | world.rng.pick(&[A1, W]);
    start_after_news_of_site_b(world, (A | W) - lost);
    world.wait_about_a_second();
    recover_every_commit(world, lost);
    world.restart(DATA - lost);
    if lost.has(A1.id()) {
        world.expect_refusal_at(A);
        world.expect_reason(A2, "a1 to report");
        world.rejoin(A1);
        world.start(A1);
    }
    world.expect_service();
    world.restart(W);
    world.expect_service();
}

fn replicas_move_after_two_voters_have_given_up_their_logs(world: &mut World) {
    cut_the_power_once_a1_and_a2_have_given_up_their_logs(world);
    world.start(ALL);
    world.expect_service();
    add_a4(world);
    world.await_that("a4 has replicas", World::is_normal);
    make_change(world, &world.removal_of(A4));
    world.await_that("a4 is gone", |world| !world.setup.nodes.has(A4.id()));
    world.restart(ALL);
    world.expect_service();
}

fn cut_the_power_once_a1_and_a2_have_given_up_their_logs(world: &mut World) {
    log_without_checkpoints(world);
    super::degraded::lose_site_b(world);
    world.quiesce_among_the_running();
    world.kill(ALL);
    // A copy of a3's checkpoint would close any gap before it, and that log would then be kept.
    let (a3, p0) = (world.disk(A3), group(P0));
    let checkpoints = [A1, A2, A3].map(|node| world.disk(node).checkpoint_index(p0));
    let beyond = checkpoints.into_iter().fold(1, u64::max) + 1..a3.last_index(p0);
    let damaged = [A1, A2].map(|node| (node, world.rng.within(beyond.clone())));
    damage_entries(world, damaged);
    world.hold(|packet| raft(packet, ALL, A1 | A2) && packet.partition() == Some(P0));
    start_after_news_of_site_b(world, A | W);
    world.reach("both have rejoined without their entries", |world| {
        [A1, A2].iter().all(|&it| world.p0_replica(it).admitted && !world.disk(it).has_gap())
    });
    world.kill(ALL);
    world.repair_links();
}

/// a3 has the entries that a1 and a2 have lost, and they have the later ones. There is no checkpoint.
fn last_copies_have_different_damaged_entries(world: &mut World) {
    let shared = settle_without_a3_or_a_checkpoint(world);
    damage_entries(world, [(A1, shared - 1), (A2, shared - 2)]);
    world.start(ALL);
    world.expect_service();
}

/// a1 and a2 have every entry between them, but each log begins after its damaged one.
fn only_copy_of_an_entry_comes_before_a_damaged_one(world: &mut World) {
    let shared = settle_without_a3_or_a_checkpoint(world);
    damage_entries(world, [(A1, shared + 2), (A2, shared + 1)]);
    world.start(ALL);
    world.expect_service();
}

/// The holes take turns, so neither has all that comes before the other's last one.
fn last_copies_are_both_damaged_in_several_places(world: &mut World) {
    let shared = settle_without_a3_or_a_checkpoint(world);
    damage_entries(world, [(A1, shared - 1), (A2, shared)]);
    damage_entries(world, [(A1, shared + 1), (A2, shared + 2)]);
    world.swap_disk(A3.id(), DamagedEntryAt(P0, shared - 2));
    world.start(ALL);
    world.expect_service();
}

fn damaged_logs_are_pieced_together_after_a_peers_checkpoint(world: &mut World) {
    reach_compacted_logs(world);
    let shared = settle_without_a3_or_a_checkpoint(world);
    damage_checkpoints(world, A1 | A2);
    damage_entries(world, [(A1, shared + 2), (A2, shared + 1)]);
    start_after_news_of_site_b(world, A | W);
    world.expect_service();
}

/// a1 and a2 have lost their checkpoints too, and a3's is too old for their entries.
fn gap_is_closed_with_a_peers_checkpoint_and_then_its_entries(world: &mut World) {
    reach_compacted_logs(world);
    let shared = settle_without_a3_or_a_checkpoint(world);
    damage_checkpoints(world, A1 | A2);
    damage_entries(world, [(A1, shared - 1), (A2, shared - 2)]);
    start_after_news_of_site_b(world, A | W);
    world.expect_service();
}

/// Site A serves alone, and the power fails. Returns an old leader, its two peers, and the index after which
/// they have replaced its entries.
fn replace_an_old_leaders_last_entry(world: &mut World) -> (Nodes, Vec<Nodes>, u64) {
    log_without_checkpoints(world);
    super::degraded::lose_site_b(world);
    world.quiesce_among_the_running();
    let (leader, shared) = (world.leader(P0), world.disk(A3).last_index(group(P0)));
    let old = Nodes::from(leader.expect("site A serves"));
    world.hold(move |packet| append(packet, old, ALL));
    world.pay(old);
    world.reach("it is ahead", |world| world.disk(old).last_index(group(P0)) > shared);
    world.kill(old);
    let others: Vec<Nodes> = [A1, A2, A3].into_iter().filter(|&node| node != old).collect();
    world.pay_until_settled(others[0]);
    world.pay_until_settled(others[0]);
    world.quiesce_among_the_running();
    world.kill(ALL);
    world.repair_links();
    (old, others, shared)
}

/// The old leader's last entry was replaced, and is the only one that is left at its index.
fn gap_is_not_closed_with_an_entry_that_was_never_committed(world: &mut World) {
    let (_, others, shared) = replace_an_old_leaders_last_entry(world);
    damage_entries(world, [(others[0], shared + 1), (others[1], shared + 1)]);
    start_after_news_of_site_b(world, A | W);
    world.expect_refusal_at(A);
    let has_gap = |&node: &Nodes| world.disk(node).has_gap();
    check!(others.iter().all(has_gap), "a gap was closed with the wrong entry");
    world.kill(ALL);
    for node in others.iter().map(|it| it.id()) {
        world.swap_disk(node, Earlier(world.machine(node).volumes.len() - 1));
    }
    world.start(ALL);
    world.expect_service();
}

/// The two sources are asked in turn. The witness stays down, so that no leader can close the gap.
fn gap_is_closed_although_the_first_source_had_a_replaced_entry(world: &mut World) {
    let (old, others, shared) = replace_an_old_leaders_last_entry(world);
    let (stranded, whole) = (others[0], others[1]);
    world.swap_disk(stranded.id(), DamagedEntryAt(P0, shared + 1));
    world.start(old | stranded);
    world.expect_refusal_at(old | stranded);
    world.wait_about_a_second();
    world.start(whole);
    world.await_that("the gap is closed", |world| !world.disk(stranded).has_gap());
    world.start(ALL);
    world.expect_service();
}

/// Site A serves alone, and then the power fails. Returns the index at which a3's log ends.
pub(super) fn settle_without_a3_or_a_checkpoint(world: &mut World) -> u64 {
    log_without_checkpoints(world);
    super::degraded::lose_site_b(world);
    world.quiesce_among_the_running();
    let shared = world.disk(A3).last_index(group(P0));
    world.kill(A3);
    world.pay_until_settled(A1);
    pay_until(world, |world| {
        [A1, A2].iter().all(|&it| world.disk(it).last_index(group(P0)) > shared + 2)
    });
    world.kill(ALL);
    shared
}

pub(super) fn damage_entries(world: &mut World, damaged: [(Nodes, u64); 2]) {
    for (node, index) in damaged {
        world.swap_disk(node.id(), DamagedEntryAt(P0, index));
    }
}

/// Each node has made one more write, for another partition, so its store knows where the log ended.
fn last_copies_are_both_at_a_damaged_end(world: &mut World) {
    let index = lose_power_as_two_voters_commit(world);
    for node in (A1 | A2).iter() {
        world.machine_mut(node).disk.contents.write(LogWrite::default());
        world.swap_disk(node, DamagedEnd(P0, index));
    }
    expect_a_wait_for_the_volumes_of_a1_and_a2(world);
}

/// The logs are just as they would be if the power had failed a moment earlier, and torn both writes.
fn last_copies_are_both_in_a_damaged_last_write(world: &mut World) {
    let index = lose_power_as_two_voters_commit(world);
    (A1 | A2).iter().for_each(|node| world.swap_disk(node, DamagedEnd(P0, index)));
    expect_a_wait_for_the_volumes_of_a1_and_a2(world);
}

fn last_copies_are_both_in_a_missing_log_file(world: &mut World) {
    log_without_checkpoints(world);
    super::degraded::lose_site_b(world);
    world.quiesce_among_the_running();
    world.kill(A3);
    world.hold(|packet| raft(packet, ALL, W));
    world.pay_until_settled(A1);
    world.back_up();
    world.pay_until_settled(A1);
    world.kill(ALL);
    world.repair_links();
    (A1 | A2).iter().for_each(|node| world.swap_disk(node, MissingLogFile));
    expect_a_wait_for_the_volumes_of_a1_and_a2(world);
}

/// a1 and a2 are a quorum, and have not restarted since each admitted its loss.
fn nodes_that_have_caught_up_after_a_missing_log_file_count_again(world: &mut World) {
    log_without_checkpoints(world);
    world.back_up();
    world.pay_until_settled(A1);
    for node in (A1 | A2).iter() {
        world.swap_disk(node, MissingLogFile);
        world.start(node.into());
        world.reach("it has caught up", |world| world.bad_disks().is_empty());
    }
    world.expect_service();
    let admits_a_loss = |node: Nodes| world.p0_replica(node).lost_end.is_some();
    check!(!admits_a_loss(A1) && !admits_a_loss(A2), "a node still counts as lost");
    super::degraded::lose_site_b(world);
    world.kill(A | W);
    start_after_news_of_site_b(world, A | W);
    world.expect_service();
}

/// The transfer is on a1, b1 and the learner a3, and the witness has completed its quorum. Only two
/// of those three are voters, so it takes the witness to make a quorum of lost disks.
fn last_copies_and_the_witness_all_lose_the_ends_of_their_logs(world: &mut World) {
    log_without_checkpoints(world);
    world.quiesce();
    world.hold(|packet| packet.goes(ALL, A2 | B2 | B3));
    world.kill(A2 | B2 | B3);
    world.wait(0..=1);
    world.pay_until_settled(A1);
    world.kill(ALL);
    world.repair_links();
    (A1 | A3 | B1 | W).iter().for_each(|it| world.swap_disk(it, Truncated));
    world.start(ALL);
    world.expect_refusal_at(A);
    mount_volumes(world, A1 | A3 | B1 | W);
}

/// The learner still has the transfer. The others show a loss even without it.
fn two_voters_and_the_witness_lose_the_ends_of_their_logs_while_the_learner_is_down(
    world: &mut World,
) {
    log_without_checkpoints(world);
    world.kill(A2 | B2 | B3);
    world.pay_until_settled(A1);
    world.kill(ALL);
    expect_a_wait_after_truncation(world, A1 | B1 | W, ALL - A3);
}

/// The logs that are left say that both sites vote, and two of five voters are no quorum.
fn two_voters_and_the_witness_lose_all_that_their_site_logged_alone(world: &mut World) {
    log_without_checkpoints(world);
    super::degraded::lose_site_b(world);
    world.pay_until_settled(A1);
    world.kill(ALL);
    expect_a_wait_after_truncation(world, A1 | A2 | W, ALL - A3);
}

/// The witness is the third voter of a site that serves alone. a2 has every entry, but that cannot be known.
fn last_two_machines_and_the_witness_lose_the_ends_of_their_logs(world: &mut World) {
    log_without_checkpoints(world);
    super::degraded::lose_site_b_and_a3(world);
    world.quiesce_among_the_running();
    world.back_up();
    world.kill(ALL);
    expect_a_wait_after_truncation(world, A1 | W, A | W);
}

/// A restart does not make the nodes forget their losses.
fn expect_a_wait_after_truncation(world: &mut World, truncated: Nodes, started: Nodes) {
    world.remove_rule(Rule::WaitForLearners);
    truncated.iter().for_each(|node| world.swap_disk(node, Truncated));
    start_after_news_of_site_b(world, started);
    world.expect_refusal_at(A & started);
    world.kill(truncated);
    start_after_news_of_site_b(world, started);
    world.expect_refusal_at(A & started);
    world.expect_reason(A1, "Mount their volumes");
    mount_volumes(world, truncated);
}

pub(super) fn mount_volumes(world: &mut World, nodes: Nodes) {
    world.kill(ALL);
    for node in nodes.iter() {
        world.swap_disk(node, Earlier(world.machine(node).volumes.len() - 1));
    }
    world.start(ALL);
    world.expect_service();
}

/// Until then, only its memory covers what it has lost. Afterwards two more bad disks must be no quorum.
fn witness_admits_its_loss_until_its_disk_has_reached_its_floor(world: &mut World) {
    log_without_checkpoints(world);
    world.pay_until_settled(A1);
    world.swap_disk(W.id(), Truncated);
    world.hold(|packet| raft(packet, ALL, W));
    world.start(W);
    world.reach("the witness has rejoined", |world| world.p0_replica(W).admitted);
    world.wait_about_a_second();
    world.restart(W);
    world.wait_about_a_second();
    check!(world.p0_replica(W).lost_end.is_some(), "the witness has forgotten its loss too early");
    world.repair_links();
    world.expect_service();
    world.quiesce();
    check!(world.p0_replica(W).lost_end.is_none(), "the witness still counts as lost");
    world.kill(ALL);
    (A1 | B1).iter().for_each(|node| world.swap_disk(node, Truncated));
    world.start(ALL);
    world.expect_service();
}

/// Its position reaches its floor as soon as it rejoins, but a crash before its next write would bring the
/// loss back. Random runs must not yet spend its share of the bad disks on other nodes.
fn witness_counts_as_a_bad_disk_for_as_long_as_its_disk_admits_a_loss(world: &mut World) {
    world.remove_rule(Rule::WitnessRecord);
    world.quiesce();
    world.wait_about_a_second();
    world.kill(ALL);
    world.back_up();
    world.swap_disk(W.id(), Truncated);
    world.start(ALL);
    world.reach("the witness's disk counts as sound", |world| world.bad_disks().is_empty());
    world.kill(ALL);
    (A1 | A2).iter().for_each(|node| world.swap_disk(node, Empty));
    world.start(ALL);
    world.expect_service();
}

fn witness_forgets_its_loss_in_an_idle_ledger_and_beside_a_site_that_serves_alone(
    world: &mut World,
) {
    let lose_and_forget = |world: &mut World| {
        for bad in [Truncated, Empty] {
            world.quiesce_among_the_running();
            world.swap_disk(W.id(), bad);
            world.start(W);
            world.expect("the witness has forgotten its loss", |world| {
                let replicas = world.partitions().map(|it| world.replica(W.id(), it));
                let mut replicas = replicas.map(|it| it.cloned().unwrap_or_default());
                replicas.all(|it| it.admitted && it.lost_end.is_none())
            });
        }
    };
    lose_and_forget(world);
    world.start_load();
    super::degraded::lose_site_b(world);
    lose_and_forget(world);
}

/// The witness has completed the quorum of a1 and b1. The learner that has the third copy stays down.
fn emptied_witness_has_rejoined_without_a_position_when_two_voters_lose_their_disks(
    world: &mut World,
) {
    log_without_checkpoints(world);
    world.hold(|packet| append(packet, ALL, A2 | B2 | B3));
    lose_power_as_a_transfer_settles(world);
    world.swap_disk(W.id(), Empty);
    world.remove_rule(Rule::WitnessRecord);
    world.hold(|packet| raft(packet, ALL, ALL));
    world.start(ALL);
    world.reach("the witness has rejoined", |world| world.p0_replica(W).admitted);
    world.wait(100..=110);
    world.kill(ALL);
    world.repair_links();
    (A1 | B1).iter().for_each(|node| world.swap_disk(node, Empty));
    world.setup.tuning.replication.removed = Some(Rule::WaitForLearners);
    world.start(ALL - A3);
    world.expect_refusal_at(DATA);
    world.expect_reason(A2, "Mount their volumes");
    world.setup.tuning.replication.removed = Some(Rule::WitnessRecord);
    mount_volumes(world, A1 | B1);
}

fn truncated_voter_has_half_caught_up_when_the_other_two_lose_their_disks(world: &mut World) {
    lose_two_disks_while_the_third_catches_up(world, Truncated, A1 | A2);
}

fn emptied_voter_has_half_caught_up_when_the_power_fails_and_the_other_two_lose_their_disks(
    world: &mut World,
) {
    lose_two_disks_while_the_third_catches_up(world, Empty, ALL);
}

/// Only a1, a2 and b1 have two transfers. b1 loses both, and gets the first back.
fn lose_two_disks_while_the_third_catches_up(world: &mut World, bad: BadDisk, stopped: Nodes) {
    world.setup.tuning.replication.append_bytes_max = 1;
    log_without_checkpoints(world);
    let others = A3 | B2 | B3 | W;
    world.hold(move |packet| raft(packet, ALL, others) && packet.partition() == Some(P0));
    world.pay_until_settled(A1);
    let index = lose_power_as_a_transfer_settles(world);
    world.swap_disk(B1.id(), bad);
    world.hold(move |packet| {
        let goes_too_far = packet.last_entry().is_some_and(|last| last.index >= index);
        packet.partition() == Some(P0) && (append(packet, ALL, others) || goes_too_far)
    });
    world.start(ALL);
    world.reach("b1 lacks only the last transfer", |world| {
        world.p0_replica(B1).durable.index == index - 1
    });
    world.kill(stopped);
    (A1 | A2).iter().for_each(|node| world.swap_disk(node, Empty));
    world.hold(|_| false);
    world.start(ALL);
    world.expect_refusal_at(DATA);
    world.expect_reason(B2, "a1, a2");
    // Under its other name, the wait lists only disks that were seen to be lost.
    let reasons = world.node(B2.id()).expect("it is running").status().waiting_for;
    for reason in reasons.iter().filter(|it| it.contains("a lost log")) {
        check!(reason.contains("Seen to be old or empty: a1, a2"), "the status says {reason:?}");
    }
    mount_volumes(world, A1 | A2);
}

/// The checkpoint takes b1's log past the commit that shows it to be old, before b1 has a vote floor.
fn old_and_damaged_disk_fetches_a_checkpoint_while_the_other_two_are_empty(world: &mut World) {
    lose_three_copies_of_which_one_is_old_and_damaged(world);
    expect_a_wait_for_the_three_copies(world);
}

/// b1 restarts twice: before it has written anything beside that checkpoint, and after it has cleared its log.
fn old_and_damaged_disk_loses_its_power_after_it_has_fetched_a_checkpoint(world: &mut World) {
    lose_three_copies_of_which_one_is_old_and_damaged(world);
    world.start(ALL - A1 - A2);
    world.reach("b1 has a checkpoint", |world| world.disk(B1).checkpoint(P0).is_some());
    world.restart(B1);
    world.wait_about_a_second();
    world.kill(ALL);
    expect_a_wait_for_the_three_copies(world);
}

/// Only a1, a2 and b1 have the last transfer, and the first two lose their disks. b1's disk goes back, and its
/// checkpoint is damaged. The others' checkpoints are beyond the last commit that they have recorded for b1.
fn lose_three_copies_of_which_one_is_old_and_damaged(world: &mut World) {
    world.setup.tuning.checkpoint_after_bytes = 1;
    world.restart(ALL);
    world.reach("a1 leads", |world| world.leader(P0) == Some(A1.id()));
    world.quiesce();
    reach_compacted_logs(world);
    world.back_up();
    world.pay_until_settled(A1);
    world.quiesce_among_the_running();
    let (recorded, others) = (world.p0_replica(B1).committed, A3 | B2 | B3);
    let is_from_b1 = |packet: &Envelope| packet.goes(B1, ALL) && is_heartbeat(packet);
    world.hold(is_from_b1);
    pay_until(world, |world| {
        others.iter().all(|it| world.disk(it.into()).checkpoint_index(group(P0)) >= recorded)
    });
    // A heartbeat would tell the others of the commit, and they would wait for that reason instead.
    world.hold(move |packet| {
        is_from_b1(packet)
            || packet.goes(A1 | A2, others | W) && is_heartbeat(packet)
            || raft(packet, ALL, others | W) && packet.partition() == Some(P0)
    });
    let index = lose_power_as_a_transfer_settles(world);
    world.require("b1 has the transfer", world.disk(B1).last_index(group(P0)) >= index);
    world.hold(|_| false);
    world.swap_disk(B1.id(), Old);
    world.swap_disk(B1.id(), DamagedCheckpoint(P0));
    world.require("b1's log follows a gap", world.disk(B1).has_gap());
    world.require("it is seen to be old", world.disk(B1).last_index(group(P0)) < recorded);
    (A1 | A2).iter().for_each(|node| world.swap_disk(node, Empty));
}

fn expect_a_wait_for_the_three_copies(world: &mut World) {
    world.start(ALL);
    world.expect_refusal_at(DATA);
    world.expect_reason(B2, "a1, a2, b1");
    mount_volumes(world, A1 | A2);
}

/// No disk then records that the transfer's entry is committed. Returns its index.
fn lose_power_as_a_transfer_settles(world: &mut World) -> u64 {
    let (call, _) = world.pay_as_the_owner(A1);
    world.reach("it settles", |world| world.is_answered(call));
    let index = world.p0_replica(A1).committed;
    world.kill(ALL);
    index
}

/// The power fails just as an entry commits, so no record of that commit shows that the logs are short.
/// Returns its index.
pub(super) fn lose_power_as_two_voters_commit(world: &mut World) -> u64 {
    log_without_checkpoints(world);
    super::degraded::lose_site_b(world);
    world.quiesce_among_the_running();
    world.kill(A3);
    world.hold(|packet| raft(packet, ALL, W));
    world.pay_until_settled(A1);
    world.quiesce_among_the_running();
    let index = world.disk(A1).last_index(group(P0)) + 1;
    world.pay(A1);
    world.reach("it commits", |world| world.p0_replica(A1).committed >= index);
    world.kill(ALL);
    world.repair_links();
    index
}

pub(super) fn expect_a_wait_for_the_volumes_of_a1_and_a2(world: &mut World) {
    start_after_news_of_site_b(world, A | W);
    world.expect_refusal_at(A);
    world.restart(A1 | A2);
    world.expect_refusal_at(A);
    world.expect_reason(A1, "a1, a2");
    world.kill(ALL);
    for node in (A1 | A2).iter() {
        world.swap_disk(node, Earlier(world.machine(node).volumes.len() - 1));
    }
    world.start(ALL);
    world.expect_service();
}

fn last_copy_is_beside_a_damaged_end(world: &mut World) {
    settle_on_two_voters_and_lose_power(world);
    let index = world.disk(A3).last_index(group(P0)) + 1;
    world.swap_disk(A1.id(), DamagedEnd(P0, index));
    start_after_news_of_site_b(world, A | W);
    world.expect_service();
}

/// a3 has every entry that a1 and a2 have lost, and remembers that they had committed them.
fn two_voters_with_damaged_ends_catch_up_from_the_third(world: &mut World) {
    log_without_checkpoints(world);
    super::degraded::lose_site_b(world);
    world.pay_until_settled(A1);
    world.quiesce_among_the_running();
    world.kill(ALL);
    let index = world.disk(A3).last_index(group(P0));
    for node in (A1 | A2).iter() {
        world.machine_mut(node).disk.contents.write(LogWrite::default());
        world.swap_disk(node, DamagedEnd(P0, index));
    }
    start_after_news_of_site_b(world, A | W);
    world.expect_service();
}

/// The witness loses its power before its next note, and then its log is truncated to before the grant.
fn recovery_warns_although_the_witness_lost_a_grant_that_it_had_not_noted(world: &mut World) {
    world.back_up();
    world.kill(B);
    world.expect_voters(A);
    world.pay_until_settled(A1);
    world.kill(A | W);
    world.swap_disk(W.id(), Truncated);
    let plan = recover(world, A);
    world.require("some commits were on A alone", has_given_up_commits(world));
    check!(plan.risk.is_some(), "the plan says that nothing can be lost");
}

/// a3's checkpoint would close a1's gap, and bring back commits that the new ledger has replaced.
fn recovery_gives_up_the_log_of_a_partition_whose_files_are_missing(world: &mut World) {
    reach_compacted_logs(world);
    super::degraded::lose_site_b(world);
    world.quiesce_among_the_running();
    world.kill(A3);
    let log = |world: &World, node: Nodes| {
        world.inspect_directory(node.id()).disk.logs[&group(P0)].clone()
    };
    pay_until(world, |world| log(world, A1).committed > log(world, A3).last);
    world.kill(ALL);
    damage_checkpoints(world, A1);
    world.machine_mut(A1.id()).disk.contents.partitions.remove(&P0);
    world.require("a1's log follows a gap", log(world, A1).kept_marks.is_some());
    let plan = recover(world, A2 | B);
    check!(plan.risk.is_some(), "the plan says that nothing can be lost");
    world.expect_service_at(A1 | A3);
}

fn settle_on_two_voters_and_lose_power(world: &mut World) {
    reach_compacted_logs(world);
    super::degraded::lose_site_b(world);
    world.quiesce_among_the_running();
    world.kill(A3);
    world.pay_until_settled(A1);
    world.kill(ALL);
    world.repair_links();
}

/// No replica of partition 0 can then do without a checkpoint.
fn reach_compacted_logs(world: &mut World) {
    pay_until(world, |world| {
        world
            .replicas_of(P0)
            .iter()
            .all(|node| world.disk(node.into()).without_checkpoint(P0).has_gap())
    });
}

fn pay_until(world: &mut World, is_enough: impl Fn(&World) -> bool) {
    for _ in 0..1000 {
        if is_enough(world) {
            return;
        }
        world.pay_until_settled(A1);
    }
    world.require("the checkpoints advance", false);
}

fn damage_checkpoints(world: &mut World, nodes: Nodes) {
    let nodes = nodes & world.replicas_of(P0);
    nodes.iter().for_each(|node| world.swap_disk(node, DamagedCheckpoint(P0)));
}

pub(super) fn log_without_checkpoints(world: &mut World) {
    world.setup.tuning.checkpoint_after_bytes = u64::MAX / 4;
    world.restart(ALL);
    world.reach("a1 leads", |world| world.leader(P0) == Some(A1.id()));
    (0..10).for_each(|_| world.pay_until_settled(A1));
    world.quiesce();
}

impl World<'_> {
    pub(super) fn quiesce_among_the_running(&mut self) {
        self.stop_load();
        self.wait(300..=320);
    }
}
