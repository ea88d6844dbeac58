//! A congested link delivers everything, but late. A node behind it must not take old news for the present.

use meridian_replication::{GroupId, Mode, Part, Route};

use crate::SECOND;
use crate::world::{MS, SITE_A, SITE_B, WITNESS, World};

/// Lets the queue into `nodes` grow to two seconds, so evenly that no peer times out.
fn congest_the_way_into(nodes: &[u8]) -> World {
    let mut world = World::founded_as_in_production();
    world.proposing = false;
    world.run(SECOND);
    let others = [SITE_A, SITE_B, WITNESS].concat().into_iter().filter(|it| !nodes.contains(it));
    let links: Vec<_> = others.flat_map(|from| nodes.iter().map(move |&to| (from, to))).collect();
    for queued in 1..=2_000 {
        world.queued.extend(links.iter().map(|&link| (link, queued * MS)));
        world.run(2 * MS);
    }
    world
}

/// In site A, which leads, every node hears the leader at once. But the leader's own news is old.
const CONGESTED: [&[u8]; 4] = [&[6], SITE_B, &[1], SITE_A];

#[test]
fn a_node_behind_a_long_queue_does_not_note_that_its_disk_is_up_to_date() {
    for nodes in CONGESTED {
        let mut world = congest_the_way_into(nodes);
        for &node in nodes {
            assert!(world.node(node).up_to_date().is_none(), "{node} of {nodes:?}");
        }
        world.queued.clear();
        world.run(10 * SECOND);
        assert!(nodes.iter().all(|&node| world.node(node).up_to_date().is_some()), "{nodes:?}");
    }
}

/// A revocation may be waiting in that queue.
#[test]
fn a_node_behind_a_long_queue_starts_no_call_and_says_why() {
    for nodes in CONGESTED {
        let mut world = congest_the_way_into(nodes);
        for &node in nodes {
            assert_eq!(world.node(node).route(GroupId(0)), Route::NoQuorum, "{node} of {nodes:?}");
            let overview = world.node(node).overview();
            assert_eq!(overview.mode, Mode::Unavailable);
            assert!(overview.waiting_for[0].contains("to answer each other"), "{overview:?}");
        }
    }
}

#[test]
fn one_late_machine_does_not_stop_the_others() {
    let mut world = congest_the_way_into(&[4]);
    for node in [1, 2, 3, 5, 6] {
        assert!(matches!(world.node(node).route(GroupId(0)), Route::Leader { .. }), "{node}");
    }
}

/// The late machine refuses every call, and its own view is not the one that an operator is shown.
#[test]
fn the_others_name_a_late_machine_in_their_status() {
    for (nodes, name) in [(&[6][..], "b3"), (WITNESS, "witness")] {
        let mut world = congest_the_way_into(nodes);
        let overview = world.node(2).overview();
        assert_eq!(overview.mode, Mode::Normal);
        let expected = format!("{name} to answer sooner");
        assert!(overview.waiting_for.iter().any(|it| it.starts_with(&expected)), "{overview:?}");
        world.queued.clear();
        world.run(10 * SECOND);
        assert_eq!(world.node(2).overview().waiting_for, [""; 0]);
    }
}

#[test]
fn the_others_serve_although_the_leader_is_behind_a_long_queue() {
    let mut world = congest_the_way_into(&[1]);
    world.run(5 * SECOND);
    let serves = matches!(world.node(2).route(GroupId(0)), Route::Leader { .. });
    assert!(serves, "one late machine has stopped the ledger");
}

/// In the other site, a4 reaches only nodes that share no group with it. Their round trips are 10 ms longer
/// than they were, which is not late.
#[test]
fn the_rare_heartbeats_of_distant_peers_do_not_make_a_link_slow() {
    let mut world = World::founded_with_twelve_machines();
    world.cut(&[8], &[11, 12, 13]);
    world.queued.extend(SITE_B.iter().map(|&from| ((from, 8), 10 * MS)));
    world.run(4 * SECOND);
    assert!(!world.node(8).overview().nodes[7].slow.contains(&Part::Link));
}

/// Data nodes order a peer's processes by their claims. The witness has only the echo to go by, once the later
/// process has fallen silent.
#[test]
fn a_late_heartbeat_does_not_take_the_witness_back_to_a_process_that_has_ended() {
    let mut world = World::founded_as_in_production();
    let late = std::rc::Rc::new(std::cell::Cell::new(None));
    let copy = late.clone();
    world.forge(move |from, to, packet| {
        if (from, to) == (6, 7) && packet.is_urgent() {
            copy.set(Some(packet.clone()));
        }
    });
    world.run(300 * MS);
    let late = late.take().unwrap();
    world.kill(&[6]);
    world.start(&[6]);
    world.run(500 * MS);
    world.kill(&[6]);
    world.run(300 * MS);
    world.inject(6, 7, late);
    world.run(30 * MS);
    assert!(
        !world.node(7).is_alive(meridian_replication::NodeId(6)),
        "the witness counts the first process"
    );
}
