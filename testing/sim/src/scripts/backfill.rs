//! Scripts in which a machine with an empty disk must copy the old history.
//!
//! It does so before it votes. A machine with release 9 votes first, so all scripts but the first show that the rest
//! of the ledger copes with such a voter.

use ledger::Transfer;
use node::Time;
use recovery::Refusal;
use replication::ChangeRefused;
use replication::simulation::Rule;
use service::{Call, Caller, Reply};

use super::machines::{A4, make_change};
use super::moves::add_a4;
use super::recoveries::{attempt, has_given_up_commits, recover};
use super::scripts;
use crate::clock::ms;
use crate::failure::check;
use crate::faults::BadDisk;
use crate::nodes::*;
use crate::recovery::{Attempt, Failed, Stage};
use crate::world::World;

scripts![
    wiped_node_copies_the_old_history_before_it_votes,
    wiped_node_votes_and_serves_without_the_old_history,
    node_without_the_old_history_calls_no_old_id_new,
    site_of_wiped_nodes_votes_only_with_a_whole_history,
    site_of_wiped_nodes_votes_only_with_two_whole_copies,
    second_wiped_node_of_a_site_copies_the_history_before_it_votes,
    sites_only_whole_copy_is_not_replaced,
    last_whole_copies_are_not_replaced_while_the_other_site_serves,
    sites_only_whole_copy_is_not_moved_away,
    recovery_keeps_a_copy_whose_gap_a_survivor_can_fill,
    recovery_keeps_a_copy_whose_gap_a_survivors_log_reaches,
    recovery_is_refused_if_no_survivor_has_the_old_history,
    interrupted_recovery_needs_the_last_disk_with_the_old_history,
    repeated_recovery_does_not_start_without_the_old_history,
];

/// Gives the ledger an old history, which its emptied machines then leave for later, as with release 9.
fn make_history(world: &mut World) -> Transfer {
    world.setup.tuning.replication.defers_history = true;
    settle_an_old_transfer(world)
}

/// Settles a transfer, and then so many more that no log or dedup window has it.
fn settle_an_old_transfer(world: &mut World) -> Transfer {
    world.setup.tuning.replication.retain_absent_bytes = 500;
    world.setup.tuning.checkpoint_after_bytes = 500;
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    let is_decided = |it: &(_, Option<&Reply>)| matches!(it.1, Some(Reply::Decided { .. }));
    let (old, _) = world.clients.transfers().find(is_decided).expect("the load has run");
    world.wait(3000..=3100);
    world.reach("it has left every dedup window", |world| {
        world.running().iter().all(|node| {
            let mut executors = world.partitions().filter_map(|it| world.executor(node, it));
            executors.all(|it| it.partition().recent_decision(old.id).is_none())
        })
    });
    old
}

/// A site can have two such copies from an earlier release, or from an old disk.
fn allow_two_partial_copies_in_a_site(world: &mut World) {
    world.remove_rule(Rule::WholeNeighbours);
}

/// Restarts the nodes on empty disks, which fill no gap until `let_backfill_go_on`.
fn wipe(world: &mut World, nodes: Nodes) {
    for node in (nodes & world.setup.nodes).iter() {
        world.swap_disk(node, BadDisk::Empty);
        world.machine_mut(node).disk.backfill_stalled_until = Time::MAX;
    }
    world.start(nodes);
}

fn wipe_and_catch_up(world: &mut World, nodes: Nodes) {
    wipe(world, nodes);
    world.expect("they have caught up without the old history", |world| {
        let is_partial = |it| world.disk(Nodes::from(it)).lacks_history();
        nodes.iter().all(|it| world.view(it).has_caught_up() && is_partial(it))
    });
}

fn let_backfill_go_on(world: &mut World) {
    world.machines.iter_mut().for_each(|it| it.disk.backfill_stalled_until = Time::ZERO);
}

fn expect_usual_voters(world: &mut World) {
    world.expect("the usual voters vote", |world| {
        world.partitions().all(|it| world.voters(it) == Some(world.usual_voters(it)))
    });
}

fn has_the_whole_history(world: &World, site: Nodes) -> bool {
    world.partitions().all(|partition| {
        let disks = (site & world.setup.nodes).iter().map(|node| world.disk(node.into()));
        let mut copies = disks.filter_map(|disk| disk.partitions.get(&partition));
        copies.any(|it| it.checkpoint.is_some() && it.archive.missing() == 0)
    })
}

fn wiped_node_copies_the_old_history_before_it_votes(world: &mut World) {
    settle_an_old_transfer(world);
    wipe(world, A1);
    world.expect("a1 has caught up", |world| world.view(A1.id()).has_caught_up());
    check!(!world.disk(A1).lacks_history(), "a1 has caught up without the old history");
}

fn wiped_node_votes_and_serves_without_the_old_history(world: &mut World) {
    let old = make_history(world);
    wipe_and_catch_up(world, A1);
    for _ in 0..2 {
        world.expect_service_at(A1);
        expect_usual_voters(world);
        world.expect_reason(B1, "a1 to copy the old history");
        let retry = world.call(A1.id(), Caller::Operator, Call::Transfer(old));
        world.expect("a retry is answered", |world| world.is_answered(retry));
        world.restart(A1);
    }
    let_backfill_go_on(world);
}

/// No other archive can be read, so nobody can say whether an ID is in a1's gap.
fn node_without_the_old_history_calls_no_old_id_new(world: &mut World) {
    let old = make_history(world);
    wipe_and_catch_up(world, A1);
    (world.running() - A1).iter().for_each(|node| world.damage_disk(node, 100));
    let calls = [Call::Transfer(old), Call::Lookup(old.id)];
    let calls = calls.map(|call| world.call(A1.id(), Caller::Operator, call));
    world.run(ms(2500));
    for reply in calls.map(|call| world.clients.reply(call)) {
        check!(reply.is_none_or(|it| matches!(it, Reply::Retry(_))), "the answer is {reply:?}");
    }
    let_backfill_go_on(world);
}

fn site_of_wiped_nodes_votes_only_with_a_whole_history(world: &mut World) {
    make_history(world);
    world.kill(B);
    world.wait_about_a_second();
    wipe(world, B);
    expect_usual_voters(world);
    check!(has_the_whole_history(world, B), "site B votes without the old history");
    let_backfill_go_on(world);
}

fn site_of_wiped_nodes_votes_only_with_two_whole_copies(world: &mut World) {
    make_history(world);
    world.kill(B);
    world.wait_about_a_second();
    wipe(world, B);
    expect_usual_voters(world);
    for lost in [B1, B2, B3] {
        check!(has_the_whole_history(world, B - lost), "only {lost} has the history in site B");
    }
    let_backfill_go_on(world);
}

fn second_wiped_node_of_a_site_copies_the_history_before_it_votes(world: &mut World) {
    make_history(world);
    wipe_and_catch_up(world, B1);
    wipe(world, B2);
    world.expect("b2 has caught up", |world| world.view(B2.id()).has_caught_up());
    check!(has_the_whole_history(world, B2), "only b3 has the history in site B");
    let_backfill_go_on(world);
}

fn sites_only_whole_copy_is_not_replaced(world: &mut World) {
    allow_two_partial_copies_in_a_site(world);
    make_history(world);
    wipe_and_catch_up(world, B1);
    wipe_and_catch_up(world, B2);
    expect_usual_voters(world);
    world.kill(B3);
    world.expect_service();
    let replacement = world.replacement_of(B3);
    let answer = world.ask(ALL, &replacement);
    check!(matches!(answer, Err(ChangeRefused::OnlyWholeCopy { .. })), "the answer is {answer:?}");
    let_backfill_go_on(world);
    world.expect("the history has crossed the link", |it| has_the_whole_history(it, B1 | B2));
}

/// Site A has serving leaders, but none of its running machines has the old history.
fn last_whole_copies_are_not_replaced_while_the_other_site_serves(world: &mut World) {
    allow_two_partial_copies_in_a_site(world);
    make_history(world);
    wipe_and_catch_up(world, A1);
    wipe_and_catch_up(world, A2);
    expect_usual_voters(world);
    world.kill(B);
    world.expect_service();
    world.kill(A3);
    world.wait(2000..=2100);
    let replacement = world.replacement_of(B1);
    let answer = world.ask(ALL, &replacement);
    check!(matches!(answer, Err(ChangeRefused::OnlyWholeCopy { .. })), "the answer is {answer:?}");
    let_backfill_go_on(world);
}

/// The others are wiped just as a3 begins to leave.
fn sites_only_whole_copy_is_not_moved_away(world: &mut World) {
    make_history(world);
    add_a4(world);
    world.machine_mut(A4.id()).disk.backfill_stalled_until = Time::MAX;
    let removal = world.removal_of(A3);
    make_change(world, &removal);
    world.wait(0..=30);
    wipe(world, A - A3);
    let had_it = has_the_whole_history(world, A);
    world.run(ms(6000));
    check!(!had_it || has_the_whole_history(world, A), "site A has deleted its old history");
    let_backfill_go_on(world);
}

fn recovery_keeps_a_copy_whose_gap_a_survivor_can_fill(world: &mut World) {
    make_history(world);
    wipe_and_catch_up(world, A1);
    expect_usual_voters(world);
    world.kill(B | W);
    let plan = recover(world, B | W);
    check!(plan.start.emptied_at(A1.id()).next().is_none(), "a1's log is given up");
    world.expect_service_at(A1);
    let_backfill_go_on(world);
}

/// a1 has copied a2's checkpoint, and a3's is older. a1 votes, so it may have commits that a3 lacks.
fn recovery_keeps_a_copy_whose_gap_a_survivors_log_reaches(world: &mut World) {
    make_history(world);
    world.setup.tuning.checkpoint_after_bytes = 1 << 30;
    world.restart(A3);
    world.reach("the cluster is back to normal", World::is_normal);
    world.wait(2000..=2100);
    world.cut(A1, A3);
    wipe(world, A1);
    world.reach("a1 has every checkpoint", |world| {
        world.disk(A1).partitions.values().filter(|it| it.checkpoint.is_some()).count()
            == world.partitions().count()
    });
    world.repair_links();
    expect_usual_voters(world);
    world.wait_about_a_second();
    world.kill(A2 | B | W);
    let plan = recover(world, A2 | B | W);
    check!(plan.start.emptied_at(A1.id()).next().is_none(), "a1's log is given up");
    let_backfill_go_on(world);
    world.expect_service_at(A1);
    world.expect("a3 has filled the gap", |world| has_the_whole_history(world, A1));
}

fn recovery_is_refused_if_no_survivor_has_the_old_history(world: &mut World) {
    allow_two_partial_copies_in_a_site(world);
    make_history(world);
    wipe_and_catch_up(world, A1);
    wipe_and_catch_up(world, A2);
    world.kill(A3 | B);
    let answer = attempt(world, A3 | B);
    check!(matches!(answer, Err(Failed::Refused(Refusal::NoCopy(_)))), "it ends in {answer:?}");
    let_backfill_go_on(world);
}

/// b2 has the log, but not the old history. So the random faults must leave b1 its disk. Returns that volume.
fn interrupt_a_recovery_and_take_the_old_history_away(world: &mut World) -> usize {
    make_history(world);
    wipe_and_catch_up(world, B2);
    world.kill(A);
    world.expect_service_at(B1);
    // b3 must not have the only copy of the last entries.
    world.kill(B3);
    world.wait(300..=400);
    let killed_at = Some((Stage::Record, 0));
    let answer = world.attempt_recovery(Attempt { lost: A, killed_at, ..Attempt::default() });
    world.require(&format!("the command is killed: {answer:?}"), answer == Err(Failed::Killed));
    check!(world.can_spare_survivors_disk(B3.id()), "b1 does not count as a whole copy");
    world.swap_disk(B3.id(), BadDisk::Empty);
    check!(!world.can_spare_survivors_disk(B1.id()), "b2 counts as a whole copy");

    world.swap_disk(B1.id(), BadDisk::Empty);
    world.machine(B1.id()).volumes.len() - 1
}

/// The survivors are exactly those of the stored plan.
fn repeated_recovery_does_not_start_without_the_old_history(world: &mut World) {
    let volume = interrupt_a_recovery_and_take_the_old_history_away(world);
    let answer = attempt(world, A).map(|_| "a start");
    check!(matches!(answer, Err(Failed::Refused(Refusal::NoCopy(_)))), "it ends in {answer:?}");

    world.swap_disk(B1.id(), BadDisk::Earlier(volume));
    let_backfill_go_on(world);
    recover(world, A);
    world.expect_service_at(B1);
    check!(!has_given_up_commits(world), "commits are given up");
}

fn interrupted_recovery_needs_the_last_disk_with_the_old_history(world: &mut World) {
    let volume = interrupt_a_recovery_and_take_the_old_history_away(world);
    world.rejoin(A);
    let answer = attempt(world, Nodes::default());
    check!(matches!(answer, Err(Failed::Refused(Refusal::NoCopy(_)))), "it ends in {answer:?}");

    world.swap_disk(B1.id(), BadDisk::Earlier(volume));
    let_backfill_go_on(world);
    recover(world, Nodes::default());
    world.expect_service_at(B1);
    check!(!has_given_up_commits(world), "commits are given up");
}
