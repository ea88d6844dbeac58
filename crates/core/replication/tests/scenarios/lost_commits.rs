//! A learner returns with commits that the rest of the cluster has lost, which no protocol could
//! have prevented. Its disk is the only record of them.

use meridian_replication::disk::Entry;
use meridian_replication::{
    Address, Change, Displaced, GroupId, Maintenance, Mode, NodeId, Site, Topology,
};

use crate::SECOND;
use crate::world::{ALL, Disk, GROUPS, MS, SITE_A, SITE_B, WITNESS, World};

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
    world.start_without_the_learners(OTHERS);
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

#[track_caller]
fn assert_only_the_announcement_is_awaited(world: &mut World) {
    let awaited = world.node(1).overview().waiting_for;
    assert!(awaited.len() == 1 && awaited[0].contains("--announce-loss"), "{awaited:?}");
}

fn grow_the_logs(world: &mut World, seconds: u32) {
    world.proposing = true;
    world.run(seconds * SECOND);
}

fn restart_the_others(world: &mut World) {
    world.kill(ALL);
    world.start_without_the_learners(OTHERS);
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
    assert_only_the_announcement_is_awaited(&mut world);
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
fn a_node_with_lost_commits_keeps_them_although_the_others_have_forgotten_their_term() {
    let mut world = resume_without_the_last_commits();
    grow_the_logs(&mut world, 1);
    restart_the_others(&mut world);
    grow_the_logs(&mut world, 1);
    for &node in OTHERS {
        let checkpoints = world.machine(node).disk.checkpoints.values_mut();
        checkpoints.for_each(|(applied, _)| applied.forget_earlier_terms());
    }
    restart_the_others(&mut world);
    assert_a3_keeps_its_disk_and_is_named(&mut world);

    // An empty disk is older still, and must be let in.
    world.kill(&[3]);
    world.machine(3).disk = Disk::default();
    world.start(&[3]);
    world.run(2 * SECOND);
    assert_eq!(world.node(1).overview().waiting_for, [""; 0]);
}

/// The others' checkpoints keep only the term in which they were taken.
fn make_the_others_forget_their_earlier_terms(world: &mut World) {
    grow_the_logs(world, 1);
    restart_the_others(world);
    grow_the_logs(world, 1);
    for &node in OTHERS {
        let checkpoints = world.machine(node).disk.checkpoints.values_mut();
        checkpoints.for_each(|(applied, _)| applied.forget_earlier_terms());
    }
    restart_the_others(world);
}

/// a3's checkpoints are damaged, so only the marks of its log can be compared.
#[test]
fn lost_commits_that_follow_a_gap_are_kept_although_the_others_have_forgotten_their_term() {
    let mut world = resume_without_the_last_commits();
    make_the_others_forget_their_earlier_terms(&mut world);
    world.machine(3).disk.checkpoints.clear();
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

fn remove_a3(world: &mut World) {
    world.add_a4();
    world.run(SECOND);
    world.node(1).change_machines(&Change::Remove { name: "a3".into(), since: 0 }).unwrap();
}

/// The second time, a3 restarts between the move of its last replica and its dismissal.
#[test]
fn a_node_with_lost_commits_keeps_them_although_it_is_removed() {
    for restarts in [false, true] {
        let mut world = resume_without_the_last_commits();
        assert_a3_keeps_its_disk_and_is_named(&mut world);
        let before = world.machine(3).disk.clone();
        remove_a3(&mut world);
        let deadline = world.now + 10 * SECOND;
        while (0..GROUPS).any(|group| world.node(3).holds_group(GroupId(group))) {
            assert!(world.now < deadline, "the replicas do not move");
            world.run(MS / 4);
        }
        if restarts {
            world.cut(&[3], &[OTHERS, &[8]].concat());
            world.run(100 * MS);
            assert!(!world.node(3).is_retired(), "it has heard of its dismissal");
            world.kill(&[3]);
            world.start(&[3]);
        }
        world.run(SECOND);
        assert_eq!(world.node(1).topology().find("a3"), None);
        let after = &world.machine(3).disk;
        assert!(last_entries(after) == last_entries(&before), "a3 has lost its log");
        assert!(after.checkpoints.keys().eq(before.checkpoints.keys()), "a checkpoint is gone");
    }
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
        let own = std::mem::take(&mut world.machine(3).disk);
        world.start(&[3]);
        world.run(SECOND);
        assert!(world.serves());
        world.kill(&[3]);
        world.machine(3).disk = own;
        assert_a3_keeps_its_disk_and_is_named(&mut world);
    }
}

/// a3 is frozen, and still regards itself as a member when it wakes up. It had lost the witness, so its
/// own clock does not make it begin again.
#[test]
fn a_node_that_never_stopped_withdraws_with_its_lost_commits() {
    assert_a3_withdraws_when_it_wakes(lose_the_last_commits(2, |world| {
        world.cut(&[3], WITNESS);
        world.run(200 * MS);
        world.machine(3).paused = true;
        world.heal();
    }));
}

#[test]
fn a_node_that_begins_again_after_a_freeze_withdraws_with_its_lost_commits() {
    assert_a3_withdraws_when_it_wakes(lose_the_last_commits(2, |it| it.machine(3).paused = true));
}

fn assert_a3_withdraws_when_it_wakes(mut world: World) {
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

/// a3 and b3 are frozen, and wake up to reach only each other and the machines of the other groups. Neither
/// side can tell that there are two histories.
#[test]
fn lost_epochs_are_not_believed_by_a_node_that_shares_no_group_with_them() {
    let mut world = World::founded_with_twelve_machines();
    let others = [1, 2, 4, 5, 7, 8, 9, 10, 11, 12, 13];
    let earlier: Vec<_> = others.iter().map(|&node| world.machine(node).disk.clone()).collect();
    // A node that was in contact with all the others would begin again as it wakes, and report nothing.
    world.cut(&[3, 6], &[13]);
    world.run(300 * MS);
    for node in [3, 6] {
        let machine = world.machine(node);
        (machine.paused, machine.disk.given_up) = (true, true);
    }
    world.kill(&others);
    for (&node, disk) in others.iter().zip(earlier) {
        world.machine(node).disk = disk;
        world.machine(node).disk.given_up = true;
    }
    world.cut(&[3, 6], &[1, 2, 4, 5]);
    world.start_without_the_learners(&others);
    world.run(SECOND);
    [3, 6].into_iter().for_each(|node| world.machine(node).paused = false);
    world.run(300 * MS);

    let (a1, a3, a4) = (NodeId(1), NodeId(3), NodeId(8));
    assert!(world.node(3).may_report_to(a4) && world.node(8).is_alive(a3));
    assert!(!world.node(8).has_diverged_from(a3));
    assert!(!world.node(8).believes_epochs_of(a3), "a4 believes a3");
    assert!(world.node(8).believes_epochs_of(a1));
}

/// The operator stops a3 before it has withdrawn, so the others' last news of it is of the lost history.
/// b3 never hears from it again.
#[test]
fn an_emptied_node_is_not_judged_by_its_earlier_log() {
    let mut world = resume_without_the_last_commits();
    world.kill(ALL);
    world.start(ALL);
    world.run(SECOND);
    world.kill(&[3]);
    grow_the_logs(&mut world, 1);
    world.machine(3).disk = Disk::default();
    world.cut(&[3], &[6]);
    world.start(&[3]);
    world.run(2 * SECOND);
    assert_only_the_announcement_is_awaited(&mut world);
}

/// Site A and the witness go back to a time when that site served alone, while site B still has its
/// leaders. Each site sees the other serve.
#[test]
fn two_histories_that_both_serve_both_withdraw_and_keep_their_logs() {
    let mut world = World::founded_as_in_production();
    let gone_back = [SITE_A, WITNESS].concat();
    world.cut(SITE_A, SITE_B);
    world.run(SECOND);
    let earlier: Vec<_> = gone_back.iter().map(|&node| world.machine(node).disk.clone()).collect();
    let old_site_b: Vec<_> = SITE_B.iter().map(|&node| world.machine(node).disk.clone()).collect();
    world.heal();
    world.run(5 * SECOND);
    world.kill(SITE_A);
    world.run(SECOND);
    assert!(world.serves());
    world.kill(WITNESS);
    for (&node, disk) in gone_back.iter().zip(earlier) {
        world.machine(node).disk = disk;
        world.machine(node).disk.given_up = true;
    }
    // Site A would wait for news of site B. So the witness alone meets copies of that site on old disks too.
    let running: Vec<_> = SITE_B.iter().map(|&it| std::mem::take(world.machine(it))).collect();
    SITE_B.iter().zip(old_site_b).for_each(|(&node, disk)| world.machine(node).disk = disk);
    world.start(&[SITE_B, WITNESS].concat());
    world.run(100 * MS);
    SITE_B.iter().zip(running).for_each(|(&node, machine)| *world.machine(node) = machine);
    world.cut(&gone_back, SITE_B);
    world.start(SITE_A);
    world.run(2 * SECOND);
    world.proposing = false;
    world.run(100 * MS);
    let before = last_entries_of_all(&mut world);
    world.heal();
    world.run(SECOND);
    assert!(last_entries_of_all(&mut world) == before, "a log has changed");
    let overview = world.node(1).overview();
    assert_eq!(overview.mode, Mode::Unavailable);
    let is_named = |it: &String| it.starts_with("a1, a2, a3, b1, b2, b3 to be examined");
    assert!(overview.waiting_for.iter().any(is_named), "{:?}", overview.waiting_for);
}

/// Site A goes on from disks on which it served alone. The witness has stored the release of that grant.
#[test]
fn a_restart_of_the_witness_does_not_let_a_site_serve_whose_grant_it_has_released() {
    let [mut world, mut released] = [(); 2].map(|()| {
        let mut world = World::founded_as_in_production();
        world.kill(SITE_B);
        world.run(SECOND);
        world
    });
    released.start(SITE_B);
    released.run(5 * SECOND);
    assert_eq!(released.node(7).grant_holder(), None);
    for _ in 0..3 {
        world.start(SITE_A);
        world.run(2 * SECOND);
    }
    assert_eq!(world.node(1).overview().mode, Mode::Degraded);

    world.machine(7).disk = released.machine(7).disk.clone();
    for evicted in [None, Some(Site::B)] {
        world.start(WITNESS);
        world.node(7).set_maintenance(Maintenance { evicted, ..Maintenance::default() });
        world.run(3 * SECOND);
        let overview = world.node(1).overview();
        assert_eq!(overview.mode, Mode::Unavailable);
        assert!(overview.waiting_for[0].contains("votes alone without the grant"), "{overview:?}");
    }
}

fn last_entries_of_all(world: &mut World) -> Vec<Vec<Option<Entry>>> {
    ALL.iter().map(|&node| last_entries(&world.machine(node).disk)).collect()
}

#[test]
fn a_node_with_lost_commits_keeps_them_although_its_checkpoints_are_damaged() {
    let mut world = resume_without_the_last_commits();
    grow_the_logs(&mut world, 2);
    let disk = &mut world.machine(3).disk;
    assert!(disk.logs.values().all(|(_, entries)| entries[0].index > 2), "there is no gap");
    disk.checkpoints.clear();
    assert_a3_keeps_its_disk_and_is_named(&mut world);
}

fn let_the_other_history_grow(restarts: u32, millis: u32) -> World {
    let mut world = resume_without_the_commits_after_elections(restarts);
    world.proposing = true;
    world.run(millis * MS);
    world.proposing = false;
    world
}

/// a3's checkpoints are damaged. The others have none that reaches its entries, one that they seem to
/// continue, or one beyond them.
#[test]
fn lost_commits_that_follow_a_gap_are_kept_and_named() {
    for (restarts, millis) in [(0, 0), (1, 0), (1, 200), (2, 200), (2, 2_000)] {
        let mut world = let_the_other_history_grow(restarts, millis);
        world.machine(3).disk.checkpoints.clear();
        for _ in 0..2 {
            assert_a3_keeps_its_disk_and_is_named(&mut world);
            world.kill(&[3]);
        }
    }
}

/// To the others, a3's log looks like a longer one of their own history.
#[test]
fn lost_commits_of_a_later_term_that_follow_a_gap_are_not_given_up_for_a_shorter_log() {
    let mut world = let_the_other_history_grow(2, 0);
    world.machine(3).disk.checkpoints.clear();
    let before = last_entries(&world.machine(3).disk);
    world.start(&[3]);
    world.run(SECOND);
    assert!(last_entries(&world.machine(3).disk) == before, "a3 has lost its log");
    world.kill(&[3]);
    grow_the_logs(&mut world, 1);
    assert_a3_keeps_its_disk_and_is_named(&mut world);
}

/// The others answer a3's first heartbeat, which is not yet addressed to them, so they ignore its statuses.
/// Only the witness gets the next ones. The others' logs have a later term and no checkpoint that reaches
/// a3's entries, and are shorter than a3's or longer.
#[test]
fn lost_commits_that_follow_a_gap_are_kept_although_no_peer_has_compared_them() {
    for millis in [0, 600] {
        let mut world = resume_without_the_last_commits();
        (world.proposing, world.checkpointing) = (true, false);
        world.run(millis * MS);
        world.proposing = false;
        world.machine(3).disk.checkpoints.clear();
        let before = last_entries(&world.machine(3).disk);
        world.lose(|_, to, _| to == 3);
        world.start(&[3]);
        world.run(5 * MS);
        world.lose(|from, to, _| from == 3 && to != 7);
        world.run(100 * MS);
        world.lose(|_, _, _| false);
        world.run(SECOND);
        assert!(last_entries(&world.machine(3).disk) == before, "a3 has lost its log");
        assert_only_a3_is_named(&mut world);
    }
}

/// The checkpoints were fetched before any peer had compared its log with a3's.
#[test]
fn lost_commits_are_not_joined_to_a_checkpoint_of_the_other_history() {
    for (restarts, millis) in [(0, 200), (1, 200), (2, 200), (1, 2_000)] {
        let mut world = let_the_other_history_grow(restarts, millis);
        world.machine(3).disk.checkpoints = world.machine(1).disk.checkpoints.clone();
        for _ in 0..2 {
            assert_a3_keeps_its_disk_and_is_named(&mut world);
            world.kill(&[3]);
        }
    }
}

/// a3 has no checkpoint, or one of the other history. b3's is damaged too, but it is of the same history.
#[test]
fn a_recovery_notices_lost_commits_that_follow_a_gap() {
    for (restarts, millis) in [(0, 0), (1, 200)] {
        let mut world = let_the_other_history_grow(restarts, millis);
        let checkpoints = world.machine(1).disk.checkpoints.clone();
        let kept = world.machine(1).disk.summary();
        let mut is_covered = |node, checkpoints| {
            world.machine(node).disk.checkpoints = checkpoints;
            kept.covers(&world.machine(node).disk.summary())
        };
        assert!(is_covered(6, Default::default()));
        assert!(!is_covered(3, Default::default()), "the two histories are taken for one");
        assert!(!is_covered(3, checkpoints), "the two histories are taken for one");
    }
}

/// Every machine but a3 is reverted with its memory, so one leader writes both histories in one term.
fn revert_the_others_with_their_memory() -> World {
    let [mut lost, mut reverted] = ["lost", "settled since"].map(|payload| {
        let mut world = World::founded_as_in_production();
        world.proposing = false;
        world.run(300 * MS);
        world.node(1).propose(GroupId(0), payload.into());
        world.run(300 * MS);
        world
    });
    reverted.kill(&[3]);
    reverted.machine(3).disk = lost.machine(3).disk.clone();
    reverted.machine(3).disk.given_up = true;
    reverted
}

#[track_caller]
fn assert_a3_is_named_when_it_starts(world: &mut World) {
    world.start(&[3]);
    world.run(SECOND);
    let awaited = world.node(1).overview().waiting_for;
    assert!(awaited.iter().any(|it| it.starts_with("a3 to be")), "the status says {awaited:?}");
}

#[test]
fn a_node_with_lost_commits_is_named_although_the_leader_was_reverted_with_its_memory() {
    for seconds in [0, 1] {
        let mut world = revert_the_others_with_their_memory();
        grow_the_logs(&mut world, seconds);
        assert_a3_is_named_when_it_starts(&mut world);
    }
}

/// A restart drops each log before its checkpoint, so no payload is left to compare a3's with.
#[test]
fn a_node_with_lost_commits_is_named_although_the_reverted_nodes_have_compacted_their_logs() {
    let mut world = revert_the_others_with_their_memory();
    grow_the_logs(&mut world, 1);
    restart_the_others(&mut world);
    assert_a3_is_named_when_it_starts(&mut world);
}

/// By the time of the removal the leaders have no sample of the lost entry, so no verdict of theirs makes
/// a3 withdraw a second time. It has to remember the first.
#[test]
fn a_node_keeps_the_lost_commits_of_a_reverted_leader_although_it_is_removed() {
    let mut world = revert_the_others_with_their_memory();
    assert_a3_is_named_when_it_starts(&mut world);
    let before = last_entries(&world.machine(3).disk);
    grow_the_logs(&mut world, 6);
    remove_a3(&mut world);
    world.run(10 * SECOND);
    assert!((0..GROUPS).all(|group| !world.node(3).holds_group(GroupId(group))));
    assert!(last_entries(&world.machine(3).disk) == before, "a3 has lost its log");
    assert!(world.node(3).holds_lost_commits(), "a3 has forgotten that it withdrew");
}

#[test]
fn a_node_keeps_the_lost_commits_of_a_reverted_leader_although_their_replica_has_moved_away() {
    let mut world = revert_the_others_with_their_memory();
    world.add_a4();
    world.run(3 * SECOND);
    assert!(!world.node(1).topology().group_config(GroupId(0)).data().has(NodeId(3)));
    let entry = last_entries(&world.machine(3).disk).swap_remove(0).unwrap();
    assert_eq!(entry.data, "lost");
    world.start(&[3]);
    world.run(3 * SECOND);
    assert!(world.machine(3).disk.logs[&GroupId(0)].1.contains(&entry), "a3 has lost its log");
    let awaited = world.node(1).overview().waiting_for;
    assert!(awaited[0].starts_with("a3 to be examined"), "{awaited:?}");
}

/// A recovery has a log's hashes only from its last commit on, so only the samples differ.
#[test]
fn a_recovery_notices_the_lost_commits_of_a_reverted_leader() {
    let mut world = revert_the_others_with_their_memory();
    grow_the_logs(&mut world, 1);
    let [kept, lost] = [1, 3].map(|node| world.machine(node).disk.summary());
    assert!(!kept.covers(&lost), "the two histories are taken for one");
}

#[test]
fn a_recovery_notices_the_lost_commits_of_a_reverted_leader_although_they_follow_a_gap() {
    let mut world = strand_the_lost_commits_of_a_reverted_leader();
    let [kept, lost] = [1, 3].map(|node| world.machine(node).disk.summary());
    assert!(!kept.covers(&lost), "the two histories are taken for one");
}

#[test]
fn a_recovery_does_not_take_a_log_that_is_only_behind_for_another_history() {
    let mut world = World::founded_as_in_production();
    world.run(300 * MS);
    world.kill(&[3]);
    grow_the_logs(&mut world, 1);
    let [kept, behind] = [1, 3].map(|node| world.machine(node).disk.summary());
    assert!(kept.base > behind.last && kept.covers(&behind));
}

#[test]
fn the_lost_commits_of_a_reverted_leader_are_kept_although_they_follow_a_gap() {
    assert_a3_keeps_its_disk_and_is_named(&mut strand_the_lost_commits_of_a_reverted_leader());
}

/// a3's checkpoint is damaged. The others' checkpoints are beyond its log, which has the same terms.
fn strand_the_lost_commits_of_a_reverted_leader() -> World {
    let [mut lost, mut world] = ["lost", "settled since"].map(|payload| {
        let mut world = World::founded_as_in_production();
        world.proposing = false;
        for _ in 0..75 {
            world.node(1).propose(GroupId(0), payload.into());
            world.run(5 * MS);
        }
        world.run(300 * MS);
        world
    });
    world.kill(&[3]);
    grow_the_logs(&mut world, 1);
    let mut disk = lost.machine(3).disk.clone();
    assert!(disk.logs[&GroupId(0)].1[0].index > 2, "there is no gap");
    disk.checkpoints.remove(&GroupId(0));
    disk.given_up = true;
    world.machine(3).disk = disk;
    world
}

/// The histories part after an index that is a multiple of four, and a3 has this many commits beyond it.
/// The others then commit 1,500 more, and restart.
fn revert_the_others_and_go_far_beyond(commits: usize) -> World {
    revert_the_others_and_go_far_beyond_with(commits, |_| {})
}

fn revert_the_others_and_go_far_beyond_with(
    commits: usize,
    before_a3_stops: fn(&mut World),
) -> World {
    revert_the_others_and_go_far_beyond_after(0, commits, before_a3_stops)
}

/// Both histories begin with `shared` more entries.
fn revert_the_others_and_go_far_beyond_after(
    shared: usize,
    commits: usize,
    before_a3_stops: fn(&mut World),
) -> World {
    let [mut lost, mut reverted] = [commits, 0].map(|count| {
        let mut world = World::founded_as_in_production();
        world.proposing = false;
        for _ in 0..shared {
            world.node(1).propose(GroupId(0), "in both".into());
            world.run(5 * MS);
        }
        world.run(300 * MS);
        while !world.node(1).applied_position(GroupId(0)).index.is_multiple_of(4) {
            world.node(1).propose(GroupId(0), "in both".into());
            world.run(20 * MS);
        }
        (0..count).for_each(|_| world.node(1).propose(GroupId(0), "lost".into()));
        world.run(300 * MS);
        world
    });
    before_a3_stops(&mut reverted);
    reverted.kill(&[3]);
    reverted.machine(3).disk = lost.machine(3).disk.clone();
    reverted.machine(3).disk.given_up = true;
    grow_the_logs(&mut reverted, 6);
    restart_the_others(&mut reverted);
    reverted
}

#[test]
fn a_node_keeps_its_lost_commits_although_the_reverted_nodes_have_long_gone_on() {
    assert_a3_keeps_its_disk_and_is_named(&mut revert_the_others_and_go_far_beyond(7));

    let mut world = revert_the_others_and_go_far_beyond(0);
    world.start(&[3]);
    world.run(2 * SECOND);
    assert_eq!(world.node(1).overview().waiting_for, [""; 0], "a3 has lost nothing");
}

/// The others have no sample of the lost entry either, so nothing shows whether a3's log is of their history.
#[test]
fn a_lost_commit_is_kept_although_the_others_have_forgotten_its_term_and_its_sample() {
    let mut world = revert_the_others_and_go_far_beyond(1);
    make_the_others_forget_their_earlier_terms(&mut world);
    assert_a3_keeps_its_disk_and_is_named(&mut world);
}

/// The power fails 5 ms after an entry is proposed. Either it has committed and every disk but a3's goes
/// back, or no other node had stored it yet.
fn leave_an_entry_on_a3_alone(has_committed: bool) -> World {
    let mut world = World::founded_as_in_production();
    world.proposing = false;
    world.run(300 * MS);
    let earlier: Vec<_> = OTHERS.iter().map(|&it| world.machine(it).disk.clone()).collect();
    let history = world.history_lengths();
    let sync_time = world.machine(3).sync_time;
    if !has_committed {
        OTHERS.iter().for_each(|&node| world.machine(node).sync_time = SECOND);
    }
    world.node(1).propose(GroupId(0), "acknowledged".into());
    world.run(5 * MS);
    assert_eq!(world.history_lengths() != history, has_committed);
    world.kill(ALL);
    OTHERS.iter().for_each(|&node| world.machine(node).sync_time = sync_time);
    if has_committed {
        OTHERS.iter().zip(earlier).for_each(|(&node, disk)| world.machine(node).disk = disk);
        world.rewind_history(&history);
    }
    world
}

/// This is why no node can keep the one, given that Raft must replace the other.
#[test]
fn a_lost_commit_can_leave_the_same_disks_as_an_entry_that_never_committed() {
    let [mut lost, mut never_committed] = [true, false].map(leave_an_entry_on_a3_alone);
    for &node in ALL {
        assert!(lost.machine(node).disk == never_committed.machine(node).disk, "node {node}");
    }
}

#[test]
fn a_node_keeps_a_lost_commit_that_it_does_not_know_to_be_committed() {
    let mut world = leave_an_entry_on_a3_alone(true);
    world.start(OTHERS);
    world.run(SECOND);
    let entry = last_entries(&world.machine(3).disk).swap_remove(0).unwrap();
    assert_eq!(entry.data, "acknowledged");
    world.start(&[3]);
    world.run(SECOND);
    for node in 1..=6 {
        let log = &world.machine(node).disk.logs[&GroupId(0)].1;
        assert!(log.contains(&entry), "node {node} lacks the entry");
    }
}

/// Replicas moved to a4 in the lost history, and in that one alone. a3 and a4 are down.
fn resume_without_the_moves_to_a4() -> World {
    lose_the_moves_to_a4(World::founded_as_in_production())
}

/// The same, but the others' cluster files lack a4 too, so the ledger has no such machine.
fn resume_without_a4() -> World {
    let mut world = World::founded_as_in_production();
    world.earlier_file = Some(world.topology.clone());
    let mut world = lose_the_moves_to_a4(world);
    assert_eq!(world.node(1).topology().find("a4"), None);
    world
}

fn lose_the_moves_to_a4(mut world: World) -> World {
    world.proposing = false;
    world.run(300 * MS);
    let earlier: Vec<_> = OTHERS.iter().map(|&it| world.machine(it).disk.clone()).collect();
    let history = world.history_lengths();
    for _ in 0..3 {
        world.kill(ALL);
        world.start(ALL);
        world.run(SECOND);
    }
    world.proposing = true;
    world.add_a4();
    world.run(3 * SECOND);
    world.kill(&[ALL, &[8]].concat());
    OTHERS.iter().zip(earlier).for_each(|(&node, disk)| world.machine(node).disk = disk);
    world.machine(3).disk.given_up = true;
    world.rewind_history(&history);
    world.start_without_the_learners(OTHERS);
    world.run(SECOND);
    assert!(world.serves());
    world
}

/// The second time, the nodes hear of a3's topology as they connect.
#[test]
fn the_ledger_does_not_adopt_the_moves_of_a_lost_history() {
    for is_introduced in [false, true] {
        let mut world = resume_without_the_moves_to_a4();
        let before = last_entries(&world.machine(3).disk);
        world.start(&[3]);
        if is_introduced {
            let lost = world.node(3).topology().clone();
            OTHERS.iter().for_each(|&node| world.node(node).learn_topology(lost.clone()));
        }
        world.run(SECOND);
        let has_its_logs = last_entries(&world.machine(1).disk).iter().all(Option::is_some);
        assert!(has_its_logs, "a1 has deleted a log");
        assert!(last_entries(&world.machine(3).disk) == before, "a3 has lost its log");
        let awaited = world.node(1).overview().waiting_for;
        assert!(awaited.iter().any(|it| it.starts_with("a3 to be examined")), "{awaited:?}");
        restart_the_others(&mut world);
        assert!(world.serves(), "the ledger does not resume");
    }
}

/// a2 alone hears of the lost topology, while it reaches no leader. The ledger's own then gives it its replicas back.
#[test]
fn a_node_deletes_no_log_for_a_move_that_only_a_lost_history_has_made() {
    let mut world = resume_without_the_moves_to_a4();
    world.start(&[3]);
    let lost = world.node(3).topology().clone();
    world.kill(&[3]);
    let has_moved = |&group: &GroupId| !lost.group_config(group).data().has(NodeId(2));
    let moved = lost.groups().find(has_moved).expect("a replica has moved from a2");
    world.cut(&[2], &[1, 4, 5, 6, 7]);
    world.run(300 * MS);
    world.node(2).learn_topology(lost);
    world.run(100 * MS);
    let length = |world: &mut World| world.machine(2).disk.logs[&moved].1.len();
    let before = world.machine(2).disk.logs[&moved].1.clone();
    world.heal();
    for _ in 0..1000 {
        world.run(MS);
        assert!(length(&mut world) >= before.len(), "a2 has deleted its log");
    }
    assert_eq!(world.node(2).displaced(), Some(Displaced::ForItsFormerLog));
    world.start(&[2]);
    world.run(2 * SECOND);
    assert!(world.node(1).is_caught_up(NodeId(2), moved) && world.serves());
}

/// The group has made another move, and has the position at which the lost one ended.
#[test]
fn a_learner_keeps_a_log_that_a_lost_move_takes_from_it_while_a_commit_relies_on_it() {
    let mut world = World::founded_as_in_production();
    world.run(300 * MS);
    world.add_a4();
    world.run(5 * SECOND);
    world.proposing = false;
    world.run(SECOND);
    let topology = Topology::clone(world.node(1).topology());
    let has_moved = |&group: &GroupId| {
        let replicas = topology.group_config(group).ranked(Site::A);
        replicas[0] == NodeId(1) && replicas.contains(&NodeId(8))
    };
    let group = topology.groups().find(has_moved).expect("a replica has moved to a4");
    let ranked @ [_, voter, learner] = topology.group_config(group).ranked(Site::A);
    let spare = [2, 3].map(NodeId).into_iter().find(|it| !ranked.contains(it)).unwrap();
    world.lose(move |_, to, it| {
        it.group().is_some() && [voter, spare, NodeId(7)].contains(&NodeId(to))
    });
    world.node(1).propose(group, "on two machines of site A".into());
    world.run(40 * MS);
    world.cut(&[ALL, &[8]].concat(), &[ALL, &[8]].concat());
    world.run(140 * MS);
    let lost = topology.with_move(group, learner, spare);
    (1..=8).for_each(|node| world.node(node).learn_topology(lost.clone().into()));
    assert!(!world.node(learner.0).holds_group(group), "the move is not adopted");
    world.heal();
    let has_log = |world: &mut World| !world.machine(learner.0).disk.logs[&group].1.is_empty();
    world.run(100 * MS);
    assert!(has_log(&mut world), "the learner has deleted its log");
    world.lose(|_, _, _| false);
    assert!(
        (0..2000).any(|_| {
            world.run(MS);
            !has_log(&mut world)
        }),
        "the log stays for ever"
    );
}

/// a4 was added in both histories, and got its replicas only in the lost one. Its disk is the only
/// record of that history, and it is down.
fn resume_without_any_replica_of_a4() -> World {
    let mut world = World::founded_as_in_production();
    world.proposing = false;
    world.add_a4();
    world.kill(&[8]);
    world.run(300 * MS);
    let earlier: Vec<_> = ALL.iter().map(|&it| world.machine(it).disk.clone()).collect();
    let history = world.history_lengths();
    world.proposing = true;
    world.start(&[8]);
    world.run(3 * SECOND);
    world.kill(&[ALL, &[8]].concat());
    ALL.iter().zip(earlier).for_each(|(&node, disk)| world.machine(node).disk = disk);
    world.machine(8).disk.given_up = true;
    world.rewind_history(&history);
    world.start(ALL);
    world.run(SECOND);
    assert!(world.serves());
    world
}

#[test]
fn a_node_keeps_its_lost_commits_although_it_got_all_its_replicas_in_the_lost_history() {
    let mut world = resume_without_any_replica_of_a4();
    let before = last_entries(&world.machine(8).disk);
    assert!(before.iter().any(Option::is_some), "no replica had moved to a4");
    for _ in 0..2 {
        world.start(&[8]);
        world.run(SECOND);
        assert!(last_entries(&world.machine(8).disk) == before, "a4 has deleted its logs");
        assert!(world.serves());
        world.kill(ALL);
        world.start(ALL);
        world.run(SECOND);
        assert!(world.serves(), "the ledger does not resume");
        world.kill(&[8]);
    }
}

/// The leader hears of a4's topology as it connects, and has outbid it before a4 gets a heartbeat.
#[test]
fn the_status_names_a_node_that_got_all_its_replicas_in_a_lost_history() {
    let mut world = resume_without_any_replica_of_a4();
    world.start(&[8]);
    let lost = world.node(8).topology().clone();
    ALL.iter().for_each(|&node| world.node(node).learn_topology(lost.clone()));
    world.cut(&[8], ALL);
    world.run(100 * MS);
    world.heal();
    world.run(SECOND);
    let awaited = world.node(1).overview().waiting_for;
    let is_named = awaited.iter().any(|it| it.starts_with("a4 to be examined"));
    assert!(is_named, "a4 is not named: {awaited:?}");
}

/// The ledger moves a replica of b3 in every group, so nothing in its topology is earlier than in a4's.
#[test]
fn a_node_keeps_its_lost_commits_although_the_ledger_has_since_made_later_moves_in_every_group() {
    let mut world = resume_without_any_replica_of_a4();
    world.add("b4", Site::B);
    world.run(3 * SECOND);
    world.node(1).change_machines(&Change::Remove { name: "b3".into(), since: 0 }).unwrap();
    world.run(3 * SECOND);
    assert_eq!(world.node(1).topology().find("b3"), None);
    let (before, topology) = (world.machine(8).disk.clone(), world.node(1).topology().clone());
    for _ in 0..2 {
        world.start(&[8]);
        world.run(SECOND);
        let after = &world.machine(8).disk;
        assert!(after.logs == before.logs, "a4 has deleted its logs");
        assert!(after.checkpoints == before.checkpoints, "a checkpoint is gone");
        assert_eq!(*world.node(1).topology(), topology, "a replica moves to a4");
        for node in [1, 7, 8] {
            let awaited = world.node(node).overview().waiting_for;
            assert!(awaited[0].starts_with("a4 to be examined"), "{awaited:?}");
        }
        assert!(world.serves());
        world.kill(&[8]);
    }
}

/// a3 is in contact with every node but the leader of all the groups.
#[test]
fn a_node_deletes_the_logs_that_have_moved_away_once_their_leaders_have_compared_them() {
    let mut world = World::founded_as_in_production();
    world.kill(&[3]);
    world.add_a4();
    world.run(3 * SECOND);
    let logs = |world: &mut World| last_entries(&world.machine(3).disk).iter().flatten().count();
    world.cut(&[3], &[1]);
    world.start(&[3]);
    world.run(SECOND);
    assert_eq!(logs(&mut world), usize::from(GROUPS));
    let awaited = world.node(2).overview().waiting_for;
    assert!(awaited.iter().any(|it| it.starts_with("a3 to hear from the leaders")), "{awaited:?}");

    world.heal();
    world.run(3 * SECOND);
    let held = (0..GROUPS).filter(|&group| world.node(3).holds_group(GroupId(group))).count();
    assert!(logs(&mut world) == held && held < usize::from(GROUPS));
    assert_eq!(world.node(1).overview().waiting_for, [""; 0]);
}

#[test]
fn a_machine_that_is_removed_deletes_all_its_logs_first() {
    let mut world = World::founded_as_in_production();
    world.add_a4();
    world.run(3 * SECOND);
    world.node(8).change_machines(&Change::Remove { name: "a3".into(), since: 0 }).unwrap();
    world.run(3 * SECOND);
    assert_eq!(world.node(1).topology().find("a3"), None);
    assert!(last_entries(&world.machine(3).disk).iter().all(Option::is_none));
    assert!(world.machine(3).disk.checkpoints.is_empty());
}

/// Every group moves a replica of b3, so each has changed since the end of a3's log.
#[test]
fn a_node_remembers_its_lost_commits_although_every_group_has_moved_a_replica() {
    let mut world = resume_without_the_last_commits();
    assert_a3_keeps_its_disk_and_is_named(&mut world);
    grow_the_logs(&mut world, 1);
    world.kill(&[3]);
    world.run(SECOND);
    world.add("b4", Site::B);
    world.run(3 * SECOND);
    world.node(1).change_machines(&Change::Remove { name: "b3".into(), since: 0 }).unwrap();
    world.run(3 * SECOND);
    assert_eq!(world.node(1).topology().find("b3"), None);
    world.start(&[3]);
    world.run(SECOND);
    world.kill(&[3]);
    world.start(&[3]);
    assert!(world.node(3).holds_lost_commits(), "a3 has forgotten that it withdrew");
}

/// a3 has withdrawn, and some of its replicas have moved away since. Its terms are the highest.
#[test]
fn a_recovery_lets_a_node_that_had_withdrawn_take_part_again() {
    let mut world = resume_without_the_commits_after_elections(3);
    assert_a3_keeps_its_disk_and_is_named(&mut world);
    world.add_a4();
    world.run(3 * SECOND);
    assert!((0..GROUPS).any(|group| !world.node(3).holds_group(GroupId(group))));
    world.kill(&[3]);
    world.machine(3).disk.convert(NodeId(3));
    world.start(&[3]);
    assert!(!world.node(3).holds_lost_commits());
}

/// The witness and a learner have missed the moves, and have no leader to hear of them from.
#[test]
fn the_ledger_resumes_after_a_power_loss_although_some_nodes_have_an_earlier_topology() {
    let mut world = World::founded_as_in_production();
    world.kill(&[6, 7]);
    world.add_a4();
    world.run(3 * SECOND);
    let all = [ALL, &[8]].concat();
    world.kill(&all);
    world.start(&all);
    world.run(2 * SECOND);
    assert!(world.serves(), "{:?}", world.node(1).overview().waiting_for);
}

/// a2 has given partition 0 away and votes in partition 1, and its old disk knows of neither. Partition 1
/// must poll a2, and partition 0 waits for partition 1, so no leader can confirm a2's log until then.
#[test]
fn the_ledger_resumes_after_a_power_loss_although_a_voters_disk_is_from_before_its_moves() {
    let mut world = World::founded_as_in_production();
    world.add_a4();
    world.add("a5", Site::A);
    world.kill(&[9]);
    world.run(3 * SECOND);
    let held = |world: &mut World| [0, 1].map(|group| world.node(2).holds_group(GroupId(group)));
    let earlier = world.machine(2).disk.clone();
    assert_eq!(held(&mut world), [true, false]);
    world.start(&[9]);
    world.run(3 * SECOND);
    let removal = Change::Remove { name: "a1".into(), since: 0 };
    (1..=9).for_each(|node| world.node(node).change_machines(&removal).unwrap());
    world.run(4 * SECOND);
    assert_eq!(held(&mut world), [false, true]);

    world.kill(&[ALL, &[8, 9]].concat());
    world.machine(2).disk = earlier;
    world.start(&[2, 3, 4, 5, 6, 7, 8, 9]);
    world.run(3 * SECOND);
    assert_eq!(world.node(4).overview().waiting_for, [""; 0], "the ledger does not resume");
    assert!(world.serves());
    assert!(world.machine(2).disk.logs[&GroupId(0)].1.is_empty(), "a2 keeps its former log");
}

/// A replica moves from a2 and back. The power fails, and a2 starts on a disk from between the two moves,
/// on which the log still waits to be confirmed.
fn lose_power_with_a_voters_former_log_in_its_place() -> World {
    let mut world = World::founded_as_in_production();
    world.kill(&[2]);
    world.add_a4();
    world.run(3 * SECOND);
    world.cut(&[2], &[1]);
    world.start(&[2]);
    world.run(SECOND);
    let earlier = world.machine(2).disk.clone();
    world.heal();
    world.run(3 * SECOND);
    let since = world.node(1).topology().machine(NodeId(8)).unwrap().since;
    let removal = Change::Remove { name: "a4".into(), since };
    (1..=8).for_each(|node| world.node(node).change_machines(&removal).unwrap());
    world.run(5 * SECOND);
    assert_eq!(world.node(1).topology().find("a4"), None);
    world.kill(&[ALL, &[8]].concat());
    world.machine(2).disk = earlier;
    world.start(ALL);
    world.run(3 * SECOND);
    world
}

/// Only a start reads a log from the disk, so the node asks for one.
#[test]
fn the_ledger_resumes_after_a_power_loss_although_a_voters_disk_has_a_former_log_in_its_place() {
    let mut world = lose_power_with_a_voters_former_log_in_its_place();
    assert_eq!(world.node(2).displaced(), Some(Displaced::ForItsFormerLog));
    world.kill(&[2]);
    world.start(&[2]);
    world.run(3 * SECOND);
    assert_eq!(world.node(1).overview().waiting_for, [""; 0]);
    assert!(world.serves());
}

/// A recovery may have given site A up, and a new witness or a new site B would let it serve a second ledger.
#[test]
fn a_site_that_is_out_of_contact_does_not_replace_its_witness_unasked() {
    let mut world = World::founded_as_in_production();
    world.kill(SITE_B);
    world.run(SECOND);
    world.kill(WITNESS);
    world.run(SECOND);
    for (name, stopped) in [("witness", &[][..]), ("witness", &["b1", "b2"]), ("b1", &[])] {
        let address = Address { api: "new:1".into(), peer: "new:2".into() };
        let stopped = stopped.iter().map(|&it| it.into()).collect();
        let change = Change::Replace { name: name.into(), since: 0, address, stopped };
        assert!(world.node(1).change_machines(&change).is_err(), "{name} is replaced");
    }
}

#[test]
fn the_status_still_tells_of_a_loss_after_the_node_that_showed_it_was_emptied() {
    let mut world = resume_without_the_last_commits();
    assert_a3_keeps_its_disk_and_is_named(&mut world);
    world.kill(ALL);
    world.machine(3).disk = Disk::default();
    world.start(ALL);
    grow_the_logs(&mut world, 2);
    assert_only_the_announcement_is_awaited(&mut world);
    assert!(world.serves());

    world.kill(ALL);
    world.machine(1).disk.convert(NodeId(1));
    world.start(&[1]);
    assert!(!world.node(1).overview().waiting_for.concat().contains("LOST"));
}

/// The ledger's topology has no such machine, so no node takes its heartbeats.
#[test]
fn the_status_names_a_machine_that_was_added_only_in_a_lost_history() {
    let mut world = resume_without_a4();
    let before = last_entries(&world.machine(8).disk);
    world.machine(8).disk.given_up = true;
    world.start(&[8]);
    world.run(SECOND);
    let present = world.node(1).topology().clone();
    world.node(8).learn_topology(present);
    world.run(SECOND);
    assert!(last_entries(&world.machine(8).disk) == before, "a4 has deleted its logs");
    world.kill(&[8]);
    restart_the_others(&mut world);
    for node in [1, 2, 4, 5, 6] {
        let awaited = world.node(node).overview().waiting_for;
        let is_named = awaited.iter().any(|it| it.starts_with("a4 to be examined"));
        assert!(is_named, "a4 is not named: {awaited:?}");
    }
}

/// The peers keep only every fourth entry from that long ago, except where a3 was last heard of.
#[test]
fn a_node_with_few_lost_commits_is_named_although_the_reverted_nodes_have_long_gone_on() {
    assert_a3_keeps_its_disk_and_is_named(&mut revert_the_others_and_go_far_beyond(1));
}

/// The others' checkpoints keep what they would after any number of leaders.
fn let_the_others_outlive_their_terms(world: &mut World) {
    for _ in 0..5 {
        grow_the_logs(world, 1);
        restart_the_others(world);
    }
    grow_the_logs(world, 1);
    for &node in OTHERS {
        let checkpoints = world.machine(node).disk.checkpoints.values_mut();
        checkpoints.for_each(|(applied, _)| applied.forget_unpinned_terms());
    }
    restart_the_others(world);
}

#[test]
fn a_node_that_has_lost_nothing_rejoins_after_any_number_of_leaders() {
    let mut world = World::founded_as_in_production();
    world.run(300 * MS);
    world.kill(&[3]);
    let_the_others_outlive_their_terms(&mut world);
    let [kept, behind] = [1, 3].map(|node| world.machine(node).disk.summary());
    assert!(kept.covers(&behind));
    world.start(&[3]);
    world.run(2 * SECOND);
    assert_eq!(world.node(1).overview().waiting_for, [""; 0]);
}

#[test]
fn a_node_with_lost_commits_is_named_after_any_number_of_leaders() {
    let mut world = resume_without_the_last_commits();
    let_the_others_outlive_their_terms(&mut world);
    assert_a3_keeps_its_disk_and_is_named(&mut world);
    assert!(world.node(1).overview().waiting_for[0].contains("LOST"));
}

#[test]
fn a_healthy_node_rejoins_although_the_leaders_samples_are_corrupt() {
    let mut world = World::founded_as_in_production();
    world.run(300 * MS);
    world.kill(&[3]);
    grow_the_logs(&mut world, 1);
    let last = world.machine(3).disk.summary().committed;
    let (applied, _) = world.machine(1).disk.checkpoints.get_mut(&GroupId(0)).unwrap();
    applied.corrupt_sample(last.index);
    restart_the_others(&mut world);
    world.start(&[3]);
    world.run(2 * SECOND);
    assert_eq!(world.node(2).overview().waiting_for, [""; 0]);
}

/// Replaces b3 until the ledger's topology is the later one, and then shows it a4's.
fn names_a4_after_later_changes(mut world: World, of_a4: &Topology) -> bool {
    replace_b3(&mut world, of_a4.version() + 1);
    names_a4(world, of_a4)
}

fn replace_b3(world: &mut World, times: u64) {
    world.run(300 * MS);
    world.kill(&[6]);
    world.run(SECOND);
    for _ in 0..times {
        let since = world.node(1).topology().machine(NodeId(6)).unwrap().since;
        let address = Address { api: "new:1".into(), peer: "new:2".into() };
        let change = Change::Replace { name: "b3".into(), since, address, stopped: Vec::new() };
        world.node(1).change_machines(&change).unwrap();
        world.run(50 * MS);
    }
}

fn names_a4(mut world: World, of_a4: &Topology) -> bool {
    assert!(world.node(1).topology().version() > of_a4.version());
    world.node(1).learn_topology(of_a4.clone().into());
    world.run(SECOND);
    let status = world.node(2).overview().waiting_for.concat();
    assert_eq!(status.contains("LOST"), status.contains("a4 to be examined"), "{status}");
    status.contains("LOST")
}

#[test]
fn the_status_names_a_machine_of_a_lost_history_although_the_ledger_has_a_later_topology() {
    let mut world = resume_without_a4();
    world.start(&[8]);
    let lost = world.node(8).topology().clone();
    world.kill(&[8]);
    assert!(names_a4_after_later_changes(world, &lost), "a4 is not named");
}

fn add_a4_and_never_start_it() -> (World, Topology) {
    let mut world = World::founded_as_in_production();
    world.run(300 * MS);
    let address = Address { api: "a4:1".into(), peer: "a4:2".into() };
    world
        .node(1)
        .change_machines(&Change::Add { name: "a4".into(), site: Site::A, address })
        .unwrap();
    world.run(100 * MS);
    let topology = Topology::clone(world.node(1).topology());
    (world, topology)
}

/// Both ledgers end with the same topology, and are shown the same by a4.
fn expect_a4_to_be_named_only_if_it_was_not_removed(meanwhile: fn(&mut World)) {
    let (mut honest, lost) = add_a4_and_never_start_it();
    honest.node(1).change_machines(&Change::Remove { name: "a4".into(), since: 1 }).unwrap();
    replace_b3(&mut honest, 1);
    let mut world = World::founded_as_in_production();
    replace_b3(&mut world, 4);
    assert_eq!(world.node(1).topology(), honest.node(1).topology());
    [&mut honest, &mut world].into_iter().for_each(meanwhile);
    assert!(!names_a4(honest, &lost), "a false alarm");
    assert!(names_a4(world, &lost), "a4 is not named");
}

#[test]
fn the_status_names_a_machine_without_replicas_although_the_ledger_could_have_removed_it() {
    expect_a4_to_be_named_only_if_it_was_not_removed(|_| ());
}

#[test]
fn the_status_names_a_machine_that_could_have_been_removed_although_every_node_has_restarted() {
    expect_a4_to_be_named_only_if_it_was_not_removed(|world| {
        world.kill(ALL);
        world.start(&[1, 2, 3, 4, 5, 7]);
        world.run(3 * SECOND);
    });
}

#[test]
fn the_status_names_a_machine_that_could_have_been_removed_after_any_number_of_changes() {
    expect_a4_to_be_named_only_if_it_was_not_removed(|world| replace_b3(world, 70));
}

/// a1 is the only node that is shown a4's topology.
#[test]
fn the_status_names_a_machine_that_could_have_been_removed_although_a_node_has_started_empty() {
    expect_a4_to_be_named_only_if_it_was_not_removed(|world| {
        world.kill(&[1]);
        world.machine(1).disk = Default::default();
        world.start(&[1]);
        world.run(3 * SECOND);
        world.node(2).share_former_machines();
        world.run(SECOND);
    });
}

/// a4's topology names no commit of the lost history. But the ledger has had too few versions to have removed it.
#[test]
fn the_status_names_a_machine_of_a_lost_history_that_never_had_a_replica() {
    let (world, (_, lost)) = (World::founded_as_in_production(), add_a4_and_never_start_it());
    assert!(names_a4_after_later_changes(world, &lost), "a4 is not named");
}

#[test]
fn the_status_names_a_machine_whose_topology_lacks_one_that_had_joined_by_then() {
    let (mut world, (_, lost)) = (World::founded_as_in_production(), add_a4_and_never_start_it());
    world.run(300 * MS);
    world.add("b4", Site::B);
    world.run(3 * SECOND);
    assert!(names_a4(world, &lost), "a4 is not named");
}

#[test]
fn a_machine_that_was_removed_while_it_was_down_shows_no_loss() {
    let mut world = World::founded_as_in_production();
    world.run(300 * MS);
    world.add_a4();
    world.run(3 * SECOND);
    let earlier = world.node(8).topology().clone();
    assert!(earlier.groups().any(|group| world.node(8).holds_group(group)));
    world.kill(&[8]);
    world.run(SECOND);
    let since = earlier.machine(NodeId(8)).unwrap().since;
    let leader = world.node(1).overview().groups[0].leader.unwrap().0;
    world.node(leader).change_machines(&Change::Remove { name: "a4".into(), since }).unwrap();
    world.run(8 * SECOND);
    assert_eq!(world.node(1).topology().find("a4"), None);
    ALL.iter().for_each(|&node| world.node(node).learn_topology(earlier.clone()));
    world.run(SECOND);
    assert_eq!(world.node(1).overview().waiting_for, [""; 0]);
}

/// a3 runs on another disk meanwhile, so nothing tells the peers which entries they will be asked about.
#[test]
fn few_lost_commits_are_named_although_their_node_has_long_run_on_another_disk() {
    let mut world = revert_the_others_and_go_far_beyond_with(1, |it| grow_the_logs(it, 6));
    let before = world.machine(3).disk.logs[&GroupId(0)].1.last().cloned();
    world.compares_archives = true;
    for _ in 0..2 {
        assert_a3_is_named_when_it_starts(&mut world);
        assert!(world.machine(3).disk.logs[&GroupId(0)].1.last() == before.as_ref());
        assert!(world.node(1).overview().waiting_for[0].contains("LOST") && world.serves());
        world.compares_archives = false;
    }
}

#[test]
fn a_second_archive_is_asked_although_only_the_leader_has_a_late_enough_checkpoint() {
    let mut world = revert_the_others_and_go_far_beyond_with(1, |it| grow_the_logs(it, 6));
    let earlier = [2, 4, 5, 6].map(|node| (node, world.machine(node).disk.checkpoints.clone()));
    grow_the_logs(&mut world, 2);
    world.checkpointing = false;
    earlier.into_iter().for_each(|(node, kept)| world.machine(node).disk.checkpoints = kept);
    restart_the_others(&mut world);
    world.compares_archives = true;
    assert_a3_is_named_when_it_starts(&mut world);
}

#[test]
fn one_source_whose_archive_differs_shows_no_loss() {
    let mut world = revert_the_others_and_go_far_beyond_with(0, |it| grow_the_logs(it, 6));
    world.compares_archives = true;
    let a2 = world.machine(2);
    a2.applied.get_mut(&GroupId(0)).unwrap()[0] = "altered".into();
    a2.disk.checkpoints.get_mut(&GroupId(0)).unwrap().1[0] = "altered".into();
    world.start(&[3]);
    world.run(2 * SECOND);
    assert!(world.fetches.contains(&(NodeId(3), NodeId(1))), "a3 has needed no second source");
    assert_eq!(world.node(1).overview().waiting_for, [""; 0]);
}

mod known_issues {
    use super::*;

    /// No leader can say that it lacks a3's topology, because they all start together.
    #[test]
    #[should_panic(expected = "a1 has adopted the lost moves")]
    fn the_ledger_does_not_adopt_the_moves_of_a_lost_history_while_it_has_no_leader() {
        let mut world = resume_without_the_moves_to_a4();
        world.kill(OTHERS);
        world.start(ALL);
        world.run(SECOND);
        assert!(world.machine(1).disk.summaries().knows_of_a_loss, "the loss is hidden");
        let has_its_replicas = (0..GROUPS).all(|group| world.node(1).holds_group(GroupId(group)));
        assert!(has_its_replicas, "a1 has adopted the lost moves");
    }

    /// A log that has moved away fetches nothing, so no archive is asked about it.
    #[test]
    #[should_panic(expected = "a3 has lost its log")]
    fn few_lost_commits_are_kept_although_their_replica_has_moved_while_it_ran_on_another_disk() {
        let mut world = revert_the_others_and_go_far_beyond_with(1, |it| grow_the_logs(it, 6));
        world.add_a4();
        world.run(3 * SECOND);
        assert!(!world.node(1).topology().group_config(GroupId(0)).data().has(NodeId(3)));
        // a4 may be handed a checkpoint of a3's, whose payloads are of the lost history.
        world.machine(8).disk.given_up = true;
        world.compares_archives = true;
        let before = world.machine(3).disk.logs[&GroupId(0)].1.last().cloned();
        world.start(&[3]);
        world.run(3 * SECOND);
        let last = world.machine(3).disk.logs[&GroupId(0)].1.last();
        assert!(last == before.as_ref(), "a3 has lost its log");
    }

    /// Without its checkpoint a3 cannot replay its log, so none of its records are confirmed when it fetches.
    #[test]
    #[should_panic(expected = "a3 has lost its log")]
    fn few_lost_commits_are_kept_although_they_follow_a_gap_and_their_node_ran_on_another_disk() {
        let mut world =
            revert_the_others_and_go_far_beyond_after(100, 1, |it| grow_the_logs(it, 6));
        world.compares_archives = true;
        let disk = &mut world.machine(3).disk;
        let log = &disk.logs[&GroupId(0)].1;
        assert!(log[0].index > 2, "there is no gap");
        let before = log.last().cloned();
        disk.checkpoints.remove(&GroupId(0));
        world.start(&[3]);
        world.run(3 * SECOND);
        let last = world.machine(3).disk.logs[&GroupId(0)].1.last();
        assert!(last == before.as_ref(), "a3 has lost its log");
    }

    /// Nothing shows that a3's log is of the others' history once they have no pin for it, as after it has run on another disk.
    #[test]
    #[should_panic(expected = "too old to compare")]
    fn a_node_that_has_lost_nothing_rejoins_although_the_others_have_forgotten_its_term() {
        let mut world = World::founded_as_in_production();
        world.run(300 * MS);
        world.kill(&[3]);
        make_the_others_forget_their_earlier_terms(&mut world);
        world.start(&[3]);
        world.run(2 * SECOND);
        assert_eq!(world.node(1).overview().waiting_for, [""; 0]);
    }
}
