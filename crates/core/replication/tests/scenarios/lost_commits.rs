//! A learner returns with commits that the rest of the cluster has lost, which no protocol could
//! have prevented. Its disk is the only record of them.

use meridian_replication::NodeId;
use meridian_replication::disk::Entry;

use crate::SECOND;
use crate::world::{ALL, Disk, MS, World};

const OTHERS: &[u8] = &[1, 2, 4, 5, 6, 7];

/// Every disk but a3's goes back by 300 ms in a power loss, and a3 stays down while the others resume.
fn resume_without_the_last_commits() -> World {
    resume_without_the_commits_after_elections(0)
}

/// The same, but the cluster had been restarted this many times since those disks were copied.
fn resume_without_the_commits_after_elections(restarts: u32) -> World {
    lose_the_last_commits(restarts, |world| world.kill(&[3]))
}

fn lose_the_last_commits(restarts: u32, take_a3_away: fn(&mut World)) -> World {
    let mut world = World::founded_as_in_production();
    world.proposing = false;
    world.run(300 * MS);
    let earlier: Vec<_> = OTHERS.iter().map(|&node| world.machine(node).disk.clone()).collect();
    let history = world.history_lengths();
    for _ in 0..restarts {
        world.kill(ALL);
        world.start(ALL);
        world.run(SECOND);
    }
    world.proposing = true;
    world.run(300 * MS);
    take_a3_away(&mut world);
    world.kill(OTHERS);
    OTHERS.iter().zip(earlier).for_each(|(&node, disk)| world.machine(node).disk = disk);
    world.machine(3).disk.given_up = true;
    world.rewind_history(&history);
    world.proposing = false;
    world.start(OTHERS);
    world.run(SECOND);
    world
}

fn last_entries(disk: &Disk) -> Vec<Option<Entry>> {
    disk.logs.values().map(|(_, entries)| entries.last().cloned()).collect()
}

#[track_caller]
fn assert_a3_keeps_its_disk_and_is_named(world: &mut World) {
    let before = last_entries(&world.machine(3).disk);
    world.start(&[3]);
    world.run(SECOND);
    assert!(last_entries(&world.machine(3).disk) == before, "a3 has lost its log");
    assert_only_a3_is_named(world);
}

#[track_caller]
fn assert_only_a3_is_named(world: &mut World) {
    assert!(world.node(3).is_draining());
    for node in [1, 3, 7] {
        let awaited = world.node(node).overview().waiting_for;
        assert!(awaited.len() == 1 && awaited[0].starts_with("a3 to be examined"), "{awaited:?}");
    }
}

fn grow_the_logs(world: &mut World, seconds: u32) {
    world.proposing = true;
    world.run(seconds * SECOND);
}

fn restart_the_others(world: &mut World) {
    world.kill(ALL);
    world.start(OTHERS);
    world.run(SECOND);
}

#[test]
fn a_node_with_lost_commits_is_named_whether_its_log_is_longer_or_shorter_than_the_others() {
    for seconds in [0, 1] {
        let mut world = resume_without_the_last_commits();
        grow_the_logs(&mut world, seconds);
        assert_a3_keeps_its_disk_and_is_named(&mut world);
        assert!(world.serves());
    }
}

#[test]
fn a_node_remembers_its_lost_commits_until_its_disk_is_emptied() {
    let mut world = resume_without_the_last_commits();
    assert_a3_keeps_its_disk_and_is_named(&mut world);
    grow_the_logs(&mut world, 2);
    restart_the_others(&mut world);
    assert_a3_keeps_its_disk_and_is_named(&mut world);

    world.kill(&[3]);
    world.machine(3).disk = Disk::default();
    world.start(&[3]);
    world.run(2 * SECOND);
    assert_eq!(world.node(1).overview().waiting_for, [""; 0]);
}

/// A restart drops each log before its checkpoint, so no entry is left to compare a3's with.
#[test]
fn a_node_with_lost_commits_keeps_them_although_the_others_have_compacted_their_logs() {
    let mut world = resume_without_the_last_commits();
    grow_the_logs(&mut world, 2);
    restart_the_others(&mut world);
    assert_a3_keeps_its_disk_and_is_named(&mut world);
}

#[test]
fn a_node_with_lost_commits_keeps_the_logs_of_replicas_that_have_moved_away_meanwhile() {
    let mut world = resume_without_the_last_commits();
    world.add_a4();
    world.run(3 * SECOND);
    let topology = world.node(1).topology().clone();
    assert!(topology.groups().any(|it| !topology.group_config(it).data().has(NodeId(3))));
    let before = last_entries(&world.machine(3).disk);
    world.start(&[3]);
    world.run(SECOND);
    assert!(last_entries(&world.machine(3).disk) == before, "a3 has lost its log");
    assert!(world.node(1).overview().waiting_for[0].starts_with("a3 to be examined"));
}

/// The others' logs are shorter than a3's, and then longer.
#[track_caller]
fn assert_only_a3_is_named_after(restarts: u32) {
    for seconds in [0, 1] {
        let mut world = resume_without_the_commits_after_elections(restarts);
        grow_the_logs(&mut world, seconds);
        assert_a3_keeps_its_disk_and_is_named(&mut world);
        assert!(world.serves());

        // Nothing that a3 reported may look like a lost log after a power loss.
        world.kill(ALL);
        world.start(ALL);
        world.run(SECOND);
        assert_only_a3_is_named(&mut world);
        assert!(world.serves());
    }
}

/// The others elect a leader for the same term as the lost history did, so no position differs.
#[test]
fn a_node_with_lost_commits_is_named_although_both_histories_have_one_term() {
    assert_only_a3_is_named_after(1);
}

#[test]
fn the_ledger_goes_on_although_the_lost_commits_have_a_later_term() {
    assert_only_a3_is_named_after(2);
}

/// a3 returns in a power loss, so neither history serves. The operator follows the runbook.
#[test]
fn the_ledger_waits_for_an_operator_to_choose_between_two_histories_of_which_neither_serves() {
    for restarts in 0..=2 {
        let mut world = resume_without_the_commits_after_elections(restarts);
        world.kill(ALL);
        let disks = |world: &mut World| -> Vec<_> {
            ALL.iter().map(|&node| last_entries(&world.machine(node).disk)).collect()
        };
        let before = disks(&mut world);
        world.start(ALL);
        grow_the_logs(&mut world, 1);
        assert!(disks(&mut world) == before, "a log has changed");
        for node in [1, 3, 7] {
            let awaited = world.node(node).overview().waiting_for;
            let sides = "two histories: that of a1, a2, b1, b2, b3, and that of a3";
            assert!(awaited.len() == 1 && awaited[0].contains(sides), "{awaited:?}");
        }

        world.kill(&[3]);
        world.run(SECOND);
        assert!(world.serves());
        assert_a3_keeps_its_disk_and_is_named(&mut world);
    }
}

/// a3 is frozen, and still regards itself as a member when it wakes up.
#[test]
fn a_node_that_never_stopped_withdraws_with_its_lost_commits() {
    let mut world = lose_the_last_commits(2, |world| world.machine(3).paused = true);
    grow_the_logs(&mut world, 1);
    let before = world.machine(3).disk.logs.clone();
    world.machine(3).paused = false;
    world.run(SECOND);
    assert_only_a3_is_named(&mut world);
    for (group, (_, entries)) in before {
        let kept = &world.machine(3).disk.logs[&group].1;
        assert!(kept.contains(entries.last().unwrap()), "a3 has lost its log");
    }
    assert!(world.serves());
}
