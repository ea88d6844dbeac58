//! What a cluster of replicators does when things fail. Times are simulated, so they never vary.

mod awaited;
mod crossing;
mod false_witness;
mod late_peers;
mod learnt_commits;
mod lost_commits;
mod stored_answers;
mod world;

use std::time::Duration;

use meridian_replication::{GroupId, Mode, NodeId, Route, Site, Tuning};
use world::{ALL, Disk, MS, SITE_A, SITE_B, WITNESS, World};

const SECOND: Duration = Duration::from_secs(1);

fn world() -> World {
    World::founded(Tuning::default())
}

fn leaders(world: &mut World, asked: u8) -> Vec<u8> {
    world
        .node(asked)
        .overview()
        .groups
        .iter()
        .map(|group| group.leader.map_or(0, |leader| leader.0))
        .collect()
}

fn voters(world: &mut World, asked: u8) -> Vec<u8> {
    world.node(asked).overview().groups[0].voters.iter().map(|voter| voter.0).collect()
}

fn terms(world: &mut World) -> Vec<u64> {
    world.node(1).overview().groups.iter().map(|group| group.term).collect()
}

#[track_caller]
fn assert_whole(world: &mut World) {
    let overview = world.node(1).overview();
    assert_eq!((overview.mode, overview.waiting_for), (Mode::Normal, vec![]));
    assert_eq!(leaders(world, 1), [1, 5, 3, 4, 2, 6], "every machine leads one group");
    assert_eq!(voters(world, 1), [1, 2, 4, 5, 7]);
    assert!(world.serves());
}

#[track_caller]
fn assert_outage(world: &mut World, most_ms: u32) {
    let outage = world.run(2 * SECOND);
    assert!(outage <= most_ms * MS, "some group was silent for {outage:?}");
}

#[test]
fn a_new_cluster_elects_once_and_spreads_its_leaders() {
    let mut world = world();
    assert_whole(&mut world);
    assert_eq!(terms(&mut world), [2; 6]);
}

#[test]
fn with_all_leaders_on_one_machine_no_outage_is_longer() {
    type Fault = fn(&mut World);
    let cases: [(&str, Fault, Fault, u32); 8] = [
        ("a1 dies", |it| it.kill(&[1]), |it| it.start(&[1]), 350),
        ("a1 pauses", |it| it.machine(1).paused = true, |it| it.machine(1).paused = false, 350),
        (
            "a1's disk hangs",
            |it| it.machine(1).sync_time = 3 * SECOND,
            |it| it.machine(1).sync_time = MS / 2,
            350,
        ),
        (
            "a1's disk is slow",
            |it| it.machine(1).sync_time = 40 * MS,
            |it| it.machine(1).sync_time = MS / 2,
            350,
        ),
        ("the witness dies", |it| it.kill(WITNESS), |it| it.start(WITNESS), 5),
        ("site A dies", |it| it.kill(SITE_A), |it| it.start(SITE_A), 500),
        ("site B dies", |it| it.kill(SITE_B), |it| it.start(SITE_B), 500),
        ("the link is cut", |it| it.cut(SITE_A, SITE_B), World::heal, 500),
    ];
    for (case, fault, repair, most_ms) in cases {
        let mut world = World::founded_as_in_production();
        assert_eq!((leaders(&mut world, 1), terms(&mut world)), (vec![1; 6], vec![2; 6]));
        fault(&mut world);
        let outage = world.run(2 * SECOND);
        assert!(outage <= most_ms * MS, "{case}, and some group is silent for {outage:?}");
        repair(&mut world);
        let outage = world.run(5 * SECOND);
        assert!(outage <= 20 * MS, "{case}, and the repair silences some group for {outage:?}");
        assert_eq!(world.node(1).overview().mode, Mode::Normal, "{case}");
        assert_eq!(
            (leaders(&mut world, 1), voters(&mut world, 1)),
            (vec![1; 6], vec![1, 2, 4, 5, 7])
        );
    }
}

#[test]
fn a_machine_that_alone_has_lost_the_leader_does_not_wait_for_an_election() {
    for cut_from in [SITE_A, &[1]] {
        let mut world = World::founded_as_in_production();
        world.cut(&[6], cut_from);
        world.run(150 * MS);
        assert_eq!(world.node(6).route(GroupId(0)), Route::NoQuorum);
        world.heal();
        world.run(50 * MS);
        assert!(matches!(world.node(6).route(GroupId(0)), Route::Leader { .. }));
    }
}

#[test]
fn calls_are_held_while_a_failed_leader_is_replaced() {
    let faults: [fn(&mut World); 3] =
        [|it| it.kill(&[1]), |it| it.machine(1).paused = true, |it| it.cut(&[1], SITE_B)];
    for fault in faults {
        let mut world = World::founded_as_in_production();
        fault(&mut world);
        for _ in 0..500 {
            world.run(MS);
            assert!((2..=6).all(|node| world.node(node).route(GroupId(0)) != Route::NoQuorum));
        }
    }
}

#[test]
fn calls_are_held_although_a_failed_leader_returns_to_a_neighbour_first() {
    for is_killed in [false, true] {
        let mut world = World::founded_as_in_production();
        // Only heartbeats get through, so the election is as slow as on a long link.
        world.lose(|_, _, packet| packet.group().is_some());
        world.cut(&[1], &[2]);
        world.machine(1).paused = true;
        world.run(150 * MS);
        world.machine(1).paused = false;
        if is_killed {
            world.kill(&[1]);
            world.start(&[1]);
        }
        for _ in 0..100 {
            world.run(MS);
            assert_ne!(world.node(2).route(GroupId(0)), Route::NoQuorum);
        }
    }
}

#[test]
fn short_stalls_of_the_witness_do_not_keep_a_healthy_site_from_voting() {
    let mut world = world();
    world.cut(SITE_A, SITE_B);
    world.run(SECOND);
    assert_eq!(world.node(1).grant_holder(), Some(Site::A));
    world.heal();
    for _ in 0..6 {
        world.machine(7).paused = true;
        world.run(200 * MS);
        world.machine(7).paused = false;
        world.run(800 * MS);
    }
    assert_eq!(world.node(1).grant_holder(), None);
}

#[test]
fn empty_disks_never_start_a_ledger() {
    let mut world = World::unformatted(Tuning::default());
    world.start(ALL);
    assert_eq!(world.run(2 * SECOND), 2 * SECOND);
    assert_eq!(world.node(1).route(GroupId(0)), Route::NoQuorum);
    assert!(world.node(1).overview().waiting_for[0].contains("empty disks"));
}

#[test]
fn a_spare_stands_in_for_a_dead_leader_until_it_returns() {
    let mut world = world();
    world.kill(&[1]);
    assert_outage(&mut world, 350);
    assert_eq!(voters(&mut world, 2), [2, 3, 4, 5, 7]);
    world.start(&[1]);
    assert_outage(&mut world, 20);
    assert_whole(&mut world);
}

#[test]
fn a_paused_node_wakes_without_accusing_anyone() {
    let mut world = world();
    world.machine(1).paused = true;
    assert_outage(&mut world, 350);
    let before = world.node(2).overview().groups[1].term;
    world.machine(1).paused = false;
    assert_outage(&mut world, 20);
    assert_whole(&mut world);
    assert_eq!((terms(&mut world)[1], world.node(1).overview().grant_number), (before, 0));
}

#[test]
fn stalls_shorter_than_detection_cause_no_election() {
    let mut world = world();
    for &node in ALL {
        world.machine(node).paused = true;
        world.run(120 * MS);
        world.machine(node).paused = false;
        world.machine(node).sync_time = 120 * MS;
        world.run(120 * MS);
        world.machine(node).sync_time = MS / 2;
        world.run(100 * MS);
    }
    assert_eq!((terms(&mut world), world.node(1).overview().grant_number), (vec![2; 6], 0));
}

#[test]
fn losing_the_witness_costs_nothing() {
    let mut world = world();
    world.kill(WITNESS);
    assert_outage(&mut world, 5);
}

#[test]
fn either_site_goes_on_alone_and_survives_one_more_machine() {
    for (lost, left, to_witness) in [(SITE_A, SITE_B, 5), (SITE_B, SITE_A, 25)] {
        let mut world = world();
        world.to_witness = to_witness * MS;
        world.run(SECOND);
        world.kill(lost);
        assert_outage(&mut world, 500);
        assert_eq!(voters(&mut world, left[0]), left);
        world.kill(&left[..1]);
        assert_outage(&mut world, 350);
        assert_eq!(voters(&mut world, left[1]), [left[1], left[2], 7]);
        world.start(&[lost, &left[..1]].concat());
        world.run(5 * SECOND);
        assert_whole(&mut world);
    }
}

#[test]
fn across_a_cut_one_site_serves_and_the_other_refuses() {
    let mut world = world();
    world.cut(SITE_A, SITE_B);
    assert_outage(&mut world, 500);
    assert_eq!(world.node(4).overview().grant, Some(Site::A));
    assert_eq!(world.node(4).route(GroupId(1)), Route::OtherSiteServes);
    assert!(!world.node(5).takes_proposals(GroupId(1)));
    assert_eq!(leaders(&mut world, 1), [1, 2, 3, 1, 2, 3]);
    world.heal();
    world.run(SECOND);
    assert_eq!(world.node(4).overview().mode, Mode::Recovering);
    assert!(matches!(world.node(4).route(GroupId(1)), Route::Leader { node: NodeId(2), .. }));
    assert_outage(&mut world, 20);
    assert_whole(&mut world);
}

#[test]
fn each_flap_lengthens_the_hold_down_until_a_calm_forgives_it() {
    let mut world = World::founded(Tuning {
        hold_down: SECOND,
        forget_flaps_after: 3 * SECOND,
        ..Tuning::default()
    });
    let mut flap_after = |calm| {
        world.run(calm);
        world.cut(SITE_A, SITE_B);
        world.run(SECOND);
        world.heal();
        (0..)
            .find(|_| world.run(SECOND) < SECOND && world.node(1).overview().mode == Mode::Normal)
            .unwrap()
    };
    assert_eq!([SECOND, SECOND, SECOND, 4 * SECOND].map(&mut flap_after), [1, 2, 4, 1]);
}

fn without_room_at_the_witness() -> World {
    World::founded(Tuning { witness_bytes_max: 0, ..Tuning::default() })
}

#[test]
fn the_other_site_waits_when_the_holder_dies_and_the_witness_has_no_entries() {
    let mut world = without_room_at_the_witness();
    world.cut(SITE_A, SITE_B);
    world.run(SECOND);
    world.kill(SITE_A);
    world.heal();
    assert_eq!(world.run(2 * SECOND), 2 * SECOND);
    assert!(world.node(4).overview().waiting_for[0].starts_with("site a, which holds the grant"));
    world.start(SITE_A);
    world.run(5 * SECOND);
    assert_whole(&mut world);
}

#[test]
fn a_holder_that_has_lost_its_logs_is_named() {
    let mut world = without_room_at_the_witness();
    let old_disks: Vec<_> = SITE_A.iter().map(|&node| world.machine(node).disk.clone()).collect();
    world.cut(SITE_A, SITE_B);
    world.run(SECOND);
    world.kill(SITE_A);
    SITE_A.iter().zip(old_disks).for_each(|(&node, disk)| world.machine(node).disk = disk);
    world.start(SITE_A);
    world.heal();
    assert_eq!(world.run(2 * SECOND), 2 * SECOND);
    for &node in ALL {
        let awaited = world.node(node).overview().waiting_for;
        assert!(
            awaited[0].starts_with("a lost log") && awaited[0].contains("a1, a2, a3"),
            "{awaited:?}"
        );
    }
}

#[test]
fn after_a_power_loss_with_an_old_disk_the_cluster_waits_for_every_voter_and_names_it() {
    let mut world = world();
    let old_disk = world.machine(2).disk.clone();
    world.run(SECOND);
    world.kill(ALL);
    world.machine(2).disk = old_disk;
    world.start(&ALL[1..]);
    assert_eq!(world.run(SECOND), SECOND);
    assert!(world.node(4).overview().waiting_for[0].starts_with("a1 to report"));
    world.start(&[1]);
    world.run(3 * SECOND);
    assert_whole(&mut world);
}

#[test]
fn a_leader_leaves_a_hung_or_slow_disk() {
    for sync_time in [60 * SECOND, 40 * MS] {
        let mut world = world();
        world.machine(1).sync_time = sync_time;
        assert_outage(&mut world, 350);
        assert!(!leaders(&mut world, 2).contains(&1));
        assert_outage(&mut world, 5);
        world.machine(1).sync_time = MS / 2;
        world.run(3 * SECOND);
        assert_whole(&mut world);
    }
}

fn short_logs() -> Tuning {
    Tuning {
        window_bytes: 1000,
        retain_absent_bytes: 40_000,
        retain_bytes_max: 100_000,
        ..Tuning::default()
    }
}

#[test]
fn a_briefly_absent_replica_catches_up_from_the_log_on_disk() {
    let mut world = World::founded(short_logs());
    world.kill(&[6]);
    world.run(SECOND);
    world.start(&[6]);
    world.run(2 * SECOND);
    assert_whole(&mut world);
    assert!(world.log_reads > 0 && world.fetches.is_empty());
}

#[test]
fn a_replica_that_is_fed_from_the_disk_reaches_the_log_in_memory_although_that_moves_on() {
    // Memory holds the last two seconds or so, which is far more than a level replica may lag.
    let mut world = World::founded(Tuning { window_bytes: 32 << 10, ..Tuning::default() });
    world.kill(&[6]);
    world.run(5 * SECOND);
    world.start(&[6]);
    world.run(3 * SECOND);
    assert_whole(&mut world);
    assert!(world.log_reads > 0 && world.fetches.is_empty());
}

#[test]
fn logs_stay_bounded_while_a_replica_is_away_and_it_fetches_from_its_own_site() {
    let mut world = World::founded(short_logs());
    world.kill(&[6]);
    world.run(8 * SECOND);
    assert!(world.machine(1).disk.logs.values().all(|(_, entries)| entries.len() < 700));
    world.start(&[6]);
    world.run(3 * SECOND);
    assert_whole(&mut world);
    assert_eq!(world.fetches.iter().filter(|(_, from)| SITE_B.contains(&from.0)).count(), 6);
}

#[test]
fn emptied_disks_catch_up_with_no_command() {
    let mut world = World::founded(short_logs());
    for node in [1, 7] {
        world.machine(node).disk = Disk::default();
        world.start(&[node]);
        world.run(3 * SECOND);
        assert_whole(&mut world);
    }
}

#[test]
fn damage_in_every_other_log_does_not_strand_a_follower() {
    let mut world = World::founded(short_logs());
    world.kill(&[6]);
    world.run(SECOND / 2);
    world.proposing = false;
    world.run(SECOND);
    for node in 1..=5 {
        world.machine(node).disk.logs.values_mut().for_each(|(_, entries)| entries.clear());
    }
    world.start(&[6]);
    world.run(4 * SECOND);
    world.proposing = true;
    assert_whole(&mut world);
}

#[test]
fn a_site_that_comes_back_empty_from_a_power_loss_is_not_waited_for() {
    let mut world = World::founded(short_logs());
    world.fetch_time = SECOND;
    world.kill(ALL);
    SITE_B.iter().for_each(|&node| world.machine(node).disk = Disk::default());
    world.start(ALL);
    world.run(SECOND);
    assert!(world.serves());
    world.run(12 * SECOND);
    assert_whole(&mut world);
}

/// Those entries would keep old segments of the archive on the disk, for as long as the ledger is idle.
#[test]
fn a_restarted_replica_drops_the_stored_entries_that_every_peers_checkpoint_covers() {
    let (mut world, group) = (world(), GroupId(0));
    let checkpoint = |world: &mut World, node| world.machine(node).disk.checkpoints[&group].0.index;
    world.run(SECOND);
    world.kill(&[6]);
    world.run(SECOND);
    let checkpoints = world.machine(5).disk.checkpoints.clone();
    world.run(SECOND);
    (world.proposing, world.checkpointing) = (false, false);
    world.run(SECOND);
    world.kill(&[3]);
    world.machine(6).disk.checkpoints = checkpoints;
    world.start(&[3, 6]);
    world.run(3 * SECOND);
    let oldest = checkpoint(&mut world, 6);
    assert!(oldest < checkpoint(&mut world, 3));
    assert_eq!(world.machine(3).disk.logs[&group].1[0].index, oldest + 1);
}
