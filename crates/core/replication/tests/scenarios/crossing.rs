//! How often entries cross the link, and how fast a site that is behind may use it. Node 1 leads every group.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use meridian_replication::{GroupId, Mode, NodeId};

use crate::SECOND;
use crate::world::{GROUPS, MS, SITE_A, SITE_B, World};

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
        let mut world = loaded_world();
        world.proposing = false;
        world.run(50 * MS);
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

#[test]
fn only_a_neighbour_may_forward_a_leaders_append() {
    for (forwarder, is_believed) in [(7, false), (2, false), (4, true)] {
        let mut world = loaded_world();
        world.proposing = false;
        world.run(50 * MS);
        let seen = Rc::new(RefCell::new(None));
        let kept = Rc::clone(&seen);
        world.lose(move |_, to, packet| {
            let is_for_learner = to == 6 && packet.last_entry().is_some();
            if is_for_learner {
                kept.replace(Some(packet.clone()));
            }
            is_for_learner
        });
        world.node(1).propose(GROUP, "entry".into());
        world.run(MS);
        let mut packet = seen.take().unwrap();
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
