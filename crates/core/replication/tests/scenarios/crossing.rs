//! What replication costs: its packets and writes, how often entries cross the link, and how fast a site that is
//! behind may use it. Node 1 leads every group.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use meridian_replication::{Distance, Effect, GroupId, Mode, NodeId, Packet, Tuning};

use crate::world::{GROUPS, MS, SITE_A, SITE_B, WITNESS, World};
use crate::{SECOND, assert_whole, short_logs};

const GROUP: GroupId = GroupId(0);
const PAYLOAD_LEN: u64 = 1000;
/// By how many bytes a second the logs grow together.
const GROWTH: u64 = PAYLOAD_LEN * 250 * GROUPS as u64;

fn loaded_world() -> World {
    let mut world = World::founded_as_in_production();
    world.payload_len = PAYLOAD_LEN as usize;
    world.run(100 * MS);
    world
}

fn idle_world() -> World {
    let mut world = loaded_world();
    world.proposing = false;
    world.run(50 * MS);
    world
}

fn last(world: &mut World, node: u8) -> u64 {
    world.node(node).inspect(GROUP).unwrap().last.index
}

fn bytes_across(world: &mut World, time: Duration) -> u64 {
    let before = world.link.bytes;
    world.run(time);
    world.link.bytes - before
}

/// Runs until the nodes lack no more than a few entries, and returns how long that took.
fn catch_up(world: &mut World, nodes: &[u8]) -> Duration {
    let began = world.now;
    while nodes.iter().any(|&node| last(world, node) + 5 < last(world, 1)) {
        world.run(10 * MS);
        assert!(world.now < began + 30 * SECOND, "it never catches up");
    }
    world.now - began
}

/// Has node 1 propose an entry, and returns how long it takes until `node` may execute it.
fn time_until_handed(world: &mut World, node: u8) -> Duration {
    world.node(1).propose(GROUP, "entry".into());
    let (index, began) = (last(world, 1), world.now);
    while world.node(node).applied_position(GROUP).index < index {
        world.run(MS / 4);
        assert!(world.now < began + SECOND, "it never gets the entry");
    }
    world.now - began
}

#[test]
fn an_entry_crosses_the_link_twice_and_once_to_a_site_without_voters() {
    let mut world = loaded_world();
    assert_eq!(bytes_across(&mut world, SECOND), 2 * GROWTH);
    world.tuning.hold_down = 60 * SECOND;
    world.kill(&[1, 2, 3, 4, 5, 6]);
    world.start(&[1, 2, 3, 4, 5, 6]);
    world.run(2 * SECOND);
    world.cut(SITE_A, SITE_B);
    world.run(SECOND);
    world.heal();
    world.run(2 * SECOND);
    assert_eq!(bytes_across(&mut world, SECOND), GROWTH);
    assert_eq!(catch_up(&mut world, SITE_B), Duration::ZERO);
}

#[test]
fn the_far_learner_waits_no_longer_than_a_voter_whichever_forwarder_freezes() {
    for (frozen, other) in [(4, 5), (5, 4)] {
        let mut world = idle_world();
        world.machine(frozen).paused = true;
        let voter = time_until_handed(&mut world, other);
        world.run(10 * MS);
        assert!(time_until_handed(&mut world, 6) <= voter + MS / 4);
    }
}

#[test]
fn a_learner_that_no_forwarder_reaches_is_sent_its_own_copy() {
    let mut world = loaded_world();
    world.cut(&[4, 5], &[6]);
    world.run(200 * MS);
    assert_eq!(bytes_across(&mut world, SECOND), 3 * GROWTH);
    assert_eq!(catch_up(&mut world, &[6]), Duration::ZERO);
}

/// Has node 1 propose an entry, and returns the append that `node` then fails to get.
fn intercept_append(world: &mut World, node: u8) -> Packet {
    let seen = Rc::new(RefCell::new(None));
    let kept = Rc::clone(&seen);
    world.lose(move |_, to, packet| {
        let is_wanted = to == node && packet.last_entry().is_some();
        if is_wanted {
            kept.replace(Some(packet.clone()));
        }
        is_wanted
    });
    world.node(1).propose(GROUP, "entry".into());
    world.run(MS);
    seen.take().unwrap()
}

/// Polls a node, and returns how many Raft messages there are in each of its packets to `to`.
fn packet_lengths(world: &mut World, from: u8, to: u8) -> Vec<usize> {
    let (now, mut effects) = (world.now, Vec::new());
    world.node(from).poll(now, &mut effects);
    let length = |effect| match effect {
        Effect::Send(NodeId(node), packet) if node == to && !packet.is_urgent() => {
            Some(packet.parts(NodeId(from), NodeId(to)).len().max(1))
        }
        _ => None,
    };
    effects.into_iter().filter_map(length).collect()
}

#[test]
fn only_a_learners_entries_wait_for_an_acknowledgement_and_only_until_they_are_fsynced() {
    let mut world = idle_world();
    world.node(1).propose(GROUP, "entry".into());
    let (now, mut effects) = (world.now, Vec::new());
    world.node(1).poll(now, &mut effects);
    let waiting = |world: &mut World| {
        let waits = |effect: &Effect| match effect {
            Effect::Send(to, packet) => {
                world.node(1).precedes_an_acknowledgement(*to, packet).then_some(to.0)
            }
            _ => None,
        };
        Vec::from_iter(effects.iter().filter_map(waits))
    };
    assert_eq!(waiting(&mut world), [3]);
    world.node(1).log_written(now, MS);
    assert!(waiting(&mut world).is_empty());
}

#[test]
fn the_appends_of_all_groups_share_a_packet() {
    let mut world = idle_world();
    (0..GROUPS).for_each(|group| world.node(1).propose(GroupId(group), "entry".into()));
    assert_eq!(packet_lengths(&mut world, 1, 2), [usize::from(GROUPS)]);
}

#[test]
fn a_message_does_not_join_a_packet_from_before_the_last_arrival() {
    let mut world = idle_world();
    intercept_append(&mut world, 2);
    let (after_a_gap, now) = (intercept_append(&mut world, 2), world.now);
    world.node(2).receive(now, NodeId(1), after_a_gap.clone());
    world.node(2).receive(now, NodeId(1), after_a_gap);
    assert_eq!(packet_lengths(&mut world, 2, 1), [1, 1]);
}

#[test]
fn a_learner_writes_lazily_only_while_every_voter_is_at_work() {
    let writes_of_learner = |world: &mut World| {
        let before = world.machine(3).writes;
        for _ in 0..100 {
            world.node(1).propose(GROUP, "entry".into());
            world.run(MS);
        }
        world.machine(3).writes - before
    };
    let mut world = idle_world();
    assert!((5..=6).contains(&writes_of_learner(&mut world)));
    world.machine(2).sync_time = 100 * MS;
    assert!((24..=27).contains(&writes_of_learner(&mut world)), "it stands in for its neighbour");
    world.machine(2).sync_time = MS / 2;
    world.run(100 * MS);
    world.kill(&[5]);
    world.run(80 * MS);
    assert!(writes_of_learner(&mut world) >= 99);
}

#[test]
fn a_learner_that_writes_lazily_is_not_taken_for_slow() {
    let mut world = idle_world();
    // The gauge is read at ticks, so each pause gives the writes another place between two of those.
    for pause in [101; 10] {
        world.run(pause * MS);
        for _ in 0..600 {
            world.node(1).propose(GROUP, "entry".into());
            world.run(MS);
        }
        assert!(world.node(1).overview().nodes.iter().all(|node| node.slow.is_empty()));
    }
}

#[test]
fn nodes_that_share_no_group_stay_in_contact_on_a_third_of_the_heartbeats() {
    let mut world = World::founded_with_twelve_machines();
    let counts = Rc::new(RefCell::new([0; 14]));
    let counted = Rc::clone(&counts);
    world.lose(move |from, to, packet| {
        counted.borrow_mut()[usize::from(to)] += u32::from(from == 1 && packet.is_urgent());
        false
    });
    for _ in 0..120 {
        world.run(10 * MS);
        assert!((1..=13).all(|node| world.node(1).is_alive(NodeId(node))));
    }
    assert_eq!(counts.take()[2..], [120, 120, 120, 120, 120, 120, 40, 40, 40, 40, 40, 40]);
}

#[test]
fn a_site_fetches_each_checkpoint_across_the_link_once_even_if_the_first_fetcher_dies() {
    for dies in [false, true] {
        let mut world = World::founded(short_logs());
        world.kill(SITE_B);
        world.run(8 * SECOND);
        world.start(SITE_B);
        while dies && world.fetches.is_empty() {
            world.run(MS);
        }
        let first: Vec<_> = world.fetches.drain(..).map(|(node, _)| node.0).collect();
        world.kill(&first);
        world.run(2 * SECOND);
        world.start(&first);
        world.run(6 * SECOND);
        assert_whole(&mut world);
        let across = world.fetches.iter().filter(|(_, from)| SITE_A.contains(&from.0)).count();
        assert_eq!(across, usize::from(GROUPS), "{:?}", world.fetches);
    }
}

/// Site B is about to return. It lacks five times as much as it may replay, and the logs still have all of that.
fn far_behind() -> World {
    let mut world = World::founded(Tuning { replay_bytes_max: 400_000, ..Tuning::default() });
    world.payload_len = PAYLOAD_LEN as usize;
    world.kill(SITE_B);
    world.run(8 * SECOND);
    world
}

#[test]
fn a_site_that_is_far_behind_copies_each_checkpoint_once_although_the_log_reaches_it() {
    let mut world = far_behind();
    world.start(SITE_B);
    let missed = 8 * GROWTH;
    assert!(bytes_across(&mut world, 2 * SECOND) < missed * 3 / 4);
    world.run(6 * SECOND);
    assert_whole(&mut world);
    let across = world.fetches.iter().filter(|(_, from)| SITE_A.contains(&from.0)).count();
    let groups = usize::from(GROUPS);
    assert_eq!((across, world.fetches.len()), (groups, 3 * groups), "{:?}", world.fetches);
}

/// Whichever machine is ahead in a group, and whichever starts first.
#[test]
fn one_machine_keeps_the_link_busy_until_its_site_has_every_checkpoint() {
    for late in [0, 50] {
        let mut world = World::founded(Tuning { replay_bytes_max: 400_000, ..Tuning::default() });
        (world.payload_len, world.fetch_time) = (PAYLOAD_LEN as usize, 300 * MS);
        for &node in SITE_B {
            world.kill(&[node]);
            world.run(20 * MS);
        }
        world.run(8 * SECOND);
        world.start(&SITE_B[1..]);
        world.run(late * MS);
        world.start(&SITE_B[..1]);
        world.run(8 * SECOND);
        assert_whole(&mut world);
        let own = world.fetches.iter().filter(|(node, _)| node.0 == SITE_B[0]);
        let crossed = Vec::from_iter(own.map(|(_, from)| SITE_A.contains(&from.0)));
        let (first, rest) = crossed.split_at(crossed.len() - usize::from(late > 0));
        assert!(first.iter().all(|&it| it) && rest.iter().all(|&it| !it), "{:?}", world.fetches);
    }
}

/// Each copy takes longer than the hold-down.
#[test]
fn a_site_votes_in_no_group_while_it_is_copying_another() {
    let mut world = far_behind();
    world.fetch_time = 3 * SECOND;
    world.start(SITE_B);
    let is_outside = |world: &mut World, group| {
        let voters = world.node(1).inspect(GroupId(group)).unwrap().voters;
        voters.iter().all(|voter| !SITE_B.contains(&voter.0))
    };
    while world.fetches.len() < 3 * usize::from(GROUPS) {
        world.run(100 * MS);
        assert!((0..GROUPS).all(|group| is_outside(&mut world, group)), "{:?}", world.fetches);
        assert!(world.now < 60 * SECOND, "the copies never end");
    }
    world.run(10 * SECOND);
    assert_whole(&mut world);
}

#[test]
fn copies_go_faster_only_while_no_commit_waits_for_the_site_that_gets_them() {
    let rates_while_copying = |away: &[u8]| {
        let mut world = World::founded(Tuning { replay_bytes_max: 400_000, ..Tuning::default() });
        (world.payload_len, world.fetch_time) = (PAYLOAD_LEN as usize, 5 * SECOND);
        world.kill(away);
        world.run(8 * SECOND);
        world.start(away);
        world.run(4 * SECOND);
        [(2, Distance::OtherSite), (2, Distance::SameSite), (4, Distance::SameSite)]
            .map(|(node, distance)| world.node(node).copy_rate(distance).div_ceil(1_000_000))
    };
    assert_eq!(rates_while_copying(SITE_B), [225, 128, 320]);
    let [across, near @ ..] = rates_while_copying(&[6]);
    assert!(across <= 75 && near == [128; 2], "{across} {near:?}");
}

#[test]
fn a_stall_does_not_flood_a_site_that_is_copying() {
    let mut world = far_behind();
    world.fetch_time = SECOND;
    world.start(SITE_B);
    world.run(500 * MS);
    world.cut(SITE_A, WITNESS);
    let during_stall = bytes_across(&mut world, 400 * MS);
    assert!(during_stall < GROWTH, "{during_stall}");
    world.heal();
    world.run(15 * SECOND);
    assert_whole(&mut world);
}

#[test]
fn a_site_whose_fetches_keep_failing_catches_up_from_the_log() {
    let mut world = far_behind();
    world.fetches_fail = true;
    world.start(SITE_B);
    world.run(15 * SECOND);
    assert_whole(&mut world);
}

#[test]
fn only_a_neighbour_may_forward_a_leaders_append() {
    for (forwarder, is_believed) in [(7, false), (2, false), (4, true)] {
        let mut world = idle_world();
        let mut packet = intercept_append(&mut world, 6);
        packet.pose_as(NodeId(1));
        world.inject(forwarder, 6, packet);
        world.run(MS);
        assert_eq!(last(&mut world, 6) == last(&mut world, 1), is_believed, "node {forwarder}");
    }
}

#[test]
fn replicas_that_return_one_after_another_catch_up_together() {
    let mut world = loaded_world();
    world.kill(SITE_B);
    world.run(10 * SECOND);
    let (before, began) = (world.link.bytes, world.now);
    for &node in SITE_B {
        world.start(&[node]);
        world.run(100 * MS);
    }
    catch_up(&mut world, SITE_B);
    let missed = GROWTH as f64 * (10.0 + (world.now - began).as_secs_f64());
    let crossings = (world.link.bytes - before) as f64 / missed;
    assert!(crossings < 1.3, "{crossings} crossings in {:?}", world.now - began);
}

#[test]
fn catching_up_on_a_thin_link_leaves_its_queue_short_and_ends() {
    // A learner catches up beside the voters' live traffic, and then a whole site does.
    for (away, copies_of_growth) in [(&[6][..], 3), (SITE_B, 1)] {
        for spare in [2 * GROWTH, 10 * GROWTH] {
            let mut world = loaded_world();
            world.link.bytes_per_s = Some(copies_of_growth * GROWTH + spare);
            world.kill(away);
            world.run(10 * SECOND);
            world.start(away);
            let took = catch_up(&mut world, away);
            let (least, queue) =
                (10 * SECOND * GROWTH as u32 / spare as u32, world.link.longest_queue);
            println!("{away:?} with {spare} B/s to spare: {took:?} of {least:?}, queue {queue:?}");
            assert!(took < 2 * least + SECOND, "{took:?}");
            assert!(queue < 20 * MS, "{queue:?}");
            world.run(4 * SECOND);
            assert_eq!(world.node(1).overview().mode, Mode::Normal);
        }
    }
}

#[test]
fn catching_up_yields_to_live_traffic_on_a_link_that_has_no_room_for_both() {
    let mut world = loaded_world();
    world.link.bytes_per_s = Some(5 * GROWTH / 2);
    world.kill(&[6]);
    world.run(2 * SECOND);
    world.start(&[6]);
    world.run(10 * SECOND);
    assert!(world.link.longest_queue < 60 * MS, "{:?}", world.link.longest_queue);
    assert!(world.serves());
    world.link.bytes_per_s = None;
    assert!(catch_up(&mut world, &[6]) < 3 * SECOND);
}

/// The delay is not of the sender's making, so it does not go away however little is sent.
#[test]
fn catching_up_ends_on_a_link_that_has_become_longer_or_uneven() {
    let cases = [(5 * MS, Duration::ZERO), (5 * MS, MS), (Duration::ZERO, 12 * MS)];
    for (longer, jitter) in cases {
        let mut world = loaded_world();
        world.kill(&[6]);
        world.run(10 * SECOND);
        (world.link.detour, world.link.jitter) = (longer, jitter);
        world.start(&[6]);
        let took = catch_up(&mut world, &[6]);
        assert!(took < 6 * SECOND, "{took:?}, if {longer:?} longer with {jitter:?} of jitter");
    }
}

#[test]
fn catching_up_does_not_take_the_place_of_a_delay_that_has_gone() {
    let mut world = loaded_world();
    world.link.bytes_per_s = Some(5 * GROWTH);
    world.kill(&[6]);
    world.run(10 * SECOND);
    world.link.detour = 30 * MS;
    world.start(&[6]);
    world.run(2 * SECOND);
    world.link.detour = Duration::ZERO;
    catch_up(&mut world, &[6]);
    assert!(world.link.longest_queue < 20 * MS, "{:?}", world.link.longest_queue);
}

#[test]
fn one_round_trip_that_looks_too_short_does_not_make_the_empty_link_look_congested() {
    let mut world = loaded_world();
    world.link.detour = 4 * MS;
    world.kill(&[6]);
    world.run(10 * SECOND);
    // The leader's clock counts only 30 ms of this, and its peers' clocks count it all.
    world.machine(1).paused = true;
    world.run(50 * MS);
    world.machine(1).paused = false;
    world.run(20 * MS);
    world.start(&[6]);
    let took = catch_up(&mut world, &[6]);
    assert!(took < 3 * SECOND / 2, "{took:?}");
}

#[test]
fn a_site_catches_up_promptly_although_most_heartbeats_are_late() {
    let mut world = loaded_world();
    world.kill(SITE_B);
    world.run(10 * SECOND);
    world.link.jitter = 12 * MS;
    world.start(SITE_B);
    let took = catch_up(&mut world, SITE_B);
    assert!(took < 4 * SECOND, "{took:?}");
}
