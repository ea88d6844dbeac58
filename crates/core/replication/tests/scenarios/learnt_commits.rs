//! When a replica is handed an entry without the leader's word, and when it must not be.
//!
//! Everything happens in the first group. Node 1 leads it, nodes 2, 4 and 5 are the other data
//! voters, and nodes 3 and 6 are the learners.

use std::cell::Cell;
use std::rc::Rc;

use meridian_replication::simulation::{PacketKind, Rule};
use meridian_replication::{GroupId, Maintenance, Packet, Tuning};

use crate::world::{ALL, MS, SITE_B, World};
use crate::{SECOND, voters};

const GROUP: GroupId = GroupId(0);
const DATA: &[u8] = &[1, 2, 3, 4, 5, 6];

fn idle_world() -> World {
    idle_world_with(Tuning::default())
}

fn idle_world_with(tuning: Tuning) -> World {
    let mut world = World::founded(tuning);
    world.proposing = false;
    world.run(100 * MS);
    world
}

fn is_append(packet: &Packet) -> bool {
    packet.group() == Some(GROUP) && packet.kind() == PacketKind::Append
}

/// From now on, the group's appends and commit indexes reach only these nodes.
fn append_only_to(world: &mut World, nodes: &'static [u8]) {
    world.lose(move |_, to, packet| is_append(packet) && !nodes.contains(&to));
}

/// Has node 1 propose an entry, and returns its index.
fn propose(world: &mut World) -> u64 {
    assert!(world.node(1).takes_proposals(GROUP));
    world.node(1).propose(GROUP, "entry".into());
    world.node(1).inspect(GROUP).unwrap().last.index
}

fn is_handed(world: &mut World, node: u8, index: u64) -> bool {
    world.node(node).applied(GROUP).index >= index
}

fn elect(world: &mut World, node: u8) {
    world.node(node).campaign(GROUP);
    world.run(40 * MS);
    assert!(world.node(node).inspect(GROUP).unwrap().leads);
}

fn drain(world: &mut World, name: &str) {
    for &node in ALL {
        let drained = [name.to_owned()].into();
        world.node(node).set_maintenance(Maintenance { drained, ..Maintenance::default() });
    }
}

/// Checks that an uncommitted entry is handed out without the rule, and is not with it.
#[track_caller]
fn check(rule: Rule, hands_out: fn(&mut World) -> bool) {
    assert!(!hands_out(&mut idle_world()), "an uncommitted entry was handed out");
    // The wide quorums would hide the rule's absence.
    let bare =
        |removed| idle_world_with(Tuning { removed, bare_majorities: true, ..Tuning::default() });
    assert!(!hands_out(&mut bare(None)), "only the wide quorums keep the entry back");
    assert!(hands_out(&mut bare(Some(rule))), "the scenario does not need {rule:?}");
}

#[test]
fn followers_learn_of_a_commit_that_the_leader_never_hears_of() {
    let mut world = idle_world();
    world.lose(|_, to, packet| to == 1 && packet.group().is_some());
    let index = propose(&mut world);
    world.run(5 * MS);
    assert!(DATA[1..].iter().all(|&node| is_handed(&mut world, node, index)));
    // Neither raft-rs nor a checkpoint may rely on it.
    for &node in DATA {
        assert!(world.node(node).inspect(GROUP).unwrap().known_committed < index);
        assert!(world.node(node).committed_and_durable(GROUP) < index);
    }
}

#[test]
fn no_replica_waits_for_its_own_disk_or_for_any_one_other() {
    for &stalled in DATA {
        let mut world = idle_world();
        world.machine(stalled).sync_time = 100 * MS;
        let index = propose(&mut world);
        world.run(5 * MS);
        assert!(DATA.iter().all(|&node| is_handed(&mut world, node, index)));
        assert!(world.node(stalled).committed_and_durable(GROUP) < index);
        world.run(120 * MS);
        assert_eq!(world.node(stalled).committed_and_durable(GROUP), index);
    }
}

#[test]
fn an_entry_of_an_earlier_term_is_not_learnt() {
    check(Rule::LearnOwnTerm, |world| {
        append_only_to(world, &[3]);
        let index = propose(world);
        world.run(5 * MS);
        world.lose(|from, to, packet| is_append(packet) && (from == 1 || to == 3));
        elect(world, 4);
        is_handed(world, 3, index)
    });
}

#[test]
fn acknowledgements_of_another_term_do_not_count() {
    check(Rule::LearnFromSameTerm, |world| {
        append_only_to(world, &[2]);
        let index = propose(world);
        world.run(5 * MS);
        world.lose(|from, _, packet| is_append(packet) || from <= 2 && packet.group().is_some());
        elect(world, 4);
        is_handed(world, 4, index)
    });
}

#[test]
fn acknowledgements_of_learners_do_not_count() {
    check(Rule::LearnFromVoters, |world| {
        append_only_to(world, &[3, 6]);
        let index = propose(world);
        world.run(5 * MS);
        is_handed(world, 1, index)
    });
}

#[test]
fn nothing_is_learnt_in_a_joint_configuration() {
    check(Rule::LearnOutsideJoint, |world| {
        // The entry follows the one that begins the change, and comes before the one that ends it.
        drain(world, "a2");
        let before = world.node(1).inspect(GROUP).unwrap().last;
        while world.node(1).inspect(GROUP).unwrap().last == before {
            world.run(MS / 4);
        }
        append_only_to(world, &[2, 3]);
        let index = propose(world);
        world.run(5 * MS);
        assert!(world.node(1).inspect(GROUP).unwrap().joint);
        is_handed(world, 1, index)
    });
}

#[test]
fn a_replica_whose_disk_stalls_does_not_count_a_former_voter() {
    check(Rule::LearnBeforeControl, |world| {
        world.machine(6).sync_time = SECOND;
        drain(world, "a2");
        world.run(100 * MS);
        assert_eq!(voters(world, 1), [1, 3, 4, 5, 7]);
        append_only_to(world, &[2, 5, 6]);
        let index = propose(world);
        world.run(5 * MS);
        is_handed(world, 6, index)
    });
}

/// Node 2 acknowledges the entry and loses it. Nodes 1 and 4 store it only after node 2 has polled
/// them. Returns whether `counter` is then handed the entry.
fn counts_a_forgotten_acknowledgement(world: &mut World, counter: u8) -> bool {
    let old_disk = world.machine(2).disk.clone();
    world.machine(1).sync_time = SECOND;
    world.machine(4).sync_time = SECOND;
    append_only_to(world, &[2, 4, 6]);
    let index = propose(world);
    world.run(5 * MS);
    // Node 4 meets the new incarnation before any other node can tell it of one.
    world.lose(|from, to, packet| is_append(packet) || to == 4 && from != 2);
    world.cut(&[2], &[6]);
    world.machine(2).disk = old_disk;
    world.start(&[2]);
    world.run(10 * MS);
    append_only_to(world, &[]);
    // Node 2 first waits a failure timeout for the learner that it does not reach.
    world.run(world.tuning.failure_timeout + 60 * MS);
    let restarted = world.node(2).inspect(GROUP).unwrap();
    assert!(restarted.admitted && restarted.floor.index < index);
    world.machine(1).sync_time = MS;
    world.machine(4).sync_time = MS;
    world.run(5 * MS);
    is_handed(world, counter, index)
}

#[test]
fn a_follower_forgets_the_acknowledgements_of_a_voter_that_it_sees_restart() {
    check(Rule::Forget, |world| counts_a_forgotten_acknowledgement(world, 4));
}

#[test]
fn a_learner_forgets_the_acknowledgements_of_a_voter_that_restarts_unseen() {
    check(Rule::CompareIncarnations, |world| counts_a_forgotten_acknowledgement(world, 6));
}

#[test]
fn under_load_the_leader_sends_no_commit_index_by_itself() {
    let mut world = World::founded(Tuning::default());
    let counts = Rc::new(Cell::new((0, 0)));
    let counted = Rc::clone(&counts);
    world.lose(move |_, to, packet| {
        let (full, empty) = counted.get();
        if is_append(packet) && DATA.contains(&to) {
            counted.set(packet.last_entry().map_or((full, empty + 1), |_| (full + 1, empty)));
        }
        false
    });
    // Some appends were already on their way.
    world.run(4 * MS);
    counts.take();
    world.run(200 * MS);
    // The far learner gets each entry by way of both voters of its site.
    assert_eq!(counts.get(), (6 * 50, 0));
}

#[test]
fn a_follower_that_cannot_learn_of_a_commit_is_told_at_once() {
    let serves_alone = |world: &mut World| {
        world.kill(SITE_B);
        world.run(SECOND);
    };
    let hears_too_few_voters = |world: &mut World| {
        world.cut(&[3], SITE_B);
        world.run(SECOND);
    };
    let needs_the_witness = |world: &mut World| append_only_to(world, &[2, 3, 4, 7]);
    let has_not_stored_a_change_of_voters = |world: &mut World| {
        world.machine(3).sync_time = SECOND;
        drain(world, "b2");
        world.run(100 * MS);
    };
    let faults: [fn(&mut World); 4] =
        [serves_alone, hears_too_few_voters, needs_the_witness, has_not_stored_a_change_of_voters];
    for (number, fault) in faults.into_iter().enumerate() {
        let mut world = idle_world();
        fault(&mut world);
        let index = propose(&mut world);
        for _ in 0..400 {
            if !is_handed(&mut world, 1, index) {
                world.run(MS / 4);
            }
        }
        world.run(MS / 2);
        assert!(is_handed(&mut world, 3, index), "fault {number}");
    }
}

/// Nodes 4 and 5 know of the leader's answers only to node 6's earlier process, so they vouch for no append.
#[test]
fn the_leader_announces_a_commit_at_once_if_too_few_voters_vouch_for_it() {
    let mut world = idle_world();
    world.cut(&[6], &[4, 5]);
    world.kill(&[6]);
    world.start(&[6]);
    world.run(SECOND);
    world.kill(&[6]);
    world.heal();
    world.run(SECOND);
    for _ in 0..5 {
        let index = propose(&mut world);
        world.run(7 * MS);
        assert!([2, 3, 4, 5].into_iter().all(|node| is_handed(&mut world, node, index)));
        world.run(30 * MS);
    }
}
