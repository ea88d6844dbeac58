//! A learner returns with commits that the rest of the cluster has lost, which no protocol could
//! have prevented. Its disk is the only record of them.

use crate::SECOND;
use crate::world::{ALL, Disk, MS, World};

const OTHERS: &[u8] = &[1, 2, 4, 5, 6, 7];

/// Every disk but a3's goes back by 300 ms in a power loss, and a3 stays down while the others resume.
fn resume_without_the_last_commits() -> World {
    resume_without_the_commits_after_elections(0)
}

/// The same, but the cluster had been restarted this many times since those disks were copied.
fn resume_without_the_commits_after_elections(restarts: u32) -> World {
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
    world.kill(ALL);
    OTHERS.iter().zip(earlier).for_each(|(&node, disk)| world.machine(node).disk = disk);
    world.machine(3).disk.given_up = true;
    world.rewind_history(&history);
    world.proposing = false;
    world.start(OTHERS);
    world.run(SECOND);
    world
}

#[track_caller]
fn assert_a3_keeps_its_disk_and_is_named(world: &mut World) {
    let last_entries = |disk: &Disk| -> Vec<_> {
        disk.logs.values().map(|(_, entries)| entries.last().cloned()).collect()
    };
    let before = last_entries(&world.machine(3).disk);
    world.start(&[3]);
    world.run(SECOND);
    assert!(last_entries(&world.machine(3).disk) == before, "a3 has lost its log");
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

mod known_issues {
    use super::*;

    /// A restart drops each log before its checkpoint, so nothing is left to compare a3's with.
    #[test]
    #[should_panic(expected = "a3 has lost its log")]
    fn a_node_with_lost_commits_keeps_them_although_the_others_have_compacted_their_logs() {
        let mut world = resume_without_the_last_commits();
        grow_the_logs(&mut world, 2);
        restart_the_others(&mut world);
        assert_a3_keeps_its_disk_and_is_named(&mut world);
    }

    #[track_caller]
    fn assert_only_a3_is_named_after(restarts: u32) {
        let mut world = resume_without_the_commits_after_elections(restarts);
        grow_the_logs(&mut world, 1);
        world.start(&[3]);
        world.run(2 * SECOND);
        let awaited = world.node(1).overview().waiting_for;
        let is_named = awaited.len() == 1 && awaited[0].starts_with("a3 to be examined");
        assert!(is_named, "the status says {awaited:?}");
        assert!(world.serves());
    }

    /// The others elect a leader for the same term as the lost history did, so no position differs.
    #[test]
    #[should_panic(expected = "the status says []")]
    fn a_node_with_lost_commits_is_named_although_both_histories_have_one_term() {
        assert_only_a3_is_named_after(1);
    }

    /// The five other replicas take a3's history for the one that went on, and all withdraw.
    #[test]
    #[should_panic(expected = "a1, a2, b1, b2, b3 to be examined")]
    fn the_ledger_goes_on_although_the_lost_commits_have_a_later_term() {
        assert_only_a3_is_named_after(2);
    }
}
