//! A node that refuses calls says what it waits for, in its status and its log alike, and it is
//! true.

use meridian_replication::{Address, Change, GroupId, Route, Tuning};

use crate::world::{MS, SITE_A, SITE_B, WITNESS, World};
use crate::{SECOND, world};

#[test]
fn a_witness_that_starts_first_waits_for_the_nodes_and_blames_no_disk() {
    let mut world = World::unformatted(Tuning::default());
    world.start(WITNESS);
    world.run(2 * SECOND);
    let awaited = world.node(7).overview().waiting_for;
    assert_eq!(awaited[0], "a1, a2, a3, b1, b2, b3 to make contact (every partition)");
}

#[test]
fn a_site_that_is_cut_off_again_names_the_holder_from_its_first_refusal() {
    let mut world = world();
    world.cut(SITE_A, SITE_B);
    world.run(SECOND);
    world.heal();
    world.run(SECOND);
    world.cut(SITE_A, SITE_B);
    let mut refusals = 0;
    for _ in 0..1_000 {
        world.run(MS);
        for &node in SITE_A.iter().chain(SITE_B) {
            if world.node(node).route(GroupId(0)) == Route::OtherSiteServes {
                let awaited = world.node(node).overview().waiting_for;
                assert!(
                    awaited.iter().any(|line| line.contains("which holds the grant")),
                    "{awaited:?}"
                );
                refusals += 1;
            }
        }
    }
    assert!(refusals > 0);
}

#[test]
fn a_leader_that_waits_for_a_dead_witness_lets_it_be_replaced() {
    let mut world = World::founded_as_in_production();
    world.kill(SITE_B);
    world.run(2 * SECOND);
    world.kill(WITNESS);
    world.proposing = false;
    world.run(100 * MS);
    world.node(2).campaign(GroupId(0));
    world.run(100 * MS);
    world.proposing = true;
    world.run(SECOND);
    let awaited = world.node(2).overview().waiting_for;
    assert!(awaited[0].contains("contact with the witness"), "{awaited:?}");
    replace_the_witness_of_site_a(&mut world);
}

fn replace_the_witness_of_site_a(world: &mut World) {
    let address = Address { api: "witness:1".into(), peer: "witness:2".into() };
    let stopped = ["b1", "b2", "b3"].map(String::from).into();
    let change = Change::Replace { name: "witness".into(), since: 0, address, stopped };
    let leader = world.node(2).overview().groups[0].leader.expect("site A has no leader").0;
    world.node(leader).change_machines(&change).unwrap();
    world.run(100 * MS);
    assert!(change.is_made(world.node(leader).topology()), "the witness is not replaced");
    assert!(!world.serves(), "a request has committed before the new witness has started");

    world.start_replacement(WITNESS[0], leader);
    world.run(SECOND);
    assert!(world.serves());
}

mod known_issues {
    use super::*;

    /// Two machines without the witness are no wide quorum, so they elect nobody who could log the change.
    #[test]
    #[should_panic(expected = "site A has no leader")]
    fn a_lone_site_that_has_lost_its_leader_lets_a_dead_witness_be_replaced() {
        let mut world = World::founded_as_in_production();
        world.kill(SITE_B);
        world.run(2 * SECOND);
        world.kill(WITNESS);
        world.kill(&[1]);
        world.run(SECOND);
        let overview = world.node(2).overview();
        let awaited = overview.waiting_for;
        assert!(overview.groups[0].leader.is_some_and(|it| it.0 != 1), "site A has no leader");
        assert!(awaited[0].contains("contact with the witness"), "{awaited:?}");
        replace_the_witness_of_site_a(&mut world);
    }
}
