//! The cluster must wait for nodes that will not return, and an operator declares them lost.
//! Unless a story says otherwise, every acknowledged transfer has a surviving copy, so none may be lost.

use ledger::Action;
use replication::{GroupId, LossRefused};
use service::{BadCursor, Call, Caller, Cursor, FeedQuery, Reply};

use super::degraded::{cut_off_site_b, lose_site_b};
use super::scripts;
use super::stage::{P0, append};
use crate::disk::Task;
use crate::failure::{check, fail};
use crate::faults::BadDisk;
use crate::nodes::*;
use crate::world::World;

scripts![
    voter_is_declared_lost_after_a_power_failure,
    site_and_another_machine_are_declared_lost,
    site_and_witness_are_declared_lost,
    two_machines_of_a_site_and_the_witness_are_declared_lost,
    holder_that_never_used_its_grant_is_declared_lost,
    machine_of_the_only_site_is_declared_lost,
    lost_site_returns_with_its_disks,
    lost_machine_returns_with_a_declaration_that_nobody_heard,
    witness_is_declared_lost_as_an_epoch_opens,
    holder_is_declared_lost_with_its_commits,
    holder_dies_while_the_other_site_catches_up,
    holder_dies_while_its_archive_is_copied,
    claim_from_a_history_that_was_given_up_arrives_late,
    cursor_from_a_history_that_was_given_up_is_refused,
];

fn voter_is_declared_lost_after_a_power_failure(world: &mut World) {
    world.kill(ALL);
    world.start(ALL - A1);
    world.expect_served(DATA, 1);
    give_up_on(world, A1);
}

fn site_and_another_machine_are_declared_lost(world: &mut World) {
    world.kill(B | A3);
    world.expect_refusal_at(A);
    give_up_on(world, B | A3);
}

fn site_and_witness_are_declared_lost(world: &mut World) {
    world.kill(A | W);
    world.expect_refusal_at(B);
    give_up_on(world, A | W);
}

/// What is left of A is too little for three copies that span both sites in every majority.
fn two_machines_of_a_site_and_the_witness_are_declared_lost(world: &mut World) {
    world.kill(A1 | A2 | W);
    world.settle();
    give_up_on(world, A1 | A2 | W);
}

fn holder_that_never_used_its_grant_is_declared_lost(world: &mut World) {
    world.cut(A, B);
    world.reach("the grant is on the witness's disk", |world| world.holder().is_some());
    world.kill(A);
    world.mend();
    world.expect_refusal_at(B);
    give_up_on(world, A);
}

fn machine_of_the_only_site_is_declared_lost(world: &mut World) {
    lose_site_b(world);
    world.kill(A);
    world.start(A1 | A2);
    world.expect_refusal_at(A);
    give_up_on(world, B | A3);
}

/// It answers nothing, not even a retry from its archive, until its disks are emptied.
fn lost_site_returns_with_its_disks(world: &mut World) {
    world.kill(A | W);
    world.settle();
    declare(world, A | W);
    world.expect_service();
    world.start(A | W);
    world.expect_refusal_at(A);
    world.expect_service_at(B);
    world.expect("the lost nodes know that they are fenced", |world| {
        (world.running() - B).iter().all(|node| world.replicator(node).is_fenced())
    });
    replace(world, A | W);
}

/// Both declarations have the number 1, and the first would have the whole cluster fence itself.
/// It comes to this only if the survivors have lost their pledges with their disks.
fn lost_machine_returns_with_a_declaration_that_nobody_heard(world: &mut World) {
    world.kill(B);
    world.settle();
    world.cut(A1, ALL);
    let answer = world.declare_unpledged(A1.id(), B);
    world.require("a1 takes the first declaration", answer.is_ok());
    world.wait(50..=60);
    world.kill(A1);
    world.mend();
    world.start(B);
    world.settle();
    declare(world, A1);
    world.expect_service();
    world.start(A1);
    world.expect_service_at(DATA - A1);
    let fenced = world.running().those(|node| world.replicator(node).is_fenced());
    check!(fenced == A1, "{fenced} are fenced");
    replace(world, A1);
}

/// The opening commits only after the declaration, and must not keep the leaders from spreading out.
fn witness_is_declared_lost_as_an_epoch_opens(world: &mut World) {
    world.level_out();
    world.cut(A, B);
    world.hold(|packet| append(packet, A, W));
    world.reach("site A leads every partition", |world| {
        world.partitions().all(|partition| world.leader(partition).is_some_and(|leader| A.has(leader)))
    });
    world.wait(20..=30);
    world.kill(ALL);
    world.mend();
    world.start(DATA);
    world.expect_refusal_at(DATA);
    give_up_on(world, W);
    world.start_load();
}

/// What A settled alone is gone, and the books must still balance.
fn holder_is_declared_lost_with_its_commits(world: &mut World) {
    cut_off_site_b(world);
    world.wait(200..=300);
    world.kill(A);
    world.mend();
    world.settle();
    declare(world, A);
    world.require("some commits were on A alone", world.audit.gave_up_commits);
    world.expect_service();
    replace(world, A);
}

/// B has caught up in the other partitions, with the effects of entries that it lacks in the first.
fn holder_dies_while_the_other_site_catches_up(world: &mut World) {
    cut_off_site_b(world);
    world.wait(500..=600);
    world.mend();
    world.hold(|packet| packet.goes(A, B) && packet.group() == Some(GroupId(0)));
    world.wait(500..=600);
    world.kill(A);
    world.settle();
    let answer = world.declare_lost(A);
    check!(matches!(answer, Err(LossRefused::WouldNotAddUp { .. })), "the override is answered {answer:?}");
}

/// b1 is left with more of A's archive than the survivors' logs account for, and must not keep it.
fn holder_dies_while_its_archive_is_copied(world: &mut World) {
    world.level_out();
    cut_off_site_b(world);
    (0..300).for_each(|_| world.pay_until_settled(A1));
    let archive_end = |world: &World| world.disk(B1).shelves[&P0].archive.end();
    let (shared, last) = (archive_end(world), world.member(B1).last.index);
    world.require("A's log no longer reaches B's", world.disk(A1).entry(GroupId(0), last + 1).is_none());
    world.hold(|packet| append(packet, A, B) && packet.group() != Some(GroupId(0)));
    while archive_end(world).0 < 3 * shared.0 {
        world.join(A, B1);
        world.reach("b1 copies a checkpoint", |world| {
            world.machine(B1.id()).disk.any(|task| matches!(task, Task::Fetch { partition: P0, .. }))
        });
        world.cut(A, B1);
        world.wait(100..=110);
    }
    lose_the_holder(world);
}

/// It says how far an archive was searched for its ID, but of an archive that no longer exists.
fn claim_from_a_history_that_was_given_up_arrives_late(world: &mut World) {
    world.level_out();
    cut_off_site_b(world);
    (0..150).for_each(|_| world.pay_until_settled(A1));
    world.wait(50..=60);
    world.hold(|packet| packet.goes(A2, A1) && packet.kind().is_none());
    let call = world.pay(A2);
    world.wait(60..=70);
    lose_the_holder(world);
    world.start(A);
    let again = world.call(B1.id(), Caller::Operator, world.clients.calls[call.0 as usize].call.clone());
    world.reach("the transfer is sent again, and settles", |world| world.is_answered(again));
    // Enough for its home to remember it only in the archive.
    (0..2 * world.setup.tuning.recall).for_each(|_| world.pay_until_settled(B1));
    world.reach("a1 leads again", |world| world.member(A1).leads);
    world.wait(50..=60);
    let late = world.release(|_| true);
    world.require("the old claim arrives", late > 0);
}

/// The new history has a posting that the reader lacks, though it has fewer than the reader has passed.
fn cursor_from_a_history_that_was_given_up_is_refused(world: &mut World) {
    world.level_out();
    cut_off_site_b(world);
    (0..20).for_each(|_| world.pay_until_settled(A1));
    let Reply::Feed(page) = turn_page(world, A1, Cursor::default()) else {
        fail!(MissedAim, "there is no page")
    };
    world.require("the feed is read to its end", !page.more);
    world.kill(A);
    world.mend();
    world.settle();
    declare(world, A);
    world.pay_until_settled(B1);
    let cutoff = world.clients.workload.operator.order(Action::CutOff);
    world.clients.insist(world.now, Caller::Operator, cutoff);
    world.settle();
    let reply = turn_page(world, B1, page.next);
    check!(reply == Reply::BadCursor(BadCursor::Lost), "the old cursor is told {reply:?}");
    replace(world, A);
}

/// Of the member whose account `pay` credits.
fn turn_page(world: &mut World, gateway: Nodes, after: Cursor) -> Reply {
    let account = world.clients.workload.probe_account(P0);
    let member = world.audit.truth(P0).ledger.account(account).expect("it is open").member;
    let query = FeedQuery { member, after, limit: 1000 };
    let call = world.call(gateway.id(), Caller::Operator, Call::Feed(query));
    world.reach("the page is answered", |world| world.clients.reply(call).is_some());
    world.clients.reply(call).cloned().expect("it is answered")
}

/// Packets that are held already stay so.
fn lose_the_holder(world: &mut World) {
    world.kill(A);
    world.hold(|_| false);
    world.join(A, B);
    world.settle();
    declare(world, A);
    world.expect_service();
    replace(world, A);
}

fn give_up_on(world: &mut World, lost: Nodes) {
    declare(world, lost);
    check!(!world.audit.gave_up_commits, "a commit is on none of the survivors");
    world.expect_service();
    replace(world, lost);
}

pub fn declare(world: &mut World, lost: Nodes) {
    if let Err(refusal) = world.declare_lost(lost) {
        fail!(MissedAim, "the declaration is refused: {refusal}");
    }
}

pub fn replace(world: &mut World, lost: Nodes) {
    (lost & world.setup.nodes).iter().for_each(|node| world.spoil_disk(node, BadDisk::Empty));
}
