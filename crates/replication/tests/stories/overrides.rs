//! An operator declares nodes lost: what is refused, what is kept, and who is shut out.

use meridian_replication::{GroupId, LossRefused, NodeId, Route};

use crate::world::{ALL, Disk, SITE_A, SITE_B, World};
use crate::{SECOND, assert_whole, short_logs, world};

fn declare_lost(world: &mut World, asked: u8, lost: &[u8]) -> Result<(), LossRefused> {
    world.node(asked).declare_lost(&lost.iter().copied().map(NodeId).collect::<Vec<_>>())
}

fn rejoin_empty(world: &mut World, nodes: &[u8]) {
    nodes.iter().for_each(|&node| world.machine(node).disk = Disk::default());
    world.start(nodes);
    world.run(6 * SECOND);
}

#[test]
fn a_declaration_must_name_exactly_the_silent_nodes_and_leave_two_copies() {
    let mut world = world();
    world.kill(&[1, 2, 3, 4, 5]);
    world.run(SECOND);
    assert_eq!(declare_lost(&mut world, 6, &[1, 7]), Err(LossRefused::StillAnswering("witness".into())));
    assert_eq!(declare_lost(&mut world, 6, SITE_A), Err(LossRefused::OthersSilent("b1, b2".into())));
    assert_eq!(declare_lost(&mut world, 6, &[1, 2, 3, 4, 5]), Err(LossRefused::TooFewLeft(0)));
    assert_eq!(declare_lost(&mut world, 6, &[99]), Err(LossRefused::NoSuchNodes));
}

#[test]
fn declaring_the_absent_lost_ends_a_wait_and_loses_nothing_that_a_survivor_has() {
    let cases: [&[u8]; 6] = [&[1], &[7], &[1, 2, 7], &[1, 4, 7], &[4, 5, 6, 7], &[3, 4, 5, 6]];
    for lost in cases {
        let mut world = world();
        let survivors: Vec<_> = ALL.iter().copied().filter(|node| !lost.contains(node)).collect();
        for declared in [false, true] {
            world.kill(ALL);
            world.start(&survivors);
            world.run(SECOND);
            assert_eq!(world.serves(), declared, "after a power loss without {lost:?}");
            if !declared {
                declare_lost(&mut world, survivors[0], lost).unwrap();
                world.run(SECOND);
                assert!(world.serves(), "without {lost:?}");
            }
        }
        rejoin_empty(&mut world, lost);
        assert_whole(&mut world);
    }
}

#[test]
fn a_lost_holder_is_fenced_until_its_disks_are_emptied() {
    let mut world = World::founded(short_logs());
    world.cut(SITE_A, SITE_B);
    world.run(SECOND);
    world.kill(SITE_A);
    world.heal();
    world.run(SECOND);
    assert!(world.node(7).assess_loss(&[1, 2, 3].map(NodeId)).unwrap().contains("They will be LOST"));
    world.give_up_all_but(SITE_B);
    declare_lost(&mut world, 7, SITE_A).unwrap();
    world.run(SECOND);
    assert!(world.serves());
    assert_eq!(world.node(4).overview().declared_lost, [1, 2, 3].map(NodeId));

    // Once it has heard, not even a restart out of earshot lets the old holder serve.
    for _ in 0..2 {
        world.start(SITE_A);
        world.run(2 * SECOND);
        assert_eq!(world.node(1).route(GroupId(0)), Route::NoQuorum);
        assert!(world.node(1).overview().waiting_for[0].contains("a1, which was declared lost"));
        world.cut(SITE_A, &[4, 5, 6, 7]);
    }
    world.heal();
    rejoin_empty(&mut world, SITE_A);
    assert_whole(&mut world);
}
