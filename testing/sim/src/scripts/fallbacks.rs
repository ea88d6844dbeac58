//! Scripts in which the site that serves alone is lost while the other catches up. Whatever both
//! sites had saved must survive, so the other site needs its fallbacks.

use std::rc::Rc;

use ledger::PartitionId;
use node::Time;
use recovery::Refusal;
use replication::simulation::ReplicaProbe;
use replication::{LogId, Site};

use super::degraded::{cut_off_site_b, lose_site_b};
use super::forks::is_heartbeat;
use super::helpers::{P0, P1, append, raft};
use super::machines::{A4, make_change, replace};
use super::moves::add_a4;
use super::recoveries::{attempt, recover};
use super::scripts;
use crate::disk::{Contents, Task};
use crate::failure::{check, fail};
use crate::faults::BadDisk;
use crate::invariants::group;
use crate::network::Envelope;
use crate::nodes::*;
use crate::recovery::{Attempt, Failed, Stage};
use crate::world::World;

scripts![
    holder_is_lost_while_the_other_site_catches_up: FullWitness,
    holder_is_lost_during_a_state_transfer: FullWitness,
    holder_is_lost_after_the_site_that_catches_up_has_restarted: FullWitness,
    holder_is_lost_after_its_grant_was_renewed: FullWitness,
    holder_is_lost_in_a_second_outage: FullWitness,
    holder_is_lost_after_a_recovery_in_the_middle_of_a_catch_up: FullWitness,
    holders_last_machine_is_lost_after_a_recovery_without_the_others: FullWitness,
    holders_last_machine_is_lost_after_two_recoveries: FullWitness,
    site_that_is_behind_a_recovery_does_not_call_its_disks_empty: FullWitness,
    recovery_passes_the_grant_to_a_site_that_has_only_one_copy_and_is_behind,
    site_that_a_recovery_made_the_holder_loses_the_machines_that_it_copies_from: SixMachines & FullWitness,
    holder_is_lost_after_a_recovery_of_a_grant_that_was_closed_but_not_released: FullWitness,
    holder_is_lost_after_the_witness_has_renewed_a_closed_grant: SixMachines & FullWitness,
    site_dies_before_it_hears_that_the_last_partition_has_closed_the_grant: SixMachines & FullWitness,
    machines_that_missed_the_last_close_return_before_the_others: SixMachines & FullWitness,
    only_the_machines_that_missed_the_last_close_get_entries: SixMachines & FullWitness,
    only_some_machines_get_entries_after_a_close_that_committed_in_one_site: SixMachines & FullWitness,
    holder_is_lost_after_a_closed_grant_has_been_renewed_twice: SixMachines & FullWitness,
    site_copies_checkpoints_while_its_logs_hang_and_then_restarts: FullWitness,
    recovery_keeps_the_commits_in_the_fallback_of_a_machine_that_has_lost_its_logs: FullWitness,
    recovery_keeps_those_commits_after_that_machine_has_started_again: FullWitness,
    second_recovery_passes_over_a_fallback_whose_commits_the_first_gave_up: BareMajorities & FullWitness,
    recovery_that_has_passed_the_grant_on_ends_with_both_sites_serving: FullWitness,
    holder_is_lost_while_a_stopped_machine_is_being_removed: FullWitness,
    site_falls_behind_again_while_a_stopped_machine_is_being_removed: FullWitness,
    holder_is_lost_after_a_stopped_machine_has_been_replaced: FullWitness,
    no_replica_moves_after_a_recovery_until_every_partition_has_committed,
    recovery_that_is_killed_as_it_puts_fallbacks_back_is_finished: FullWitness,
    recovery_is_refused_if_a_site_that_catches_up_has_lost_its_fallbacks: FullWitness,
    fallbacks_are_deleted_once_both_sites_serve,
];

fn holder_is_lost_while_the_other_site_catches_up(world: &mut World) {
    cut_off_site_b(world);
    catch_up_in_part(world);
    lose_site_a(world);
}

fn holder_is_lost_during_a_state_transfer(world: &mut World) {
    lose_site_b(world);
    let last = world.disk(B1).last_index(group(P1));
    world.reach("no log in site A reaches back to site B's", |world| {
        let has = |node: Nodes| world.disk(node).entry(group(P1), last + 1).is_some();
        world.disk(A1).last_index(group(P1)) > last && ![A1, A2, A3].into_iter().any(has)
    });
    hold_first_partition(world);
    world.start(B);
    world.reach("site B copies a checkpoint", |world| {
        let is_fetch = |task: &Task| matches!(task, Task::Fetch { partition: P1, .. });
        site_b(world).iter().any(|node| world.machine(node).disk.any(is_fetch))
    });
    await_later_checkpoints(world);
    lose_site_a(world);
}

fn holder_is_lost_after_the_site_that_catches_up_has_restarted(world: &mut World) {
    cut_off_site_b(world);
    catch_up_in_part(world);
    world.restart(B);
    await_new_checkpoints(world);
    lose_site_a(world);
}

/// Site B votes again in every partition but the first, and is then cut off again.
fn holder_is_lost_after_its_grant_was_renewed(world: &mut World) {
    cut_off_site_b(world);
    catch_up_in_part(world);
    let grant = world.disk(W).grant();
    world.reach("the second partition has closed the grant", |world| {
        world.replica(A1.id(), P1).is_some_and(|it| it.closed == grant.number)
    });
    cut_off_site_b(world);
    world.require("the grant is renewed", world.disk(W).grant().number > grant.number);
    world.reconnect(A, B);
    await_new_checkpoints(world);
    lose_site_a(world);
}

/// The fallbacks of the first outage lack what both sites have saved since. b3 never hears that
/// the first one has ended.
fn holder_is_lost_in_a_second_outage(world: &mut World) {
    cut_off_site_b(world);
    catch_up_in_part(world);
    world.repair_links();
    world.hold(|packet| packet.goes(ALL, B3) && packet.holder().is_none());
    world.reach("the grant is released", |world| world.holder().is_none());
    world.wait(200..=300);
    world.require("b3 has missed that", !world.disk(B3).grant().released);
    cut_off_site_b(world);
    catch_up_in_part(world);
    let grant = world.disk(W).grant();
    check!(oldest_fallbacks(world, P1) == [grant.number; 3], "a fallback is from before {grant:?}");
    lose_site_a(world);
}

/// The first recovery gives up one machine of the holder, and leaves site B where it was.
fn holder_is_lost_after_a_recovery_in_the_middle_of_a_catch_up(world: &mut World) {
    cut_off_site_b(world);
    catch_up_in_part(world);
    let saved = world.invariants.saved_in_site[Site::B as usize].clone();
    world.kill(A3);
    recover(world, A3);
    world.expect_service_at(A1 | A2);
    await_new_checkpoints(world);
    world.kill(A);
    world.wait_about_a_second();
    recover_from_fallbacks(world, &saved);
}

/// The first recovery leaves site A too small to serve alone, while site B is still behind. Site B's
/// fallbacks must outlast whatever the witness does when a1 dies too.
fn holders_last_machine_is_lost_after_a_recovery_without_the_others(world: &mut World) {
    let saved = recover_without_two_machines_of_the_holder(world);
    world.kill(A1);
    world.wait(2000..=2100);
    recover_from_fallbacks(world, &saved);
}

/// Site B has the grant, and none of its logs of the first partition reaches the recovery's entry.
fn site_that_is_behind_a_recovery_does_not_call_its_disks_empty(world: &mut World) {
    recover_without_two_machines_of_the_holder(world);
    world.kill(A1);
    world.wait(2000..=2100);
    let behind = (world.replicas_of(P0) & B).iter().next().expect("site B has replicas");
    let awaited = world.node(behind).expect("it runs").status().waiting_for;
    let says = |words| awaited.iter().any(|it| it.contains(words));
    check!(says("a replica that is up to date") && !says("empty"), "the status says {awaited:?}");
    world.repair_links();
    world.start(A1);
    world.expect_service();
}

/// They must also outlast a second recovery, which comes before site B has caught up.
fn holders_last_machine_is_lost_after_two_recoveries(world: &mut World) {
    let saved = recover_without_two_machines_of_the_holder(world);
    world.kill(W);
    recover(world, A2 | A3 | W);
    world.wait_about_a_second();
    world.kill(ALL);
    recover_from_fallbacks(world, &saved);
}

/// Only a1 has the kept logs, and it gets no vote.
fn recovery_passes_the_grant_to_a_site_that_has_only_one_copy_and_is_behind(world: &mut World) {
    lose_site_b(world);
    world.wait_about_a_second();
    world.kill(A2 | A3);
    [B2, B3].into_iter().for_each(|node| world.swap_disk(node.id(), BadDisk::Empty));
    let plan = recover(world, A2 | A3);
    world.require("site B is to serve alone", plan.start.grant.holder() == Some(Site::B));
    world.expect_service();
}

/// Site B gets the grant although all its voters lack the kept logs. Once site A has its machines
/// back, the grant must be released and the fallbacks deleted.
fn recovery_that_has_passed_the_grant_on_ends_with_both_sites_serving(world: &mut World) {
    recover_without_two_machines_of_the_holder(world);
    world.repair_links();
    world.expect_service();
    world.rejoin(A2 | A3);
    world.start(A2 | A3);
    world.expect("the grant is released", |world| world.holder().is_none());
    world.expect("the fallbacks are deleted", |world| {
        let mut disks = world.running().iter().map(|node| world.disk(node.into()));
        disks.all(|disk| disk.partitions.values().all(|it| it.fallbacks.is_empty()))
    });
}

/// Returns what both sites had saved.
fn recover_without_two_machines_of_the_holder(world: &mut World) -> Vec<LogId> {
    cut_off_site_b(world);
    catch_up_in_part(world);
    let saved = world.invariants.saved_in_site[Site::B as usize].clone();
    world.kill(A2 | A3);
    recover(world, A2 | A3);
    world.wait(2000..=2100);
    saved
}

/// Site A loses all its replicas of the first partition, so the recovery makes site B the holder.
/// Site B has yet to copy two other partitions from site A, and gets only one of them.
fn site_that_a_recovery_made_the_holder_loses_the_machines_that_it_copies_from(world: &mut World) {
    let (copied, lacking) = (P1, PartitionId(3));
    let hold = |world: &mut World, held: Vec<PartitionId>| {
        world.hold(move |it| it.goes(A, B) && it.partition().is_some_and(|it| held.contains(&it)));
    };
    let behind = world.replicas_of(copied) & B;
    world.kill(B);
    let last = behind.iter().map(|it| world.disk(it.into()).last_index(group(copied))).max();
    world.reach("no log in site A reaches back to site B's", |world| {
        let next = last.unwrap_or_default() + 20;
        (world.replicas_of(copied) & A).iter().map(|it| world.disk(it.into())).all(|disk| {
            disk.last_index(group(copied)) > next && disk.entry(group(copied), next).is_none()
        })
    });
    hold(world, vec![copied, lacking]);
    world.start(B);
    world.wait(2000..=2100);
    let saved = world.invariants.saved_in_site[Site::B as usize].clone();
    let lost = world.replicas_of(P0) & A;
    world.kill(lost);
    let plan = recover(world, lost);
    world.require("site B is to serve alone", plan.start.grant.holder() == Some(Site::B));
    world.repair_links();
    hold(world, vec![lacking]);
    world.reach("site B has later checkpoints of one partition", |world| {
        behind.iter().all(|it| Some(world.disk(it.into()).checkpoint_index(group(copied))) > last)
    });
    world.kill(A);
    world.wait_about_a_second();
    recover_from_fallbacks(world, &saved);
}

/// The witness dies before it can release the grant, and both sites go on to commit. A recovery then
/// continues the outage, in which site B falls behind again.
fn holder_is_lost_after_a_recovery_of_a_grant_that_was_closed_but_not_released(world: &mut World) {
    close_the_grant(world);
    world.kill(W);
    let saved = serve_in_both_sites(world);
    world.kill(ALL);
    hold_first_partition(world);
    recover(world, A3 | W);
    world.wait(2000..=2100);
    await_later_checkpoints(world);
    world.kill(A);
    world.wait_about_a_second();
    recover_from_fallbacks(world, &saved);
}

/// The witness first reaches only two machines, which do not hold every partition. It cannot tell that
/// the outage has ended, so the grant that it gives them continues it.
fn holder_is_lost_after_the_witness_has_renewed_a_closed_grant(world: &mut World) {
    close_the_grant(world);
    world.cut(W, DATA);
    let saved = serve_in_both_sites(world);
    lose_each_site_in_turn_under_a_renewed_grant(world, &saved);
}

/// The machines that hold the first partition see it close. Only a heartbeat would tell the others. The
/// next catch-up needs fallbacks of one age on all of them.
fn site_dies_before_it_hears_that_the_last_partition_has_closed_the_grant(world: &mut World) {
    close_the_grant(world);
    let late = B - world.replicas_of(P0);
    world.cut(W, DATA);
    let is_news = move |it: &Envelope| it.goes(ALL, late) && is_heartbeat(it);
    world.hold(is_news);
    world.network.hold_in_flight(is_news);
    world.pay_until_settled(A1);
    let last = |it| world.invariants.committed_before(it, Time::MAX).expect("it has served");
    let saved: Vec<_> = world.partitions().map(last).collect();
    lose_each_site_in_turn_under_a_renewed_grant(world, &saved);
}

/// No peer is there to tell them that the grant was closed before they hear of its renewal.
fn machines_that_missed_the_last_close_return_before_the_others(world: &mut World) {
    let (late, saved) = close_the_grant_unheard(world);
    lose_site_b_under_a_renewed_grant(world);
    hold_first_partition(world);
    world.start(late);
    world.wait(3000..=3100);
    world.start(B - late);
    lose_site_a_once_site_b_is_uneven(world, &saved);
}

fn only_the_machines_that_missed_the_last_close_get_entries(world: &mut World) {
    let (late, saved) = close_the_grant_unheard(world);
    lose_site_b_under_a_renewed_grant(world);
    return_with_entries_only_for(world, late, &saved);
}

/// The last `Close` commits in site A alone, under the renewed grant. So it is no sign that site B has
/// caught up, and the fallbacks from before it may be the only ones that add up.
fn only_some_machines_get_entries_after_a_close_that_committed_in_one_site(world: &mut World) {
    let saved = log_the_last_close(world);
    world.kill(B);
    await_renewal(world);
    world.wait(2000..=2100);
    return_with_entries_only_for(world, world.replicas_of(P0) & B, &saved);
}

/// The oldest fallbacks lack what both sites saved, and the present copies do not add up.
fn holder_is_lost_after_a_closed_grant_has_been_renewed_twice(world: &mut World) {
    let (_, saved) = close_the_grant_unheard(world);
    lose_site_b_under_a_renewed_grant(world);
    hold_first_partition(world);
    world.start(B);
    await_later_checkpoints(world);
    let (number, replicas) = (world.disk(W).grant().number, world.replicas_of(P1) & B);
    world.reach("the second partition has closed the renewed grant", |world| {
        replicas.iter().all(|node| world.replica(node, P1).is_some_and(|it| it.closed == number))
    });
    world.cut(A, B);
    await_renewal(world);
    world.reconnect(A, B);
    let last = world.invariants.reference(P1).last_index();
    world.reach("site B has replaced its checkpoints again", |world| {
        replicas.iter().all(|it| world.disk(it.into()).checkpoint_index(group(P1)) > last)
    });
    lose_site_a_once_site_b_is_uneven(world, &saved);
}

/// Site B's machines copy checkpoints that have every `Close` of one grant, and never store its renewal.
/// When they start again, their disks look as if the site had caught up.
fn site_copies_checkpoints_while_its_logs_hang_and_then_restarts(world: &mut World) {
    let saved = log_the_last_close(world);
    let (closed, behind) = (world.disk(W).grant(), site_b(world));
    world.cut(B, A | W);
    await_renewal(world);
    let lasts: Vec<_> =
        world.partitions().map(|it| (it, world.invariants.reference(it).last_index())).collect();
    world.reach("no log in site A reaches back to site B's", |world| {
        let has_dropped = |disk: &Contents, &(of, last): &(PartitionId, u64)| {
            disk.last_index(group(of)) > last + 20 && disk.entry(group(of), last + 20).is_none()
        };
        [A1, A2, A3]
            .into_iter()
            .all(|node| lasts.iter().all(|it| has_dropped(world.disk(node), it)))
    });
    let mut writing = behind;
    while !writing.is_empty() {
        let is_writing = |world: &World, node| {
            world.machine(node).disk.any(|task| matches!(task, Task::WriteLog(..)))
        };
        world.reach("a log is being written", |it| writing.iter().any(|node| is_writing(it, node)));
        for node in writing.those(|node| is_writing(world, node)).iter() {
            world.machine_mut(node).disk.end_log_write_at(Time::MAX);
            writing = writing - Nodes::from(node);
        }
    }
    world.repair_links();
    world.reach("site B has copied every partition", |world| {
        let has_copied = |disk: &Contents| {
            lasts.iter().all(|&(of, last)| disk.checkpoint_index(group(of)) > last)
        };
        behind.iter().all(|node| has_copied(world.disk(node.into())))
    });
    world.kill(DATA);
    let has_old_grant = behind.iter().all(|node| world.disk(node.into()).grant() == closed);
    world.require("site B has not stored the renewal", has_old_grant);
    world.start(B);
    world.wait_about_a_second();
    recover_from_fallbacks(world, &saved);
}

/// Both sites commit, and neither the witness nor some of site B's machines hear that every partition has
/// closed the grant. Returns those machines, and what both sites have saved.
fn close_the_grant_unheard(world: &mut World) -> (Nodes, Vec<LogId>) {
    close_the_grant(world);
    let late = B - world.replicas_of(P0);
    world.cut(W, DATA);
    let is_news = move |it: &Envelope| it.goes(ALL, late) && is_heartbeat(it);
    world.hold(is_news);
    world.network.hold_in_flight(is_news);
    world.pay_until_settled(A1);
    let last = |it| world.invariants.committed_before(it, Time::MAX).expect("it has served");
    (late, world.partitions().map(last).collect())
}

/// Site B catches up with fallbacks. Returns what both sites had saved before, as soon as the first
/// partition's leader has logged the only `Close` that is not committed.
fn log_the_last_close(world: &mut World) -> Vec<LogId> {
    world.cut(A, B);
    world.expect_service_at(A);
    catch_up_in_part(world);
    let number = world.disk(W).grant().number;
    let any_replica = |world: &World, of, test: &dyn Fn(&ReplicaProbe) -> bool| {
        world.running().iter().any(|node| world.replica(node, of).is_some_and(test))
    };
    world.reach("the other partitions have closed the grant", |world| {
        world.partitions().all(|of| of == P0 || any_replica(world, of, &|it| it.closed == number))
    });
    world.repair_links();
    world.reach("the last `Close` is logged", |it| any_replica(it, P0, &|it| it.closing == number));
    world.invariants.saved_in_site[Site::B as usize].clone()
}

fn await_renewal(world: &mut World) {
    let before = world.disk(W).grant();
    world.reach("the grant is renewed", |world| world.disk(W).grant().number > before.number);
    world.require("the outage continues", world.disk(W).grant().first == before.first);
}

/// Site B returns, and site A is lost once some of its machines have replaced their checkpoints.
fn return_with_entries_only_for(world: &mut World, served: Nodes, saved: &[LogId]) {
    let lasts: Vec<_> =
        world.partitions().map(|it| (it, world.invariants.reference(it).last_index())).collect();
    world.hold(move |packet| raft(packet, ALL, B - served));
    world.start(B);
    world.reach("those machines have later checkpoints", |world| {
        lasts.iter().all(|&(of, last)| {
            let mut disks = (world.replicas_of(of) & served).iter().map(|it| world.disk(it.into()));
            disks.all(|disk| disk.checkpoint_index(group(of)) > last)
        })
    });
    world.kill(A);
    world.wait_about_a_second();
    recover_from_fallbacks(world, saved);
}

/// Site B dies, and site A is lost while it catches up. The witness must be cut off.
fn lose_each_site_in_turn_under_a_renewed_grant(world: &mut World, saved: &[LogId]) {
    lose_site_b_under_a_renewed_grant(world);
    hold_first_partition(world);
    world.start(B);
    lose_site_a_once_site_b_is_uneven(world, saved);
}

fn lose_site_b_under_a_renewed_grant(world: &mut World) {
    let closed = world.disk(W).grant();
    world.kill(B);
    world.wait_about_a_second();
    world.reconnect(W, world.replicas_of(P0) & A);
    world.reach("the grant is renewed", |world| world.disk(W).grant().number > closed.number);
    world.require("the outage continues", world.disk(W).grant().first == closed.first);
    world.repair_links();
    world.wait(2000..=2100);
    world.expect_service();
}

pub fn lose_site_a_once_site_b_is_uneven(world: &mut World, saved: &[LogId]) {
    await_later_checkpoints(world);
    world.kill(A);
    world.wait_about_a_second();
    recover_from_fallbacks(world, saved);
}

/// Site B catches up with fallbacks. Returns as soon as the last partition has committed its `Close`.
fn close_the_grant(world: &mut World) {
    world.cut(A, B);
    world.expect_service_at(A);
    catch_up_in_part(world);
    world.repair_links();
    let number = world.disk(W).grant().number;
    world.reach("every partition has closed the grant", |world| {
        let has_closed = |node, of| world.replica(node, of).is_some_and(|it| it.closed == number);
        world.partitions().all(|of| world.running().iter().any(|node| has_closed(node, of)))
    });
}

/// Returns what both sites have saved.
fn serve_in_both_sites(world: &mut World) -> Vec<LogId> {
    world.expect_service();
    world.require("the grant is not released", world.holder() == Some(Site::A));
    let last = |it| world.invariants.committed_before(it, Time::MAX).expect("it has served");
    world.partitions().map(last).collect()
}

fn recovery_keeps_the_commits_in_the_fallback_of_a_machine_that_has_lost_its_logs(
    world: &mut World,
) {
    recover_from_a_fallback_beside_lost_logs(world, |_, _| {});
}

/// Its empty log then has the initial topology beside it.
fn recovery_keeps_those_commits_after_that_machine_has_started_again(world: &mut World) {
    recover_from_a_fallback_beside_lost_logs(world, |world, damaged| {
        world.start(damaged);
        world.wait_about_a_second();
    });
}

fn recover_from_a_fallback_beside_lost_logs(world: &mut World, before: fn(&mut World, Nodes)) {
    let damaged = lose_site_a_and_the_logs_beside_the_only_fallback(world);
    let fallback = world.disk(damaged).partitions[&P1].fallbacks.values().next_back();
    let last = fallback.and_then(|it| Some(it.log.entries.last()?.index));
    world.require("the fallback has entries", last.is_some());
    let saved = world.invariants.saved_in_site[Site::B as usize][1].index;
    before(world, damaged);
    let (last, kept) = (last.min(Some(saved)), Some(recover(world, A).start.groups[1].after.index));
    check!(last <= kept, "the recovery gives up commits that a fallback has");
    world.repair_links();
    world.expect_service();
}

/// One machine's fallback has site B's only copy of the second partition's last commits. That machine
/// loses its logs, and the fallback has no topology, as in data format 16. So the first recovery gives
/// those commits up, and the fallback stays. The second recovery cannot use the machine's new copy, and
/// must not take the fallback for a second history.
fn second_recovery_passes_over_a_fallback_whose_commits_the_first_gave_up(world: &mut World) {
    let damaged = lose_site_a_and_the_logs_beside_the_only_fallback(world);
    let partitions = world.machine_mut(damaged.id()).disk.contents.partitions.values_mut();
    for fallback in partitions.flat_map(|it| it.fallbacks.values_mut()) {
        Rc::make_mut(fallback).node_state = None;
    }
    let others = site_b(world) - damaged;
    let plan = recover(world, A);
    world.repair_links();
    world.expect_service();
    let folder = world.inspect_directory(damaged.id());
    // The machine may have made another since, of its empty log.
    let last =
        folder.fallbacks.get(&group(P1)).into_iter().flatten().map(|it| it.log.committed).max();
    world.require("the fallback has lost commits", last > Some(plan.start.groups[1].after));

    let behind = Nodes::from(others.iter().next().expect("site B has three machines"));
    world.kill(behind);
    world.wait(2000..=2100);
    let last = world.invariants.reference(P1).last_index();
    world.reach("it has a later checkpoint", |it| {
        it.disk(damaged).checkpoint_index(group(P1)) > last
    });
    world.kill(B);
    world.swap_disk(damaged.id(), BadDisk::DamagedCheckpoint(P0));
    world.machine_mut(damaged.id()).disk.contents.logs.remove(&group(P0));
    recover(world, A | (others - behind));
    world.expect_service();
}

/// Returns the machine of site B whose fallback has that site's only copy of the second partition's last
/// commits.
fn lose_site_a_and_the_logs_beside_the_only_fallback(world: &mut World) -> Nodes {
    world.reach("it has a leader", |world| world.voters(P1).is_some());
    let voters = world.voters(P1).unwrap_or_default() & B;
    let damaged = Nodes::from(voters.iter().next().expect("site B votes"));
    let others = site_b(world) - damaged;
    world.hold(move |packet| append(packet, ALL, others) && packet.partition() == Some(P1));
    (0..4).for_each(|_| world.pay_until_settled(A2));
    world.kill(B);
    world.wait(2000..=2100);
    world.repair_links();
    hold_first_partition(world);
    world.start(B);
    await_later_checkpoints(world);
    world.kill(A);
    world.swap_disk(damaged.id(), BadDisk::Damaged);
    damaged
}

/// The stopped machine's replica of the second partition must not move while the first is behind.
fn holder_is_lost_while_a_stopped_machine_is_being_removed(world: &mut World) {
    let (stopped, saved) = remove_a_stopped_machine_that_has_the_only_copy(world);
    world.wait(2000..=2100);
    world.kill(A);
    world.start(stopped);
    world.wait_about_a_second();
    recover_from_fallbacks(world, &saved);
}

/// Site B catches up in every partition. The first then falls behind again under the same grant, as soon
/// as the replica has moved or the site is about to vote. A recovery must go back to the fallbacks.
fn site_falls_behind_again_while_a_stopped_machine_is_being_removed(world: &mut World) {
    let (stopped, saved) = remove_a_stopped_machine_that_has_the_only_copy(world);
    world.repair_links();
    world.reach("the replica has moved, or site B is getting its votes back", |world| {
        let votes = world.voters(P1).is_some_and(|voters| !(voters & B).is_empty());
        votes || (world.replicas_of(P1) & stopped).is_empty()
    });
    hold_first_partition(world);
    world.wait(2000..=2100);
    await_later_checkpoints_on(world, site_b(world) - stopped);
    world.kill(A);
    world.start(stopped & world.setup.nodes);
    world.wait_about_a_second();
    recover_from_fallbacks(world, &saved);
}

/// A replacement gives up the old machine's disk, and with it site B's only copy of some entries. The
/// recovery must then admit that they may be lost.
fn holder_is_lost_after_a_stopped_machine_has_been_replaced(world: &mut World) {
    let (stopped, _) = remove_a_stopped_machine_that_has_the_only_copy(world);
    replace(world, stopped);
    world.wait(2000..=2100);
    world.kill(A);
    world.wait_about_a_second();
    let plan = recover(world, A);
    check!(plan.risk.is_some(), "the plan says that nothing can be lost");
    world.repair_links();
    world.expect_service();
}

/// Neither site gets the grant in this recovery, and both keep fallbacks.
fn no_replica_moves_after_a_recovery_until_every_partition_has_committed(world: &mut World) {
    world.kill(ALL);
    world.start(ALL - B1);
    world.expect_refusal_at(ALL - B1 - W);
    world.hold(|packet| packet.partition() == Some(P1));
    recover(world, B1);
    world.hold(|packet| packet.partition() == Some(P1));
    world.wait_about_a_second();
    world.require("no site has the grant", world.holder().is_none());
    add_a4(world);
    world.wait(2000..=2100);
    let has_moved = |world: &World| world.partitions().any(|it| world.replicas_of(it).has(A4.id()));
    check!(!has_moved(world), "a replica has moved");
    world.repair_links();
    world.expect("a replica has moved", has_moved);
    world.expect_service();
}

/// One voter has site B's only copy of the second partition's last entries, so the other replicas'
/// fallbacks lack them. Site B returns without it, and catches up in every partition but the first.
/// Returns that machine, and what both sites had saved.
fn remove_a_stopped_machine_that_has_the_only_copy(world: &mut World) -> (Nodes, Vec<LogId>) {
    add_a4(world);
    world.reach("the moves have ended", |world| {
        world.partitions().any(|it| world.replicas_of(it).has(A4.id())) && world.is_normal()
    });
    world.wait_about_a_second();
    world.reach("it has a leader", |world| world.voters(P1).is_some());
    let voters = world.voters(P1).unwrap_or_default() & B;
    let stopped = Nodes::from(voters.iter().next().expect("site B votes"));
    let others = site_b(world) - stopped;
    world.hold(move |packet| append(packet, ALL, others) && packet.partition() == Some(P1));
    (0..2).for_each(|_| world.pay_until_settled(A2));
    world.kill(B);
    let saved = world.invariants.saved_in_site[Site::B as usize].clone();
    world.wait(2000..=2100);
    world.repair_links();
    hold_first_partition(world);
    world.start(others);
    world.wait_about_a_second();
    for change in [world.addition().expect("there is room"), world.removal_of(stopped)] {
        make_change(world, &change);
    }
    (stopped, saved)
}

fn recovery_that_is_killed_as_it_puts_fallbacks_back_is_finished(world: &mut World) {
    cut_off_site_b(world);
    catch_up_in_part(world);
    let saved = world.invariants.saved_in_site[Site::B as usize].clone();
    world.kill(A);
    let killed_at = Some((Stage::WriteLog, world.rng.within(1..=4)));
    let answer = world.attempt_recovery(Attempt { lost: A, killed_at, ..Attempt::default() });
    check!(answer == Err(Failed::Killed), "it ends in {answer:?}");
    recover_from_fallbacks(world, &saved);
}

/// Site B's checkpoints of the second partition all hold the effects of entries that it lacks in the
/// first, so the books would not balance.
fn recovery_is_refused_if_a_site_that_catches_up_has_lost_its_fallbacks(world: &mut World) {
    cut_off_site_b(world);
    catch_up_in_part(world);
    world.kill(A);
    world.wait_about_a_second();
    for node in site_b(world).iter() {
        let partitions = world.machine_mut(node).disk.contents.partitions.values_mut();
        partitions.for_each(|files| files.fallbacks.clear());
    }
    // Its disks are no longer intact, so nothing is promised of site B.
    world.invariants.saved_in_site[Site::B as usize].clear();
    let answer = attempt(world, A);
    check!(
        matches!(answer, Err(Failed::Refused(Refusal::WouldNotAddUp { .. }))),
        "it ends in {answer:?}"
    );
    check!(world.running() == (B | W) & world.setup.nodes, "a refusal has stopped a survivor");
}

fn fallbacks_are_deleted_once_both_sites_serve(world: &mut World) {
    let have_fallbacks = |world: &World| {
        let has =
            |node: Nodes| world.disk(node).partitions.values().any(|it| !it.fallbacks.is_empty());
        world.setup.nodes.those(|node| has(node.into()))
    };
    cut_off_site_b(world);
    catch_up_in_part(world);
    check!(have_fallbacks(world) == site_b(world), "{} have fallbacks", have_fallbacks(world));
    world.repair_links();
    world.expect("the fallbacks are deleted", |world| have_fallbacks(world).is_empty());
}

fn site_b(world: &World) -> Nodes {
    B & world.setup.nodes
}

/// The grant of each machine's oldest fallback.
fn oldest_fallbacks(world: &World, partition: PartitionId) -> [u64; 3] {
    let oldest =
        |node| world.disk(node).partitions[&partition].fallbacks.keys().next().map(|it| it.grant);
    [B1, B2, B3].map(|node| oldest(node).unwrap_or(0))
}

pub fn hold_first_partition(world: &mut World) {
    world.hold(|packet| packet.goes(A, B) && packet.partition() == Some(P0));
}

/// Lets site B catch up in every partition but the first.
pub fn catch_up_in_part(world: &mut World) {
    world.wait(500..=600);
    world.repair_links();
    hold_first_partition(world);
    world.wait(500..=600);
    await_later_checkpoints(world);
}

fn await_later_checkpoints(world: &mut World) {
    await_later_checkpoints_on(world, B);
}

/// No fixed time is enough: a checkpoint of the first partition, which cannot finish, holds up the others for a while.
fn await_later_checkpoints_on(world: &mut World, machines: Nodes) {
    let behind = site_b(world).iter().map(|it| world.inspect_directory(it));
    let last = behind.map(|it| it.epochs[&group(P0)].last).max().expect("site B has machines");
    world.reach("every checkpoint of the second partition at site B is later", |world| {
        let checkpoint = |node| world.machine(node).disk.contents.checkpoint_index(group(P1));
        let closing = world.invariants.reference(P1).index_closing(last.next());
        let is_later = |node| closing.is_some_and(|at| checkpoint(node) >= at);
        (world.replicas_of(P1) & machines).iter().all(is_later)
    });
}

fn await_new_checkpoints(world: &mut World) {
    let last = world.invariants.reference(P1).last_index();
    world.reach("site B has replaced its checkpoints again", |world| {
        site_b(world).iter().all(|it| world.disk(it.into()).checkpoint_index(group(P1)) > last)
    });
}

fn lose_site_a(world: &mut World) {
    let saved = world.invariants.saved_in_site[Site::B as usize].clone();
    world.kill(A);
    world.wait_about_a_second();
    recover_from_fallbacks(world, &saved);
}

/// `saved` has each partition's last entry that was committed while both sites served.
fn recover_from_fallbacks(world: &mut World, saved: &[LogId]) {
    world.require("both sites have served", !saved.is_empty());
    let plan = recover(world, A);
    world.require("the recovery needs a fallback", !plan.fallbacks.is_empty());
    let risk = plan.risk.unwrap_or_else(|| fail!(Unsafe, "the plan says that nothing can be lost"));
    check!(risk.since.is_some(), "the plan states no time");
    for (partition, last) in world.partitions().zip(saved) {
        let kept = world.invariants.reference(partition).entry(last.index).map(|it| it.term);
        check!(
            kept == Some(last.term),
            "p{}: both sites had {last:?}, and it is lost",
            partition.0
        );
    }
    world.repair_links();
    world.expect_service();
}
